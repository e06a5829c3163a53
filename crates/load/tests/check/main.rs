//! The checker must pass every honest history, and catch each kind of violation that is planted in one.

mod freight;
mod planted;
mod serial;

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use harborline_load::check::{self, Kind, Verdict};
use harborline_load::history::{Ending, Outcome, Record};
use harborline_load::trace::{Ask, Op};
use harborline_load::workload::{self, Name};
use serde::Serialize;
use serial::Store;
use tempfile::tempdir;

#[derive(Clone)]
struct Trial<A = Ask, Line = Record> {
    trace: Vec<Op<A>>,
    history: Vec<Line>,
}

impl Default for Trial {
    fn default() -> Self {
        Self { trace: Vec::new(), history: Vec::new() }
    }
}

fn save<T: Serialize>(path: PathBuf, lines: impl IntoIterator<Item = T>) -> PathBuf {
    let text: String = lines.into_iter().map(|line| serde_json::to_string(&line).unwrap() + "\n").collect();
    fs::write(&path, text).unwrap();
    path
}

fn broker_of(line: &impl Serialize) -> u64 {
    let line = serde_json::to_value(line).unwrap();
    line["broker"].as_u64().or(line["read_back"]["holder"].as_u64()).unwrap()
}

fn join(into: PathBuf, files: impl Iterator<Item = PathBuf>) -> PathBuf {
    fs::write(&into, files.flat_map(|file| fs::read(file).unwrap()).collect::<Vec<_>>()).unwrap();
    into
}

impl<A: Serialize, Line: Serialize> Trial<A, Line> {
    fn check(&self) -> Verdict {
        let dir = tempdir().unwrap();
        let trace = save(dir.path().join("trace"), &self.trace);
        check::run(&check::Args::new(trace, vec![save(dir.path().join("history"), &self.history)])).unwrap()
    }

    /// What is found when two machines ran the trace, and five check it.
    fn check_in_slices(&self) -> BTreeSet<Kind> {
        let dir = tempdir().unwrap();
        let at = |name: String| dir.path().join(name);
        let mut kinds = BTreeSet::new();
        let mut check = |args| kinds.extend(check::run(&args).unwrap().violations.into_keys());
        let trace = save(at("trace".into()), &self.trace);
        for part in 0..2 {
            let records = self.history.iter().filter(|line| broker_of(line) % 2 == part);
            check(check::Args {
                part: format!("{part}/2").parse().ok(),
                split: Some(5),
                into: Some(at(format!("from{part}"))),
                ..check::Args::new(trace.clone(), vec![save(at(format!("history{part}")), records)])
            });
        }
        for slice in 0..5 {
            let fetch = |kind| (0..2).map(move |part| at(format!("from{part}/{slice}.{kind}")));
            check(check::Args {
                slice: format!("{slice}/5").parse().ok(),
                doubts: Some(at(format!("doubts{slice}"))),
                ..check::Args::new(join(at("joined".into()), fetch("trace")), fetch("history").collect())
            });
        }
        let doubts = join(at("doubts".into()), (0..5).map(|slice| at(format!("doubts{slice}"))));
        let nothing = Path::new("/dev/null");
        check(check::Args { doubts: Some(doubts), ..check::Args::new(nothing.into(), vec![nothing.into()]) });
        kinds
    }
}

impl Trial {
    fn read_back(&self) -> Vec<Op> {
        let dir = tempdir().unwrap();
        workload::read_back(&[save(dir.path().join("history"), &self.history)], 100.0, false).unwrap()
    }
}

fn ops(name: Name, rate: f64, seconds: f64, seed: u64) -> Vec<Op> {
    workload::ops(&workload::Args::new(name, rate, seconds, 40, seed)).unwrap().collect()
}

fn count(run: &Trial, result: Ending) -> usize {
    run.history.iter().filter(|record| record.result == result).count()
}

#[test]
fn honest_histories_pass_however_many_outcomes_are_unknown() {
    for seed in 0..24 {
        let mut store = Store::new(seed, [0.0, 0.05, 0.3, 0.9][seed as usize % 4]);
        store.run_all(ops(Name::Mixed, 100.0, 6.0, seed));
        store.run_all(store.run.read_back());
        let verdict = store.run.check();
        assert!(verdict.passed(), "seed {seed}: {verdict}");
        assert_eq!(verdict.unknown_in > 0 && verdict.unknown_out > 0, seed % 4 > 0, "seed {seed}: {verdict}");
        assert_eq!(store.run.check_in_slices(), BTreeSet::new(), "seed {seed}");
    }
}

#[test]
fn the_mixed_workload_ends_in_every_way() {
    let mut store = Store::new(1, 0.05);
    store.run_all(ops(Name::Mixed, 100.0, 10.0, 1));
    let results: BTreeSet<_> = store.run.history.iter().map(|record| record.result).collect();
    assert_eq!(results.len(), 9, "{results:?}");
}

#[test]
fn reading_back_shows_any_lost_booking() {
    let mut store = Store::new(1, 0.0);
    store.run_all(ops(Name::Bookings, 30.0, 1.0, 1));
    let booked = store.run.history.iter().filter_map(Record::commit);
    for key in booked.flat_map(|commit| commit.writes.keys()) {
        let mut forgetful = store.clone();
        forgetful.forget(key);
        forgetful.run_all(store.run.read_back());
        assert!(forgetful.run.check().violations.contains_key(&Kind::WrongRead), "{key}");
    }
}

#[test]
fn most_bookings_succeed_at_any_rate_and_some_contend() {
    for (rate, seconds) in [(20.0, 500.0), (40_000.0, 0.25)] {
        let mut store = Store::new(1, 0.0);
        store.run_all(ops(Name::Bookings, rate, seconds, 1));
        let verdict = store.run.check();
        assert!(verdict.passed(), "{verdict}");
        assert!((9_500..10_300).contains(&verdict.committed), "{verdict}");
        assert!((30..200).contains(&count(&store.run, Ending::Taken)), "{verdict}");
    }
}

#[test]
fn each_race_has_one_winner_for_each_slot() {
    let mut store = Store::new(1, 0.0);
    store.run_all(ops(Name::Race, 0.0, 3.0, 1));
    assert_eq!((count(&store.run, Ending::Booked), count(&store.run, Ending::Taken)), (3 * 32, 3 * 8));
}

#[test]
fn a_seed_fixes_its_trace_and_shares_no_key_or_id_with_another() {
    let (mut ids, mut keys_by_seed) = (BTreeSet::new(), Vec::new());
    for seed in [1, 11] {
        let mut store = Store::new(1, 0.0);
        for (name, rate) in [(Name::Race, 200.0), (Name::Counter, 0.0), (Name::Mixed, 50.0)] {
            let trace = ops(name, rate, 5.0, seed);
            assert_eq!(trace, ops(name, rate, 5.0, seed));
            assert!(trace.is_sorted_by_key(|op| op.at_ms));
            assert!(trace.iter().all(|op| ids.insert(op.id)));
            store.run_all(trace);
        }
        let attempts = store.run.history.into_iter().flat_map(|record| record.attempts);
        let writes =
            attempts.filter(|attempt| attempt.outcome == Outcome::Committed).map(|commit| commit.writes);
        keys_by_seed.push(writes.flat_map(|writes| writes.into_keys()).collect::<BTreeSet<_>>());
    }
    assert!(keys_by_seed[0].is_disjoint(&keys_by_seed[1]));
}
