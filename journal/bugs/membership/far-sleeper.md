# A peer with a round trip of over a second never caught up

Found by a separate test of the core.

**How it showed.** A peer voted and booked over a link of 1,200 ms. After a minute off, its height stood for good.

**The cause.** A peer that is over 128 blocks behind gave each guide one second, and dropped any later answer.

**The fix** (`node/joiner.rs`). An answer that comes too late doubles the waits of the next journey, up to 16 times as long, until the peer has caught up. Silence doubles nothing, so a partition prolongs no wait. The test is `a_sleeper_catches_up_though_its_round_trips_take_seconds`.

**The cost.** A liar's late answers can make a peer that is behind wait 16 s for each silent guide.

**A wrong guess.** That every late answer comes during its journey. At 3 s the journey had ended first.
