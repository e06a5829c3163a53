# The note trusted the clock to go forward

**How it showed.** With a clock that was set back, a backup of hard links passed for sound. And a sound peer that was killed just as its journal was replaced said that its data was old.

**The cause.** The note held the birth time of the journal's file, and a journal that was born earlier counted as old.

**The fix.** The journal has a *generation*, which rises each time that it is replaced or doubted. The note holds the highest, and is written second.
A journal with a lower one is lost. Births are now only compared for being the same.

**Two more that it closed,** with no clock set back. The note used to follow a restored journal back, so a second, later backup then passed for sound. And a note that
was renewed, as at a recovery, left its old file whole in a backup of hard links. That file is now emptied first.

**Tests,** in `store`, on real files whose birth times run backwards where that matters: `a_backup_that_is_made_of_hard_links_is_noticed`,
`a_clock_that_is_set_back_and_a_kill_as_the_journal_is_replaced_put_no_journal_in_doubt`, `a_backup_of_hard_links_is_noticed_after_an_older_one_was_restored` and
`a_backup_of_hard_links_from_before_a_recovery_is_noticed`. The simulated disk gave all files one birth time, so no seed tried the old rule. Every seed runs this one.

**What was tried against it.** Two restores still passed for sound, and each test failed before its fix.

- A backup that links to the note but copies `data` has a journal of the same generation. Now, while the note has a second name, each vote and each start raises
  the generation: `a_backup_that_links_the_note_and_copies_the_data_is_noticed`.
- A peer that has never had a seat has a note of the same name after a recovery, so the old file was renamed over and not emptied. Its backup could then give a salvage as
  one that never voted. `a_backup_of_hard_links_from_before_a_recovery_is_noticed` now has that case.

**What it costs.** One small entry in each journal, and one `stat` for each sync of votes. While a backup links to the note, each of those takes two more syncs.
