//! How long a seat waits. None of this bears on safety: it only decides how soon a round is given up.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use proofs::{Header, Height, PeerKey};

use crate::time::{Now, Tick, ms};

/// Blocks are at least this far apart, so that a window of 64 is a usable time.
pub const BLOCK_GAP: Duration = ms(200);
/// With nothing to do, a leader waits this much longer, and then proposes anyway so that staleness shows.
pub const IDLE_WAIT: Duration = ms(800);
/// A block is dated when its batches were cut, which is taken to be at most this long before it is proposed.
pub const CUT_TO_PROPOSAL_MAX: Duration = ms(150);
/// A block's time is this close to every voter's clock.
pub const CLOCK_SKEW_MAX: Duration = ms(10_000);

const PATIENCE_MIN: Duration = ms(330);
const PATIENCE_MAX: Duration = ms(8_000);
/// With a third of the leaders silent, this many skips in a row says nothing about the network.
const SKIPS_BY_CHANCE: u32 = 3;
/// Smaller blocks than this are too little work to be why a round is slow.
const LOADED_BYTES: u32 = 64 << 10;

pub struct Pace {
    patience: Duration,
    skips: u32,
    is_loaded: bool,
    /// The last block's height, and when its child was due.
    last_due: (Height, Tick),
    /// A moving average of how long a busy round takes.
    pub round: Duration,
    /// How long leaders have lately taken to propose, and quorums to vote.
    pub proposing: Lately,
    pub voting: Lately,
    /// Peers whose link broke, or who did not propose, and that have not been heard from since.
    pub silent: BTreeSet<PeerKey>,
}

/// One step of the last few rounds.
#[derive(Default)]
pub struct Lately {
    times: VecDeque<Duration>,
    /// What two in three took no longer than, so that liars who are late on purpose do not move it.
    usual: Duration,
}

impl Lately {
    const ROUNDS: usize = 9;

    pub fn note(&mut self, took: Duration) {
        self.times.push_front(took);
        self.times.truncate(Self::ROUNDS);
        let mut sorted = Vec::from(self.times.clone());
        sorted.sort_unstable();
        self.usual = sorted[(sorted.len() - 1) * 2 / 3];
    }
}

impl Default for Pace {
    fn default() -> Self {
        Self {
            patience: PATIENCE_MIN,
            skips: 0,
            is_loaded: false,
            last_due: Default::default(),
            round: BLOCK_GAP,
            proposing: Lately::default(),
            voting: Lately::default(),
            silent: BTreeSet::new(),
        }
    }
}

impl Pace {
    /// How long after a proposal is due a seat votes to skip.
    pub fn patience(&self) -> Duration {
        let doublings = (self.skips.saturating_sub(SKIPS_BY_CHANCE).div_ceil(2)).min(5);
        // A leader that gives up on slow batches makes a thin block, which costs the seats as many pairings as a full one.
        let needed = match self.is_loaded {
            true => (4 * self.proposing.usual).saturating_sub(BLOCK_GAP),
            false => 2 * self.proposing.usual,
        };
        let needed = needed.max(2 * self.voting.usual).min(3 * PATIENCE_MIN);
        (self.patience.max(needed) * (1 << doublings)).min(PATIENCE_MAX)
    }

    /// How long before what was said in a round is said again. No wait will bring a lost message, so a seat that
    /// has grown patient must say it again well before it gives up, or it would only grow more patient still.
    pub fn resend_gap(&self) -> Duration {
        (self.patience() / 3).clamp(PATIENCE_MIN, 3 * PATIENCE_MIN)
    }

