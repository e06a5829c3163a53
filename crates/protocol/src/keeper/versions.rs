//! The trees that a shard had over the last 64 heights, and those that its pending cuts will give it.
//!
//! The disk is never newer than the oldest of them. What each later fold changed lies over it in memory as a
//! layer, so any of the trees can be read while another is being made or an old layer is being written.

use std::sync::Arc;

use proofs::row::Kept;
use proofs::run::Link;
use proofs::table::Entry;
use proofs::tree::{Damaged, Rows, Tree};
use proofs::trie::Span;
use proofs::{Height, Shard};

use super::disk::Disk;

/// The rows that one fold changed, in order.
#[derive(Clone)]
pub struct Layer {
    height: Height,
    rows: Arc<Vec<Kept>>,
    /// The start of each row's path, side by side, so that a search seldom leaves the cache.
    starts: Arc<[u64]>,
}

pub fn start_of(path: &[u8]) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| path.get(index).copied().unwrap_or(0)))
}

impl Layer {
    pub fn new(height: Height, rows: Vec<Kept>) -> Self {
        Self { height, starts: rows.iter().map(|kept| start_of(&kept.path)).collect(), rows: Arc::new(rows) }
    }

    fn within(&self, span: Span) -> &[Kept] {
        let (first, last) = (start_of(span.first), start_of(span.last));
        let from = self.starts.partition_point(|start| *start < first);
        if self.starts.get(from).is_none_or(|start| *start > last) {
            return &[];
        }
        let near = &self.rows[from..from + self.starts[from..].partition_point(|start| *start <= last)];
        let near = &near[near.partition_point(|kept| &kept.path[..] < span.first)..];
        &near[..near.partition_point(|kept| &kept.path[..] <= span.last)]
    }
}

/// A tree's rows: layers, oldest first, over the disk.
pub struct Layered<'a> {
    layers: &'a [Layer],
    disk: Box<dyn Rows + 'a>,
}

impl<'a> Layered<'a> {
    pub fn new(layers: &'a [Layer], disk: &'a dyn Disk, shard: Shard) -> Result<Self, Damaged> {
        Ok(Self { layers, disk: disk.rows(shard)? })
    }
}

/// Takes the first row of any of `layers` if it is `due`, as the newest of them has it.
fn take_first(layers: &mut [&[Kept]], due: impl Fn(&Kept) -> bool) -> Option<Kept> {
    let firsts = layers.iter().rev().filter_map(|rows| rows.first());
    let first = firsts.min_by_key(|kept| &kept.path).filter(|kept| due(kept))?;
    for rows in layers {
        if rows.first().is_some_and(|kept| kept.path == first.path) {
            *rows = &rows[1..];
        }
    }
    Some(first.clone())
}

impl Rows for Layered<'_> {
    fn scan(&self, span: Span, visit: &mut dyn FnMut(Kept) -> bool) -> Result<(), Damaged> {
        let layers = self.layers.iter().map(|layer| layer.within(span));
        let (mut layers, mut wants_more) = (Vec::from_iter(layers.filter(|rows| !rows.is_empty())), true);
        self.disk.scan(span, &mut |stored| {
            while wants_more && let Some(kept) = take_first(&mut layers, |kept| kept.path < stored.path) {
                wants_more = visit(kept);
            }
            wants_more = wants_more
                && visit(take_first(&mut layers, |kept| kept.path == stored.path).unwrap_or(stored));
            wants_more
        })?;
        while wants_more && let Some(kept) = take_first(&mut layers, |_| true) {
            wants_more = visit(kept);
        }
        Ok(())
    }
}

/// One of a shard's trees.
#[derive(Clone, Copy)]
pub struct Version<'a> {
    pub link: Link,
    pub tree: &'a Tree,
    pub layers: &'a [Layer],
}

pub struct Versions {
    /// Oldest first, and never empty.
    trees: Vec<(Link, Tree)>,
    layers: Vec<Layer>,
    /// The trees up to this height are known to be right. Only they may reach the disk.
    confirmed: Height,
    /// The trees that jobs are reading, to make the next tree and to make a fold. The disk must not pass them.
    pub folding: Option<Height>,
    pub proving: Option<Height>,
}

impl Versions {
    /// `tree` must be that of the rows on disk, and have a certified root.
    pub fn new(link: Link, tree: Tree) -> Self {
        Self {
            trees: vec![(link, tree)],
            layers: Vec::new(),
            confirmed: link.height,
            folding: None,
            proving: None,
        }
    }

    fn all(&self) -> impl DoubleEndedIterator<Item = Version<'_>> {
        self.trees.iter().map(|(link, tree)| {
            let layers = &self.layers[..self.layers.partition_point(|layer| layer.height <= link.height)];
            Version { link: *link, tree, layers }
        })
    }

    pub fn find(&self, is_wanted: impl FnMut(&Version) -> bool) -> Option<Version<'_>> {
        self.all().rfind(is_wanted)
    }

    /// The tree that `entry` names.
    pub fn of(&self, entry: &Entry) -> Option<Version<'_>> {
        self.find(|version| version.link == entry.folded && version.tree.root() == entry.tree)
    }

    pub fn oldest(&self) -> Version<'_> {
        self.all().next().expect("never empty")
    }

    pub fn newest(&self) -> Version<'_> {
        self.all().next_back().expect("never empty")
    }

    pub fn push(&mut self, link: Link, tree: Tree, layer: Layer) {
        self.trees.push((link, tree));
        self.layers.push(layer);
    }

    /// Compares the trees that were worked out here with those that the seats have certified since.
    pub fn confirm<'a>(&mut self, newest_first: impl Iterator<Item = &'a Entry>) -> Result<(), Damaged> {
        let mut unconfirmed = newest_first.take_while(|entry| entry.folded.height > self.confirmed);
        let tree =
            |entry: &'a Entry| Some((entry, self.find(|version| version.link == entry.folded)?.tree.root()));
        match unconfirmed.find_map(tree) {
            Some((entry, root)) if root != entry.tree => return Err(Damaged),
            Some((entry, _)) => self.confirmed = entry.folded.height,
            None => {}
        }
        Ok(())
    }

    /// Drops the trees that are of no use to anyone who reads the tree as of `needed` or later.
    pub fn forget_before(&mut self, needed: Height) {
        let needed =
            [self.folding, self.proving].into_iter().flatten().fold(needed.min(self.confirmed), Ord::min);
        self.trees.drain(..self.trees.partition_point(|(link, _)| link.height <= needed).saturating_sub(1));
    }

    /// The rows that would bring the disk up to the oldest tree.
    pub fn unsaved(&self) -> Vec<Arc<Vec<Kept>>> {
        self.oldest().layers.iter().map(|layer| layer.rows.clone()).collect()
    }

    /// Gives up the layers that the disk now has.
    pub fn saved(&mut self, up_to: Height) -> Vec<Layer> {
        self.layers.extract_if(.., |layer| layer.height <= up_to).collect()
    }

    pub fn layers(&self) -> usize {
        self.layers.len()
    }
}
