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

## Three bugs of this fix

A separate test of plain keys found them on real peers.

**A false conflict.** After `rekey` or `revoke`, a keyed transaction with an earlier `read_height` got a final conflict on `.keys/seal-to`, which its caller had never read.
The wrong guess was that a plain request can depend on the announcement as freight's do. Those choose their own read height and retry, and `submit` does neither.
Now an announcement that is newer than the caller's height has [the place filled ahead](#filling-the-place-ahead), and one that comes while the transaction is on its way has it sent again.
The test is `a_new_sealing_key_is_a_conflict_only_for_a_transaction_whose_caller_has_read_it`.

**"Saved nothing", of a batch that had booked.** The wrong guess was that only another batch would meet a batch's marker, so only batches knew that its transaction says nothing of the rows.
Now a marker that was written alone, with a result of freight's, "may have been saved". A refusal still "saved nothing".
The test is `no_request_is_told_that_a_batch_which_has_booked_saved_nothing`.

**Keyed additions crawled without the sealing key.** Of 500, 377 ended unknown. The wrong guess was that freight's place costs no round trip after a batch's first addition. That holds only with the key: without it, each looked for a grant anew.
Now only the first does. The test is `many_keyed_additions_are_all_made_by_a_program_that_lacks_the_sealing_key`.

## Filling the place ahead

| how it showed | found by | cause | test |
| --- | --- | --- | --- |
| An appointment could take a plain transaction's key | reading | An announcement that was newer than the caller's `read_height` went unchecked. After a second change, the place was filled under a key whose markers freight had listed already | `freights_place_is_never_filled_under_a_sealing_key_that_has_been_replaced` |
| A keyed put of 1,023 keys, which release 9647447a saved, was too large | a separate test on real peers | The place took a write | `a_keyed_transaction_with_1023_writes_is_saved_or_aborted_once_and_fills_freights_place` |

The wrong guess was that the place and the marker must be written together. The place need only come first. So a request that cannot write both fills the place by another transaction, and then depends on no sealing key.
That costs those requests one more trip through the log. If the caller stops between the two, freight is refused the key, and told that its request may have been saved.

## A program that lacks the sealing key

In 0.2.0 such a *keyless* program could not find freight's place, and wrote as if freight did not exist. So one key saved two requests, in either order.
The journal said then that no fix was possible. That is true only of a fix that lets a keyless program tell one key from another: a keeper has the same rows, and could do the same.

A fix must keep every stored marker's name and digest, add no row, read or trip to a keyed appointment, and show no keeper the plain hash of a key of freight's.

| option | verdict |
| --- | --- |
| Name all markers by a new secret that every writer is granted | A request that was saved before the change and sent again after it finds no marker, and books twice. A booking's id is its marker's name, so ids change too |
| Have freight read the plain place as well | A read more for each appointment, and the keeper can test guesses at its key |
| Refuse every keyed request of a keyless program | The simplest. But it breaks each Rust program of a firm that books no freight, and that firm gains nothing |
| Have a keyless request leave a second row, in a folder that freight lists | Freight's list is shorter. But each such request gains a row, all in one shard, and half as many additions share a transaction |
| **Let keyless programs use keys until freight first does, and then refuse them** | Chosen. Only a firm that mixes the two has anything to change |

**Fix.** `client/txn/keyless.rs`. Each side writes one row for the whole broker, in the transaction of its first marker, which depends on the absence of the other side's row. Every later keyless request depends on that too, so the keyless markers are a closed set once freight's row exists.
If the keyless row is there first, freight's row goes ahead by a transaction of its own. A program that books freight then lists the broker's markers once, and asks a keeper for a plain marker only if it is in that list.

**A wrong guess.** The first build always wrote a side's row by a transaction ahead, for fear that first requests would conflict on it. That cost a firm's first booking a trip and ran its body twice, and three existing tests noticed.
But a write to a broker's own key conflicts only if the key was read. So the row goes ahead only if the request has no room for it, or if there are keyless markers to list.

**Cost.** A firm's first keyed request of each side has one more row. A program reads the two rows beside its freight requests' other reads until it has seen freight's, and never again. A keyless request reads them each time, in the trip that reads its marker, and so needs one more shard to answer.
Only in a firm that has had both sides does a program list the markers when it starts to book, as it does after any change of the sealing key.

**Tests.** `a_program_that_lacks_the_sealing_key_is_refused_a_request_key_of_freights`, which was an expected failure, `freight_is_refused_the_request_keys_of_a_program_that_lacks_the_sealing_key_which_still_gets_its_answers`,
and `of_a_keyless_request_and_a_hidden_one_that_race_under_one_key_one_is_saved`.

## What is left

What release 0.2.0 stored without the sealing key is not known to freight, unless a later keyless request has made freight list the markers. What it stored for freight is not known to a keyless program until the firm's next freight request with a key.

A plain request that races with one of freight's under the same key shows that key's plain hash, as it always did. One through a gateway that has missed a `rekey` asks once for the place under the old sealing key.
