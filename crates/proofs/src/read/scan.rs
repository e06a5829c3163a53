//! Several ranges of one shard's folders, with no row left out but those that a range's sieve skips.
//!
//! A proof opens every unfolded run, unless the range is of rows that seats write and the run's filter denies its folder or its page.
//! A reader that has a range as of an earlier height names that height, and is then shown only the later runs, and nothing
//! of the tree.
//!
//! A dense proof's tries leave out the leaves that its rows imply. If the shard has been folded past the reader's height, a
//! dense proof may also leave out the rows that the reader has. The reader puts all of that back, and checks the whole. So what it
//! has kept is never believed, and a row that is left out wrongly gives a wrong root.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::io;
use std::iter::repeat_n;

use borsh::{BorshDeserialize, BorshSerialize};

use super::bound::Bound;
use super::dense::{Dense, put_rows, take_rows};
use super::{Chain, KeyRange, View};
use crate::codec::{List, invalid};
use crate::filter::Probe;
use crate::row::{Kept, Leaf, Path, Row};
use crate::run::{Link, Run, RunProof};
use crate::table::EntryProof;
use crate::tree::BadRows;
use crate::trie::{Hasher, PartialTree, Span};
use crate::{BadProof, Hash, Height};

/// What one proof is to show: ranges in the order of their paths, and apart. Each may have a height as of which the
/// reader has its rows.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Scan(List<(KeyRange, Option<Height>), { Scan::RANGES_MAX }>);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ScanProof {
    chain: Chain,
    /// Left out when the reader has all that the tree holds of the ranges.
    tree: Option<PartialTree<Leaf>>,
    /// In order, with tombstones.
    pub(super) rows: List<Row, { ScanProof::ROWS_MAX }>,
    #[borsh(skip)]
    dense: Dense,
    #[borsh(skip)]
    spared: Spared,
}

