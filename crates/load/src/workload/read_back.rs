//! Reads back every key that was written or might have been, no lower than the last receipt. A lost write
//! that no one happened to read shows only this way.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use proofs::{Folder, Key};
use rayon::slice::ParallelSliceMut;

use crate::history::{Outcome, Record};
use crate::lines::{self, Lines};
use crate::trace::{Ask, Op};

const KEYS_A_GET: usize = 16;
/// Above the ids of every other workload.
const FIRST_ID: u64 = 2_000_000_000_000_000;

#[derive(Default)]
struct Written {
    /// Each key with a broker that wrote it, so that the reads spread over the same parts as the writes.
    keys: Vec<(String, u32)>,
    height: Option<u32>,
    id: u64,
}

/// A trace of `rate` gets a second. Aborted writes are read too, since they must not be there.
pub fn read_back(histories: &[PathBuf], rate: f64, by_shard: bool) -> Result<Vec<Op>> {
    ensure!(rate > 0.0, "reading back needs a --rate above 0");
    let found = lines::scan(&Lines::open_all(histories)?, |written: &mut Written, _, line| {
        let record: Record = lines::parse(line)?;
        written.id = written.id.max(record.id);
        for attempt in record.attempts.into_iter().filter(|attempt| attempt.outcome != Outcome::Invalid) {
            written.height = written.height.max(attempt.height);
            written.keys.extend(attempt.writes.into_keys().map(|key| (key, record.broker)));
        }
        Ok(())
    })?;
    let min_height = found.iter().filter_map(|written| written.height).max().map(u64::from);
    let first_id = found.iter().map(|written| written.id + 1).fold(FIRST_ID, u64::max);
    let mut keys: Vec<_> = found.into_iter().flat_map(|written| written.keys).collect();
    keys.par_sort_unstable();
    keys.dedup_by(|next, kept| next.0 == kept.0);
    if by_shard {
        keys.par_sort_by_cached_key(|(key, _)| Folder::hash_of(Key::split_bytes(key.as_bytes()).0));
    }
    let get = |(keys, number): (&[(String, u32)], u64)| {
        let ask = Ask::Get { keys: keys.iter().map(|key| key.0.clone()).collect(), min_height };
        Op::new(first_id + number, (number as f64 * 1000.0 / rate) as u64, keys[0].1, ask)
    };
    Ok(keys.chunks(KEYS_A_GET).zip(0..).map(get).collect())
}
