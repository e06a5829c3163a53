//! How long things took, to within 1%, in a fixed amount of memory. A wait that never ended counts too.

use std::time::Duration;

use foldhash::HashMap;

/// Stands for a wait that never ended, since JSON has no infinity.
pub const FOREVER_MS: f64 = 1e12;

/// How many waits there were of each length in microseconds, rounded up to 8 significant bits.
#[derive(Clone, Default)]
pub struct Waits(HashMap<u64, u64>);

fn ms(us: u64) -> f64 {
    if us == u64::MAX { FOREVER_MS } else { us as f64 / 1000.0 }
}

impl Waits {
    /// `None` never ended.
    pub fn add(&mut self, wait: Option<Duration>) {
        let us = wait.map_or(u64::MAX, |wait| wait.as_micros() as u64);
        *self.0.entry(us | u64::MAX.unbounded_shr(us.leading_zeros() + 8)).or_default() += 1;
    }

    pub fn absorb(&mut self, other: &Self) {
        other.0.iter().for_each(|(&us, count)| *self.0.entry(us).or_default() += count);
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    /// The least that `percent` of the waits were within, or 0 if there were none.
    pub fn percentile_ms(&self, percent: u64) -> f64 {
        let mut left = (self.count() * percent).div_ceil(100);
        let reaches = |(_, count): &(f64, u64)| {
            left = left.saturating_sub(*count);
            left == 0
        };
        self.counts().into_iter().find(reaches).map_or(0.0, |(ms, _)| ms)
    }

    /// Each length in milliseconds with its count. Unlike percentiles, these add up across machines.
    pub fn counts(&self) -> Vec<(f64, u64)> {
        let mut counts = Vec::from_iter(&self.0);
        counts.sort_unstable();
        counts.into_iter().map(|(&us, &count)| (ms(us), count)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_never_under_the_truth_and_counts_what_never_ended() {
        let mut waits = Waits::default();
        (1..=990).for_each(|ms| waits.add(Some(Duration::from_millis(ms))));
        (0..10).for_each(|_| waits.add(None));
        assert!((500.0..505.0).contains(&waits.percentile_ms(50)));
        assert!((990.0..1000.0).contains(&waits.percentile_ms(99)));
        waits.add(None);
        assert_eq!(waits.percentile_ms(99), FOREVER_MS);
    }
}
