# Archivists vouched for a snapshot that they had not checked

**How it showed.** Eleven brokers of forty waited for a panel of which they were most. Their keeper then offered a chunk with none of the rows. The archivists off the panel stored it and said so, and it replaced the true snapshot.

**The cause.** Only the panel rebuilt a snapshot. A vault has just ten panels, and each is known beforehand. A keeper that restored from a snapshot checked it only against the snapshot's own entry.

**The fix.** Every archivist rebuilds a new snapshot, and checks it against a certified header, before it says that it holds it. An heir that takes over a safe one relies on that, since honest places were among its 134.
A keeper holds the entry against the header too, which it takes from the archive if its shelf lacks it.

**The cost.** Nothing with up to 20 archivists, who were all on the panel. With 200, a snapshot moves 205 copies and not 25. A new keeper that lacks the header waits until the snapshot's epoch has closed.

**Test.** `sim`: `eleven_brokers_of_forty_cannot_replace_a_shards_snapshot_with_rubbish`.
In `a_keeper_takes_no_rows_from_a_safe_snapshot_whose_tree_no_header_certifies` every place lies, which is beyond the promises. Without the keeper's check it was handed the false chunk 393 times.

**Tried against it,** by reading: a snapshot of no chunks, of another shard, or from before it was asked for, and a restart in the middle of the check. Each is refused, or checked anew.
