//! Merging a shard's runs into its tree, in a way that can be checked without holding any rows.
//!
//! A fold that passes says: these runs lead from one link to another, and turn one tree into another. That is
//! true whoever sent it. The shard table then decides whether those are its link and its tree.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::row::Leaf;
use crate::run::{Link, Run};
use crate::table::UNFOLDED_RUNS_MAX;
use crate::tree::{Damaged, Rows, Tree};
use crate::trie::{EMPTY, PartialTree, Prefix, Span, leaf_hash, root_builder};
use crate::{BadProof, Hash, Height, Shard};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fold {
    pub shard: Shard,
    from: Link,
    /// Every leaf of each run, oldest run first.
    runs: List<(Height, PartialTree), UNFOLDED_RUNS_MAX>,
    /// The old tree, open wherever the runs write.
    witness: PartialTree<Leaf>,
}

/// What a checked fold has shown. It is only a claim to anyone who did not check the fold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FoldResult {
    pub shard: Shard,
    pub from: Link,
    pub to: Link,
    pub old_tree: Hash,
    pub tree: Hash,
}

impl Fold {
    pub const BYTES_MAX: usize = 60 << 20;
    /// More than all of a shard's cuts can weigh.
    const WRITES_MAX: usize = 1 << 17;

    /// `runs` follow `from`, and `tree` and `rows` are the shard as of `from`.
    pub fn prove(
        shard: Shard,
        from: Link,
        runs: &[Run],
        tree: &Tree,
        rows: &dyn Rows,
    ) -> Result<Self, Damaged> {
        let paths = runs.iter().flat_map(|run| run.within(Span::ALL));
        let mut spans: Vec<_> = paths.map(|(path, _)| Span::only(path)).collect();
        spans.sort_by_key(|span| span.first);
        let witness = tree.prove(&spans, rows, |_| ())?;
        let runs =
            List::first_of(runs.iter().map(|run| (run.height(), run.trie().prove_spans(&[Span::ALL]))));
        Ok(Self { shard, from, runs, witness })
    }

    pub fn check(&self) -> Result<FoldResult, BadProof> {
        let (mut paths, mut writes, mut to) = (Vec::new(), Vec::new(), self.from);
        for (height, run) in &self.runs {
            let root = run.walk(|path, _, row| {
                let start = paths.len();
                paths.extend_from_slice(path.used_bytes());
                writes.push((start..paths.len(), row.ok_or(BadProof("a run hides some writes"))?, *height));
                BadProof::unless(writes.len() <= Self::WRITES_MAX, "the fold has too many writes")
            })?;
            to = to.then(*height, root);
        }
        let mut writes: Vec<_> =
            writes.into_iter().map(|(at, row, height)| (&paths[at], row, height)).collect();
        // The sort is stable, so each key's writes stay oldest first.
        writes.sort_by_key(|(path, ..)| *path);
        let mut keys = writes.chunk_by(|a, b| a.0 == b.0).peekable();
        let written = |old, key: &[(&[u8], Hash, Height)]| {
            let leaf = key.iter().fold(old, |old, &(_, row, height)| Some(Leaf::after(old, row, height)));
            leaf_hash(key[0].0, &leaf.expect("a chunk is never empty"))
        };

        let mut new = root_builder();
        let old_tree = self.witness.walk(|prefix, mut hash, leaf| {
            while let Some(key) = keys.next_if(|key| prefix.compare(key[0].0).is_gt()) {
                new.push(Prefix::whole(key[0].0), written(None, key));
            }
            if let Some(key) = keys.next_if(|key| prefix.compare(key[0].0).is_eq()) {
                BadProof::unless(leaf.is_some(), "the witness hides a place that is written")?;
                hash = written(leaf, key);
            }
            new.push(prefix, hash);
            Ok(())
        })?;
        keys.for_each(|key| new.push(Prefix::whole(key[0].0), written(None, key)));
        Ok(FoldResult {
            shard: self.shard,
            from: self.from,
            to,
            old_tree,
            tree: new.finish().unwrap_or(EMPTY),
        })
    }
}
