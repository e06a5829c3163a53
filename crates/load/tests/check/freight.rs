//! Freight's workloads on a gateway that does one thing at a time, and faults planted in what it answered.

use std::collections::{BTreeMap, BTreeSet};

use harborline_load::check::Kind;
use harborline_load::freight::{Ask, Op, What, Wish};
use harborline_load::workload::{self, Name};
use serde_json::{Value, json};

type Trial = super::Trial<Ask, Value>;

const FIRST_DAY: u32 = 20_000;

struct Held {
    holder: u32,
    wish: Wish,
    booking: Value,
}

#[derive(Default)]
struct Place {
    /// Doors, or pallets that are left.
    size: u32,
    held: BTreeMap<u64, Held>,
    asked: BTreeSet<(u32, u32)>,
}

impl Place {
    fn is_free(&self, door: u32, wish: Wish, but_for: u64) -> bool {
        let clashes = |held: Wish| {
            (held.door, held.day) == (Some(door), wish.day)
                && held.minute < wish.minute + wish.minutes
                && wish.minute < held.minute + held.minutes
        };
        wish.minute + wish.minutes <= 22 * 60
            && !self.held.iter().any(|(id, held)| *id != but_for && clashes(held.wish))
    }

    fn take(&mut self, id: u64, holder: u32, wish: Wish, mut booking: Value) -> Value {
        let fits = |door: &u32| wish.door.is_none_or(|named| named == *door) && self.is_free(*door, wish, id);
        let Some(door) = (0..self.size).find(fits) else { return json!({"result": "taken"}) };
        booking["door"] = format!("d{door}").into();
        booking["start"] = jiff::Timestamp::from_second(wish.start(FIRST_DAY)).unwrap().to_string().into();
        booking["minutes"] = wish.minutes.into();
        self.keep(id, Held { holder, wish: Wish { door: Some(door), ..wish }, booking })
    }

    fn keep(&mut self, id: u64, held: Held) -> Value {
        let answer = json!({"result": "booked", "booked": held.booking});
        self.held.insert(id, held);
        answer
    }

    fn answer(&mut self, op: &Op) -> Value {
        let (id, holder) = (op.id.to_string(), op.broker);
        match op.ask.what.clone() {
            What::Facility { doors: size } | What::Run { pallets: size, .. } => self.size = size,
            What::Appoint { wish, load, details } => {
                let booking = json!({"id": id, "facility": op.ask.place, "load": load, "details": details});
                return self.take(op.id, holder, wish, booking);
            }
            What::Move { of, .. } | What::Cancel { of } if !self.held.contains_key(&of) => {
                return json!({"result": "skipped"});
            }
            What::Move { of, wish } => return self.take(of, holder, wish, self.held[&of].booking.clone()),
            What::Cancel { of } => _ = self.held.remove(&of),
            What::Search { day, minutes } => {
                let wish = |slot: u32| Wish { day, minute: 360 + slot * 15, minutes, door: None };
                let starts =
                    |door| (0..64).map(|slot| u64::from(self.is_free(door, wish(slot), 0)) << slot).sum();
                return json!({"result": "done", "free": Vec::<u64>::from_iter((0..self.size).map(starts))});
            }
            What::Space { pallets, .. } if pallets > self.size => return json!({"result": "taken"}),
            What::Space { day, pallets, load } => {
                self.size -= pallets;
                let wish = Wish { day, minute: 0, minutes: 0, door: None };
                return self.keep(
                    op.id,
                    Held { holder, wish, booking: json!({"id": id, "pallets": pallets, "load": load}) },
                );
            }
        }
        json!({"result": "done"})
    }
}

