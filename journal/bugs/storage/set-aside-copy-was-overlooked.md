# A sound copy that was set aside was overlooked

**Who found it.** A separate test of the storage fixes, before their release.

**How it showed.** Reads failed for 35 s, so every keeper [set its copy aside](read-error-erased-a-shard.md). The peers were stopped, and the fault passed. A recovery's draft then gave up a shard that was whole on four disks. Release 9647447a, started on those folders, never served the shard.

**The cause.** A keeper moved its copy to another number as soon as it gave up on reading it. Salvages and older releases look only under the shard's own number.

**The fix.** A salvage lists the later of the two copies. A keeper that gives up on a copy only ignores it. The move is part of the write that stores the first proved rows in its place.

**Tests.** `a_recovery_keeps_a_shard_whose_only_copies_are_set_aside` and `a_copy_keeps_its_number_while_nothing_comes_to_replace_it`.

**The cost.** None that is known.

**Wrong guess.** That the keeper should first ask a fellow for a chunk. A lone keeper with a bad sector would then never turn to the archive.

**What is left.** A peer that goes back to 9647447a in the middle of a refill finishes that refill, but that release neither tries nor frees the old copy. The next upgrade does.
