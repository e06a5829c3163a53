# A stranding was not told, or was taken back

**Found by** separate tests of the owner's feed and of clients' streams, and by a review of the design, which counted fifteen functions that said what is stranded.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| Once a stranded visit had begun, its look-up said nothing, and any edit then told `restored` | Feeds held a noted visit to all of its time. Look-ups and the owner's notes held it to what was left | All ask `SiteRules::verdict`, in `replay/stranding.rs` | `neither_time_nor_an_unrelated_edit_restores_a_stranded_visit` |
| An owner's feed told of none of 36 strandings while their holder was busy, and of 512 of 2,100 after its gateway was killed | An edit leaves those notes out, and the feed looked for missing notes only on crowded pages | After each edit the feed looks at every page to come. It waits up to 8 s while notes keep coming, and tells the rest as unsaved. It also follows any later revision of such an appointment with its stranding | `an_owners_feed_tells_of_a_stranding_that_has_no_note_until_that_ends` |
| A feed said `caught_up`, and then that a facility's owner had left 20 s before it began | It waited only for its watch, and no row tells of that | It also waits for its first round of polls, and for the notes that those write | `a_feed_has_not_caught_up_until_it_has_told_that_an_owner_has_left` |
| A facility's stream was silent when a holder left, though that freed its doors | A departure writes no row | The watch looks every 2 s whether it has passed one, which takes no read unless one has happened | `a_facilitys_watch_wakes_once_when_a_holder_leaves` |

[The holder's upgrade](conflict-of-the-holders-upgrade.md) had the first cause too.

**Cost.** For each edit of a plan, each of the owner's feeds reads the pages to come twice, where it read them once, and the former plan's block. It reads stories only where a page and a plan disagree. If a note is missing, the feed's later changes wait 2 s or more.

**Rejected.** Having the owner's feed write the missing notes. A kiosk's cannot, and a busy holder overtakes them as it did the edit's, so unsaved changes were needed in any case.

**A wrong guess.** That the rule for crowded pages would do for all. It held an appointment to plans from before its booking, so a feed that caught up would have called a booking at a new door `restored`. `an_owners_feed_that_catches_up_restores_nothing_that_was_booked_between_two_edits` guards that.