/// How many rows a proof leaves out that its keeper has read and hashed all the same, and their bytes. Only that keeper knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Spared {
    rows: usize,
    bytes: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenScan {
    ranges: Vec<ProvenRange>,
    rest: Option<Scan>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ProvenRange {
    /// In order, with tombstones.
    pub rows: Vec<Row>,
    /// Whether these are only the rows that were written after the height that the reader named.
    pub is_update: bool,
}

impl ProvenScan {
    /// Adds its rows to those of the scan's earlier proofs, if any. If it was full, it returns what to ask for next, at
    /// the same height.
    pub fn add_to(self, ranges: &mut Vec<ProvenRange>) -> Option<Scan> {
        let mut more = self.ranges.into_iter();
        if let Some(unfinished) = ranges.last_mut() {
            unfinished.rows.extend(more.next().into_iter().flat_map(|rest| rest.rows));
        }
        ranges.extend(more);
        self.rest
    }
}

fn path(folder: &Hash, bound: &Bound) -> Path {
    Path([&folder.0, &bound[..]].concat())
}

impl Scan {
    pub const RANGES_MAX: usize = 256;

    /// There is none unless the ranges are in order of their folders' hashes and their starts, apart, and not too many.
    pub fn new(ranges: Vec<(KeyRange, Option<Height>)>) -> Option<Self> {
        let scan = Self(List::new(ranges).ok().filter(|ranges| !ranges.is_empty())?);
        let edges =
            scan.0.iter().zip(scan.folders()).flat_map(|((range, _), folder)| {
                [(folder, (&range.from).min(&range.to)), (folder, &range.to)]
            });
        edges.is_sorted().then_some(scan)
    }

    pub fn ranges(&self) -> &[(KeyRange, Option<Height>)] {
        &self.0
    }

    /// The rows of each range, if `proofs` are all that it takes to show them.
    pub fn check_all(self, table: Hash, proofs: &[ScanProof]) -> Result<Vec<ProvenRange>, BadProof> {
        let (mut rest, mut ranges) = (Some(self), Vec::new());
        for proof in proofs {
            let scan = rest.ok_or(BadProof("a proof follows the end of its scan"))?;
            rest = proof.check(table, &scan)?.add_to(&mut ranges);
        }
        BadProof::unless(rest.is_none(), "a scan is cut short").map(|()| ranges)
    }

    /// The height as of which the reader has the range at `index`, if the tree of `entry` is later than that.
    fn outdated(&self, index: usize, entry: &EntryProof) -> Option<Height> {
        self.0[index].1.filter(|known| *known < entry.entry.folded.height)
    }

    /// The hash of each range's folder.
    fn folders(&self) -> Vec<Hash> {
        let same = self.0.chunk_by(|a, b| a.0.folder == b.0.folder);
        same.flat_map(|same| repeat_n(same[0].0.folder.hash(), same.len())).collect()
    }

    /// Goes through the ranges until the proof is full. `first_in` gives the first row of what is left of a range.
    fn walk<E>(
        &self,
        (entry, folders): (&EntryProof, &[Hash]),
        mut first_in: impl FnMut(&Left) -> Result<Option<Row>, E>,
    ) -> Result<(ProvenScan, Vec<Shown>), E> {
        let (mut ranges, mut shown) = (Vec::with_capacity(self.0.len()), Vec::with_capacity(self.0.len()));
        let (mut count, mut bytes) = (0, 0);
        for (index, ((range, known), folder)) in self.0.iter().zip(folders).enumerate() {
            let after = known.filter(|known| (entry.entry.folded.height..=entry.height).contains(known));
            let probe = Probe::of_range(range.folder.as_str().as_bytes(), folder, &range.from, &range.to);
            let mut left = Left { index, range: range.clone(), folder, after, probe, follows: false };
            let mut show = |from: &Bound, to: &Bound| {
                shown.extend((from < to).then(|| Shown {
                    from: path(folder, from),
                    to: path(folder, to),
                    after,
                    probe,
                }));
            };
            let (mut start, mut rows, mut is_full) = (range.from.clone(), Vec::new(), false);
            while !is_full && left.range.from < left.range.to {
                let Some(row) = first_in(&left)? else { break };
                left.follows = !left.range.pass(&row.key);
                if !left.follows {
                    show(
                        &std::mem::replace(&mut start, left.range.from.clone()),
                        &Bound::after(row.key.name()),
                    );
                }
                (count, bytes) = (count + 1, bytes + row.bytes());
                is_full = count == ScanProof::ROWS_MAX || bytes > ScanProof::ROW_BYTES;
                rows.push(row);
            }
            show(&start, if is_full { &left.range.from } else { &range.to });
            ranges.push(ProvenRange { rows, is_update: after.is_some() });
            if is_full {
                let rest = [(left.range, *known)].into_iter().chain(self.0[index + 1..].iter().cloned());
                return Ok((ProvenScan { ranges, rest: Some(Self(List::first_of(rest))) }, shown));
            }
        }
        Ok((ProvenScan { ranges, rest: None }, shown))
    }
}

/// What is left of a scan's range.
struct Left<'a> {
    index: usize,
    range: KeyRange,
    folder: &'a Hash,
    /// Only rows that were written after this count.
    after: Option<Height>,
    probe: Option<Probe>,
    /// Whether the last row was just before `range`.
    follows: bool,
}

impl ProvenScan {
    /// Every row, in order, with its path, which `room` takes. `folders` has the hash of each range's.
    fn with_paths<'a>(&'a self, folders: &[Hash], room: &'a mut Vec<u8>) -> Vec<(&'a [u8], &'a Row)> {
        let count = self.ranges.iter().map(|range| range.rows.len()).sum();
        let mut ends = Vec::with_capacity(count);
        room.reserve(64 * count);
        for (range, folder) in self.ranges.iter().zip(folders) {
            for row in &range.rows {
                let start = room.len();
                room.extend_from_slice(&folder.0);
                room.extend_from_slice(row.key.name().as_bytes());
                room.push(0);
                ends.push((start..room.len(), row));
            }
        }
        ends.into_iter().map(|(path, row)| (&room[path], row)).collect()
    }
}

impl BorshDeserialize for Scan {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let ranges = List::<_, { Self::RANGES_MAX }>::deserialize_reader(reader)?;
        Self::new(ranges.into_vec()).ok_or_else(|| invalid("the ranges are out of order"))
    }
}

