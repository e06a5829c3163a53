//! Each test plants a violation in a small honest story. The checker must name exactly its kinds, whether
//! it sees the whole history or only slices.

use std::collections::BTreeSet;

use harborline_load::check::Kind::{self, *};
use harborline_load::history::{Attempt, Ending, LookedUp, Outcome, Record};
use harborline_load::trace::Ask;
use serde_json::{Value, from_value, json};

use crate::Trial;

const A: &str = "dock/d/0800";
const B: &str = "dock/d/0830";
const C: &str = "dock/d/0900";
const X: &str = "trailer/x/count";
const Y: &str = "trailer/y/count";

fn merged(mut fields: Value, more: Value) -> Value {
    fields.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    fields
}

fn read(read_height: u32, reads: Value) -> Value {
    json!({"read_height": read_height, "reads": reads, "outcome": "read"})
}

fn commit(read_height: u32, reads: Value, height: u32, writes: Value) -> Value {
    let checked: Vec<_> = writes.as_object().unwrap().keys().filter(|key| reads.get(key).is_some()).collect();
    let commit = json!({"outcome": "committed", "height": height, "checked": checked, "writes": writes});
    merged(read(read_height, reads), merged(commit, json!({"root": format!("{height:x}")})))
}

fn unknown(read_height: u32, reads: Value, writes: Value) -> Value {
    merged(read(read_height, reads), json!({"outcome": "unknown", "writes": writes}))
}

impl Trial {
    /// Adds an op of broker b0, with a client of its own. Its id is its place in the story.
    fn then(mut self, ask: Value, result: &str, attempt: Value) -> Self {
        let id = self.trace.len();
        let attempt = merged(json!({"index": id, "start_us": id * 10, "end_us": id * 10 + 1}), attempt);
        let record = json!({
            "id": id, "broker": 0, "client": format!("c{id}"), "op": ask["op"], "due_us": 0, "end_us": 0,
            "result": result, "choice": 0, "attempts": [attempt], "new_field": true,
        });
        self.history.push(from_value(record).unwrap());
        self.trace.push(
            from_value(merged(ask, json!({"id": id, "at_ms": 0.5, "broker": 0, "new_field": 1}))).unwrap(),
        );
        self
    }

    fn get(self, height: u32, reads: Value) -> Self {
        let keys: Vec<_> = reads.as_object().unwrap().keys().cloned().collect();
        self.then(json!({"op": "get", "keys": keys}), "done", read(height, reads))
    }

    fn list(self, height: u32, rows: Value) -> Self {
        let attempt = json!({"read_height": height, "lists": {"dock/d/": rows}, "outcome": "read"});
        self.then(json!({"op": "list", "folder": "dock/d/"}), "done", attempt)
    }

    fn put(self, read_height: u32, height: u32, writes: Value) -> Self {
        self.then(
            json!({"op": "put", "writes": writes}),
            "done",
            commit(read_height, json!({}), height, writes),
        )
    }

    fn book(self, key: &str, value: &str, read_height: u32, height: u32) -> Self {
        let attempt = commit(read_height, json!({key: null}), height, json!({key: value}));
        self.then(json!({"op": "book", "any_of": [[key]], "value": value}), "booked", attempt)
    }

    /// Offers B or else C, with a record, at height 20, and never learns the outcome.
    fn offer(self, value: &str) -> Self {
        let record = format!("@b0/{value}/booking");
        let ask = json!({"op": "book", "any_of": [[B], [C]], "value": value, "also": {&record: "yes"}});
        self.then(
            ask,
            "unknown",
            unknown(20, json!({B: null, C: null}), json!({B: value, C: value, record: "yes"})),
        )
    }

    /// Changes the last op's record.
    fn but(mut self, change: impl FnOnce(&mut Record)) -> Self {
        change(self.history.last_mut().unwrap());
        self
    }

    fn but_attempt(self, change: impl FnOnce(&mut Attempt)) -> Self {
        self.but(|record| change(&mut record.attempts[0]))
    }

    fn by(mut self, broker: u32) -> Self {
        self.trace.last_mut().unwrap().broker = broker;
        self.but(|record| record.broker = broker)
    }

