# The simulation waited for a route that no one had signed

**How it showed.** `harborline-sim --lifetime 277`, with four equal brokers and no liars: "waited in vain for the registry to settle: the last landmark that genesis
leads to is Some(Height(168))".

**Cause.** The check asked the registry for signatures that were never made. Broker 0 slept through the first 300 blocks. Broker 2 replaced its witness key after landmark 192, and broker 3 after landmark 240.

| landmark | signed with the keys of genesis | with new keys |
| --- | --- | --- |
| 168 | 1, 2, 3 | |
| 192 | 1, 3 | |
| 216 | 1, 3 | 2 |
| 240, 288 | 1 | 2 |
| 264 | 1 | 2, 3 |
| 312 and later | 0, 1 | 2, 3 |

After 168, no landmark has over half of the stake by the keys of genesis, and none ever can. The registry had forgotten nothing that would help. A verifier must refuse
those landmarks, and [the protocol](../../docs/design/joining.md) says that it then walks, as it has since [this was first met](../bugs/membership/unbridged-keys.md). The check asked for
a route from genesis whatever had been signed.

**Fix** (`sim/src/oracle/landmarks.rs`). The system is unchanged. The oracle keeps every landmark's brokers and signers, from the committed blocks, and works out the first block
from which signatures lead to a recent landmark, or would if every broker signed the next. The registry must have a route from that block, by the same deadline. Wherever a route from genesis
was signed or still can be, that block is genesis and the check is as it was. Otherwise it is the far side of the gap, and the run counts the gap. In either case a new client with only genesis must then read.

**Tests.** `sim`: `a_new_client_reads_after_two_brokers_of_four_replaced_their_keys_while_a_third_slept`. Every other test of a lifetime asserts that there was no gap, and so
still needs a route from genesis. One of those, `landmarks_lead_from_genesis_in_hops_after_two_brokers_of_four_replaced_their_keys`, is the same story with no sleeper,
and fails if routes are cut to one hop. Lifetime 277 passes, with the same story.

**What is left.** The walk to such a gap grows with the log, where newcomers are promised logarithmic proofs. That is a [known issue](../../docs/known-issues.md), and
`landmarks_lead_from_genesis_though_a_broker_slept_while_two_of_four_replaced_their_keys` keeps the old demand as an expected failure. No cure has been built.
A [leap on the pool's votes](../bugs/membership/votes-outlast-their-voters.md) needs no witness, but is tried only for a checkpoint that a route has shown. A route would need the root key's signature on each new witness, which the registry does not keep.

**What it costs.** Nothing in the system, where a newcomer with only genesis walks to such a gap, as before. In a sweep of lifetimes, signatures that a fault of the code kept out of the log
just while half of the stake changed its keys would show only in that count.