/// Paths of which a proof shows every row, or every row that was written `after` a height.
struct Shown {
    from: Path,
    to: Path,
    after: Option<Height>,
    /// What a run's filter admits if the run has any of those paths.
    probe: Option<Probe>,
}

impl Shown {
    fn span(&self) -> Span<'_> {
        Span { first: &self.from, last: &self.to }
    }

    fn needs(&self, run: Height) -> bool {
        self.after.is_none_or(|after| after < run)
    }
}

/// A run's next path, the run's place, and the indexes of its rows that are left. The newest run at the first path is greatest.
type Head<'a> = (Reverse<&'a [u8]>, usize, [usize; 2]);

/// A keeper's merge of its tree and its runs, from some path on.
struct Cursor<'a> {
    runs: &'a [(Link, Run)],
    heads: BinaryHeap<Head<'a>>,
    folded: VecDeque<Kept>,
    /// What is left to read of the tree.
    unread: Option<(Path, Path)>,
}

impl<'a> Cursor<'a> {
    /// Rows that are read ahead are wasted if the sieve then skips them.
    const ROWS_AHEAD: usize = 32;

    fn new(view: View<'a>, &Left { ref range, folder, after, probe, .. }: &Left) -> Self {
        let runs = after.map_or_else(|| view.unfolded(), |it| view.runs_after(it));
        let (first, last) = (path(folder, &range.from), path(folder, &range.to));
        let mut cursor = Self { runs, heads: BinaryHeap::new(), folded: VecDeque::new(), unread: None };
        for (place, (_, run)) in runs.iter().enumerate() {
            if probe.is_none_or(|probe| run.may_hold(probe)) {
                let rows = run.trie().find(Span { first: &first, last: &last });
                cursor.push(place, [rows.start, rows.end]);
            }
        }
        Self { unread: after.is_none().then_some((first, last)), ..cursor }
    }

    fn push(&mut self, place: usize, [next, end]: [usize; 2]) {
        if next < end {
            self.heads.push((Reverse(self.runs[place].1.trie().leaf(next).0), place, [next, end]));
        }
    }

    fn next(&mut self, view: View) -> Result<Option<Row>, BadRows> {
        if let Some((first, last)) = self.unread.take_if(|_| self.folded.is_empty()) {
            view.rows.scan(Span { first: &first, last: &last }, &mut |kept| {
                self.folded.push_back(kept);
                self.folded.len() < Self::ROWS_AHEAD
            })?;
            self.unread =
                self.folded.get(Self::ROWS_AHEAD - 1).map(|kept| (Path::after(&kept.row.key), last));
        }
        let is_first = |path: &[u8]| self.folded.front().is_none_or(|kept| *path <= *kept.path);
        let Some(&(path, place, [index, _])) = self.heads.peek().filter(|(path, ..)| is_first(path.0)) else {
            return Ok(self.folded.pop_front().map(|kept| kept.row));
        };
        while let Some(&(_, place, [index, end])) = self.heads.peek().filter(|head| head.0 == path) {
            self.heads.pop();
            self.push(place, [index + 1, end]);
        }
        if self.folded.front().is_some_and(|kept| *kept.path == *path.0) {
            self.folded.pop_front();
        }
        Ok(Some(self.runs[place].1.row(index)))
    }
}

impl ScanProof {
    pub const ROWS_MAX: usize = 4096;
    /// A proof ends with the row that takes it past this.
    const ROW_BYTES: usize = 1 << 20;

    /// A plain proof, which a program of any protocol version with claims can check.
    pub fn prove(view: View, scan: &Scan) -> Result<Self, BadRows> {
        let (found, chain, tree) = Self::find(view, scan, &scan.folders())?;
        let rows = List::first_of(found.ranges.into_iter().flat_map(|range| range.rows));
        Ok(Self { chain, tree, rows, dense: Dense::default(), spared: Spared::default() })
    }

