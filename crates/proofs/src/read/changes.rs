//! Every change to a key or a folder between two heights. A key's change in a block is its last write there.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, View};
use crate::claims::Copies;
use crate::codec::List;
use crate::row::{Path, Row};
use crate::run::{Run, RunProof};
use crate::trie::Span;
use crate::{BadProof, BrokerId, Folder, Hash, Height, Key};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Watched {
    Key(Key),
    Folder(Folder),
    /// The rows in a holder's [`Copies`] that the holder signed, or that one of `owners` caused. Any broker can cause
    /// rows there, as the owner of a resource that it has made up.
    Copies {
        holder: BrokerId,
        owners: BrokerSet,
    },
}

/// A bit for each broker's 16-bit number.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BrokerSet(List<u8, { (1 << u16::BITS) / 8 }>);

impl BrokerSet {
    pub fn contains(&self, BrokerId(number): BrokerId) -> bool {
        self.0.get(number as usize / 8).is_some_and(|bits| bits >> (number % 8) & 1 == 1)
    }

    /// The ranges of numbers that are not in the set, in order.
    fn gaps(&self) -> impl Iterator<Item = Range<u32>> {
        let members = (0..8 * self.0.len() as u32).filter(|number| self.contains(BrokerId(*number)));
        let gap = |start: &mut u32, end: u32| Some(std::mem::replace(start, end.saturating_add(1))..end);
        members.chain([u32::MAX]).scan(0, gap).filter(|gap| !gap.is_empty())
    }
}

impl FromIterator<BrokerId> for BrokerSet {
    fn from_iter<I: IntoIterator<Item = BrokerId>>(brokers: I) -> Self {
        let mut bytes = Vec::new();
        for number in brokers.into_iter().filter_map(|broker| u16::try_from(broker.0).ok()).map(usize::from) {
            bytes.resize(bytes.len().max(number / 8 + 1), 0);
            bytes[number / 8] |= 1 << (number % 8);
        }
        Self(List::new(bytes).expect("there is a bit for every number"))
    }
}

/// The owner that the copy at `path` is sorted under.
fn owner_at(path: &[u8]) -> Option<BrokerId> {
    Copies::owner_in(str::from_utf8(path.get(size_of::<Hash>()..)?).ok()?)
}

fn span((first, last): &(Path, Path)) -> Span<'_> {
    Span { first, last }
}

impl Watched {
    pub fn folder_hash(&self) -> Hash {
        match self {
            Self::Key(key) => key.folder_hash(),
            Self::Folder(folder) => folder.hash(),
            Self::Copies { holder, .. } => Copies(*holder).folder().hash(),
        }
    }

    pub fn holds(&self, key: &Key) -> bool {
        let (path, (first, last)) = (Path::of(key), self.bounds());
        (first..=last).contains(&path) && self.skipped_owner(&path).is_none()
    }

    fn bounds(&self) -> (Path, Path) {
        match self {
            Self::Key(key) => (Path::of(key), Path::of(key)),
            Self::Folder(folder) => Path::around(folder),
            Self::Copies { holder, .. } => Path::around(&Copies(*holder).folder()),
        }
    }

    /// The owner for whose sake `path`, which is within the bounds, is not watched.
    fn skipped_owner(&self, path: &[u8]) -> Option<BrokerId> {
        let Self::Copies { owners, .. } = self else { return None };
        owner_at(path).filter(|owner| !owners.contains(*owner))
    }

    /// The bounds, cut into parts that leave out the copies of the `skipped` owners, whose numbers are in order.
    fn bounds_without(&self, skipped: impl Iterator<Item = Range<u32>>) -> Vec<(Path, Path)> {
        let ((mut first, last), mut parts) = (self.bounds(), Vec::new());
        if let Self::Copies { holder, .. } = self {
            let before = |owner| Path::of(&Copies(*holder).before_owner(BrokerId(owner)));
            parts.extend(
                skipped.map(|gap| (std::mem::replace(&mut first, before(gap.end)), before(gap.start))),
            );
        }
        parts.push((first, last));
        parts
    }

    /// Exactly the paths that are watched.
    fn parts(&self) -> Vec<(Path, Path)> {
        match self {
            Self::Copies { owners, .. } => self.bounds_without(owners.gaps()),
            _ => vec![self.bounds()],
        }
    }

    /// Shows all of [`Self::parts`] in `run`. Only owners that have rows there are cut out, so a keeper's work does not grow
    /// with the set that a reader names.
    fn prove_in(&self, run: &Run, bounds: Span) -> RunProof {
        let skipped =
            BTreeSet::from_iter(run.within(bounds).filter_map(|(path, _)| self.skipped_owner(path)));
        let parts = self.bounds_without(skipped.into_iter().map(|owner| owner.0..owner.0.saturating_add(1)));
        run.prove(&Vec::from_iter(parts.iter().map(span)))
    }

    /// Whether `view` can show that nothing has changed it after `from`.
    pub fn is_unchanged(&self, view: View, from: Height) -> bool {
        let bounds = self.bounds();
        let is_clear = |(_, run): &(_, Run)| {
            run.within(span(&bounds)).all(|(path, _)| self.skipped_owner(path).is_some())
        };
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
    pub const ROW_BYTES: usize = 1 << 20;

    /// The changes after `from`. Returns nothing if the view's runs do not reach back that far.
    pub fn prove(view: View, watched: &Watched, from: Height) -> Option<Self> {
        let runs = view.all_runs_after(from)?;
        let bounds = watched.bounds();
        let (mut rows, mut bytes, mut to) = (Vec::new(), 0, view.entry.height);
        for (_, run) in runs {
            let wanted = run.within(span(&bounds)).filter(|(path, _)| watched.skipped_owner(path).is_none());
            rows.extend(wanted.filter_map(|(_, row)| row.to_row()).inspect(|row| bytes += row.bytes()));
            if bytes > Self::ROW_BYTES {
                to = run.height();
                break;
            }
        }
        let chain = Chain::prove(view.entry, runs, |run| {
            Some(if run.height() <= to { watched.prove_in(run, span(&bounds)) } else { run.prove(&[]) })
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
        let (parts, mut claimed) = (watched.parts(), self.rows.iter());
        for run in self.chain.runs(&watched.folder_hash())?.iter().rev() {
            let is_asked = from < run.proof.height && run.proof.height <= self.to;
            for part in parts.iter().filter(|_| is_asked) {
                for (path, digest) in run.trie.range(span(part))? {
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
