# A listing's pages could not outlast 64 blocks

**Found by** reading. **It is fixed in the Rust client, and open through a gateway.**

**Cause.** Keepers hold a height for 64 blocks. A client could rebuild an older page, but searched every block since for deleted keys, and so kept to the same limit.

**Fix.** The wrong guess was that a page does not show deleted keys. Its proof has their tombstones, with their heights. So the client looks up only the keys that have changed, at any age (`read/rewind.rs`).

**Test.** `a_listings_pages_are_of_its_height_though_that_is_over_64_blocks_old`.

**Cost.** A history and a block for each key of the page that has changed, as before.

## What is left

`Gateway::read` refuses any `height` that is not among the last 64, before it asks the client. It should let a page with `after` through. That has not been tried, and `a_listing_goes_on_though_its_pages_outlast_64_blocks` is expected to fail.
