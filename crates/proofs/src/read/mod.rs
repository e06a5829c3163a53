//! Proofs of what a shard held at a height: some keys, a page of a folder, several ranges, changes, a key's history.
//!
//! That a value was once written proves too little, since an old value or a false "free" is how a liar causes a
//! double booking. So each proof follows the shard's chain of runs back from its entry in the shard table, skipping
//! none, and only then looks in its tree. Check each against the table root in a certified header.

mod bound;
mod changes;
mod dense;
mod history;
mod holder;
mod keys;
mod known;
mod list;
mod owned;
mod range;
mod scan;
mod sieve;

use borsh::{BorshDeserialize, BorshSerialize};

pub use changes::{BrokerSet, ChangesProof, ProvenChanges, Watched};
pub use history::{HistoryProof, ProvenHistory};
pub use holder::HolderProof;
pub use keys::{ProvenRow, ReadProof};
pub use known::{KnownRuns, Stretch};
pub use list::{ListProof, ProvenPage};
pub use range::KeyRange;
pub use scan::{ProvenRange, ProvenScan, Scan, ScanProof};
pub use sieve::Sieve;

use crate::codec::List;
use crate::row::Leaf;
use crate::run::{Link, Run, RunProof};
use crate::table::EntryProof;
use crate::tree::{Rows, Tree};
use crate::trie::{Checked, Hasher, PartialTree};
use crate::{BadProof, Hash, Height, Protocol, Rule};

/// How many runs a proof can pass through.
pub const RUNS_MAX: usize = 1024;

/// A shard at one height, as its keeper holds it.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub entry: &'a EntryProof,
    /// Runs up to the entry's head, oldest first, each after the link before it. None that is unfolded is missing.
    pub runs: &'a [(Link, Run)],
    /// The tree that the entry names, and its rows.
    pub tree: &'a Tree,
    pub rows: &'a dyn Rows,
}

impl<'a> View<'a> {
    fn runs_after(&self, height: Height) -> &'a [(Link, Run)] {
        &self.runs[self.runs.partition_point(|(_, run)| run.height() <= height)..]
    }

    /// Returns nothing if some are missing, or they are too many for a proof.
    fn all_runs_after(&self, height: Height) -> Option<&'a [(Link, Run)]> {
        let runs = self.runs_after(height);
        let base = runs.first().map_or(self.entry.entry.head, |(before, _)| *before);
        ((base.height..=self.entry.height).contains(&height) && runs.len() <= RUNS_MAX).then_some(runs)
    }

    fn unfolded(&self) -> &'a [(Link, Run)] {
        self.runs_after(self.entry.entry.folded.height)
    }
}

/// A shard's entry, and its newest runs with none left out.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Chain {
    entry: EntryProof,
    /// The link before the oldest of `runs`.
    base: Link,
    /// Newest first.
    runs: List<RunProof, RUNS_MAX>,
}

/// One of a shard's runs, as far as a proof has shown it.
struct CheckedRun<'a> {
    proof: &'a RunProof,
    trie: Checked,
    link: Link,
}

impl Chain {
    /// The oldest protocol version whose programs can decode it.
    fn protocol(&self) -> Protocol {
        let has_pages = self.runs.iter().any(|run| run.filter.is_paged());
        if has_pages { Rule::PagedFilters.since() } else { Protocol::default() }
    }

    /// Goes back through `runs` for as long as `show` has something to show of them.
    fn prove(
        entry: &EntryProof,
        runs: &[(Link, Run)],
        mut show: impl FnMut(&Run) -> Option<RunProof>,
    ) -> Self {
        let mut base = entry.entry.head;
        let runs = List::first_of(runs.iter().rev().map_while(|(before, run)| {
            let shown = show(run)?;
            base = *before;
            Some(shown)
        }));
        Self { entry: entry.clone(), base, runs }
    }

    /// The runs, newest first, if they are those of the entry and the entry is that of `folder`'s shard.
    fn runs(&self, folder: &Hash) -> Result<Vec<CheckedRun<'_>>, BadProof> {
        self.runs_implying(folder, |_| &[])
    }

    /// The same, where the run of a height may be abridged by the leaves that `implied` gives for that height.
    fn runs_implying<'a>(
        &self,
        folder: &Hash,
        mut implied: impl FnMut(Height) -> &'a [(&'a [u8], Hash)],
    ) -> Result<Vec<CheckedRun<'_>>, BadProof> {
        BadProof::unless(self.entry.shards.of(folder) == self.entry.shard, "it is about another shard")?;
        let (hasher, mut link) = (&mut Hasher::with_capacity(4 * self.runs.len()), self.base);
        let mut unhashed = Vec::with_capacity(self.runs.len());
        for proof in self.runs.iter().rev() {
            let filled = proof.trie.filled(implied(proof.height))?;
            let trie = filled.as_ref().unwrap_or(&proof.trie).check_later(hasher)?;
            unhashed.push((proof, proof.root(hasher, trie.root), trie));
        }
        let mut runs = Vec::from_iter(unhashed.into_iter().map(|(proof, root, trie)| {
            link = link.then(proof.height, hasher.get(root));
            CheckedRun { proof, trie: trie.finish(hasher), link }
        }));
        runs.reverse();
        BadProof::unless(link == self.entry.entry.head, "the runs are not the shard's newest").map(|()| runs)
    }

    /// The tree, if it is the entry's and the runs reach back to it.
    fn tree(&self, tree: &PartialTree<Leaf>) -> Result<Checked<Leaf>, BadProof> {
        BadProof::unless(self.base == self.entry.entry.folded, "the runs do not reach back to the tree")?;
        self.folded_tree(tree)
    }

    fn folded_tree(&self, tree: &PartialTree<Leaf>) -> Result<Checked<Leaf>, BadProof> {
        let tree = tree.check()?;
        BadProof::unless(tree.root() == self.entry.entry.tree, "the tree is not the shard's").map(|()| tree)
    }
}
