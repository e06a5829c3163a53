# A restored peer was told that it never voted

## How it showed

A lone founder booked a slot, lost its disk, and was restored from a backup made before the founding. `accept` wrote a journal that said that
it had never voted, the log began again, and the slot was booked twice.

After a recovery it was the same for a folder from before it, in which `recover salvage` was run again, and for a backup made between the
salvage and the `accept`. Such a peer could vote twice, and a later draft counted its seats as heard.

## The cause

`accept` went by files that a backup brings back: secrets that name no federation, or a file that says that the peer awaits a recovery.

## The fix

One mark serves both. `never-voted` is a file in the peer's folder that holds its own inode and birth time, as [the note](old-disks.md) does, with the peer's key and
the federation that its secrets name. `card` writes it with new keys, and `recover salvage` writes it only if the journal is sound. Every `accept` empties it
and removes it before the peer can run, so a backup of hard links has an empty one.

Without the mark, `accept` goes ahead, and says that the peer may have voted. The peer starts as one that has lost its journal: it votes once the log
moves, or with `--trust-disk`. To refuse would have kept a restored founder out of a federation that is running well.

The tests are `a_founder_that_is_restored_from_before_the_founding_is_not_told_that_it_never_voted`, with three ways to restore,
`a_restored_peer_that_gives_a_salvage_after_the_recovery_is_not_told_that_it_never_voted` and `a_peer_that_is_restored_from_just_after_it_retired_is_not_told_that_it_never_voted`.
The first used to wait for the restored founder to serve, which only a log that has begun again can do. It now waits for that or for the peer to say why it does not vote.

## What it costs

A founder that copies its folder to another machine between `card` and `accept`, and a survivor whose journal was lost or copied when it retired, do not vote for the
first block. If such peers have over 66 seats, some need `--trust-disk` once: `a_founder_whose_folder_was_copied_before_the_founding_begins_the_log_on_its_operators_word`.

## What is left

An image of the whole machine brings the mark back, and a folder that was left behind keeps it. Both are [restores that no one can see](old-disks.md#what-no-rule-can-close).
The expected failure is `a_folder_that_was_left_behind_before_the_founding_is_not_told_that_it_never_voted`. An operator can [mark such folders](old-disks.md#three-narrowings).

## The mark lapses

From protocol version 4 the mark counts only within a day of the genesis's last signature. A log cannot begin before that signature, and its operators are at hand then. A folder that is found and accepted weeks later now waits for the log to move, or for `--trust-disk`.

| the day counts from | why not |
| --- | --- |
| the genesis's own date | That was the first plan. But founders share no clock, so a founding is dated 0, and a restore or a recovery by the old log's last block. Every founder would be in doubt |
| the making of the mark | Rivals may take weeks from `card` to their last signature |

`sign` therefore adds its clock's date to the file, outside the identity, and `accept` takes the latest of the copies. Nothing vouches for that date. A rival that removes it gets the rule of 0.2.0, and one that falsifies it makes others give `--trust-disk`.
The cost is that founders with over 66 seats who accept over a day late need that flag once. The test is `a_folder_that_was_left_behind_is_not_told_that_it_never_voted_a_day_after_the_signing`.

## What was tried against it

**`dev recover` no longer led to a federation that runs** if survivors with over 66 seats had been wiped or copied. It said that `dev` would resume, and `dev` waited for ever,
even with `--trust-disk`. No one else has to draft the same genesis there, so it now has a random name, and no peer can have voted in it. The tests are
`it_resumes_after_a_recovery_whose_survivors_were_wiped_or_copied` and `a_backup_that_is_recovered_again_becomes_another_federation`.

**With one folder from before the last recovery,** `dev recover` retired every peer for good, and only then refused. It now looks first: `a_recovery_retires_no_peer_if_one_is_of_another_federation`.

By reading, these held: a cut between the mark and the `retired-` folder, or after any step of `accept`; a mark from one recovery in the next; and an `accept` in a copy that is made of hard links, which empties the original's mark.

## Turned down

A genesis that commits to a nonce in each salvage would let a survivor with no journal know that the genesis is new. But the nonce is in the folder, and so in its backup.

## A seed that is used twice

`dev --seed` dated its genesis 0, so that machines would agree, and so a machine that lost its folder began the same log again. When one machine runs all the peers, the genesis now has
the time of founding. A machine that only offers load asks the first peer for that time. With several hosts the genesis is still dated 0: had the first host chosen it, any other that lost its
folder would fetch it again and still be told that it had never voted. Use a new seed for each such founding.
