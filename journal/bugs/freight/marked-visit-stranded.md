# Blocking a door stranded a visit that had arrived or was completed

**Who found it.** A separate test of the console, in Chromium on four real peers.

**How it showed.** The owner was told to have it moved, and its holder to book it again. A marked visit cannot be moved. The save also listed appointments that an earlier closure had stranded.

**The cause.** A plan was held to everything that has a door. The list is no fault of the gateway's: `stranded` is documented as all that the plan does not allow, so that an owner who saves again still learns of them. The console presented it as this edit's doing.

**The fix.** No plan strands a marked visit, in the edit's check, the notes, the lists or the day. Taking the mark back strands it, and the holder notes that as it does any untold stranding. The console says what its list is.

**Tests.** `a_closure_strands_a_marked_visit_only_once_its_mark_is_taken_back`, `test_a_save_does_not_claim_an_earlier_closures_stranding`.

**The cost.** A stranded visit that is then marked gets a `restored` revision. A holder's gateway that runs 9647447a still calls it stranded. A new one [leaves that note alone](releases-corrected-each-other.md).
