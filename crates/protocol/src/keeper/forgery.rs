//! The note that a shard's certified tree is forged, so that its keeper's rows may be the only true ones.
//!
//! It is a mark with no rows, under a number of its own. While it is there, the shard is neither served, filled nor freed.

use std::collections::BTreeMap;

use proofs::{Height, Shard, Shards};

use super::disk::{Change, Disk, RowsLabel, Save};

const NOTE_BIT: u16 = 1 << 14;
const _: () = assert!(Shards::COUNT_MAX <= NOTE_BIT as usize);

/// Notes that the fold of `shard`'s runs up to height `fold` is forged.
pub fn note(shard: Shard, fold: Height) -> Change {
    let (shard, mark) = (Shard(shard.0 | NOTE_BIT), RowsLabel { newest: fold, ..RowsLabel::default() });
    Change::Save(Save { shard, rows: Vec::new(), runs: Vec::new(), forgotten: Height(0), mark }.into())
}

pub fn noted(disk: &dyn Disk) -> BTreeMap<Shard, Height> {
    let notes = disk.shards().into_iter().flatten().filter(|number| number.0 & NOTE_BIT != 0);
    notes
        .filter_map(|number| Some((Shard(number.0 & !NOTE_BIT), disk.marked(number).ok()??.0.newest)))
        .collect()
}
