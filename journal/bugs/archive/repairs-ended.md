# One broker could end a vault's repairs

**How it showed.** A broker with one place had its archivist claim an epoch and be revoked, 800 times. No place of that vault got an heir again, and no later epoch became safe.

**The cause.** Each such post was kept until an heir held as much. All brokers shared a list of 800 posts, and a repair that would not fit was not made.

**The fix.** Of one broker's relieved posts for one place, only the three that hold most are kept. If the list is full all the same, relieved posts make way, and each owner's best goes last. A repair is always made.
A post that is no longer to fill can claim nothing more.

**The cost.** A broker that goes through four peers, faster than any of them fills, loses the relieved post that holds least.

**Tests.** In `proofs`, `tests/rules/custody/`: `a_broker_that_keeps_revoking_its_archivist_does_not_end_a_vaults_repair`, `a_liar_cannot_put_an_end_to_a_vaults_repairs`, and [the rogues' seeds](places-pile-up.md).

**Tried against it.** Rogues that change their keys, and so have their posts relieved at will, stopped no repair. Liars that store nothing [did, beside a few dead peers](few-dead-places-beside-liars.md).
