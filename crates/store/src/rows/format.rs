//! How a row is laid out in redb: in the trie's order, in little more than its key and value.

use std::cmp::Ordering;

use proofs::codec::List;
use proofs::row::{Kept, Past, Path, Row};
use proofs::{BrokerId, Hash, Height, Key, PeerId, Position, Value, Writer};

/// A path's first bytes nearly always settle the order, and the rest can be worked out from the key.
const START_BYTES: usize = 6;

/// The start of a path, and then the key. To seek, it is the start of a path, a zero and the rest of that path.
#[derive(Debug)]
pub struct Place;

pub fn place(kept: &Kept) -> Vec<u8> {
    [&kept.path[..START_BYTES], kept.row.key.as_str().as_bytes()].concat()
}

/// Sorts with `path`, which need not be any key's.
pub fn seek(path: &[u8]) -> Vec<u8> {
    let (start, rest) = path.split_at(path.len().min(START_BYTES));
    [start, &[0; START_BYTES + 1][start.len()..], rest].concat()
}

/// Whether the start of `place` is enough to show that it lies beyond `path`.
pub fn is_past(place: &[u8], path: &[u8]) -> bool {
    place.get(..START_BYTES).is_some_and(|start| start > path)
}

fn key(bytes: &[u8]) -> Option<Key> {
    Key::new(str::from_utf8(bytes).ok()?).ok()
}

fn folder(key: &[u8]) -> Option<&[u8]> {
    key.iter().rposition(|byte| *byte == b'/').filter(|_| key[0] != 0).map(|slash| &key[..slash])
}

fn rest_of_path(after_start: &[u8]) -> Vec<u8> {
    match after_start {
        [0, rest @ ..] => rest.to_vec(),
        _ => key(after_start).map(|key| Path::of(&key)[START_BYTES..].to_vec()).unwrap_or_default(),
    }
}

impl redb::Key for Place {
    fn compare(a: &[u8], b: &[u8]) -> Ordering {
        let (Some((a_start, a)), Some((b_start, b))) =
            (a.split_first_chunk::<START_BYTES>(), b.split_first_chunk::<START_BYTES>())
        else {
            return a.cmp(b);
        };
        a_start.cmp(b_start).then_with(|| match folder(a) {
            Some(shared) if folder(b) == Some(shared) => a.cmp(b),
            _ => rest_of_path(a).cmp(&rest_of_path(b)),
        })
    }
}

impl redb::Value for Place {
    type SelfType<'a> = &'a [u8];
    type AsBytes<'a> = &'a [u8];

    fn fixed_width() -> Option<usize> {
        None
    }

    fn from_bytes<'a>(bytes: &'a [u8]) -> &'a [u8]
    where
        Self: 'a,
    {
        bytes
    }

    fn as_bytes<'a, 'b: 'a>(bytes: &'a &'b [u8]) -> &'a [u8] {
        bytes
    }

    fn type_name() -> redb::TypeName {
        redb::TypeName::new("harborline place 1")
    }
}

/// The writer, the position, the value, and the past: its chain, what it has forgotten and its heights.
/// Postcard writes each number in as few bytes as it needs.
type Record<'a> = ((u32, u32), (u64, u32), Option<&'a [u8]>, Option<([u8; 32], Option<[u8; 32]>, Vec<u64>)>);

pub fn record(Kept { row, past, .. }: &Kept) -> Vec<u8> {
    let past = past.as_deref().map(|(past, chain)| {
        (chain.0, past.forgotten.map(|hash| hash.0), past.heights.iter().map(|height| height.0).collect())
    });
    let (writer, position) =
        ((row.writer.broker.0, row.writer.peer.0), (row.position.height.0, row.position.index));
    let record: Record = (writer, position, row.value.as_ref().map(Value::as_bytes), past);
    postcard::to_extend(&record, Vec::with_capacity(row.bytes())).expect("a vector takes any bytes")
}

pub fn kept(place: &[u8], record: &[u8]) -> Option<Kept> {
    let ((broker, peer), (height, index), value, past): Record = postcard::from_bytes(record).ok()?;
    let row = Row {
        key: key(place.get(START_BYTES..)?)?,
        value: value.map(|value| Value::new(value.to_vec())).transpose().ok()?,
        writer: Writer { broker: BrokerId(broker), peer: PeerId(peer) },
        position: Position { height: Height(height), index },
    };
    let past = past.map(|(chain, forgotten, heights)| {
        let heights = List::first_of(heights.into_iter().map(Height));
        Box::new((Past { forgotten: forgotten.map(Hash), heights }, Hash(chain)))
    });
    Some(Kept { path: Path::of(&row.key), row, past })
}
