//! A shard's tree, with only its upper branches in memory.
//!
//! A subtree of a few rows is a *page*. The tree keeps only its hash, and hashes its rows again whenever a proof
//! needs them. So rows need no hashes beside them, and a row that was damaged is noticed before it is served.
//! A tree never changes: a fold makes a new one, which shares every branch that it did not touch.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use crate::row::{Borrowed, BorrowedRow, Kept, Leaf, Packed, Past, Path};
use crate::run::Run;
use crate::trie::{
    Builder, EMPTY, Hasher, Later, PartialTree, Prefix, Prover, Sorted, Span, Trail, start_of,
};
use crate::twig::{self, Twig};
use crate::{Hash, sort};

/// Larger pages save memory, and cost hashing on every read and write.
const PAGE_ROWS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRows {
    #[error("a shard's rows are not as they were written")]
    Damaged,
    /// This says nothing about what the disk holds.
    #[error("the disk gave an error when a shard's rows were read")]
    Unreadable,
}

/// Wherever a tree's rows are.
pub trait Rows {
    /// Shows `visit` the rows in `span`, in order, for as long as it returns true.
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows>;

    /// The same, for a visitor that keeps them.
    fn scan(&self, span: Span, visit: &mut dyn FnMut(Kept) -> bool) -> Result<(), BadRows> {
        let mut sound = Ok(());
        self.lend(span, &mut |lent| {
            lent.to_kept().map(&mut *visit).unwrap_or_else(|| {
                sound = Err(BadRows::Damaged);
                false
            })
        })?;
        sound
    }
}

impl Rows for BTreeMap<Path, Kept> {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows> {
        let from_first = self.range::<[u8], _>((Bound::Included(span.first), Bound::Unbounded));
        from_first.take_while(|(path, _)| &path[..] <= span.last).all(|(_, kept)| visit(kept.lend()));
        Ok(())
    }
}

impl<T: Rows> Rows for Arc<T> {
    fn lend(&self, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> Result<(), BadRows> {
        T::lend(self, span, visit)
    }
}

#[derive(Clone, Debug)]
struct Node {
    hash: Hash,
    below: Grown,
}

#[derive(Clone, Debug)]
enum Grown {
    Page,
    Twig(Arc<[u8]>),
    Branch(Arc<Branch>),
}

#[derive(Debug)]
struct Branch {
    bits: u16,
    prefix: smallvec::SmallVec<[u8; 8]>,
    sides: [Node; 2],
}

impl Branch {
    #[inline]
    fn prefix(&self) -> Prefix<'_> {
        Prefix { bytes: &self.prefix, bits: self.bits.into() }
    }
}

/// A node whose hash is not known yet.
struct Sprout {
    hash: Later,
    /// These need be right only while it is a page, and while it fits in a twig.
    rows: usize,
    pages: usize,
    below: Below,
}

enum Below {
    Grown(Grown),
    Growing(Box<(u16, smallvec::SmallVec<[u8; 8]>, [Sprout; 2])>),
}

impl Sprout {
    fn join(hasher: &mut Hasher, prefix: Prefix, left: Self, right: Self) -> Self {
        let (hash, rows) = (hasher.branch(prefix, left.hash, right.hash), left.rows + right.rows);
        if rows <= PAGE_ROWS_MAX {
            return Self { hash, rows, pages: 1, below: Below::Grown(Grown::Page) };
        }
        let pages = left.pages + right.pages;
        let below = Below::Growing(Box::new((prefix.bits as u16, prefix.used_bytes().into(), [left, right])));
        Self { hash, rows, pages, below }
    }

    fn grow(&mut self, hasher: &mut Hasher) -> Node {
        let below = match &mut self.below {
            Below::Grown(grown) => std::mem::replace(grown, Grown::Page),
            Below::Growing(_) if self.pages <= twig::PAGES_MAX => {
                let mut bytes = Vec::with_capacity(48 * self.pages);
                self.pack(hasher, &mut bytes);
                Grown::Twig(bytes.into())
            }
            Below::Growing(growing) => {
                let (bits, prefix, sides) = &mut **growing;
                let (prefix, sides) =
                    (std::mem::take(prefix), sides.each_mut().map(|side| side.grow(hasher)));
                Grown::Branch(Arc::new(Branch { bits: *bits, prefix, sides }))
            }
        };
        Node { hash: hasher.get(self.hash), below }
    }

