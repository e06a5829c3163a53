# Holders hand over what is left of a damaged epoch

**The problem.** After a recovery that lost a block, the rest of that epoch is [gleaned](gleaning.md): each archivist asks the holders, rebuilds each block, and keeps its own pieces. Two things followed from that.

- A holder had to be on a list to be asked, and every list in the registry has a bound. A holder with no room on them took its pieces with it.
- An archivist threw away what it had gathered if that was under 50 pieces. So 50 pieces had to be online at once. A holder with fewer could neither pass them on nor, since they might matter, ever erase its keys.

**The rule.** A holder pushes its headers and pieces, as they are, to the archivists that have failed to rebuild those blocks. It may go once 134 places have each either rebuilt the block or synced those pieces.
Of those, 68 are honest: either all 68 have their own piece, or one has everything that the holder had. Each remnant comes with the headers that lead to it from genesis, so the holder needs no post, list or enrolled key.
Ordinary gleaning then finds the pieces where they have added up.

The registry's rules do not change, so this holds under protocol version 1 too. A remnant is stored as a gleaned page, in a volume whose post is above any height, which 882db9df keeps and serves.

**What it replaced.** A retiring peer's comparison of its disk with the reports in the log, which could show only eight stretches and left out stripes and old disks. Every clause of `Vault::needs` about reports and disclaimers.
The exception for blocks behind another epoch's lost header. Disclaimers stay, since version 1's registry ends posts by them, but no piece depends on one any more.

| option | why not |
| --- | --- |
| Free a holder only when a quorum has rebuilt each of its blocks | A block with 49 pieces keeps every holder's keys for good, and old keys [can forge a log](../membership/retired-keys.md) |
| Give piece `p` only to the heir of place `p` | It stores each piece once, not up to 200 times. But liars with 66 places drop a third of the pieces at each change of hands, so 60 pieces become 40 |
| Give each piece to a fixed subset of the places | 67 must confirm it while 66 are silent, so the subset has 133. That saves a third at most |
| Let a holder announce its address, and be asked | Announcements cannot be checked, so strangers could fill that list too, and make peers dial any address |
| Take any true remnant | Just after a recovery every old epoch is scarce, so a liar could give each archivist 49 pieces of every block, where it needs one. An archivist takes only what it has sought in vain |
| Merge a block's remnants into one page | A volume only grows, so 50 single pieces would write 1,275. Each remnant goes in another volume, cut down to its new pieces |

**The cost.** A block that no quorum could rebuild takes up to its own size on each of 134 to 200 archivists, where a sound one takes a fiftieth for each place. That stays for as long as its epoch is scarce, even once the block is rebuilt,
and counts towards `archive_megabytes`. While a vault is damaged, each peer with volumes of it asks each archivist one question for each scarce epoch, at gaps that double from 5 s to 10 minutes. Anyone may now ask for a header from before a recovery, as for any other.

**Tests.** `holders_that_no_list_names_hand_over_a_block_though_they_are_never_up_together` and `a_holder_that_has_pieces_only_after_it_has_answered_hands_them_over_and_retires` run real peers, and both fail with 882db9df's.
They replace two expected failures that no system could pass: one asked a bounded list to keep every post, and the other asked an heir to foresee an answer.
`a_handover_ends_only_when_a_quorum_has_all_that_the_holder_has_or_has_reported` replaces the tests of the clauses that left `Vault::needs`.

## What was tried against it

What broke:

- 66 liars that said "kept" just within the minute's limit stayed at the front of the holder's list, since they had taken the last block. Each block then took 480 s, so an epoch of 1,000 kept old keys for five days.
  Heirs are now asked in order of the time that they have cost in all: 20 blocks after the first take under 10 s, where they took 9,600. Ordering by the last answer's time would fall to a liar that is slow at every other block.
- A holder that sent 49 pieces and then 50 others had 99 stored, twice the stated cost. An archivist now stops at 50.
- By reading, each of 24 to 32 waiting jobs could hold an enrolled peer's message of 64 MiB. A handover of over 1 MiB is now refused before it waits.

What held:

- Among 200 archivists, a holder is done with 134 places and not with 133. The others were silent, busy or too slow, gave the wrong kind of answer, or had one piece too few. 66 that want a rebuilt block are sent nothing.
- A stranger got a header and no piece from a real archivist, which refused heights up to the largest and stored no forged remnant. A stranger's questions share the 24 jobs that all non-members have.
- In a federation that 882db9df had founded and recovered, this program handed over 40 pieces in two remnants, with three of four peers ready. 882db9df then ran the folders for 80 blocks and two starts,
  kept all 40 on each peer, and rebuilt the booking once ten more were found.
- By reading, no rule of a block calls `Vault::needs`. Only `stop`, the erasure of keys and the simulation do.

## What is left

- Pieces are lost with a disk that fails before they have been handed over. A `retired-` folder is handed over when its peer retires, and before that only to the vaults of which that peer has old volumes.
- A block behind a header that 134 places lack cannot be proved, so it is not handed over, and keeps no holder. If that header comes to light later, the block's holders may have gone.
- A holder cannot tell files that are gone from files that are missing for a while. So it keeps its keys while it cannot read a disk, or lacks a block that it has reported and no quorum has. `stop --force` ends that.
- Lying archivists are tested against the real holder, but not among real peers.
