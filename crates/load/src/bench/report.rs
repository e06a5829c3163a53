//! A run's figures: a table for people, and then one line of JSON for scripts.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::FOREVER_MS;
use crate::history::Ending;

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// Over `seconds`, so that a backlog lowers it.
    pub committed_per_s: f64,
    /// Of the bookings that were booked, failed or stayed unknown. The last two waited [`FOREVER_MS`].
    pub p50_ms: f64,
    pub p99_ms: f64,
    /// Of all operations.
    pub failed: u64,
    pub unknown: u64,
    pub committed: u64,
    /// Bookings and moves that were booked, over `seconds`.
    pub booked_per_s: f64,
    /// From the trace's start until its last operation ended.
    pub seconds: f64,
    /// Commits a second while the load lasted, without those that were confirmed after it.
    pub goodput_per_s: f64,
    /// The p99 of the bookings that were due in the worst 10 s.
    pub worst_10s_p99_ms: f64,
    /// The longest wait for an answer of any kind.
    pub slowest_ms: f64,
    pub read_p50_ms: f64,
    pub read_p99_ms: f64,
    /// The age of the block that a read was of, when it was verified.
    pub staleness_p99_ms: f64,
    pub staleness_max_ms: f64,
    pub retries: u64,
    pub results: BTreeMap<Ending, u64>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub tags: BTreeMap<String, Group>,
    #[serde(skip)]
    pub stages: Vec<Stage>,
    /// Why the first operation to fail did, and likewise the first to stay unknown.
    #[serde(skip)]
    pub troubles: BTreeMap<Ending, String>,
}

/// The operations with one tag.
#[derive(Clone, Debug, Serialize)]
pub struct Group {
    pub results: BTreeMap<Ending, u64>,
    pub p99_ms: f64,
    /// The last answer's wait, whether it won or lost.
    pub slowest_ms: f64,
    /// The most blocks that had winners among operations due at one instant, as those of a race are.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub winning_blocks: Option<usize>,
}

#[derive(Clone, Debug)]
pub struct Stage {
    pub name: &'static str,
    pub p50_ms: f64,
    pub p99_ms: f64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (result, why) in &self.troubles {
            writeln!(f, "The first {result} operation was told: {why}")?;
        }
        if !self.stages.is_empty() {
            let whole = Stage { name: "the whole booking", p50_ms: self.p50_ms, p99_ms: self.p99_ms };
            let show = |ms| if ms == FOREVER_MS { "never".to_owned() } else { format!("{ms:.1}") };
            writeln!(f, "{:<24}{:>10}{:>10}", "a booking's time", "p50 ms", "p99 ms")?;
            for stage in self.stages.iter().chain([&whole]) {
                writeln!(f, "{:<24}{:>10}{:>10}", stage.name, show(stage.p50_ms), show(stage.p99_ms))?;
            }
        }
        f.write_str(&serde_json::to_string(self).map_err(|_| fmt::Error)?)
    }
}
