//! The window's index: for any mark, a height above which no block has touched it.
//!
//! The index is only ever an upper bound, and the window confirms each hit in the block's own marks. So rival blocks
//! share one index with no undo log, nothing need expire, and no answer depends on what else the index has been told.
//! Marks are placed by a key that only this process knows, so no one can aim many at one bucket.

use std::hash::BuildHasher;
use std::sync::RwLock;

use foldhash::quality::RandomState;
use proofs::Height;

use super::fingerprints::Fingerprint;

const SLOTS: usize = 16;
/// The most live marks that a bucket has on average. Fewer than one bucket in a hundred then overflows.
const LOAD_MAX: usize = 8;
/// How many buckets are fetched from memory at once.
const PREFETCHED: usize = 32;

/// One cache line. Slot 0 stands for every mark that has been evicted, and each other slot for the marks with its tag.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    tags: [u16; SLOTS],
    /// Counted from the index's base.
    heights: [u16; SLOTS],
}

impl Bucket {
    fn bound(&self, tag: u16) -> u16 {
        let matching = self.tags.iter().zip(self.heights).map(|(each, at)| if *each == tag { at } else { 0 });
        matching.fold(self.heights[0], u16::max)
    }

    fn raise(&mut self, tag: u16, height: u16) {
        // The lowest rank is that of the slot with this tag, or else of the oldest.
        let rank = |slot: usize| {
            let age = if self.tags[slot] == tag { 0 } else { 1 + u32::from(self.heights[slot]) };
            if slot == 0 { u32::MAX } else { age << 4 | slot as u32 }
        };
        let slot = (0..SLOTS).map(rank).fold(u32::MAX, u32::min) as usize % SLOTS;
        if std::mem::replace(&mut self.tags[slot], tag) != tag {
            self.heights[0] = self.heights[0].max(std::mem::take(&mut self.heights[slot]));
        }
        self.heights[slot] = self.heights[slot].max(height);
    }
}

pub struct Index {
    buckets: RwLock<Box<[Bucket]>>,
    count: usize,
    key: RandomState,
    /// Every block that it is told of is above this height.
    base: Height,
}

impl Index {
    /// The size of an index that is made for this many marks.
    pub const fn bytes_for(fingerprints: usize) -> usize {
        fingerprints.div_ceil(LOAD_MAX).next_power_of_two() * size_of::<Bucket>()
    }

    pub fn new(fingerprints: usize, base: Height) -> Self {
        let count = Self::bytes_for(fingerprints) / size_of::<Bucket>();
        Self {
            buckets: RwLock::new(vec![Bucket::default(); count].into()),
            count,
            key: RandomState::default(),
            base,
        }
    }

    pub fn bytes(&self) -> usize {
        self.count * size_of::<Bucket>()
    }

    /// Whether it can take the block at `height`, and is still of a good size for a window that has `fingerprints` and
    /// may grow to `expected`.
    pub fn suits(&self, height: Height, fingerprints: usize, expected: usize) -> bool {
        let sizes = Self::bytes_for(fingerprints)..=8 * Self::bytes_for(expected);
        height.since(self.base) <= u16::MAX.into() && sizes.contains(&self.bytes())
    }

    pub fn insert(&self, height: Height, fingerprints: &[Fingerprint]) {
        assert!(height > self.base, "a block is older than its window's index");
        let height = height.since(self.base).try_into().expect("the index suits this height");
        let mut buckets = self.buckets.write().expect("nothing panics under this lock");
        for fingerprints in fingerprints.chunks(PREFETCHED) {
            for (bucket, tag) in self.prefetch(&buckets, fingerprints) {
                buckets[bucket].raise(tag, height);
            }
        }
    }

    /// Calls `found` with each of `fingerprints` in turn, and a height above which no block has it.
    pub fn bounds(&self, fingerprints: &[Fingerprint], mut found: impl FnMut(Fingerprint, Height)) {
        for fingerprints in fingerprints.chunks(PREFETCHED) {
            let buckets = self.buckets.read().expect("nothing panics under this lock");
            for (mark, (bucket, tag)) in fingerprints.iter().zip(self.prefetch(&buckets, fingerprints)) {
                found(*mark, self.base.plus(buckets[bucket].bound(tag).into()));
            }
        }
    }

    /// Each mark's bucket and tag. The buckets are loaded in a loop with no branches, so their cache misses overlap.
    fn prefetch(
        &self,
        buckets: &[Bucket],
        fingerprints: &[Fingerprint],
    ) -> impl Iterator<Item = (usize, u16)> + use<> {
        let mut places = [(0, 0); PREFETCHED];
        for (place, mark) in places.iter_mut().zip(fingerprints) {
            let hash = self.key.hash_one(mark.with_deletion(false));
            *place = ((hash >> 16) as usize & (self.count - 1), hash as u16);
        }
        let loaded =
            places[..fingerprints.len()].iter().fold(0, |sum, (bucket, _)| sum ^ buckets[*bucket].tags[0]);
        std::hint::black_box(loaded);
        places.into_iter().take(fingerprints.len())
    }
}

impl std::fmt::Debug for Index {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "an index of {} buckets", self.count)
    }
}
