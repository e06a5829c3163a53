//! One booking has one id, and no id that a modified client chooses hides a visit or stands for another's.

use std::thread;
use std::time::Duration;

use proofs::claims::{Kind, Lane, Minute, Name, Resource, Span, Tag, Take, Wish};
use proofs::codec::List;
use serde_json::json;

use super::{always_open, in_days, ruling_on, wish, with};
use crate::harness::{Federation, has};

/// The first peer's broker owns the facility F.
fn federation() -> Federation {
    let federation = Federation::start("--peers 3 --shards 2");
    let doors = Vec::from_iter((1..=40).map(|door: u32| door.to_string()));
    let plan = with(always_open("UTC", 30), json!({"doors": doors}));
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan);
    federation
}

/// Has a modified client of `broker` claim an hour under `id`, so many `days` from now.
fn claim(federation: &Federation, broker: usize, id: &str, days: i32) {
    let day = ((home::now().0 / 86_400_000) as u32).saturating_add_signed(days);
    let span = Span::new(Minute(day * 1440), 60).unwrap();
    let take = Take {
        resource: Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: proofs::BrokerId(0) },
        tag: Tag(hex::FromHex::from_hex(id).unwrap()),
        hold: None,
        wishes: List::first_of(Wish::new(span, Lane::new(0).unwrap().into(), 1)),
    };
    federation.sign(broker, &fixtures::claims::taking([take])).unwrap();
}

fn book(federation: &Federation) -> String {
    federation.peers[1].appoint(with(wish("F", "08:00", 30, "L"), json!({"start": in_days(3, "08:00")})))
}

#[test]
fn identical_bookings_that_race_under_generated_keys_get_one_door() {
    let federation = federation();
    let acme = &federation.peers[1];
    thread::scope(|scope| {
        for nth in 0..24 {
            scope.spawn(move || {
                let wish = wish("F", "08:00", 60, &format!("L{}", nth / 3));
                match nth % 6 {
                    0 => acme.post("/v1/appointments", wish),
                    _ => acme.once(&format!("harborline-generated:{nth}"), "POST /v1/appointments", &wish),
                }
            });
        }
    });
    let loads = acme.lists(&format!("/v1/appointments?day={}", super::DAY), &["load"]);
    assert_eq!(loads.as_array().unwrap().len(), 8, "{loads}");
}

#[test]
fn one_stop_that_any_two_kinds_of_request_race_for_gets_one_door() {
    let federation = federation();
    let acme = &federation.peers[1];
    let kinds = ["trips generated", "trips first", "trips", "appointments generated", "appointment-batches"];
    let pairs = kinds.into_iter().flat_map(|one| kinds.map(|other| [one, other]));
    for (nth, pair) in pairs.enumerate() {
        thread::scope(|scope| {
            for (kind, load) in pair.into_iter().zip([format!("L{nth}"), format!("l{nth}")]) {
                let (path, prefix) = kind.split_once(' ').unwrap_or((kind, ""));
                let wish = wish("F", "08:00", 60, &load);
                let body = if path == "appointments" { wish } else { json!({"appointments": [wish]}) };
                scope.spawn(move || {
                    let key = format!("harborline-{prefix}:{load}");
                    let headers = Vec::from_iter((!prefix.is_empty()).then_some(("idempotency-key", &*key)));
                    let (status, answer) = acme.ask(&format!("POST /v1/{path}"), &headers, &body.to_string());
                    assert!(status == 200 || (status, prefix) == (409, "first"), "{answer}");
                });
            }
        });
    }
    let loads = acme.lists(&format!("/v1/appointments?day={}", super::DAY), &["load"]);
    assert_eq!(loads.as_array().unwrap().len(), 25, "{loads}");
}

