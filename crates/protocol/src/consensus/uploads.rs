//! How much longer a seat waits for a large payload, whose leader may have a slow uplink.
//!
//! A leader can lower its cap, but not below one transaction. A liar can name any length and be slow on purpose, so a leader's
//! own slowness never earns it time. After another broker's leader has been skipped for want of a large payload, it is waited for
//! once. From then on it gets only what brokers with over a third of the stake have needed, since one of those is honest.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::BrokerId;

use crate::runtime::ms;

/// The usual timeouts allow for an upload of this much.
const USUAL_BYTES: usize = 128 << 10;
/// They allow for a round of about this long.
const USUAL_TIME: Duration = ms(1000);
/// A little under 5 Mbit/s.
const SLOW_BYTES_A_MS: u64 = 500;
const TIME_MAX: Duration = ms(20_000);
/// The most that a leader gets on the word of brokers that may all be lying.
const FIRST_TIME_MAX: Duration = ms(9_000);
/// For this many rounds after a payload has come faster than an office could send it, a skip is put down to its leader alone.
const FAST_ROUNDS: u32 = 32;
/// A leader gets at most this many times an office's time.
const SLOWNESS_MAX: u32 = 8;
/// Seats are patient for this many blocks after a skip.
const PATIENT_BLOCKS: u64 = 256;
/// A broker's need is remembered for this many blocks, so a liar is waited for no oftener.
const MEMORY_BLOCKS: u64 = 4096;

/// How much longer than usual an office's uplink needs for `bytes`.
pub fn slow_upload_time(bytes: usize) -> Duration {
    ms(bytes.saturating_sub(usual_bytes()) as u64 / crate::knob!("U_RATE", SLOW_BYTES_A_MS as f64) as u64)
}

fn usual_bytes() -> usize {
    crate::knob!("U_BYTES", USUAL_BYTES as f64) as usize
}

/// One round's payload.
#[derive(Clone, Copy, Default)]
pub struct Upload {
    /// The broker of its leader, unless that is on trial. Then it gets no time, and its skip shows nothing.
    pub broker: Option<BrokerId>,
    /// How much is uploaded to spread it.
    pub bytes: usize,
}

/// How much further time a broker's leaders have lately seemed to need.
struct Need {
    time: Duration,
    /// The count of blocks at which it is forgotten.
    until: u64,
}

#[derive(Default)]
pub struct Uploads {
    blocks: u64,
    patient_until: u64,
    needs: BTreeMap<BrokerId, Need>,
    /// What brokers with over a third of the stake have needed.
    common_need: Duration,
    fast_rounds_left: u32,
    last_round: Duration,
}

impl Uploads {
    /// The further time that `upload` gets.
    pub fn time_for(&self, upload: Upload) -> Duration {
        let Some(broker) = upload.broker.filter(|_| self.blocks < self.patient_until) else {
            return Duration::ZERO;
        };
        let office = slow_upload_time(upload.bytes);
        let common = self.common_need.min(office * SLOWNESS_MAX).min(TIME_MAX);
        match self.needs.get(&broker) {
            None => {
                let greatest = self.needs.values().map(|need| need.time).max().unwrap_or_default();
                common.max(greatest.clamp(office, 2 * office).min(FIRST_TIME_MAX))
            }
            // It has had that long in vain.
            Some(need) if need.time > self.common_need * 3 / 2 => Duration::ZERO,
            Some(_) => common,
        }
    }

    /// A round was skipped for want of `upload`, and `took` that long.
    pub fn missed(&mut self, upload: Upload, took: Duration) {
        (self.last_round, self.fast_rounds_left) = (took, self.fast_rounds_left.saturating_sub(1));
        if upload.broker.is_some() && upload.bytes > usual_bytes() && self.fast_rounds_left == 0 {
            self.note_need(upload, slow_upload_time(upload.bytes).max(2 * self.time_for(upload)));
            self.patient_until = self.blocks + PATIENT_BLOCKS;
        }
    }

    /// A round was notarized, and `took` that long.
    pub fn came(&mut self, upload: Upload, took: Duration) {
        let given = self.time_for(upload);
        if !given.is_zero() && took > USUAL_TIME {
            self.note_need(upload, given.min(2 * took));
        }
        self.blocks += 1;
        // A payload is usually sent in the round before its own.
        let both = took + std::mem::replace(&mut self.last_round, took);
        let is_fast = both < (slow_upload_time(upload.bytes) * 2 / 3).min(2 * USUAL_TIME);
        self.fast_rounds_left = if is_fast { FAST_ROUNDS } else { self.fast_rounds_left.saturating_sub(1) };
        if is_fast {
            self.patient_until = 0;
            // The brokers are not forgotten, or one liar's quick payload would have the others waited for again.
            self.needs.values_mut().for_each(|need| need.time = Duration::ZERO);
        }
    }

