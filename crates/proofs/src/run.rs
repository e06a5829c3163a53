//! One block's writes to one shard, and the hash chain that a shard's runs form.

use std::cmp::{Ordering, Reverse};
use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::filter::{Filter, Probe};
use crate::multihash::Digests;
use crate::row::{BorrowedRow, Row, take_short};
use crate::trie::{Builder, Hashed, Hasher, Later, PartialTree, Prefix, Sorted, Span, start_of};
use crate::{Hash, Height, Key, Protocol, Rule, Shard, Shards, cores, sort};

pub const UNFOLDED_RUNS_MAX: usize = 255;

/// Hashing many runs starts afresh after this many hashes, so that its memory stays in the cache.
const HASHES_KEPT_MAX: u32 = 2048;
/// A core hashes at least this many of a block's rows.
const CORE_ROWS_MIN: usize = 1536;

/// Set in the encoded count of a run whose filter is paged.
const PAGED: u32 = 1 << 31;

/// The most bytes that a write to `key` can add to a fold, however the shard's other keys were chosen.
pub fn weight(key: &[u8]) -> u32 {
    // To put a branch at each of a folder hash's first n bits takes 2^n hashes, but a name is anyone's to choose.
    // A resource's first 13 bits come from a cheaper hash, of its name, which still leaves over 2^75.
    const HASH_LEVELS_MAX: usize = 88;
    // A branch, and the hash of its other side.
    const LEVEL_BYTES: usize = 34;
    // The write's leaf in its run, and the node where its path ends in the tree.
    const ENDS_BYTES: usize = 700;
    ((HASH_LEVELS_MAX + 8 * (Key::split_bytes(key).1.len() + 1)) * LEVEL_BYTES + ENDS_BYTES) as u32
}

/// Names a run, and through it all of its shard's earlier runs. The default comes before the first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Link {
    pub height: Height,
    pub hash: Hash,
}

impl Link {
    pub fn then(self, height: Height, run_root: Hash) -> Self {
        Self { height, hash: Hash::of("link", &(self, height, run_root)) }
    }
}

/// All that the shard table needs to know of a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunSummary {
    pub shard: Shard,
    pub root: Hash,
    pub weight: u32,
}

/// Some of a run's trie, perhaps only its root, with the rest of what the run's link covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RunProof {
    pub height: Height,
    pub(crate) filter: Filter,
    pub(crate) trie: PartialTree,
}

fn run_root(trie: Hash, filter: &Filter) -> Hash {
    Hashed::Run.hash(&(trie, filter))
}

impl RunProof {
    /// The root of the run of which it is true, given its trie's.
    pub(crate) fn root(&self, hasher: &mut Hasher, trie: Later) -> Later {
        hasher.later(Hashed::Run, &[trie], &self.filter)
    }
}

/// Cheap to clone. It travels as plain rows, and whoever decodes it works out the root.
#[derive(Clone, Debug)]
pub struct Run {
    height: Height,
    inner: Arc<Inner>,
}

#[derive(Debug)]
struct Inner {
    summary: RunSummary,
    /// In the order of their paths.
    rows: Arc<Encoded>,
    /// Whether its filter is.
    is_paged: bool,
    /// Two thirds of a run's memory, which can be worked out again. It is boxed, since a seat keeps tens of thousands
    /// of runs that never get one.
    index: OnceLock<Box<(Filter, Sorted)>>,
    /// All that a fold needs of a run that no one has read, and far less hashing than its index.
    paths: OnceLock<Box<Encoded>>,
}

impl Inner {
    fn new(
        summary: RunSummary,
        rows: Arc<Encoded>,
        is_paged: bool,
        index: Option<(Filter, Sorted)>,
    ) -> Arc<Self> {
        let index = index.map(Box::new).map_or_else(OnceLock::new, OnceLock::from);
        Arc::new(Self { summary, rows, is_paged, index, paths: OnceLock::new() })
    }
}

/// The start of a row's path, and the row's index.
type Ranked = (u64, usize);

fn folder_hashes<'a>(keys: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
    let mut folders = Digests::default();
    keys.for_each(|key| folders.push_folder(Key::split_bytes(key).0));
    folders.finish()
}

