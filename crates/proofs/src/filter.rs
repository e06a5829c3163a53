//! A Bloom filter of a run's paths, which lets a read pass most runs without opening them.
//!
//! It never denies a path that the run has. Anyone can choose keys that it wrongly admits, but that only makes a
//! read open the run.
//!
//! Rows that seats write are read by the range, so a filter knows those by their folder alone. Protocol version 1 has none.

use std::iter::repeat_n;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Hash;
use crate::claims::is_reserved;
use crate::codec::invalid;

/// A byte for each path. Beyond this, opening the run costs a read less, so the filter is empty and admits all.
const BYTES_MAX: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Filter(Arc<[u8]>);

/// A path, hashed once for every filter that it is looked for in.
#[derive(Clone, Copy)]
pub(crate) struct Probe(u64);

impl Probe {
    pub fn of(path: &[u8]) -> Self {
        Self(siphasher::sip::SipHasher13::new().hash(path))
    }

    /// What filters know `key` by, given its `path`.
    pub fn of_key(key: &[u8], path: &[u8]) -> Self {
        Self::of(if is_reserved(key) { &path[..size_of::<Hash>()] } else { path })
    }

    /// What filters know every key in `folder` by, if that is the same for all. `hash` is the folder's.
    pub fn of_folder(folder: &[u8], hash: &Hash) -> Option<Self> {
        is_reserved(folder).then(|| Self::of(&hash.0))
    }

    /// Four bytes of a filter of this length, and a bit in each.
    fn bits(self, bytes: usize) -> [(usize, u8); 4] {
        let bit = |shift: u64| (usize::from((self.0 >> shift) as u16) * bytes * 8) >> 16;
        [0, 16, 32, 48].map(bit).map(|bit| (bit / 8, 1 << (bit % 8)))
    }
}

impl Filter {
    fn blank(len: usize) -> Self {
        Self(repeat_n(0, len).collect())
    }

    pub fn of(paths: impl ExactSizeIterator<Item = Probe>) -> Self {
        let len = if paths.len() <= BYTES_MAX { paths.len() } else { 0 };
        let mut filter = Self::blank(len);
        let bytes = Arc::make_mut(&mut filter.0);
        for (byte, bit) in paths.take(len).flat_map(|path| path.bits(len)) {
            bytes[byte] |= bit;
        }
        filter
    }

    pub fn admits(&self, probe: Probe) -> bool {
        // With no branch for each bit, a reader's cache misses in one run's filter overlap with those in the next.
        let lacking = |lacking, (byte, bit): (usize, u8)| lacking | !self.0[byte] & bit;
        self.0.is_empty() || probe.bits(self.0.len()).into_iter().fold(0, lacking) == 0
    }
}

impl BorshSerialize for Filter {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.0.len() as u16).serialize(writer)?;
        writer.write_all(&self.0)
    }
}

impl BorshDeserialize for Filter {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let len = u16::deserialize_reader(reader)?.into();
        let mut filter =
            Self::blank(Some(len).filter(|len| *len <= BYTES_MAX).ok_or_else(|| invalid("a long filter"))?);
        reader.read_exact(Arc::make_mut(&mut filter.0)).map(|()| filter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_admits_all_of_its_paths_and_few_others_unless_it_is_too_large() {
        let paths: Vec<_> = (0..10_000u32).map(u32::to_be_bytes).collect();
        for (count, others) in [(20, 100..600), (BYTES_MAX, 100..400), (BYTES_MAX + 1, 9000..10_000)] {
            let filter = Filter::of(paths[..count].iter().map(|path| Probe::of(path)));
            let admitted =
                |paths: &[[u8; 4]]| paths.iter().filter(|path| filter.admits(Probe::of(*path))).count();
            assert_eq!(admitted(&paths[..count]), count);
            assert!(others.contains(&admitted(&paths[count..])));
        }
    }
}
