//! The window: a fingerprint of every key, folder and id that the last 64 blocks touched.
//!
//! Each block's marks are one sorted array that never changes, so rival blocks share all but their own, and a
//! transaction is checked only against the blocks since it read. Marks are salted by their block's lot, so no
//! one can prepare a false conflict. A true one is never missed.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::codec::{List, encode};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Hash, Height};
use siphasher::sip::SipHasher13;

pub const BLOCK_MARKS_MAX: usize = 122_000;
/// How far a mark usually lies from the second guess at its place.
const NEAR: usize = 20;
pub const WINDOW_BYTES_MAX: usize = WINDOW_BLOCKS as usize * (8 * BLOCK_MARKS_MAX + size_of::<Marked>());

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Salt([u8; 16]);

impl Salt {
    pub fn new(purpose: &'static str, lot: &BlsSignature) -> Self {
        let hash = Hash::of(purpose, lot);
        Self(std::array::from_fn(|i| hash.0[i]))
    }

    pub fn mark(&self, name: &[u8]) -> u64 {
        SipHasher13::new_with_key(&self.0).hash(name)
    }
}

/// One block's marks, in order.
#[derive(Clone, Debug)]
pub struct Marks {
    sorted: Arc<[u64]>,
    digest: Hash,
}

impl Marks {
    pub fn new(mut marks: Vec<u64>) -> Self {
        marks.sort_unstable();
        marks.dedup();
        Self { digest: Hash::of("marks", &encode(&marks)), sorted: marks.into() }
    }

    pub fn digest(&self) -> Hash {
        self.digest
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&*self.sorted)
    }

    fn contains(&self, mark: u64) -> bool {
        // Marks are spread evenly, so two guesses tell where one should be to within a cache line or two.
        let len = self.sorted.len();
        let place = |mark: u64| ((u128::from(mark) * len as u128) >> 64) as usize;
        let Some(found) = self.sorted.get(place(mark)) else { return false };
        let guess = (2 * place(mark)).saturating_sub(place(*found)).min(len);
        let near = &self.sorted[guess.saturating_sub(NEAR)..len.min(guess + NEAR)];
        let is_within = near.first().is_some_and(|first| *first <= mark) && near.last() >= Some(&mark);
        if is_within { near } else { &self.sorted[..] }.binary_search(&mark).is_ok()
    }
}

impl BorshSerialize for Marks {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        List::<u64, BLOCK_MARKS_MAX>::first_of(self.sorted.iter().copied()).serialize(writer)
    }
}

impl BorshDeserialize for Marks {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        List::<u64, BLOCK_MARKS_MAX>::deserialize_reader(reader).map(|marks| Self::new(marks.into_vec()))
    }
}

/// One block of the window.
#[derive(Clone, Debug)]
pub struct Marked {
    pub height: Height,
    pub salt: Salt,
    /// The root of the shard table before this block, which is what a read at the height before is proved by.
    pub table_before: Hash,
    pub marks: Marks,
}

/// What the header commits to of one block of the window.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub height: Height,
    salt: Salt,
    table_before: Hash,
    pub marks: Hash,
}

impl Summary {
    pub fn digest_all(blocks: &[Self]) -> Hash {
        if blocks.is_empty() { Hash::ZERO } else { Hash::of("window", blocks) }
    }

    /// The block itself, if these are its marks.
    pub fn with(self, marks: Marks) -> Option<Marked> {
        let Self { height, salt, table_before, .. } = self;
        (marks.digest == self.marks).then_some(Marked { height, salt, table_before, marks })
    }
}

#[derive(Clone, Debug, Default)]
pub struct Window(VecDeque<Marked>);

impl Window {
    pub fn with(&self, block: Marked) -> Self {
        let dropped = (self.0.len() + 1).saturating_sub(WINDOW_BLOCKS as usize);
        Self(self.0.iter().skip(dropped).cloned().chain([block]).collect())
    }

    /// The last block after `since` that marked `name`.
    pub fn marked(&self, name: &[u8], since: Height) -> Option<Height> {
        let mut later = self.0.iter().rev().take_while(|block| block.height > since);
        later.find(|block| block.marks.contains(block.salt.mark(name))).map(|block| block.height)
    }

    /// The shard table's root at `height`, which must be before the newest block.
    pub fn table_at(&self, height: Height) -> Option<Hash> {
        self.0.iter().rev().find(|block| block.height == height.next()).map(|block| block.table_before)
    }

    /// Oldest first.
    pub(super) fn iter(&self) -> impl Iterator<Item = &Marked> {
        self.0.iter()
    }

    pub(super) fn summaries(&self) -> Vec<Summary> {
        let summary = |&Marked { height, salt, table_before, ref marks }| Summary {
            height,
            salt,
            table_before,
            marks: marks.digest,
        };
        self.iter().map(summary).collect()
    }

    pub fn digest(&self) -> Hash {
        Summary::digest_all(&self.summaries())
    }

    pub fn blocks(&self) -> u64 {
        self.0.len() as u64
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(|block| size_of::<Marked>() + block.marks.bytes()).sum()
    }
}

impl FromIterator<Marked> for Window {
    fn from_iter<I: IntoIterator<Item = Marked>>(blocks: I) -> Self {
        Self(blocks.into_iter().collect())
    }
}
