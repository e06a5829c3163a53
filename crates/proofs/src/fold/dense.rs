//! The dense form of a fold, from protocol version 4 on. It decodes to a [`Fold`], which is then checked as any other.
//!
//! All the runs' writes come once, in order of path, and the runs' tries are built again from those. The witness is open just
//! where the writes lead, so it need not say which nodes are hidden, nor spell any prefix that a write's path spells.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Fold;
use crate::claims::{Position, RowName};
use crate::codec::List;
use crate::compact::{put, put_bytes, put_near, shared, take, take_bytes, take_near};
use crate::filter::Filter;
use crate::row::Leaf;
use crate::run::{RunProof, UNFOLDED_RUNS_MAX};
use crate::trie::{Node, PATH_BYTES_MAX, PartialTree, Prefix, Prover};
use crate::{Hash, Height};

const FOLDER_BYTES: usize = size_of::<Hash>();
/// The written paths may take so many times the bytes of the dense form. They usually take a quarter.
const PATHS_RATIO_MAX: usize = 2;
const DIGITS: &[u8; 16] = b"0123456789abcdef";
// What goes with the length of the rest of a name.
const IS_HEX: usize = 1;
/// It ends as the name of a holder's own row does, with the height that is known to have written it.
const IS_OWN: usize = 2;

/// Adds `path`, which was written at `height`, by how it differs from `near`.
fn put_path(bytes: &mut Vec<u8>, near: &[u8], path: &[u8], height: Height) -> Option<()> {
    let name = path.strip_suffix(&[0])?.get(FOLDER_BYTES..)?;
    let own = RowName::split_own(name).filter(|(_, at)| at.height == height && at.row == 0);
    let stem = &path[..FOLDER_BYTES + own.map_or(name, |(stem, _)| stem).len()];
    let same = shared(stem, near);
    let (folder, rest) = stem[same..].split_at(FOLDER_BYTES.saturating_sub(same));
    bytes.push(same as u8);
    bytes.extend_from_slice(folder);
    let is_hex = rest.iter().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'));
    put(bytes, (rest.len() << 2 | if is_hex { IS_HEX } else { 0 } | own.map_or(0, |_| IS_OWN)) as u64);
    if is_hex {
        let digit = |byte: &u8| if *byte > b'9' { byte - b'a' + 10 } else { byte - b'0' };
        bytes.extend(rest.chunks(2).map(|pair| digit(&pair[0]) << 4 | pair.get(1).map_or(0, digit)));
    } else {
        bytes.extend_from_slice(rest);
    }
    if let Some((_, at)) = own {
        put(bytes, at.generation.into());
        put(bytes, at.index.into());
    }
    Some(())
}

/// Turns `path` from the one that was `near` into the one that [`put_path`] added.
fn take_path(bytes: &mut &[u8], path: &mut Vec<u8>, height: Height) -> Option<()> {
    path.truncate((*bytes.split_off_first()?).into());
    path.extend_from_slice(bytes.split_off(..FOLDER_BYTES.saturating_sub(path.len()))?);
    let kind = take(bytes).filter(|kind: &usize| kind >> 2 <= PATH_BYTES_MAX)?;
    if kind & IS_HEX == 0 {
        path.extend_from_slice(bytes.split_off(..kind >> 2)?);
    } else {
        let digits =
            bytes.split_off(..(kind >> 2).div_ceil(2))?.iter().flat_map(|pair| [pair >> 4, pair & 15]);
        path.extend(digits.take(kind >> 2).map(|digit| DIGITS[usize::from(digit)]));
    }
    if kind & IS_OWN != 0 {
        RowName::end_own(path, Position { generation: take(bytes)?, height, index: take(bytes)?, row: 0 });
    }
    path.push(0);
    (path.len() <= PATH_BYTES_MAX).then_some(())
}

