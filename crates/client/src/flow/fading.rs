//! A sum whose terms fade exponentially.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy, Default)]
pub struct Fading(Option<(f64, Instant)>);

impl Fading {
    /// The sum of what was added within about `span`.
    pub fn at(self, now: Instant, span: Duration) -> f64 {
        self.0.map_or(0.0, |(sum, at)| sum * (-(now - at).div_duration_f64(span)).exp())
    }

    pub fn add(&mut self, now: Instant, span: Duration, term: f64) {
        self.0 = Some((self.at(now, span) + term, now));
    }

    pub fn raise_to(&mut self, now: Instant, span: Duration, least: f64) {
        self.0 = Some((self.at(now, span).max(least), now));
    }
}
