//! Merging a shard's runs into its tree, in a way that can be checked without holding any rows.
//!
//! A fold that passes says: these runs lead from one link to another, and turn one tree into another. That is
//! true whoever sent it. The shard table then decides whether those are its link and its tree.

mod dense;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::row::Leaf;
use crate::run::{Link, Run, RunProof, UNFOLDED_RUNS_MAX};
use crate::tree::{BadRows, Rows, Tree};
use crate::trie::{Builder, Hasher, PartialTree, Prefix, Span, start_of};
use crate::{BadProof, Hash, Height, Shard};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fold {
    pub shard: Shard,
    from: Link,
    /// Every leaf of each run, oldest run first.
    runs: List<RunProof, UNFOLDED_RUNS_MAX>,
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
    ) -> Result<Self, BadRows> {
        let paths = runs.iter().flat_map(|run| run.within(Span::ALL));
        let mut spans: Vec<_> = paths.map(|(path, _)| Span::only(path)).collect();
        spans.sort_by_key(|span| (start_of(span.first), span.first));
        let witness = tree.prove(&spans, rows, |_| ())?;
        let runs = List::first_of(runs.iter().map(|run| run.prove(&[Span::ALL])));
        Ok(Self { shard, from, runs, witness })
    }

    /// The link that it starts from, and the height of its last run. Neither is checked.
    pub fn span(&self) -> (Link, Height) {
        (self.from, self.runs.last().map_or(self.from.height, |run| run.height))
    }

    pub fn check(&self) -> Result<FoldResult, BadProof> {
        let (mut paths, mut writes, mut roots) = (Vec::new(), Vec::new(), Vec::new());
        let hasher = &mut Hasher::default();
        for run in &self.runs {
            let trie = run.trie.walk(hasher, |_, path, _, row| {
                let start = paths.len();
                paths.extend_from_slice(path.used_bytes());
                writes.push((
                    start..paths.len(),
                    row.ok_or(BadProof("a run hides some writes"))?,
                    run.height,
                ));
                BadProof::unless(writes.len() <= Self::WRITES_MAX, "the fold has too many writes")
            })?;
            roots.push(run.root(hasher, trie));
        }
        let to = self
            .runs
            .iter()
            .zip(roots)
            .fold(self.from, |to, (run, root)| to.then(run.height, hasher.get(root)));
        hasher.clear();

        let mut writes: Vec<_> = writes.iter().map(|write| (&paths[write.0.clone()], write)).collect();
        // The sort is stable, so each key's writes stay oldest first.
        writes.sort_by_key(|(path, _)| (start_of(path), *path));
        let mut keys = writes.chunk_by(|a, b| a.0 == b.0).peekable();
        let mut new = Builder::default();
        let write = |new: &mut Builder<_>, hasher: &mut Hasher, old, key: &[(&[u8], &(_, Hash, Height))]| {
            let leaf = key.iter().fold(old, |old, (_, write)| Some(Leaf::after(old, write.1, write.2)));
            let hash = hasher.leaf(key[0].0, &leaf.expect("a chunk is never empty"));
            new.add(hasher, Prefix::whole(key[0].0), hash);
        };
        // A carrier sends a witness on many times, so a keeper must not be able to pad one.
        let mut ahead = writes.iter().map(|(path, _)| *path).peekable();
        let is_needed = |way: Prefix| {
            while ahead.next_if(|path| way.compare(path).is_gt()).is_some() {}
            let is_on_a_path = ahead.peek().is_some_and(|path| way.compare(path).is_eq());
            BadProof::unless(is_on_a_path, "the witness shows more than the runs write")
        };
        let old_tree = self.witness.walk_opening(hasher, is_needed, |hasher, prefix, hash, leaf| {
            while let Some(key) = keys.next_if(|key| prefix.compare(key[0].0).is_gt()) {
                write(&mut new, hasher, None, key);
            }
            if let Some(key) = keys.next_if(|key| prefix.compare(key[0].0).is_eq()) {
                let is_shown = leaf.is_some() && prefix.used_bytes() == key[0].0;
                BadProof::unless(is_shown, "the witness hides a place that is written")?;
                write(&mut new, hasher, leaf, key);
            } else {
                new.add(hasher, prefix, hash);
            }
            Ok(())
        })?;
        keys.for_each(|key| write(&mut new, hasher, None, key));
        let tree = new.root(hasher);
        Ok(FoldResult { shard: self.shard, from: self.from, to, old_tree: hasher.get(old_tree), tree })
    }
}
