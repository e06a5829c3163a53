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

**Tests.** `sim`: `a_full_block_is_archived_within_its_turn_though_no_courier_delivers` fails without the bound. `a_courier_opens_the_next_full_epoch_at_once_and_the_archive_catches_up_when_the_liar_stops` fails if the opening waits for the pace.
Seed 20022 takes minutes, and tells another story after each change.
With the bound alone it passed, after waiting over 22 s for the archive at the end, and with both after a second.

**Tried against it.** A leader that filled every payload, among four or seven simulated peers on links of 20 to 1,000 Mbit/s, with and without both changes. No booking failed, and their median and worst times were much the same.
At 100 Mbit/s or less no full block reached the archive, so couriers on links as slow as that were not tried. With no limit on links, ten full blocks were archived after 22 s, where it took 35 s if the opening waited.
By reading, only the opening is outside the pace. Every fetch and every parcel still waits for it, and a queue still has one large stripe in memory.

**Wrong guesses.** That revoked peers had gone too soon, though looking for that found [a hole in `stop`](retired-too-soon.md#stop-did-not-count-its-seats-pieces). That parcels of over 4 MiB were dropped.

**The archive can still be outrun,** since its pace is fixed. That loses nothing: no seat drops a block that the archive lacks, and none [is let go](retired-too-soon.md) meanwhile. Nothing promises how soon an epoch is safe.
In the second test the liar outruns it, every booking is confirmed, and the archive catches up once the liar stops. The harm is the room that those blocks take, which is [an open bug](../mempool/full-payloads.md) with its own expected failure.

**On protocol version 2** the second test saw no prompt opening, because it watched only after the liar had stopped. With version 2's draws the liar fills six epochs, against eleven, and only the last one's stripe is sent after that.
The couriers were prompt: three of them opened a full epoch within 1.2 s of sending a full stripe, while the liar still led. The test now runs on version 1 with its old assertion, and
`a_courier_opens_the_next_full_epoch_at_once_while_the_liar_leads_and_the_archive_catches_up` asserts the same of version 2 while the liar leads. Both fail if the opening waits for the pace.
