//! How long something takes, as TCP estimates a round trip: a smoothed mean and a smoothed deviation.

use std::time::Duration;

use tokio::time::Instant;

/// The mean is of at least this many samples, once there have been so many.
const SAMPLES: f64 = 16.0;
/// A busy client gets hundreds of samples from one block, so the mean is also of all that came within about this long.
const SPAN: Duration = Duration::from_secs(4);

pub struct Estimator {
    mean: f64,
    deviation: f64,
    /// How many samples those two stand for.
    weight: f64,
    noted_at: Option<Instant>,
}

impl Estimator {
    /// `guess` counts as the first sample.
    pub fn new(guess: Duration) -> Self {
        Self { mean: guess.as_secs_f64(), deviation: 0.0, weight: 1.0, noted_at: None }
    }

    pub fn is_guess(&self) -> bool {
        self.noted_at.is_none()
    }

    /// A time that is seldom exceeded.
    pub fn timeout(&self) -> Duration {
        Duration::from_secs_f64(self.mean + (self.mean / 2.0).max(3.0 * self.deviation))
    }

    pub fn note(&mut self, now: Instant, took: Duration) {
        let passed = self.noted_at.replace(now).map_or(0.0, |at| (now - at).div_duration_f64(SPAN));
        self.weight = (self.weight * (1.0 - passed)).max(self.weight.min(SAMPLES - 1.0)) + 1.0;
        // One stall must not spoil the estimate.
        let error = took.as_secs_f64().min(8.0 * self.mean + 1e-3) - self.mean;
        self.mean += error / self.weight;
        self.deviation += (error.abs() - self.deviation) / self.weight.max(SAMPLES);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_few_samples_outweigh_the_guess_and_one_stall_does_not_outweigh_them() {
        let (mut estimator, start) = (Estimator::new(50 * MS), Instant::now());
        (0..4).for_each(|nth| estimator.note(start + nth * SPAN, 200 * MS));
        assert!((200 * MS..320 * MS).contains(&estimator.timeout()), "{:?}", estimator.timeout());
        (4..40).for_each(|nth| estimator.note(start + nth * SPAN, 200 * MS));
        estimator.note(start + 40 * SPAN, 30_000 * MS);
        assert!(estimator.timeout() < 600 * MS, "{:?}", estimator.timeout());
    }
}
