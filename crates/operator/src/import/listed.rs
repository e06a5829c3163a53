//! Rows from a file, in any order. They are dealt into a scratch file for each shard, so that only the shards
//! being built are ever in memory.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofs::claims::{Kind, Resource};
use proofs::codec::{decode, encode};
use proofs::row::Row;
use proofs::{Height, Key, Position, Protocol, Shard, Shards};
use protocol::keeper::in_order;

use super::owners::Owners;
use super::restore::OldLog;
use super::{ByShard, InOrder, first_row, lines};

/// Only the wanted shards have a scratch file.
pub struct Listed(Vec<Option<Mutex<Scratch>>>);

/// A file, and how many entries it has.
type Scratch = (BufWriter<File>, u32);

/// Protocol version 1 gave a facility or a run to the writer of its deed, unless the deed came after the first plan. An
/// import drops the heights that show which, so it settles each deed here. Under version 2 a deed's writer has
/// claims in its folder, so the deeds in such an export stay, and only [keep their order](keeping_order).
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Entry {
    /// A row of the import, with the height at which the old log wrote it.
    Row(Row, Option<Height>),
    /// The deed that the holder of a plan or a run gets, unless the import has one from no later than this height.
    Due(Row, Option<Height>),
    /// The deed due for a plan or a run that was written again or deleted after this height, at which it was first written.
    Replaced(Row, Height),
    /// When a deed was last written or deleted. If that is after a replaced plan was first written, a thief may have
    /// deleted both and a rival taken the name. No export says who wrote first, so the deed is [`freight::doubted`].
    Deeded(Key, Height),
    /// The key of a trailer's deed, with an entry about one of its runs of version 1. If only one broker had runs, and the import
    /// has no deed of that name, that broker gets the deed. Nothing but an import can find every run.
    Trailer(Key, Box<Entry>),
}

impl Entry {
    /// `written` has the heights of the first and last writes to the key in the old log.
    fn with_deed(row: Row, written: Option<(Height, Height)>) -> [Option<Self>; 2] {
        let (first, last) = written.unzip();
        let deed = freight::deed_for(&row).filter(|deed| deed.value.is_some());
        [deed.map(|deed| Self::Due(deed, first)), Some(Self::Row(row, last))]
    }

    /// What the heights of the `first` and `last` writes to the key of `row` say about a deed.
    fn of_history(row: &Row, first: Height, last: Height) -> [Option<Self>; 2] {
        let replaced =
            freight::deed_for(row).filter(|_| first < last).map(|deed| Self::Replaced(deed, first));
        [replaced, freight::is_deed(&row.key).then(|| Self::Deeded(row.key.clone(), last))]
    }

    fn of_trailer(&self) -> Option<Self> {
        let (Self::Row(row, _) | Self::Due(row, _)) = self else { return None };
        Some(Self::Trailer(freight::trailer_in(&row.key)?.deed_key(), self.clone().into()))
    }

    fn key(&self) -> &Key {
        match self {
            Self::Row(row, _) | Self::Due(row, _) | Self::Replaced(row, _) => &row.key,
            Self::Deeded(key, _) | Self::Trailer(key, _) => key,
        }
    }
}

/// A frozen deed that is later than another broker's plan is a rival's, and no load may be sealed to that rival. So a
/// frozen row that `was` written at some height has that height as its index, in this restore and in all later ones.
fn keeping_order(mut row: Row, was: Position) -> Row {
    if freight::NAMESPACES.contains(&row.key.namespace()) {
        row.position.index = match was.height {
            Height(0) => was.index,
            Height(height) => height.try_into().unwrap_or(u32::MAX),
        };
    } else if is_of_trailer(&row.key) {
        row.position = was;
    }
    row
}

fn is_of_trailer(key: &Key) -> bool {
    Resource::of(key).is_some_and(|resource| resource.name.kind == Kind::Trailer)
}

/// A claim beyond a run's size counts only if it is earlier than the run's row. So each trailer's rows, which come with their
/// old positions, get their ranks as their indexes.
fn rank_runs_and_claims(rows: &mut [Row]) {
    let mut ranked = Vec::from_iter(rows.iter_mut().filter(|row| is_of_trailer(&row.key)));
    ranked.sort_by(|a, b| (a.key.split().0, a.position).cmp(&(b.key.split().0, b.position)));
    for trailer in ranked.chunk_by_mut(|a, b| a.key.split().0 == b.key.split().0) {
        for (transaction, index) in trailer.chunk_by_mut(|a, b| a.position == b.position).zip(0..) {
            transaction.iter_mut().for_each(|row| row.position = Position { height: Height(0), index });
        }
    }
}

