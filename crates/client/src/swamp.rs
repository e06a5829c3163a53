//! Whether a client is *swamped*: it has gone on refusing much of its work.
//!
//! A queue in the federation then absorbs nothing. It only makes blocks long, and with them all that a peer keeps by
//! the block. So a swamped client keeps under a second of work there, and half as much waiting. That would starve a
//! federation that needs longer, so a large or distant one is spared, and now and then the client starts afresh.

use std::time::Duration;

use tokio::time::Instant;

const WORK: Duration = Duration::from_millis(900);
/// A larger pool's rounds are long whatever is in them, so short blocks would only get less done.
const MEMBERS_MAX: usize = 32;
/// A stall makes one period of heavy refusals. It takes this many more of those than of periods with hardly any.
const HEAVY_PERIODS: u32 = 3;
const SPELL_MAX: Duration = Duration::from_secs(120);

#[derive(Default)]
pub struct Swamp {
    is_small: bool,
    quickest: Option<Duration>,
    /// In this period.
    refused: u32,
    heavy_periods: u32,
    since: Option<Instant>,
    /// How many a second have ended over the last few periods, and the most that this has lately been.
    rate: f64,
    best_rate: f64,
}

impl Swamp {
    pub fn note_pool(&mut self, members: usize) {
        self.is_small = members <= MEMBERS_MAX;
    }

    pub fn note_ended(&mut self, took: Duration) {
        self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min(took)));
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
            refused if refused <= ended / 16 => self.heavy_periods.saturating_sub(1),
            refused => (self.heavy_periods + u32::from(refused > ended / 4)).min(2 * HEAVY_PERIODS),
        };
        let is_swamped = self.is_small && self.heavy_periods >= HEAVY_PERIODS;
        self.since = is_swamped.then(|| self.since.unwrap_or_else(Instant::now));
    }

    /// How many may run at once, if it is swamped. Work is reckoned at the best rate, and no less than `rate_min`. At
    /// the last rate, each small window could lead to a smaller still.
    pub fn room(&self, rate_min: f64) -> Option<usize> {
        let work = WORK.max(2 * self.since.and(self.quickest)?);
        Some((work.as_secs_f64() * self.best_rate.max(rate_min)) as usize)
    }
}
