# A passing read error made every keeper erase a sound shard

**Who found it.** A separate test of the core, with a library that makes `pread` fail.

**How it showed.** Reads failed with EIO for 3 s under all four keepers of a shard, while one client read one key. The shard had imported rows and no snapshot. Those rows and a confirmed booking could never be read again.

**The cause.** `RowFile` reported every I/O error as damage, and a keeper answered damage by clearing the shard. The client tried each keeper in turn, so one read reached every copy. Reading every deletion in the store and the keeper found more of the kind.

| where | what it gave up | now |
| --- | --- | --- |
| a keeper's failed read | the shard | an I/O error reopens the shard, and damage sets it aside |
| `RowFile::open` | any shard with one bad or unreadable extent | the shard keeps its space, and is checked at its first use |
| `RowFile::open` | the whole file, for a bad or unreadable root | an I/O error fails the start. Damage falls back on the root before, or renames the file |
| a merge that met damage | the shard | the shard is checked again when the keeper reopens it |
| turning from fellows to the archive | all that was stored, on the snapshot's first chunk | that is set aside |
| a second damaged journal | the first `journal.damaged` | each gets a name of its own |
| a salvage | whatever could not be read, which a recovery then wrote off | the salvage is [refused, unless told to skip that](bad-sector-refused-a-salvage.md) |

**The fix.** `BadRows` tells `Damaged` from `Unreadable`. A copy that is set aside (`keeper/aside.rs`) moves to the shard's number with its top bit set [once rows come to replace it](set-aside-copy-was-overlooked.md), so the file's format is unchanged and release 9647447a still opens it. The copy is deleted once the shard is served, and is tried again if nothing can be fetched.
A row's past heights lie outside its leaf's hash, so a keeper never noticed damage there. It now checks them before it gives a history or a chunk.

**Tests.** `protocol/tests/keeper/last_copy.rs`, `store/tests/last_copy.rs`, and `damage_to_the_heights_of_a_rows_past_is_noticed_by_its_keeper`. The turn to the archive has no test of its own.

**The cost.** A shard takes twice its room while it is fetched again. A bad sector delays that fetch by 30 s. Giving a chunk hashes its rows' pasts once more.

**Wrong guesses.** To copy over the damaged rows in place looked simpler. But a flipped bit in a key makes a row that no chunk overwrites, and rows from a log that a recovery cut short are newer than any replay.

## What is left

If every keeper's copy is damaged, the keepers [piece the shard together](every-copy-damaged.md), within bounds.
