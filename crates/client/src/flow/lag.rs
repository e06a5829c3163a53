//! How much longer than usual a client's reads take. That includes the queues that no one server sees: the client's own,
//! and those on the way through a member to a keeper. The client only reports it, and its proxies decide.

use std::time::Duration;

use tokio::time::Instant;

use super::fading::Fading;

const SPAN: Duration = Duration::from_millis(500);
/// A read counts as no later than this many seconds, so one silent shard is no overload.
const LATENESS_MAX: f64 = 1.0;
/// The mean has this many reads of no lag in it, so that it fades once reads stop.
const PRIOR_READS: f64 = 0.1;
/// Fewer reads do not show what is usual.
const READS_MIN: f64 = 3.0;
/// The usual time rises by this much a second, so a client that has moved further away does not lag for ever.
const DRIFT: f64 = 0.001;

#[derive(Default)]
pub struct ReadLag {
    reads: Fading,
    seconds: Fading,
    /// The least that the mean has been, as of some time.
    usual: Option<(f64, Instant)>,
}

impl ReadLag {
    fn usual(&self, now: Instant) -> f64 {
        self.usual.map_or(f64::INFINITY, |(usual, at)| usual + DRIFT * (now - at).as_secs_f64())
    }

    pub fn note(&mut self, now: Instant, took: Duration) {
        let usual = self.usual(now);
        self.reads.add(now, SPAN, 1.0);
        self.seconds.add(now, SPAN, took.as_secs_f64().min(usual + LATENESS_MAX));
        let reads = self.reads.at(now, SPAN);
        if reads >= READS_MIN {
            self.usual = Some((usual.min(self.seconds.at(now, SPAN) / reads), now));
        }
    }

    pub fn at(&self, now: Instant) -> Duration {
        let (reads, seconds) = (self.reads.at(now, SPAN), self.seconds.at(now, SPAN));
        let excess = self.usual.map_or(0.0, |_| seconds - reads * self.usual(now));
        Duration::from_secs_f64(excess.max(0.0) / (reads + PRIOR_READS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neither_distance_nor_one_silent_shard_is_lag_and_a_queue_is_until_reads_stop() {
        let (mut lag, mut now, ms) = (ReadLag::default(), Instant::now(), Duration::from_millis);
        let mut read = |took: fn(u64) -> u64| {
            for nth in 0..300 {
                now += ms(10);
                lag.note(now, ms(took(nth)));
            }
            [now, now + ms(6000)].map(|at| lag.at(at).as_millis())
        };
        assert_eq!(read(|_| 700), [0, 0]);
        assert!(read(|nth| if nth % 16 == 0 { 60_000 } else { 700 })[0] < 80);
        assert!(matches!(read(|_| 1100), [380..=400, ..5]));
    }
}
