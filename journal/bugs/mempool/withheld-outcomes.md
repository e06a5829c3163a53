# A liar withheld a block's outcomes, and so wiped the earlier ones

**How it showed.** A batcher asked a liar for a late delta, and got it without outcomes. It then forgot the outcomes of all earlier blocks, and said nothing to the clients that waited for receipts.

**The cause.** An honest member may lack a block's outcomes too, so the batcher must take such a delta. But its list of outcomes could have no gap, and nothing asked again.

**The fix.** The list keeps a place for such a block, and a search stops there. The batcher asks one of the block's voters every 300 ms, twelve times at most, and takes outcomes that hash to the header's root.
Clients of a transaction that was decided unseen are turned back at once, and ask another batcher.

To refuse the delta until three members have been asked would also pass the test. But the batcher's votes would wait too, and three liars running would do the same harm.

**The cost.** One question more for each such block. Only the member that was last asked is heard, and once, so a liar cannot have outcomes hashed without end. An answer that takes over 300 ms may be missed.

**Test.** `a_liar_that_is_asked_for_a_delta_cannot_withhold_its_outcomes_or_wipe_earlier_ones`. `a_client_whose_outcome_was_withheld_is_sent_elsewhere_and_has_its_receipt_when_it_comes_back` shows the turning back.
That word is no ending: a client ends only on a receipt, a proof or its deadline.

**What was tried against it,** by reading. Outcomes are taken only under the header that was asked about, and only if they hash to its root. A false answer uses up one of the twelve questions, and the next goes to a voter by lot.
