//! The writes and reads that have been admitted, or wait to be.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use proofs::{PeerKey, Shards};
use tokio::time::Instant;

use crate::flow::admission::{Admission, Permit};
use crate::flow::lag::ReadLag;
use crate::flow::slow_start::SlowStart;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ReadKind {
    /// It gets twice the turns, since a write ends a booking and a plain read only begins one.
    OfAWrite = 2,
    Plain = 1,
}

pub struct Allowances {
    /// Brokers take turns.
    pub writes: Admission<PeerKey>,
    pub slow_start: Mutex<SlowStart>,
    /// By shard.
    pub reads: Vec<std::sync::OnceLock<Box<Admission<ReadKind>>>>,
    pub reading: AtomicUsize,
    pub read_lag: Mutex<ReadLag>,
    /// When any server last set a limit.
    pub limited_at: Mutex<Option<Instant>>,
}

pub struct ReadPermit<'a> {
    pub _permit: Permit<'a, ReadKind>,
    pub reading: &'a AtomicUsize,
}

impl Allowances {
    pub fn new(shards: Shards) -> Self {
        Self {
            writes: Admission::new(|_| 1),
            slow_start: Mutex::default(),
            reads: shards.all().map(|_| Default::default()).collect(),
            reading: AtomicUsize::new(0),
            read_lag: Mutex::default(),
            limited_at: Mutex::default(),
        }
    }
}

impl Drop for ReadPermit<'_> {
    fn drop(&mut self) {
        self.reading.fetch_sub(1, Relaxed);
    }
}
