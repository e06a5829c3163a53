# One bad sector under the WAL kept a peer from giving a salvage

Found by an audit of the journal's admissions, and then shown on real peers by a library that fails each read of one sector.

**How it showed.** `recover salvage --skip-unreadable` refused, with an error that named no file. The same sector filled with zeros was salvaged.

**The cause.** The store failed to open before the flag was looked at. [The earlier fix](bad-sector-refused-a-salvage.md) covered only blocks and rows.

**The fix.** A salvage first reads the WAL. If that fails, it names the WAL and changes nothing. With the flag, it sets the WAL aside as it does a damaged one, so the salvage speaks for no vote, and the draft counts those seats as unseen.

**Not done.** The entries before the bad sector could be read. But a WAL counts whole or not at all, since the part that is lost may have a vote.

**Test.** `a_salvage_names_what_it_cannot_read_and_leaves_that_out_only_if_told_to`.
