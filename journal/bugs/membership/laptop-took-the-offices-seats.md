# A laptop took all of the seats of a replaced office

**Found by** a separate test of the operator's tools.

**How it showed.** Two firms of four replaced lost offices as the runbook said, and then added a laptop each. Closing both laptops stopped the log.

**Cause.** The runbook named no `--voter`, so the new office stood by for the dead one. Once that was revoked the firm had no regular voter, and the log makes the next newcomer one.

**Fix.** The runbook names `--voter`. `invite` and `enrol` refuse a standby voter while all of the firm's voters stand by, and `revoke` and `retire` warn when they leave it so.
The first idea was to promote the voter that is left. But that may be a laptop, which would then share the seats of the next office.

**Test.** `a_firm_whose_voters_all_stand_by_adds_no_laptop_until_it_has_named_a_regular_one`.

**Cost.** One more read of the registry, and such a firm must run `voter` before it invites laptops.

## Codes that were made earlier

Those still enrolled a regular voter. From version 3, `stand_newest_by` has a newcomer stand by if its firm has any other voter, so the laptop only shares the seats of the standby office until `voter` is run.
`a_laptop_stands_by_though_its_firm_has_lost_its_regular_voter_since_the_invitation` was an expected failure, and passes. Version 2 keeps its rule.

`voter --standby` of a firm's last regular voter gave no warning, as a separate test of membership saw. It now gives the same as `retire`: `a_firm_is_warned_when_its_last_regular_voter_stands_by`.

## What is left

`enrol` gives no order for a peer that is enrolled already, so its `--voter` is ignored there. That was [fixed later](enrol-ignored-voter.md).
