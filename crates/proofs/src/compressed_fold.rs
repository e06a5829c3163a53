//! A fold as it travels: compressed once by its keeper, and passed on by its carrier as it came.
//!
//! A fold's runs repeat folders' hashes and the starts of names, which LZ4 removes. From protocol version 4 on it has a dense
//! form instead, which also leaves out most of its branches.

use std::io::{self, Read, Write};
use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{decode, encode, encoded_len, invalid, take_room};
use crate::fold::Fold;
use crate::{Protocol, Rule};

/// No fold expands by more than this, so a decoder allocates in proportion to the bytes that it was given.
const RATIO_MAX: usize = 4;
/// Stands in place of the plain length before a dense form. No fold is so long.
const DENSE: u32 = u32::MAX;

#[derive(Clone, Debug)]
pub struct CompressedFold {
    fold: Fold,
    plain_len: u32,
    is_dense: bool,
    /// Unless it is the dense form, an LZ4 block if it is shorter than `plain_len`, and otherwise the fold's encoding.
    bytes: Vec<u8>,
}

fn may_compress(plain_len: usize, len: usize) -> bool {
    len < plain_len && plain_len <= Fold::BYTES_MAX.min(RATIO_MAX * len)
}

impl CompressedFold {
    /// The shortest form that a log which runs `protocol` has for `fold`.
    pub fn under(protocol: Protocol, fold: Fold) -> Self {
        let plain_len = encoded_len(&fold);
        let dense = protocol.has(Rule::DenseFolds).then(|| fold.to_dense()).flatten();
        match dense.filter(|bytes| may_compress(plain_len, bytes.len())) {
            Some(bytes) => Self { fold, plain_len: plain_len as u32, is_dense: true, bytes },
            None => fold.into(),
        }
    }

    /// The oldest protocol version whose programs can decode it.
    pub fn protocol(&self) -> Protocol {
        if self.is_dense { Rule::DenseFolds.since() } else { Protocol::default() }
    }

    /// The length of the fold's own encoding, which the work of checking it follows.
    pub fn plain_len(&self) -> usize {
        self.plain_len as usize
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        self.plain_len() + self.bytes.len()
    }
}

/// The form that every protocol version has.
impl From<Fold> for CompressedFold {
    fn from(fold: Fold) -> Self {
        let plain = encode(&fold);
        let (plain_len, mut compressed) = (plain.len(), lz4_flex::block::compress(&plain));
        compressed.shrink_to_fit();
        let bytes = if may_compress(plain_len, compressed.len()) { compressed } else { plain };
        Self { fold, plain_len: plain_len as u32, is_dense: false, bytes }
    }
}

impl Deref for CompressedFold {
    type Target = Fold;

    fn deref(&self) -> &Fold {
        &self.fold
    }
}

impl BorshSerialize for CompressedFold {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (if self.is_dense { DENSE } else { self.plain_len }, &self.bytes).serialize(writer)
    }
}

impl BorshDeserialize for CompressedFold {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        const MISSHAPEN: &str = "a fold is padded, or expands too much";
        let (plain_len, bytes) = <(u32, Vec<u8>)>::deserialize_reader(reader)?;
        if plain_len == DENSE {
            let fold = Fold::from_dense(&bytes).ok_or_else(|| invalid("not a dense fold"))?;
            let len = Some(encoded_len(&fold)).filter(|len| may_compress(*len, bytes.len()));
            let len = len.ok_or_else(|| invalid(MISSHAPEN))?;
            return take_room(len + bytes.len()).map(|()| Self {
                fold,
                plain_len: len as u32,
                is_dense: true,
                bytes,
            });
        }
        let (len, is_plain) = (plain_len as usize, plain_len as usize == bytes.len());
        if !is_plain && !may_compress(len, bytes.len()) {
            return Err(invalid(MISSHAPEN));
        }
        take_room(len + bytes.len())?;
        let fold = if is_plain {
            decode(&bytes)
        } else {
            let mut plain = vec![0; len];
            let filled = lz4_flex::block::decompress_into(&bytes, &mut plain).map_err(invalid)?;
            if filled < len {
                return Err(invalid("a fold is shorter than it says"));
            }
            decode(&plain)
        };
        Ok(Self { fold: fold.map_err(invalid)?, plain_len, is_dense: false, bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::row::Row;
    use crate::run::{Link, Run};
    use crate::tree::Tree;
    use crate::{Height, Position, Shard};

    /// A fold of 100 runs, each of which writes one key of a folder. Unless they `differ`, all write the same row.
    fn fold(differ: bool) -> Fold {
        let run = |height: u64| {
            let number = if differ { height } else { 0 };
            let key = format!("dock/door-1-at-{number:04}").parse().unwrap();
            let position = Position { height: Height(number), index: 0 };
            Run::new(
                Shard(0),
                Height(height),
                vec![Row { key, value: None, writer: Default::default(), position }],
            )
        };
        let runs = Vec::from_iter((1..=100).map(run));
        Fold::prove(Shard(0), Link::default(), &runs, &Tree::default(), &BTreeMap::new()).unwrap()
    }

    #[test]
    fn a_fold_arrives_whole_and_is_sent_plain_if_it_would_expand_too_much() {
        for differ in [true, false] {
            let sent = encode(&CompressedFold::from(fold(differ)));
            let received: CompressedFold = decode(&sent).unwrap();
            assert_eq!((&*received, encode(&received)), (&fold(differ), sent.clone()));
            assert_eq!(sent.len() < received.plain_len() * 2 / 3, differ);
        }
    }

    #[test]
    fn a_fold_that_is_padded_or_expands_too_much_or_misstates_its_length_is_refused() {
        let is_taken =
            |len: usize, bytes: &[u8]| decode::<CompressedFold>(&encode(&(len as u32, bytes))).is_ok();
        let [plain, repetitive] = [true, false].map(|differ| encode(&fold(differ)));
        let compressed = lz4_flex::block::compress(&plain);
        assert!(is_taken(plain.len(), &compressed) && is_taken(plain.len(), &plain));
        assert!(!is_taken(plain.len() - 1, &compressed) && !is_taken(plain.len() + 1, &compressed));
        assert!(!is_taken(plain.len(), &[&plain[..], &[0]].concat()));
        assert!(!is_taken(repetitive.len(), &lz4_flex::block::compress(&repetitive)));
    }
}
