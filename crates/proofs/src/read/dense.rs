//! The dense form in which keepers send proofs of keys and of ranges, from protocol version 4 on.
//!
//! It decodes to the same proof as the plain form does, and that is checked in the same way. Only a keeper's answer may have it:
//! transactions and files have the plain form.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Chain, RUNS_MAX};
use crate::claims::{self, RowName};
use crate::codec::{List, invalid, take_room};
use crate::compact::{put, put_bytes, put_near, shared, take, take_bytes, take_near};
use crate::filter::Filter;
use crate::row::Row;
use crate::run::RunProof;
use crate::table::EntryProof;
use crate::trie::PartialTree;
use crate::version::EXTENDED;
use crate::{BrokerId, Hash, Height, Key, PeerId, Position, Protocol, Rule, Value, Writer};

// A row's first byte.
const HAS_VALUE: u8 = 1;
/// Its value is as long as the row before's, and only the bytes that differ follow, after a bit for each byte.
const IS_PATCH: u8 = 2;
/// Its key ends with its position, as the key of a holder's own claim does.
const IS_OWN: u8 = 4;
const HAS_SAME_WRITER: u8 = 8;
/// Enough for a claim. Longer values are sealed, and have little in common.
const PATCH_BYTES_MAX: usize = 64;

/// A proof's dense form, if it is to be sent in that or came in that.
#[derive(Clone, Debug, Default)]
pub(super) struct Dense(Option<Vec<u8>>);

