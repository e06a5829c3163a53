//! BLAKE3 of many short messages at once, one in each lane of the processor's vectors.
//!
//! The library hashes many at once only if they are of one length, in whole blocks. That suits the trie's nodes, which
//! are padded, but not ids, keys and folders. The digests here are the library's, and a test holds them to that.

use blake3::platform::Platform;
use blake3::{CHUNK_LEN, IncrementCounter};
use multiversion::multiversion;

use crate::Hash;
use crate::key::Placement;

const LANES: usize = 16;
const BLOCK_BYTES: usize = blake3::BLOCK_LEN;
/// A longer message is a tree of chunks, which is left to the library.
const BLOCKS_MAX: usize = CHUNK_LEN / BLOCK_BYTES;

// The constants of the BLAKE3 specification, section 2.2.
const IV: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
const CHUNK_START: u32 = 1;
const CHUNK_END: u32 = 2;
const PARENT: u32 = 4;
const ROOT: u32 = 8;
const KEYED_HASH: u32 = 16;

/// The same word of every lane.
type Words = [u32; LANES];

/// Where a chunk lies in its message, and the key if that is hashed with one.
#[derive(Clone, Copy)]
struct Chunk {
    number: u32,
    is_root: bool,
    key: Option<[u32; 8]>,
}

const WHOLE: Chunk = Chunk { number: 0, is_root: true, key: None };

/// Takes messages one by one, and gives all of their digests at the end.
#[derive(Default)]
pub struct Digests {
    key: Option<[u32; 8]>,
    hashes: Vec<Hash>,
    /// Messages wait with others that have as many blocks.
    groups: [Group; BLOCKS_MAX],
    /// Room for one group's blocks, word by word.
    words: Vec<[Words; 16]>,
    /// The folders that have one, by their place in `hashes`.
    placements: Vec<(usize, Placement)>,
}

#[derive(Default)]
struct Group {
    /// The messages, one after another, each padded to whole blocks.
    bytes: Vec<u8>,
    /// How many bytes each message has in its last block.
    last_lens: Words,
    /// Where each message's digest goes.
    places: [u32; LANES],
    count: usize,
}

impl Digests {
    /// What [`blake3::keyed_hash`] would give for each of `messages`, none of which may be longer than a chunk.
    pub(crate) fn keyed<'a>(key: [u32; 8], messages: impl Iterator<Item = &'a [u8]>) -> Vec<Hash> {
        let mut digests = Self { key: Some(key), ..Self::default() };
        for message in messages {
            assert!(message.len() <= CHUNK_LEN, "a keyed message is one chunk");
            digests.push_message(&[], &[message]);
        }
        digests.finish()
    }

    /// Asks for what [`Hash::of_bytes`] would give.
    #[inline(always)]
    pub fn push(&mut self, purpose: &'static str, pieces: &[&[u8]]) {
        self.push_message(&[&[purpose.len() as u8], purpose.as_bytes()], pieces);
    }

    /// Asks for what [`crate::Folder::hash_of`] would give.
    pub fn push_folder(&mut self, folder: &[u8]) {
        self.placements.extend(Placement::of(folder).map(|placement| (self.hashes.len(), placement)));
        self.push_message(&[], &[folder]);
    }

    #[inline(always)]
    fn push_message(&mut self, front: &[&[u8]], pieces: &[&[u8]]) {
        let len: usize = front.iter().chain(pieces).map(|piece| piece.len()).sum();
        let earlier = len.saturating_sub(1) / BLOCK_BYTES;
        let Some(group) = self.groups.get_mut(earlier) else {
            return self.hashes.push(Hash::of_bulk(&[front, pieces].concat().concat()));
        };
        let lane = group.count % LANES;
        group.last_lens[lane] = (len - earlier * BLOCK_BYTES) as u32;
        group.places[lane] = self.hashes.len() as u32;
        front.iter().chain(pieces).for_each(|piece| group.bytes.extend_from_slice(piece));
        group.bytes.extend_from_slice(&[0; BLOCK_BYTES]);
        group.count += 1;
        group.bytes.truncate(group.count * (earlier + 1) * BLOCK_BYTES);
        self.hashes.push(Hash::ZERO);
        if group.count == LANES {
            group.empty_into(Chunk { key: self.key, ..WHOLE }, &mut self.words, &mut self.hashes);
        }
    }

    /// The digests, in the order that they were asked for.
    pub fn finish(mut self) -> Vec<Hash> {
        for group in self.groups.iter_mut().filter(|group| group.count > 0) {
            group.empty_into(Chunk { key: self.key, ..WHOLE }, &mut self.words, &mut self.hashes);
        }
        self.placements.iter().for_each(|(place, placement)| placement.apply(&mut self.hashes[*place]));
        self.hashes
    }
}

