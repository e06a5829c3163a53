//! SSTables: some of a shard's rows, in order, in one extent, with enough in memory to find any of them in one read.

use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use borsh::BorshSerialize;
use proofs::trie::Span;

use super::format::{Line, RowKey, Salt, start};
use super::space::{Extent, Space, damage};

/// An SSTable ends with the row that takes it past this, or sooner.
const SSTABLE_BYTES: usize = 128 << 10;
/// Memory notes one row in about this many bytes, and a read takes all that lie between two notes.
const BLOCK_BYTES: u32 = 1536;
/// Those who want a whole span often stop early.
const READ_BLOCKS_MAX: usize = 8;

/// Cheap to clone, and never empty.
#[derive(Clone)]
pub struct SsTable {
    /// The starts of its first and last rows, so that a search among SSTables seldom has to look inside one.
    starts: [u64; 2],
    inner: Arc<Inner>,
}

struct Inner {
    extent: Arc<Extent>,
    keys: [Box<[u8]>; 2],
    /// The start of each block's first row, and where that lies.
    blocks: Box<[u64]>,
    offsets: Box<[u32]>,
    /// The extent's salt, if the extent is damaged. Only the rows that pass their checksums are then read.
    sieve: Option<Salt>,
}

/// What an SSTable keeps in memory, before it has an extent.
struct Index {
    starts: [u64; 2],
    keys: [Box<[u8]>; 2],
    blocks: Vec<u64>,
    offsets: Vec<u32>,
}

impl Index {
    fn of<'a>(lines: impl Iterator<Item = (usize, Line<'a>)>) -> Option<Self> {
        let (mut blocks, mut offsets, mut first, mut last) = (Vec::new(), Vec::new(), None, None);
        for (offset, line) in lines {
            if offsets.last().is_none_or(|begun| offset as u32 - begun >= BLOCK_BYTES) {
                blocks.push(line.place.0);
                offsets.push(offset as u32);
            }
            (first, last) = (first.or(Some(line.place)), Some(line.place));
        }
        let (first, last) = first.zip(last)?;
        Some(Self { starts: [first.0, last.0], keys: [first.1.into(), last.1.into()], blocks, offsets })
    }

    fn over(self, extent: Arc<Extent>, sieve: Option<Salt>) -> SsTable {
        let Self { starts, keys, blocks, offsets } = self;
        let inner = Inner { extent, keys, blocks: blocks[..].into(), offsets: offsets[..].into(), sieve };
        SsTable { starts, inner: Arc::new(inner) }
    }
}

impl SsTable {
    pub fn read(file: &File, extent: Arc<Extent>) -> io::Result<Self> {
        Self::over(&extent.read(file)?, |_| Ok(extent))
    }

    /// The rows of a damaged `extent` that pass their checksums, and their size, if there are any.
    pub fn sift(file: &File, extent: Arc<Extent>, salt: Salt) -> Option<(Self, usize)> {
        let (bytes, mut sound) = (extent.scrape(file, 0..extent.len), 0);
        let lines = Line::sound(&bytes, salt).inspect(|(_, line)| sound += line.bytes.len());
        Some((Index::of(lines)?.over(extent, Some(salt)), sound))
    }

    fn over<B: AsRef<[u8]>>(bytes: B, store: impl FnOnce(B) -> io::Result<Arc<Extent>>) -> io::Result<Self> {
        let lines = Line::all(bytes.as_ref())
            .scan(0, |offset, line| Some((std::mem::replace(offset, *offset + line.bytes.len()), line)));
        let index = Index::of(lines).ok_or_else(damage)?;
        Ok(index.over(store(bytes)?, None))
    }

    /// Writes `newer` over the rows of `older`, which are in order and apart, as SSTables of about equal size.
    pub fn merge(file: &File, space: &mut Space, newer: &[u8], older: &[Self]) -> io::Result<Vec<Self>> {
        let total = newer.len() + older.iter().map(Self::bytes).sum::<usize>();
        let share = total.div_ceil(total.div_ceil(SSTABLE_BYTES).max(1));
        let (mut sstables, mut bytes, mut salt, mut taken) = (Vec::new(), Vec::new(), space.salt(), 0);
        let mut add = |line: Option<Line>| {
            if !bytes.is_empty() && (line.is_none() || taken >= share) {
                sstables.push(Self::over(std::mem::take(&mut bytes), |bytes| space.put(file, bytes, salt))?);
                (salt, taken) = (space.salt(), 0);
            }
            if let Some(line) = line {
                bytes.reserve(if bytes.is_empty() { share + share / 8 } else { 0 });
                line.copy(salt, &mut bytes);
                taken += line.bytes.len();
            }
            io::Result::Ok(())
        };
        let mut newer = Line::all(newer).peekable();
        for sstable in older {
            for old in Line::all(&sstable.extent().read(file)?) {
                while let Some(new) = newer.next_if(|new| new.place < old.place) {
                    add(Some(new))?;
                }
                add(newer.next_if(|new| new.place == old.place).or(Some(old)))?;
            }
        }
        newer.map(Some).chain([None]).try_for_each(add)?;
        Ok(sstables)
    }

