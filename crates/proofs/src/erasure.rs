//! Reed-Solomon erasure coding: bytes become equal fragments, any `needed` of which rebuild them.
//!
//! The first `needed` fragments are the bytes themselves, padded with zeros.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use commonware_cryptography::reed_solomon::{self, Decoder, Encoder, SHARD_CHUNK_BYTES};

/// Coding this much of each fragment at a time gives the same bytes, in a space that stays in the cache.
const SLICE_BYTES: usize = 32 * SHARD_CHUNK_BYTES;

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

    /// All the fragments of `bytes`.
    pub fn encode(self, mut bytes: Vec<u8>) -> Vec<Bytes> {
        let each = self.fragment_len(bytes.len());
        bytes.resize(each * self.needed, 0);
        let bytes = Bytes::from(bytes);
        let mut fragments: Vec<_> = bytes.chunks(each).map(|fragment| bytes.slice_ref(fragment)).collect();
        if self.count > self.needed {
            fragments.extend(self.parity(&fragments).expect("the fragments are even and equal"));
        }
        fragments
    }

    fn parity(self, originals: &[Bytes]) -> Result<Vec<Bytes>, reed_solomon::Error> {
        let (each, spare) = (originals[0].len(), self.count - self.needed);
        let mut encoder = Encoder::new(self.needed, spare, each.min(SLICE_BYTES))?;
        let mut parity = Vec::from_iter((0..spare).map(|_| Vec::with_capacity(each)));
        for slice in slices(each) {
            encoder.reset(self.needed, spare, slice.len())?;
            originals.iter().try_for_each(|fragment| encoder.add_original_shard(&fragment[slice.clone()]))?;
            for (fragment, part) in parity.iter_mut().zip(encoder.encode()?.recovery_iter()) {
                fragment.extend_from_slice(part);
            }
        }
        Ok(parity.into_iter().map(Bytes::from).collect())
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
        for slice in slices(each) {
            decoder.reset(self.needed, spare, slice.len())?;
            for (index, fragment) in fragments {
                match index.checked_sub(self.needed) {
                    None => decoder.add_original_shard(*index, &fragment[slice.clone()])?,
                    Some(index) => decoder.add_recovery_shard(index, &fragment[slice.clone()])?,
                }
            }
            for (index, part) in decoder.decode()?.iter().flat_map(|decoded| decoded.original_iter()) {
                bytes[index * each..][slice.clone()].copy_from_slice(part);
            }
        }
        Ok(())
    }
}
