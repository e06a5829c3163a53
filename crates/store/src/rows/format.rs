//! How a row is laid out on disk: in the trie's order, in little more than its key and value.

use std::cmp::Ordering;
use std::num::NonZeroU32;

use proofs::row::{Borrowed, BorrowedRow, Kept, Path};
use proofs::trie::{PATH_BYTES_MAX, start_of};
use proofs::{BrokerId, Folder, Hash, Height, Key, PeerId, Position, Value, Writer};

/// A path's first bytes nearly always settle the order, and the rest can be worked out from the key.
const START_BYTES: usize = 6;
/// The length of the key in one byte, and that of the record in three.
const LENGTHS_BYTES: usize = 4;
/// Set among the lengths if the record ends with a checksum. No record is long enough to need this bit.
const HAS_CHECKSUM: u32 = 1 << 31;

/// Mixed into the checksums of one SSTable's rows. It is random, so neither a page that is left from an older SSTable nor
/// a value that was made to look like a row passes for one of them.
pub type Salt = NonZeroU32;

fn checksum(salt: Salt, bytes: &[u8]) -> [u8; 4] {
    (crc_fast::crc32_iscsi(bytes) ^ salt.get()).to_le_bytes()
}

/// A path's first bytes, as a number that sorts as they do.
#[inline]
pub fn start(path: &[u8]) -> u64 {
    start_of(path) >> (8 * (8 - START_BYTES))
}

/// The start of a row's path, and its key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RowKey<'a>(pub u64, pub &'a [u8]);

impl RowKey<'_> {
    #[inline]
    pub fn is_before(self, path: &[u8]) -> bool {
        self.0.cmp(&start(path)).then_with(|| Path::of_bytes(self.1)[..].cmp(path)).is_lt()
    }
}

impl Ord for RowKey<'_> {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let (a, b) = (self.1, other.1);
        self.0.cmp(&other.0).then_with(|| match Key::split_bytes(a).0 == Key::split_bytes(b).0 {
            true => a.cmp(b),
            false => Path::of_bytes(a).cmp(&Path::of_bytes(b)),
        })
    }
}

impl PartialOrd for RowKey<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Works out keys' paths, hashing a folder only once for all of its keys in a row.
#[derive(Default)]
pub struct Paths {
    folder: Vec<u8>,
    path: Vec<u8>,
}

impl Paths {
    fn of(&mut self, key: &[u8]) -> &[u8] {
        let (folder, name) = Key::split_bytes(key);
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

/// The writer, the position and the value. The past follows. Postcard writes each number in as few bytes as it needs.
type Record<'a> = ((u32, u32), (u64, u32), Option<&'a [u8]>);

/// One row's bytes: the start of its path, two lengths, its key, its record and, in an SSTable that has a salt, a checksum.
#[derive(Clone, Copy)]
pub struct Line<'a> {
    pub place: RowKey<'a>,
    pub bytes: &'a [u8],
}

impl<'a> Line<'a> {
    const HEAD_BYTES: usize = START_BYTES + LENGTHS_BYTES;

    pub fn write(Borrowed { path, row, past }: Borrowed, bytes: &mut Vec<u8>) {
        bytes.extend_from_slice(&path[..START_BYTES]);
        let lengths = bytes.len()..bytes.len() + LENGTHS_BYTES;
        bytes.extend_from_slice(&[0; LENGTHS_BYTES]);
        bytes.extend_from_slice(row.key);
        let (writer, position) =
            ((row.writer.broker.0, row.writer.peer.0), (row.position.height.0, row.position.index));
        // The value is added whole, since postcard would take it a byte at a time.
        let (head, mut room) = ((writer, position, row.value.map(<[u8]>::len)), [0; 40]);
        bytes.extend_from_slice(postcard::to_slice(&head, &mut room).expect("six numbers fit"));
        bytes.extend_from_slice(row.value.unwrap_or_default());
        bytes.extend_from_slice(past);
        let record = bytes.len() - lengths.end - row.key.len();
        bytes[lengths].copy_from_slice(&((record << 8 | row.key.len()) as u32).to_le_bytes());
    }

    #[inline]
    fn lengths(bytes: &[u8]) -> Option<u32> {
        Some(u32::from_le_bytes(*bytes.get(START_BYTES..)?.first_chunk()?))
    }

