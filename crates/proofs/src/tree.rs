//! A shard's tree, with only its upper branches in memory.
//!
//! A subtree of a few rows is a *page*. The tree keeps only its hash, and hashes its rows again whenever a proof
//! needs them. So rows need no hashes beside them, and a row that was damaged is noticed before it is served.
//! A tree never changes: a fold makes a new one, which shares every branch that it did not touch.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use crate::Hash;
use crate::row::{Kept, Leaf, Past, Path, Row};
use crate::run::Run;
use crate::trie::{Builder, EMPTY, PartialTree, Prefix, Prover, Sorted, Span, Trail, branch_hash, leaf_hash};

/// Larger pages save memory, and cost hashing on every read and write.
const PAGE_ROWS_MAX: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a shard's rows cannot be read back as they were written")]
pub struct Damaged;

/// Wherever a tree's rows are.
pub trait Rows {
    /// Shows `visit` the rows in `span`, in order, for as long as it returns true.
    fn scan(&self, span: Span, visit: &mut dyn FnMut(Kept) -> bool) -> Result<(), Damaged>;
}

impl Rows for BTreeMap<Path, Kept> {
    fn scan(&self, span: Span, visit: &mut dyn FnMut(Kept) -> bool) -> Result<(), Damaged> {
        let from_first = self.range::<[u8], _>((Bound::Included(span.first), Bound::Unbounded));
        from_first.take_while(|(path, _)| &path[..] <= span.last).all(|(_, kept)| visit(kept.clone()));
        Ok(())
    }
}

impl<T: Rows> Rows for Arc<T> {
    fn scan(&self, span: Span, visit: &mut dyn FnMut(Kept) -> bool) -> Result<(), Damaged> {
        T::scan(self, span, visit)
    }
}

/// Without a branch, it is a page.
#[derive(Clone, Debug)]
struct Node {
    hash: Hash,
    branch: Option<Arc<Branch>>,
}

#[derive(Debug)]
struct Branch {
    bits: u16,
    prefix: smallvec::SmallVec<[u8; 8]>,
    sides: [Node; 2],
}

impl Branch {
    fn prefix(&self) -> Prefix<'_> {
        Prefix { bytes: &self.prefix, bits: self.bits.into() }
    }
}

/// A node that is being built, with a count of its rows that need be right only while it is a page's.
type Counted = (Node, usize);

fn join(prefix: Prefix, (left, left_rows): Counted, (right, right_rows): Counted) -> Counted {
    let (hash, rows) = (branch_hash(prefix, &left.hash, &right.hash), left_rows + right_rows);
    let branch =
        || Branch { bits: prefix.bits as u16, prefix: prefix.used_bytes().into(), sides: [left, right] };
    (Node { hash, branch: (rows > PAGE_ROWS_MAX).then(|| Arc::new(branch())) }, rows)
}

/// Builds a tree from rows that arrive in order, holding none of them.
pub struct Planter(Builder<Counted, fn(Prefix, Counted, Counted) -> Counted>);

impl Default for Planter {
    fn default() -> Self {
        Self(Builder::new(join))
    }
}

impl Planter {
    pub fn push(&mut self, kept: &Kept) {
        let hash = leaf_hash(&kept.path, &kept.leaf());
        self.0.push(Prefix::whole(&kept.path), (Node { hash, branch: None }, 1));
    }

    pub fn finish(self) -> Tree {
        Tree(self.0.finish().map(|(top, _)| top))
    }
}

fn page(trail: &Trail, rows: &dyn Rows) -> Result<Vec<Kept>, Damaged> {
    let mut page = Vec::with_capacity(PAGE_ROWS_MAX + 1);
    let mut gather = |kept| {
        page.push(kept);
        page.len() <= PAGE_ROWS_MAX
    };
    trail.span(|span| rows.scan(span, &mut gather))?;
    let sound = |kept: &Kept| trail.prefix().compare(&kept.path).is_eq();
    if page.iter().all(sound) && page.is_sorted_by(|a, b| a.path < b.path) { Ok(page) } else { Err(Damaged) }
}

/// A node, and the branch and side that lead to it.
#[derive(Clone, Copy)]
struct Step<'a> {
    node: &'a Node,
    from: Option<(&'a Branch, u8)>,
}

impl<'a> Step<'a> {
    fn sides(branch: &'a Branch) -> [Self; 2] {
        [0, 1].map(|side| Self { node: &branch.sides[usize::from(side)], from: Some((branch, side)) })
    }

    fn lay(self, trail: &mut Trail) {
        if let Some((branch, side)) = self.from {
            trail.set(branch.prefix());
            trail.turn(branch.bits.into(), side);
        }
    }
}

