//! How long a seat that has voted for a block waits for a few voters that are far slower than the rest.
//!
//! If liars vote only to skip, every honest vote is needed. But a slow voter looks like a liar that has fallen silent, so seats
//! wait for one only now and then in a run of skips, and only while votes do come after their rounds have been skipped. Each such
//! wait is half as long again as the last, so it is never much over half of the stall so far.

use std::time::Duration;

use proofs::Round;

use crate::runtime::ms;

/// Seats agree on when to wait by the round's number. It shares no factor with the number of leaders, so each has its turn.
pub const PROBE_ROUNDS: u32 = 8;
const FIRST_WAIT: Duration = ms(24_000);

#[derive(Default)]
pub struct LateVotes {
    /// The least that we wait after our vote, in the present round.
    patience: Duration,
    /// The longest of those waits that has been in vain, since a round was last notarized.
    in_vain: Duration,
    skips: u32,
    /// For how many more rounds the last late vote counts.
    rounds_left: u32,
}

impl LateVotes {
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// Whether `round` is one in which seats may wait longer.
    pub fn is_probe(&self, round: Round) -> bool {
        self.skips >= PROBE_ROUNDS && round.0.is_multiple_of(PROBE_ROUNDS)
    }

    /// A vote to notarize has come for a round that was skipped.
    pub fn heard(&mut self) {
        self.rounds_left = 2 * PROBE_ROUNDS;
    }

    /// The round before `next` was skipped, this long after our vote for its block if we cast one.
    pub fn skipped(&mut self, next: Round, waited: Option<Duration>) {
        (self.skips, self.rounds_left) = (self.skips.saturating_add(1), self.rounds_left.saturating_sub(1));
        if let Some(waited) = waited {
            self.in_vain = self.in_vain.max(waited.min(std::mem::take(&mut self.patience)));
        }
        if self.is_probe(next) && self.rounds_left > 0 {
            self.patience = FIRST_WAIT.max(self.in_vain * 3 / 2);
        }
    }

    /// A round was notarized, and `took` that long. Patience lasts only while every round needs it.
    pub fn notarized(&mut self, took: Duration) {
        let is_needed = 4 * took > self.patience;
        *self = Self { patience: if is_needed { self.patience } else { Duration::ZERO }, ..Self::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds of each longer wait in 32 skipped rounds.
    fn waits(late: &mut LateVotes, are_heard: bool, waited: Duration) -> Vec<u64> {
        let wait = |round| {
            are_heard.then(|| late.heard());
            late.skipped(Round(round), Some(waited));
            late.patience().as_secs()
        };
        (1..=32).map(wait).filter(|seconds| *seconds > 0).collect()
    }

    #[test]
    fn waits_grow_only_with_late_votes_and_with_time_that_was_really_waited() {
        assert_eq!(waits(&mut LateVotes::default(), false, Duration::MAX), [0; 0]);
        assert_eq!(waits(&mut LateVotes::default(), true, ms(100)), [24; 4]);
        let mut late = LateVotes::default();
        assert_eq!(waits(&mut late, true, Duration::MAX), [24, 36, 54, 81]);
        let after_rounds_of = [70_000, 200].map(|took| {
            late.notarized(ms(took));
            late.patience().as_secs()
        });
        assert_eq!(after_rounds_of, [81, 0]);
    }
}
