//! How much longer a seat waits for a large payload, whose leader may have a slow uplink.
//!
//! A leader can lower its cap, but not below one transaction. A liar can name any length, so a length earns no time until a
//! round has been skipped for want of a large payload, and none while others come quickly. A leader on trial gets none either.

use std::time::Duration;

use crate::runtime::ms;

/// The usual timeouts allow for an upload of this much.
const USUAL_BYTES: usize = 128 << 10;
/// A little under 5 Mbit/s.
const SLOW_BYTES_A_MS: u64 = 500;
const TIME_MAX: Duration = ms(20_000);
/// For this many rounds after a payload has come faster than an office could send it, a skip is put down to its leader alone.
const FAST_ROUNDS: u32 = 32;
const SLOWNESS_MAX: u32 = 8;
/// What a skip has shown is forgotten after this many blocks.
const MEMORY_BLOCKS: u32 = 256;

/// How much longer than usual an office's uplink needs for `bytes`.
pub fn slow_upload_time(bytes: usize) -> Duration {
    ms(bytes.saturating_sub(USUAL_BYTES) as u64 / SLOW_BYTES_A_MS)
}

#[derive(Default)]
pub struct Uploads {
    /// How many times an office's time a leader gets.
    slowness: u32,
    blocks_left: u32,
    fast_rounds_left: u32,
    last_round: Duration,
}

impl Uploads {
    /// The further time for a payload that takes `bytes` of uploads to spread.
    pub fn time_for(&self, bytes: usize) -> Duration {
        (slow_upload_time(bytes) * self.slowness).min(TIME_MAX)
    }

    /// A round with such a payload was skipped, and `took` that long.
    pub fn missed(&mut self, bytes: usize, took: Duration) {
        (self.last_round, self.fast_rounds_left) = (took, self.fast_rounds_left.saturating_sub(1));
        if bytes > USUAL_BYTES && self.fast_rounds_left == 0 {
            (self.slowness, self.blocks_left) = ((2 * self.slowness).clamp(1, SLOWNESS_MAX), MEMORY_BLOCKS);
        }
    }

    /// A round was notarized, and `took` that long.
    pub fn came(&mut self, bytes: usize, took: Duration) {
        self.blocks_left = self.blocks_left.saturating_sub(1);
        // A payload is usually sent in the round before its own.
        let is_fast = took + std::mem::replace(&mut self.last_round, took) < slow_upload_time(bytes) * 2 / 3;
        self.fast_rounds_left = if is_fast { FAST_ROUNDS } else { self.fast_rounds_left.saturating_sub(1) };
        if self.blocks_left == 0 || is_fast {
            self.slowness = 0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: usize = USUAL_BYTES + 2_000_000;

    #[test]
    fn a_length_earns_time_only_after_a_miss_and_within_a_bound() {
        let mut uploads = Uploads::default();
        let after_missing = [1000, LARGE, LARGE, LARGE, LARGE, LARGE].map(|bytes| {
            uploads.missed(bytes, ms(4000));
            uploads.time_for(LARGE).as_secs()
        });
        assert_eq!((after_missing, uploads.time_for(USUAL_BYTES)), ([0, 4, 8, 16, 20, 20], Duration::ZERO));
        uploads.came(LARGE, ms(100));
        assert_eq!(uploads.time_for(LARGE), TIME_MAX, "that one may have come during the skipped round");
        uploads.came(LARGE, ms(100));
        uploads.missed(LARGE, ms(500));
        assert_eq!(uploads.time_for(LARGE), Duration::ZERO);
    }

    #[test]
    fn a_leader_that_is_slow_on_purpose_cannot_keep_the_seats_patient() {
        let mut uploads = Uploads::default();
        uploads.missed(LARGE, ms(500));
        (0..MEMORY_BLOCKS).for_each(|_| uploads.came(LARGE, ms(4000)));
        assert_eq!(uploads.time_for(LARGE), Duration::ZERO);
    }
}