/// The rows by the starts of their paths, which keeps each folder's together.
fn by_folder(folders: &[Hash]) -> Vec<Ranked> {
    let ranked = Vec::from_iter(folders.iter().map(|folder| start_of(&folder.0)).zip(0..));
    sort::by_hash(&ranked, |(start, _)| *start, |_, _| Ordering::Equal)
}

/// Puts the rows of some folders of [`by_folder`] in the order of their paths. Of several with one key only one stays: the
/// last of those with the highest position.
fn order(rows: &[BorrowedRow], folders: &[Hash], ranked: &[Ranked]) -> Vec<Ranked> {
    // A path ends with a zero, which no name has. So paths sort as these pairs do.
    let path = |index: usize| (&folders[index], Key::split_bytes(rows[index].key).1);
    let (mut order, mut tied) = (Vec::with_capacity(ranked.len()), Vec::new());
    for same in ranked.chunk_by(|a, b| a.0 == b.0) {
        if let [only] = same {
            order.push(*only);
            continue;
        }
        tied.extend(same.iter().map(|&(_, index)| (path(index), Reverse((rows[index].position, index)))));
        tied.sort_unstable();
        tied.dedup_by_key(|(path, _)| *path);
        order.extend(tied.drain(..).map(|(_, Reverse((_, index)))| (same[0].0, index)));
    }
    order
}

/// Some rows' encodings, or their paths, in one buffer, and where each starts.
#[derive(Debug)]
struct Encoded {
    bytes: Vec<u8>,
    offsets: Vec<usize>,
}

impl Encoded {
    fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), offsets: Vec::with_capacity(rows) }
    }

    /// A copy of the rows at some places.
    fn pick(rows: &[BorrowedRow], order: &[Ranked]) -> Self {
        let rows = order.iter().map(|(_, index)| &rows[*index]);
        let mut picked = Self::with_capacity(order.len(), rows.clone().map(|row| row.bytes()).sum());
        for row in rows {
            picked.offsets.push(picked.bytes.len());
            row.pack(&mut picked.bytes);
        }
        picked
    }

    fn len(&self) -> usize {
        self.offsets.len()
    }

    #[inline]
    fn get(&self, index: usize) -> BorrowedRow<'_> {
        BorrowedRow::unpack(&mut &self.bytes[self.offsets[index]..])
    }

    #[inline]
    fn key(&self, index: usize) -> &[u8] {
        take_short(&mut &self.bytes[self.offsets[index]..])
    }

    fn encoding(&self, index: usize) -> &[u8] {
        &self.bytes[self.offsets[index]..self.offsets.get(index + 1).copied().unwrap_or(self.bytes.len())]
    }

    /// The rows' [paths](crate::row::Path), in the same order.
    fn paths(&self) -> Self {
        self.paths_in(folder_hashes((0..self.len()).map(|index| self.key(index))))
    }

    /// The same, given the hash of each row's folder.
    fn paths_in(&self, folders: impl IntoIterator<Item = Hash>) -> Self {
        let names = Vec::from_iter((0..self.len()).map(|index| Key::split_bytes(self.key(index)).1));
        let bytes = names.iter().map(|name| size_of::<Hash>() + name.len() + 1).sum();
        let mut paths = Self::with_capacity(self.len(), bytes);
        for (folder, name) in folders.into_iter().zip(names) {
            paths.offsets.push(paths.bytes.len());
            paths.bytes.extend_from_slice(&folder.0);
            paths.bytes.extend_from_slice(name);
            paths.bytes.push(0);
        }
        paths
    }

    fn weight(&self) -> u32 {
        (0..self.len()).map(|index| weight(self.key(index))).fold(0, u32::saturating_add)
    }

    fn is_paged_under(&self, protocol: Protocol) -> bool {
        Filter::is_paged_under(protocol, (0..self.len()).map(|index| self.key(index)))
    }

    fn filter(&self, paths: &Self, is_paged: bool) -> Filter {
        Filter::of_rows((0..self.len()).map(|index| (self.key(index), paths.encoding(index))), is_paged)
    }

    fn index(&self, paths: &Self, is_paged: bool) -> (Filter, Sorted) {
        let mut digests = Hasher::with_capacity(paths.len());
        for index in 0..paths.len() {
            self.get(index).digest(&mut digests);
        }
        let leaves = (0..paths.len()).map(|index| paths.encoding(index)).zip(digests.finish());
        (self.filter(paths, is_paged), Sorted::new(leaves))
    }
}

