//! Stretches of one file, each written once and free again when no one holds it.
//!
//! The file's first two pages take turns to name one stretch, the *root*. So a power cut leaves either the new root
//! and all that was written before it, or the old root and all that was held for it.

use std::cmp::Reverse;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Weak};

use proofs::codec::{decode, encode};
use system::fs::FileExt;

use super::format::Salt;
use crate::checksum::{CHECKSUM_BYTES, checksum, seal, unseal};

/// No two extents share a page, so a torn write cannot harm a neighbour.
const PAGE_BYTES: u64 = 4096;
const FORMAT: &[u8] = proofs::version::ROWS;
const SLOT_BYTES: usize = 3 * 8 + 2 * CHECKSUM_BYTES;

#[derive(Clone)]
pub struct Extent {
    offset: u64,
    pub len: u64,
    checksum: [u8; CHECKSUM_BYTES],
    /// Only an SSTable whose rows have checksums has one.
    pub salt: Option<Salt>,
}

proofs::extended!(Extent { offset, len, checksum } + { salt });

pub fn damage() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "some rows are not as they were written")
}

/// Whether `error` shows that the file lacks what was written. Any other says nothing about what the file holds.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof)
}

/// `None` for damage. Any other error remains one.
pub fn unless_damaged<T>(read: io::Result<T>) -> io::Result<Option<T>> {
    read.map(Some).or_else(|error| if is_damage(&error) { Ok(None) } else { Err(error) })
}

impl Extent {
    /// Reads `part` of it into `bytes`, unchecked.
    pub fn peek(&self, file: &File, part: Range<u64>, bytes: &mut Vec<u8>) -> io::Result<()> {
        bytes.resize((part.end - part.start) as usize, 0);
        file.read_exact_at(bytes, self.offset + part.start)
    }

    /// `part` of it, unchecked, and with zeros for each page that cannot be read.
    pub fn scrape(&self, file: &File, part: Range<u64>) -> Vec<u8> {
        let first = part.start / PAGE_BYTES * PAGE_BYTES;
        let mut bytes = vec![0; (part.end - first) as usize];
        for (page, nth) in bytes.chunks_mut(PAGE_BYTES as usize).zip(0..) {
            if file.read_exact_at(page, self.offset + first + nth * PAGE_BYTES).is_err() {
                page.fill(0);
            }
        }
        bytes.drain(..(part.start - first) as usize);
        bytes
    }

    /// Fails with [`damage`] unless it is as it was written.
    pub fn read(&self, file: &File) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.peek(file, 0..self.len, &mut bytes)?;
        if checksum(&[], &bytes) == self.checksum { Ok(bytes) } else { Err(damage()) }
    }
}

#[derive(Default)]
pub struct Space {
    /// Whether the rows of new SSTables get checksums.
    pub has_checksums: bool,
    /// How many roots there have been, and the last.
    root: Option<(u64, Arc<Extent>)>,
    /// Whether the next root's page may name the root of a commit that failed.
    may_name_failed_root: bool,
    taken: Vec<(Range<u64>, Weak<Extent>)>,
    /// What was free at the last sweep, in order. The last has no end.
    gaps: Vec<Range<u64>>,
}

impl Space {
    /// The roots that the file names, each with its number, newest first.
    pub fn roots(file: &File) -> io::Result<Vec<(u64, Arc<Extent>)>> {
        let mut roots: Vec<(u64, _)> = Vec::new();
        for page in 0..2 {
            let mut bytes = [0; SLOT_BYTES];
            unless_damaged(file.read_exact_at(&mut bytes, page * PAGE_BYTES))?;
            roots.extend(unseal(FORMAT, &bytes).and_then(|slot| decode(slot).ok()));
        }
        roots.sort_by_key(|(count, _)| Reverse(*count));
        Ok(roots)
    }

    /// Whatever the root leads to must be given to [`Self::hold`] before anything is written.
    pub fn under((count, root): (u64, Arc<Extent>)) -> Self {
        let mut space = Self::default();
        space.hold(&root);
        Self { root: Some((count, root)), ..space }
    }

    /// The next root's number, and the offset of its page.
    fn next_root(&self) -> (u64, u64) {
        let count = self.root.as_ref().map_or(0, |(count, _)| count + 1);
        (count, count % 2 * PAGE_BYTES)
    }

    pub fn hold(&mut self, extent: &Arc<Extent>) {
        let end = extent.offset + extent.len.next_multiple_of(PAGE_BYTES);
        self.taken.push((extent.offset..end, Arc::downgrade(extent)));
    }

    /// Frees what has been let go, and shortens the file if that was at its end.
    pub fn sweep(&mut self, file: &File) -> io::Result<()> {
        // A restart would take that root for the newest, so its name must go before its space does.
        if self.may_name_failed_root {
            file.write_all_at(&[0; SLOT_BYTES], self.next_root().1)?;
            file.sync_data()?;
            self.may_name_failed_root = false;
        }
        self.taken.retain(|(_, extent)| extent.strong_count() > 0);
        self.taken.sort_by_key(|(pages, _)| pages.start);
        self.gaps.clear();
        let mut end = 2 * PAGE_BYTES;
        for (pages, _) in &self.taken {
            self.gaps.extend(Some(end..pages.start).filter(|gap| !gap.is_empty()));
            end = end.max(pages.end);
        }
        self.gaps.push(end..u64::MAX);
        // What one write frees the next will mostly need, and to grow a file costs more than to write over it.
        if file.metadata()?.len() > 2 * end { file.set_len(end) } else { Ok(()) }
    }

    /// For a new SSTable.
    pub fn salt(&self) -> Option<Salt> {
        self.has_checksums.then(rand::random)
    }

    /// Writes `bytes` in the first gap that fits them.
    pub fn put(&mut self, file: &File, mut bytes: Vec<u8>, salt: Option<Salt>) -> io::Result<Arc<Extent>> {
        let (len, checksum) = (bytes.len() as u64, checksum(&[], &bytes));
        let room = len.next_multiple_of(PAGE_BYTES);
        let gap = self.gaps.iter_mut().find(|gap| gap.end - gap.start >= room).expect("the last has no end");
        let extent = Arc::new(Extent { offset: gap.start, len, checksum, salt });
        gap.start += room;
        self.hold(&extent);
        // To write part of a page, the system would first read it.
        bytes.resize(room as usize, 0);
        file.write_all_at(&bytes, extent.offset).map(|()| extent)
    }

    /// Makes all that was put durable, and then makes `bytes` the root.
    pub fn commit(&mut self, file: &File, bytes: Vec<u8>) -> io::Result<()> {
        let (count, page) = self.next_root();
        let root = (count, self.put(file, bytes, None)?);
        file.sync_data()?;
        self.may_name_failed_root = true;
        file.write_all_at(&seal(FORMAT, encode(&root)), page)?;
        file.sync_data()?;
        (self.root, self.may_name_failed_root) = (Some(root), false);
        Ok(())
    }
}