    /// When the batches for `parent`'s child are cut, in a round that was entered at `entered_at`.
    ///
    /// That is one gap after the parent's time. But a liar can date a block seconds ahead, and later ones must
    /// follow it. Members then keep to the beat that its time sets, which they still all share. That is done
    /// only then, since a member that has missed a block can land on the beat before everyone else's.
    pub fn due(&mut self, now: Now, entered_at: Tick, parent: &Header) -> Tick {
        let mut due = now.tick_of(parent.time + BLOCK_GAP, 2 * CLOCK_SKEW_MAX);
        let after_last = if self.last_due.0 == parent.height { Duration::ZERO } else { BLOCK_GAP / 2 };
        let earliest =
            Tick(entered_at.0.saturating_sub(CUT_TO_PROPOSAL_MAX)).max(self.last_due.1 + after_last);
        if due > entered_at + 2 * BLOCK_GAP {
            due.0 -= BLOCK_GAP * (due.since(earliest).as_micros() / BLOCK_GAP.as_micros()) as u32;
        }
        (self.last_due, self.is_loaded) = ((parent.height, due), parent.load >= LOADED_BYTES);
        due
    }

    /// We gave up on a leader that turned out to be there. Liars can be late on purpose, so this never makes us
    /// wait much longer than rounds really take.
    pub fn was_hasty(&mut self) {
        self.patience = (self.patience * 3 / 2).min(self.round * 3).clamp(PATIENCE_MIN, PATIENCE_MAX / 2);
    }

    pub fn skipped(&mut self) {
        self.skips = self.skips.saturating_add(1);
    }

    pub fn notarized(&mut self, took: Option<Duration>) {
        self.skips = 0;
        self.patience = (self.patience * 15 / 16).max(PATIENCE_MIN);
        if let Some(took) = took {
            self.round = ((self.round * 3 + took.min(self.round * 3)) / 4).max(BLOCK_GAP);
        }
    }
}

#[cfg(test)]
mod tests {
    use fixtures::Log;
    use proofs::Time;

    use super::*;

    /// How long after its round began the child of the block at `height` is due, if that block is dated `ahead`.
    fn wait(pace: &mut Pace, height: u64, ahead: Duration) -> Duration {
        let made = BLOCK_GAP * height as u32;
        let parent =
            Header { height: Height(height), time: Time(0) + made + ahead, ..*Log::busy(1).certified(1) };
        let now = Now { tick: Tick(made + ms(15)), wall: Time(0) + made + ms(15) };
        pace.due(now, now.tick, &parent).since(now.tick)
    }

    #[test]
    fn slow_steps_make_a_member_patient_within_a_bound_and_only_while_they_last() {
        for is_voting in [false, true] {
            let mut pace = Pace::default();
            let mut after_steps_of = |took| {
                let step = if is_voting { &mut pace.voting } else { &mut pace.proposing };
                (0..9).for_each(|_| step.note(ms(took)));
                pace.patience().as_millis()
            };
            assert_eq!([100, 5000, 300, 150].map(&mut after_steps_of), [330, 990, 600, 330]);
        }
    }

    #[test]
    fn under_load_slow_proposals_are_allowed_for_steeply() {
        let (mut pace, light) = (Pace::default(), Log::busy(1).certified(1));
        let mut after_proposals_in = |took, load| {
            pace.due(
                Now { tick: Tick::default(), wall: light.time },
                Tick::default(),
                &Header { load, ..*light },
            );
            (0..9).for_each(|_| pace.proposing.note(ms(took)));
            pace.patience().as_millis()
        };
        assert_eq!(
            [5000, 250, 150, 100].map(|took| after_proposals_in(took, LOADED_BYTES)),
            [990, 800, 400, 330]
        );
        assert_eq!(after_proposals_in(250, LOADED_BYTES - 1), 500);
    }

    #[test]
    fn neither_distance_nor_a_third_of_the_leaders_dawdling_makes_a_silent_one_cost_more() {
        let mut pace = Pace::default();
        for round in 0..30 {
            pace.proposing.note(ms(if round % 3 == 2 { 320 } else { 120 }));
            pace.voting.note(ms(150));
            pace.notarized(Some(ms(500)));
            assert_eq!(pace.patience(), PATIENCE_MIN);
        }
    }

    #[test]
    fn neither_a_missed_block_nor_one_dated_ahead_puts_a_member_off_the_beat() {
        let mut pace = Pace::default();
        for (height, ahead) in [(1, 0), (2, 0), (5, 0), (6, 0), (7, 4000), (8, 4000)] {
            assert_eq!(wait(&mut pace, height, ms(ahead)), ms(185), "after block {height}");
        }
    }
}
