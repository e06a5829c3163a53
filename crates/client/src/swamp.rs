//! Whether a client is *swamped*: it has gone on refusing much of its work.
//!
//! A queue in the federation then absorbs nothing. It only makes blocks long, and with them all that a peer keeps by
//! the block. So a swamped client keeps half a second of work there. That would starve a federation that needs
//! longer, so one that has never been quick is spared, and now and then the client starts afresh.

use std::time::Duration;

use tokio::time::Instant;

const WORK: Duration = Duration::from_millis(500);
/// A federation that has once answered within this needs no more than [`WORK`] to be kept busy.
const QUICK: Duration = Duration::from_millis(150);
/// A stall makes one period of heavy refusals. It takes this many more of those than of periods with none.
const HEAVY_PERIODS: u32 = 3;
const SPELL_MAX: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Swamp {
    has_been_quick: bool,
    /// In this period.
    refused: u32,
    heavy_periods: u32,
    since: Option<Instant>,
    /// How many a second have ended over the last few periods, and the most that this has lately been.
    rate: f64,
    best_rate: f64,
}

impl Swamp {
    pub fn note_ended(&mut self, took: Duration) {
        self.has_been_quick |= took < QUICK;
    }

    pub fn note_refused(&mut self) {
        self.refused = self.refused.saturating_add(1);
    }

    /// Closes a period in which so many `ended`, at `rate` a second.
    pub fn note_period(&mut self, ended: u32, rate: f64) {
        self.rate += (rate - self.rate) / 4.0;
        self.best_rate = self.rate.max(self.best_rate * 0.99);
        // A client that left sooner would take what the others had given up, and so never come back.
        self.heavy_periods = match std::mem::take(&mut self.refused) {
            _ if self.since.is_some_and(|since| since.elapsed() > SPELL_MAX) => 0,
            0 => self.heavy_periods.saturating_sub(1),
            refused => (self.heavy_periods + u32::from(refused > ended / 4)).min(2 * HEAVY_PERIODS),
        };
        let is_swamped = self.has_been_quick && self.heavy_periods >= HEAVY_PERIODS;
        self.since = is_swamped.then(|| self.since.unwrap_or_else(Instant::now));
    }

    /// How many may run at once, if it is swamped. Work is reckoned at the best rate, and no less than `rate_min`. At
    /// the last rate, each small window could lead to a smaller still.
    pub fn room(&self, rate_min: f64) -> Option<usize> {
        self.since.map(|_| (WORK.as_secs_f64() * self.best_rate.max(rate_min)) as usize)
    }
}