impl Run {
    /// A run of the newest protocol version.
    pub fn new(shard: Shard, height: Height, rows: Vec<Row>) -> Self {
        Self::under(Protocol::NEWEST, shard, height, rows)
    }

    /// The rows may come in any order. Of several with one key, the last position wins.
    pub fn under(protocol: Protocol, shard: Shard, height: Height, rows: Vec<Row>) -> Self {
        let rows = Vec::from_iter(rows.iter().map(Row::lend));
        let folders = folder_hashes(rows.iter().map(|row| row.key));
        let order = order(&rows, &folders, &by_folder(&folders));
        let rows = Arc::new(Encoded::pick(&rows, &order));
        let paths = rows.paths_in(order.iter().map(|(_, index)| folders[*index]));
        let is_paged = rows.is_paged_under(protocol);
        let (filter, trie) = rows.index(&paths, is_paged);
        let summary = RunSummary { shard, root: run_root(trie.root(), &filter), weight: rows.weight() };
        Self { height, inner: Inner::new(summary, rows, is_paged, Some((filter, trie))) }
    }

    /// Each shard's run, from all of a block's rows in any order. They are shrunk, since a seat wants little more
    /// than their roots.
    ///
    /// In a large store most runs have only a few rows, so they share one sort and one hasher.
    pub fn all(protocol: Protocol, shards: Shards, height: Height, rows: &[BorrowedRow]) -> Vec<Self> {
        let folders = cores::split(rows.len(), CORE_ROWS_MIN, |some| {
            folder_hashes(rows[some].iter().map(|row| row.key))
        });
        let folders = &cores::flatten(folders)[..];
        let ranked = by_folder(folders);
        // Each core takes the runs that begin among its rows.
        let run_start = |at: usize| {
            let shard = at.checked_sub(1).map(|last| shards.of_start(ranked[last].0));
            at + ranked[at..].partition_point(|(start, _)| Some(shards.of_start(*start)) == shard)
        };
        cores::flatten(cores::split(ranked.len(), CORE_ROWS_MIN, |some| {
            let order = order(rows, folders, &ranked[run_start(some.start)..run_start(some.end)]);
            Self::hashed((protocol, shards), height, (rows, folders), &order)
        }))
    }

    /// The runs of the rows that `order` picks. `folders` has the hash of each row's folder.
    fn hashed(
        (protocol, shards): (Protocol, Shards),
        height: Height,
        (rows, folders): (&[BorrowedRow], &[Hash]),
        order: &[Ranked],
    ) -> Vec<Self> {
        let mut hasher = Hasher::default();
        let unhashed = |hasher: &mut Hasher, run: &[Ranked]| {
            let (mut trie, packed) = (Builder::default(), Encoded::pick(rows, run));
            let paths = packed.paths_in(run.iter().map(|(_, index)| folders[*index]));
            for (nth, (_, index)) in run.iter().enumerate() {
                let (digest, path) = (rows[*index].digest(hasher), Prefix::whole(paths.encoding(nth)));
                let leaf = hasher.later(Hashed::Leaf, &[digest], &path);
                trie.add(hasher, path, leaf);
            }
            let top = trie.finish(|prefix, left, right| hasher.branch(prefix, left, right));
            let is_paged = packed.is_paged_under(protocol);
            let root = hasher.later(Hashed::Run, top.as_slice(), &packed.filter(&paths, is_paged));
            (shards.of_start(run[0].0), root, packed.weight(), (packed, is_paged))
        };
        let runs = order.chunk_by(|a, b| shards.of_start(a.0) == shards.of_start(b.0));
        let (mut runs, mut waiting, mut done) = (runs.peekable(), Vec::new(), Vec::new());
        while let Some(run) = runs.next() {
            let (shard, root, weight, rows) = unhashed(&mut hasher, run);
            waiting.push((shard, root, weight, rows));
            if root.number >= HASHES_KEPT_MAX || runs.peek().is_none() {
                for (shard, root, weight, (rows, is_paged)) in waiting.drain(..) {
                    let summary = RunSummary { shard, root: hasher.get(root), weight };
                    done.push(Self { height, inner: Inner::new(summary, Arc::new(rows), is_paged, None) });
                }
                hasher.clear();
            }
        }
        done
    }

