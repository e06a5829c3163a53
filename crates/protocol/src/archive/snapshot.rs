//! Making a shard's snapshot, and checking one. A keeper makes it, and keepers are never trusted.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use proofs::bundle::{Catalog, Contents};
use proofs::chunk::{Chunk, ProvenChunk};
use proofs::codec::{List, decode, encode};
use proofs::pieces::{Coded, Gathered, PIECES_NEEDED};
use proofs::table::EntryProof;
use proofs::tree::{Damaged, Rows, Tree};
use proofs::{Federation, Hash, Height, Key, Shard};

use super::Pieces;
use super::disk::{Page, Volume};
use super::fill::recode;
use crate::record::Shelf;

/// To make or inspect one takes about ten times this in memory, and a keeper off duty has little to spare.
const CHUNK_BYTES: usize = 256 << 10;
const UNSYNCED_CHUNKS_MAX: usize = 32;

/// Asks a keeper for a snapshot. For as long as any clone of it lives, that may be under way.
pub struct Commission {
    pub shard: Shard,
    pub(super) since: Height,
    pub(super) federation: Federation,
    pub(super) shelf: Arc<dyn Shelf>,
}

impl Commission {
    /// Writes out `entry`'s tree, a chunk at a time. The contents come last, and mark the work done.
    /// If the fault is in the rows, the error holds [`Damaged`].
    pub fn carry_out(&self, entry: EntryProof, tree: &Tree, rows: &dyn Rows) -> io::Result<()> {
        let (disk, volume) = (self.shelf.archive(), Volume::own_snapshot(self.shard, self.since));
        disk.remove(volume)?;
        let (mut chunks, mut after) = (Vec::new(), None);
        while chunks.is_empty() || after.is_some() {
            let chunk = Chunk::prove(tree, rows, after.as_ref(), CHUNK_BYTES).map_err(io::Error::other)?;
            // A row that the disk has lost would spoil the snapshot, and no other is asked for until this one lapses.
            let proven = chunk.clone().check(entry.entry.tree, after.as_ref());
            after = proven.map_err(|_| io::Error::other(Damaged))?.next;
            let coded = Coded::new(encode(&chunk));
            let pieces: Pieces = List::first_of([(0, coded.share((0..PIECES_NEEDED).collect()))]);
            disk.write(volume, Page::Stripe(chunks.len() as u32), encode(&pieces))?;
            chunks.push(coded.coding());
            if chunks.len().is_multiple_of(UNSYNCED_CHUNKS_MAX) {
                disk.sync(volume)?;
            }
        }
        let contents =
            Contents::Snapshot { entry: entry.into(), chunks: List::new(chunks).map_err(io::Error::other)? };
        let digest = contents.digest();
        let catalog = contents.check(self.federation, volume.bundle, digest).map_err(io::Error::other)?;
        disk.write(volume, Page::Contents, encode(catalog.contents()))?;
        disk.sync(volume)
    }
}

/// The rows in one of a snapshot's chunks, which must be those that follow `after`.
pub fn unpack(catalog: &Catalog, chunk: &Gathered, after: Option<&Key>) -> Option<ProvenChunk> {
    decode::<Chunk>(&chunk.rebuild()?).ok()?.check(catalog.entry()?.entry.tree, after).ok()
}

/// Checks that `items` carry on from `after` in a tree of the certified `table`, and returns where they end.
pub fn inspect(
    catalog: &Catalog,
    table: Hash,
    items: &Range<u32>,
    gathered: &[Gathered],
    mut after: Option<Key>,
) -> io::Result<Option<Key>> {
    let wrong = || io::Error::other("it is not shown to be the shard's certified tree");
    catalog.entry().and_then(|entry| entry.check(table).ok()).ok_or_else(wrong)?;
    recode(catalog, items, gathered)?;
    for (item, chunk) in items.clone().zip(gathered) {
        after = unpack(catalog, chunk, after.as_ref()).ok_or_else(wrong)?.next;
        if after.is_some() != catalog.stripe_of(item + 1).is_some() {
            return Err(wrong());
        }
    }
    Ok(after)
}
