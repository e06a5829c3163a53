//! Where the time of a client's write requests has gone, for its operator's metrics.

use std::fmt::Write;
use std::time::Duration;

use parking_lot::Mutex;
use protocol::runtime::Histogram;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub enum Stage {
    /// Waiting for room in the window that servers have granted.
    Admission,
    /// Proving that the reads will be fresh.
    Freshness,
    /// The first attempt's reads, with their sealing and signing.
    Reads,
    /// From sending the first attempt's transaction until its receipt is verified.
    Commit,
    /// All that follows the first attempt.
    Retries,
}

const NAMES: [&str; 5] = ["admission", "freshness", "reads", "commit", "retries"];

type Times = [Duration; NAMES.len()];

/// The stages of the write requests that have ended.
#[derive(Clone, Default)]
pub struct Stages {
    each: [Histogram; NAMES.len()],
    whole: Histogram,
    /// Sums, by the bucket of the whole request's time. They show which stage makes the slowest requests slow.
    by_whole: [Times; Histogram::BUCKETS],
}

impl Stages {
    fn note(&mut self, times: Times) {
        let whole = times.iter().sum();
        self.whole.note(whole);
        let sums = &mut self.by_whole[Histogram::bucket_of(whole)];
        for ((histogram, sum), took) in self.each.iter_mut().zip(sums).zip(times) {
            histogram.note(took);
            *sum += took;
        }
    }

    pub fn prometheus_text(&self) -> String {
        let stages = NAMES.into_iter().zip(self.each).chain([("whole", self.whole)]);
        let mut text = Histogram::family(
            "harborline_write_stage_seconds",
            "The stages of this gateway's writes.",
            stages,
        );
        let name = "harborline_write_blame_seconds_total";
        _ = writeln!(text, "# HELP {name} Their sums, by the whole write's bucket.\n# TYPE {name} counter");
        for (bucket, sums) in self.by_whole.iter().enumerate() {
            for (stage, sum) in NAMES.iter().zip(sums).filter(|(_, sum)| !sum.is_zero()) {
                let (whole, seconds) = (Histogram::bound(bucket), sum.as_secs_f64());
                _ = writeln!(text, "{name}{{stage=\"{stage}\",whole=\"{whole}\"}} {seconds}");
            }
        }
        text
    }
}

/// Times one request, and adds that request to the [`Stages`] however it ends.
pub struct Stopwatch<'a> {
    stages: &'a Mutex<Stages>,
    times: Times,
    running: (Stage, Instant),
}

impl<'a> Stopwatch<'a> {
    pub fn start(stages: &'a Mutex<Stages>) -> Self {
        Self { stages, times: Times::default(), running: (Stage::Admission, Instant::now()) }
    }

    /// Ends the stage that is running. [`Stage::Retries`] lasts until the request ends.
    pub fn enter(&mut self, next: Stage) {
        let (now, (stage, since)) = (Instant::now(), self.running);
        self.times[stage as usize] += now - since;
        self.running = (if matches!(stage, Stage::Retries) { stage } else { next }, now);
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        self.enter(Stage::Retries);
        self.stages.lock().note(self.times);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_moment_of_a_request_is_in_one_stage() {
        let stages = Mutex::default();
        let mut watch = Stopwatch::start(&stages);
        use Stage::*;
        for (stage, ms) in
            [(Reads, 10), (Freshness, 100), (Reads, 20), (Commit, 250), (Retries, 5), (Reads, 15)]
        {
            watch.enter(stage);
            tokio::time::advance(Duration::from_millis(ms)).await;
        }
        drop(watch);
        let text = stages.lock().prometheus_text();
        for line in [
            r#"stage_seconds_sum{stage="reads"} 0.03"#,
            r#"stage_seconds_sum{stage="retries"} 0.02"#,
            r#"stage_seconds_bucket{stage="whole",le="0.32"} 0"#,
            r#"stage_seconds_bucket{stage="whole",le="0.4"} 1"#,
            r#"blame_seconds_total{stage="commit",whole="0.4"} 0.25"#,
        ] {
            assert!(text.contains(&format!("harborline_write_{line}\n")), "no {line} in {text}");
        }
    }
}
