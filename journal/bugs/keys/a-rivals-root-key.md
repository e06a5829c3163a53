# A rival named a broker's root key as its own

**How it showed.** A broker with a lower number ordered that its root key be another's public one. The victim's commands then acted on the rival: `revoke` revoked a decoy, and `rekey` granted the victim's sealing keys to the rival's peers.

**The cause.** Commands know a broker by its root key, and the registry took any key as one.

**The fix.** A new root key signs the federation and the broker's number (`NewRoot`), and a newcomer's signs its name and its sealing key (`Applicant`). The registry also refuses a root key that another broker has.
Only to refuse a key that is in use would have let a rival claim one that it saw on its way in. Without the newcomer's signature, whoever wrote the resolution could have put in a sealing key of its own.

**Tests.** `protocol`: `a_root_key_is_registered_only_by_its_holder_and_for_one_broker`. `harborline`: `a_revocation_bites_though_a_rival_has_named_the_same_root_key_as_its_own`,
`a_rival_that_names_a_brokers_root_key_as_its_own_is_not_given_its_sealing_keys`.

**The cost.** One more signature and one pass over the brokers for each change of root key. The card that `keygen` prints is longer, and an old one is refused.

**What was tried against it.** The registry's test fails when any one of the two signatures or the two refusals is taken out. By reading, a new root's signature cannot be used for another broker or federation,
and a removed broker's key stays taken. The new refusal came too late for [the grant that `rekey` makes first](granted-before-enrolled.md).
