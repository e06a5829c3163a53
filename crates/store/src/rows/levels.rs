//! A shard's rows, as a few levels of SSTables with newer rows over older.
//!
//! Most writes fall far apart, and to put each in its place would cost it a page. Here it is instead copied a few
//! times, with thousands of others, on its way down to the last level.

use std::fs::File;
use std::io;
use std::ops::Range;

use borsh::BorshSerialize;
use proofs::row::Borrowed;
use proofs::trie::Span;

use super::format::{Line, Paths, RowKey};
use super::space::{Space, damage};
use super::sstable::{Cursor, SsTable};

/// A level is at most this many times smaller than the next. More means fewer levels to read, and more copying.
const RATIO: usize = 12;
/// A top level this small is always written over.
const TOP_BYTES: usize = 256 << 10;

/// Newest first. Each has its SSTables in order and apart.
#[derive(Clone, Default, BorshSerialize)]
pub struct Levels(pub Vec<Vec<SsTable>>);

fn bytes(sstables: &[SsTable]) -> usize {
    sstables.iter().map(SsTable::bytes).sum()
}

/// Those of `level` that reach between `first` and `last`.
fn overlap(level: &[SsTable], first: RowKey, last: RowKey) -> Range<usize> {
    level.partition_point(|sstable| sstable.last() < first)
        ..level.partition_point(|sstable| sstable.first() <= last)
}

impl Levels {
    /// `lines` must be in order, with no key twice.
    pub fn add(&mut self, file: &File, space: &mut Space, lines: &[u8]) -> io::Result<()> {
        let Some((first, last)) = Line::first(lines).zip(Line::all(lines).last()) else { return Ok(()) };
        let under = |top: &[SsTable]| overlap(top, first.place, last.place);
        if self.0.first().is_none_or(|top| bytes(&top[under(top)]) > TOP_BYTES.max(RATIO * lines.len())) {
            self.0.insert(0, Vec::new());
        }
        let (under, top) = (under(&self.0[0]), &mut self.0[0]);
        top.splice(under.clone(), SsTable::merge(file, space, lines, &top[under])?);

        for index in 1..self.0.len() {
            let [upper, lower] = self.0.get_disjoint_mut([index - 1, index]).expect("both are there");
            let mut excess = bytes(upper).saturating_sub(bytes(lower) / RATIO);
            while excess > 0 {
                excess = excess.saturating_sub(sink(file, space, upper, lower)?);
            }
        }
        self.0.retain(|level| !level.is_empty());
        Ok(())
    }

    /// Writes SSTables again whose rows have no checksums, until none is left or `bytes_left` is spent.
    pub fn add_checksums(
        &mut self,
        file: &File,
        space: &mut Space,
        bytes_left: &mut usize,
    ) -> io::Result<()> {
        for level in &mut self.0 {
            for sstable in std::mem::take(level) {
                if sstable.extent().salt.is_some() || *bytes_left == 0 {
                    level.push(sstable);
                } else {
                    *bytes_left = bytes_left.saturating_sub(sstable.bytes());
                    level.extend(SsTable::merge(file, space, &[], &[sstable])?);
                }
            }
        }
        Ok(())
    }

    pub fn lend(&self, file: &File, span: Span, visit: &mut dyn FnMut(Borrowed) -> bool) -> io::Result<()> {
        let cursors = self.0.iter().map(|level| Cursor::new(file, level, span));
        let (mut cursors, mut paths) = (cursors.collect::<io::Result<Vec<_>>>()?, Paths::default());
        loop {
            let lines =
                cursors.iter().enumerate().filter_map(|(level, cursor)| Some((cursor.line()?, level)));
            let Some((_, level)) = lines.min_by_key(|(line, _)| line.place) else { return Ok(()) };
            let (newest, older) = cursors[level..].split_first_mut().expect("it was just found");
            let line = newest.line().expect("it was just found");
            for cursor in
                older.iter_mut().filter(|cursor| cursor.line().is_some_and(|old| old.place == line.place))
            {
                cursor.advance()?;
            }
            let lent = line.lend(&mut paths).ok_or_else(damage)?;
            if lent.path > span.last || lent.path >= span.first && !visit(lent) {
                return Ok(());
            }
            newest.advance()?;
        }
    }
}

/// Moves down the SSTable that takes the least copying for its size, and returns that size.
fn sink(
    file: &File,
    space: &mut Space,
    upper: &mut Vec<SsTable>,
    lower: &mut Vec<SsTable>,
) -> io::Result<usize> {
    let under = |sstable: &SsTable| overlap(lower, sstable.first(), sstable.last());
    let cost = |index: &usize| 256 * bytes(&lower[under(&upper[*index])]) / upper[*index].bytes();
    let sstable = upper.remove((0..upper.len()).min_by_key(cost).expect("it is too large to be empty"));
    let (under, size) = (under(&sstable), sstable.bytes());
    let merged = match &lower[under.clone()] {
        [] => vec![sstable],
        older => SsTable::merge(file, space, &sstable.extent().read(file)?, older)?,
    };
    lower.splice(under, merged);
    Ok(size)
}
