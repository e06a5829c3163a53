//! Counts of how long something took, for an operator's metrics. Nothing decides by them.

use std::fmt::Write;
use std::time::Duration;

/// The buckets' upper bounds. They are closest where a booking's stages usually end.
const BOUNDS_MS: [u16; 24] = [
    5, 10, 20, 40, 60, 80, 100, 130, 160, 200, 250, 320, 400, 500, 650, 800, 1000, 1300, 1600, 2000, 3000,
    5000, 10_000, 20_000,
];

#[derive(Clone, Copy, Debug, Default)]
pub struct Histogram {
    counts: [u64; Self::BUCKETS],
    sum: Duration,
}

impl Histogram {
    /// The last has no bound.
    pub const BUCKETS: usize = BOUNDS_MS.len() + 1;

    pub fn bucket_of(took: Duration) -> usize {
        BOUNDS_MS.partition_point(|bound| Duration::from_millis((*bound).into()) < took)
    }

    /// A bucket's bound in seconds, as Prometheus spells it.
    pub fn bound(bucket: usize) -> String {
        BOUNDS_MS.get(bucket).map_or("+Inf".into(), |ms| (f64::from(*ms) / 1000.0).to_string())
    }

    pub fn note(&mut self, took: Duration) {
        self.counts[Self::bucket_of(took)] += 1;
        self.sum += took;
    }

    /// The Prometheus text of the family `name`, with one histogram for each stage that has been timed.
    pub fn family<'a>(name: &str, help: &str, stages: impl IntoIterator<Item = (&'a str, Self)>) -> String {
        let mut text = format!("# HELP {name} {help}\n# TYPE {name} histogram\n");
        for (stage, Self { counts, sum }) in stages.into_iter().filter(|(_, it)| it.counts != [0; _]) {
            let mut count = 0;
            for (bucket, more) in counts.iter().enumerate() {
                count += more;
                _ = writeln!(
                    text,
                    "{name}_bucket{{stage=\"{stage}\",le=\"{}\"}} {count}",
                    Self::bound(bucket)
                );
            }
            _ = writeln!(text, "{name}_sum{{stage=\"{stage}\"}} {}", sum.as_secs_f64());
            _ = writeln!(text, "{name}_count{{stage=\"{stage}\"}} {count}");
        }
        text
    }
}
