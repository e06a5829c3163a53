//! Rows from a file, in any order. They are dealt into a scratch file for each shard, so that only the shards
//! being built are ever in memory.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail};
use borsh::{BorshDeserialize, BorshSerialize};
use client::export::Writes;
use parking_lot::Mutex;
use proofs::claims::{Kind, Resource};
use proofs::codec::{decode, encode};
use proofs::row::Row;
use proofs::{BrokerId, Height, Key, Position, Rule, Shard, Shards};
use protocol::keeper::in_order;

use super::moves::Moves;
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
    /// The deed due for a plan or a run that was written again or deleted, with that plan's writes.
    Replaced(Row, Writes),
    /// A deed's newest row, its height and its writes. If that is after a replaced plan was first written, a thief may have
    /// deleted both and a rival taken the name.
    Deeded(Row, Height, Writes),
    /// The key of a trailer's deed, with when one of its runs or their deeds was first written under version 1, and by whom
    /// if that is known.
    Trailer(Key, Height, Option<BrokerId>),
}

/// Who first held the key whose newest row is `row`, if an export shows that. It names only the last writer, but a held key
/// takes three writes to change hands: a value, its holder's deletion, and another broker's value.
fn first_holder(row: &Row, writes: Writes) -> Option<BrokerId> {
    (writes.count < 3).then_some(row.writer.broker)
}

impl Entry {
    /// `written` has the heights of the first and last writes to the key in the old log.
    fn with_deed(row: Row, written: Option<(Height, Height)>) -> [Option<Self>; 2] {
        let (first, last) = written.unzip();
        let deed = freight::deed_for(&row).filter(|deed| deed.value.is_some());
        [deed.map(|deed| Self::Due(deed, first)), Some(Self::Row(row, last))]
    }

    /// What the `writes` to the key of `row` say about a deed. The newest is at the height `last`.
    fn of_history(row: &Row, writes: Writes, last: Height) -> [Option<Self>; 2] {
        let replaced = freight::deed_for(row).filter(|_| writes.count > 1);
        let deeded = freight::is_deed(&row.key).then(|| Self::Deeded(row.clone(), last, writes));
        [replaced.map(|deed| Self::Replaced(deed, writes)), deeded]
    }

    /// Lines of JSON have no `writes`, and there a run counts before a deed.
    fn of_trailer(row: &Row, writes: Option<Writes>) -> Option<Self> {
        let trailer = freight::trailer_in(&row.key)?;
        let writes = writes.unwrap_or(Writes { first: Height(freight::is_deed(&row.key).into()), count: 1 });
        (row.value.is_some() || writes.count > 1)
            .then(|| Self::Trailer(trailer.deed_key(), writes.first, first_holder(row, writes)))
    }

