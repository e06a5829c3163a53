//! A keeper's best guess at a certified tree, made from its damaged copy. Nothing here is proved, or is written.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::mend::{Differences, Patched, SharedRows, find_patch, is_newer, join, row_at};
use proofs::row::{Kept, Path};
use proofs::run::Run;
use proofs::tree::{self, BadRows, Tree};
use proofs::trie::Span;
use proofs::{Hash, Key};

use super::disk::Remains;
use crate::wire::keeper::UnprovedRows;

/// Every page of a draft but its last is larger than this, so that no one can draw a comparison out.
const PAGE_BYTES: usize = 512 << 10;
/// How much memory the differences from one fellow's draft may take, besides that for the rows which the disk has lost.
const DIFFERENCES_BYTES: usize = 32 << 20;
/// The smallest row takes under this many times as much memory in a difference as it does of the disk.
const MEMORY_FOR_A_LOST_BYTE: usize = 16;

#[derive(Clone)]
pub struct Guess {
    pub tree: Tree,
    pub rows: SharedRows,
    /// Whether checksums have found the damage and left it out, so that each row is true or merely old.
    is_sifted: bool,
    /// How much memory the differences from one fellow's draft may take.
    pub differences_bytes_max: usize,
}

/// What a job of mending found.
#[derive(Clone)]
pub enum Mended {
    Read(Box<Remains>),
    Drafted(Guess),
    /// How one page of a fellow's differs, and the key after which its next begins.
    Compared(Differences, Option<Key>),
}

/// About how much memory one difference takes.
pub fn bytes_of(kept: Option<&Kept>) -> usize {
    256 + kept.map_or(0, Kept::bytes)
}

impl Guess {
    /// `runs` lead from the start of the `remains` to the tree that is wanted. An `imported` row is true or merely old, and no
    /// key ever leaves a tree, so each stands in for a key that the remains lack.
    pub fn of(remains: Remains, imported: Option<SharedRows>, runs: &[Run]) -> Result<Self, BadRows> {
        let is_sifted = remains.lost_bytes > 0 && remains.doubtful.is_empty();
        let differences_bytes_max = DIFFERENCES_BYTES + MEMORY_FOR_A_LOST_BYTE * remains.lost_bytes;
        let mut rows = Patched { rows: remains.rows, patch: Differences::new() };
        if let Some(imported) = imported {
            // Whatever cannot be read is left to the fellows.
            _ = imported.scan(Span::ALL, &mut |kept| {
                if row_at(&*rows.rows, &kept.path) == Ok(None) {
                    rows.patch.insert(kept.path.clone(), Some(kept));
                }
                true
            });
        }
        for kept in remains.doubtful {
            if row_at(&rows, &kept.path)?.is_none_or(|old| old.row.position.height < kept.row.position.height)
            {
                rows.patch.insert(kept.path.clone(), Some(kept));
            }
        }
        for key in tree::writes(runs).chunk_by(|a, b| a.0 == b.0) {
            let old = row_at(&rows, key[0].0)?;
            let new = tree::written(old.as_ref().map(Kept::lend), key, |lent| lent.to_kept());
            rows.patch.extend(new.map(|kept| (kept.path.clone(), Some(kept))));
        }
        Ok(Self { tree: Tree::over(&rows)?, rows: Arc::new(rows), is_sifted, differences_bytes_max })
    }

    pub fn page(&self, after: Option<&Key>) -> Result<UnprovedRows, BadRows> {
        let (start, mut rows, mut bytes) = (after.map(Path::after), Vec::new(), 0);
        self.rows.scan(Span { first: start.as_deref().unwrap_or_default(), ..Span::ALL }, &mut |kept| {
            bytes += kept.bytes();
            let past = kept.past();
            rows.push((kept.row, past));
            bytes <= PAGE_BYTES
        })?;
        Ok(UnprovedRows { rows, more: bytes > PAGE_BYTES })
    }

    /// Compares a fellow's `page` with this draft. There is no result if no honest keeper gave it, or if too much differs.
    pub fn compare(&self, after: Option<&Key>, page: UnprovedRows) -> Option<Mended> {
        let start = after.map(Path::after);
        let first = start.as_deref().unwrap_or_default();
        let theirs = page.rows.into_iter().filter(|(row, past)| past.is_well_formed(&row.key));
        let theirs = theirs.map(|(row, past)| Kept::new(row, past)).filter(|kept| &kept.path[..] >= first);
        let mut differences = BTreeMap::from_iter(theirs.map(|kept| (kept.path.clone(), Some(kept))));
        let is_ample = differences.values().flatten().map(Kept::bytes).sum::<usize>() > PAGE_BYTES;
        (is_ample || !page.more).then_some(())?;

        let (last, mut bytes) =
            (differences.values().flatten().next_back().filter(|_| page.more).cloned(), 0);
        let mut visit = |own: Kept| {
            let theirs = differences.entry(own.path.clone()).or_default().as_ref();
            let is_no_help = || theirs.is_none_or(|theirs| !is_newer(theirs, Some(&own)));
            if theirs == Some(&own) || self.is_sifted && is_no_help() {
                differences.remove(&own.path);
            } else {
                bytes += bytes_of(None);
            }
            bytes <= self.differences_bytes_max
        };
        let span = Span { first, last: last.as_ref().map_or(Span::ALL.last, |kept| &kept.path) };
        self.rows.scan(span, &mut visit).ok()?;
        (bytes <= self.differences_bytes_max)
            .then(|| Mended::Compared(differences, last.map(|kept| kept.row.key)))
    }

    /// The tree with this `root`, if this draft and the fellows' have it between them.
    pub fn mend(&self, fellows: &[Differences], root: Hash) -> Option<Self> {
        let search = || {
            let patch = find_patch(&self.tree, &*self.rows, fellows, root).ok()??;
            let rows = Patched { rows: self.rows.clone(), patch };
            Some((Tree::over(&rows).ok()?, rows))
        };
        let (tree, rows) =
            join(&self.rows, fellows, root).ok()?.or_else(|| (!self.is_sifted).then(search)?)?;
        Some(Self { tree, rows: Arc::new(rows), ..*self })
    }
}