/// How a proof travels is no part of what it says.
impl PartialEq for Dense {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for Dense {}

impl Dense {
    /// That of a proof with this `chain`. `rest` adds the rest.
    pub fn new(chain: &Chain, rest: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> Self {
        let mut bytes = Vec::with_capacity(2048 + 128 * chain.runs.len());
        put_chain(&mut bytes, chain).and_then(|()| rest(&mut bytes)).expect("a vector takes any bytes");
        Self(Some(bytes))
    }

    pub fn protocol(&self) -> Protocol {
        if self.0.is_some() { Rule::DenseProofs.since() } else { Protocol::default() }
    }

    /// A plain proof starts with its height, which is never the marker.
    pub fn send(&self, plain: &impl BorshSerialize, writer: &mut impl Write) -> io::Result<()> {
        match &self.0 {
            Some(bytes) => (EXTENDED, bytes).serialize(writer),
            None => plain.serialize(writer),
        }
    }

    /// Decodes a proof in either form. In the dense one, `rest` takes what follows the chain, and `dense` is where that form is kept.
    pub fn receive<T: BorshDeserialize>(
        reader: &mut impl Read,
        rest: impl FnOnce(Chain, &mut &[u8]) -> Option<T>,
        dense: impl FnOnce(&mut T) -> &mut Self,
    ) -> io::Result<Box<T>> {
        let first = <[u8; EXTENDED.len()]>::deserialize_reader(reader)?;
        if first != EXTENDED {
            return T::deserialize_reader(&mut first.chain(reader)).map(Box::new);
        }
        let bytes = Vec::<u8>::deserialize_reader(reader)?;
        // The proof has most of these bytes again.
        take_room(2 * bytes.len())?;
        let left = &mut &bytes[..];
        let proof = take_chain(left).and_then(|chain| rest(chain, left)).filter(|_| left.is_empty());
        let mut proof = Box::new(proof.ok_or_else(|| invalid("not a dense proof"))?);
        *dense(&mut proof) = Self(Some(bytes));
        Ok(proof)
    }
}

fn put_chain(bytes: &mut Vec<u8>, Chain { entry, base, runs }: &Chain) -> io::Result<()> {
    (entry, Some(base).filter(|base| **base != entry.entry.folded)).serialize(bytes)?;
    put(bytes, runs.len() as u64);
    let mut later = entry.height;
    for RunProof { height, filter, trie } in runs {
        put(bytes, std::mem::replace(&mut later, *height).0.wrapping_sub(height.0));
        let (root, len) = (trie.hidden_root(), filter.bytes().len() as u64);
        put(bytes, len << 2 | u64::from(filter.is_paged()) << 1 | u64::from(root.is_some()));
        bytes.extend_from_slice(filter.bytes());
        match root {
            Some(root) => bytes.extend_from_slice(&root.0),
            None => put_bytes(bytes, trie.nodes()),
        }
    }
    Ok(())
}

fn take_chain(bytes: &mut &[u8]) -> Option<Chain> {
    let (entry, base) = <(EntryProof, Option<_>)>::deserialize(bytes).ok()?;
    let count = take(bytes).filter(|count| *count <= RUNS_MAX.min(bytes.len()))?;
    take_room(count * size_of::<RunProof>()).ok()?;
    let (mut runs, mut height) = (Vec::with_capacity(count), entry.height);
    for _ in 0..count {
        height = Height(height.0.wrapping_sub(take(bytes)?));
        let kind: usize = take(bytes)?;
        let filter = Filter::new(bytes.split_off(..kind >> 2)?, kind & 2 != 0)?;
        let trie = match kind & 1 {
            0 => PartialTree::of(take_bytes(bytes)?),
            _ => PartialTree::hidden(&Hash::deserialize(bytes).ok()?),
        };
        runs.push(RunProof { height, filter, trie });
    }
    Some(Chain { base: base.unwrap_or(entry.entry.folded), entry, runs: List::new(runs).ok()? })
}

/// Each of `rows` is given by how it differs from the one before. The first is probably of about this `height`.
pub(super) fn put_rows(bytes: &mut Vec<u8>, rows: &[Row], mut height: Height) {
    put(bytes, rows.len() as u64);
    let (mut last_key, mut last_value, mut last_writer) = (&[][..], &[][..], Writer::default());
    for row in rows {
        let (key, value) = (row.key.as_str().as_bytes(), row.value.as_ref().map(Value::as_bytes));
        let Row { writer, position: Position { height: written, index }, .. } = *row;
        let own =
            RowName::split_own(key).filter(|(_, at)| (at.height, at.index, at.row) == (written, index, 0));
        let is_patch = value.is_some_and(|it| it.len() == last_value.len() && it.len() <= PATCH_BYTES_MAX);
        let flags = [
            (value.is_some(), HAS_VALUE),
            (is_patch, IS_PATCH),
            (own.is_some(), IS_OWN),
            (writer == last_writer, HAS_SAME_WRITER),
        ];
        bytes.push(flags.into_iter().filter(|(is_set, _)| *is_set).map(|(_, flag)| flag).sum());
        if writer != last_writer {
            put(bytes, writer.broker.0.into());
            put(bytes, writer.peer.0.into());
        }
        put_near(bytes, height.0, written.0);
        put(bytes, index.into());
        let stem = own.map_or(key, |(stem, _)| stem);
        let same = shared(stem, last_key);
        bytes.push(same as u8);
        put_bytes(bytes, &stem[same..]);
        own.into_iter().for_each(|(_, at)| put(bytes, at.generation.into()));
        match value {
            Some(value) if is_patch => {
                for (new, old) in value.chunks(8).zip(last_value.chunks(8)) {
                    let mask = bytes.len();
                    bytes.push(0);
                    for (nth, (new, _)) in
                        new.iter().zip(old).enumerate().filter(|(_, (new, old))| new != old)
                    {
                        bytes[mask] |= 1 << nth;
                        bytes.push(*new);
                    }
                }
            }
            Some(value) => put_bytes(bytes, value),
            None => {}
        }
        (last_key, last_value, last_writer, height) = (key, value.unwrap_or_default(), writer, written);
    }
}

pub(super) fn take_rows<const MAX: usize>(bytes: &mut &[u8], mut height: Height) -> Option<List<Row, MAX>> {
    let count = take(bytes).filter(|count| *count <= MAX.min(bytes.len()))?;
    take_room(count * size_of::<Row>()).ok()?;
    let (mut rows, mut key, mut writer) =
        (Vec::<Row>::with_capacity(count), Vec::with_capacity(128), Writer::default());
    for _ in 0..count {
        let flags = *bytes.split_off_first()?;
        if flags & HAS_SAME_WRITER == 0 {
            writer = Writer { broker: BrokerId(take(bytes)?), peer: PeerId(take(bytes)?) };
        }
        height = Height(take_near(bytes, height.0)?);
        let index = take(bytes)?;
        key.truncate((*bytes.split_off_first()?).into());
        key.extend_from_slice(take_bytes(bytes).filter(|rest| rest.len() <= Key::BYTES_MAX)?);
        if flags & IS_OWN != 0 {
            RowName::end_own(&mut key, claims::Position { generation: take(bytes)?, height, index, row: 0 });
        }
        let value = if flags & IS_PATCH != 0 {
            let last = rows.last().and_then(|last| last.value.as_ref()).map_or(&[][..], Value::as_bytes);
            let mut value = Some(last).filter(|last| last.len() <= PATCH_BYTES_MAX)?.to_vec();
            for eight in value.chunks_mut(8) {
                let mask = *bytes.split_off_first()?;
                for (_, byte) in eight.iter_mut().enumerate().filter(|(nth, _)| mask >> nth & 1 == 1) {
                    *byte = *bytes.split_off_first()?;
                }
            }
            take_room(value.len()).ok()?;
            Some(value)
        } else if flags & HAS_VALUE != 0 {
            Some(take_bytes(bytes)?.to_vec())
        } else {
            None
        };
        take_room(key.len()).ok()?;
        let (key, value) =
            (Key::new(str::from_utf8(&key).ok()?).ok()?, value.map(Value::new).transpose().ok()?);
        rows.push(Row { key, value, writer, position: Position { height, index } });
    }
    List::new(rows).ok()
}
