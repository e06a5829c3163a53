//! The load: several runs of `bench` at once, each a process with clients of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use load::history::{Record, folder_of};
use load::trace::{Ask, Op};
use load::workload::{self, Name, Shape};
use proofs::Height;
use serde::de::DeserializeOwned;
use tokio::process::Command;

use super::Args;

const USUAL_PATIENCE_SECONDS: u64 = 60;
const WATCHED_FOLDERS: usize = 3;
const BURST_SECONDS: f64 = 3.0;
const READS_BACK_A_SECOND: f64 = 500.0;

/// One trace and its history.
pub struct Traffic {
    pub name: &'static str,
    /// Both files' path, less the extension.
    stem: PathBuf,
    patience_seconds: u64,
}

/// Writes the traces. The first is plain bookings.
pub fn all(args: &Args, dir: &Path, seconds: f64) -> Result<Vec<Traffic>> {
    let mut seeds = args.seed * 10..;
    let mut flags = |name, rate| {
        let flags =
            workload::Args::new(name, rate, seconds, args.brokers(), seeds.next().unwrap_or_default());
        workload::Args { period_ms: 3000, rivals: Some(16), ..flags }
    };
    let write = |name, flags: workload::Args, after_ms, patience_seconds| {
        let ops = workload::ops(&flags)?.map(|op| Op { at_ms: op.at_ms + after_ms, ..op });
        Traffic::new(name, dir, ops, patience_seconds)
    };
    let usual = |name, flags| write(name, flags, 0, USUAL_PATIENCE_SECONDS);
    let mut all = vec![usual("bookings", flags(Name::Bookings, args.rate))?];
    if !args.timings {
        let side_rate = args.rate / 10.0;
        let burst = workload::Args { seconds: BURST_SECONDS, ..flags(Name::Bookings, args.burst) };
        all.extend([
            usual("mixed", flags(Name::Mixed, side_rate))?,
            usual("held", workload::Args { held: true, ..flags(Name::Mixed, side_rate) })?,
            usual("race", workload::Args { shape: Shape::Overlapping, ..flags(Name::Race, 0.0) })?,
            usual("counter", workload::Args { rivals: Some(4), ..flags(Name::Counter, 0.0) })?,
            write("burst", burst, (seconds * 500.0) as u64, USUAL_PATIENCE_SECONDS)?,
            // These give up so soon that every stall leaves some undecided.
            write("hasty", flags(Name::Mixed, side_rate), 0, 2)?,
        ]);
    }
    Ok(all)
}

impl Traffic {
    /// Its trace is yet to be written.
    pub fn named(name: &'static str, dir: &Path, patience_seconds: u64) -> Self {
        Self { name, stem: dir.join(name), patience_seconds }
    }

    fn new(name: &'static str, dir: &Path, ops: impl Iterator<Item = Op>, patience: u64) -> Result<Self> {
        let traffic = Self::named(name, dir, patience);
        write_lines(&traffic.trace(), ops)?;
        Ok(traffic)
    }

    /// Gets of every key that `others` wrote or might have written, no lower than `last`.
    pub fn read_back(dir: &Path, others: &[Self], last: Height) -> Result<Self> {
        let histories: Vec<_> = others.iter().map(Self::history).collect();
        let mut ops = workload::read_back(&histories, READS_BACK_A_SECOND, false)?;
        for op in &mut ops {
            if let Ask::Get { min_height, .. } = &mut op.ask {
                *min_height = Some(last.0).max(*min_height);
            }
        }
        Self::new("read-back", dir, ops.into_iter(), super::PATIENCE.as_secs())
    }

    pub fn trace(&self) -> PathBuf {
        self.stem.with_extension("trace")
    }

    pub fn history(&self) -> PathBuf {
        self.stem.with_extension("history")
    }

    pub fn records(&self) -> Result<Vec<Record>> {
        read_lines(&self.history())
    }

    pub fn log(&self) -> PathBuf {
        self.stem.with_extension("log")
    }

    pub fn bench(&self, federation: &Path) -> Result<Command> {
        let output = File::create(self.log())?;
        let mut bench = Command::new(std::env::current_exe()?);
        bench.arg("bench").arg("--dir").arg(federation).arg("--trace").arg(self.trace());
        bench.arg("--history").arg(self.history());
        bench.arg(format!("--patience-seconds={}", self.patience_seconds));
        bench.stderr(output.try_clone()?).stdout(output).kill_on_drop(true);
        Ok(bench)
    }

    pub async fn run(&self, federation: &Path, start_us: Option<u64>) -> Result<()> {
        let (mut bench, log) = (self.bench(federation)?, self.log());
        bench.args(start_us.map(|start_us| format!("--start-at={}", start_us as f64 / 1e6)));
        let ended = bench.status().await?;
        ensure!(ended.success(), "the load {:?} could not be run: {}", self.name, fs::read_to_string(log)?);
        Ok(())
    }

    /// The folders that its writes go to in the most different seconds.
    pub fn busiest_folders(&self) -> Result<Vec<String>> {
        let mut seconds: BTreeMap<String, BTreeSet<u64>> = BTreeMap::new();
        for op in read_lines::<Op>(&self.trace())? {
            let keys: Vec<_> = match op.ask {
                Ask::Book(book) => book.any_of.concat(),
                Ask::Add { deltas } => deltas.into_keys().collect(),
                Ask::Put { writes } => writes.into_keys().collect(),
                _ => continue,
            };
            for key in keys {
                seconds.entry(folder_of(&key).to_owned()).or_default().insert(op.at_ms / 1000);
            }
        }
        let mut folders: Vec<_> = seconds.into_iter().collect();
        folders.sort_by_key(|(_, seconds)| seconds.len());
        Ok(folders.into_iter().rev().take(WATCHED_FOLDERS).map(|(folder, _)| folder).collect())
    }
}

/// Runs the checker on all of them as one.
pub fn check(dir: &Path, all: &[Traffic]) -> Result<load::check::Verdict> {
    let joined = dir.join("all.trace");
    let mut file = File::create(&joined)?;
    all.iter().try_for_each(|each| io::copy(&mut File::open(each.trace())?, &mut file).map(drop))?;
    load::check::run(&load::check::Args::new(joined, all.iter().map(Traffic::history).collect()))
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    BufReader::new(File::open(path)?).lines().map(|line| Ok(serde_json::from_str(&line?)?)).collect()
}

pub fn write_lines(path: &Path, lines: impl IntoIterator<Item = impl serde::Serialize>) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    for line in lines {
        writeln!(file, "{}", serde_json::to_string(&line)?)?;
    }
    Ok(file.flush()?)
}
