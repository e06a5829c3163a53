# Full blocks held up the archive

**How it showed.** Seed 20022 waited in vain for the archive, which had 176 epochs of 216. Every post lacked the next epoch, and several later ones, which looked like blocks lost in churn.

**Nothing was lost.** Each gap was an epoch with a block of 8 MiB, from a lying leader. Their seats were running, and no shelf drops what the archive lacks. Other such epochs were filed all the while, but more slowly than they were made.

**The causes.**

- The wait for each courier was as long as ten stripes take, with no bound. With one full block in an epoch of two that was 5 s, so the epoch gave way to others after 10 s, before anyone fended for itself.
  Peers then worked on different epochs, and waited for each other. By reading, with stripes of over 3 MB or so in an epoch of the usual length, a chore that got nothing began again before its last turn,
  so a stripe whose first couriers all lied might never have been filed.
- A full block costs its courier about 4 s of the pace, in which it did not open the next epoch, and so took no parcels. Where its word is needed for a quorum, the vault was no quicker than one courier.

**The fix.** Each of the three parts of the wait is at most 1.5 s, as the check against a stuck chore had always assumed. A large bundle that is not safe yet is opened without waiting for the pace.

**The cost.** With stripes of over 1.2 MB, a slow courier is passed over sooner, so a stripe may be sent twice. After a restart, up to 8 MiB of each new bundle is read outside the pace.

**Tests.** `sim`: `a_full_block_is_archived_within_its_turn_though_no_courier_delivers` fails without the bound. No quick test shows the second cause. Seed 20022 takes minutes, and tells another story after each change.
With the bound alone it passed, after waiting over 22 s for the archive at the end, and with both after a second.

**Wrong guesses.** That revoked peers had gone too soon, though looking for that found [a hole in `stop`](retired-too-soon.md#stop-did-not-count-its-seats-pieces). That parcels of over 4 MiB were dropped.

**What is left.** The pace is fixed, so a leader that fills enough payloads still outruns the archive, and the seats keep those blocks meanwhile.
