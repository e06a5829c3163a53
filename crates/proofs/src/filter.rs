//! A Bloom filter of a run's paths, which lets a read pass most runs without opening them.
//!
//! It never denies a path that the run has. Anyone can choose keys that it wrongly admits, but that only makes a
//! read open the run.
//!
//! Rows that seats write are read by the range, so a filter knows those by their folder. Protocol version 1 has none.
//! A *paged* filter, from version 4 on, also knows each [`part`] of a resource's folder that the run writes to. A shard's chain
//! can have both kinds, so a run's root covers which kind its filter is, and only a paged one is asked for a part.

use std::iter::repeat_n;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use siphasher::sip::SipHasher13;

use crate::claims::is_reserved;
use crate::codec::invalid;
use crate::key::Placement;
use crate::{Hash, Key, Protocol, Rule};

/// A byte for each probe. Beyond this, opening the run costs a read less, so the filter is empty and admits all.
const BYTES_MAX: usize = 512;
/// Set in the encoded length of a paged filter.
const PAGED: u16 = 1 << 15;
/// The name of a page's row starts with the page's number, which has up to eight digits after the letter that counts them.
const FIRST_LETTER: u8 = b'A';
const LAST_LETTER: u8 = b'I';

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Filter {
    bytes: Arc<[u8]>,
    is_paged: bool,
}

/// What is looked for, hashed once for all filters.
#[derive(Clone, Copy)]
pub(crate) struct Probe {
    /// Of a path, or of a reserved folder.
    whole: u64,
    part: Option<u64>,
}

/// How many bytes spell the page that `name` starts with, if it starts as a page's rows do.
fn page_len(name: &[u8]) -> Option<usize> {
    let letter = name.first().filter(|letter| (FIRST_LETTER..=LAST_LETTER).contains(letter))?;
    Some(1 + usize::from(letter - FIRST_LETTER))
}

/// The part of a resource's folder that `name` lies in: its page, or else the head, which has the plans and the lanes' names.
fn part(name: &[u8]) -> &[u8] {
    &name[..page_len(name).unwrap_or(0).min(name.len())]
}

/// The part that every name from `from` to `to` lies in, if it is sure that there is one.
fn common_part<'a>(from: &'a [u8], to: &[u8]) -> Option<&'a [u8]> {
    match page_len(from) {
        Some(len) => from.get(..len).filter(|page| to.starts_with(page)),
        None => (*from.first()? > LAST_LETTER).then_some(&[]),
    }
}

fn name_in(path: &[u8]) -> &[u8] {
    &path[size_of::<Hash>()..path.len() - 1]
}

impl Probe {
    pub fn of(path: &[u8]) -> Self {
        Self { whole: SipHasher13::new().hash(path), part: None }
    }

    fn of_part(self, part: &[u8]) -> u64 {
        SipHasher13::new_with_keys(self.whole, 1).hash(part)
    }

    fn in_folder(folder: &[u8], hash: &[u8], part: Option<&[u8]>) -> Self {
        let probe = Self::of(hash);
        Self { part: part.filter(|_| Placement::has(folder)).map(|part| probe.of_part(part)), ..probe }
    }

    /// What filters know `key` by, given its `path`.
    pub fn of_key(key: &[u8], path: &[u8]) -> Self {
        if !is_reserved(key) {
            return Self::of(path);
        }
        Self::in_folder(Key::split_bytes(key).0, &path[..size_of::<Hash>()], Some(part(name_in(path))))
    }

    /// What filters know every name in `folder` from `from` to `to` by, if they share anything. `hash` is the folder's.
    pub fn of_range(folder: &[u8], hash: &Hash, from: &[u8], to: &[u8]) -> Option<Self> {
        is_reserved(folder).then(|| Self::in_folder(folder, &hash.0, common_part(from, to)))
    }
}

/// Four bytes of a filter of this length, and a bit in each.
fn bits(hash: u64, bytes: usize) -> [(usize, u8); 4] {
    let bit = |shift: u64| (usize::from((hash >> shift) as u16) * bytes * 8) >> 16;
    [0, 16, 32, 48].map(bit).map(|bit| (bit / 8, 1 << (bit % 8)))
}

