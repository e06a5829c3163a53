//! Checking histories that are too large to gather in one place.
//!
//! 1. Each machine runs `check T H --part I/N --split S --into DIR`. That checks all that needs no other
//!    machine's history, and copies each operation to the slices whose folders or blocks it touches.
//! 2. The machine for slice J fetches every `J.trace` and `J.history`, joins the traces into one, and runs
//!    `check T H... --slice J/S --doubts FILE`.
//! 3. An unknown attempt may span slices. So the files of doubts are joined, and held against each other
//!    by `check /dev/null /dev/null --doubts FILE`.

use std::fs::{self, File};
use std::io::{BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::Serialize;

use super::doubt::Doubt;
use crate::lines::{self, Lines};

/// Each slice's trace and history.
pub struct Splitter(Vec<Mutex<[BufWriter<File>; 2]>>);

impl Splitter {
    pub fn new(dir: &Path, count: u64) -> Result<Self> {
        let create =
            |name| anyhow::Ok(BufWriter::with_capacity(64 << 10, File::create(dir.join::<String>(name))?));
        let slice =
            |slice| Ok(Mutex::new([create(format!("{slice}.trace"))?, create(format!("{slice}.history"))?]));
        let slices =
            fs::create_dir_all(dir).map_err(Into::into).and_then(|()| (0..count).map(slice).collect());
        Result::<_>::map(slices, Self)
            .with_context(|| format!("cannot write the slices in {}", dir.display()))
    }

    /// Copies a history's line, and its operation if it has one, to the slices of these hashes.
    pub fn copy(
        &self,
        op: Option<&impl Serialize>,
        record: &[u8],
        hashes: impl IntoIterator<Item = u64>,
    ) -> Result<()> {
        let mut slices: Vec<_> = hashes.into_iter().map(|hash| hash % self.0.len() as u64).collect();
        slices.sort_unstable();
        slices.dedup();
        for slice in slices {
            let [trace, history] = &mut *self.0[slice as usize].lock();
            op.map(|op| lines::write(trace, op)).transpose()?;
            history.write_all(record)?;
            history.write_all(b"\n")?;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        Ok(self.0.into_iter().flat_map(Mutex::into_inner).try_for_each(|mut file| file.flush())?)
    }
}

pub fn load_doubts(path: &Path) -> Result<Vec<Doubt>> {
    if !path.try_exists()? {
        return Ok(Vec::new());
    }
    let read = |doubts: &mut Vec<_>, _, line: &[u8]| lines::parse(line).map(|doubt| doubts.push(doubt));
    Ok(lines::scan(&[Lines::open(path)?], read)?.concat())
}

pub fn save_doubts(path: &Path, doubts: &[Doubt]) -> Result<()> {
    let mut text = Vec::new();
    doubts.iter().try_for_each(|doubt| lines::write(&mut text, doubt))?;
    fs::write(path, text).with_context(|| format!("cannot write {}", path.display()))
}