    /// A proof that [`Self::send`] gives in the dense form. If it `spares_kept` rows, only [`Self::check_keeping`] passes it.
    pub fn prove_densely(view: View, scan: &Scan, spares_kept: bool) -> Result<Self, BadRows> {
        let (folders, room) = (scan.folders(), &mut Vec::new());
        let (found, Chain { entry, base, runs }, mut tree) = Self::find(view, scan, &folders)?;
        let rows = found.with_paths(&folders, room);
        let is_newest = |path: &[u8], height: Height| {
            rows.binary_search_by_key(&path, |(path, _)| path)
                .is_ok_and(|at| rows[at].1.position.height == height)
        };
        let (count, bytes) = (rows.len(), rows.iter().map(|(_, row)| row.bytes()).sum::<usize>());
        let mut runs = runs.into_vec();
        runs.iter_mut()
            .for_each(|RunProof { height, trie, .. }| trie.abridge(|path, _| is_newest(path, *height)));
        if let Some(tree) = &mut tree {
            tree.abridge(|path, leaf| {
                leaf == Leaf::of_first(leaf.row, leaf.height) && is_newest(path, leaf.height)
            });
        }
        let rows = List::first_of(found.ranges.into_iter().enumerate().flat_map(|(index, range)| {
            let kept = scan.outdated(index, view.entry).filter(|_| spares_kept);
            range.rows.into_iter().filter(move |row| Some(row.position.height) > kept)
        }));
        let chain = Chain { entry, base, runs: List::first_of(runs) };
        let dense = Dense::new(&chain, |bytes| {
            put_rows(bytes, &rows, view.entry.height);
            tree.serialize(bytes)
        });
        let spared =
            Spared { rows: count - rows.len(), bytes: bytes - rows.iter().map(Row::bytes).sum::<usize>() };
        Ok(Self { chain, tree, rows, dense, spared })
    }

    /// About how long its rows and their leaves would be in a plain proof. The work of making and checking it follows that.
    pub fn plain_row_bytes(&self) -> usize {
        const LEAF_BYTES: usize = 48;
        let bytes = self.spared.bytes + self.rows.iter().map(Row::bytes).sum::<usize>();
        bytes + LEAF_BYTES * (self.spared.rows + self.rows.len())
    }

