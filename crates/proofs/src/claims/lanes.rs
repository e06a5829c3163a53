//! Lists of lanes in order of preference, which take about a bit for each lane while their numbers rise.

use std::io::{self, Read, Write};
use std::{fmt, iter};

use borsh::{BorshDeserialize, BorshSerialize};
use smallvec::SmallVec;

use crate::codec::invalid;

/// A door, or a pallet position.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize)]
pub struct Lane(u16);

/// Up to [`Lanes::COUNT_MAX`] different lanes, in order of preference.
///
/// The encoding is a series of chunks. Each has a lane, a length, and that many bytes with a bit for each next lane.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Lanes {
    chunks: SmallVec<[u8; 16]>,
    count: u16,
}

/// A bit for each lane.
#[derive(Clone, Default, PartialEq)]
pub(super) struct LaneSet([u64; Lane::COUNT / 64]);

/// Beyond this gap a new chunk is shorter than the zeros.
const GAP_MAX: u16 = 32;

impl Lane {
    /// A lane's name is for good, so a resource has room for many more doors than one plan.
    pub const COUNT: usize = 2048;

    pub fn new(number: u16) -> Option<Self> {
        (usize::from(number) < Self::COUNT).then_some(Self(number))
    }

    pub fn number(self) -> u16 {
        self.0
    }

    pub fn all() -> impl DoubleEndedIterator<Item = Self> + Clone {
        (0..Self::COUNT as u16).map(Self)
    }
}

/// The places of the bits that are set, lowest first.
fn ones(mut word: u64) -> impl Iterator<Item = u16> + Clone {
    iter::from_fn(move || {
        let lowest = (word != 0).then(|| word.trailing_zeros() as u16)?;
        word &= word - 1;
        Some(lowest)
    })
}

/// The numbers that `chunks` spell, as far as they are whole.
fn numbers(mut chunks: &[u8]) -> impl Iterator<Item = u16> + Clone {
    let split = iter::from_fn(move || {
        let (&[low, high, len], rest) = chunks.split_first_chunk()?;
        let (bits, rest) = rest.split_at_checked(len.into())?;
        chunks = rest;
        Some((u16::from_le_bytes([low, high]), bits))
    });
    split.flat_map(|(first, bits)| {
        let steps =
            bits.iter().zip(0..).flat_map(|(byte, nth)| ones((*byte).into()).map(move |bit| 8 * nth + bit));
        iter::once(first).chain(steps.map(move |step| first.saturating_add(1 + step)))
    })
}

/// Whether `lane` belongs in the chunk that runs from `first` to `last`.
fn continues(first: u16, last: u16, lane: u16) -> bool {
    lane > last && lane - last <= GAP_MAX && (lane - first - 1) / 8 < u8::MAX.into()
}

/// How many lanes `chunks` spell, if they are the one encoding of a list. A peer chooses them, so this takes a step for
/// each byte, and not for each lane.
fn count_canonical(mut chunks: &[u8]) -> Option<u16> {
    let (mut seen, mut count, mut first, mut last) = ([0; Lane::COUNT / 8 + 1], 0, 0, u16::MAX);
    let mut see = |base: u16, byte: u8| {
        let pair = seen.get_mut(usize::from(base / 8)..)?.first_chunk_mut()?;
        let (old, new) = (u16::from_le_bytes(*pair), u16::from(byte) << (base % 8));
        (*pair, count) = ((old | new).to_le_bytes(), count + byte.count_ones() as usize);
        Lane::new(base + byte.ilog2() as u16).filter(|_| old & new == 0).map(Lane::number)
    };
    while let Some((&[low, high, len], rest)) = chunks.split_first_chunk() {
        first = Some(u16::from_le_bytes([low, high])).filter(|lane| !continues(first, last, *lane))?;
        (last, chunks) = (see(first, 1)?, rest);
        let bits = chunks.split_off(..len.into()).filter(|bits| bits.last() != Some(&0))?;
        for (byte, base) in bits.iter().zip((first + 1..).step_by(8)).filter(|(byte, _)| **byte != 0) {
            last =
                see(base, *byte).filter(|_| continues(first, last, base + byte.trailing_zeros() as u16))?;
        }
    }
    (chunks.is_empty() && count <= Lanes::COUNT_MAX).then_some(count as u16)
}

impl Lanes {
    pub const COUNT_MAX: usize = 1024;

    pub fn iter(&self) -> impl Iterator<Item = Lane> + Clone {
        numbers(&self.chunks).map(Lane)
    }

    /// Its encoding, without the length.
    pub(crate) fn chunks(&self) -> &[u8] {
        &self.chunks
    }

    pub fn len(&self) -> usize {
        self.count.into()
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0
    }

    pub fn contains(&self, lane: Lane) -> bool {
        self.iter().any(|each| each == lane)
    }
}

