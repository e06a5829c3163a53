//! Every change to a key or a folder between two heights. A key's change in a block is its last write there.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, View};
use crate::row::{Path, Row};
use crate::run::Run;
use crate::trie::Span;
use crate::{BadProof, Folder, Hash, Height, Key};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Watched {
    Key(Key),
    Folder(Folder),
}

impl Watched {
    pub fn folder_hash(&self) -> Hash {
        match self {
            Self::Key(key) => key.folder_hash(),
            Self::Folder(folder) => folder.hash(),
        }
    }

    fn bounds(&self) -> (Path, Path) {
        match self {
            Self::Key(key) => (Path::of(key), Path::of(key)),
            Self::Folder(folder) => Path::around(folder),
        }
    }

    /// Whether `view` can show that nothing has changed it after `from`.
    pub fn is_unchanged(&self, view: View, from: Height) -> bool {
        let (first, last) = self.bounds();
        let is_clear = |(_, run): &(_, Run)| run.within(Span { first: &first, last: &last }).next().is_none();
        view.all_runs_after(from).is_some_and(|runs| runs.iter().all(is_clear))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ChangesProof {
    chain: Chain,
    /// The proof's own height, unless the changes up to there were too many.
    to: Height,
    /// By height, and then by name.
    rows: Vec<Row>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenChanges {
    rows: Vec<Row>,
    to: Height,
}

impl ProvenChanges {
    /// In the order that they were written. Tombstones are deletes.
    pub fn rows(&self) -> &[Row] {
        &self.rows
    }

    /// The height that they are complete up to. Watch on from here.
    pub fn to(&self) -> Height {
        self.to
    }
}

impl ChangesProof {
    /// A proof ends with the run that takes it past this.
    const ROW_BYTES: usize = 1 << 20;

    /// The changes after `from`. Returns nothing if the view's runs do not reach back that far.
    pub fn prove(view: View, watched: &Watched, from: Height) -> Option<Self> {
        let runs = view.all_runs_after(from)?;
        let (first, last) = watched.bounds();
        let span = [Span { first: &first, last: &last }];
        let (mut rows, mut bytes, mut to) = (Vec::new(), 0, view.entry.height);
        for (_, run) in runs {
            rows.extend(
                run.within(span[0]).filter_map(|(_, row)| row.to_row()).inspect(|row| bytes += row.bytes()),
            );
            if bytes > Self::ROW_BYTES {
                to = run.height();
                break;
            }
        }
        let chain = Chain::prove(view.entry, runs, |run| {
            Some(run.prove(if run.height() <= to { &span } else { &[] }))
        });
        Some(Self { chain, to, rows })
    }

    /// The height whose shard table it claims to be under.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    pub fn check(&self, table: Hash, watched: &Watched, from: Height) -> Result<ProvenChanges, BadProof> {
        self.chain.entry.check(table)?;
        BadProof::unless(self.chain.base.height <= from, "the runs do not reach back far enough")?;
        // A keeper that could stop at will would give a busy folder's watch a block at a time, and leave it ever further behind.
        let stops_early = self.to < self.height()
            && self.rows.last().is_some_and(|row| row.position.height == self.to)
            && self.rows.iter().map(Row::bytes).sum::<usize>() > Self::ROW_BYTES;
        BadProof::unless(
            from <= self.to && (self.to == self.height() || stops_early),
            "it ends at a wrong height",
        )?;
        let (first, last) = watched.bounds();
        let mut claimed = self.rows.iter();
        for run in self.chain.runs(&watched.folder_hash())?.iter().rev() {
            if from < run.proof.height && run.proof.height <= self.to {
                for (path, digest) in run.trie.range(Span { first: &first, last: &last })? {
                    let same = |row: &Row| *Path::of(&row.key) == *path && row.digest() == digest;
                    BadProof::unless(claimed.next().is_some_and(same), "a change is wrong or left out")?;
                }
            }
        }
        BadProof::unless(claimed.next().is_none(), "a change was made up")?;
        let mut rows = self.rows.clone();
        rows.sort_by_key(|row| row.position);
        Ok(ProvenChanges { rows, to: self.to })
    }
}
