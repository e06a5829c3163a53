//! Bytes cut into 200 pieces, any 50 of which rebuild them.
//!
//! A quorum of 134 seats less 66 liars leaves 68 pieces of a block on honest disks.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

use crate::codec::List;
use crate::erasure::{Code, Fragments};
use crate::log::{Subtree, Tree, node_hash};
use crate::seats::{SEATS, Seats};
use crate::{BadProof, Hash, memo};

pub const PIECES_NEEDED: usize = 50;
const CODE: Code = Code { needed: PIECES_NEEDED, count: SEATS };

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
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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

/// Folds the subtree that ends at `end`, asking `known` for each piece in `seats` and each subtree without one.
fn walk(seats: &Seats, at: Subtree, known: &mut impl FnMut(Subtree, bool) -> Option<Hash>) -> Option<Hash> {
    let leaves = (at.end - (1 << at.level)) as usize..SEATS.min(at.end as usize);
    let held = leaves.into_iter().any(|seat| seats.contains(seat));
    let Some(level) = at.level.checked_sub(1).filter(|_| held) else { return known(at, held) };
    let left = walk(seats, Subtree { level, end: at.end - (1 << level) }, known)?;
    Some(node_hash(&left, &walk(seats, Subtree { level, end: at.end }, known)?))
}

/// The hash of `at`, from `known` subtrees that cover it.
fn hash_from(known: &[(Subtree, Hash)], at: Subtree) -> Option<Hash> {
    known.iter().find(|(subtree, _)| *subtree == at).map(|(_, hash)| *hash).or_else(|| {
        let level = at.level.checked_sub(1)?;
        let [left, right] =
            [at.end - (1 << level), at.end].map(|end| hash_from(known, Subtree { level, end }));
        Some(node_hash(&left?, &right?))
    })
}

const WHOLE: Subtree = Subtree { level: LEVELS, end: 1 << LEVELS };

impl Coded {
    /// The room that saves [`Self::new`] from moving this many bytes.
    pub fn padded_len(len: usize) -> usize {
        CODE.fragment_len(len) * PIECES_NEEDED
    }

    pub fn new(bytes: Vec<u8>) -> Self {
        Self::for_seats(bytes, (0..SEATS).collect())
    }

    /// The same commitment, with only the pieces that the [share](Self::share) of `seats` needs.
    pub fn for_seats(bytes: Vec<u8>, seats: Seats) -> Self {
        // A simulation's seats all take their pieces from one result.
        let name = memo::key("to code", &bytes);
        memo::of("coded", &name, || {
            let len = bytes.len() as u32;
            let Fragments { bytes, mut hashes } =
                CODE.encode(bytes, |seat| name.is_some() || seats.contains(seat));
            hashes.resize(1 << LEVELS, Hash::ZERO);
            Self { pieces: bytes, tree: Tree::new(hashes), len }
        })
    }

    pub fn coding(&self) -> Coding {
        Coding { root: self.tree.root(), len: self.len }
    }

    /// The pieces of `seats`. A peer with more than 50 seats keeps 50, which is already the whole.
    pub fn share(&self, seats: Seats) -> Share {
        let seats: Seats = seats.iter().take(PIECES_NEEDED).collect();
        Share::of(
            seats,
            |seat| self.pieces.get(seat).filter(|piece| !piece.is_empty()),
            |subtree| self.tree.subtree(subtree),
        )
        .expect("it was coded for those seats")
    }
}

impl Share {
    pub fn seats(&self) -> Seats {
        self.seats
    }

    /// Its pieces of `seats` alone, with their proof. Returns nothing if it lacks one of them, or is malformed.
    pub fn only(&self, seats: Seats) -> Option<Self> {
        let (mut pieces, mut siblings, mut known) = (self.pieces.iter(), self.siblings.iter(), Vec::new());
        walk(&self.seats, WHOLE, &mut |subtree, held| {
            let hash = if held { Hash::of_bulk(pieces.next()?) } else { *siblings.next()? };
            known.push((subtree, hash));
            Some(hash)
        })?;
        let own = BTreeMap::from_iter(self.seats.iter().zip(&self.pieces));
        Self::of(seats, |seat| own.get(&seat).copied(), |subtree| hash_from(&known, subtree))
    }

    fn of<'a>(
        seats: Seats,
        piece: impl Fn(usize) -> Option<&'a Bytes>,
        hash: impl Fn(Subtree) -> Option<Hash>,
    ) -> Option<Self> {
        let mut siblings = Vec::new();
        walk(&seats, WHOLE, &mut |subtree, held| {
            hash(subtree).inspect(|hash| siblings.extend((!held).then_some(*hash)))
        })?;
        let pieces: Vec<_> = seats.iter().map(|seat| piece(seat).cloned()).collect::<Option<_>>()?;
        Some(Self { seats, pieces: List::first_of(pieces), siblings: List::first_of(siblings) })
    }

    pub fn check(&self, coding: Coding) -> Result<(), BadProof> {
        let each = CODE.fragment_len(coding.len as usize);
        BadProof::unless(
            self.pieces.iter().all(|piece| piece.len() == each),
            "a piece has the wrong length",
        )?;
        let (mut pieces, mut siblings) = (self.pieces.iter(), self.siblings.iter());
        let root = memo::of("share's root", self, || {
            let root = walk(&self.seats, WHOLE, &mut |_, held| {
                if held { pieces.next().map(|piece| Hash::of_bulk(piece)) } else { siblings.next().copied() }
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
        memo::of("rebuilt", &(self.coding, &self.pieces), || {
            CODE.decode(self.coding.len as usize, &self.pieces)
        })
    }
}