    fn pack(&self, hasher: &mut Hasher, bytes: &mut Vec<u8>) {
        match &self.below {
            Below::Growing(growing) => {
                let prefix = Prefix { bytes: &growing.1, bits: growing.0.into() };
                Twig::write(bytes, prefix, |bytes, side| growing.2[side].pack(hasher, bytes));
            }
            Below::Grown(Grown::Twig(twig)) => bytes.extend_from_slice(twig),
            Below::Grown(_) => bytes.extend_from_slice(&hasher.get(self.hash).0),
        }
    }
}

/// Builds a tree from rows that arrive in order, holding none of them.
#[derive(Default)]
pub struct Planter {
    builder: Builder<Sprout>,
    hasher: Hasher,
}

impl Planter {
    /// After this many hashes, those that the tree does not keep are let go.
    const HASHES_MAX: u32 = 4096;

    pub fn push(&mut self, lent: Borrowed) {
        let hash = lent.leaf_hash(&mut self.hasher);
        self.add(
            Prefix::whole(lent.path),
            Sprout { hash, rows: 1, pages: 1, below: Below::Grown(Grown::Page) },
        );
    }

    /// Takes a subtree of an older tree. It can only be joined at its old parent, which had more rows than a page
    /// and, unless it was in a twig, more pages than one of those.
    fn graft(&mut self, prefix: Prefix, subtree: Subtree) {
        let ((hash, pages), grown) = match subtree {
            Subtree::Node(node) => ((self.hasher.known(node.hash), twig::PAGES_MAX), node.below.clone()),
            Subtree::Twig(twig) => (
                twig.hash(&mut self.hasher),
                twig.page().map_or_else(|| Grown::Twig(twig.0.into()), |_| Grown::Page),
            ),
        };
        self.add(prefix, Sprout { hash, rows: PAGE_ROWS_MAX, pages, below: Below::Grown(grown) });
    }

    #[inline]
    fn add(&mut self, prefix: Prefix, sprout: Sprout) {
        let (Self { builder, hasher }, is_full) = (self, sprout.hash.number >= Self::HASHES_MAX);
        builder.push(prefix, sprout, |prefix, left, right| Sprout::join(hasher, prefix, left, right));
        if is_full {
            let grown: Vec<_> = builder.loose().map(|sprout| sprout.grow(hasher)).collect();
            hasher.clear();
            for (sprout, node) in builder.loose().zip(grown) {
                (sprout.hash, sprout.below) = (hasher.known(node.hash), Below::Grown(node.below));
            }
        }
    }

    pub fn finish(self) -> Tree {
        let Self { builder, mut hasher } = self;
        let top = builder.finish(|prefix, left, right| Sprout::join(&mut hasher, prefix, left, right));
        Tree(top.map(|mut top| top.grow(&mut hasher)))
    }
}

/// The rows of the page at `trail`, and the trie over them.
fn page(trail: &Trail, rows: &dyn Rows, hasher: &mut Hasher) -> Result<(Packed, Sorted<Leaf>), BadRows> {
    let mut page = Packed::with_capacity(PAGE_ROWS_MAX + 1, 4096);
    hasher.clear();
    let mut gather = |lent: Borrowed| {
        lent.row.digest(hasher);
        page.push(lent);
        page.len() <= PAGE_ROWS_MAX
    };
    trail.span_to(trail, |span| rows.lend(span, &mut gather))?;
    if !(1..page.len()).all(|index| page.order(index - 1) < page.order(index)) {
        return Err(BadRows::Damaged);
    }
    let trie = Sorted::new(page.iter().zip(hasher.all()).map(|(lent, row)| (lent.path, lent.leaf(*row))));
    Ok((page, trie))
}

