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

**What it costs.** One small entry in each journal, and no more syncs than before.
