# A peer whose headers were damaged voted again in old rounds

## How it showed

A few bytes were spoiled in the file that says where a lone founder's first headers are. It started at height 0, voted "on the word of its journal",
and began the log again, with a confirmed booking gone. Four peers with one flipped bit each fell back from height 153 to 4, and voted to skip rounds that they had certified.

Its sibling was in `recover salvage`. Such a peer gave a salvage that ended at the damage, and said that it knew every vote of its own. So a draft counted its seats
as heard, and could leave out confirmed blocks without naming them as `unseen`.

## The cause

A journal drops the votes from before the tip, since the tip's header shows that their rounds are over. So it is complete only beside that header. But the shelf's tip is at its first gap,
or below a pool that cannot be read, and nothing held the one against the other. The note agreed with the journal, which was sound. In the same epoch, the journal's own certificates often gave the peer away. In an earlier one, nothing did.

## The fix

A journal names its **floor**, the tip at which it was last replaced or became complete. If the shelf cannot be read as far as the floor, or as the journal's snapshot, the journal counts as [lost](old-disks.md):
the peer votes only once the log has moved without it, `status` names it, and its salvage vouches for no round.

The floor is written as a certificate of no seats, so the journal's encoding and version are as they were. A journal from before this fix is judged by its snapshot until it is next replaced.

The tests are `a_peer_whose_headers_are_damaged_does_not_begin_the_log_again_on_the_word_of_its_journal` and `a_survivor_whose_last_headers_are_damaged_does_not_vouch_for_the_end_of_the_log`.
The simulation fails any peer that doubts a disk that was not tampered with.

## What it costs

One short record in a journal. A stuck log that needs such a peer waits for `--trust-disk`, even if the peer could have fetched the headers again.

## Turned down

To start from the headers beyond the gap would not help where a roster is lost. A new kind of record would have been a new version of the journal, which every peer would have had to begin empty.
