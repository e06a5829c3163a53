//! What each fault cost in time, worked out from the history of plain bookings.

use std::collections::BTreeMap;

use load::history::{Ending, Record};

use super::faults::Struck;
use super::plan::Fault;

/// A booking that is this old when a fault strikes may still be under way.
const UNDER_WAY_US: u64 = 1_000_000;

/// Prints the median and the worst of each kind of fault. They mean most when no two faults overlap.
pub fn print(struck: &[Struck], records: &[Record]) {
    let is_write =
        |record: &&Record| matches!(record.result, Ending::Booked | Ending::Failed | Ending::Unknown);
    let bookings: Vec<_> = records.iter().filter(|record| record.op == "book").filter(is_write).collect();
    let end_us = |record: &Record| if record.result == Ending::Booked { record.end_us } else { u64::MAX };
    let slowest = |from_us, to_us| {
        let due = bookings.iter().filter(|record| (from_us..to_us).contains(&record.due_us));
        due.map(|record| end_us(record) - record.due_us).max().unwrap_or(0)
    };
    let mut kinds: BTreeMap<Fault, [Vec<u64>; 2]> = BTreeMap::new();
    for each in struck.iter().filter(|each| each.skipped.is_none()) {
        let later = bookings.iter().filter(|record| record.due_us >= each.ended_us);
        let [during, after] = kinds.entry(each.fault).or_default();
        during.push(slowest(each.began_us - UNDER_WAY_US, each.ended_us));
        after.push(later.map(|record| end_us(record) - each.ended_us).min().unwrap_or(u64::MAX));
    }
    let show = |us: u64| if us > u64::MAX / 2 { "never".into() } else { format!("{} ms", us / 1000) };
    let spread = |mut all: Vec<u64>| {
        all.sort_unstable();
        format!("{:>10}{:>10}", show(all[all.len() / 2]), show(all[all.len() - 1]))
    };
    let calm_us = struck.first().map_or(0, |first| first.began_us - UNDER_WAY_US);
    say!("Before any fault, the slowest booking took {}.", show(slowest(calm_us - UNDER_WAY_US, calm_us)));
    say!("{:<16}{:>20}{:>24}", "", "slowest booking", "end of the fault to");
    say!("{:<16}{:>20}{:>24}", "", "during the fault", "a new booking's receipt");
    say!("{:<10}{:>6}{:>10}{:>10}{:>14}{:>10}", "fault", "times", "median", "worst", "median", "worst");
    for (fault, [during, after]) in kinds {
        say!("{fault:<10}{:>6}{}    {}", during.len(), spread(during), spread(after));
    }
}
