//! Checking a shard's snapshot. A keeper makes it, and keepers are never trusted.

use std::io;
use std::ops::Range;

use proofs::bundle::Catalog;
use proofs::chunk::{Chunk, ProvenChunk};
use proofs::codec::decode;
use proofs::pieces::{Coded, Gathered};
use proofs::{Hash, Key};

fn makers_fault(why: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why)
}

/// Whether `error` is of the bundle itself, and so says nothing about this peer's disk.
pub fn is_makers_fault(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::InvalidData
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
    let wrong = || makers_fault("it is not shown to be the shard's certified tree");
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

/// Rebuilds `items`, and codes them again. Pieces that pass one by one may still be no code at all.
pub fn recode(catalog: &Catalog, items: &Range<u32>, gathered: &[Gathered]) -> io::Result<Vec<Coded>> {
    if gathered.len() != items.len() {
        return Err(io::Error::other("the pieces are not of that stripe"));
    }
    let recode = |(gathered, coding): (&Gathered, _)| {
        Some(Coded::new(gathered.rebuild()?)).filter(|coded| coded.coding() == coding)
    };
    let coded: Option<_> = gathered.iter().zip(catalog.codings(items).iter().copied()).map(recode).collect();
    coded.ok_or_else(|| makers_fault("whoever made it coded it wrongly"))
}
