# One request key saved requests of different kinds

**Found by** separate tests of the clients and of plain use. Under `order-7` a plain booking, an appointment and a batch were all booked.

**Cause.** Each kind had its own marker. A plain one is named by the key's hash, freight's by a hash under the sealing key, and a batch's by a key that was derived from the caller's.

**Fix.** Freight's place decides for all three. A batch's marker lies there. A plain request reads that place first, and fills it in the transaction that writes its own marker, which release 9647447a still finds.
A key that 9647447a used for several kinds still gives each its first answer.

**Wrong guesses.** The report proposed that each kind read both places. A keeper would then see the plain hash of every key of freight's, and could test guesses at it. To list only that hash's folder would show it eight bits.
For the same reason a plain request asks for its own marker by name only once freight's place is empty or its own. Otherwise it lists all of the broker's markers.

**Tests.** `crates/harborline/tests/federation/freight/one_key.rs`, and `test_one_request_key_saves_one_request_of_whatever_kind`.

**Cost.** A keyed plain request takes one more round trip and one more row, and needs two more shards to answer. 504 keyed additions share a transaction, where 1,008 did.
A plain request that reuses a key of freight's lists the broker's markers. So does a program's first keyed request after a change of the sealing key.

## What is left

A program that lacks the sealing key cannot find freight's place, and writes as before. If it could tell from a key alone whether freight had used it, so could a keeper, which has all the same rows.
To refuse its keyed writes would stop every peer that was enrolled only for plain keys. A Rust program has the key for this purpose only through `Secret::guard_request_keys`.

A plain request that races with one of freight's under the same key shows that key's plain hash, as it always did. One through a gateway that has missed a `rekey` asks once for the place under the old sealing key.