/// Of every `doubt_every` writes, one is made and one is not, and both stay unknown.
fn serve(trace: Vec<Op>, doubt_every: u64) -> Trial {
    let (mut places, mut history) = (BTreeMap::<&str, Place>::new(), Vec::new());
    for (op, turn) in trace.iter().zip(2u64..) {
        let place = places.entry(&op.ask.place).or_default();
        if let What::Appoint { wish: Wish { day, .. }, .. }
        | What::Move { wish: Wish { day, .. }, .. }
        | What::Space { day, .. } = op.ask.what
        {
            place.asked.insert((op.broker, day));
        }
        let doubt = op.ask.request_key.as_ref().map(|_| turn % doubt_every).filter(|doubt| *doubt < 2);
        let answer = (doubt != Some(0)).then(|| place.answer(op));
        let mut line = answer.filter(|_| doubt.is_none()).unwrap_or(json!({"result": "unknown"}));
        let is_saved = line["result"] == "booked" || line["result"] == "done";
        let outcome = if is_saved { "committed" } else { "refused" };
        let rest = json!({
            "id": op.id, "broker": op.broker, "holder": op.broker, "client": "c", "op": op.ask.what.name(),
            "place": op.ask.place, "first_day": FIRST_DAY, "due_us": turn * 10, "end_us": turn * 10 + 5,
            "attempts": [{"start_us": turn * 10, "outcome": outcome, "height": is_saved.then_some(turn)}],
        });
        line.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
        history.push(line);
    }
    for (name, place) in &places {
        for &(holder, day) in &place.asked {
            let held = place.held.values().filter(|held| (held.holder, held.wish.day) == (holder, day));
            let bookings = Vec::from_iter(held.map(|held| &held.booking));
            history.push(json!({"read_back": {"place": name, "holder": holder, "day": FIRST_DAY + day, "bookings": bookings}}));
        }
    }
    Trial { trace, history }
}

fn trace(name: Name, rate: f64, seconds: f64, seed: u64) -> Vec<Op> {
    let mut text = Vec::new();
    workload::write(&workload::Args::new(name, rate, seconds, 7, seed), &mut text).unwrap();
    serde_json::Deserializer::from_slice(&text).into_iter().map(Result::unwrap).collect()
}

fn count(run: &Trial, op: &str, result: &str) -> usize {
    run.history.iter().filter(|line| line["op"] == op && line["result"] == result).count()
}

#[test]
fn about_95_in_100_appointments_are_booked_at_any_rate() {
    for rate in [50.0, 500.0, 3000.0] {
        let run = serve(trace(Name::Appointments, rate, 10.0, 1), u64::MAX);
        let [booked, taken] = ["booked", "taken"].map(|result| count(&run, "appoint", result) as f64);
        assert!((0.93..0.97).contains(&(booked / (booked + taken))), "{booked} booked and {taken} taken");
    }
}

#[test]
fn a_seed_fixes_the_trace_and_two_seeds_share_no_place() {
    let [first, again, other] = [1, 1, 2].map(|seed| trace(Name::Freight, 100.0, 5.0, seed));
    assert!(first == again && first.is_sorted_by_key(|op| op.at_ms));
    assert!(first.iter().all(|op| other.iter().all(|another| op.ask.place != another.ask.place)));
}

#[test]
fn each_race_has_500_entries_for_240_places() {
    for (name, op) in [(Name::DoorRace, "appoint"), (Name::PalletRace, "space")] {
        let run = serve(trace(name, 0.0, 1.0, 1), u64::MAX);
        assert_eq!((count(&run, op, "booked"), count(&run, op, "taken")), (240, 260));
        assert!(run.check().passed());
    }
}

#[test]
fn honest_histories_pass_however_many_results_are_unknown() {
    for (seed, doubt_every) in (0..).zip([u64::MAX, 40, 7, 3]) {
        let run = serve(trace(Name::Freight, 300.0, 10.0, seed), doubt_every);
        for (op, result) in [
            ("move", "booked"),
            ("move", "taken"),
            ("cancel", "done"),
            ("search", "done"),
            ("space", "booked"),
        ] {
            assert!(count(&run, op, result) > 0, "seed {seed} has no {op} that is {result}");
        }
        let verdict = run.check();
        assert!(verdict.passed() && verdict.committed > 0 && verdict.reads > 0, "seed {seed}: {verdict}");
        assert_eq!(run.check_in_slices(), BTreeSet::new());
    }
}

/// Each operation's id is its line in the history, and each booking has a broker of its own, of the same number.
const FIRST: usize = 1;
const SECOND: usize = 2;
const LOSER: usize = 3;
const REFUSED_MOVE: usize = 4;
const MOVE: usize = 5;
const SUCCESSOR: usize = 6;
const CANCEL: usize = 7;
const SEARCH: usize = 8;
const RUN: usize = 9;
const SPACE: usize = 10;
const NO_SPACE: usize = 11;

