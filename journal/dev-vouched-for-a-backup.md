# `dev` went on from an old backup of its folder

**How it showed.** Stop `dev`, copy its folder, resume, book a slot, and put the copy back. `dev` printed a warning and said `ready`, and the slot was free.

**The cause.** If every peer's folder was a copy, `dev` took the federation to have been moved, and gave its peers `--trust-disk`. A move and an old backup look alike.

**The fix.** `dev` vouches for nothing by itself. If none of its peers has a sound journal and some are copies, it starts nothing, and says why.
`dev --trust-disk` gives that flag to the copies, for one start, and never to a peer whose data is lost. If any folder is the original, or with `--hosts`,
the peers start, and the copies wait for the log to move, as before.

**Test.** `it_does_not_go_on_from_an_old_backup_of_its_whole_folder`. The two tests of copied folders now see the refusal first, and then give the flag.

**What it costs.** A test federation that is copied, or moved to another file system, needs the flag once. One that is renamed does not: `it_resumes_a_folder_that_was_renamed`.

**Turned down.** Vouching for a copy while the original is at hand and has voted no further. A backup that was made with `mv` and is put back with `cp` is just that.
