# A saved command whose time had come to mean another

**How it showed.** `appointment book F 2100-01-04T08:00 --request-key in` was saved, the owner put the facility's time zone right, and the same command was told "Not saved".
And a repeat exited with 1 before it was sent, if its time had come to be one that the clocks skip or repeat: after such an edit, or with `tomorrow` after midnight.

**The cause.** The command line reads a time by the facility's clocks at each try, and the request key knows only the time with its offset.

**The fix.** If the key is in use, the command is tried by each time zone in the history of the plan. That is safe, since a key that is in use books nothing more, and the repeat gets its first result.
If the history cannot be had, the answer is unknown. A time that is unclear by today's date or clocks does not follow from the command's own text, so under a key it is unknown too.

**Wrong guess.** To call every such reuse unknown would never tell anyone that a key was used for another time.

**Tests.** `a_saved_command_is_not_disowned_after_its_facilitys_time_zone_is_edited`, `a_saved_command_is_not_disowned_because_the_clocks_have_come_to_skip_its_time`,
and, with the date passed in, `a_command_whose_tomorrow_has_moved_onto_a_change_of_the_clocks_is_not_refused_under_its_key`.

**The cost.** A keyed command with an unclear time exits with 4 even at its first run. A key that is reused by mistake costs a history, and at a facility that was imported it is unknown, and not refused.

**What was tried against it.** On real peers, two commands were saved under two zones, and repeated after the facility had had four. Each got its own first result.
A key was then reused for another time that an earlier zone reads as the very instant that was booked: 07:00 in Chicago, for 08:00 in New York. That is refused, since the offsets differ.