fn story() -> Trial {
    let wish = |hour: u32, door: Option<u32>| Wish { day: 0, minute: hour * 60, minutes: 90, door };
    let appoint = |load: &str, door| What::Appoint {
        wish: wish(8, door),
        load: load.into(),
        details: json!({"po": 1}),
    };
    let space = |load: &str| What::Space { day: 0, pallets: 4, load: load.into() };
    let asks = [
        (0, What::Facility { doors: 2 }),
        (FIRST, appoint("first", Some(0))),
        (SECOND, appoint("second", None)),
        (LOSER, appoint("loser", None)),
        (FIRST, What::Move { of: FIRST as u64, wish: wish(9, Some(1)) }),
        (FIRST, What::Move { of: FIRST as u64, wish: wish(12, None) }),
        (SUCCESSOR, appoint("successor", None)),
        (SECOND, What::Cancel { of: SECOND as u64 }),
        (0, What::Search { day: 0, minutes: 60 }),
        (0, What::Run { day: 0, pallets: 6 }),
        (SPACE, space("early")),
        (NO_SPACE, space("late")),
    ];
    let op = |(id, (broker, what)): (usize, (usize, What))| {
        let place = if id < RUN { "dock" } else { "trailer" }.to_owned();
        Op::new(id as u64, 0, broker as u32, Ask { place, what, request_key: None })
    };
    serve(asks.into_iter().enumerate().map(op).collect(), u64::MAX)
}

impl Trial {
    fn held(&mut self, holder: usize) -> &mut Vec<Value> {
        let line = self.history.iter_mut().find(|line| line["read_back"]["holder"] == holder).unwrap();
        line["read_back"]["bookings"].as_array_mut().unwrap()
    }

    /// The booking that an operation was told of, with some fields changed.
    fn told(&self, op: usize, changes: Value) -> Value {
        let mut booking = self.history[op]["booked"].as_object().unwrap().clone();
        booking.extend(changes.as_object().unwrap().clone());
        booking.into()
    }
}

#[track_caller]
fn caught(kinds: &[Kind], plant: impl FnOnce(&mut Trial)) {
    let mut run = story();
    plant(&mut run);
    let verdict = run.check();
    assert!(verdict.violations.keys().eq(kinds), "{verdict}");
    assert!(run.check_in_slices().iter().eq(kinds));
}

#[test]
fn the_story_passes_with_nothing_planted() {
    caught(&[], |_| {});
}

#[test]
fn two_appointments_at_one_door_are_caught_though_one_was_later_cancelled() {
    caught(&[Kind::TwoWinners], |run| {
        run.history[SUCCESSOR]["booked"]["door"] = json!("d1");
        run.held(SUCCESSOR)[0]["door"] = json!("d1");
        run.history[SEARCH]["result"] = json!("failed");
    });
    // A door may be taken in the block that gives it up, and no earlier.
    caught(&[], |run| run.history[SUCCESSOR]["attempts"] = run.history[MOVE]["attempts"].clone());
    caught(&[Kind::TwoWinners], |run| {
        run.history[SUCCESSOR]["attempts"] = run.history[SECOND]["attempts"].clone()
    });
}

#[test]
fn an_unknown_booking_that_stands_on_another_is_caught() {
    caught(&[Kind::TwoWinners], |run| {
        run.history[LOSER]["result"] = json!("unknown");
        *run.held(LOSER) = vec![run.told(SUCCESSOR, json!({"id": "x", "load": "loser"}))];
    });
}

#[test]
fn oversold_pallets_are_caught() {
    caught(&[Kind::Oversold], |run| run.trace[RUN].ask.what = What::Run { day: 0, pallets: 3 });
    caught(&[Kind::Oversold], |run| {
        run.history[NO_SPACE]["result"] = json!("unknown");
        *run.held(NO_SPACE) = vec![run.told(SPACE, json!({"id": "x", "load": "late"}))];
    });
}

