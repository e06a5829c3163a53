# After a restore, a repeat gave a later revision as its first answer

**Who found it.** A record of requests that was checked against the promises, with a restore in the middle.

**How it showed.** A booking under a generated key was marked `no_show`. Its repeat in the restored log said "Booked" of the no-show, with no `current`.

**The cause.** Such a marker stores only an id, and the repeat takes the newest revision that is no later than the marker. An imported marker and imported revisions have no heights to compare.

**The fix.** For an imported marker, the earliest revision that fits the request is the first answer, and `current` has the rest. The test is `after_a_restore_a_generated_key_still_gives_its_first_answer`.

**The cost.** Such a repeat opens the load of each revision that fits.
