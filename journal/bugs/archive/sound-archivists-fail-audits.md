# Sound archivists fail audits on slow links

**Who found it.** A separate test of the core.

**How it showed.** At 2 Mbit/s with no fault, each of four peers warned two or three times in seven epochs that it may have lost files. At 1 Mbit/s `status` showed 150 places of 200.

**The cause.** `archive/audit.rs` asks for a stripe of up to 1 MB three times, 3 s apart, whatever the peer's pace. Whoever had not delivered by then was accused, and so was a holder that said "busy".

**The fix.** A holder is accused if it says that it lacks the pieces, shows wrong ones, or answers nothing at all. One that is late is also asked for a bundle that no one has. The refusal is a few bytes and overtakes the background lanes, and every release gives it.
A holder that answers that, or says "busy", is not accused, and one that answers that is not asked for the stripe a third time. No rule of the log and no message changes.

**Tests.** `sim`: `a_holder_whose_pieces_are_still_on_their_way_fails_no_audit` and `a_holder_that_is_busy_fails_no_audit`, which failed first, and `a_holder_that_lacks_its_pieces_or_answers_nothing_at_all_fails_audits`.

**The cost.** Pieces that come after 9 s are not checked. A lost disk is found as soon as before, since a refusal is short. A liar that stores nothing can now pass by stalling, where it had to rebuild a stripe. The archive's safety never rested on audits of liars.
Auditors of release 9647447a still accuse a slow holder.

**Wrong guess.** That the gap should grow by `pace::slowness`. That is the auditor's own setting, and says nothing of the holder's link or of a link with no setting.
