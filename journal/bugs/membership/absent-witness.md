# A dead witness was never replaced

**How it showed.** A broker whose witness had lapsed signed no more landmarks, though another of its voters was present.

**Cause.** Only enrolling, revoking and rotating looked at the witness.

**Fix** (`registry/witness.rs`). Each block looks at one broker in turn, and makes a present voter its witness if that is an absent peer or there is none. This may use only half of the
ration of changes, so that laptops which take turns cannot leave a revocation with no heir. To look at each heartbeat would have gone through all of a broker's peers each time.

**Test.** `protocol`: `a_witness_that_has_lapsed_is_replaced_by_a_voter_that_is_present`.

**What it costs.** Each block goes through one broker's peers. A replacement waits for up to as many blocks as there are brokers, and stays on record.
