# A restored peer had lost its operator's consent to an upgrade

Found by a separate review of the code against outside formats.

**How it showed.** A peer was told `upgrade ready`, backed up and restored. It no longer told the log that it was ready. Looking for the same mistake showed that `may-roll-back` was lost too, so a restored virtual machine trusted its later images.

**The cause.** A backup names its files, and both marks came later.

**The fix.** A backup has both. The test is `a_backup_keeps_the_consent_to_upgrade_and_the_mark_of_a_machine_with_images`.

**The cost.** Release 9647447a refuses a backup that has either file.

**A wrong guess.** That a backup could take every file but a few. A restore writes what the backup names, so the list of names is also a guard.
