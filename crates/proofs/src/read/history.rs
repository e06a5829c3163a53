//! The heights at which a key was written, with none left out. The blocks at those heights hold the writes.
//! No block holds an imported row, so the history has that itself.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, View};
use crate::row::{Leaf, Past, Path, Row, Start};
use crate::tree::BadRows;
use crate::trie::PartialTree;
use crate::{BadProof, Hash, Height, Key};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryProof {
    chain: Chain,
    tree: PartialTree<Leaf>,
    past: Past,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenHistory {
    heights: Vec<Height>,
    imported: Option<Box<Row>>,
    whole: bool,
    height: Height,
}

impl ProvenHistory {
    /// Oldest first. Height 0 is a row that the federation was founded with.
    pub fn heights(&self) -> &[Height] {
        &self.heights
    }

    /// The row at height 0. A history that is not whole lacks it, as does any in a log founded on protocol version 1.
    pub fn imported(&self) -> Option<&Row> {
        self.imported.as_deref()
    }

    pub fn last_up_to(&self, height: Height) -> Option<Height> {
        self.heights.iter().copied().rfind(|written| *written <= height)
    }

    /// False if the key was also written before the first of `heights`, which are then over `Past::HEIGHTS_MAX`.
    pub fn is_whole(&self) -> bool {
        self.whole
    }

    /// The height that was read.
    pub fn height(&self) -> Height {
        self.height
    }
}

impl HistoryProof {
    /// The oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> crate::Protocol {
        self.chain.protocol()
    }

    pub fn prove(view: View, key: &Key) -> Result<Self, BadRows> {
        let (path, mut past) = (Path::of(key), Some(Past::default()));
        let chain = Chain::prove(view.entry, view.unfolded(), |run| Some(run.prove(&[path.span()])));
        let tree = view.tree.prove(&[path.span()], view.rows, |kept| {
            past = kept.checked_past().map(|past| past.with_import(kept.row.lend()))
        })?;
        Ok(Self { chain, tree, past: past.ok_or(BadRows::Damaged)? })
    }

    /// The height that it claims to be of.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    pub fn check(&self, table: Hash, key: &Key) -> Result<ProvenHistory, BadProof> {
        self.chain.entry.check(table)?;
        let path = Path::of(key);
        let leaf = self.chain.tree(&self.tree)?.get(&path)?;
        let (imported, is_well_formed) = match &self.past.start {
            // Unlike a tree, a proof has the imported row's copy before any write too.
            Start::Imported(row) => (Some(row.clone()), row.key == *key),
            Start::Import => (None, false),
            Start::Nothing | Start::Forgotten(_) => (None, self.past.is_well_formed(key)),
        };
        let matches = is_well_formed && self.past.chain() == leaf.and_then(Leaf::chain);
        BadProof::unless(matches, "the earlier heights are wrong")?;
        let mut heights: Vec<_> =
            self.past.heights.iter().copied().chain(leaf.map(|leaf| leaf.height)).collect();
        for run in self.chain.runs(&key.folder_hash())?.iter().rev() {
            heights.extend(run.trie.get(&path)?.map(|_| run.proof.height));
        }
        let whole = !matches!(self.past.start, Start::Forgotten(_));
        Ok(ProvenHistory { heights, imported, whole, height: self.height() })
    }
}