    #[track_caller]
    fn shows(&self, kinds: &[Kind]) {
        let (verdict, kinds) = (self.check(), BTreeSet::from_iter(kinds.iter().copied()));
        assert_eq!(BTreeSet::from_iter(verdict.violations.keys().copied()), kinds, "{verdict}");
        assert_eq!(self.check_in_slices(), kinds);
    }
}

/// Op 0 books A at height 12.
fn story() -> Trial {
    Trial::default().book(A, "first", 10, 12)
}

#[test]
fn two_winners() {
    story().book(B, "second", 10, 12).shows(&[]);
    story().book(A, "second", 10, 12).by(1).shows(&[TwoWinners, MissedConflict]);
    story().book(A, "second", 13, 14).shows(&[TwoWinners, WrongRead]);
    let words = story().book(A, "second", 10, 13).check().to_string();
    assert!(words.contains("op 1 booked dock/d/0800 at height 13, which op 0 had held since 12"), "{words}");
}

#[test]
fn lost_stale_early_and_invented_values() {
    let changed = || story().put(12, 15, json!({A: "new"}));
    changed().get(11, json!({A: null})).get(14, json!({A: "first"})).get(15, json!({A: "new"})).shows(&[]);
    changed().get(12, json!({A: null})).shows(&[WrongRead]);
    changed().get(15, json!({A: "first"})).shows(&[WrongRead]);
    changed().get(14, json!({A: "new"})).shows(&[WrongRead]);
    changed().get(14, json!({B: "invented"})).shows(&[WrongRead]);
}

#[test]
fn wrong_listings() {
    let two = || story().book(B, "second", 12, 14);
    two().list(13, json!([[A, "first"]])).list(14, json!([[A, "first"], [B, "second"]])).shows(&[]);
    two().list(14, json!([[A, "first"]])).shows(&[WrongRead]);
    two().list(13, json!([[A, "first"], [C, "phantom"]])).shows(&[WrongRead]);
    two().list(14, json!([[B, "second"], [A, "first"]])).shows(&[WrongRead]);
}

#[test]
fn missed_conflicts() {
    let checking = |read_height, path: &str| {
        story()
            .put(read_height, 13, json!({"@b0/a": "1"}))
            .but_attempt(|commit| commit.checked.push(path.into()))
    };
    for path in [A, "dock/d/"] {
        checking(12, path).shows(&[]);
        checking(11, path).shows(&[MissedConflict]);
    }
    let held = "held/d/0800";
    story().book(held, "mine", 10, 12).put(11, 13, json!({held: "blind"})).shows(&[MissedConflict]);
    let also = json!({"op": "book", "any_of": [[B]], "value": "b", "also": {A: "blind"}});
    let blind = commit(11, json!({B: null}), 13, json!({A: "blind", B: "b"}));
    story().then(also, "booked", blind).shows(&[MissedConflict]);
    story().put(1, 2, json!({"@b0/a": "1"})).put(1, 3, json!({"@b0/a": "2"})).shows(&[]);
}

#[test]
fn puts_to_an_open_key_apply_in_order_and_hide_no_booking() {
    let twice = || story().put(11, 13, json!({A: "one"})).put(11, 13, json!({A: "two"})).by(1);
    twice().get(13, json!({A: "two"})).shows(&[]);
    twice().get(13, json!({A: "one"})).shows(&[WrongRead]);
    story().put(11, 12, json!({A: "one"})).shows(&[MissedConflict]);
    story().put(11, 13, json!({B: null})).book(B, "late", 12, 14).shows(&[MissedConflict]);
}

#[test]
fn reads_outside_the_window() {
    story().book(B, "second", 10, 75).shows(&[]);
    story().book(B, "second", 10, 76).shows(&[OutsideWindow]);
    story().put(20, 20, json!({B: "1"})).shows(&[OutsideWindow]);
}

#[test]
fn forks() {
    let second = || story().book(B, "second", 10, 12).by(1);
    second().but_attempt(|commit| commit.index = Some(0)).shows(&[SharedPosition]);
    second().but_attempt(|commit| commit.root = Some("ff".into())).shows(&[TwoRoots]);
}

