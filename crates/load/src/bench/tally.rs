//! Sums up a run as its operations end. Nothing is sampled or left out: a booking that failed or stayed
//! unknown counts as one that waited for ever, and so does a read that was never answered.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::time::Duration;

use serde_json::json;

use super::report::{Group, Report, Stage};
use super::waits::Waits;
use crate::history::{Ending, Record};
use crate::lines;

/// Where a booking's time goes, in order.
pub const STAGES: [&str; 7] = [
    "waiting to start",
    "earlier attempts",
    "verified read",
    "signing",
    "waiting for a block",
    "agreement and receipt",
    "verifying the receipt",
];

const WINDOW_SECONDS: usize = 10;

/// An operation's record, with what only the tally needs.
pub struct Timed {
    pub record: Record,
    pub tag: Option<String>,
    /// From when it was due until it ended, less its pause for thought.
    pub wait: Duration,
    pub stages: Option<[Duration; STAGES.len()]>,
    /// The age of the block that its last read was of.
    pub staleness: Option<Duration>,
}

#[derive(Default)]
struct Second {
    /// Of the operations that were due in this second.
    results: BTreeMap<Ending, u64>,
    bookings: Waits,
    stages: [Waits; STAGES.len()],
    /// The two stages from submission to receipt, as one. The block's time divides them, and a leader may lie about that.
    submitted: Waits,
    /// How many receipts were verified in this second.
    committed: u64,
    /// How many gateways were found to be back, and to be lost. Only the whole run's tally has these.
    gateways: [u64; 2],
}

#[derive(Default)]
struct Tagged {
    results: BTreeMap<Ending, u64>,
    bookings: Waits,
    answers: Waits,
    /// The heights at which bookings won, by when they were due. Kept only under a tag.
    wins: BTreeMap<u64, BTreeSet<u32>>,
}

#[derive(Default)]
pub struct Tally {
    start_us: u64,
    /// When the last operation is due, and when the last one ended.
    offered_until_us: u64,
    end_us: u64,
    committed_while_offered: u64,
    retries: u64,
    seconds: Vec<Second>,
    tags: BTreeMap<Option<String>, Tagged>,
    reads: Waits,
    staleness: Waits,
    troubles: BTreeMap<Ending, String>,
}

fn sum<'a>(all: impl Iterator<Item = &'a Waits>) -> Waits {
    let mut sum = Waits::default();
    all.for_each(|waits| sum.absorb(waits));
    sum
}

fn count(results: &BTreeMap<Ending, u64>, result: Ending) -> u64 {
    results.get(&result).copied().unwrap_or(0)
}

fn add_up(results: &mut BTreeMap<Ending, u64>, more: &BTreeMap<Ending, u64>) {
    more.iter().for_each(|(&result, count)| *results.entry(result).or_default() += count);
}

impl Tally {
    pub fn new(start_us: u64, offered_until_us: u64) -> Self {
        Self { start_us, offered_until_us, end_us: offered_until_us, ..Self::default() }
    }

    fn second(&mut self, at_us: u64) -> &mut Second {
        let second = (at_us.saturating_sub(self.start_us) / 1_000_000) as usize;
        self.seconds.resize_with(self.seconds.len().max(second + 1), Second::default);
        &mut self.seconds[second]
    }

    pub fn add(&mut self, Timed { record, tag, wait, stages, staleness }: Timed) {
        let result = record.result;
        let wait = Some(wait).filter(|_| !matches!(result, Ending::Failed | Ending::Unknown));
        let won_at = record.commit().filter(|_| tag.is_some() && result == Ending::Booked);
        let tagged = self.tags.entry(tag).or_default();
        won_at.inspect(|commit| tagged.wins.entry(record.due_us).or_default().extend(commit.height));
        *tagged.results.entry(result).or_default() += 1;
        tagged.answers.add(wait);
        match record.op.as_str() {
            "book" | "appoint" | "move" | "space" if result == Ending::Booked || wait.is_none() => {
                tagged.bookings.add(wait);
                self.second(record.due_us).bookings.add(wait);
            }
            "get" | "list" | "search" => {
                self.reads.add(wait);
                staleness.inspect(|_| self.staleness.add(staleness));
            }
            _ => {}
        }
        *self.second(record.due_us).results.entry(result).or_default() += 1;
        if record.commit().is_some() {
            self.second(record.end_us).committed += 1;
            self.committed_while_offered += u64::from(record.end_us <= self.offered_until_us);
        }
        for (stage, took) in self.second(record.due_us).stages.iter_mut().zip(stages.into_iter().flatten()) {
            stage.add(Some(took));
        }
        if let Some([.., for_block, agreement, _]) = stages {
            self.second(record.due_us).submitted.add(Some(for_block + agreement));
        }
        self.retries += record.attempts.len().saturating_sub(1) as u64;
        self.end_us = self.end_us.max(record.end_us);
        if let (None, Some(why)) = (wait, record.why) {
            self.troubles.entry(result).or_insert(why);
        }
    }

