//! Bytes cut into 200 pieces, any 50 of which rebuild them.
//!
//! A quorum of 134 seats less 66 liars leaves 68 pieces of a block on honest disks.

use std::collections::BTreeMap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use commonware_cryptography::reed_solomon::{self, Decoder, Encoder, SHARD_CHUNK_BYTES};

use crate::codec::List;
use crate::committee::{SEATS, Seats};
use crate::log::{Subtree, Tree, node_hash};
use crate::{BadProof, Hash, memo};

pub const PIECES_NEEDED: usize = 50;
const RECOVERY: usize = SEATS - PIECES_NEEDED;
/// Coding or rebuilding this much of each piece at a time gives the same bytes, in a space that stays in the cache.
const SLICE_BYTES: usize = 32 * SHARD_CHUNK_BYTES;

/// The tree over the pieces is padded to be complete.
const LEVELS: u32 = SEATS.next_power_of_two().ilog2();

/// A commitment to all 200 pieces.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Coding {
    pub root: Hash,
    pub len: u32,
}

#[derive(Clone)]
pub struct Coded {
    pieces: Vec<Bytes>,
    tree: Tree,
    len: u32,
}

/// One peer's pieces, with the hashes that tie them to the root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Share {
    seats: Seats,
    pieces: List<Bytes, PIECES_NEEDED>,
    siblings: List<Hash, 255>,
}

/// Checked pieces, on their way to being enough.
#[derive(Clone, Debug)]
pub struct Gathered {
    coding: Coding,
    pieces: BTreeMap<usize, Bytes>,
}

fn piece_len(len: usize) -> usize {
    len.div_ceil(PIECES_NEEDED).max(1).next_multiple_of(2)
}

/// The pieces that follow the first 50.
fn recovery(originals: &[Bytes]) -> Result<Vec<Bytes>, reed_solomon::Error> {
    let each = originals[0].len();
    let mut encoder = Encoder::new(PIECES_NEEDED, RECOVERY, each.min(SLICE_BYTES))?;
    let mut pieces = Vec::from_iter((0..RECOVERY).map(|_| Vec::with_capacity(each)));
    for slice in slices(each) {
        encoder.reset(PIECES_NEEDED, RECOVERY, slice.len())?;
        originals.iter().try_for_each(|piece| encoder.add_original_shard(&piece[slice.clone()]))?;
        let encoded = encoder.encode()?;
        pieces
            .iter_mut()
            .zip(encoded.recovery_iter())
            .for_each(|(piece, part)| piece.extend_from_slice(part));
    }
    Ok(pieces.into_iter().map(Bytes::from).collect())
}

fn slices(each: usize) -> impl Iterator<Item = Range<usize>> {
    (0..each).step_by(SLICE_BYTES).map(move |start| start..each.min(start + SLICE_BYTES))
}

fn piece_hash(piece: &[u8]) -> Hash {
    Hash(blake3::hash(piece).into())
}

/// Folds the subtree that ends at `end`, asking `known` for each piece in `seats` and each subtree without one.
fn walk(seats: &Seats, at: Subtree, known: &mut impl FnMut(Subtree, bool) -> Option<Hash>) -> Option<Hash> {
    let leaves = (at.end - (1 << at.level)) as usize..SEATS.min(at.end as usize);
    let held = leaves.into_iter().any(|seat| seats.contains(seat));
    let Some(level) = at.level.checked_sub(1).filter(|_| held) else { return known(at, held) };
    let left = walk(seats, Subtree { level, end: at.end - (1 << level) }, known)?;
    Some(node_hash(&left, &walk(seats, Subtree { level, end: at.end }, known)?))
}

const WHOLE: Subtree = Subtree { level: LEVELS, end: 1 << LEVELS };

impl Coded {
    /// The room that saves [`Self::new`] from moving this many bytes.
    pub fn padded_len(len: usize) -> usize {
        piece_len(len) * PIECES_NEEDED
    }

    pub fn new(bytes: Vec<u8>) -> Self {
        let name = memo::key("to code", &bytes);
        memo::of("coded", &name, || Self::code(bytes))
    }

