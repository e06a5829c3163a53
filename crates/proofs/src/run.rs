//! One block's writes to one shard, and the hash chain that a shard's runs form.

use std::io::{self, Read, Write};
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::filter::{Filter, Probe};
use crate::lent::LentRow;
use crate::row::{Path, Row};
use crate::trie::{Builder, Hashed, Hasher, PartialTree, Prefix, Sorted, Span, start_of};
use crate::{Folder, Hash, Height, Key, Shard, Shards};

/// The most bytes that a write to `key` can add to a fold, however the shard's other keys were chosen.
pub fn weight(key: &[u8]) -> u32 {
    // To put a branch at each of a folder hash's first n bits takes 2^n hashes, but a name is anyone's to choose.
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
    /// The link of the run of which it is true, given its trie's root.
    pub(crate) fn link(&self, previous: Link, trie: Hash) -> Link {
        previous.then(self.height, run_root(trie, &self.filter))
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
    rows: Arc<Encoded>,
    /// Two thirds of a run's memory, which can be worked out again.
    index: OnceLock<(Filter, Sorted)>,
}

/// The rows' encodings in the order of their paths, and where each starts.
#[derive(Debug)]
struct Encoded {
    bytes: Vec<u8>,
    offsets: Vec<usize>,
}

impl Encoded {
    fn get(&self, index: usize) -> LentRow<'_> {
        LentRow::unpack(&mut &self.bytes[self.offsets[index]..])
    }

    fn index<'a>(&self, paths: impl ExactSizeIterator<Item = &'a [u8]> + Clone) -> (Filter, Sorted) {
        let mut digests = Hasher::with_capacity(paths.len());
        for index in 0..paths.len() {
            self.get(index).digest(&mut digests);
        }
        (Filter::of(paths.clone()), Sorted::new(paths.zip(digests.finish())))
    }
}

impl Run {
    /// The rows may come in any order. Of several with one key, the last position wins.
    pub fn new(shard: Shard, height: Height, rows: Vec<Row>) -> Self {
        let paths: Vec<_> = rows.iter().map(|row| Path::of(&row.key)).collect();
        let mut order: Vec<_> =
            paths.iter().zip(&rows).map(|(path, row)| (start_of(path), path, row)).collect();
        order.sort_by(|a, b| (a.0, a.1, a.2.position).cmp(&(b.0, b.1, b.2.position)));
        order.reverse();
        order.dedup_by_key(|(start, path, _)| (*start, *path));
        order.reverse();

        let mut bytes = Vec::with_capacity(order.iter().map(|(.., row)| row.bytes()).sum());
        let pack = |(.., row): &(_, _, &Row)| {
            row.lend().pack(&mut bytes);
            bytes.len() - row.bytes()
        };
        let offsets = order.iter().map(pack).collect();
        let rows = Arc::new(Encoded { bytes, offsets });
        let (filter, trie) = rows.index(order.iter().map(|(_, path, _)| &path[..]));
        let weight = order.iter().map(|(.., row)| weight(row.lend().key)).fold(0, u32::saturating_add);
        let summary = RunSummary { shard, root: run_root(trie.root(), &filter), weight };
        Self { height, inner: Arc::new(Inner { summary, rows, index: (filter, trie).into() }) }
    }

    /// Each shard's run, from all of a block's rows. They are shrunk, since a seat wants little more than their roots.
    ///
    /// In a large store most runs have only a few rows, so they share one sort and one hasher.
    pub fn all<'a>(shards: Shards, height: Height, rows: impl Iterator<Item = LentRow<'a>>) -> Vec<Self> {
        let mut paths = Vec::new();
        let with_path = |row: LentRow<'a>| {
            let (start, (folder, name)) = (paths.len(), Key::split_bytes(row.key));
            let folder = Folder::hash_of(folder);
            [&folder.0, name, &[0]].iter().for_each(|piece| paths.extend_from_slice(piece));
            (shards.of(&folder), start..paths.len(), row)
        };
        let rows: Vec<_> = rows.map(with_path).collect();
        let path = |index: usize| &paths[rows[index].1.clone()];
        let mut order: Vec<_> = (0..rows.len()).map(|index| (start_of(path(index)), index)).collect();
        // Of several with one key, the last comes first and stays.
        order.sort_unstable_by(|a, b| a.0.cmp(&b.0).then_with(|| (path(a.1), b.1).cmp(&(path(b.1), a.1))));
        order.dedup_by_key(|(start, index)| (*start, path(*index)));

        let mut hasher = Hasher::with_capacity(4 * order.len());
        let unhashed = |run: &[(u64, usize)]| {
            let (mut trie, mut weighed) = (Builder::default(), 0u32);
            let bytes = Vec::with_capacity(run.iter().map(|(_, index)| rows[*index].2.bytes()).sum());
            let mut encoded = Encoded { bytes, offsets: Vec::with_capacity(run.len()) };
            for (row, path) in run.iter().map(|(_, index)| (rows[*index].2, Prefix::whole(path(*index)))) {
                encoded.offsets.push(encoded.bytes.len());
                row.pack(&mut encoded.bytes);
                weighed = weighed.saturating_add(weight(row.key));
                let digest = row.digest(&mut hasher);
                let leaf = hasher.later(Hashed::Leaf, &[digest], &path);
                trie.add(&mut hasher, path, leaf);
            }
            let top = trie.finish(|prefix, left, right| hasher.branch(prefix, left, right));
            let filter = Filter::of(run.iter().map(|(_, index)| path(*index)));
            (rows[run[0].1].0, hasher.later(Hashed::Run, top.as_slice(), &filter), weighed, encoded)
        };
        let runs: Vec<_> = order.chunk_by(|a, b| rows[a.1].0 == rows[b.1].0).map(unhashed).collect();
        let hashed = |(shard, root, weight, rows)| {
            let summary = RunSummary { shard, root: hasher.get(root), weight };
            Self { height, inner: Arc::new(Inner { summary, rows: Arc::new(rows), index: OnceLock::new() }) }
        };
        runs.into_iter().map(hashed).collect()
    }

    /// The same run in a third of the memory, until something is looked for in it.
    pub fn shrunk(&self) -> Self {
        let inner = Inner { summary: self.summary(), rows: self.inner.rows.clone(), index: OnceLock::new() };
        Self { height: self.height, inner: Arc::new(inner) }
    }

    fn index(&self) -> &(Filter, Sorted) {
        self.inner.index.get_or_init(|| {
            let path = |index| Path::of_bytes(self.inner.rows.get(index).key);
            let paths: Vec<_> = (0..self.count()).map(path).collect();
            self.inner.rows.index(paths.iter().map(|path| &path[..]))
        })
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

    /// This run's link, given the one before it.
    pub fn link(&self, previous: Link) -> Link {
        previous.then(self.height, self.inner.summary.root)
    }

    pub(crate) fn trie(&self) -> &Sorted {
        &self.index().1
    }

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

    /// The rows in `span`, in order, with their paths.
    pub(crate) fn within(&self, span: Span) -> impl Iterator<Item = (&[u8], LentRow<'_>)> + use<'_> {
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
        (self.shard(), self.height, self.count() as u32).serialize(writer)?;
        writer.write_all(&self.inner.rows.bytes)
    }
}

impl BorshDeserialize for Run {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (shard, height, rows) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self::new(shard, height, rows))
    }
}
