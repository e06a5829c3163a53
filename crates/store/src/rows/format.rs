//! How a row is laid out in redb: in the trie's order, in little more than its key and value.

use std::cmp::Ordering;

use proofs::lent::{Lent, LentRow};
use proofs::trie::{PATH_BYTES_MAX, start_of};
use proofs::{BrokerId, Folder, Hash, Height, Key, PeerId, Position, Value, Writer};

/// A path's first bytes nearly always settle the order, and the rest can be worked out from the key.
const START_BYTES: usize = 6;

/// The start of a path, and then the key. To seek, it is the start of a path, a zero and the rest of that path.
#[derive(Debug)]
pub struct Place;

pub fn place(lent: Lent) -> Vec<u8> {
    [&lent.path[..START_BYTES], lent.row.key].concat()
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

/// A key's folder and its name.
fn split(key: &[u8]) -> (&[u8], &[u8]) {
    key.split_at(key.iter().rposition(|byte| *byte == b'/').map_or(0, |slash| slash + 1))
}

/// Works out keys' paths, hashing a folder only once for all of its keys in a row.
#[derive(Default)]
pub struct Paths {
    folder: Vec<u8>,
    path: Vec<u8>,
}

impl Paths {
    fn of(&mut self, key: &[u8]) -> &[u8] {
        let (folder, name) = split(key);
        if self.path.is_empty() || self.folder != folder {
            folder.clone_into(&mut self.folder);
            self.path.clear();
            self.path.reserve(PATH_BYTES_MAX);
            self.path.extend_from_slice(&Folder::hash_of(folder).0);
        }
        self.path.truncate(size_of::<Hash>());
        self.path.extend_from_slice(name);
        self.path.push(0);
        &self.path
    }
}

fn rest_of_path<'a>(after_start: &'a [u8], paths: &'a mut Paths) -> &'a [u8] {
    match after_start {
        [0, rest @ ..] => rest,
        key => &paths.of(key)[START_BYTES..],
    }
}

impl redb::Key for Place {
    fn compare(a: &[u8], b: &[u8]) -> Ordering {
        let (Some((a_start, a)), Some((b_start, b))) =
            (a.split_first_chunk::<START_BYTES>(), b.split_first_chunk::<START_BYTES>())
        else {
            return a.cmp(b);
        };
        start_of(a_start).cmp(&start_of(b_start)).then_with(|| {
            if a.first() != Some(&0) && b.first() != Some(&0) && split(a).0 == split(b).0 {
                return a.cmp(b);
            }
            rest_of_path(a, &mut Paths::default()).cmp(rest_of_path(b, &mut Paths::default()))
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

/// The writer, the position and the value. The past follows. Postcard writes each number in as few bytes as it needs.
type Record<'a> = ((u32, u32), (u64, u32), Option<&'a [u8]>);

pub fn record(Lent { row, past, .. }: Lent) -> Vec<u8> {
    let (writer, position) =
        ((row.writer.broker.0, row.writer.peer.0), (row.position.height.0, row.position.index));
    // The value is added whole, since postcard would take it a byte at a time.
    let head = (writer, position, row.value.map(<[u8]>::len));
    let record = postcard::to_extend(&head, Vec::with_capacity(row.bytes() + past.len()));
    let mut record = record.expect("a vector takes any bytes");
    record.extend_from_slice(row.value.unwrap_or_default());
    record.extend_from_slice(past);
    record
}

pub fn lent<'a>(place: &'a [u8], record: &'a [u8], paths: &'a mut Paths) -> Option<Lent<'a>> {
    let (((broker, peer), (height, index), value), past) =
        postcard::take_from_bytes::<Record>(record).ok()?;
    let key = place.get(START_BYTES..).filter(|key| key.len() <= Key::BYTES_MAX)?;
    let row = LentRow {
        key,
        value,
        writer: Writer { broker: BrokerId(broker), peer: PeerId(peer) },
        position: Position { height: Height(height), index },
    };
    let path = paths.of(key);
    let fits = path.len() <= PATH_BYTES_MAX && value.is_none_or(|value| value.len() <= Value::BYTES_MAX);
    fits.then_some(Lent { path, row, past })
}
