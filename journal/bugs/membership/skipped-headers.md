# A peer that skipped ahead never got the headers that it then needed

**How it showed.** A shard's only keeper was cut off for 200 blocks, and then served nothing until its epoch closed. An archivist that was cut off likewise, or was new, took a true snapshot for a false one,
so that it could not become safe if that archivist's places were needed.

**The cause.** One that is far behind leaps, and has no headers from before it lands. Only a start filled such gaps in, and only from the peer's arrival on. A block cannot be rebuilt without its header,
nor a snapshot inspected.

**The fix.** Whoever lacks a header asks a member for it, with the proof that the tip extends it, and shelves it. For a snapshot the archive is asked as well. Inspection waits for the header, and no longer fails for want of it.

**The cost.** One question for each such header, repeated every 400 ms until it comes. A snapshot that names a height that never comes is given up after 30 s, as one that is withheld is.

**Tests.** `sim`: `an_only_keeper_that_skips_ahead_serves_again_before_its_epoch_ends` and `an_archivist_inspects_a_snapshot_whose_header_it_skipped`.

**What was tried against it.** Both scripts passed on 20 other seeds each, which give other keys, lots and delays.
