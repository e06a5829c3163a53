# A broker that gave up its stake stopped signing landmarks

**How it showed.** `harborline-sim --lifetime 1129`: "waited in vain for the registry to settle: the last landmark that block 0 leads to is Some(Height(216))".
Brokers 0 to 3 were founded with 50,000 each, and broker 4 with 3,570. Broker 0's stake was set to 0 near block 5. Brokers 2 and 3 replaced their witness keys between landmarks 216 and 240,
so no hop led on from 216. Brokers 0, 1 and 4 still had their first keys, and over half of the stake of genesis. All three were up, but broker 0 signed no later landmark.

**Cause.** A peer cosigned only while its broker had stake. But a verifier counts signers by the table that it already trusts, where that broker may have much. So brokers who
gave up half of the stake with no landmark between sent every newcomer with only genesis, and every sleeper, on a [walk](../bugs/membership/unbridged-keys.md) that grows with the log, though no key had changed.
No wrong answer came of it.

**Fix** (`protocol/node/herald.rs`). Every broker that has a witness cosigns. The log took such signatures already, and a verifier's rule is unchanged.

**Test.** `sim`: `landmarks_lead_from_genesis_after_three_brokers_of_six_gave_up_their_stake`. Without the fix, genesis leads to no landmark.

**What it costs.** A broker that has a voter and no stake now sends a cosignature for each landmark, twice, as any other does, and a verifier adds its key to the sum. That was not measured.
A peer outside the pool is shown only its broker's present card, so it cannot tell that its broker never had stake. No format changed, but each seed that has such a broker has a new story.

**Wrong guesses.** That this was [the route that no one had signed](route-never-signed.md). There no signature could ever help, and here an honest peer withheld one that would.
That issue stays open, and a broker that is removed has no witness, so it signs nothing. That the server's halving had missed a hop: there was none to find.

**What was tried against it.** The script passed on 19 other seeds.