#[derive(Clone, Copy)]
enum Subtree<'a> {
    Node(&'a Node),
    /// A part of a twig.
    Twig(Twig<'a>),
}

/// A subtree, and the branch and side that lead to it.
#[derive(Clone, Copy)]
struct Step<'a> {
    subtree: Subtree<'a>,
    from: Option<(Prefix<'a>, u8)>,
}

impl<'a> Step<'a> {
    /// Its top branch, unless it is a page.
    #[inline]
    fn branch(self) -> Option<(Prefix<'a>, [Self; 2])> {
        let packed = |twig: Twig<'a>| twig.branch().map(|(prefix, sides)| (prefix, sides.map(Subtree::Twig)));
        let (prefix, [left, right]) = match self.subtree {
            Subtree::Node(Node { below: Grown::Page, .. }) => None,
            Subtree::Node(Node { below: Grown::Branch(branch), .. }) => {
                Some((branch.prefix(), branch.sides.each_ref().map(Subtree::Node)))
            }
            Subtree::Node(Node { below: Grown::Twig(bytes), .. }) => packed(Twig(bytes)),
            Subtree::Twig(twig) => packed(twig),
        }?;
        Some((
            prefix,
            [(left, 0), (right, 1)].map(|(subtree, side)| Self { subtree, from: Some((prefix, side)) }),
        ))
    }

    /// Its hash or, if that is not kept, the twig that gives it.
    #[inline]
    fn hash(self) -> Result<Hash, Twig<'a>> {
        match self.subtree {
            Subtree::Node(node) => Ok(node.hash),
            Subtree::Twig(twig) => twig.page().ok_or(twig),
        }
    }

    fn lay(self, trail: &mut Trail) {
        if let Some((prefix, side)) = self.from {
            trail.set(prefix);
            trail.turn(prefix.bits, side);
        }
    }
}

/// A row in a run, and its path.
pub type Write<'a> = (&'a [u8], BorrowedRow<'a>);

/// Every write in `runs`, by key and then oldest first.
pub fn writes(runs: &[Run]) -> Vec<Write<'_>> {
    let mut writes = Vec::with_capacity(runs.iter().map(Run::count).sum());
    runs.iter().for_each(|run| writes.extend(run.writes()));
    let ranked = Vec::from_iter(writes.iter().map(|(path, _)| start_of(path)).zip(0..));
    let order = |(_, index): &(u64, usize)| (writes[*index].0, *index);
    let sorted = sort::by_hash(&ranked, |(start, _)| *start, |a, b| order(a).cmp(&order(b)));
    sorted.into_iter().map(|(_, index)| writes[index]).collect()
}

/// Shows `with` what a key holds after `writes`, which are all to it. Any that it already has change nothing, so
/// runs can be replayed.
pub fn written<T>(old: Option<Borrowed>, writes: &[Write], with: impl FnOnce(Borrowed) -> T) -> T {
    let old = old.unwrap_or(Borrowed { path: writes[0].0, row: writes[0].1, past: &[] });
    let (mut newest, mut earlier) = (old.row, Vec::new());
    for (_, row) in writes {
        if row.position.height > newest.position.height {
            earlier.push(std::mem::replace(&mut newest, *row).position.height);
        }
    }
    if earlier.is_empty() {
        with(old)
    } else {
        with(Borrowed { row: newest, past: &Past::extended(old, &earlier), ..old })
    }
}

/// The rows that a fold changed, in order: as they are now, and as they were, for those that were there.
#[derive(Debug, Default)]
pub struct Changed {
    pub rows: Packed,
    pub replaced: Packed,
}

/// Merges writes into a tree's rows, from left to right.
struct Merger<'a> {
    writes: &'a [Write<'a>],
    planter: Planter,
    changed: Changed,
}

impl Merger<'_> {
    /// Takes the next key's writes.
    fn write(&mut self, old: Option<Borrowed>) {
        let count = self.writes.iter().take_while(|(path, _)| *path == self.writes[0].0).count();
        let (key, rest) = self.writes.split_at(count);
        self.writes = rest;
        written(old, key, |lent| {
            self.planter.push(lent);
            self.changed.rows.push(lent);
        });
        old.into_iter().for_each(|old| self.changed.replaced.push(old));
    }

    fn write_while(&mut self, is_due: impl Fn(&[u8]) -> bool) {
        while self.writes.first().is_some_and(|(path, _)| is_due(path)) {
            self.write(None);
        }
    }

    /// Takes the pages from one place to another, which lie side by side and so can be read together.
    fn pages(&mut self, first: Option<Trail>, last: &Trail, rows: &dyn Rows) -> Result<(), BadRows> {
        let mut merge = |old: Borrowed| {
            let old_start = start_of(old.path);
            loop {
                match self.writes.first().map(|(path, _)| (start_of(path), *path).cmp(&(old_start, old.path)))
                {
                    Some(Ordering::Less) => self.write(None),
                    Some(Ordering::Equal) => break self.write(Some(old)),
                    _ => break self.planter.push(old),
                }
            }
            true
        };
        first.map_or(Ok(()), |first| first.span_to(last, |span| rows.lend(span, &mut merge)))
    }
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Tree(Option<Node>);

