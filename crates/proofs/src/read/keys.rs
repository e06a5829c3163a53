//! The newest write to each of some keys of one shard, or that there never was one.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, View};
use crate::codec::List;
use crate::filter::Probe;
use crate::row::{Leaf, Path, Row};
use crate::tree::Damaged;
use crate::trie::PartialTree;
use crate::{BadProof, Hash, Height, Key, Value};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadProof {
    chain: Chain,
    /// Left out when the runs hold every key.
    tree: Option<PartialTree<Leaf>>,
    /// One for each key, in the order asked.
    rows: List<Option<Row>, { ReadProof::KEYS_MAX }>,
}

/// What a key held at a height.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenRow {
    key: Key,
    row: Option<Row>,
    height: Height,
}

impl ProvenRow {
    pub fn key(&self) -> &Key {
        &self.key
    }

    /// `None` if the key was deleted, or never written.
    pub fn value(&self) -> Option<&Value> {
        self.row.as_ref()?.value.as_ref()
    }

    /// The newest write, which may be a delete, with its writer and position.
    pub fn row(&self) -> Option<&Row> {
        self.row.as_ref()
    }

    /// The height that was read.
    pub fn height(&self) -> Height {
        self.height
    }
}

impl ReadProof {
    pub const KEYS_MAX: usize = 1024;

    pub fn prove(view: View, keys: &[Key]) -> Result<Self, Damaged> {
        let paths: Vec<_> = keys.iter().map(Path::of).collect();
        let mut sought: Vec<_> = paths.iter().map(|path| (path.span(), Probe::of(path))).collect();
        sought.sort_unstable_by_key(|(span, _)| span.first);
        sought.dedup_by_key(|(span, _)| span.first);
        let mut found = Vec::new();
        let chain = Chain::prove(view.entry, view.unfolded(), |run| {
            if sought.is_empty() {
                return None;
            }
            let admitted = sought.iter().filter(|(_, probe)| run.may_hold(*probe));
            let (admitted, mut written) = (Vec::from_iter(admitted.map(|(span, _)| *span)), Vec::new());
            let shown = run.prove(&admitted, |index| {
                let path = run.trie().leaf(index).0;
                if admitted.binary_search_by_key(&path, |span| span.first).is_ok() {
                    written.push(path);
                    found.push(run.row(index));
                }
            });
            sought.retain(|(span, _)| written.binary_search(&span.first).is_err());
            Some(shown)
        });
        let sought: Vec<_> = sought.into_iter().map(|(span, _)| span).collect();
        let in_tree = || view.tree.prove(&sought, view.rows, |kept| found.push(kept.row));
        let tree = (!sought.is_empty()).then(in_tree).transpose()?;
        found.sort_unstable_by(|a, b| a.key.cmp(&b.key));
        let row = |key| found.binary_search_by(|row| row.key.cmp(key)).ok().map(|index| found[index].clone());
        Ok(Self { chain, tree, rows: List::first_of(keys.iter().map(row)) })
    }

    /// The height that it claims to be of.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    /// What it claims of its shard, which is true if [`Self::check`] passes.
    pub fn entry(&self) -> &crate::table::EntryProof {
        &self.chain.entry
    }

    /// One row for each of `keys`, which must be in the order that they were asked.
    pub fn check(&self, table: Hash, keys: &[Key]) -> Result<Vec<ProvenRow>, BadProof> {
        // Each key is looked for in each run, so the runs must be real and unfolded before that work is done.
        let entry = &self.chain.entry;
        let folded = entry.check(table)?.folded;
        BadProof::unless(self.chain.base.height >= folded.height, "the runs reach back past the tree")?;
        BadProof::unless(keys.len() == self.rows.len(), "it answers for other keys")?;
        let runs = self.chain.runs(&keys.first().ok_or(BadProof("no key was asked for"))?.folder_hash())?;
        let tree = self.tree.as_ref().map(|tree| self.chain.tree(tree)).transpose()?;
        for (key, row) in keys.iter().zip(&self.rows) {
            let folder = key.folder_hash();
            BadProof::unless(entry.shards.of(&folder) == entry.shard, "it is about another shard")?;
            let path = Path::in_folder(&folder, key.name());
            let probe = Probe::of(&path);
            let newest = match runs.iter().find_map(|run| run.get(&path, probe).transpose()) {
                Some(in_run) => Some(in_run?),
                None => {
                    tree.as_ref().ok_or(BadProof("the tree is left out"))?.get(&path)?.map(|leaf| leaf.row)
                }
            };
            let claimed = row.as_ref().map(|row| (&row.key, row.digest()));
            BadProof::unless(claimed == newest.map(|digest| (key, digest)), "a row is not the key's newest")?;
        }
        let proven = |(key, row): (&Key, &Option<Row>)| ProvenRow {
            key: key.clone(),
            row: row.clone(),
            height: entry.height,
        };
        Ok(keys.iter().zip(&self.rows).map(proven).collect())
    }
}
