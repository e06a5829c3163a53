# 245 brokers could fill the registry

**How it showed.** By reading: 245 brokers with 4,096 peers each are a million, and then no broker could enrol another.

**Fix** (`registry/rows.rs`). Half of the room goes to whoever comes first. Past that, a broker may enrol only up to an equal share of the other half, which is 166 peers among 3,000 brokers.

**Test.** `proofs`: `brokers_that_enrol_all_that_they_may_leave_every_other_its_share_of_the_registry`, on the rule's arithmetic.

**What it costs.** Nothing below half a million peers. Shares shrink as brokers are admitted, and no peer is taken away, so room could still run out if their number grew severalfold while nearly all took all that they might.
Each of those takes a resolution.

**What was tried against it,** by reading. Orders and invitations both enrol through the one check, new keys take no more room, and a revocation gives its room back. A peer's number is never given out again, but there are four billion.
