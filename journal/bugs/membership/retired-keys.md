# A retired peer's disk kept its keys

**How it showed.** The keys of 134 seats of an old pool can certify another branch, and whoever knows no later pool accepts it. Revoking a peer left those keys
on its disk, so discarded laptops were enough.

**Fix** (`harborline/roll/erase.rs`). A peer notes in its folder that it has been enrolled. Once it seems revoked, it asks for all of its broker's peers, which is a proof
that it is not among them. It waits until the archive has the last epoch in which it can have had seats, 128 more blocks have passed, no vault needs its pieces and all imported rows have
a snapshot. Then it stops, puts new keys in place of its two, drops the sealing key, and writes over the old file. Replacing a peer's keys retires the old folder in the same way.
`stop` warns of a revoked peer that has not got so far. [A leap now needs 134 seats too](leap-on-silence.md), so fewer retired keys are worth nothing.

**Test.** `harborline`: `a_retired_peer_erases_its_keys_and_one_that_is_yet_to_be_enrolled_does_not`.

**What it costs.** A peer that was revoked by mistake, and left running, has to `apply` again. The folder has one more small file.

**Wrong guess.** We had thought that a peer only ever *seems* revoked. That holds for a question about one key, but a broker's account counts its peers.

## What an attempt to break it found

- **It could stop the log for good.** While there is no voter to draw, the old pool serves again, revoked members and all, so that the root can still enrol one. Those members counted two epochs
  from their revocation, and erased the only keys that could vote or give a salvage. A peer now counts from the last pool in which it sees itself:
  `a_revoked_peer_keeps_its_keys_while_its_pool_has_no_successor`.
- By reading, its proof that it is out could be of any height since it was first enrolled. So liars who alone reached a peer that had been enrolled again could show it the time between. The last look now follows a proof of freshness.
- By reading, `torture --churn` would have called such an ending a crash, had the archive lagged by 128 blocks. It now allows it, only to a peer that it is revoking.

These held, by reading. A broker's account counts its peers, so none can be left out. A key that has only applied has no note. A note names its federation, so a recovery voids it. The new file is renamed into place first, so a crash
leaves the old keys or the new. No row or piece is erased, and sealing keys follow from the root. The folder can `apply` again, which the first test now shows.

## What no rule can close

This is the long-range attack. Take two worlds with one past, up to a header that a verifier has. In the first, that header's pool stays, and certifies log A. In the second it is retired in log B, and
someone with copies of 134 seats' keys runs the first world's peers, on the same inputs, and so makes A byte for byte. A verifier that hears only from those peers sees the same in both. It must accept A in
the first, or no one could ever catch up, so it accepts A in the second. A clock does not help: the copies can sign any date, and a federation may really keep its pool for years.

So the keys must be gone, or the verifier must be told of a later header, as an invitation does. Erasing cannot reach a backup, a theft, a disk that was switched off first, or what a
flash disk keeps of a block that was written over. Keys that change each epoch would still sign all the epochs after a copy was made.
`keys_that_a_retired_quorum_never_erased_cannot_forge_a_branch_for_one_who_knows_no_later_pool` is expected to fail.

## Refusing a header that is weeks old

A reading of the journal proposed that a verifier refuse to go on from so old a header without a new pin or a flag. It was not built, since it cannot be had without stranding honest sleepers.

A verifier sees the same in the two worlds above, and its header is as old in both. So a rule by age refuses in the second only if it refuses in the first, where all are honest. That is every laptop that was shut for those weeks, every restored backup,
and every program that connects with only the genesis file, as release 9647447a allows, once its federation is that old. After a long stop of the whole federation, no one would be left to give a pin.
To spare those whose pool is unchanged spares the forgery too, whose branch keeps its pool. To ask several contacts helps only if an honest one answers, and the forgery needs that none does.