    pub fn note_gateway(&mut self, at_us: u64, is_lost: bool) {
        self.second(at_us).gateways[usize::from(is_lost)] += 1;
    }

    /// Adds another client's part of the same run.
    pub fn absorb(&mut self, other: Self) {
        self.end_us = self.end_us.max(other.end_us);
        self.committed_while_offered += other.committed_while_offered;
        self.retries += other.retries;
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), Second::default);
        for (second, more) in self.seconds.iter_mut().zip(other.seconds) {
            add_up(&mut second.results, &more.results);
            second.bookings.absorb(&more.bookings);
            second.stages.iter_mut().zip(&more.stages).for_each(|(stage, more)| stage.absorb(more));
            second.submitted.absorb(&more.submitted);
            second.committed += more.committed;
        }
        for (tag, Tagged { results, bookings, answers, wins }) in other.tags {
            let tagged = self.tags.entry(tag).or_default();
            add_up(&mut tagged.results, &results);
            tagged.bookings.absorb(&bookings);
            tagged.answers.absorb(&answers);
            wins.into_iter()
                .for_each(|(due_us, heights)| tagged.wins.entry(due_us).or_default().extend(heights));
        }
        self.reads.absorb(&other.reads);
        self.staleness.absorb(&other.staleness);
        self.troubles.extend(other.troubles);
    }

    pub fn report(&self) -> Report {
        let mut results = BTreeMap::new();
        self.tags.values().for_each(|tagged| add_up(&mut results, &tagged.results));
        let bookings = sum(self.tags.values().map(|tagged| &tagged.bookings));
        let committed = self.seconds.iter().map(|second| second.committed).sum();
        let seconds_until = |us: u64| us.saturating_sub(self.start_us).max(1) as f64 / 1e6;
        let rate = |count: u64, until_us| (count as f64 / seconds_until(until_us) * 10.0).round() / 10.0;
        let offered = (seconds_until(self.offered_until_us).ceil() as usize).min(self.seconds.len());
        let windows = self.seconds[..offered].windows(offered.clamp(1, WINDOW_SECONDS));
        let windows =
            windows.map(|window| sum(window.iter().map(|second| &second.bookings)).percentile_ms(99));
        let stage = |(place, name): (usize, _)| {
            let waits = sum(self.seconds.iter().map(|second| &second.stages[place]));
            let (p50_ms, p99_ms) = (waits.percentile_ms(50), waits.percentile_ms(99));
            (waits.count() > 0).then_some(Stage { name, p50_ms, p99_ms })
        };
        let group = |(tag, tagged): (&Option<String>, &Tagged)| {
            let group = Group {
                results: tagged.results.clone(),
                p99_ms: tagged.bookings.percentile_ms(99),
                slowest_ms: tagged.answers.percentile_ms(100),
                winning_blocks: tagged.wins.values().map(BTreeSet::len).max(),
            };
            (tag.clone().unwrap_or_else(|| "background".to_owned()), group)
        };
        let any_tags = self.tags.keys().any(Option::is_some);
        Report {
            committed_per_s: rate(committed, self.end_us),
            p50_ms: bookings.percentile_ms(50),
            p99_ms: bookings.percentile_ms(99),
            failed: count(&results, Ending::Failed),
            unknown: count(&results, Ending::Unknown),
            committed,
            booked_per_s: rate(count(&results, Ending::Booked), self.end_us),
            seconds: seconds_until(self.end_us),
            goodput_per_s: rate(self.committed_while_offered, self.offered_until_us),
            worst_10s_p99_ms: windows.fold(0.0, f64::max),
            slowest_ms: sum(self.tags.values().map(|tagged| &tagged.answers)).percentile_ms(100),
            read_p50_ms: self.reads.percentile_ms(50),
            read_p99_ms: self.reads.percentile_ms(99),
            staleness_p99_ms: self.staleness.percentile_ms(99),
            staleness_max_ms: self.staleness.percentile_ms(100),
            retries: self.retries,
            results,
            tags: self.tags.iter().filter(|_| any_tags).map(group).collect(),
            stages: STAGES.into_iter().enumerate().filter_map(stage).collect(),
            troubles: self.troubles.clone(),
        }
    }

    /// One line of JSON for each second.
    pub fn write_timeline(&self, mut out: impl Write) -> io::Result<()> {
        for (number, Second { results, bookings, stages, submitted, committed, gateways: [back, lost] }) in
            self.seconds.iter().enumerate()
        {
            let mut stages: Vec<_> = STAGES.into_iter().zip(stages.iter().map(Waits::counts)).collect();
            stages.push(("submit to receipt", submitted.counts()));
            let line = json!({
                "second": number, "committed": committed, "results": results,
                "p50_ms": bookings.percentile_ms(50), "p99_ms": bookings.percentile_ms(99),
                "bookings_ms": bookings.counts(), "stages_ms": stages,
                "gateways_lost": lost, "gateways_back": back,
            });
            lines::write(&mut out, &line)?;
        }
        out.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::super::FOREVER_MS;
    use super::*;

    fn booking(due_ms: u64, wait_ms: u64, result: &str) -> Timed {
        let outcome = if result == "booked" { "committed" } else { "read" };
        let record = json!({
            "id": 1, "broker": 0, "client": "c", "op": "book", "due_us": due_ms * 1000,
            "end_us": (due_ms + wait_ms) * 1000, "result": result, "attempts": [{"outcome": outcome}],
        });
        let (record, wait) = (serde_json::from_value(record).unwrap(), Duration::from_millis(wait_ms));
        Timed { record, tag: None, wait, stages: None, staleness: None }
    }

    #[test]
    fn a_backlog_lowers_the_rate() {
        let mut tally = Tally::new(0, 10_000_000);
        (1..=1000).for_each(|number| tally.add(booking(number * 10, number * 30, "booked")));
        let report = tally.report();
        assert_eq!((report.seconds, report.committed_per_s, report.goodput_per_s), (40.0, 25.0, 25.0));
    }

    #[test]
    fn a_run_is_reported_alike_however_its_clients_shared_it() {
        let [mut whole, mut first, mut second] = [(); 3].map(|()| Tally::new(0, 10_000_000));
        for number in 0..1000 {
            let (result, wait) =
                (["booked", "failed", "taken"][number as usize % 50 / 24], Duration::from_millis(number));
            let timed = || {
                let mut timed = booking(number * 10, number * 3, result);
                timed.record.op = if number % 7 == 0 { "get" } else { "book" }.to_owned();
                timed.record.attempts.push(Default::default());
                let tag = (number % 5 == 0).then(|| "race".to_owned());
                Timed { tag, stages: Some([wait; STAGES.len()]), staleness: Some(wait), ..timed }
            };
            whole.add(timed());
            if number < 300 { &mut first } else { &mut second }.add(timed());
        }
        first.absorb(second);
        assert_eq!(first.report().to_string(), whole.report().to_string());
    }

    #[test]
    fn quick_failures_are_the_slowest_bookings_and_a_bad_spell_shows() {
        let mut tally = Tally::new(0, 100_000_000);
        (0..1000).for_each(|number| tally.add(booking(number * 100, 200, "booked")));
        tally.add(booking(0, 90_000, "taken"));
        ["failed", "unknown"].into_iter().for_each(|result| tally.add(booking(50_000, 1, result)));
        let report = tally.report();
        assert!((200.0..202.0).contains(&report.p99_ms));
        assert_eq!((report.failed, report.unknown, report.worst_10s_p99_ms), (1, 1, FOREVER_MS));
        (0..9).for_each(|_| tally.add(booking(0, 1, "failed")));
        assert_eq!(tally.report().p99_ms, FOREVER_MS);
    }
}
