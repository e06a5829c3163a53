# A verifier leapt because its pool was silent

**How it showed.** A client or peer that was new, or had slept for a day, took the word of most of its contacts once its pool had said nothing for 1.5 s.
Three liars who were its contacts and the brokers' witnesses so led it to a forged log. The retired keys of 67 seats did as well, if the rest were silent.

**Cause.** The rule counted objections, and liars can keep those from arriving.

**Fix** (`protocol/seconding.rs`). Only a yes counts, and it takes 134 seats of the verifier's own pool, or the operator's own peer. So more silence never
turns a refusal into a leap, and whoever can have a leap seconded could as well have certified a header for a walk. The clock and the contacts are gone from the rule.

**Tests.** `protocol`: `a_newcomer_whose_pool_is_silent_does_not_leap_on_the_word_of_its_contacts`, and
`a_landmark_is_seconded_only_by_a_quorum_of_the_seats_whatever_the_rest_do`, which replaces the old rule's three and refuses all that they refused, but for a quorum
that others contradict, which they allowed too. `sim`: `all_of_its_contacts_cannot_lead_an_empty_disk_to_a_forged_log_while_the_honest_are_slow`.

**What it costs.** Nothing on a booking's path. Once a third of its last pool has gone, a verifier walks: over half a megabyte for each epoch, by arithmetic, which is
over 200 MB for each day of a busy log. It could not pass an epoch that the archive had lost, until [votes came to count too](votes-outlast-their-voters.md).
An invited newcomer starts from its pin, and a gateway or a command asks its own peer, as before. For a peer with neither, or one that has slept
for long, `apply --trust-contact` pins what a peer of the operator's own says.

Two of the simulation's tests showed that cost, and never ended: `a_vault_that_has_lost_some_epochs_...` and `an_archive_of_500_epochs_...`. Their clients began from genesis after the founders had gone, and leapt on
their contacts' word. They now have a peer of their own, as a command has. That hid a real loss, so their first forms are kept, with a bound on the tries.
`a_client_with_no_peer_of_its_own_gets_past_500_epochs_within_its_patience` passes [now](slow-walk.md), and `a_client_with_no_peer_of_its_own_gets_past_epochs_that_the_archive_has_lost` does too.

A command whose own peer was down, or had no address, walked from its pin, gave up after a minute, and began there again the next time. So in an old federation it could never `revoke` a stolen laptop, nor `apply`.
Commands now begin with `Client::catch_up`, which goes on for as long as it passes epochs: `a_client_that_may_not_leap_catches_up_though_the_walk_outlasts_its_patience`. That costs one more question, and such a command is slow each time.
Peers and gateways already kept their progress.

Seed 501 of `harborline-sim --lifetime` fails by this cost, with "no new client catches up, though the log goes on". Its epochs have two blocks, and two founders with 64% of the stake are gone by about height 2,060.
So a client with only genesis, and no peer of its own, must walk over 1,000 epochs before a pool that it knows can second a leap. It is shown a landmark at once, and is rightly refused a second for it.
The walk is not stuck: amid the faults, each client got to between height 186 and 2,436 in its 10 s, and the next began again from genesis. When the last of them was kept and given `catch_up`, it reached the tip, at 4,099,
in 9.5 s more, and its order was saved a second later. A faster walk would only move the length of log at which this happens.
Seed 884 is alike, with one founder of 47% gone and slower links: the client that was kept reached the tip in 75 s more, and enrolled its peer. Each seed takes over five minutes, so neither is among the tests.

**Weighed and dropped.** With 67 seats one is honest, but only while no retired key counts. To need every contact is no help to one who has a single contact.

**What was tried against it.** `no_true_tip_seconds_a_block_of_another_branch` parts two logs at each of nine heights, and shows every true tip, with every proof that it has, for every block of the other.
Only the blocks that they share are seconded. The script in which all the contacts lie passed on 20 other seeds. By reading, each member counts once, a peer does not count its own seats, the pool after a leap is the one that the seconded header names, and both clients and peers still need the tie to their own tip.
