//! The shard table: all that a seat knows of the rows, and what every read is proved against.
//!
//! A shard's rows are its tree plus the runs that have not been folded into it. A fold may end only at a *cut*,
//! which the table makes by rule, so keepers need not agree on anything. The runs between two cuts always fit in
//! one fold, and a shard is cut only once it has enough to be worth one. While folds do not come, the shard's room falls to nothing, which bounds every read's proof.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{List, encode, invalid};
use crate::fold::{Fold, FoldResult};
use crate::log::{self, InclusionProof};
use crate::run::{Link, RunSummary, UNFOLDED_RUNS_MAX};
use crate::{BadProof, Hash, Height, Shard, Shards, trie};

/// The weight between two cuts. What is left of a fold's bytes is for its framing.
pub const CUT_WEIGHT_MAX: u32 = Fold::BYTES_MAX as u32 - (1 << 16);
pub const CUTS_MAX: usize = 8;
/// While a shard's folds keep up, it has no more cuts than this.
const CUTS_USUAL: usize = 2;
/// A shard that gains this weight in each block, times the number of shards, is cut at every turn. That is about 64
/// rows among 1,024 shards. Each fold costs 140 messages and a certificate, so more shards must each fold less often.
const BUSY_WEIGHT: u64 = 384;
/// Likewise for runs. No shard gains so many, but one with a run in every block is cut at every fourth turn.
const BUSY_RUNS: u64 = 8;
/// No cut has more runs. The rest of the shard's room is for the blocks that its fold takes.
const CUT_RUNS_MAX: u64 = 144;
/// How many blocks apart neighbouring shards' turns are. A prime spreads even a few shards over all turns.
const STAGGER: u64 = 67;

/// A shard has stalled if it is full, and has had a cut waiting for twice this many blocks. It is named this seldom.
const STALL_BLOCKS: u64 = 256;

/// When shards are cut.
#[derive(Clone, Copy, Debug)]
pub struct Cadence {
    /// The blocks from one of a shard's turns to the next.
    pub period: u64,
    /// At one turn in this many, a shard is cut however little it has. It is a power of two.
    pub turns_max: u8,
}