#[test]
fn heights_that_go_back() {
    let old = || story().get(11, json!({A: null}));
    let same_client = || old().but(|record| record.client = "c0".into());
    same_client().shows(&[HeightWentBack]);
    same_client().but_attempt(|read| read.start_us = 0).shows(&[]);
    for (min_height, kinds) in [(11, &[][..]), (12, &[MinHeightIgnored])] {
        let mut run = old();
        run.trace[1].ask = Ask::Get { keys: vec![A.into()], min_height: Some(min_height) };
        run.shows(kinds);
    }
}

#[test]
fn trespasses() {
    story().put(1, 2, json!({"@b1/a": "1"})).by(1).shows(&[]);
    for key in ["@b1/a", "@b00/a", "nobody/a"] {
        story().put(1, 2, json!({key: "1"})).shows(&[Trespass]);
    }
    let overwritten = || story().book("held/d/0800", "mine", 1, 2).put(2, 3, json!({"held/d/0800": null}));
    overwritten().shows(&[]);
    overwritten().by(1).shows(&[Trespass]);
}

#[test]
fn an_op_that_commits_twice() {
    let again =
        |record: &mut Record| record.attempts.push(Attempt { height: Some(3), ..record.attempts[0].clone() });
    story().put(1, 2, json!({"@b0/a": "1"})).but(again).shows(&[CommittedTwice]);
}

#[test]
fn results_that_do_not_match_their_attempts() {
    for result in [Ending::Failed, Ending::Taken, Ending::Done, Ending::Unknown] {
        assert!(story().but(|record| record.result = result).check().violations.contains_key(&WrongResult));
    }
    story().but_attempt(|commit| commit.outcome = Outcome::Conflict).shows(&[WrongResult]);
    story().but_attempt(|commit| commit.checked.clear()).shows(&[WrongResult]);
    story().but_attempt(|commit| drop(commit.writes.insert(B.into(), None))).shows(&[WrongResult]);
    story().offer("o").but(|record| record.result = Ending::Failed).shows(&[WrongResult]);
    story().get(12, json!({A: "first"})).but_attempt(|read| read.reads.clear()).shows(&[WrongResult]);
    story().put(1, 2, json!({B: "x".repeat(16385)})).shows(&[WrongResult]);
    for result in ["denied", "invalid"] {
        story()
            .then(json!({"op": "put", "writes": {B: "1"}}), result, json!({"outcome": result}))
            .shows(&[WrongResult]);
    }
}

#[test]
fn free_choices_passed_over() {
    let ask = || json!({"op": "book", "any_of": [[A, C], [B]], "value": "v"});
    let second = |height| {
        let attempt = commit(10, json!({A: null, B: null, C: null}), height, json!({B: "v"}));
        story().then(ask(), "booked", attempt).but(|record| record.choice = Some(1))
    };
    second(12).shows(&[]);
    second(11).shows(&[FreeChoicePassed]);
    let taken = |run: Trial| run.then(ask(), "taken", read(12, json!({A: "first"})));
    taken(story().book(B, "second", 10, 12)).shows(&[]);
    taken(story()).shows(&[FreeChoicePassed]);
}

#[test]
fn wrong_releases_and_moves() {
    let release = || json!({"op": "release", "of": 0});
    let resold = || story().put(12, 13, json!({A: "other"}));
    story().then(release(), "done", commit(13, json!({A: "first"}), 14, json!({A: null}))).shows(&[]);
    story().then(release(), "skipped", read(13, json!({A: "first"}))).shows(&[WrongResult]);
    resold().then(release(), "skipped", read(13, json!({A: "other"}))).shows(&[]);
    resold()
        .then(release(), "done", commit(13, json!({A: "other"}), 14, json!({A: null})))
        .shows(&[WrongResult]);
    let moved = |writes| {
        let ask = json!({"op": "book", "any_of": [[B]], "value": "v", "replaces": 0});
        story().then(ask, "booked", commit(13, json!({A: "first", B: null}), 14, writes))
    };
    moved(json!({A: null, B: "v"})).shows(&[]);
    moved(json!({B: "v"})).shows(&[WrongResult]);
}

