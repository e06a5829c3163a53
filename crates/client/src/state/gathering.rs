//! Reads that a busy client holds for a moment, so that those of one shard and one height share a query and a proof.
//!
//! A proof of freshness lets hundreds of bookings begin at once. Their proofs would each repeat the shard's entry and its runs,
//! and each would cost a message, a timer and a wake-up at both ends.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::read::{KeyRange, ProvenRow};
use proofs::{CertifiedHeader, Height, Key, Shard, Shards};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::state::scans::Scanned;

/// About how long a busy gateway takes to begin the bookings of one proof of freshness.
pub const HOLD_MAX: Duration = Duration::from_millis(8);
/// Reads are sent sooner once no other has come for this long.
pub const LULL: Duration = Duration::from_millis(1);
/// A client is busy if it makes this many reads a second of each shard, and at least [`READS_MIN`] in all. Fewer seldom meet.
const SHARD_READS_MIN: usize = 16;
const READS_MIN: usize = 1000;
const SECOND: Duration = Duration::from_secs(1);

/// A caller that is held. If its `answer` is dropped, it asks for itself.
pub struct Held<Wanted, Found> {
    pub wanted: Vec<Wanted>,
    pub deadline: Instant,
    pub answer: oneshot::Sender<(CertifiedHeader, Vec<Found>)>,
}

/// Callers by the shard and the height that they read. There is one for each request that has been admitted, at most.
pub type Groups<Wanted, Found> = BTreeMap<(Shard, Height), Vec<Held<Wanted, Found>>>;

#[derive(Default)]
pub struct Gathering {
    /// When this second began, and the reads in it and in the second before.
    pace: Mutex<Option<(Instant, [usize; 2])>>,
    pub keys: Mutex<Groups<Key, ProvenRow>>,
    pub ranges: Mutex<Groups<KeyRange, Scanned>>,
}

impl Gathering {
    /// Counts a read, and says whether it is to be held.
    pub fn note_read(&self, shards: Shards) -> bool {
        let (now, pace) = (Instant::now(), &mut *self.pace.lock());
        let (began, counts) = pace.get_or_insert((now, [0; 2]));
        if now - *began >= SECOND {
            *counts = [0, if now - *began < 2 * SECOND { counts[0] } else { 0 }];
            *began = now;
        }
        counts[0] += 1;
        counts[0].max(counts[1]) >= READS_MIN.max(SHARD_READS_MIN * shards.count())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_client_that_reads_each_shard_often_holds_its_reads() {
        for (shards, a_second, holds) in [(2, 900, false), (64, 1100, true), (1024, 8000, false)] {
            let (gathering, shards) = (Gathering::default(), Shards::new(shards).unwrap());
            for _ in 0..3 {
                (1..a_second).for_each(|_| _ = gathering.note_read(shards));
                tokio::time::advance(SECOND).await;
            }
            assert_eq!(gathering.note_read(shards), holds);
            tokio::time::advance(2 * SECOND).await;
            assert!(!gathering.note_read(shards));
        }
    }
}
