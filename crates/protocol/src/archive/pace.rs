//! How fast an archivist does the work that all of its vault's archivists may be doing at once.
//!
//! Each one fetches and checks the whole of a new snapshot, and rebuilds every stripe that no repairer has delivered. A
//! federation pays for those bytes up to 200 times, so the archivists share one pace.

use std::ops::Range;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::settings::Settings;

use crate::consensus::BLOCK_GAP;
use crate::runtime::{Options, ms};

/// The most that a peer fetches and sends to fill the archive. At 40,000 bookings a second a repairer needs a twentieth.
pub const BYTES_A_SECOND: u64 = 8 << 20;
/// The archivist's timeouts suit a pace of this or more.
const TIMED_FOR_BYTES_A_SECOND: u64 = 2 << 20;
/// What all of a vault's archivists rebuild together. With 12 or fewer, each peer's own pace is the lower limit.
const VAULT_BYTES_A_SECOND: f64 = (96 << 20) as f64;
/// A longer pause could be taken for a lack of progress.
const GAP_MAX: Duration = ms(3000);

/// For how many blocks of an epoch a large pool is left to settle, before the last epoch is archived.
pub fn settling_blocks(settings: Settings) -> u64 {
    settings.epoch_blocks / 16
}

pub fn stripe_bytes(catalog: &Catalog, items: &Range<u32>) -> usize {
    catalog.codings(items).iter().map(|coding| coding.len as usize).sum()
}

/// This peer's own pace, which leaves half of a limited uplink to the log.
fn bytes_a_second(options: &Options) -> u64 {
    options.sent_bytes_per_s.map_or(BYTES_A_SECOND, |limit| limit.get().div_ceil(2).min(BYTES_A_SECOND))
}

/// How long `bytes` take at this peer's pace.
pub fn time_for(options: &Options, bytes: usize) -> Duration {
    Duration::from_micros(bytes as u64 * 1_000_000 / bytes_a_second(options))
}

/// How many times as long as usual this peer waits, so that it does not take work at its own pace for stuck.
pub fn slowness(options: &Options) -> u32 {
    (TIMED_FOR_BYTES_A_SECOND / bytes_a_second(options)).max(1) as u32
}

/// How slow the holders of the last few stripes were. The least counts, so liars cannot raise it while others answer.
#[derive(Default)]
pub struct Slowness([u64; 4]);

impl Slowness {
    const MAX: u64 = 32;

    pub fn note(&mut self, slowness: u64) {
        self.0.rotate_left(1);
        self.0[0] = slowness;
    }

    /// Until stripes have come, our own uplink is the best guess at the holders'.
    pub fn of_holders(&self, options: &Options) -> u32 {
        slowness(options).max(self.0.into_iter().fold(Self::MAX, u64::min) as u32)
    }
}

/// The time from the start of a stripe of `bytes` to the start of the next. All `stripes_left` must fit in `time_left`.
pub fn gap(archivists: usize, bytes: usize, stripes_left: usize, time_left: Duration) -> Duration {
    let shared = Duration::from_secs_f64(bytes as f64 * archivists as f64 / VAULT_BYTES_A_SECOND);
    shared.min(time_left / stripes_left.max(1) as u32).min(GAP_MAX)
}

/// How much longer a snapshot may take, if the registry asked for it `age` blocks ago and gives it so many `blocks`.
pub fn snapshot_time_left(blocks: u64, age: u64) -> Duration {
    BLOCK_GAP * blocks.saturating_sub(age) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(archivists: usize, megabytes: usize) -> u64 {
        seconds_within(512, archivists, megabytes)
    }

    /// The seconds that a snapshot of `megabytes` takes, in a log that makes blocks at full pace.
    fn seconds_within(blocks: u64, archivists: usize, megabytes: usize) -> u64 {
        let after = |spent: Duration, stripes_left| {
            let time_left = snapshot_time_left(blocks, spent.div_duration_f64(BLOCK_GAP) as u64);
            spent + gap(archivists, 256 << 10, stripes_left, time_left)
        };
        (1..=4 * megabytes).rev().fold(Duration::ZERO, after).as_secs()
    }

    #[test]
    fn holders_get_more_time_only_after_four_slow_stripes_in_a_row() {
        let mut learned = Slowness::default();
        let after_each = [20, 9, 20, 20, 900, 900, 900, 900, 0].map(|slowness| {
            learned.note(slowness);
            learned.of_holders(&Options::default())
        });
        assert_eq!(after_each, [1, 1, 1, 9, 9, 20, 20, 32, 1]);
    }

    #[test]
    fn more_archivists_each_go_slower_but_never_fall_behind_the_registry() {
        assert_eq!([seconds(4, 25), seconds(200, 25), seconds(200, 2500)], [1, 52, 102]);
    }

    #[test]
    fn a_long_turn_lets_a_large_shard_keep_to_the_shared_pace() {
        let megabytes_a_second = |blocks| 200 * 240 / seconds_within(blocks, 200, 240);
        assert_eq!([512, 4096].map(megabytes_a_second), [470, 96]);
    }
}