/// Every write in `runs`, by key and then oldest first.
pub fn writes(runs: &[Run]) -> Vec<(&[u8], &Row)> {
    let mut writes: Vec<_> = runs.iter().flat_map(|run| run.within(Span::ALL)).collect();
    writes.sort_by_key(|(path, _)| *path);
    writes
}

/// What a key holds after some of `writes`, which are all to it.
pub fn written(old: Option<Kept>, writes: &[(&[u8], &Row)]) -> Kept {
    let mut kept = old.unwrap_or_else(|| Kept::new(writes[0].1.clone(), Past::default()));
    writes.iter().for_each(|(_, row)| kept.overwrite(row));
    kept
}

/// Cheap to clone.
#[derive(Clone, Debug, Default)]
pub struct Tree(Option<Node>);

impl Tree {
    /// Reads and hashes every row.
    pub fn over(rows: &dyn Rows) -> Result<Self, Damaged> {
        let mut planter = Planter::default();
        rows.scan(Span::ALL, &mut |kept| {
            planter.push(&kept);
            true
        })?;
        Ok(planter.finish())
    }

    pub fn root(&self) -> Hash {
        self.0.as_ref().map_or(EMPTY, |top| top.hash)
    }

    fn top(&self) -> Option<Step<'_>> {
        self.0.as_ref().map(|node| Step { node, from: None })
    }

    /// Shows every leaf in `spans`, which must be in order and apart, and gives `found` their rows in order.
    pub fn prove(
        &self,
        spans: &[Span],
        rows: &dyn Rows,
        mut found: impl FnMut(&Kept),
    ) -> Result<PartialTree<Leaf>, Damaged> {
        let (mut prover, mut trail) = (Prover::default(), Trail::default());
        let mut stack = Vec::from_iter(self.top().map(|top| (top, spans)));
        while let Some((step, spans)) = stack.pop() {
            let known = step.from.map_or(0, |(branch, _)| usize::from(branch.bits) + 1);
            if spans.is_empty() {
                prover.hidden(&step.node.hash);
            } else if let Some(branch) = &step.node.branch {
                prover.branch(known, branch.prefix());
                stack.extend(Step::sides(branch).into_iter().zip(branch.prefix().sides(spans)).rev());
            } else {
                step.lay(&mut trail);
                let page = page(&trail, rows)?;
                let trie = Sorted::new(page.iter().map(|kept| (&kept.path, kept.leaf())));
                if trie.root() != step.node.hash {
                    return Err(Damaged);
                }
                trie.show(known, spans, &mut prover, |_| ());
                spans.iter().flat_map(|span| span.of(&page, |kept| &kept.path)).for_each(&mut found);
            }
        }
        Ok(prover.finish())
    }

    /// The tree with `runs` folded in, and the rows that differ in it, in order.
    ///
    /// A damaged row gives a wrong root, so compare the root with the shard table's before trusting either.
    pub fn fold(&self, runs: &[Run], rows: &dyn Rows) -> Result<(Self, Vec<Kept>), Damaged> {
        let writes = writes(runs);
        let mut keys = writes.chunk_by(|a, b| a.0 == b.0).peekable();
        let (mut planter, mut trail, mut changed) = (Planter::default(), Trail::default(), Vec::new());
        let mut write = |planter: &mut Planter, old, key| {
            let kept = written(old, key);
            planter.push(&kept);
            changed.push(kept);
        };
        let mut stack = Vec::from_iter(self.top());
        while let Some(step) = stack.pop() {
            step.lay(&mut trail);
            while let Some(key) = keys.next_if(|key| trail.prefix().compare(key[0].0).is_gt()) {
                write(&mut planter, None, key);
            }
            if keys.peek().is_none_or(|key| trail.prefix().compare(key[0].0).is_lt()) {
                // It can only be joined at its old parent, which had more rows than a page.
                planter.0.push(trail.prefix(), (step.node.clone(), PAGE_ROWS_MAX));
            } else if let Some(branch) = &step.node.branch {
                stack.extend(Step::sides(branch).into_iter().rev());
            } else {
                for old in page(&trail, rows)? {
                    while let Some(key) = keys.next_if(|key| key[0].0 < &old.path[..]) {
                        write(&mut planter, None, key);
                    }
                    match keys.next_if(|key| key[0].0 == &old.path[..]) {
                        Some(key) => write(&mut planter, Some(old), key),
                        None => planter.push(&old),
                    }
                }
            }
        }
        keys.for_each(|key| write(&mut planter, None, key));
        Ok((planter.finish(), changed))
    }
}