impl Cadence {
    /// Cuts at every turn.
    pub const fn every(period: u64) -> Self {
        Self { period, turns_max: 1 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Cut {
    pub link: Link,
    /// How many runs lie between the cut before and this one.
    runs: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Entry {
    /// The newest run.
    pub head: Link,
    /// The newest run that the tree holds.
    pub folded: Link,
    pub tree: Hash,
    /// Where a fold may end, oldest first.
    pub cuts: List<Cut, CUTS_MAX>,
    uncut_runs: u8,
    uncut_weight: u32,
}

impl Entry {
    fn room(&self) -> u32 {
        let cut_runs: usize = self.cuts.iter().map(|cut| usize::from(cut.runs)).sum();
        if cut_runs + usize::from(self.uncut_runs) >= UNFOLDED_RUNS_MAX {
            0
        } else if self.cuts.len() < CUTS_MAX {
            // A run that does not fit after the uncut ones gets a cut before it.
            CUT_WEIGHT_MAX
        } else {
            CUT_WEIGHT_MAX.saturating_sub(self.uncut_weight)
        }
    }

    fn can_cut(&self) -> bool {
        self.uncut_runs > 0 && self.cuts.len() < CUTS_MAX
    }

    /// Whether the uncut runs are worth a fold at the shard's turn of this number.
    ///
    /// Every second turn asks for half of the weight, every fourth for a quarter, and so on. So a shard with a
    /// quarter of the writes is folded half as often, and shards that fill together are still cut at different blocks.
    fn has_enough(&self, turn: u64, Cadence { period, turns_max }: Cadence, shards: Shards) -> bool {
        let turns = 1 << (turn | u64::from(turns_max.max(1))).trailing_zeros();
        turns >= u64::from(turns_max)
            || u64::from(self.uncut_weight) * turns >= BUSY_WEIGHT * shards.count() as u64 * period
            || u64::from(self.uncut_runs) * turns > BUSY_RUNS * period
            || u64::from(self.uncut_runs) + period > CUT_RUNS_MAX
    }

    fn cut(&mut self) {
        let cut = Cut { link: self.head, runs: self.uncut_runs };
        self.cuts = List::first_of(self.cuts.iter().copied().chain([cut]));
        (self.uncut_runs, self.uncut_weight) = (0, 0);
    }

    fn append(&mut self, height: Height, run: &RunSummary) {
        if self.uncut_weight.saturating_add(run.weight) > CUT_WEIGHT_MAX && self.can_cut() {
            self.cut();
        }
        self.head = self.head.then(height, run.root);
        self.uncut_runs = self.uncut_runs.saturating_add(1);
        self.uncut_weight = self.uncut_weight.saturating_add(run.weight);
    }

    /// How many cuts `fold` would clear, if it starts from this tree.
    fn cleared_by(&self, fold: &FoldResult) -> Option<usize> {
        let last = self.cuts.iter().position(|cut| cut.link == fold.to)?;
        ((fold.from, fold.old_tree) == (self.folded, self.tree)).then_some(last + 1)
    }

    fn leaf(&self) -> Hash {
        log::leaf_hash(&encode(self))
    }
}

/// The root that a header has for a table whose entries have the root `entries`.
pub fn table_root(height: Height, shards: Shards, entries: Hash) -> Hash {
    Hash::of("table", &(height, shards, entries))
}

/// Cheap to clone. Its root also covers its height and the number of shards.
#[derive(Clone, Debug)]
pub struct Table {
    height: Height,
    shards: Shards,
    entries: Arc<[Arc<Entry>]>,
    tree: Arc<log::Tree>,
}

impl Table {
    /// The table at genesis, from each shard's tree root. Panics unless they are as many as `Shards` allows.
    pub fn new(trees: impl IntoIterator<Item = Hash>) -> Self {
        let entries = trees.into_iter().map(|tree| Arc::new(Entry { tree, ..Entry::default() })).collect();
        Self::of(Height(0), entries).expect("one tree for each shard")
    }

    pub fn empty(shards: Shards) -> Self {
        Self::new(shards.all().map(|_| trie::EMPTY))
    }

    fn of(height: Height, entries: Vec<Arc<Entry>>) -> Option<Self> {
        let shards = Shards::new(entries.len())?;
        let tree = Arc::new(log::Tree::new(entries.iter().map(|entry| entry.leaf()).collect()));
        Some(Self { height, shards, entries: entries.into(), tree })
    }

    pub fn root(&self) -> Hash {
        table_root(self.height, self.shards, self.tree.root())
    }

    /// Unlike [`Self::root`], this stays the same while no entry changes.
    pub fn entries_root(&self) -> Hash {
        self.tree.root()
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn shards(&self) -> Shards {
        self.shards
    }

    pub fn entry(&self, shard: Shard) -> Option<&Entry> {
        self.entries.get(usize::from(shard.0)).map(|entry| &**entry)
    }

    pub fn prove(&self, shard: Shard) -> Option<EntryProof> {
        let (entry, path) = (self.entry(shard)?.clone(), self.tree.prove(shard.0.into())?);
        Some(EntryProof { height: self.height, shards: self.shards, shard, entry, path })
    }

    /// The weight that `shard` can take in the next block.
    pub fn room(&self, shard: Shard) -> u32 {
        self.entry(shard).map_or(0, Entry::room)
    }

    /// The most of that room that one broker may take. It halves with each cut by which the shard's folds are behind,
    /// so that a broker who outruns them slows down long before the others have no room left.
    pub fn room_for_one(&self, shard: Shard) -> u32 {
        self.entry(shard).map_or(0, |entry| entry.room() >> entry.cuts.len().saturating_sub(CUTS_USUAL))
    }

    /// The shards whose keepers have long folded nothing, of those whose turn it is at this height.
    pub fn stalled(&self) -> Vec<Shard> {
        let has_stalled = |entry: &Entry| {
            (entry.room() == 0 || entry.cuts.len() == CUTS_MAX)
                && entry.cuts.first().is_some_and(|cut| self.height.since(cut.link.height) > 2 * STALL_BLOCKS)
        };
        let in_turn =
            self.shards.all().skip((self.height.0 % STALL_BLOCKS) as usize).step_by(STALL_BLOCKS as usize);
        in_turn.filter(|shard| self.entry(*shard).is_some_and(has_stalled)).collect()
    }

    pub fn accepts(&self, fold: &FoldResult) -> bool {
        self.entry(fold.shard).and_then(|entry| entry.cleared_by(fold)).is_some()
    }

    /// The table after the block at `height`. Call it for every block, in order.
    ///
    /// Each run must fit its shard's room. Folds that are not accepted, and a shard's second run, are left out.
    pub fn advance(
        &self,
        height: Height,
        cadence: Cadence,
        runs: &[RunSummary],
        folds: &[FoldResult],
    ) -> Self {
        let mut entries = self.entries.to_vec();
        for fold in folds {
            if let Some(entry) = entries.get_mut(usize::from(fold.shard.0))
                && let Some(cleared) = entry.cleared_by(fold)
            {
                let entry = Arc::make_mut(entry);
                entry.cuts = List::first_of(entry.cuts[cleared..].iter().copied());
                (entry.folded, entry.tree) = (fold.to, fold.tree);
            }
        }
        for run in runs {
            if let Some(entry) = entries.get_mut(usize::from(run.shard.0))
                && entry.head.height < height
            {
                Arc::make_mut(entry).append(height, run);
            }
        }
        let period = cadence.period.max(1);
        let mut leaves = self.tree.leaves().to_vec();
        for (shard, entry) in entries.iter_mut().enumerate() {
            let clock = height.0.wrapping_add(shard as u64 * STAGGER);
            if clock.is_multiple_of(period)
                && entry.can_cut()
                && entry.has_enough(clock / period, cadence, self.shards)
            {
                Arc::make_mut(entry).cut();
            }
            if !Arc::ptr_eq(entry, &self.entries[shard]) {
                leaves[shard] = entry.leaf();
            }
        }
        if leaves == self.tree.leaves() {
            return Self { height, ..self.clone() };
        }
        Self { height, shards: self.shards, entries: entries.into(), tree: Arc::new(log::Tree::new(leaves)) }
    }
}

impl PartialEq for Table {
    fn eq(&self, other: &Self) -> bool {
        self.root() == other.root()
    }
}

impl Eq for Table {}

impl BorshSerialize for Table {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.height, self.shards).serialize(writer)?;
        self.entries.iter().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for Table {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (height, shards) = <(Height, Shards)>::deserialize_reader(reader)?;
        let entries = shards.all().map(|_| Arc::deserialize_reader(reader)).collect::<io::Result<_>>()?;
        Self::of(height, entries).ok_or_else(|| invalid("not one entry for each shard"))
    }
}

/// Claims that a shard had this entry at a height.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EntryProof {
    pub height: Height,
    pub shards: Shards,
    pub shard: Shard,
    pub entry: Entry,
    path: InclusionProof,
}

impl EntryProof {
    /// The height up to which the entry's tree has every write.
    pub fn folded_through(&self) -> Height {
        if self.entry.head == self.entry.folded { self.height } else { self.entry.folded.height }
    }

    /// The root of the table of which the claim is true.
    pub fn table(&self) -> Result<Hash, BadProof> {
        let entries = self.path.root(self.entry.leaf(), self.shard.0.into(), self.shards.count() as u64)?;
        Ok(table_root(self.height, self.shards, entries))
    }

    pub fn check(&self, table: Hash) -> Result<&Entry, BadProof> {
        BadProof::unless(self.table()? == table, "the entry is not in that shard table").map(|()| &self.entry)
    }
}
