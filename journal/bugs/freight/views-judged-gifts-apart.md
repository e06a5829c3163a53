# Two firms were `booked` at one door, and each view judged gifts in its own way

**Found by** a separate test of protocol version 4's guards, in which one broker ran a program of its own against unchanged peers.

| how it showed | the cause | the test, in the client's `judged` |
| --- | --- | --- |
| A running visit stayed `booked` in every view of its holder's, while a rival had its door | A move had `completed` beside the claim that it kept, and `booked` beside the one that it released. The story went by the second. The sweep saw only the first, and spared the visit | `a_mark_that_the_holder_is_not_shown_spares_no_visit_from_a_sweep` |
| A look-up had all of a booking's minutes, of which a rival could take some. This was found while fixing the first | Vacated time stayed part of an appointment that had no mark | `time_that_is_vacated_with_no_mark_is_no_part_of_a_booking` |
| A visitor deleted one row, and its no-show left the owner's lists | A gift named the holder's first page, and only that row led on to the link | `a_visitor_hides_no_moved_visit_by_deleting_its_list_of_pages` |
| A receipt proved another door, a false mark or nothing. An edited one said that a standing appointment had ended | The verifier had its own test of strays, which any note defeated | `a_stray_gift_with_a_note_or_a_mark_changes_neither_the_day_nor_a_receipt`, `no_edited_receipt_says_that_the_release_of_a_stray_gift_ended_an_appointment` |
| The day showed a booking as the owner's own | A stray gift beside it was joined to it, and the whole was then disowned | the first of those two |
| An indexed search missed a booking at an honest facility | It kept one facility for each changed id, which another owner's note could set | `a_note_at_one_facility_hides_no_move_at_another_from_the_index` |
| A booking was answered with the load's appointment at another facility | Ids came from this facility's claims, gifts included, and their stories were not checked | `a_stray_gift_makes_no_appointment_elsewhere_a_loads_door_at_its_facility` |
| An appointment went from `queued` to `booked` with no revision | A gift counted though it was queued | `a_move_onto_a_taken_door_is_an_eviction_whatever_becomes_of_the_rival` |
| A visit that was 13 hours over was moved, and its stop had two doors | The 12 hours counted from the claim as granted, and the stop's from what was left | `a_visit_is_over_when_what_is_left_of_it_is` |
| One look-up took 391 s, and held up the holder's webhook | Each link replayed every release twice, in each round of reads, over 12 days in 1,440 pieces each | `no_owner_stretches_a_visit_beyond_a_day`, `releases_that_free_nothing_cut_no_claim_into_pieces` |

**The fix** is [one judge](../../decisions/one-judge.md), which has its cost and the generated tests. A round of reads now only looks for further pages, copies no rows, and yields. A release that frees nothing splits no claim.

**Two more, with honest clients,** came from other separate tests, and had the same kind of cause.

- The daily limit took any gift for an owner's move, and saw only claims with time left. So a visit that was completed early, or had that mark taken back, left room for another, and one that the owner had shortened did not. It now asks the judge. `a_visit_counts_towards_the_limit_whatever_its_marks_until_the_owner_shortens_it` shows it.
- A revision lost its receipt once it was extended across midnight UTC. An extension releases nothing, and the receipt lacked the page of the added claim. It now has that page. `a_revision_keeps_its_receipt_once_it_has_been_extended_across_midnight` shows it.

**A wrong guess.** That the ruling beside a claim which outlasts its transaction should win. Pages alone would then agree with the story more often, but revisions that holders had been told would have changed.