/// Keeps the first [`Lanes::COUNT_MAX`] different lanes.
impl FromIterator<Lane> for Lanes {
    fn from_iter<I: IntoIterator<Item = Lane>>(lanes: I) -> Self {
        let (Self { mut chunks, mut count }, mut seen) = (Self::default(), LaneSet::default());
        // Where the open chunk's bits start, and its first and last lanes.
        let (mut bits_at, mut first, mut last) = (0, 0, u16::MAX);
        lanes.into_iter().filter(|lane| seen.insert(*lane)).take(Self::COUNT_MAX).for_each(|Lane(lane)| {
            let step = usize::from(lane.wrapping_sub(first + 1));
            if continues(first, last, lane) {
                while chunks.len() <= bits_at + step / 8 {
                    chunks.push(0);
                    chunks[bits_at - 1] += 1;
                }
                chunks[bits_at + step / 8] |= 1 << (step % 8);
            } else {
                chunks.extend(lane.to_le_bytes().into_iter().chain([0]));
                (bits_at, first) = (chunks.len(), lane);
            }
            (last, count) = (lane, count + 1);
        });
        Self { chunks, count }
    }
}

impl From<Lane> for Lanes {
    fn from(lane: Lane) -> Self {
        Self::from_iter([lane])
    }
}

impl LaneSet {
    pub fn of(lanes: &Lanes) -> Self {
        let mut set = Self::default();
        lanes.iter().for_each(|lane| _ = set.insert(lane));
        set
    }

    /// Returns whether the lane is new.
    fn insert(&mut self, Lane(lane): Lane) -> bool {
        let (word, bit) = (&mut self.0[usize::from(lane / 64)], 1 << (lane % 64));
        std::mem::replace(word, *word | bit) & bit == 0
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.0.iter().zip(&other.0).any(|(word, others)| word & others != 0)
    }

    pub fn remove_all(&mut self, other: &Self) {
        self.0.iter_mut().zip(&other.0).for_each(|(word, removed)| *word &= !removed);
    }

    pub fn lanes(&self) -> Lanes {
        self.0
            .iter()
            .zip(0..)
            .flat_map(|(word, nth)| ones(*word).map(move |bit| Lane(64 * nth + bit)))
            .collect()
    }
}

impl fmt::Debug for Lanes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(numbers(&self.chunks)).finish()
    }
}

impl BorshDeserialize for Lane {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        Self::new(u16::deserialize_reader(reader)?).ok_or_else(|| invalid("no such lane"))
    }
}

impl BorshSerialize for Lanes {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.chunks.len() as u16).serialize(writer)?;
        writer.write_all(&self.chunks)
    }
}

impl BorshDeserialize for Lanes {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let len = usize::from(u16::deserialize_reader(reader)?);
        if len > Self::COUNT_MAX * usize::from(GAP_MAX / 8) {
            return Err(invalid("too many lanes"));
        }
        let mut chunks = SmallVec::from_elem(0, len);
        reader.read_exact(&mut chunks)?;
        Ok(Self { count: count_canonical(&chunks).ok_or_else(|| invalid("not a list of lanes"))?, chunks })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::codec::{decode, encode};

    proptest! {
        #[test]
        fn lanes_keep_their_order(steps in prop::collection::vec(prop_oneof![9 => 1..34u16, 1 => 0..2048u16], 0..1500)) {
            let walk = steps.iter().scan(0, |at, step| Some(Lane(std::mem::replace(at, (*at + step) % 2048))));
            let (lanes, mut seen) = (Lanes::from_iter(walk.clone()), std::collections::BTreeSet::new());
            let expected = Vec::from_iter(walk.filter(|lane| seen.insert(*lane)).take(Lanes::COUNT_MAX));
            prop_assert_eq!((lanes.len(), Vec::from_iter(lanes.iter())), (expected.len(), expected));
            prop_assert_eq!(decode::<Lanes>(&encode(&lanes)).unwrap(), lanes);
        }

        #[test]
        fn only_the_one_encoding_of_a_list_is_decoded(some in prop::collection::vec(prop_oneof![0..90u16, 2030..2048u16], 0..9)) {
            for lanes in fixtures::damaged(&Lanes::from_iter(some.into_iter().map(Lane))) {
                prop_assert_eq!(Lanes::from_iter(lanes.iter()), lanes);
            }
        }
    }

    #[test]
    fn sixty_doors_take_thirteen_bytes_and_no_lane_is_decoded_twice() {
        assert_eq!(encode(&Lanes::from_iter(Lane::all().take(60))).len(), 13);
        assert!(decode::<Lanes>(&[6, 0, 7, 0, 0, 6, 0, 0]).is_ok());
        assert!(decode::<Lanes>(&[6, 0, 7, 0, 0, 7, 0, 0]).is_err());
    }
}
