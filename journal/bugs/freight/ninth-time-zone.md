# A ninth change of time zone restored an appointment

**Found by** a reading of the documents, and a separate check of recorded requests.

**How it showed.** The history said `restored` and the owner saw no stranding, while the holder's list said stranded.

**Cause.** A plan keeps eight earlier clocks, and the oldest that was kept was taken for those of any earlier booking.

**Fix.** The plan says up to when clocks were dropped. An appointment from then is stranded, unless the log proves its clocks to its holder.

**Test.** `more_changes_of_time_zone_than_a_plan_keeps_…`.

**Cost.** The owner sees such an appointment as stranded even if the first zone is back, [unless a note says so](rename-stranded.md).

**A wrong guess.** That the holder's proof from the log had fixed this. The first test looked only at the holder's view.
