# A sleeper woke, and knew no one who was left

**How it showed.** On b6f621c, lifetime 263 failed with "waited in vain for every honest peer to catch up: peer 5 is at height 60". That newcomer slept from block 54 while the five founders were replaced.
They were all of its contacts, and all of the last pool that it knew. The last of them gave it six blocks and was switched off. No booking was at risk.
The seed passed after [another fix](walk-lost-with-the-power.md), but only because its story changed.

**Cause.** The peer was still enrolled, at an address that the registry had. But seats feed only the peers that are present, so it asked the dead for ever, and no one spoke to it.

**Fix** (`Registry::called_at`, `seat/certified.rs`). Each block is one peer's turn. If that peer has been absent for 256 blocks, one seat sends it the header, with no runs.
The sleeper asks that stranger the way, as it would any other, and believes nothing that its own last pool does not lead to. No message is new.

**Test.** `sim`: `a_sleeper_is_found_though_every_peer_that_it_knows_has_gone`. Without the fix it waits in vain, as the seed did. It was not tried with real processes.

**What it costs.** At most one small message for each block in the whole federation, and a dial that may fail. A peer's turn comes every 64 blocks or, once more peers than that have been enrolled, once in as many blocks.

**A peer that was never present** was not called at first, as a reading of this journal pointed out. It now is, once its entry is 256 blocks old: `a_peer_that_was_never_present_is_found_among_strangers`, which was expected to fail.
That arm of `called_at` had been tried and undone, since a test of the archive then timed out. The calls were wrongly suspected: [the walk was too slow](peers-walked-one-epoch-at-a-time.md) with or without them.

**What is left.** A sleeper that has also moved knows no address that anyone has, and no one knows its own. No message can pass either way, so no rule can help, short of a directory outside the federation. Its operator must name new `contacts`.
`a_sleeper_that_has_moved_catches_up_though_every_peer_that_it_knows_has_gone` is expected to fail, and `a_sleeper_that_kept_its_address_is_found_among_strangers` is the same story without the move.

That takes the retirement of every peer that the sleeper knows, and not only moves. While one of them keeps its name or its relay, [a sleeper finds the others](../client/moved-offices.md).
Having the sleeper heed whichever key now answers at an old address was considered. It would help an office that is replaced in place, but not this story, in which the addresses go too. It was not built.

**Wrong guess.** That the archive had lost the epoch after block 60. The peer never reached anyone who could be asked for it.

**What was tried against it.** The first script passed on 20 other seeds.
