//! The trees that a shard had over the last 64 heights, and those that its pending cuts will give it.
//!
//! The disk holds the rows of one of them. A later fold's rows lie over it in memory, as a layer. An earlier tree
//! is read by leaving out the rows that are too new, and putting back those that they replaced, which for bookings
//! are few. So any of the trees can be read while another is being made or a layer is being written.

use std::sync::Arc;

use proofs::row::{Borrowed, Packed};
use proofs::run::Link;
use proofs::table::Entry;
use proofs::tree::{BadRows, Rows, Tree};
use proofs::trie::Span;
use proofs::{Hash, Height, Shard};

use super::disk::Disk;

/// The rows that one fold changed, in order.
#[derive(Clone)]
pub struct Layer {
    pub height: Height,
    /// Emptied once the disk has them.
    pub rows: Arc<Packed>,
    pub replaced: Arc<Packed>,
}

/// The rows of the tree as of `height`, whichever tree's the disk has.
pub struct Layered<'a> {
    height: Height,
    layers: &'a [Layer],
    disk: Box<dyn Rows + 'a>,
}

impl<'a> Layered<'a> {
    pub fn new(
        height: Height,
        layers: &'a [Layer],
        disk: &'a dyn Disk,
        shard: Shard,
    ) -> Result<Self, BadRows> {
        Ok(Self { height, layers, disk: disk.rows(shard)? })
    }
}

impl Rows for Layered<'_> {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows> {
        let mut visit = |lent: Borrowed| lent.row.position.height > self.height || visit(lent);
        let (own, later) =
            self.layers.split_at(self.layers.partition_point(|layer| layer.height <= self.height));
        let layers =
            later.iter().map(|layer| &*layer.replaced).chain(own.iter().rev().map(|layer| &*layer.rows));
        let layers = layers.map(|rows| (rows, rows.within(span)));
        let mut layers: Vec<_> = layers.filter(|(_, left)| !left.is_empty()).collect();
        // The first row that is left in any layer, as the first of them has it.
        let take_first = || {
            let firsts = layers.iter().filter(|(_, left)| !left.is_empty());
            let (rows, left) = firsts.min_by_key(|(rows, left)| rows.order(left.start))?;
            let (order, first) = (rows.order(left.start), rows.get(left.start));
            for (rows, left) in &mut layers {
                left.start += usize::from(left.start < left.end && rows.order(left.start) == order);
            }
            Some(first)
        };
        let (mut over, mut wants_more) = (std::iter::from_fn(take_first).peekable(), true);
        self.disk.lend(span, &mut |stored| {
            while wants_more && let Some(lent) = over.next_if(|lent| lent.path < stored.path) {
                wants_more = visit(lent);
            }
            wants_more = wants_more && visit(over.next_if(|lent| lent.path == stored.path).unwrap_or(stored));
            wants_more
        })?;
        while wants_more && let Some(lent) = over.next() {
            wants_more = visit(lent);
        }
        Ok(())
    }
}

/// One of a shard's trees.
#[derive(Clone, Copy)]
pub struct Version<'a> {
    pub link: Link,
    pub tree: &'a Tree,
    /// All of the shard's, oldest first.
    pub layers: &'a [Layer],
}

pub struct Versions {
    /// Oldest first, and never empty.
    trees: Vec<(Link, Tree)>,
    layers: Vec<Layer>,
    /// The trees up to this height are known to be right. Only they may reach the disk.
    confirmed: Height,
    /// The tree whose rows the disk has. It has the runs that lead there from the oldest tree, too.
    saved: Height,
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
            saved: link.height,
            folding: None,
            proving: None,
        }
    }

    fn all(&self) -> impl DoubleEndedIterator<Item = Version<'_>> {
        self.trees.iter().map(|(link, tree)| Version { link: *link, tree, layers: &self.layers })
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

    /// Compares the trees that were worked out here with those that the seats have certified since. The error has the
    /// link of one that differs, and the root that it has here.
    pub fn confirm<'a>(&mut self, newest_first: impl Iterator<Item = &'a Entry>) -> Result<(), (Link, Hash)> {
        let mut unconfirmed = newest_first.take_while(|entry| entry.folded.height > self.confirmed);
        let tree =
            |entry: &'a Entry| Some((entry, self.find(|version| version.link == entry.folded)?.tree.root()));
        match unconfirmed.find_map(tree) {
            Some((entry, root)) if root != entry.tree => return Err((entry.folded, root)),
            Some((entry, _)) => self.confirmed = entry.folded.height,
            None => {}
        }
        Ok(())
    }

    /// The newest tree that is known to be right.
    pub fn confirmed(&self) -> Option<Version<'_>> {
        self.find(|version| version.link.height == self.confirmed)
    }

    /// The place of the newest tree up to `height` that is known to be right, and is not past one that a job reads.
    fn settled(&self, height: Height) -> usize {
        let height =
            [self.folding, self.proving].into_iter().flatten().fold(height.min(self.confirmed), Ord::min);
        self.trees.partition_point(|(link, _)| link.height <= height).saturating_sub(1)
    }

    /// Drops what is of no use to anyone who reads the tree as of `needed` or later.
    pub fn forget_before(&mut self, needed: Height) {
        self.trees.drain(..self.settled(needed));
        let spent = self.saved.min(self.oldest().link.height);
        self.layers.retain(|layer| layer.height > spent);
    }

    /// How far the disk may be brought, but not past `height`, and the rows that would do it.
    pub fn unsaved(&self, height: Height) -> Option<(Link, Vec<Arc<Packed>>)> {
        let (link, _) = self.trees[self.settled(height)];
        let due = self.layers.iter().filter(|layer| self.saved < layer.height && layer.height <= link.height);
        (link.height > self.saved).then(|| (link, due.map(|layer| layer.rows.clone()).collect()))
    }

    /// Drops the rows that the disk now has.
    pub fn save(&mut self, up_to: Height) {
        self.saved = up_to;
        self.layers
            .iter_mut()
            .filter(|layer| layer.height <= up_to)
            .for_each(|layer| layer.rows = Arc::default());
    }

    pub fn saved(&self) -> Height {
        self.saved
    }

    pub fn layers(&self) -> usize {
        self.layers.len()
    }
}