#[test]
fn a_confirmed_booking_that_is_gone_is_caught() {
    for holder in [FIRST, SUCCESSOR, SPACE] {
        caught(&[Kind::Lost], |run| run.held(holder).clear());
        caught(&[Kind::NotReadBack], |run| run.history.retain(|line| line["read_back"]["holder"] != holder));
    }
    caught(&[Kind::Lost], |run| {
        run.history[REFUSED_MOVE]["result"] = json!("failed");
        run.history[REFUSED_MOVE]["status"] = json!(404);
    });
}

#[test]
fn a_wrong_field_is_caught_in_an_answer_and_in_the_read_back() {
    let wrong = json!({
        "door": "d1", "start": "2030-01-01T08:00:00Z", "minutes": 60, "load": "another", "details": {},
        "facility": "elsewhere", "state": "queued",
    });
    for (op, wrong) in [(FIRST, wrong), (SPACE, json!({"pallets": 3, "load": "another"}))] {
        for (field, value) in wrong.as_object().unwrap() {
            caught(&[Kind::Altered], |run| run.held(op)[0][field] = value.clone());
            let mut run = story();
            run.history[op]["booked"][field] = value.clone();
            assert!(run.check().violations.contains_key(&Kind::WrongResult), "{field}");
        }
        caught(&[Kind::Altered], |run| run.held(op)[0]["id"] = json!("x"));
    }
}

#[test]
fn a_move_or_a_cancellation_that_was_undone_is_caught() {
    for op in [FIRST, SECOND] {
        caught(&[Kind::Altered], |run| *run.held(op) = vec![run.told(op, json!({}))]);
    }
    caught(&[Kind::Lost], |run| {
        run.history[CANCEL]["result"] = json!("failed");
        run.history[SEARCH]["result"] = json!("failed");
    });
}

#[test]
fn a_booking_that_is_there_though_refused_or_unasked_is_caught() {
    let refused = &[Kind::AbortedWriteSeen];
    caught(refused, |run| *run.held(LOSER) = vec![run.told(SECOND, json!({"id": "x", "load": "loser"}))]);
    caught(&[Kind::AbortedWriteSeen, Kind::Oversold], |run| {
        *run.held(NO_SPACE) = vec![run.told(SPACE, json!({"id": "x", "load": "late"}))]
    });
    let moved = json!({"door": "d1", "start": "2024-10-04T09:00:00Z"});
    caught(refused, |run| *run.held(FIRST) = vec![run.told(FIRST, moved)]);
    caught(&[Kind::NotInTrace], |run| *run.held(LOSER) = vec![run.told(SUCCESSOR, json!({}))]);
}

#[test]
fn a_request_key_that_booked_twice_is_caught() {
    for op in [SUCCESSOR, SPACE] {
        caught(&[Kind::CommittedTwice], |run| {
            let again = run.told(op, json!({"id": "x", "door": "d1"}));
            run.held(op).push(again);
        });
    }
}

#[test]
fn taken_is_caught_only_if_there_was_room_for_the_whole_call() {
    let passed = &[Kind::FreeChoicePassed];
    caught(passed, |run| run.trace[RUN].ask.what = What::Run { day: 0, pallets: 8 });
    let call_during = |run: &mut Trial, op: usize, first: usize, last: usize| {
        run.history[op]["attempts"][0]["start_us"] = run.history[first]["due_us"].clone();
        run.history[op]["end_us"] = run.history[last]["end_us"].clone();
    };
    caught(passed, |run| call_during(run, LOSER, FIRST, FIRST));
    caught(&[], |run| call_during(run, LOSER, FIRST, SECOND));
    caught(passed, |run| call_during(run, LOSER, SEARCH, SEARCH));
    caught(&[], |run| call_during(run, LOSER, CANCEL, SEARCH));
    caught(passed, |run| call_during(run, NO_SPACE, RUN, RUN));
    caught(&[], |run| call_during(run, NO_SPACE, RUN, SPACE));
    // Another process has another clock.
    caught(&[], |run| {
        call_during(run, LOSER, FIRST, FIRST);
        run.history[LOSER]["client"] = json!("elsewhere");
    });
}

#[test]
fn a_search_that_is_wrong_about_any_start_is_caught() {
    for slot in 0..64 {
        caught(&[Kind::WrongRead], |run| {
            let starts = &mut run.history[SEARCH]["free"][0];
            *starts = (starts.as_u64().unwrap() ^ 1 << slot).into();
        });
    }
}
