# A run that was made again sold its pallets twice

**How it showed.** A run of 26 had 12 pallets sold. Its owner deleted it as a plain key, and offered it again with 10. That was saved, with no bookings and all 10 free. The 12 could not be seen or given back.

**The cause.** What is sold was counted among the positions of the run that is replaced. A run that is deleted or spoilt has none, and its bookings outlast it.

**The fix.** If its broker has made the run before, and no usable one is there, all 1,000 positions are read. The new run keeps those that are held, or is refused as too small.

**The test.** `a_run_that_is_deleted_or_spoilt_and_made_again_keeps_all_that_is_sold`.

**The cost.** Such a run depends on 1,000 keys, as a resize of the largest does. A position that a modified client has taken outside the old run then counts as sold. Pallets are given back only while there is a run, so the owner
offers what is sold first, and shrinks it afterwards. A first run reads no more.

**A wrong guess.** To read every position for a first run too would let a rival's rubbish refuse it.

**What was tried against it.** A steward deleted the run with its deed. That frees the name, so the next offer counted as a first, and the 12 were lost from sight again. Where there is a steward, any run whose key has been
written before now reads all positions, whoever offers it: `a_run_whose_name_the_steward_has_freed_keeps_all_that_is_sold`. So a steward that wants an empty run deletes the pallets too. An export has no history, so
after a restore the next offer counted as a first too. In a log that follows another, every new run now reads all 1,000 positions: `a_run_that_was_deleted_with_its_deed_before_a_restore_keeps_all_that_is_sold`.
So there, a rival that first writes more positions than are offered has a first offer refused. It could already take the run's name.

These held: bookings that raced the deletion and the new offer, repeats under request keys, a run that was made again with 1,000 and then shrunk, and a rival's 900 positions of 16,000 bytes each.

**What was tried beside it.** A booking of 1,000 pallets was given back though a rival had written a key for each bit of each position's name: the names are too short for that proof to outgrow a transaction.
