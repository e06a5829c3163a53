//! Reed-Solomon erasure coding: bytes become equal fragments, any `needed` of which rebuild them.
//!
//! The first `needed` fragments are the bytes themselves, padded with zeros.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use commonware_cryptography::reed_solomon::{self, Decoder, Encoder, Plan, SHARD_CHUNK_BYTES};

use crate::multihash::Column;
use crate::{Hash, cores};

/// Coding this much of each fragment at a time gives the same bytes, in a space that stays in the cache.
const SLICE_BYTES: usize = blake3::CHUNK_LEN;
const _: () = assert!(SLICE_BYTES.is_multiple_of(SHARD_CHUNK_BYTES));
/// A core codes at least this many slices.
const CORE_SLICES_MIN: usize = 4;

/// All of some bytes' fragments.
pub struct Fragments {
    /// A fragment that was not wanted is empty.
    pub bytes: Vec<Bytes>,
    /// The [`Hash::of_bulk`] of each, wanted or not.
    pub hashes: Vec<Hash>,
}

/// An erasure code. If `needed` is `count`, it only cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Code {
    /// How many fragments rebuild the bytes. At least one.
    pub needed: usize,
    /// How many fragments there are.
    pub count: usize,
}

fn slices(each: usize) -> impl Iterator<Item = Range<usize>> {
    (0..each).step_by(SLICE_BYTES).map(move |start| start..each.min(start + SLICE_BYTES))
}

impl Code {
    /// The length of each fragment of `len` bytes.
    pub fn fragment_len(self, len: usize) -> usize {
        len.div_ceil(self.needed).max(1).next_multiple_of(2)
    }

    /// Codes `bytes`. Each slice is hashed while it is in the cache, so only the fragments that are wanted reach memory.
    pub fn encode(self, mut bytes: Vec<u8>, is_wanted: impl Fn(usize) -> bool) -> Fragments {
        let each = self.fragment_len(bytes.len());
        bytes.resize(each * self.needed, 0);
        let (bytes, wanted) = (Bytes::from(bytes), Vec::from_iter((0..self.count).map(is_wanted)));
        let stripes = cores::split(each.div_ceil(SLICE_BYTES), CORE_SLICES_MIN, |numbers| {
            self.encode_slices(&bytes, numbers, &wanted[self.needed..])
                .expect("the fragments are even and equal")
        });
        let (columns, mut parity): (Vec<_>, Vec<_>) = stripes.into_iter().unzip();
        // A few originals are copied, so that they do not keep all the others in memory.
        let is_whole = wanted[..self.needed].iter().all(|is_wanted| *is_wanted);
        let fragment = |index: usize| match index.checked_sub(self.needed) {
            _ if !wanted[index] => Bytes::new(),
            None if is_whole => bytes.slice(index * each..(index + 1) * each),
            None => Bytes::copy_from_slice(&bytes[index * each..][..each]),
            Some(nth) => {
                cores::flatten(parity.iter_mut().map(|it| std::mem::take(&mut it[nth])).collect()).into()
            }
        };
        Fragments {
            bytes: (0..self.count).map(fragment).collect(),
            hashes: Column::digests(&cores::flatten(columns)),
        }
    }

    /// Hashes some slices of every fragment. Also returns those slices of the parity fragments that are `wanted`.
    fn encode_slices(
        self,
        bytes: &[u8],
        numbers: Range<usize>,
        wanted: &[bool],
    ) -> Result<(Vec<Column>, Vec<Vec<u8>>), reed_solomon::Error> {
        let (each, spare) = (bytes.len() / self.needed, self.count - self.needed);
        let mut encoder =
            (spare > 0).then(|| Encoder::new(self.needed, spare, each.min(SLICE_BYTES))).transpose()?;
        let room = each.min(numbers.len() * SLICE_BYTES);
        let mut parity = Vec::from_iter(wanted.iter().map(|it| Vec::with_capacity(usize::from(*it) * room)));
        let mut columns = Vec::with_capacity(numbers.len());
        for (number, slice) in slices(each).enumerate().take(numbers.end).skip(numbers.start) {
            let originals = bytes.chunks(each).map(|fragment| &fragment[slice.clone()]);
            let encoded = encoder.as_mut().map(|encoder| {
                encoder.reset(self.needed, spare, slice.len())?;
                originals.clone().try_for_each(|part| encoder.add_original_shard(part))?;
                encoder.encode()
            });
            let encoded = encoded.transpose()?;
            let parts = Vec::from_iter(originals.chain(encoded.iter().flat_map(|it| it.recovery_iter())));
            for nth in (0..spare).filter(|nth| wanted[*nth]) {
                parity[nth].extend_from_slice(parts[self.needed + nth]);
            }
            columns.push(Column::of(&parts, number, each.div_ceil(SLICE_BYTES)));
        }
        Ok((columns, parity))
    }