    pub fn extent(&self) -> &Arc<Extent> {
        &self.inner.extent
    }

    pub fn bytes(&self) -> usize {
        self.inner.extent.len as usize
    }

    pub fn first(&self) -> RowKey<'_> {
        RowKey(self.starts[0], &self.inner.keys[0])
    }

    pub fn last(&self) -> RowKey<'_> {
        RowKey(self.starts[1], &self.inner.keys[1])
    }

    fn peek(&self, file: &File, from: usize, to: usize, bytes: &mut Vec<u8>) -> io::Result<()> {
        let Inner { extent, offsets, sieve, .. } = &*self.inner;
        let part = offsets[from].into()..offsets.get(to).map_or(extent.len, |offset| (*offset).into());
        let Some(salt) = *sieve else { return extent.peek(file, part, bytes) };
        bytes.clear();
        Line::sound(&extent.scrape(file, part), salt)
            .for_each(|(_, line)| bytes.extend_from_slice(line.bytes));
        Ok(())
    }

    /// A block that comes shortly before `path`, or is the first.
    fn seek(&self, file: &File, path: &[u8], bytes: &mut Vec<u8>) -> io::Result<usize> {
        let (blocks, start) = (&self.inner.blocks, start(path));
        let mut low = blocks.partition_point(|block| *block < start).saturating_sub(1);
        let mut high = low + blocks[low..].iter().take_while(|block| **block <= start).count();
        // Only their keys tell the blocks of one large folder apart.
        while high - low > READ_BLOCKS_MAX / 2 {
            let middle = low.midpoint(high);
            self.peek(file, middle, middle + 1, bytes)?;
            let is_before = Line::first(bytes).ok_or_else(damage)?.place.is_before(path);
            (low, high) = if is_before { (middle, high) } else { (low, middle) };
        }
        Ok(low)
    }
}

impl BorshSerialize for SsTable {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.extent().serialize(writer)
    }
}

/// Goes through SSTables that are in order and apart. It may begin a little before its span, and end a little after.
pub struct Cursor<'a> {
    file: &'a File,
    sstables: &'a [SsTable],
    /// The first SSTable's next block to read.
    block: usize,
    last_start: u64,
    bytes: Vec<u8>,
    offset: usize,
}

impl<'a> Cursor<'a> {
    pub fn new(file: &'a File, sstables: &'a [SsTable], span: Span) -> io::Result<Self> {
        let (first_start, last_start) = (start(span.first), start(span.last));
        let is_before = |sstable: &SsTable| {
            sstable.starts[1] < first_start
                || sstable.starts[1] == first_start && sstable.last().is_before(span.first)
        };
        let (sstables, mut bytes) = (&sstables[sstables.partition_point(is_before)..], Vec::new());
        let block = sstables.first().map_or(Ok(0), |sstable| sstable.seek(file, span.first, &mut bytes))?;
        let mut cursor = Self { file, sstables, block, last_start, bytes, offset: 0 };
        cursor.read_on()?;
        while cursor.line().is_some_and(|line| line.place.0 < first_start) {
            cursor.advance()?;
        }
        Ok(cursor)
    }

    #[inline]
    pub fn line(&self) -> Option<Line<'_>> {
        Line::first(&self.bytes[self.offset..]).filter(|line| line.place.0 <= self.last_start)
    }

    #[inline]
    pub fn advance(&mut self) -> io::Result<()> {
        self.offset += Line::first(&self.bytes[self.offset..]).ok_or_else(damage)?.bytes.len();
        if self.offset == self.bytes.len() { self.read_on() } else { Ok(()) }
    }

    fn read_on(&mut self) -> io::Result<()> {
        self.offset = 0;
        self.bytes.clear();
        let Some((sstable, later)) = self.sstables.split_first() else { return Ok(()) };
        let (from, blocks) = (self.block, &sstable.inner.blocks);
        let wanted =
            blocks[from..].iter().take(READ_BLOCKS_MAX).take_while(|block| **block <= self.last_start);
        let to = from + wanted.count();
        (self.sstables, self.block) = if to == blocks.len() { (later, 0) } else { (self.sstables, to) };
        if to > from { sstable.peek(self.file, from, to, &mut self.bytes) } else { Ok(()) }
    }
}
