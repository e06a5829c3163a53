//! An appointment is at the time that was asked for, and stays there.

use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};

use super::frozen::{old_appointment, old_facility};
use super::{DAY, always_open, at, columns, wish, with};
use crate::harness::{Federation, Peer, run};

#[test]
fn an_offset_after_tomorrow_is_obeyed_or_refused() {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", always_open("Asia/Tokyo", 30));
    let mut book = federation.command("appointment book F --minutes 30 --load L1 --json");
    let ran = run(book.arg("tomorrow 12:00+08:00"));
    if ran.code == Some(0) {
        let start = ran.json(0)["appointment"]["start"].to_string();
        assert!(start.contains("T13:00:00+09:00"), "12:00+08:00 was booked as {start}");
    }
}

#[test]
fn an_appointment_is_listed_by_its_facilitys_clocks_after_the_time_zone_is_put_right() {
    let federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("America/Chicago", 30));
    federation.settle();
    acme.appoint(wish("F", "08:00", 30, "L1"));
    acme.appoint(wish("F", "23:30", 30, "L2"));
    // To refuse the edit would do too.
    owner.ask("PUT /v1/facilities/F", &[], &always_open("America/New_York", 30).to_string());
    federation.settle();
    for day in [DAY, "2100-01-05"] {
        let board = acme.get(&format!("/v1/facilities/F/day?day={day}"));
        let list = acme.get(&format!("/v1/appointments?day={day}"));
        assert_eq!(
            columns(&list["appointments"], &["load", "start"]),
            columns(&board["holdings"], &["load", "start"]),
            "the holder's list and the facility's differ on {day}"
        );
    }
}

#[test]
fn a_past_day_is_not_misread_however_often_the_slot_length_changes() {
    // These are the cells that an appointment from 08:20 to 08:30 left, and a plan whose cells have changed 32 times since.
    let cell = |clock| format!("facility/f/2024-01-01T{clock}Z a");
    let recuts = Vec::from_iter((2025..2057).map(|year| format!("{year}-01-01T00:00:00Z")));
    let plan = json!({"id": "F", "plan": always_open("UTC", 10), "recuts": recuts});
    let rows = json!({cell("08:20"): "1".repeat(20), cell("08:25"): "1".repeat(20), "facility/f/plan": plan});
    let federation = Federation::with_rows("--peers 1", &[("b0", rows)]);
    let owner = &federation.peers[0];
    for slot_minutes in [10, 30].repeat(17) {
        owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", slot_minutes));
        let held =
            columns(&owner.get("/v1/facilities/F/day?day=2024-01-01")["holdings"], &["start", "minutes"]);
        assert_eq!(held, json!([["2024-01-01T08:20:00+00:00", 10]]), "the past has changed");
    }
}

#[test]
fn a_plan_with_another_slot_length_gives_no_door_twice() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for (id, clock, old, other, new) in [("f", "08:00", 30, "08:05", 5), ("g", "08:05", 5, "08:00", 30)] {
        let put = format!("PUT /v1/facilities/{id}");
        owner.expect(200, &put, always_open("UTC", old));
        acme.appoint(wish(id, clock, old, "L1"));
        owner.expect(200, &put, always_open("UTC", new));
        assert_eq!(owner.post("/v1/appointments", wish(id, other, new, "L2"))["result"], "taken");
    }
}

/// Gives a facility that never closes these doors and slots, whatever that strands.
fn edit(owner: &Peer, id: &str, doors: &[&str], slot_minutes: u32) -> (u16, Value) {
    let plan = with(always_open("UTC", slot_minutes), json!({"doors": doors}));
    owner.ask(&format!("PUT /v1/facilities/{id}?strand=true"), &[], &plan.to_string())
}

#[test]
fn an_appointment_at_a_door_that_is_gone_is_shown_as_it_was_booked_after_the_slot_length_changes() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    for (facility, clock, old, new) in [("f", "08:05", 5, 30), ("g", "08:00", 30, 5)] {
        edit(owner, facility, &["A"], old);
        let id = acme.appoint(wish(facility, clock, old, "L1"));
        edit(owner, facility, &["B"], old);
        let saved = edit(owner, facility, &["B"], new).1;
        let day = owner.get(&format!("/v1/facilities/{facility}/day?day={DAY}"));
        let start = at(clock).parse::<Timestamp>().unwrap().display_with_offset(jiff::tz::Offset::UTC);
        for shown in [&day["holdings"], &json!(saved["stranded"].as_array().unwrap_or(&Vec::new()))] {
            assert_eq!(columns(shown, &["id", "start", "minutes"]), json!([[id, start.to_string(), old]]));
        }
    }
}

#[test]
fn a_night_from_one_time_to_another_is_not_read_as_a_time_and_an_offset() {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", always_open("America/Chicago", 30));
    let mut book = federation.command("appointment book F --minutes 120 --load L1");
    let ran = run(book.arg(format!("{DAY} 23:00-01:00")));
    assert_eq!(ran.code, Some(1), "{}", ran.out);
}