    /// The `len` bytes that `fragments` were made of, unless there are too few. Each must be of the right length.
    pub fn decode(self, len: usize, fragments: &BTreeMap<usize, Bytes>) -> Option<Vec<u8>> {
        let each = (fragments.len() >= self.needed).then(|| self.fragment_len(len))?;
        let (mut bytes, originals) = (vec![0; each * self.needed], fragments.range(..self.needed));
        for (index, fragment) in originals.clone() {
            bytes[index * each..][..each].copy_from_slice(fragment);
        }
        if originals.count() < self.needed {
            self.restore(each, fragments, &mut bytes).ok()?;
        }
        bytes.truncate(len);
        Some(bytes)
    }

    fn restore(
        self,
        each: usize,
        fragments: &BTreeMap<usize, Bytes>,
        bytes: &mut [u8],
    ) -> Result<(), reed_solomon::Error> {
        let spare = self.count - self.needed;
        let mut decoder = Decoder::new(self.needed, spare, each.min(SLICE_BYTES))?;
        let originals = fragments.range(..self.needed).map(|(index, _)| *index);
        let parity = fragments.range(self.needed..).map(|(index, _)| index - self.needed);
        let plan = Plan::new(self.needed, spare, originals, parity)?;
        for slice in slices(each) {
            decoder.reset(self.needed, spare, slice.len())?;
            for (index, fragment) in fragments {
                match index.checked_sub(self.needed) {
                    None => decoder.add_original_shard(*index, &fragment[slice.clone()])?,
                    Some(index) => decoder.add_recovery_shard(index, &fragment[slice.clone()])?,
                }
            }
            for (index, part) in
                decoder.decode_with_plan(&plan)?.iter().flat_map(|decoded| decoded.original_iter())
            {
                bytes[index * each..][slice.clone()].copy_from_slice(part);
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fragments_of_any_length_have_the_librarys_parity_and_digests_whichever_are_wanted() {
        for (needed, count) in [(1, 1), (1, 4), (9, 15), (50, 200)] {
            for each in [2, 62, 64, 66, 1022, 1024, 1026, 2048, 3072, 3100, 7 * 1024 + 2, 17 * 1024] {
                let (code, mut bytes) = (Code { needed, count }, vec![0; needed * each]);
                blake3::Hasher::new().finalize_xof().fill(&mut bytes);
                let (all, some) =
                    (code.encode(bytes.clone(), |_| true), code.encode(bytes.clone(), |nth| nth % 3 == 1));
                assert_eq!(all.bytes[..needed].concat(), bytes);
                assert!(
                    all.bytes.iter().map(|it| Hash::of_bulk(it)).eq(all.hashes.clone()),
                    "{needed} of {each}"
                );
                assert_eq!(some.hashes, all.hashes);
                assert!((1..count).step_by(3).all(|nth| some.bytes[nth] == all.bytes[nth]));
                if count > needed {
                    let mut encoder = Encoder::new(needed, count - needed, each).unwrap();
                    bytes.chunks(each).for_each(|it| encoder.add_original_shard(it).unwrap());
                    assert!(
                        encoder
                            .encode()
                            .unwrap()
                            .recovery_iter()
                            .eq(all.bytes[needed..].iter().map(|it| &it[..]))
                    );
                }
            }
        }
    }
}
