# A sleeper woke, and knew no one who was left

**How it showed.** On b6f621c, lifetime 263 failed with "waited in vain for every honest peer to catch up: peer 5 is at height 60". That newcomer slept from block 54 while the five founders were replaced.
They were all of its contacts, and all of the last pool that it knew. The last of them gave it six blocks and was switched off. No booking was at risk.
The seed passed after [another fix](walk-lost-with-the-power.md), but only because its story changed.

**Cause.** The peer was still enrolled, at an address that the registry had. But seats feed only the peers that are present, so it asked the dead for ever, and no one spoke to it.

**Fix** (`Registry::called_at`, `seat/certified.rs`). Each block is one peer's turn. If that peer has been absent for 256 blocks, one seat sends it the header, with no runs.
The sleeper asks that stranger the way, as it would any other, and believes nothing that its own last pool does not lead to. No message is new.

**Test.** `sim`: `a_sleeper_is_found_though_every_peer_that_it_knows_has_gone`. Without the fix it waits in vain, as the seed did. It was not tried with real processes.

**What it costs.** At most one small message for each block in the whole federation, and a dial that may fail. A peer's turn comes every 64 blocks or, once more peers than that have been enrolled, once in as many blocks.

**What is left.** No one can call a sleeper that has also moved, and no one calls a peer that was never present. If such a peer knows no one who is left, its operator must name new `contacts`.
`a_sleeper_that_has_moved_catches_up_though_every_peer_that_it_knows_has_gone` and `a_peer_that_was_never_present_is_found_among_strangers` are expected to fail.
`a_sleeper_that_kept_its_address_is_found_among_strangers` is the same story with neither.

**Tried, and undone.** To call a peer that was never present, once its entry is 256 blocks old, is one more arm in `called_at`, and the second test then passes. But `an_archive_of_500_epochs_is_handed_on_amid_faults_while_new_ones_become_safe` then failed.
Its last newcomer, which was now called during its [walk through every epoch](leap-on-silence.md), was still walking after the 900 s that it has. It was not stuck, and the calls may only have changed the seed's story, but we did not show that.
By reading, the walk would be quicker if it did not ask a silent archivist again for each epoch.

**Wrong guess.** That the archive had lost the epoch after block 60. The peer never reached anyone who could be asked for it.

**What was tried against it.** The first script passed on 20 other seeds.
