# A listing's pages could not outlast 64 blocks

**Found by** reading.

**Cause.** Keepers hold a height for 64 blocks. A client could rebuild an older page, but searched every block since for deleted keys, and so kept to the same limit. A gateway refused any older `height` before it asked its client.

**Fix.** The wrong guess was that a page does not show deleted keys. Its proof has their tombstones, with their heights. So the client looks up only the keys that have changed, at any age (`read/rewind.rs`).
A gateway lets a page with `after` through, whatever its age. A first page or a single key at an older height is still refused.

**Tests.** `a_listings_pages_are_of_its_height_though_that_is_over_64_blocks_old` and `a_listing_goes_on_though_its_pages_outlast_64_blocks`.

**Cost.** A history and a block for each key of the page that has changed, as before.
