# Small writes of held keys are refused as too large

**Found by** a second separate test of the core. **It is open, and no fix has been tried.**

A booking of 1,000 long held keys could not be released whole, and a request of 952 bytes that deleted 50 rows of 16 KiB got 400.
By reading, a holder's proof carries each whole row, and counts towards the transaction's limit. A proof without values needs a new protocol version, and more than a new rule.
A row's digest is one flat hash of its value, writer and position, so nothing shorter than the value ties the writer to the tree. Rows of a new version would need a digest of their value's hash, in keepers, runs, folds, exports and the outside checkers, and older rows would still need their values.

Two other ways were weighed, and not built. A higher limit cannot be enough, since 1,000 rows of 16 KiB are twice a block. The digest is BLAKE3, whose tree could prove the kilobyte that has the writer, for old rows too.
That needs a new kind of holder proof in version 3. It would not help 1,000 long keys, each of which the write, the proof's list, its row and its path all spell.

`test_a_small_write_of_held_keys_is_not_refused_as_too_large` shows it.