    fn code(mut bytes: Vec<u8>) -> Self {
        let len = bytes.len();
        let each = piece_len(len);
        bytes.resize(each * PIECES_NEEDED, 0);
        let bytes = Bytes::from(bytes);
        let mut pieces: Vec<_> = bytes.chunks(each).map(|piece| bytes.slice_ref(piece)).collect();
        pieces.extend(recovery(&pieces).expect("the pieces are even and equal"));
        let mut leaves: Vec<_> = pieces.iter().map(|piece| piece_hash(piece)).collect();
        leaves.resize(1 << LEVELS, Hash::ZERO);
        Self { pieces, tree: Tree::new(leaves), len: len as u32 }
    }

    pub fn coding(&self) -> Coding {
        Coding { root: self.tree.root(), len: self.len }
    }

    /// The pieces of `seats`. A peer with more than 50 seats keeps 50, which is already the whole.
    pub fn share(&self, seats: Seats) -> Share {
        let seats: Seats = seats.iter().take(PIECES_NEEDED).collect();
        let mut siblings = Vec::new();
        walk(&seats, WHOLE, &mut |subtree, held| {
            self.tree.subtree(subtree).inspect(|hash| siblings.extend((!held).then_some(*hash)))
        });
        let pieces = List::first_of(seats.iter().map(|seat| self.pieces[seat].clone()));
        Share { seats, pieces, siblings: List::first_of(siblings) }
    }
}

impl Share {
    pub fn seats(&self) -> Seats {
        self.seats
    }

    pub fn check(&self, coding: Coding) -> Result<(), BadProof> {
        let each = piece_len(coding.len as usize);
        BadProof::unless(
            self.pieces.iter().all(|piece| piece.len() == each),
            "a piece has the wrong length",
        )?;
        let (mut pieces, mut siblings) = (self.pieces.iter(), self.siblings.iter());
        let root = memo::of("share's root", self, || {
            let root = walk(&self.seats, WHOLE, &mut |_, held| {
                if held { pieces.next().map(|piece| piece_hash(piece)) } else { siblings.next().copied() }
            });
            root.filter(|_| pieces.next().is_none() && siblings.next().is_none())
        });
        BadProof::unless(root == Some(coding.root), "these are not that block's pieces")
    }
}

impl Gathered {
    pub fn new(coding: Coding) -> Self {
        Self { coding, pieces: BTreeMap::new() }
    }

    pub fn add(&mut self, share: Share) -> Result<(), BadProof> {
        share.check(self.coding)?;
        self.pieces.extend(share.seats.iter().zip(share.pieces));
        Ok(())
    }

    pub fn missing(&self) -> usize {
        PIECES_NEEDED.saturating_sub(self.pieces.len())
    }

    /// The original bytes, once no piece is missing.
    pub fn rebuild(&self) -> Option<Vec<u8>> {
        memo::of("rebuilt", &(self.coding, &self.pieces), || self.decode())
    }

    fn decode(&self) -> Option<Vec<u8>> {
        let each = (self.missing() == 0).then(|| piece_len(self.coding.len as usize))?;
        let mut bytes = vec![0; each * PIECES_NEEDED];
        for (seat, piece) in self.pieces.range(..PIECES_NEEDED) {
            bytes[seat * each..][..each].copy_from_slice(piece);
        }
        let mut decoder = Decoder::new(PIECES_NEEDED, RECOVERY, each.min(SLICE_BYTES)).ok()?;
        for slice in slices(each) {
            decoder.reset(PIECES_NEEDED, RECOVERY, slice.len()).ok()?;
            for (seat, piece) in &self.pieces {
                match seat.checked_sub(PIECES_NEEDED) {
                    None => decoder.add_original_shard(*seat, &piece[slice.clone()]).ok()?,
                    Some(index) => decoder.add_recovery_shard(index, &piece[slice.clone()]).ok()?,
                }
            }
            for (seat, part) in decoder.decode().ok()?.iter().flat_map(|decoded| decoded.original_iter()) {
                bytes[seat * each..][slice.clone()].copy_from_slice(part);
            }
        }
        bytes.truncate(self.coding.len as usize);
        Some(bytes)
    }
}