#[test]
fn a_row_books_no_second_door_for_a_load_that_is_punctuated_otherwise() {
    let federation = federation();
    let acme = &federation.peers[1];
    let results = |loads: &[&str], second_door: bool| {
        let rows = Vec::from_iter(loads.iter().map(|load| wish("F", "08:00", 60, load)));
        let answer =
            acme.post("/v1/appointment-batches", json!({"appointments": rows, "second_door": second_door}));
        Vec::from_iter(answer["rows"].as_array().unwrap().iter().map(|row| row["appointment"].is_object()))
    };
    acme.once("harborline-first:1", "POST /v1/appointments", &wish("F", "08:00", 60, "L-1"));
    assert_eq!(results(&["L1"], false), [false]);
    // One sheet may have both if it asks, and is known again.
    let both = ["A-11", "A1-1"];
    assert_eq!(results(&both, false), [true, false]);
    assert_eq!([results(&both, true), results(&both, true)], [[true; 2]; 2]);
    let loads = acme.lists(&format!("/v1/appointments?day={}", super::DAY), &["load"]);
    assert_eq!(loads.as_array().unwrap().len(), 3, "{loads}");
}

#[test]
fn an_appointment_that_now_carries_a_load_with_the_same_digits_is_no_twin() {
    let federation = federation();
    let (acme, first) = (&federation.peers[1], wish("F", "08:00", 60, "1-23"));
    let id = acme.appoint(first.clone());
    acme.expect(200, &format!("PATCH /v1/appointments/{id}"), json!({"load": "12-3"}));
    assert_ne!(acme.appoint(first), id, "the load was told of another's door");
}

#[test]
fn trips_that_race_get_one_door_though_only_one_names_it() {
    let federation = federation();
    for nth in 0..18 {
        let any = wish("F", &format!("{nth:02}:00"), 60, &format!("L{nth}"));
        thread::scope(|scope| {
            for stop in [with(any.clone(), json!({"door": "1"})), any.clone()] {
                let acme = &federation.peers[1];
                scope.spawn(move || acme.post("/v1/trips", json!({"appointments": [stop]})));
            }
        });
    }
    let loads = federation.peers[1].lists(&format!("/v1/appointments?day={}", super::DAY), &["load"]);
    assert_eq!(loads.as_array().unwrap().len(), 18, "{loads}");
}

#[test]
fn an_owner_sees_each_visit_whose_id_is_all_zeros() {
    let (federation, id) = (federation(), "0".repeat(20));
    claim(&federation, 2, &id, 3);
    claim(&federation, 2, &id, 4);
    federation.settle();
    let listed = federation.peers[0].lists("/v1/facilities/F/appointments?state=booked", &["id", "holder"]);
    assert_eq!(listed, json!([[id, "b2"], [id, "b2"]]));
    federation.peers[0].rule(&id, "evicted");
}

#[test]
fn a_saved_ruling_is_repeated_after_a_rival_has_copied_the_id() {
    let federation = federation();
    let (owner, id, mark) = (&federation.peers[0], book(&federation), json!({"state": "arrived"}));
    federation.settle();
    let first = owner.once("k", &ruling_on(&id), &mark);
    claim(&federation, 2, &id, 9);
    federation.settle();
    has(&owner.once("k", &ruling_on(&id), &mark), json!({"result": "done", "height": first["height"]}));
    owner.refuses(409, &ruling_on(&id), mark, "both have");
}

#[test]
fn a_copied_id_leaves_the_stamp_of_the_honest_event_alone() {
    let federation = federation();
    let id = book(&federation);
    let first_stamp = || {
        federation.settle();
        let calendar = federation.peers[0].download("/v1/calendar.ics?facility=F&visitors=true");
        calendar.lines().find(|line| line.starts_with("DTSTAMP:")).unwrap().to_owned()
    };
    let before = first_stamp();
    // A stamp counts whole seconds.
    thread::sleep(Duration::from_secs(2));
    claim(&federation, 2, &id, 9);
    assert_eq!(first_stamp(), before);
}

#[test]
fn a_late_ruling_is_refused_if_a_rival_has_copied_the_id_to_a_later_day() {
    let (federation, id) = (federation(), "7".repeat(20));
    claim(&federation, 1, &id, -5);
    claim(&federation, 2, &id, 9);
    federation.settle();
    federation.peers[0].refuses(409, &ruling_on(&id), json!({"state": "no_show"}), "both have");
}
