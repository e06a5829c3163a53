# A newcomer followed the archive for ever

**Found by** the simulation, once other fixes had reshuffled a seed.

**How it showed.** A newcomer kept within two epochs of the log for 15 minutes, and never learned its place or served.

**Cause.** One old header was in no block store, so its journey turned to the archive, which then stayed the first way to try. With short epochs, each next epoch was archived before the wait for it ran out, so the journey never ended.

**Fix.** A peer whose tip is under 20 s old walks by the block stores first. If they fail, it still turns to the archive. The cost is at most one round of refusals for each such epoch.

**Test.** `a_vault_that_has_lost_some_epochs_keeps_the_others_and_takes_new_ones`, with its seed unchanged.

**Wrong guess.** That this was the known issue of a pin from before a lost epoch. The newcomer had no pin, and no epoch had been lost yet.