    fn note_need(&mut self, upload: Upload, time: Duration) {
        let time = time.min(TIME_MAX);
        let broker =
            upload.broker.filter(|broker| self.needs.get(broker).is_none_or(|need| need.time <= time));
        self.needs.extend(broker.map(|broker| (broker, Need { time, until: self.blocks + MEMORY_BLOCKS })));
    }

    /// Weighs the needs after each round. `stake` names each broker once for each equal share that it holds.
    pub fn weigh(&mut self, stake: impl ExactSizeIterator<Item = BrokerId>) {
        self.needs.retain(|_, need| self.blocks < need.until);
        let third = stake.len() / 3;
        let stake = stake.take_while(|_| self.blocks < self.patient_until);
        let mut times = Vec::from_iter(stake.filter_map(|broker| Some(self.needs.get(&broker)?.time)));
        times.sort_unstable();
        self.common_need = times.into_iter().nth_back(third).unwrap_or_default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An office needs 4 s more for it.
    fn large(broker: u32) -> Upload {
        Upload { broker: Some(BrokerId(broker)), bytes: USUAL_BYTES + 2_000_000 }
    }

    /// The seconds that each of six equal brokers now gets.
    fn seconds(uploads: &mut Uploads) -> [u64; 6] {
        uploads.weigh((0..6).map(BrokerId));
        std::array::from_fn(|broker| uploads.time_for(large(broker as u32)).as_secs())
    }

    fn after_missing(uploads: &mut Uploads, brokers: &[u32]) -> [u64; 6] {
        for broker in brokers {
            seconds(uploads);
            uploads.missed(large(*broker), ms(4000));
        }
        seconds(uploads)
    }

    #[test]
    fn a_third_of_the_stake_earns_itself_no_time_and_more_earns_it_within_a_bound() {
        let mut uploads = Uploads::default();
        assert_eq!(after_missing(&mut uploads, &[0, 1, 0, 1]), [0, 0, 8, 8, 8, 8]);
        assert_eq!(after_missing(&mut uploads, &[2]), [4, 0, 0, 8, 8, 8]);
        assert_eq!(after_missing(&mut uploads, &[3]), [8, 8, 0, 0, 8, 8]);
        assert_eq!(after_missing(&mut uploads, &[0, 1, 2].repeat(9)), [20; 6]);
        assert_eq!(uploads.time_for(Upload { bytes: USUAL_BYTES, ..large(5) }), Duration::ZERO);
    }

    #[test]
    fn a_payload_that_needed_our_patience_does_not_end_it() {
        let mut uploads = Uploads::default();
        uploads.missed(large(0), ms(100));
        uploads.came(large(1), ms(2500));
        assert_eq!(seconds(&mut uploads)[2], 4);
    }

    #[test]
    fn a_failed_trial_or_a_small_payload_shows_nothing() {
        let mut uploads = Uploads::default();
        uploads.missed(Upload { broker: None, ..large(0) }, ms(500));
        uploads.missed(Upload { bytes: 1000, ..large(0) }, ms(500));
        assert_eq!(seconds(&mut uploads), [0; 6]);
    }

    #[test]
    fn a_quick_payload_ends_the_patience_and_gives_no_liar_another_turn() {
        let mut uploads = Uploads::default();
        after_missing(&mut uploads, &[0, 1]);
        uploads.came(large(2), ms(100));
        assert_eq!(seconds(&mut uploads)[2], 8, "that one may have come during the skipped round");
        uploads.came(large(2), ms(100));
        assert_eq!(after_missing(&mut uploads, &[0]), [0; 6]);
        assert_eq!(after_missing(&mut uploads, &[0; FAST_ROUNDS as usize]), [0, 0, 4, 4, 4, 4]);
    }

    #[test]
    fn a_leader_that_is_slow_on_purpose_is_waited_for_once_and_cannot_keep_the_seats_patient() {
        let mut uploads = Uploads::default();
        after_missing(&mut uploads, &[0]);
        uploads.came(large(1), ms(4000));
        assert_eq!(seconds(&mut uploads), [0, 0, 4, 4, 4, 4]);
        (1..PATIENT_BLOCKS).for_each(|_| uploads.came(large(1), ms(4000)));
        assert_eq!(seconds(&mut uploads), [0; 6]);
    }
}
