//! A shard's rows as of genesis, streamed onto disks. A shard whose import was cut short does not pass for whole.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use proofs::row::{Kept, Packed, Past, Path, Row};
use proofs::tree::{BadRows, Planter, Rows, Tree};
use proofs::trie::{Span, start_of};
use proofs::{Genesis, Hash, Height, Shard};

use super::aside;
use super::disk::{Change, Disk, RowsLabel, Save};

/// Each write costs two syncs, and its rows are all that is in memory.
const WRITE_BYTES: usize = 4 << 20;

/// Stores a shard's rows on each of `disks`, in place of all that it had, and returns its tree's root.
///
/// The rows must be at height 0, and [`in_order`].
pub fn import(disks: &[&dyn Disk], shard: Shard, rows: impl IntoIterator<Item = Kept>) -> io::Result<Hash> {
    let (mut planter, mut rows) = (Planter::default(), rows.into_iter().peekable());
    let mut clear = Some(Change::Clear(shard));
    loop {
        let (mut taken, mut bytes) = (Packed::default(), 0);
        while let Some(kept) = rows.next_if(|_| bytes < WRITE_BYTES) {
            planter.push(kept.lend());
            bytes += kept.bytes();
            if !disks.is_empty() {
                taken.push(kept.lend());
            }
        }
        let is_last = rows.peek().is_none();
        let mark = if is_last { RowsLabel::genesis() } else { RowsLabel::default() };
        let save = Save { shard, rows: vec![Arc::new(taken)], runs: Vec::new(), forgotten: Height(0), mark };
        let changes = Vec::from_iter(clear.take().into_iter().chain([Change::Save(save.into())]));
        disks.iter().try_for_each(|disk| disk.write(&changes))?;
        if is_last {
            return Ok(planter.finish().root());
        }
    }
}

/// What a genesis says of a shard that did not begin empty.
#[derive(Clone, Copy)]
pub(super) enum Imported {
    WithRoot(Hash),
    /// A recovery's genesis has only later roots. The disk's checksums then vouch for the import, until the blocks have
    /// brought the shard to a certified tree.
    BeforeRecovery,
}

impl Imported {
    pub fn by_shard(genesis: &Genesis) -> BTreeMap<Shard, Self> {
        let shards = genesis.federation().settings.shards.all();
        let root = |shard: Shard| genesis.founding().imported.get(usize::from(shard.0)).copied();
        let of = |shard| match root(shard).filter(|_| genesis.predecessor().is_none()) {
            Some(root) => (shard, Self::WithRoot(root)),
            None => (shard, Self::BeforeRecovery),
        };
        shards.filter(|shard| !genesis.beginning(*shard).was_empty).map(of).collect()
    }

    fn may_be(self, rows: &dyn Rows) -> bool {
        Tree::over(rows).is_ok_and(|tree| !matches!(self, Self::WithRoot(root) if root != tree.root()))
    }
}

/// Takes `shard` back to the log's first block, if the disk has kept a sound copy of the imported rows. The blocks
/// can then fill the shard, as they do one that began empty. Returns whether it did.
///
/// With `moves_aside`, what is stored is first set aside. Otherwise it is cleared.
pub(super) fn import_again(
    disk: &dyn Disk,
    shard: Shard,
    imported: Imported,
    moves_aside: bool,
) -> Result<bool, BadRows> {
    let Some(rows) = disk.imported(shard).filter(|rows| imported.may_be(&**rows)) else { return Ok(false) };
    if moves_aside {
        disk.write(&[Change::Move { from: shard, to: aside::number_for(shard) }])
            .map_err(|_| BadRows::Unreadable)?;
    }
    let page_after = |last: Option<&Kept>| {
        let (start, mut page, mut bytes) = (last.map(|kept| Path::after(&kept.row.key)), Vec::new(), 0);
        let span = Span { first: start.as_deref().unwrap_or_default(), ..Span::ALL };
        let scanned = rows.scan(span, &mut |kept| {
            bytes += kept.bytes();
            page.push(kept);
            bytes < WRITE_BYTES
        });
        // Rows that are left out are missed when the shard is next hashed, as it is before it is served.
        Some(page).filter(|page| scanned.is_ok() && !page.is_empty())
    };
    let pages = std::iter::successors(page_after(None), |page| page_after(page.last()));
    import(&[disk], shard, pages.flatten()).map(|_| true).map_err(|_| BadRows::Unreadable)
}

/// Puts one shard's rows in the trie's order. Of several with one key, the last wins.
pub fn in_order(rows: Vec<Row>) -> Vec<Kept> {
    let mut rows: Vec<_> = rows.into_iter().rev().map(|row| Kept::new(row, Past::of_import())).collect();
    // Numbers sort much faster than paths, and leave little for the second sort to do.
    rows.sort_by_cached_key(|kept| start_of(&kept.path));
    rows.sort_by(|a, b| a.path.cmp(&b.path));
    rows.dedup_by(|a, b| a.path == b.path);
    rows
}