#[test]
fn a_stretch_of_time_whose_ends_are_spelled_differently_is_not_read_as_a_time_and_an_offset() {
    let federation = Federation::start("--peers 1");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", always_open("America/Chicago", 30));
    for stretch in [" 09:00-10", " 09-10:30", " 09:00-1030", " 23:30-01", "T09:00-10", "t14:00-15:00"] {
        let mut book = federation.command("appointment book F --minutes 60 --load L1");
        let ran = run(book.arg(format!("{DAY}{stretch}")));
        assert_eq!(ran.code, Some(1), "{stretch}: {}", ran.out);
    }
    for time in [" 08:00-06", " 10:00:00-05", "T11:00-0500", " 12:00:00.000-05:00"] {
        let mut book = federation.command("appointment book F --minutes 60 --load L1");
        run(book.arg(format!("{DAY}{time}"))).says(0, "Booked");
    }
}

/// The rows of an appointment of b0's at door A of F, as a booking that was made in good time left them.
fn planted(digit: char, start: Timestamp, offset_hours: i8, quarters: i64) -> (&'static str, Value) {
    let local = start.display_with_offset(jiff::tz::offset(offset_hours)).to_string();
    ("b0", old_appointment("b0", digit, "A", &local, quarters, 15))
}

/// A federation in which an appointment of six hours began three hours ago, its id and its start.
fn with_one_begun() -> (Federation, String, Timestamp) {
    let (facility, start) = (("b0", old_facility(always_open("UTC", 15))), hours_on(-3));
    (Federation::with_rows("--peers 1", &[facility, planted('1', start, 0, 24)]), "1".repeat(20), start)
}

/// So many hours after the start of this quarter of an hour.
fn hours_on(hours: i64) -> Timestamp {
    Timestamp::from_second(Timestamp::now().as_second() / 900 * 900 + hours * 3600).unwrap()
}

#[test]
fn an_appointment_that_has_begun_is_not_stranded_by_a_closure_that_is_over() {
    let (federation, id, start) = with_one_begun();
    let owner = &federation.peers[0];
    let closed_until = |end: Timestamp| {
        let closure = json!({"start": start.to_string(), "end": end.to_string()});
        with(always_open("UTC", 15), json!({"closures": [closure]}))
    };
    let stranded = || {
        let day = owner.get(&format!("/v1/facilities/F/day?day={}", start.strftime("%Y-%m-%d")));
        [&owner.get(&format!("/v1/appointments/{id}")), &day["holdings"][0]]
            .map(|shown| shown["stranded"].is_string())
    };

    owner.expect(200, "PUT /v1/facilities/F", closed_until(hours_on(-2)));
    assert_eq!(stranded(), [false; 2], "the edit said that it stranded nothing");
    owner.refuses(409, "PUT /v1/facilities/F", closed_until(hours_on(2)), "would strand");
    owner.expect(200, "PUT /v1/facilities/F?strand=true", closed_until(hours_on(2)));
    assert_eq!(stranded(), [true; 2]);
}

#[test]
fn an_edit_names_an_appointment_that_has_begun_by_its_own_start() {
    let (federation, id, start) = with_one_begun();
    let owner = &federation.peers[0];
    let start = start.display_with_offset(jiff::tz::Offset::UTC).to_string();
    let without_a = with(always_open("UTC", 15), json!({"doors": ["B"]}));
    owner.refuses(409, "PUT /v1/facilities/F", without_a.clone(), &format!("door A at {start}"));
    let saved = owner.expect(200, "PUT /v1/facilities/F?strand=true", without_a);
    assert_eq!(columns(&saved["stranded"], &["id", "start", "minutes"]), json!([[id, start, 360]]));
}

/// At any hour of UTC, one of the two lies on another day by its facility's clocks.
#[test]
fn a_calendar_reaches_a_week_back_and_sixty_days_ahead_in_every_time_zone() {
    let rows = [
        planted('1', hours_on(-7 * 24) + SignedDuration::from_mins(30), -12, 1),
        planted('2', hours_on(60 * 24), 14, 1),
    ];
    let federation = Federation::with_rows("--peers 1", &rows);
    let (acme, early, late) = (&federation.peers[0], "1".repeat(20), "2".repeat(20));
    let feed = acme.send("GET /v1/calendar.ics", &[], "").into_body().read_to_string().unwrap();
    assert!(feed.contains(&early) && feed.contains(&late), "an appointment is not in {feed}");
}

#[test]
fn the_last_day_that_can_be_booked_loses_no_appointment() {
    let federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("Asia/Tokyo", 30));
    federation.settle();
    let request = with(wish("F", "08:00", 30, "L1"), json!({"start": "9000-12-31T20:00:00Z"}));
    let (_, answer) = acme.ask("POST /v1/appointments", &[], &request.to_string());
    if let Some(id) = answer["appointment"]["id"].as_str() {
        acme.get(&format!("/v1/appointments/{id}"));
    }
}

#[test]
fn the_last_day_that_can_be_booked_makes_no_request_panic() {
    let rows = [
        ("b0", old_facility(always_open("UTC", 30))),
        ("b2", json!({"facility/f/9001-01-01T00:00Z a": "x"})),
    ];
    let federation = Federation::with_rows("", &rows);
    let acme = &federation.peers[1];
    for day in ["1970-01-01", "9000-12-31"] {
        for path in ["appointments", "facilities/F/day", "facilities/F/free"] {
            acme.get(&format!("/v1/{path}?day={day}"));
        }
    }
    let request = with(wish("F", "08:00", 60, "L1"), json!({"start": "9000-12-31T23:30:00Z"}));
    // Any answer will do. A panic closes the connection without one.
    let asked = std::panic::catch_unwind(|| acme.ask("POST /v1/appointments", &[], &request.to_string()));
    assert!(asked.is_ok(), "the request had no answer");
}