    /// Its bytes before its checksum, and that checksum if it has one.
    #[inline]
    fn split(self) -> (&'a [u8], Option<&'a [u8; 4]>) {
        let has_checksum = Self::lengths(self.bytes).is_some_and(|lengths| lengths & HAS_CHECKSUM != 0);
        let split = self.bytes.split_last_chunk().filter(|_| has_checksum);
        split.map_or((self.bytes, None), |(plain, checksum)| (plain, Some(checksum)))
    }

    /// Adds it to an SSTable that has this `salt`, or none.
    pub fn copy(self, salt: Option<Salt>, bytes: &mut Vec<u8>) {
        let (at, (plain, _), key) = (bytes.len(), self.split(), self.place.1.len());
        let record = plain.len() - Self::HEAD_BYTES - key + salt.map_or(0, |_| size_of::<u32>());
        let lengths = (record << 8 | key) as u32 | salt.map_or(0, |_| HAS_CHECKSUM);
        bytes.extend_from_slice(plain);
        bytes[at + START_BYTES..at + Self::HEAD_BYTES].copy_from_slice(&lengths.to_le_bytes());
        if let Some(salt) = salt {
            bytes.extend_from_slice(&checksum(salt, &bytes[at..]));
        }
    }

    /// The one that `bytes` start with, if it is all there.
    #[inline]
    pub fn first(bytes: &'a [u8]) -> Option<Self> {
        let lengths = (Self::lengths(bytes)? & !HAS_CHECKSUM) as usize;
        let key = Self::HEAD_BYTES..Self::HEAD_BYTES + (lengths & 0xff);
        let bytes = bytes.get(..key.end + (lengths >> 8))?;
        Some(Self { place: RowKey(start(bytes), &bytes[key]), bytes })
    }

    /// Those that follow one another in `bytes`.
    pub fn all(mut bytes: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || Self::first(bytes).inspect(|line| bytes = &bytes[line.bytes.len()..]))
    }

    /// Those in damaged `bytes` that are as they were written with `salt`, in order, each with its offset.
    pub fn sound(bytes: &'a [u8], salt: Salt) -> impl Iterator<Item = (usize, Self)> {
        let (mut next, mut last) = (0, None);
        std::iter::from_fn(move || {
            let is_sound = |line: &Self| {
                let (plain, found) = line.split();
                found.is_some_and(|found| *found == checksum(salt, plain)) && last < Some(line.place)
            };
            let (at, line) =
                (next..bytes.len()).find_map(|at| Some((at, Self::first(&bytes[at..]).filter(is_sound)?)))?;
            (next, last) = (at + line.bytes.len(), Some(line.place));
            Some((at, line))
        })
    }

    /// All that looks like a row in damaged `bytes` that have no checksums. A line starts with a hash of its key's folder, which shows where
    /// lines begin again.
    pub fn scrape(mut bytes: &[u8]) -> Vec<Kept> {
        let (mut rows, mut paths) = (Vec::new(), Paths::default());
        while !bytes.is_empty() {
            let found = Line::first(bytes).and_then(|line| {
                let kept =
                    line.lend(&mut paths).filter(|lent| start(lent.path) == line.place.0)?.to_kept()?;
                kept.checked_past()?.is_well_formed(&kept.row.key).then_some((line.bytes.len(), kept))
            });
            bytes = &bytes[found.as_ref().map_or(1, |(len, _)| *len)..];
            rows.extend(found.map(|(_, kept)| kept));
        }
        rows
    }

    pub fn lend(self, paths: &'a mut Paths) -> Option<Borrowed<'a>> {
        let key = Some(self.place.1).filter(|key| key.len() <= Key::BYTES_MAX)?;
        let (((broker, peer), (height, index), value), past) =
            postcard::take_from_bytes::<Record>(self.split().0.get(Self::HEAD_BYTES + key.len()..)?).ok()?;
        let row = BorrowedRow {
            key,
            value,
            writer: Writer { broker: BrokerId(broker), peer: PeerId(peer) },
            position: Position { height: Height(height), index },
        };
        let path = paths.of(key);
        let fits = path.len() <= PATH_BYTES_MAX && value.is_none_or(|value| value.len() <= Value::BYTES_MAX);
        fits.then_some(Borrowed { path, row, past })
    }
}
