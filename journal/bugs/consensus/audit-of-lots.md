# `audit --from` took any of 100 leaders' lots

**How it showed.** In round 891, the lots of 99 of 200 members passed. Seats allow two.

**Cause.** Who has a term depends on which earlier rounds have blocks, and an audit from a later block did not know.

**Fix.** It first fetches the earlier headers of that epoch, up to 900, and both kinds of audit now use one rule, `Committee::is_leaders`.

**Test.** `proofs`: `an_audit_from_a_later_block_allows_no_more_leaders_than_seats_do`.

**What it costs.** Those headers, once for each audit.

**What was tried against it.** On five real peers of which one was stopped, with epochs of 40 blocks, short audits from every second block of the first 90 all passed, so the rule refused no true leader. No false lot was tried there.
