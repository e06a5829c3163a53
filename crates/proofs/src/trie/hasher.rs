//! How nodes and rows are hashed: many at a time, since a processor hashes 16 in little more time than one.
//!
//! What is hashed is a tag and an encoding, with zeros added up to 128 bytes. Each encoding shows where it ends,
//! so the zeros make no two of them alike.

use std::cell::Cell;

use blake3::IncrementCounter;
use blake3::platform::Platform;
use borsh::BorshSerialize;

use super::Prefix;
use crate::Hash;
use crate::hash::with_scratch;
use crate::multihash::Digests;

const PADDED_BYTES: usize = 128;
const KEY: [u8; 32] = *b"Harborline: trie nodes and rows.";
/// Enough to fill the lanes at most levels, and few enough to stay in the cache.
const WAITING_MAX: usize = 1024;
/// With fewer waiting, too few of the longer messages are of one length to fill the lanes.
const WAITING_MANY: usize = 128;

/// The first byte of whatever is hashed here.
#[derive(Clone, Copy)]
pub(crate) enum Hashed {
    Leaf,
    Branch,
    Row,
    Past,
    Run,
}

impl Hashed {
    /// Leaves room for `holes` hashes before `value`.
    ///
    /// The value goes to the vector and not to a slice of it. A slice takes only what fits, so each field of a few
    /// bytes would cost a call to copy an unknown number of them.
    #[inline(always)]
    fn write(self, holes: usize, value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
        let start = bytes.len();
        bytes.push(self as u8);
        bytes.extend_from_slice(&[0; PADDED_BYTES][..holes * size_of::<Hash>()]);
        value.serialize(bytes).expect("a vector takes any bytes");
        let end = bytes.len().max(start + PADDED_BYTES);
        bytes.extend_from_slice(&[0; PADDED_BYTES]);
        bytes.truncate(end);
    }

    pub(crate) fn hash(self, value: &impl BorshSerialize) -> Hash {
        with_scratch(|bytes| {
            self.write(0, value, bytes);
            hash_one(bytes)
        })
    }
}

fn key_words() -> [u32; 8] {
    std::array::from_fn(|word| u32::from_le_bytes(KEY.as_chunks().0[word]))
}

fn hash_one(message: &[u8]) -> Hash {
    Hash(blake3::keyed_hash(&KEY, message).into())
}

/// The same as [`hash_one`] of each.
fn hash_many(messages: &[&[u8; PADDED_BYTES]], hashes: &mut [[u8; 32]]) {
    // BLAKE3's flags for a keyed message that is one whole chunk.
    const KEYED: u8 = 16;
    const START: u8 = 1;
    const END_AND_ROOT: u8 = 2 | 8;
    let (key, hashes) = (key_words(), hashes.as_flattened_mut());
    Platform::detect().hash_many(messages, &key, 0, IncrementCounter::No, KEYED, START, END_AND_ROOT, hashes);
}

/// A hash that a [`Hasher`] has been asked for. They are numbered from 0.
#[derive(Clone, Copy)]
pub(crate) struct Later {
    pub number: u32,
    /// More than that of any hash that it needs.
    level: u32,
}

struct Waiting {
    number: u32,
    start: usize,
    end: usize,
    /// The numbers of the hashes that go in its holes.
    needs: [Option<u32>; 2],
    /// The one before it at its level.
    previous: Option<u32>,
}

/// The messages that have not been hashed yet.
#[derive(Default)]
struct Queue {
    bytes: Vec<u8>,
    waiting: Vec<Waiting>,
    /// The last that waits at each level.
    levels: Vec<Option<u32>>,
}

thread_local! {
    /// The empty queue of the thread's last hasher. Each proof needs a hasher, and new memory is seldom in the cache.
    static SPARE: Cell<Queue> = Cell::default();
}

pub(crate) struct Hasher {
    hashes: Vec<Hash>,
    queue: Queue,
}

impl Default for Hasher {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl Drop for Hasher {
    fn drop(&mut self) {
        // One that large rows have stretched is not worth its memory.
        if self.queue.waiting.is_empty() && self.queue.bytes.capacity() <= WAITING_MAX * PADDED_BYTES {
            _ = SPARE.try_with(|spare| spare.set(std::mem::take(&mut self.queue)));
        }
    }
}

impl Hasher {
    pub fn with_capacity(hashes: usize) -> Self {
        Self { hashes: Vec::with_capacity(hashes), queue: SPARE.try_with(Cell::take).unwrap_or_default() }
    }

    pub fn known(&mut self, hash: Hash) -> Later {
        self.hashes.push(hash);
        Later { number: self.hashes.len() as u32 - 1, level: 0 }
    }