impl Filter {
    /// Whether a block of `protocol` gives a paged filter to the run with these `keys`. Without reserved keys the two kinds
    /// are the same, and a body with no claims does not name its version.
    pub fn is_paged_under<'a>(protocol: Protocol, mut keys: impl Iterator<Item = &'a [u8]>) -> bool {
        protocol.has(Rule::PagedFilters) && keys.any(is_reserved)
    }

    /// There is none that is longer than a run's can be.
    pub fn new(bytes: &[u8], is_paged: bool) -> Option<Self> {
        (bytes.len() <= BYTES_MAX).then(|| Self { bytes: bytes.into(), is_paged })
    }

    fn of(hashes: &[u64], is_paged: bool) -> Self {
        let len = if hashes.len() <= BYTES_MAX { hashes.len() } else { 0 };
        let mut filter = Self { bytes: repeat_n(0, len).collect(), is_paged };
        let bytes = Arc::make_mut(&mut filter.bytes);
        for (byte, bit) in hashes[..len].iter().flat_map(|hash| bits(*hash, len)) {
            bytes[byte] |= bit;
        }
        filter
    }

    /// The filter of a run's `rows`, each a key and its path, in order of path. A paged one has a byte for each stretch of
    /// rows in one reserved folder, and one for each stretch in one part.
    pub fn of_rows<'a>(rows: impl ExactSizeIterator<Item = (&'a [u8], &'a [u8])>, is_paged: bool) -> Self {
        let mut hashes = smallvec::SmallVec::<[u64; 64]>::with_capacity(rows.len());
        let (mut last_folder, mut last_part) = (None::<(&[u8], Probe)>, None);
        for (key, path) in rows {
            let folder = &path[..size_of::<Hash>()];
            if !is_reserved(key) || !is_paged {
                hashes.push(Probe::of(if is_reserved(key) { folder } else { path }).whole);
            } else {
                last_folder.take_if(|(last, _)| *last != folder);
                let (_, probe) = last_folder.get_or_insert_with(|| {
                    let probe = Probe::of(folder);
                    hashes.push(probe.whole);
                    last_part = None;
                    (folder, probe)
                });
                let part = part(name_in(path));
                if last_part.replace(part) != Some(part) && Placement::has(Key::split_bytes(key).0) {
                    hashes.push(probe.of_part(part));
                }
            }
            if hashes.len() > BYTES_MAX {
                break;
            }
        }
        Self::of(&hashes, is_paged)
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_paged(&self) -> bool {
        self.is_paged
    }

    fn has(&self, hash: u64) -> bool {
        // With no branch for each bit, a reader's cache misses in one run's filter overlap with those in the next.
        let lacking = |lacking, (byte, bit): (usize, u8)| lacking | !self.bytes[byte] & bit;
        self.bytes.is_empty() || bits(hash, self.bytes.len()).into_iter().fold(0, lacking) == 0
    }

    pub fn admits(&self, probe: Probe) -> bool {
        self.has(probe.whole) && probe.part.filter(|_| self.is_paged).is_none_or(|part| self.has(part))
    }
}

impl BorshSerialize for Filter {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        (self.bytes.len() as u16 | if self.is_paged { PAGED } else { 0 }).serialize(writer)?;
        writer.write_all(&self.bytes)
    }
}

impl BorshDeserialize for Filter {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let (len, mut room) = (u16::deserialize_reader(reader)?, [0; BYTES_MAX]);
        let bytes = room.get_mut(..usize::from(len & !PAGED)).ok_or_else(|| invalid("a long filter"))?;
        reader.read_exact(bytes)?;
        Ok(Self { bytes: (*bytes).into(), is_paged: len & PAGED != 0 })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_admits_all_of_its_paths_and_few_others_unless_it_is_too_large() {
        let paths: Vec<_> = (0..10_000u32).map(u32::to_be_bytes).collect();
        for (count, others) in [(20, 100..600), (BYTES_MAX, 100..400), (BYTES_MAX + 1, 9000..10_000)] {
            let filter =
                Filter::of(&Vec::from_iter(paths[..count].iter().map(|path| Probe::of(path).whole)), false);
            let admitted =
                |paths: &[[u8; 4]]| paths.iter().filter(|path| filter.admits(Probe::of(*path))).count();
            assert_eq!(admitted(&paths[..count]), count);
            assert!(others.contains(&admitted(&paths[count..])));
        }
    }

    #[test]
    fn every_name_in_a_range_that_has_a_part_lies_in_that_part() {
        let mut names = vec![Vec::new()];
        for len in 0..4 {
            let shorter = Vec::from_iter(names.iter().filter(|name| name.len() == len).cloned());
            names.extend(shorter.iter().flat_map(|name| b"@ABCIJ".map(|byte| [&name[..], &[byte]].concat())));
        }
        names.sort();
        let mut with_a_part = 0;
        for (first, from) in names.iter().enumerate() {
            let same = names[first..].iter().take_while(|name| part(name) == part(from)).count();
            for (nth, to) in names[first..].iter().enumerate() {
                if let Some(common) = common_part(from, to) {
                    assert!(nth < same && common == part(from), "{from:?} to {to:?}");
                    with_a_part += 1;
                }
            }
        }
        assert!(with_a_part > 10_000);
    }
}
