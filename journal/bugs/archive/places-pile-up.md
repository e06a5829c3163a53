# The archive's places piled up on one broker

**How it showed.** Three peers of four restarted in turns, three times. The fourth then had 165 places of some vault, and the loss of its disk lost blocks, while `status` said "200 sound places".
A liar got all 200 when the others reached `archive_megabytes`, and they deleted what they had. With one voter and four kiosks a broker, the voters had 25 places between them.

**The cause.** A weak place went to another broker by a fresh lot, and never came back. Its holder was let go on the heir's word, and every post's word counted alike.

**The fix** is a set of rules, in `registry/places.rs`, that holds whatever is claimed:

- A place has an owner, and a fixed list of deputies for when the owner has no peer present. It goes back to the owner, and to a voter before a kiosk.
- Only the word of the owner, or of the deputy that stands in, counts towards the 134. So liars count for their share of the stake that is present, whoever is accused or full.
- A holder is let go only if 134 places that count hold all that it does. If it is present, its heirs must also be of the owner, or of its own broker.
- A holder that is relieved for being weak goes on filling, and has its places back without a copy.
- `status`, the console and the metrics say how many vaults one disk's loss would end.

**The cost.** An absence can cost two copies and not one. Relieved pieces stay on disk for longer. If peers with over a third of the stake are present and full, no new bundle becomes safe, and so
no shelf is pruned, until they have room: others hold spare copies, but liars could claim those. A vault's record grows by 800 bytes, and 30 a post. Looking at a vault takes 200 more hashes.

**Tests.** In `proofs`, `tests/rules/custody/`: `one_disk_of_four_can_be_lost_however_often_the_other_peers_have_restarted`, `a_liar_with_a_quarter_of_the_stake_cannot_have_a_vault_to_itself`,
`honest_peers_whose_archives_are_full_do_not_hand_what_they_have_to_a_liar`, `no_vault_is_lost_with_the_disks_of_peers_that_have_no_seats` and `a_vault_that_one_disks_loss_would_end_is_not_called_sound`.

`whatever_rogue_brokers_do_honest_disks_can_rebuild_every_shard_and_vault` tests the rules and not the attacks. Rogues with a quarter of the stake, and two with none, enrol, revoke, leave, claim and accuse at random,
while honest peers restart, fill up, die and are replaced. It looks at the honest disks after every block, and at the end every repair must be made. It runs 64 seeds, or as many as `ROGUE_SEEDS` says.
All of 1,000 passed. Seed 0 fails if keepers go without a snapshot, or if a full list stops a repair. Seed 29 fails if every post's word counts and holders go for any heir.
On four real peers, six rounds of restarts, pruning and the loss of the fourth disk left the first booking's receipt and the audit of the first blocks whole.

`those_who_never_leave_gain_no_places_by_it` was wrong. It wanted under 30 places with peers whose death the log could not yet know of, who are due 32, and so passed by the luck of one draw.
It now waits until they have lapsed, and checks both of its claims after every generation too.
The rules from before this fix passed the old test with only 7 of 40 other lots, on which the dead had from 26 to 66 places.

**Tried against it.** Two attacks worked: [liars beside a few dead peers](few-dead-places-beside-liars.md), and [a full voter with a kiosk](full-voter-and-its-kiosk.md).
By reading, nothing came of liars as deputies while one peer after another restarts, or of a change of owners.

**Not taken.**

- Giving places back, and keeping present holders, is not enough. A holder that is restarting is absent, and would go for a liar's heirs. And liars that hold every spare could call a new epoch safe alone.
- Reading a place's owner from the line of stake in each block would move half of the archive whenever one of 3,000 brokers is admitted. So a vault keeps its owners until it next needs repair.
