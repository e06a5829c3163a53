# `DC4` and `DC 4` were both made in a race

**Found by** a reading of the fix for [misread input](misread-input.md).

**Cause.** The maker compared its name with the list, but its transaction depended on nothing that the other maker writes.

**Fix.** A name with spaces also takes the deed to a name that stands for all of its spacings, and depends on the deed of the name without spaces. A name without spaces depends on the former deed.
The loser's next attempt finds the winner in the list. Seats need no new rule, so this works under version 2.

**Test.** `of_two_racing_names_that_differ_only_in_spacing_one_is_refused`, for facilities and trailers.

**Cost.** One more read and one more row for a new name with spaces. Release 9647447a and modified clients do not compare names at all. A trailer is compared only with those that run on the day of its first run.