/// Those of `paths`, which are in order, that lie on the right and on the left of the branch with this `prefix`.
fn sides<'a>(prefix: Prefix, paths: &'a [&'a [u8]]) -> [&'a [&'a [u8]]; 2] {
    let [left, right, end] = [0, 1, 2].map(|side| paths.partition_point(|path| prefix.side_of(path) < side));
    [right..end, left..right].map(|side| paths.get(side).unwrap_or_default())
}

/// Adds the `witness` of the writes to `paths`, unless it is not open just where those lead.
///
/// A node that no path leads to is hidden, and has only its hash. Most others are branches that add no bit to their way, and
/// those are only counted. The rest each name the path that they have the most in common with.
fn put_witness(bytes: &mut Vec<u8>, witness: &PartialTree<Leaf>, paths: &[&[u8]], tip: Height) -> Option<()> {
    let (mut hashes, mut nodes, mut stack, mut plain) = (Vec::new(), Vec::new(), vec![paths], 0);
    let put_node = |known, prefix: Prefix, node, _: &[u8]| {
        let paths = stack.pop()?;
        let leaf = match node {
            Node::Hidden(hash) if paths.is_empty() => return hash.serialize(&mut hashes).ok(),
            Node::Branch if !paths.is_empty() => {
                stack.extend(sides(prefix, paths));
                if prefix.bits == known {
                    plain += 1;
                    return Some(());
                }
                None
            }
            Node::Leaf(leaf) if !paths.is_empty() => Some(leaf),
            _ => return None,
        };
        put(&mut nodes, std::mem::take(&mut plain));
        let after = paths.partition_point(|path| prefix.compare(path).is_gt()).min(paths.len() - 1);
        let common = |nth: &usize| prefix.shared_bits(Prefix::whole(paths[*nth]));
        let nearest = [after.saturating_sub(1), after].into_iter().max_by_key(common)?;
        if paths.len() > 1 {
            put(&mut nodes, nearest as u64);
        }
        if let Some(Leaf { row, height, past }) = leaf {
            put(&mut nodes, 0);
            put_near(&mut nodes, tip.0, height.0);
            put_path(&mut nodes, paths[nearest], prefix.used_bytes(), height)?;
            return (row, past).serialize(&mut nodes).ok();
        }
        let is_on_the_path = common(&nearest) == prefix.bits;
        put(&mut nodes, ((prefix.bits - known) << 1) as u64 | u64::from(is_on_the_path));
        if !is_on_the_path {
            let same = common(&nearest) / 8;
            nodes.push(same as u8);
            nodes.extend_from_slice(&prefix.used_bytes()[same..]);
        }
        Some(())
    };
    witness.each_node(put_node).ok()?;
    put_bytes(bytes, &hashes);
    bytes.extend_from_slice(&nodes);
    Some(())
}

/// Takes all that is left of `bytes`.
fn take_witness(mut bytes: &[u8], paths: &[&[u8]], tip: Height) -> Option<PartialTree<Leaf>> {
    let (bytes, mut prover, mut own) = (&mut bytes, Prover::default(), Vec::new());
    let (mut hashes, mut plain) = (take_bytes(bytes)?, None::<usize>);
    let is_empty = hashes.is_empty() && bytes.is_empty();
    let mut stack = Vec::from_iter((!is_empty).then_some((0, paths)));
    while let Some((known, paths)) = stack.pop() {
        let Some(first) = paths.first() else {
            prover.hidden(&Hash::deserialize(&mut hashes).ok()?);
            continue;
        };
        plain = plain.or_else(|| take(bytes))?.checked_sub(1);
        let mut prefix = Prefix { bytes: first, bits: known };
        if plain.is_none() {
            let nearest = *paths.get(if paths.len() > 1 { take(bytes)? } else { 0 })?;
            let kind = usize::from(take::<u16>(bytes)?);
            prefix = Prefix { bytes: nearest, bits: known + (kind >> 1) };
            nearest.clone_into(&mut own);
            if kind == 0 {
                let height = Height(take_near(bytes, tip.0)?);
                take_path(bytes, &mut own, height)?;
                let (row, past) = BorshDeserialize::deserialize(bytes).ok()?;
                prover.leaf(known, &own, &Leaf { row, height, past });
                continue;
            } else if kind & 1 == 0 {
                own.truncate((*bytes.split_off_first()?).into());
                own.extend_from_slice(bytes.split_off(..prefix.bits.div_ceil(8).checked_sub(own.len())?)?);
                prefix.bytes = &own;
            }
        }
        if prefix.bits >= 8 * PATH_BYTES_MAX || prefix.bits > 8 * prefix.bytes.len() {
            return None;
        }
        prover.branch(known, prefix);
        stack.extend(sides(prefix, paths).map(|side| (prefix.bits + 1, side)));
    }
    (hashes.is_empty() && bytes.is_empty()).then(|| prover.finish())
}

impl Fold {
    /// There is none unless the fold has the shape that [`Self::prove`] gives, and its paths are not too long.
    pub(crate) fn to_dense(&self) -> Option<Vec<u8>> {
        let (mut bytes, mut room, mut writes) = (Vec::new(), Vec::new(), Vec::new());
        (self.shard, self.from, self.runs.len() as u8).serialize(&mut bytes).ok()?;
        let mut last = self.from.height;
        for (RunProof { height, filter, trie }, nth) in self.runs.iter().zip(0..=u8::MAX) {
            put_near(&mut bytes, std::mem::replace(&mut last, *height).0, height.0);
            put(&mut bytes, (filter.bytes().len() as u64) << 1 | u64::from(filter.is_paged()));
            bytes.extend_from_slice(filter.bytes());
            let note = |_, path: Prefix, node, _: &[u8]| match node {
                Node::Leaf(row) => {
                    writes.push((room.len()..room.len() + path.bits / 8, nth, *height, row));
                    room.extend_from_slice(path.used_bytes());
                    Some(())
                }
                Node::Branch => Some(()),
                Node::Hidden(_) | Node::Implied => None,
            };
            trie.each_node(note).ok()?;
        }
        writes.sort_by_key(|(path, ..)| &room[path.clone()]);
        put(&mut bytes, writes.len() as u64);
        let mut paths = Vec::<&[u8]>::with_capacity(writes.len());
        for (path, nth, height, row) in writes {
            (nth, row).serialize(&mut bytes).ok()?;
            put_path(&mut bytes, paths.last().copied().unwrap_or_default(), &room[path.clone()], height)?;
            paths.push(&room[path]);
        }
        put_witness(&mut bytes, &self.witness, &paths, self.from.height)?;
        (room.len() <= PATHS_RATIO_MAX * bytes.len()).then_some(bytes)
    }

    /// A write takes 35 of `bytes`, which with [`PATHS_RATIO_MAX`] bounds the memory and the work.
    pub(crate) fn from_dense(mut bytes: &[u8]) -> Option<Self> {
        let (room_max, bytes) = (PATHS_RATIO_MAX * bytes.len(), &mut bytes);
        let (shard, from, count): (_, crate::run::Link, u8) = BorshDeserialize::deserialize(bytes).ok()?;
        let (mut runs, mut height) = (Vec::with_capacity(count.into()), from.height);
        for _ in 0..count {
            height = Height(take_near(bytes, height.0)?);
            let kind: usize = take(bytes)?;
            runs.push((height, Filter::new(bytes.split_off(..kind >> 1)?, kind & 1 == 1)?, Vec::new()));
        }
        let (mut path, mut room, mut writes) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..take(bytes).filter(|count| *count <= Self::WRITES_MAX)? {
            let (nth, row) = <(u8, Hash)>::deserialize(bytes).ok()?;
            take_path(bytes, &mut path, runs.get(usize::from(nth))?.0)?;
            (room.len() + path.len() <= room_max).then_some(())?;
            writes.push((room.len()..room.len() + path.len(), usize::from(nth), row));
            room.extend_from_slice(&path);
        }
        let paths = Vec::from_iter(writes.iter().map(|(path, ..)| &room[path.clone()]));
        writes.iter().zip(&paths).for_each(|((_, nth, row), path)| runs[*nth].2.push((*path, *row)));
        let build = |(height, filter, leaves): (_, _, Vec<_>)| {
            let mut prover = Prover::default();
            if !leaves.is_empty() {
                prover.subtree(0, &leaves)?;
            }
            Some(RunProof { height, filter, trie: prover.finish() })
        };
        let runs =
            List::<_, UNFOLDED_RUNS_MAX>::new(runs.into_iter().map(build).collect::<Option<_>>()?).ok()?;
        Some(Self { shard, from, runs, witness: take_witness(bytes, &paths, from.height)? })
    }
}
