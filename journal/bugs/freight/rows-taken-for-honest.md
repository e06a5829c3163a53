# Views that took rows for honest

**Found by** a separate test of the guards, in which one broker signed arbitrary claims through `Tx::claim`, and by a reading of the documents.

**Cause.** Seats accept far more than an honest client writes. Freight's views assumed one door and one stretch of time for an id, few amendments for a claim, and whole days for pallets.
No fix below changes which claims stand.

| how it showed | cause | fix |
| --- | --- | --- |
| 500 holds under one id hung the owners' peers, and so stopped the log | Each earlier revision replayed the page once for each hold | `timeline` works out all revisions in one pass. It traces a page's queues once, minute by minute |
| One claim with 2,000 amendments took 2.4 GB to show | Each release made a stretch, and each stretch cloned all amendments | Stretches share an abridged claim. A release that frees nothing makes none. A holder's claims are shown at 2,048 doors besides their first, or else only at the first |
| After 16,384 of an owner's notes, a bulk eviction erased an approval and was never told. After as many of a holder's rows, evictions left the owner's feed | The history of a swept page read only its first 16,384 rows, but each sweep starts a new count | `swept::rows_ever` reads each period between two sweeps by itself |
| Approving 30 minutes approved ten hidden days, which a mark then spared. A minute of 1970 hid a visit from lists and reports | A story showed its first stretch, and a ruling acted on all claims | `dock::parts` lists every stretch. An approval or a mark touches one, and spares no other |
| Any edit of a plan erased `breaks` | A rule bound only claims later than the present plan | A plan keeps the height from which each rule has held |
| Four pallets were shown as sold twice | A run ignored claims' minutes | A pallet is a lane for the whole page. A booking that has lost any is `stranded` |
| A minute of 1,024 lanes closed a trailer for good | Lanes outside the run counted as sold, and nothing evicted pallets | Only the run's lanes count, and an owner can evict a broker from a day |

A check of the operator's tools also found that `evict-all` counted an imported cancellation at its own height and index. It now counts only rows of this log.

**Rejected.** A cap on the claims of one story would hide standing claims from the owner. Giving stray claims ids of their own needs every page, since one page cannot tell a stray claim from a move.

**Tests.** `odd_rows` in the client's federation tests. One of them writes random rows, and checks after each that the owner's list equals the day, and that no revision of an honest appointment has changed.

**Cost.** A plan with rules grows by up to 100 bytes. A page with over 16,384 rows about one holder takes up to three more rounds of reads once it is swept.

## Still open

- [Bytes of rubbish](bytes-of-rubbish.md#what-is-left) other than long notes and listings.
- A story of a swept page reads all of its bulk evictions, which seats do not cap.
- An owner's feed shows only the earliest stretch of an id. A change for each stretch would give several one id and sequence, which programs drop as repeats, and a visitor could multiply thousands of stretches by as many revisions. `an_owners_feed_tells_of_every_stretch_under_one_id` is expected to fail.
- `breaks` is only in the facility's day. It covers neither types of doors nor a request that lapses after its start. A plan does not keep since when its types have held, so an honest booking from before them would be accused.