    /// The hash of at most two hashes, followed by `rest`.
    #[inline(always)]
    pub fn later(&mut self, tag: Hashed, needs: &[Later], rest: &impl BorshSerialize) -> Later {
        if self.queue.waiting.len() == WAITING_MAX {
            self.catch_up();
        }
        let (level, start) = (needs.iter().map(|need| need.level).max().unwrap_or(0), self.queue.bytes.len());
        tag.write(needs.len(), rest, &mut self.queue.bytes);
        if self.queue.levels.len() <= level as usize {
            self.queue.levels.resize(level as usize + 1, None);
        }
        let previous = self.queue.levels[level as usize].replace(self.queue.waiting.len() as u32);
        let (number, end) = (self.known(Hash::ZERO).number, self.queue.bytes.len());
        let needs = [0, 1].map(|hole| needs.get(hole).map(|need| need.number));
        self.queue.waiting.push(Waiting { number, start, end, needs, previous });
        Later { number, level: level + 1 }
    }

    pub fn leaf(&mut self, path: &[u8], leaf: &impl BorshSerialize) -> Later {
        self.later(Hashed::Leaf, &[], &(leaf, Prefix::whole(path)))
    }

    pub fn branch(&mut self, prefix: Prefix, left: Later, right: Later) -> Later {
        self.later(Hashed::Branch, &[left, right], &prefix)
    }

    fn catch_up(&mut self) {
        const LANES: usize = 16;
        let Self { hashes, queue: Queue { bytes, waiting, levels } } = self;
        let mut longer = Vec::new();
        for last in levels.drain(..) {
            let (mut starts, mut numbers, mut count, mut next) = ([0; LANES], [0; LANES], 0, last);
            while let Some(each) = next.map(|index| &waiting[index as usize]) {
                next = each.previous;
                let message = &mut bytes[each.start..each.end];
                for (hole, need) in message[1..].as_chunks_mut().0.iter_mut().zip(each.needs) {
                    need.into_iter().for_each(|need| *hole = hashes[need as usize].0);
                }
                if message.len() == PADDED_BYTES {
                    (starts[count], numbers[count]) = (each.start, each.number);
                    count += 1;
                } else if waiting.len() >= WAITING_MANY && message.len() <= blake3::CHUNK_LEN {
                    longer.push(each);
                } else {
                    hashes[each.number as usize] = hash_one(message);
                }
                if count == LANES || next.is_none() {
                    let (mut lanes, count) = ([[0; 32]; LANES], std::mem::take(&mut count));
                    let messages = starts.map(|start| bytes[start..].first_chunk().expect("it was padded"));
                    // Four take no longer than two.
                    hash_many(
                        &messages[..if count > 1 { count.next_multiple_of(4) } else { count }],
                        &mut lanes,
                    );
                    (0..count).for_each(|lane| hashes[numbers[lane] as usize] = Hash(lanes[lane]));
                }
            }
            if !longer.is_empty() {
                let digests =
                    Digests::keyed(key_words(), longer.iter().map(|each| &bytes[each.start..each.end]));
                longer
                    .drain(..)
                    .zip(digests)
                    .for_each(|(each, digest)| hashes[each.number as usize] = digest);
            }
        }
        bytes.clear();
        waiting.clear();
    }

    pub fn get(&mut self, later: Later) -> Hash {
        if !self.queue.waiting.is_empty() {
            self.catch_up();
        }
        self.hashes[later.number as usize]
    }

    /// Forgets every hash, and numbers them from 0 again.
    pub fn clear(&mut self) {
        self.catch_up();
        self.hashes.clear();
    }

    /// Every hash, by its number.
    pub fn all(&mut self) -> &[Hash] {
        self.catch_up();
        &self.hashes
    }

    pub fn finish(mut self) -> Vec<Hash> {
        self.catch_up();
        std::mem::take(&mut self.hashes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The library does not promise to keep its way of hashing many, so this holds it to the published hash.
    #[test]
    fn hashing_many_gives_what_hashing_each_would() {
        for count in (0..40).chain([3 * WAITING_MAX]) {
            let (mut hasher, mut asked) = (Hasher::default(), Vec::<(Later, Hash)>::new());
            for number in 0..count {
                let rest = vec![number as u8; number * 7 % [150, 1100][number % 5 / 4]];
                asked.push(match (asked.get(number / 2), asked.get(number / 3)) {
                    (Some(a), Some(b)) if number % 4 > 0 => (
                        hasher.later(Hashed::Branch, &[a.0, b.0], &rest),
                        Hashed::Branch.hash(&(a.1, b.1, &rest)),
                    ),
                    _ => (hasher.later(Hashed::Row, &[], &rest), Hashed::Row.hash(&rest)),
                });
            }
            assert!(hasher.finish().into_iter().eq(asked.into_iter().map(|(_, hash)| hash)));
        }
    }
}