impl Listed {
    pub fn new(
        path: &Path,
        export: Option<(OldLog, impl Read)>,
        shards: Shards,
        wanted: &[bool],
        owners: &mut Owners,
    ) -> Result<Self> {
        let scratch = || tempfile::tempfile().map(|file| Mutex::new((BufWriter::new(file), 0)));
        let files = wanted.iter().map(|wanted| wanted.then(scratch).transpose());
        let mut listed = Self(files.collect::<Result<_, _>>().context("cannot make a scratch file")?);
        let Some((old, rows)) = export else {
            lines::read(path, owners, |row| listed.add(Entry::with_deed(row, None), shards))?;
            return Ok(listed);
        };
        let unimported = || format!("cannot import {}", path.display());
        owners.check_same_firms(&old).with_context(unimported)?;
        let add = |Row { key, value, writer, position }, first| {
            if value.is_none() {
                let deleted = first_row(key, None, writer.broker);
                return listed.add(Entry::of_history(&deleted, first, position.height), shards);
            }
            let was =
                old.brokers.get(writer.broker.0 as usize).with_context(|| format!("{key} has no broker"))?;
            let broker = owners.place(&key, Some(&was.name))?;
            if owners.keeps(&key, broker)? {
                let row = first_row(key, value, broker);
                listed.add(Entry::of_history(&row, first, position.height), shards)?;
                let entries = match old.leaf.header.protocol {
                    Protocol::V1 => Entry::with_deed(row, Some((first, position.height))),
                    _ => [None, Some(Entry::Row(keeping_order(row, position), None))],
                };
                listed.add(entries, shards)?;
            }
            anyhow::Ok(())
        };
        client::export::read_to_restore(rows, old.leaf.header.table, add).with_context(unimported)?;
        Ok(listed)
    }

    fn add(&mut self, entries: [Option<Entry>; 2], shards: Shards) -> Result<()> {
        let trailer = entries.iter().flatten().find_map(Entry::of_trailer);
        for entry in entries.iter().flatten().chain(&trailer) {
            if let Some(scratch) = &mut self.0[usize::from(shards.of(&entry.key().folder_hash()).0)] {
                let (file, count) = scratch.get_mut();
                file.write_all(&encode(entry)).context("cannot write a scratch file")?;
                *count += 1;
            }
        }
        Ok(())
    }
}

impl ByShard for Listed {
    fn rows(&self, shard: Shard) -> Result<InOrder<'_>> {
        let (file, count) = &mut *self.0[usize::from(shard.0)].as_ref().expect("it was wanted").lock();
        let mut bytes = encode(count);
        file.rewind().and_then(|()| std::io::copy(file.get_mut(), &mut bytes))?;
        let mut rows = settle(decode(&bytes)?)?;
        rank_runs_and_claims(&mut rows);
        Ok(Box::new(in_order(rows).into_iter()))
    }
}

/// The rows that `entries` come to, with every deed settled.
fn settle(entries: Vec<Entry>) -> Result<Vec<Row>> {
    let (mut rows, mut due, mut keys) = (Vec::new(), HashMap::new(), HashSet::new());
    let (mut replaced, mut deeded, mut trailers) =
        (HashMap::new(), HashMap::new(), HashMap::<_, Vec<_>>::new());
    for entry in entries {
        match entry {
            Entry::Due(deed, made) => _ = due.insert(deed.key.clone(), (deed, made)),
            Entry::Replaced(deed, made) => _ = replaced.insert(deed.key.clone(), (deed, made)),
            Entry::Deeded(key, written) => _ = deeded.insert(key, written),
            Entry::Trailer(deed, of_run) => trailers.entry(deed).or_default().push(*of_run),
            Entry::Row(row, written) => rows.push((row, written)),
        }
    }
    if let Some((Row { key, .. }, _)) = rows.iter().find(|(row, _)| !keys.insert(row.key.as_str())) {
        bail!("{key} is in the import twice, and can have only one value and one holder: leave one out");
    }
    for (row, written) in &mut rows {
        if let Some((deed, made)) = due.remove(&row.key)
            && deed.writer.broker != row.writer.broker
            && written.zip(made).is_none_or(|(written, made)| written > made)
        {
            *row = deed;
        }
        trailers.remove(&row.key);
    }
    replaced.retain(|key, (_, made)| deeded.get(key).is_some_and(|written| written > made));
    let settled = |(row, _): (Row, _)| {
        if replaced.remove(&row.key).is_some() { freight::doubted(row) } else { row }
    };
    let mut rows = Vec::from_iter(rows.into_iter().chain(due.into_values()).map(settled));
    let lacking = replaced.into_values().map(|(deed, _)| deed).filter(|deed| deed.value.is_some());
    rows.extend(lacking.map(freight::doubted));
    for (deed, of_runs) in trailers {
        let owners = BTreeSet::from_iter(settle(of_runs)?.iter().map(|row| row.writer.broker));
        if let [owner] = Vec::from_iter(owners)[..] {
            rows.push(first_row(deed, Some(proofs::Value::new(encode(&owner))?), owner));
        }
    }
    Ok(rows)
}
