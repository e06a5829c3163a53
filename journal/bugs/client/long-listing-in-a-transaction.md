# A rival's tombstones ended a listing in a transaction

**Found by** an attack on [the fix for plain listings](../freight/rubbish-in-a-folder.md). With 40,000 tombstones in a folder and a slow link, every attempt failed.

**Cause.** A transaction read all pages at one height, which keepers hold for 64 blocks, and each attempt began from nothing.

**Fix.** It now follows the folder's changes while it pages, as a plain listing does. The request keeps the result, and a later attempt reads only the changes since (`txn/listings.rs`).
If the transaction had read something at an earlier height, it begins again. The first reading of each long folder does not count against the request's patience.

**Test.** `a_rivals_tombstones_do_not_end_a_listing_in_a_transaction`.

**Cost.** A request holds a second copy of each listing of over a page. A later attempt may wait 4 s for the changes of a folder that has none.

A caller that pages through a gateway [still needs one height for all pages](old-pages.md).