impl Group {
    /// Messages are spread over the lanes only now. To read a word that has just been copied would stall the processor.
    fn empty_into(&mut self, chunk: Chunk, words: &mut Vec<[Words; 16]>, hashes: &mut [Hash]) {
        let blocks = self.bytes.len() / BLOCK_BYTES / self.count;
        words.resize(blocks.max(words.len()), Default::default());
        for (lane, message) in (0..LANES).zip(self.bytes.as_chunks::<BLOCK_BYTES>().0.chunks(blocks)) {
            for (block, bytes) in words.iter_mut().zip(message) {
                for (words, word) in block.iter_mut().zip(bytes.as_chunks().0) {
                    words[lane] = u32::from_le_bytes(*word);
                }
            }
        }
        self.bytes.clear();
        let digests = hash_widely(&words[..blocks], &self.last_lens, chunk);
        for (lane, place) in self.places.iter().enumerate().take(std::mem::take(&mut self.count)) {
            for (bytes, words) in hashes[*place as usize].0.as_chunks_mut().0.iter_mut().zip(&digests) {
                *bytes = words[lane].to_le_bytes();
            }
        }
    }
}

fn root_flag(is_root: bool) -> u32 {
    if is_root { ROOT } else { 0 }
}

/// The chaining values of one chunk of several messages of the same length. The library puts one message's chunks in
/// its lanes, which leaves most of them empty unless the message has 16 KiB.
pub(crate) struct Column(Vec<[u8; 32]>);

impl Column {
    /// `chunks` has chunk `number` of each message, and each message has `count` chunks.
    pub fn of(chunks: &[&[u8]], number: usize, count: usize) -> Self {
        let chunk = Chunk { number: number as u32, is_root: count == 1, key: None };
        let whole = chunks.iter().map(|bytes| <&[u8; CHUNK_LEN]>::try_from(*bytes));
        match whole.collect::<Result<Vec<_>, _>>() {
            Ok(whole) => {
                Self::compressed(&whole, number, [0, CHUNK_START, CHUNK_END | root_flag(chunk.is_root)])
            }
            Err(_) => Self::of_partial(chunks, chunk),
        }
    }

    fn of_partial(chunks: &[&[u8]], chunk: Chunk) -> Self {
        let (mut group, mut words) = (Group::default(), Vec::new());
        let (len, mut hashes) = (chunks[0].len(), vec![Hash::ZERO; chunks.len()]);
        let padded = len.max(1).next_multiple_of(BLOCK_BYTES);
        group.last_lens = [(len + BLOCK_BYTES - padded) as u32; LANES];
        group.places = std::array::from_fn(|lane| lane as u32);
        for (chunks, hashes) in chunks.chunks(LANES).zip(hashes.chunks_mut(LANES)) {
            for bytes in chunks {
                group.count += 1;
                group.bytes.extend_from_slice(bytes);
                group.bytes.resize(group.count * padded, 0);
            }
            group.empty_into(chunk, &mut words, hashes);
        }
        Self(hashes.into_iter().map(|hash| hash.0).collect())
    }

    /// `flags` are those of every block, of the first and of the last.
    fn compressed<const LEN: usize>(inputs: &[&[u8; LEN]], number: usize, flags: [u32; 3]) -> Self {
        let ([all, start, end], mut values) = (flags.map(|flags| flags as u8), vec![[0; 32]; inputs.len()]);
        let out = values.as_flattened_mut();
        Platform::detect().hash_many(inputs, &IV, number as u64, IncrementCounter::No, all, start, end, out);
        Self(values)
    }

    /// Each message's [`Hash::of_bulk`], from all of their columns in order.
    pub fn digests(columns: &[Self]) -> Vec<Hash> {
        Self::merged(columns, true).0.into_iter().map(Hash).collect()
    }

    fn merged(columns: &[Self], is_root: bool) -> Self {
        if let [only] = columns {
            return Self(only.0.clone());
        }
        let (left, right) = columns.split_at(columns.len().next_power_of_two() / 2);
        let [left, right] = [left, right].map(|half| Self::merged(half, false).0);
        let pairs = Vec::from_iter(left.into_iter().zip(right).flat_map(<[_; 2]>::from));
        let parents = Vec::from_iter(pairs.as_flattened().as_chunks::<BLOCK_BYTES>().0);
        Self::compressed(&parents, 0, [PARENT | root_flag(is_root), 0, 0])
    }
}

/// [`hash`], compiled for the widest vectors that the processor turns out to have.
#[multiversion(targets("x86_64+avx2+avx512f+avx512vl", "x86_64+avx2"))]
fn hash_widely(blocks: &[[Words; 16]], last_lens: &Words, chunk: Chunk) -> [Words; 8] {
    hash(blocks, last_lens, chunk)
}

