# `dev` goes on from an old backup of its folder

**How it showed.** Stop `dev`, copy its folder, resume, book a slot, and put the copy back. `dev` prints a warning and says `ready`, and the slot is free.

**The cause.** If every peer's folder is a copy, `dev` takes the federation to have been moved, and gives its peers `--trust-disk`. A move and an old backup are the same bytes.

**A fix that we undid.** In 60dbfc4, `dev` refused such a folder unless it was given `--trust-disk`. That ended the bug, but `dev` promises the scripts that drive it to resume on an existing folder,
and a script that copies a prepared federation got an error. One of our own tests did. The bug touches only `dev`'s test federations, and only once every disk that had the booking has been overwritten.
A real peer, started by `harborline peer`, never vouches for a copy.

**Turned down.** Vouching for a copy only while the original is at hand and has voted no further. A backup that was made with `mv` and is put back with `cp` is just that.
A note outside the folder, of how far the federation at that path has gone, could tell that the folder is old. But the booking is on no disk any more, so all that `dev` could do is refuse.
And a script that copies a prepared federation to the same path for each run makes just the steps of the test, and has been promised that `dev` resumes on an existing folder. No rule can both resume and refuse.

**The fix, again.** A reading of the journal for known losses listed this as one that takes only plain use. A warning does not keep a slot from being booked twice, so the promise to resume a copy was withdrawn.
`dev` refuses a copy of its whole folder unless it is given `--trust-disk`. The cost is that a script which copies a prepared federation must add that flag.

**Tests.** `it_does_not_go_on_from_an_old_backup_of_its_whole_folder`, which was expected to fail until then, and `it_resumes_a_folder_that_was_renamed`.
