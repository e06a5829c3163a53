//! Rows from a file, in any order. They are dealt into a scratch file for each shard, so that only the shards
//! being built are ever in memory.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::{BufWriter, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use proofs::codec::{decode, encode};
use proofs::row::Row;
use proofs::{BrokerId, Hash, Key, Shard, Shards, Value, Writer};
use protocol::keeper::in_order;

use super::owners::Owners;
use super::{ByShard, InOrder, lines, snapshot};

/// Only the wanted shards have a scratch file.
pub struct Listed(Vec<Option<Mutex<Scratch>>>);

/// A file, and how many rows it has. Each comes with whether it is a deed that is due, and not a row of the import.
type Scratch = (BufWriter<File>, u32);

/// Its broker matters in a held namespace, where no other may write over it.
pub(super) fn first_row(key: Key, value: Option<Value>, broker: BrokerId) -> Row {
    Row { key, value, writer: Writer { broker, ..Writer::default() }, position: Default::default() }
}

impl Listed {
    pub fn new(
        path: &Path,
        verified: Option<Hash>,
        shards: Shards,
        wanted: &[bool],
        owners: &mut Owners,
    ) -> Result<Self> {
        let scratch = || tempfile::tempfile().map(|file| Mutex::new((BufWriter::new(file), 0)));
        let files = wanted.iter().map(|wanted| wanted.then(scratch).transpose());
        let mut listed = Self(files.collect::<Result<_, _>>().context("cannot make a scratch file")?);
        if verified.is_some() || snapshot::is_one(path) {
            listed
                .add_snapshot(path, verified, shards, owners)
                .with_context(|| format!("cannot import {}", path.display()))?;
            return Ok(listed);
        }
        lines::read(path, owners, |row| listed.add(row, shards))?;
        Ok(listed)
    }

    fn add_snapshot(
        &mut self,
        path: &Path,
        verified: Option<Hash>,
        shards: Shards,
        owners: &mut Owners,
    ) -> Result<()> {
        let (front, old) = snapshot::read_front(path)?;
        owners.check_same_firms(&old)?;
        let add = |Row { key, value, writer, .. }| {
            let was = old.broker(writer.broker).with_context(|| format!("{key} has no broker"))?;
            let broker = owners.place(&key, Some(&was.name))?;
            if owners.keeps(&key, broker)? {
                self.add(first_row(key, value, broker), shards)?;
            }
            Ok(())
        };
        let block = snapshot::read_to_restore(path, add)?.leaf.id().root;
        ensure!(
            block == front.leaf.id().root && verified.is_none_or(|verified| verified == block),
            "it changed while it was being read"
        );
        Ok(())
    }

    fn add(&mut self, row: Row, shards: Shards) -> Result<()> {
        let due = freight::deed_for(&row).map(|deed| (deed, true));
        for entry @ (row, _) in [Some((row, false)), due].iter().flatten() {
            if let Some(scratch) = &mut self.0[usize::from(shards.of(&row.key.folder_hash()).0)] {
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
        let (mut rows, mut due, mut keys) = (Vec::new(), HashMap::new(), HashSet::new());
        for (row, is_due) in decode::<Vec<(Row, bool)>>(&bytes)? {
            match is_due {
                true => _ = due.insert(row.key.clone(), row),
                false => rows.push(row),
            }
        }
        if let Some(Row { key, .. }) = rows.iter().find(|row| !keys.insert(row.key.as_str())) {
            bail!("{key} is in the import twice, and can have only one value and one holder: leave one out");
        }
        // The import's own deed stands, unless another broker holds its plan or run.
        for row in &mut rows {
            if let Some(deed) = due.remove(&row.key).filter(|deed| deed.writer.broker != row.writer.broker) {
                *row = deed;
            }
        }
        rows.extend(due.into_values());
        Ok(Box::new(in_order(rows).into_iter()))
    }
}