/// The loop over lanes has no branch, so the compiler turns each of its operations into one on a vector.
#[inline(always)]
fn hash(blocks: &[[Words; 16]], last_lens: &Words, chunk: Chunk) -> [Words; 8] {
    let mut chains = chunk.key.unwrap_or(IV).map(|word| [word; LANES]);
    for (index, block) in blocks.iter().enumerate() {
        let (lens, flags) = match index + 1 == blocks.len() {
            true => (*last_lens, CHUNK_END | root_flag(chunk.is_root)),
            false => ([BLOCK_BYTES as u32; LANES], 0),
        };
        let flags = if index == 0 { flags | CHUNK_START } else { flags };
        let flags = if chunk.key.is_some() { flags | KEYED_HASH } else { flags };
        for lane in 0..LANES {
            let mut state =
                [0, 0, 0, 0, 0, 0, 0, 0, IV[0], IV[1], IV[2], IV[3], chunk.number, 0, lens[lane], flags];
            let mut message = [0; 16];
            for word in 0..8 {
                state[word] = chains[word][lane];
                (message[word], message[word + 8]) = (block[word][lane], block[word + 8][lane]);
            }
            // Seven rounds, written out because the compiler would leave them a loop and the lanes apart.
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            round(&mut state, &mut message);
            for word in 0..8 {
                chains[word][lane] = state[word] ^ state[word + 8];
            }
        }
    }
    chains
}

#[inline(always)]
fn round(state: &mut [u32; 16], message: &mut [u32; 16]) {
    let words = *message;
    mix(state, [0, 4, 8, 12], [words[0], words[1]]);
    mix(state, [1, 5, 9, 13], [words[2], words[3]]);
    mix(state, [2, 6, 10, 14], [words[4], words[5]]);
    mix(state, [3, 7, 11, 15], [words[6], words[7]]);
    mix(state, [0, 5, 10, 15], [words[8], words[9]]);
    mix(state, [1, 6, 11, 12], [words[10], words[11]]);
    mix(state, [2, 7, 8, 13], [words[12], words[13]]);
    mix(state, [3, 4, 9, 14], [words[14], words[15]]);
    for word in 0..16 {
        message[word] = words[PERMUTATION[word]];
    }
}

#[inline(always)]
fn mix(state: &mut [u32; 16], [a, b, c, d]: [usize; 4], words: [u32; 2]) {
    for (word, first, second) in [(words[0], 16, 12), (words[1], 8, 7)] {
        state[a] = state[a].wrapping_add(word).wrapping_add(state[b]);
        state[d] = (state[d] ^ state[a]).rotate_right(first);
        state[c] = state[c].wrapping_add(state[d]);
        state[b] = (state[b] ^ state[c]).rotate_right(second);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Folder;

    #[test]
    fn every_length_gets_the_librarys_digest_in_any_company() {
        let bytes = Vec::from_iter((0..2200u32).map(|place| Hash::of("byte", &place).0[0]));
        for (count, stride) in [(0, 1), (1, 1), (17, 1), (1100, 1), (1100, 37)] {
            let (mut digests, mut expected) = (Digests::default(), Vec::new());
            for number in 0..count {
                let message = &bytes[number..][..number * stride % 1100];
                let (first, second) = message.split_at(message.len() / 3);
                digests.push("test", &[first, second]);
                digests.push_folder(message);
                expected.extend([Hash::of_bytes("test", &[message]), Folder::hash_of(message)]);
            }
            assert_eq!(digests.finish(), expected);
        }
    }

    #[test]
    fn the_portable_code_agrees_with_the_widest() {
        let words = |seed: usize| std::array::from_fn(|lane| Hash::of("word", &(seed, lane)).number() as u32);
        let block = |block: usize| std::array::from_fn(|word| words(block * 16 + word));
        let (blocks, lens) = (Vec::from_iter((0..BLOCKS_MAX).map(block)), words(0).map(|word| word % 65));
        for count in 1..=BLOCKS_MAX {
            assert_eq!(hash(&blocks[..count], &lens, WHOLE), hash_widely(&blocks[..count], &lens, WHOLE));
        }
    }

    #[test]
    fn columns_give_the_librarys_digests_for_every_last_chunk_and_every_shape_of_tree() {
        let mut bytes = vec![0; 200 * CHUNK_LEN];
        blake3::Hasher::new().finalize_xof().fill(&mut bytes);
        let shapes = (3..190).flat_map(|chunks| [chunks * CHUNK_LEN, chunks * (CHUNK_LEN + 1)]);
        for len in (1..=2 * CHUNK_LEN + 1).chain(shapes) {
            let (messages, count) = (bytes.windows(len).take(1 + len % (LANES + 3)), len.div_ceil(CHUNK_LEN));
            let column = |number| {
                let chunks = messages.clone().filter_map(|message| message.chunks(CHUNK_LEN).nth(number));
                Column::of(&Vec::from_iter(chunks), number, count)
            };
            let digests = Column::digests(&Vec::from_iter((0..count).map(column)));
            assert_eq!(digests, Vec::from_iter(messages.map(Hash::of_bulk)), "{len} bytes");
        }
    }
}
