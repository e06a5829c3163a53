# Long notes closed a facility, and long listings slowed the list of all

**Found by** [a separate test of the guards](rows-taken-for-honest.md).

**How it showed.** With keepers at 20 Mbit/s, a broker wrote 100 MB of notes about no claim into 25 days. The owner could not edit, evict or mark, and a visitor had no calendar. As many bytes of listings held up the list of facilities.

**Cause.** A reader cannot skip a row that may count, and a row's key does not say that it is a note. `evict-all` passed over pages where the broker held nothing, so the rubbish stayed.

**Fix.**

- From version 3 on, a page has only the first 64 bytes of a note, which tell its kind. The holder's copy has all of it. Only the story of an appointment needs the rest, and reads those copies by key.
  A note of exactly 64 bytes counts as cut, so no encoding changes.
- From version 3 on, seats write no listing of over 640 bytes. The longest honest one has about 610.
- Under any version, `evict-all` also sweeps a page to come where the broker holds nothing and has signed over 32 KiB. It counts from the page, and not from the copies.

**Tests.** `rubbish` in the client's tests: `notes_about_no_claim_are_not_fetched`, `listings_of_names_that_no_one_owns_are_not_fetched` and `an_owner_sweeps_away_the_rubbish_of_a_broker_that_holds_nothing`.

**Cost.** An appointment with an edited load, a reason or a long notice takes one more read, in the shard of its holder's copies. A booking takes none.
In the script that found it, the eviction takes 12 s, the mark 4 s, and every other request under a second.

**Rejected.** To count 4 MB of each signer's rows in a page still allows 100 MB in 25 pages. To skip notes about no claim would only make the rival book one. A proof that leaves out long values could hide a claim.

**A wrong guess.** That a cap on listings was no use, since deeds are free. A name now costs a reader no more than a real facility may.

## What is left

A row's size is bounded better, and the number of rows is not: a rival needs about 13 times as many notes as before, or 25 times as many names.
Long notes on a claim that exists are still fetched by the owner's lists, which show that appointment.
A claim or a release can list 1,024 lanes in over 2 KB, and decides what stands, so it cannot be cut. `releases_of_no_claim_are_not_fetched` is expected to fail.
`evict-all` ends those only if it can read the pages once. To sweep unread would also end visits that are marked.