#[test]
fn wrong_sums() {
    let transfer = |amount: i64, result, attempt| {
        let ask = json!({"op": "add", "deltas": {X: -amount, Y: amount}});
        story().put(1, 2, json!({X: "5"})).then(ask, result, attempt)
    };
    let reads = || json!({X: "5", Y: null});
    transfer(5, "done", commit(2, reads(), 3, json!({X: "0", Y: "5"}))).shows(&[]);
    transfer(6, "refused", read(2, reads())).shows(&[]);
    transfer(5, "done", commit(2, reads(), 3, json!({X: "0", Y: "6"}))).shows(&[WrongResult]);
    transfer(6, "done", commit(2, reads(), 3, json!({X: "-1", Y: "6"}))).shows(&[WrongResult]);
    transfer(5, "refused", read(2, reads())).shows(&[WrongResult]);
}

#[test]
fn aborted_writes_that_are_seen() {
    for outcome in [Outcome::Conflict, Outcome::TooOld, Outcome::Refused] {
        let failed = || {
            story()
                .offer("o")
                .but(|record| (record.result, record.attempts[0].outcome) = (Ending::Failed, outcome))
        };
        failed().get(30, json!({B: null})).shows(&[]);
        failed().get(30, json!({B: "o"})).shows(&[AbortedWriteSeen]);
    }
}

#[test]
fn an_unknown_attempt_is_wholly_in_or_wholly_out() {
    const RECORD: &str = "@b0/o/booking";
    let offered = || story().offer("o");
    offered().get(99, json!({B: null, C: null, RECORD: null})).shows(&[]);
    offered()
        .get(84, json!({B: null, RECORD: null}))
        .get(85, json!({B: "o", C: null, RECORD: "yes"}))
        .shows(&[]);
    offered().book(B, "rival", 20, 21).get(30, json!({B: "rival", C: "o", RECORD: "yes"})).shows(&[]);

    offered().get(30, json!({B: "o", RECORD: null})).shows(&[HalfApplied]);
    offered().get(30, json!({B: null, C: null, RECORD: "yes"})).shows(&[HalfApplied]);
    offered().get(30, json!({B: "o", C: "o"})).shows(&[HalfApplied]);
    offered().get(30, json!({B: "o"})).get(31, json!({B: null})).shows(&[HalfApplied]);
    offered().get(85, json!({B: null})).get(86, json!({B: "o"})).shows(&[HalfApplied]);
    offered().get(20, json!({B: "o"})).shows(&[HalfApplied]);
}

#[test]
fn a_lookup_must_agree_with_what_is_read() {
    let looked_up = |fate| story().offer("o").but(|record| record.attempts[0].looked_up = Some(fate));
    let (there, gone) = (json!({B: "o", "@b0/o/booking": "yes"}), json!({"@b0/o/booking": null}));
    looked_up(LookedUp::In(25)).get(24, gone.clone()).get(25, there.clone()).shows(&[]);
    looked_up(LookedUp::Out).get(99, gone.clone()).shows(&[]);

    looked_up(LookedUp::In(25)).get(99, gone).shows(&[HalfApplied]);
    looked_up(LookedUp::In(25)).get(24, there.clone()).shows(&[HalfApplied]);
    looked_up(LookedUp::Out).get(99, there).shows(&[HalfApplied]);
}

#[test]
fn an_unknown_attempt_cannot_share_a_slot() {
    let both_in = json!({"@b0/o/booking": "yes", "@b0/p/booking": "yes"});
    story().offer("o").offer("p").get(30, both_in.clone()).get(30, json!({B: "o"})).shows(&[]);
    story().offer("o").offer("p").get(30, both_in).get(30, json!({B: "o", C: null})).shows(&[HalfApplied]);
    story().offer("o").book(B, "rival", 20, 25).get(23, json!({B: "o"})).shows(&[HalfApplied]);
    story().offer("o").book(B, "rival", 20, 25).get(27, json!({B: "o"})).shows(&[HalfApplied]);
}

#[test]
fn ops_missing_repeated_or_invented() {
    let run = story().get(12, json!({A: "first"}));
    let [mut missing, mut repeated, mut invented] = [run.clone(), run.clone(), run.clone()];
    missing.history.pop();
    missing.shows(&[Missing]);
    repeated.history.push(run.history[1].clone());
    repeated.shows(&[Repeated]);
    invented.trace.pop();
    invented.shows(&[NotInTrace]);
}
