# Under an upload limit, one silent holder slowed every stripe

**Who found it.** A separate test of the fixes for slow links, before any release had them.

**How it showed.** Of seven peers, one was switched off and another wiped. That one mended 0.55 MB of the archive in 3 to 4 s with no `upload_kb_per_s`, in 12 s at 250, and in 64 s at 50.

**The cause.** [The fix for snapshots](snapshots-starved-rounds.md) multiplied all of a stripe's patience by how slow the peer's own uplink is, and so the fixed 0.7 s too. At 50 kB a second that was 58 s, however small the stripe. And each stripe could ask the silent holder afresh.

**The fix.** Only the time for the stripe's bytes is multiplied. A holder that lets a wait of over 2 s run out is asked last for later stripes, until it sends pieces.

**The cost.** A peer still takes its own limit as the guess at the holders', since asking again too soon fills slow links with repeats. So the first large stripes still wait long for a silent holder: 44 s for 1 MiB at 50 kB a second.

**Test.** `under_an_upload_limit_a_silent_holder_costs_one_long_wait_at_most`. We did not repeat the run on real peers.
