//! A shard's snapshot, as a keeper writes it for the archive and gets it back.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use proofs::bundle::Manifest;
use proofs::chunk::{Chunk, ProvenChunk};
use proofs::codec::{List, encode};
use proofs::pieces::{Coded, PIECES_NEEDED};
use proofs::run::Link;
use proofs::table::EntryProof;
use proofs::tree::{BadRows, Rows, Tree};
use proofs::{Federation, Height, Shard};

use crate::storage::BlockStore;
use crate::storage::archive::{Pieces, Segment, Volume, check_room};
use crate::wire::archive::Bookmark;

/// To make or inspect one takes about ten times this in memory, and a keeper off duty has little to spare.
const CHUNK_BYTES: usize = 256 << 10;
/// Among many archivists, each fetches a chunk in 50 messages or more. So the rest of a shard that is over
/// [`SMALL_CHUNKS_MAX`] chunks long is cut as coarsely as an epoch.
const LARGE_CHUNK_BYTES: usize = 1 << 20;
const SMALL_CHUNKS_MAX: usize = 16;

const UNSYNCED_BYTES_MAX: usize = 8 << 20;

/// Asks a keeper for a snapshot. For as long as any clone of it lives, that may be under way.
pub struct Commission {
    pub shard: Shard,
    pub(crate) since: Height,
    pub(crate) federation: Federation,
    pub(crate) block_store: Arc<dyn BlockStore>,
    /// The most that this peer's part of the archive may take, with the snapshot.
    pub(crate) bytes_max: u64,
    /// Set once the snapshot has been found not to fit.
    pub(crate) lacks_room: Arc<AtomicBool>,
    pub(crate) has_many_archivists: bool,
}

impl Commission {
    /// Writes out `entry`'s tree, a chunk at a time. The contents come last, and mark the work done.
    /// If the fault is in the rows, the error holds [`BadRows`].
    pub fn carry_out(&self, entry: EntryProof, tree: &Tree, rows: &dyn Rows) -> io::Result<()> {
        let (disk, volume) = (self.block_store.archive(), Volume::own_snapshot(self.shard, self.since));
        disk.remove(volume)?;
        let (mut chunks, mut after, mut unsynced) = (Vec::new(), None, 0);
        while chunks.is_empty() || after.is_some() {
            if let Err(full) = check_room(disk, self.bytes_max) {
                self.lacks_room.store(true, Relaxed);
                return disk.remove(volume).and(Err(full));
            }
            let is_large = self.has_many_archivists && chunks.len() >= SMALL_CHUNKS_MAX;
            let bytes = if is_large { LARGE_CHUNK_BYTES } else { CHUNK_BYTES };
            let chunk = Chunk::prove(tree, rows, after.as_ref(), bytes).map_err(io::Error::other)?;
            // A row that the disk has lost would spoil the snapshot, and no other is asked for until this one lapses.
            let proven = chunk.clone().check(entry.entry.tree, after.as_ref());
            after = proven.map_err(|_| io::Error::other(BadRows::Damaged))?.next;
            let coded = Coded::new(encode(&chunk));
            let pieces: Pieces = List::first_of([(0, coded.share((0..PIECES_NEEDED).collect()))]);
            disk.write(volume, Segment::Stripe(chunks.len() as u32), encode(&pieces))?;
            chunks.push(coded.coding());
            unsynced += bytes;
            if unsynced >= UNSYNCED_BYTES_MAX {
                disk.sync(volume)?;
                unsynced = 0;
            }
        }
        let contents =
            Manifest::Snapshot { entry: entry.into(), chunks: List::new(chunks).map_err(io::Error::other)? };
        let digest = contents.digest();
        let catalog = contents.check(self.federation, volume.bundle, digest).map_err(io::Error::other)?;
        disk.write(volume, Segment::Manifest, encode(catalog.contents()))?;
        disk.sync(volume)
    }
}

/// One chunk of a snapshot of the tree as of `folded`.
#[derive(Clone)]
pub struct Restored {
    pub shard: Shard,
    pub asked: Bookmark,
    pub folded: Link,
    /// There is no run after `folded` up to this height.
    pub through: Height,
    pub chunk: ProvenChunk,
    pub next: Bookmark,
}
