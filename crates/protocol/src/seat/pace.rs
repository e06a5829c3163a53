//! How long a seat waits. None of this bears on safety: it only decides how soon a round is given up.

use std::collections::BTreeSet;
use std::time::Duration;

use proofs::PeerKey;

use crate::time::ms;

/// Blocks are at least this far apart, so that a window of 64 is a usable time.
pub const BLOCK_GAP: Duration = ms(200);
/// With nothing to do, a leader waits this much longer, and then proposes anyway so that staleness shows.
pub const IDLE_WAIT: Duration = ms(800);
/// A block's time is this close to every voter's clock.
pub const CLOCK_SKEW_MAX: Duration = ms(10_000);

const PATIENCE_MIN: Duration = ms(330);
const PATIENCE_MAX: Duration = ms(8_000);
/// With a third of the leaders silent, this many skips in a row says nothing about the network.
const SKIPS_BY_CHANCE: u32 = 3;

pub struct Pace {
    patience: Duration,
    skips: u32,
    /// A moving average of how long a busy round takes.
    pub round: Duration,
    /// Peers whose link broke, or who did not propose, and that have not been heard from since.
    pub silent: BTreeSet<PeerKey>,
}

impl Default for Pace {
    fn default() -> Self {
        Self { patience: PATIENCE_MIN, skips: 0, round: BLOCK_GAP, silent: BTreeSet::new() }
    }
}

impl Pace {
    /// How long after a proposal is due a seat votes to skip.
    pub fn patience(&self) -> Duration {
        let doublings = (self.skips.saturating_sub(SKIPS_BY_CHANCE).div_ceil(2)).min(5);
        (self.patience * (1 << doublings)).min(PATIENCE_MAX)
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
