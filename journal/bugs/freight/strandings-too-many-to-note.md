# An owner's feed left out strandings that were too many to note

**Found by** a separate test of freight's feeds.

**How it showed.** An owner closed a day on which one holder had 1,700 appointments. The owner's list had 1,700 stranded, and the facility's feed told of 1,536.

**Cause.** An edit writes at most 1,536 notes for one holder and page, so that a flood cannot use up the owner's rows. The facility's feed told only of notes, and ignored the plan's row.

**Fix.** At each plan's row, the feed counts each holder's rows in the pages to come. Where an edit may have left out a note, the feed holds each appointment to the plans since its cursor, and tells of a difference as `unsaved`. The plans come from the log, so a restart forgets nothing.

**Test.** `untold::crowds`.

**A wrong guess** was that the page had run out of room for the owner's rows. The cap is a count for each edit. Telling of every appointment that lacks a note would repeat ordinary edits, whose notes may follow the plan by a few blocks.

**Cost.** Each feed of a facility reads the rows of its pages to come once for each edit, and the stories of the crowded pages. On a crowded page a stranding may be told as `unsaved`, and then again as a revision.

**Left.** On a page that is not crowded, the owner's feed waits for the holder's note if the edit's is missing: past 65,536 notes in all, or after an edit that was cut short. A later revision that is no note, such as a gate's mark, does not repeat an unsaved stranding.
