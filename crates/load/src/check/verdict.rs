//! What a check concluded, in words for people and in one line of JSON for scripts.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::Result;
use serde_json::json;

use super::fact::Path;
use super::violation::{Found, Kind};
use crate::history::{Ending, Record};
use crate::lines::{self, Lines};

#[derive(Debug, Default)]
pub struct Verdict {
    pub results: BTreeMap<Ending, u64>,
    pub committed: u64,
    /// How many reads of a key were held against the replay.
    pub reads: u64,
    /// Of the unknown attempts, how many the evidence shows to be in, shows to be out, and leaves open.
    pub unknown_in: usize,
    pub unknown_out: usize,
    pub unknown_open: usize,
    pub violations: BTreeMap<Kind, Found>,
}

impl Verdict {
    pub fn passed(&self) -> bool {
        self.violations.is_empty()
    }

    /// The replay knows keys only by their fingerprints, so the few that are shown are looked up again.
    pub(super) fn name_keys(&mut self, histories: &[Lines]) -> Result<()> {
        let shown: Vec<_> = self.violations.values_mut().flat_map(|found| &mut found.first).collect();
        let wanted: Vec<_> = shown.iter().filter_map(|violation| violation.path).collect();
        if wanted.is_empty() {
            return Ok(());
        }
        let names = lines::scan(histories, |names: &mut BTreeMap<Path, String>, _, line| {
            for attempt in lines::parse::<Record>(line)?.attempts {
                let listed = attempt.lists.into_values().flatten().map(|row| row.0);
                let keys = listed.chain(attempt.reads.into_keys()).chain(attempt.writes.into_keys());
                names.extend(keys.map(|key| (Path::of(&key), key)).filter(|name| wanted.contains(&name.0)));
            }
            Ok(())
        })?;
        for violation in shown {
            if let Some(name) = names.iter().find_map(|names| names.get(&violation.path?)) {
                violation.words = violation.words.replace("{key}", name);
            }
        }
        Ok(())
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { results, committed, reads, unknown_in, unknown_out, unknown_open, violations } = self;
        let ops: u64 = results.values().sum();
        let endings: String = results.iter().map(|(result, count)| format!(", {count} {result}")).collect();
        writeln!(f, "{ops} operations{endings}.")?;
        writeln!(f, "Replayed {committed} commits, and held {reads} reads against them.")?;
        if unknown_in + unknown_out + unknown_open > 0 {
            writeln!(
                f,
                "Of the unknown attempts, {unknown_in} are in, {unknown_out} are out, and {unknown_open} could be either."
            )?;
        }
        for Found { count, first } in violations.values() {
            first.iter().try_for_each(|violation| {
                writeln!(f, "VIOLATION: op {} {}.", violation.op, violation.words)
            })?;
            if *count > first.len() as u64 {
                writeln!(f, "  ... and {} more of that kind.", count - first.len() as u64)?;
            }
        }
        let kinds: BTreeMap<_, _> = violations.iter().map(|(kind, found)| (kind, found.count)).collect();
        let count: u64 = kinds.values().sum();
        writeln!(f, "{}: {count} violations.", if self.passed() { "Passed" } else { "FAILED" })?;
        let line = json!({
            "ok": self.passed(), "violations": count, "kinds": kinds, "ops": ops, "results": results,
            "committed": committed, "reads": reads,
            "unknown_in": unknown_in, "unknown_out": unknown_out, "unknown_open": unknown_open,
        });
        write!(f, "{line}")
    }
}