    /// The same run in a third of the memory, until something is looked for in it.
    pub fn shrunk(&self) -> Self {
        let Inner { summary, rows, is_paged, .. } = &*self.inner;
        Self { height: self.height, inner: Inner::new(*summary, rows.clone(), *is_paged, None) }
    }

    fn index(&self) -> &(Filter, Sorted) {
        let Inner { rows, is_paged, index, .. } = &*self.inner;
        index.get_or_init(|| Box::new(rows.index(&rows.paths(), *is_paged)))
    }

    pub fn shard(&self) -> Shard {
        self.inner.summary.shard
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn summary(&self) -> RunSummary {
        self.inner.summary
    }

    /// How many rows it has.
    pub fn count(&self) -> usize {
        self.inner.rows.offsets.len()
    }

    /// The length of their encodings.
    pub fn bytes(&self) -> usize {
        self.inner.rows.bytes.len()
    }

    pub(crate) fn row(&self, index: usize) -> Row {
        self.inner.rows.get(index).to_row().expect("it was packed from a row")
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> {
        (0..self.count()).map(|index| self.row(index))
    }

    /// The keys that it writes, and whether it deletes each. Those of one folder come together.
    pub fn keys(&self) -> impl Iterator<Item = (&[u8], bool)> {
        (0..self.count()).map(|index| self.inner.rows.get(index)).map(|row| (row.key, row.value.is_none()))
    }

    /// This run's link, given the one before it.
    pub fn link(&self, previous: Link) -> Link {
        previous.then(self.height, self.inner.summary.root)
    }

    pub(crate) fn trie(&self) -> &Sorted {
        &self.index().1
    }

    #[inline]
    pub(crate) fn may_hold(&self, probe: Probe) -> bool {
        self.index().0.admits(probe)
    }

    /// Shows every leaf in `spans`.
    pub(crate) fn prove(&self, spans: &[Span]) -> RunProof {
        self.proof_with(self.trie().prove_spans(spans))
    }

    pub(crate) fn proof_with(&self, trie: PartialTree) -> RunProof {
        RunProof { height: self.height, filter: self.index().0.clone(), trie }
    }

    /// Every row, in order, with its path.
    pub(crate) fn writes(&self) -> impl Iterator<Item = (&[u8], BorrowedRow<'_>)> {
        let Inner { rows, index, paths, .. } = &*self.inner;
        let path = move |row| match index.get() {
            Some(index) => index.1.leaf(row).0,
            None => paths.get_or_init(|| Box::new(rows.paths())).encoding(row),
        };
        (0..rows.len()).map(move |row| (path(row), rows.get(row)))
    }

    /// The rows in `span`, in order, with their paths.
    pub(crate) fn within(&self, span: Span) -> impl Iterator<Item = (&[u8], BorrowedRow<'_>)> + use<'_> {
        self.trie().find(span).map(|index| (self.trie().leaf(index).0, self.inner.rows.get(index)))
    }
}

impl PartialEq for Run {
    fn eq(&self, other: &Self) -> bool {
        (self.summary(), self.height()) == (other.summary(), other.height())
    }
}

impl Eq for Run {}

impl BorshSerialize for Run {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let count = self.count() as u32 | if self.inner.is_paged { PAGED } else { 0 };
        (self.shard(), self.height, count).serialize(writer)?;
        writer.write_all(&self.inner.rows.bytes)
    }
}

impl BorshDeserialize for Run {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (shard, height, count) = <(_, _, u32)>::deserialize_reader(reader)?;
        let protocol = if count & PAGED == 0 { Protocol::default() } else { Rule::PagedFilters.since() };
        let count = count & !PAGED;
        crate::codec::take_room((count as usize).saturating_mul(size_of::<Row>()))?;
        let rows = (0..count).map(|_| Row::deserialize_reader(reader)).collect::<io::Result<_>>()?;
        Ok(Self::under(protocol, shard, height, rows))
    }
}