impl Tree {
    /// Reads and hashes every row.
    pub fn over(rows: &dyn Rows) -> Result<Self, BadRows> {
        let mut planter = Planter::default();
        rows.lend(Span::ALL, &mut |lent| {
            planter.push(lent);
            true
        })?;
        Ok(planter.finish())
    }

    pub fn root(&self) -> Hash {
        self.0.as_ref().map_or(EMPTY, |top| top.hash)
    }

    fn top(&self) -> Option<Step<'_>> {
        self.0.as_ref().map(|node| Step { subtree: Subtree::Node(node), from: None })
    }

    /// Shows every leaf in `spans`, which must be in order and apart, and gives `found` their rows in order.
    pub fn prove(
        &self,
        spans: &[Span],
        rows: &dyn Rows,
        mut found: impl FnMut(Kept),
    ) -> Result<PartialTree<Leaf>, BadRows> {
        let (mut prover, mut trail) = (Prover::default(), Trail::default());
        let (mut stack, hasher) = (Vec::with_capacity(32), &mut Hasher::with_capacity(2 * PAGE_ROWS_MAX));
        stack.extend(self.top().map(|top| (top, spans)));
        // The hashes that twigs lack are cheaper all at once.
        let mut blanks = Vec::new();
        while let Some((step, spans)) = stack.pop() {
            let known = step.from.map_or(0, |(prefix, _)| prefix.bits + 1);
            if spans.is_empty() {
                let place = prover.hidden(&step.hash().unwrap_or_default());
                blanks.extend(step.hash().err().map(|twig| (place, twig)));
            } else if let Some((prefix, sides)) = step.branch() {
                prover.branch(known, prefix);
                let spans = prefix.sides(spans);
                stack.extend([(sides[1], spans[1]), (sides[0], spans[0])]);
            } else {
                step.lay(&mut trail);
                let (page, trie) = page(&trail, rows, hasher)?;
                if step.hash().ok() != Some(trie.root()) {
                    return Err(BadRows::Damaged);
                }
                trie.show(known, spans, &mut prover, |_| ());
                for index in spans.iter().flat_map(|span| trie.find(*span)) {
                    found(page.get(index).to_kept().ok_or(BadRows::Damaged)?);
                }
            }
        }
        hasher.clear();
        let blanks = Vec::from_iter(blanks.into_iter().map(|(place, twig)| (place, twig.hash(hasher).0)));
        blanks.into_iter().for_each(|(place, hash)| prover.fill(place, &hasher.get(hash)));
        Ok(prover.finish())
    }

    /// The tree with `runs` folded in, and the rows that differ in it.
    ///
    /// A damaged row gives a wrong root, so compare the root with the shard table's before trusting either.
    pub fn fold(&self, runs: &[Run], rows: &dyn Rows) -> Result<(Self, Changed), BadRows> {
        let writes = writes(runs);
        let bytes = writes.iter().map(|(path, row)| 1 + path.len() + row.bytes()).sum::<usize>();
        let rows_after = Packed::with_capacity(writes.len(), bytes + bytes / 16);
        let changed = Changed { rows: rows_after, replaced: Packed::default() };
        let mut merger = Merger { writes: &writes, planter: Planter::default(), changed };
        // The first and the last of the pages that are written to and have not been read yet.
        let (mut first, mut last) = (None, Trail::default());
        let (mut ahead, mut trail) = (writes.iter().map(|(path, _)| *path).peekable(), Trail::default());
        let mut stack = Vec::from_iter(self.top());
        while let Some(step) = stack.pop() {
            step.lay(&mut trail);
            let prefix = trail.prefix();
            while ahead.next_if(|path| prefix.compare(path).is_gt()).is_some() {}
            if ahead.peek().is_none_or(|path| prefix.compare(path).is_lt()) {
                merger.pages(first.take(), &last, rows)?;
                merger.write_while(|path| prefix.compare(path).is_gt());
                merger.planter.graft(prefix, step.subtree);
            } else if let Some((_, sides)) = step.branch() {
                stack.extend(sides.into_iter().rev());
            } else {
                first.get_or_insert_with(|| trail.clone());
                last.set(prefix);
            }
        }
        merger.pages(first, &last, rows)?;
        merger.write_while(|_| true);
        merger.changed.replaced.shrink_to_fit();
        Ok((merger.planter.finish(), merger.changed))
    }
}