    fn key(&self) -> &Key {
        match self {
            Self::Row(row, _) | Self::Due(row, _) | Self::Replaced(row, _) | Self::Deeded(row, ..) => {
                &row.key
            }
            Self::Trailer(key, ..) => key,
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

/// The first change to an appointment of version 1 has a sequence that depends on whether its record was written in a log or
/// imported into one. A restore puts every row at height 0, so a record that `was` once written in a log gets the index 1.
fn keeping_origin(mut row: Row, was: Position) -> Row {
    if freight::is_old_record(&row.key) {
        row.position.index = (was != Position::default()).into();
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
            lines::read(path, owners, |row| {
                listed.add([Entry::of_trailer(&row, None)], shards)?;
                listed.add(Entry::with_deed(row, None), shards)
            })?;
            return Ok(listed);
        };
        let unimported = || format!("cannot import {}", path.display());
        owners.check_same_firms(&old).with_context(unimported)?;
        // The import that founded a log on a later version has settled its trailers.
        let header = &old.leaf.header;
        let ran_version_1 = header.has_run_v1();
        let history = |row: &Row, writes: Writes, last: Position| {
            // A deed that is made up for a plan is no older than that plan, or its holder could evict earlier bookings.
            let ordered = (header.protocol.has(Rule::Claims) && writes.count > 1)
                .then(|| keeping_order(row.clone(), last));
            let [replaced, deeded] = Entry::of_history(ordered.as_ref().unwrap_or(row), writes, last.height);
            [replaced, deeded, Entry::of_trailer(row, Some(writes)).filter(|_| ran_version_1)]
        };
        let (mut moves, keeps_origins) = (Moves::default(), owners.protocol().has(Rule::DatedGenerations));
        let add = |Row { key, value, writer, position }, writes: Writes| {
            if value.is_none() {
                let deleted = first_row(key, None, writer.broker);
                return listed.add(history(&deleted, writes, position), shards);
            }
            let was =
                old.brokers.get(writer.broker.0 as usize).with_context(|| format!("{key} has no broker"))?;
            let broker = owners.place(&key, Some(&was.name))?;
            owners.note(&key, broker);
            if owners.keeps(&key, broker)?
                && let Some(row) = moves.keep(first_row(key, value, broker), position)
            {
                let row = if keeps_origins { keeping_origin(row, position) } else { row };
                listed.add(history(&row, writes, position), shards)?;
                let entries = match old.leaf.header.protocol {
                    protocol if !protocol.has(Rule::Claims) => {
                        Entry::with_deed(row, Some((writes.first, position.height)))
                    }
                    _ => [None, Some(Entry::Row(keeping_order(row, position), None))],
                };
                listed.add(entries, shards)?;
            }
            anyhow::Ok(())
        };
        client::export::read_to_restore(rows, old.leaf.header.table, add).with_context(unimported)?;
        let read_again = |found: &mut dyn FnMut(Row)| {
            client::export::read_to_restore(OldLog::open(path)?.1, header.table, |row, _| {
                found(row);
                anyhow::Ok(())
            })
        };
        let notes = moves.settle(read_again).with_context(unimported)?;
        for row in notes.into_iter().chain(owners.missing_announcements()?) {
            listed.add([Some(Entry::Row(row, None))], shards)?;
        }
        Ok(listed)
    }

    fn add<const N: usize>(&mut self, entries: [Option<Entry>; N], shards: Shards) -> Result<()> {
        for entry in entries.iter().flatten() {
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
            Entry::Replaced(deed, writes) => _ = replaced.insert(deed.key.clone(), (deed, writes)),
            Entry::Deeded(deed, last, writes) => _ = deeded.insert(deed.key.clone(), (deed, last, writes)),
            Entry::Trailer(deed, made, maker) => trailers.entry(deed).or_default().push((made, maker)),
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
    }
    let of_trailers = settle_trailers(trailers, rows.iter().map(|(row, _)| row))?;
    let is_proved = |due: &Row, plan: Writes| {
        let maker = first_holder(due, plan);
        deeded.get(&due.key).map_or(maker.is_some(), |(deed, last, writes)| {
            deed.value.is_some() && *last <= plan.first
                || maker.is_some() && first_holder(deed, *writes) == maker
        })
    };
    let settled = |(row, _): (Row, _)| match replaced.remove(&row.key) {
        Some((due, plan)) if !is_proved(&due, plan) => freight::doubted(row),
        _ => row,
    };
    let mut rows = Vec::from_iter(rows.into_iter().chain(due.into_values()).map(settled));
    for (due, plan) in replaced.into_values() {
        // A deleted run needs no deed, since its trailer's name is settled. That run may have been made anew under version 2.
        if due.value.is_some() || freight::trailer_in(&due.key).is_none() {
            let deed = Row { value: Some(proofs::Value::new("{}")?), ..due };
            rows.push(if is_proved(&deed, plan) { deed } else { freight::doubted(deed) });
        }
    }
    rows.extend(of_trailers);
    Ok(rows)
}

/// When a run or its deed was first written, and by whom if that is known.
type Making = (Height, Option<BrokerId>);

/// A trailer that has no deed among `rows` goes to the broker that made its first run. Where that leaves the deed free, or
/// with another broker, a row lists the only brokers to which its loads may be sealed.
fn settle_trailers<'a>(
    trailers: HashMap<Key, Vec<Making>>,
    rows: impl Iterator<Item = &'a Row>,
) -> Result<Vec<Row>> {
    let wanted =
        HashSet::<_>::from_iter(trailers.keys().flat_map(|deed| [deed.clone(), freight::makers_key(deed)]));
    let writers = rows.filter(|row| wanted.contains(&row.key)).map(|row| (&row.key, row.writer.broker));
    let (writers, mut added) = (HashMap::<_, _>::from_iter(writers), Vec::new());
    for (deed, runs) in trailers {
        let first = runs.iter().map(|(made, _)| *made).min();
        let makers = runs.iter().filter(|(made, _)| Some(*made) == first).filter_map(|(_, maker)| *maker);
        let (makers, list) = (Vec::from_iter(BTreeSet::from_iter(makers)), freight::makers_key(&deed));
        let (key, value, writer) = match (writers.get(&deed), &makers[..]) {
            _ if writers.contains_key(&list) => continue,
            (Some(holder), _) if makers.contains(holder) => continue,
            (None, [maker]) => (deed, encode(maker), *maker),
            _ => {
                let numbers = Vec::from_iter(makers.iter().map(|maker| maker.0));
                (list, serde_json::to_vec(&numbers)?, makers.first().copied().unwrap_or_default())
            }
        };
        added.push(first_row(key, Some(proofs::Value::new(value)?), writer));
    }
    Ok(added)
}