    /// The oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> crate::Protocol {
        self.chain.protocol().max(self.dense.protocol())
    }

    /// Encodes it as a keeper's answer.
    pub fn send(&self, writer: &mut impl io::Write) -> io::Result<()> {
        self.dense.send(self, writer)
    }

    pub fn receive(reader: &mut impl io::Read) -> io::Result<Box<Self>> {
        let rest = |chain: Chain, bytes: &mut &[u8]| {
            let (rows, tree) = (take_rows(bytes, chain.entry.height)?, Option::deserialize(bytes).ok()?);
            Some(Self { chain, tree, rows, dense: Dense::default(), spared: Spared::default() })
        };
        Dense::receive(reader, rest, |proof| &mut proof.dense)
    }

    fn find(
        view: View,
        scan: &Scan,
        folders: &[Hash],
    ) -> Result<(ProvenScan, Chain, Option<PartialTree<Leaf>>), BadRows> {
        let mut cursor = None;
        let (found, shown) = scan.walk((view.entry, folders), |left| {
            cursor.take_if(|_| !left.follows);
            cursor.get_or_insert_with(|| Cursor::new(view, left)).next(view)
        })?;
        let chain = Chain::prove(view.entry, view.unfolded(), |run| {
            let mut needed = shown.iter().filter(|it| it.needs(run.height())).peekable();
            needed.peek()?;
            let admitted = needed.filter(|it| it.probe.is_none_or(|probe| run.may_hold(probe)));
            Some(run.prove(&Vec::from_iter(admitted.map(Shown::span))))
        });
        let whole = Vec::from_iter(shown.iter().filter(|shown| shown.after.is_none()).map(Shown::span));
        let tree = (!whole.is_empty()).then(|| view.tree.prove(&whole, view.rows, |_| ())).transpose()?;
        Ok((found, chain, tree))
    }

    /// The height that it claims to be of.
    pub fn height(&self) -> Height {
        self.chain.entry.height
    }

    pub fn check(&self, table: Hash, scan: &Scan) -> Result<ProvenScan, BadProof> {
        self.check_keeping(table, scan, |_| &[])
    }

    /// The same for a reader that has `kept` the rows of the range at each index, as of the height that `scan` names for it.
    pub fn check_keeping<'a>(
        &self,
        table: Hash,
        scan: &Scan,
        kept: impl Fn(usize) -> &'a [Row],
    ) -> Result<ProvenScan, BadProof> {
        const WRONG: &str = "the rows are not those of the ranges";
        let entry = &self.chain.entry;
        let folded = entry.check(table)?.folded;
        BadProof::unless(self.chain.base.height >= folded.height, "the runs reach back past the tree")?;
        let folders = scan.folders();
        let is_here = |folder| entry.shards.of(folder) == entry.shard;
        BadProof::unless(folders.iter().all(is_here), "it is about another shard")?;

        let (mut claimed, mut old) = (self.rows.iter().peekable(), &[][..]);
        let (proven, shown) =
            scan.walk::<BadProof>((entry, &folders), |Left { index, range, follows, .. }| {
                if !follows {
                    old = scan.outdated(*index, entry).map_or(&[], |_| kept(*index));
                    old = &old[old.partition_point(|row| *row.key.name().as_bytes() < *range.from)..];
                }
                let older = old.first().filter(|row| range.holds(&row.key));
                let is_next =
                    |row: &&Row| range.holds(&row.key) && older.is_none_or(|older| row.key <= older.key);
                let next = claimed.next_if(is_next).or(older);
                old = &old[usize::from(older.zip(next).is_some_and(|(older, next)| older.key == next.key))..];
                Ok(next.cloned())
            })?;
        BadProof::unless(claimed.next().is_none(), WRONG)?;
        let room = &mut Vec::new();
        let rows = proven.with_paths(&folders, room);
        let mut digests = Hasher::with_capacity(rows.len());
        rows.iter().for_each(|(_, row)| _ = row.lend().digest(&mut digests));
        let leaves = Vec::from_iter(rows.iter().map(|(path, _)| *path).zip(digests.finish()));

        let (mut in_runs, mut in_tree) = (Vec::new(), Vec::new());
        for (&(path, digest), (_, row)) in leaves.iter().zip(&rows) {
            match row.position.height {
                height if height > folded.height => in_runs.push((height, (path, digest))),
                height => in_tree.push((path, Leaf::of_first(digest, height))),
            }
        }
        in_runs.sort_by_key(|(height, _)| *height);
        let (heights, in_runs): (Vec<_>, Vec<_>) = in_runs.into_iter().unzip();
        // Each leaf serves one run, so a liar cannot have the rows written out again for every run that it makes up.
        let mut used = 0;
        let runs = self.chain.runs_implying(&folders[0], |run| {
            let start = used + heights[used..].partition_point(|height| *height < run);
            used = start + heights[start..].partition_point(|height| *height == run);
            &in_runs[start..used]
        })?;
        let tree =
            |tree: &PartialTree<Leaf>| self.chain.tree(tree.filled(&in_tree)?.as_ref().unwrap_or(tree));
        let tree = self.tree.as_ref().map(tree).transpose()?;
        let mut newest = Vec::with_capacity(leaves.len());
        for shown in &shown {
            // A trie pads a short path with zeros, so it also shows the name that a range stops short of.
            let is_within = |(path, _): &(&[u8], Hash)| (&*shown.from..&*shown.to).contains(path);
            let first = newest.len();
            let admits = |run: &RunProof| shown.probe.is_none_or(|probe| run.filter.admits(probe));
            for run in runs.iter().filter(|run| shown.needs(run.proof.height) && admits(run.proof)) {
                newest.extend(run.trie.leaves(shown.span())?.filter(is_within));
            }
            if let Some(after) = shown.after {
                BadProof::unless(self.chain.base.height <= after, "the runs do not reach back far enough")?;
            } else {
                let leaves = tree.as_ref().ok_or(BadProof("the tree is left out"))?.leaves(shown.span())?;
                newest.extend(leaves.map(|(path, leaf)| (path, leaf.row)).filter(is_within));
            }
            // The sort is stable, so each key's newest write stays first.
            newest[first..].sort_by_key(|(path, _)| *path);
        }
        newest.dedup_by_key(|(path, _)| *path);
        BadProof::unless(newest == leaves, WRONG)?;
        Ok(proven)
    }
}
