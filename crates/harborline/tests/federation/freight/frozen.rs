//! What protocol version 1 stored, as an import brings it into a new federation.

use std::fs;

use serde_json::{Map, Value, json};

use super::liars::put_rows;
use super::{DAY, always_open, columns, wish, with};
use crate::harness::{Federation, Running, has};
use crate::upgrade::fixture::Version1;

impl Federation {
    /// A federation whose gateways look for what protocol version 1 may have written, as they do after an upgrade.
    pub fn with_a_past(flags: &str) -> Self {
        Self::with_rows(flags, &[("b0", json!({"dock/past/0": "x"}))])
    }

    /// A federation that begins with some brokers' rows.
    pub fn with_rows(flags: &str, rows: &[(&str, Value)]) -> Self {
        let mut lines = String::new();
        for (broker, (key, value)) in
            rows.iter().flat_map(|(by, rows)| rows.as_object().unwrap().iter().map(move |it| (by, it)))
        {
            lines += &format!("{}\n", json!({"key": key, "value": as_text(value), "broker": broker}));
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, lines).unwrap();
        Self::start(&format!("{flags} --import {}", file.path().display()))
    }
}

/// A value that is not text is stored as its JSON.
pub fn as_text(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), str::to_owned)
}

/// Version 1's rows of the facility F.
pub fn old_facility(plan: Value) -> Value {
    let entry = json!({"id": "F", "name": plan["name"], "time_zone": plan["time_zone"]});
    json!({"facility/f": entry, "facility/f/plan": {"id": "F", "plan": plan}, "facility/f/plan/deed": {}})
}

/// Version 1's rows of an appointment at F, whose id is one digit repeated.
pub fn old_appointment(
    broker: &str,
    digit: char,
    door: &str,
    start: &str,
    cells: i64,
    cell_minutes: i64,
) -> Value {
    let id = digit.to_string().repeat(20);
    let record = json!({
        "id": id, "facility": "F", "door": door, "start": start, "minutes": cells * cell_minutes,
        "cell_minutes": cell_minutes, "state": "booked", "sequence": 0,
    });
    let cell = |nth| {
        let start =
            start.parse::<jiff::Timestamp>().unwrap() + jiff::SignedDuration::from_mins(cell_minutes * nth);
        (format!("facility/f/{} {}", start.strftime("%Y-%m-%dT%H:%MZ"), door.to_lowercase()), json!(id))
    };
    let records = ["appointments".into(), format!("days/{}", &start[..10])]
        .map(|folder| (format!("@{broker}/.freight/{folder}/{id}"), record.clone()));
    Map::from_iter((0..cells).map(cell).chain(records)).into()
}

fn utc(clock: &str) -> String {
    format!("{DAY}T{clock}:00+00:00")
}

fn request(door: &str, clock: &str, minutes: u32) -> Value {
    with(wish("F", "00:00", minutes, "L"), json!({"start": utc(clock), "door": door}))
}

#[test]
fn a_cell_keeps_the_length_that_it_was_booked_with_and_cells_that_overlap_are_both_disputed() {
    // The owner put a plan with shorter cells over one under which b1 had booked.
    let federation = Federation::with_rows(
        "",
        &[
            ("b0", old_facility(always_open("UTC", 5))),
            ("b1", old_appointment("b1", '1', "A", &utc("08:00"), 4, 15)),
            ("b2", old_appointment("b2", '2', "A", &utc("08:05"), 1, 5)),
            ("b1", old_appointment("b1", '3', "A", &utc("10:00"), 1, 15)),
            ("b2", old_appointment("b2", '4', "A", &utc("11:00"), 1, 5)),
        ],
    );
    let [owner, acme, bolt, late] = &federation.peers[..] else { panic!() };
    let day = || {
        columns(&owner.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"], &["minutes", "disputed"])
    };
    assert_eq!(day(), json!([[60, true], [5, true], [15, null], [5, null]]));
    let [first, second, third] = ['1', '2', '3'].map(|digit| digit.to_string().repeat(20));
    assert!(acme.get(&format!("/v1/appointments/{first}"))["stranded"].is_string());
    federation.run(&format!("appointment receipt {first} disputed --broker b1")).says(1, "no receipt");
    for (clock, result) in [("08:55", "taken"), ("10:10", "taken"), ("11:05", "booked")] {
        has(&late.post("/v1/appointments", request("A", clock, 5)), json!({"result": result}));
    }
    // No holder can stretch its cell over a later booking by its record.
    let stretched = old_appointment("b2", '4', "A", &utc("11:00"), 1, 15);
    let (key, record) =
        stretched.as_object().unwrap().iter().find(|(key, _)| key.contains("appointments")).unwrap();
    bolt.ask("POST /v1/transactions", &[], &json!({"writes": {key: record.to_string()}}).to_string());

    bolt.expect(200, &format!("DELETE /v1/appointments/{second}"), Value::Null);
    assert_eq!(day(), json!([[60, null], [15, null], [5, null], [5, null]]));
    for (id, minutes) in [(first, 60), (third, 15)] {
        federation.out(&format!("appointment receipt {id} {id} --broker b1"));
        federation.run(&format!("verify {id} --genesis genesis")).says(0, &format!("for {minutes} minutes."));
    }
}

#[test]
fn an_old_appointment_keeps_a_door_that_had_left_the_plan_and_is_moved_and_cancelled_whole() {
    let federation = Federation::with_rows(
        "--peers 2",
        &[
            ("b0", old_facility(always_open("UTC", 30))),
            ("b1", old_appointment("b1", '1', "B", &utc("23:35"), 12, 5)),
        ],
    );
    let ([owner, acme], path) =
        (&federation.peers.as_chunks().0[0], format!("/v1/appointments/{}", "1".repeat(20)));
    let held = |day| {
        columns(&owner.get(&format!("/v1/facilities/F/day?day={day}"))["holdings"], &["start", "minutes"])
    };
    let listed = |day| {
        columns(&acme.get(&format!("/v1/appointments?day={day}"))["appointments"], &["start", "minutes"])
    };
    assert_eq!([held(DAY), listed(DAY)], [(); 2].map(|()| json!([[utc("23:35"), 60]])));
    has(&acme.get(&path), json!({"door": "B", "stranded": "F has no door B. Its doors are A"}));

    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 30), json!({"doors": ["B", "A"]})));
    has(&owner.post("/v1/appointments", request("B", "23:30", 30)), json!({"result": "taken"}));
    let midnight = "2100-01-05T00:00:00+00:00";
    let moved = acme.post(&format!("{path}/move"), json!({"start": midnight, "minutes": 30}));
    assert_eq!(acme.get(&path), moved["appointment"]);
    assert_eq!([held(DAY), listed(DAY)], [json!([]), json!([])]);
    assert_eq!([held("2100-01-05"), listed("2100-01-05")], [(); 2].map(|()| json!([[midnight, 30]])));
    acme.expect(200, &format!("DELETE {path}"), Value::Null);
    assert_eq!([held("2100-01-05"), listed("2100-01-05")], [json!([]), json!([])]);
    has(&acme.get(&path), json!({"state": "cancelled", "start": midnight, "minutes": 30}));
}

#[test]
fn an_old_record_that_lacks_a_cell_is_shown_to_have_lost_its_door() {
    let mut rows = old_appointment("b0", '1', "A", &utc("08:00"), 4, 15);
    rows.as_object_mut().unwrap().remove(&format!("facility/f/{DAY}T08:30Z a")).unwrap();
    let federation =
        Federation::with_rows("--peers 1", &[("b0", old_facility(always_open("UTC", 15))), ("b0", rows)]);
    let (acme, path) = (&federation.peers[0], format!("/v1/appointments/{}", "1".repeat(20)));
    has(&acme.get(&path), json!({"minutes": 60, "stranded": "door A is no longer held for it"}));
    has(&acme.post(&format!("{path}/move"), json!({"start": utc("08:00")})), json!({"result": "booked"}));
    has(&acme.get(&path), json!({"minutes": 60, "stranded": null}));
    has(&acme.post("/v1/appointments", request("A", "08:30", 15)), json!({"result": "taken"}));
}

#[test]
fn one_feed_and_one_history_go_across_the_switch() {
    let old = Version1::open();
    let (federation, moved) = (&old.federation, old.answer("move"));
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    let id = moved["appointment"]["id"].as_str().unwrap();
    let from = &old.answer("release")["height"];
    let watch = || {
        Running::start(
            &mut federation.command(&format!("appointment watch --json --broker b1 --from {from}")),
        )
    };
    let next = |watch: &Running| {
        let change: Value = serde_json::from_str(&watch.line_with("kind")).unwrap();
        json!([change["kind"], change["appointment"]["load"]])
    };
    let reads = || {
        let paths = ["appointments", "facilities/ORD-17/free", "facilities/ORD-17/day", "trailers"];
        let paths =
            paths.map(|path| format!("/v1/{path}?day={DAY}")).into_iter().chain(["/v1/facilities".into()]);
        Vec::from_iter(paths.map(|path| with(acme.get(&path), json!({"height": null, "block_time": null}))))
    };
    let (early, before) = (watch(), reads());
    assert_eq!(next(&early), json!(["booked", "undelivered"]));
    let loads = json!([["before-recovery"], ["after-rekey"], ["moved"], ["undelivered"]]);
    assert_eq!(columns(&before[0]["appointments"], &["load"]), loads);

    // A rival writes the deed of a facility that was made without one.
    owner.put(json!({"facility/g/plan": json!({"id": "G", "plan": super::plan(&["A"])}).to_string()}));
    federation.peers[2].put(json!({"facility/g/plan/deed": "{}"}));
    federation.switch();
    assert_eq!(reads(), before);
    federation.peers[2].ask("PUT /v1/facilities/G", &[], &super::plan(&["A"]).to_string());
    acme.refuses(409, "POST /v1/appointments", wish("G", "08:00", 30, "L"), "b2 has taken its name");
    let to = json!({"start": super::at("16:00"), "door": "2", "replaces": moved["appointment"]["version"]});
    has(&acme.post(&format!("/v1/appointments/{id}/move"), to), json!({"result": "booked"}));
    let closures = json!({"closures": [{"start": super::at("16:00"), "end": super::at("17:00")}]});
    owner.expect(200, "PUT /v1/facilities/ORD-17?strand=true", with(super::plan(&["1", "2"]), closures));
    let late = watch();
    assert_eq!(next(&late), json!(["booked", "undelivered"]));
    for watch in [early, late] {
        assert_eq!([next(&watch), next(&watch)], [json!(["moved", "moved"]), json!(["stranded", "moved"])]);
    }
    let history = acme.get(&format!("/v1/appointments/{id}/history"))["revisions"].clone();
    let revisions =
        Value::from_iter(history.as_array().unwrap().iter().map(|it| it["appointment"]["change"].clone()));
    assert_eq!(revisions, json!(["booked", "moved", "moved", "stranded"]));
    for (revision, clock) in history.as_array().unwrap().iter().zip(["12:00", "13:00", "16:00", "16:00"]) {
        let height = &revision["height"];
        federation.out(&format!("appointment receipt {id} at-{height} --height {height} --broker b1"));
        federation.run(&format!("verify at-{height} --genesis genesis")).says(0, &super::at(clock));
    }
}

#[test]
fn a_facility_that_was_deleted_with_its_deed_and_is_made_again_gives_no_door_twice() {
    let rows = [("b1", old_appointment("b1", '1', "A", &utc("08:00"), 4, 15))];
    let federation = Federation::with_rows("--peers 3 --shards 2", &rows);
    let ([owner, acme, rival], id) = (&federation.peers.as_chunks().0[0], "1".repeat(20));
    let (path, book) =
        (format!("/v1/appointments/{id}"), || rival.post("/v1/appointments", request("A", "08:50", 5)));
    let (status, cancelled) = acme.ask(&format!("DELETE {path}"), &[], "");
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 5), json!({"doors": ["B", "A"]})));
    has(&book(), json!({"result": "taken", "holders": ["b1"]}));
    has(&acme.get(&path), json!({"state": "booked", "door": "A", "stranded": null}));
    assert_eq!(status, 409, "a confirmed cancellation is undone: {cancelled}");
    federation.out(&format!("appointment receipt {id} held --broker b1"));
    federation.run("verify held --genesis genesis").says(0, "for 60 minutes.");
    acme.expect(200, &format!("DELETE {path}"), Value::Null);
    has(&book(), json!({"result": "booked"}));
}

#[test]
fn a_feed_follows_a_deleted_facility_that_is_made_again() {
    let rows = [("b1", old_appointment("b1", '1', "A", &utc("08:00"), 4, 15))];
    let federation = Federation::with_rows("--peers 3 --shards 2", &rows);
    let [owner, acme, other] = &federation.peers[..] else { panic!() };
    other.expect(200, "PUT /v1/facilities/G", super::plan(&["A"]));
    acme.appoint(wish("G", "08:00", 30, "L"));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let mut feed = runtime.block_on(async {
        let client = client::Client::connect(federation.client_config()).unwrap();
        federation.program(&client, 1).await.1.changes(client.vouched_place(proofs::Height(0)))
    });
    let mut next = || {
        let batch =
            runtime.block_on(async { tokio::time::timeout(crate::harness::PATIENCE, feed.next()).await });
        batch.unwrap().unwrap().changes[0].kind.to_string()
    };
    assert_eq!(next(), "booked");
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 15));
    federation.sign(0, &super::owners::publishing(proofs::claims::Kind::Facility, &json!("shut"))).unwrap();
    assert_eq!(next(), "stranded");
}

#[test]
fn no_one_is_told_that_a_door_is_freed_which_was_booked_with_an_earlier_owner() {
    let rows = [("b4", old_appointment("b4", '1', "A", &utc("08:00"), 4, 15))];
    let federation = Federation::with_rows("--peers 5 --shards 2", &rows);
    let [owner, acme, .., holder] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 15));
    holder.appoint(request("A", "10:00", 15));
    owner.refuses(409, &super::ruling_on(&"1".repeat(20)), json!({"state": "evicted"}), "an earlier owner");
    has(
        &owner.post("/v1/facilities/F/evictions", json!({"broker": "b4"})),
        json!({"result": "partial", "evicted": 1, "remaining": 1}),
    );
    federation.run("facility evict-all F b4").says(6, "it still has 1");
    acme.appoint(request("A", "10:00", 15));
    federation.resolve("--remove b4");
    has(&acme.post("/v1/appointments", request("A", "08:00", 15)), json!({"result": "taken"}));
}

#[test]
fn a_holders_calendar_at_a_deleted_facility_that_is_made_again_has_its_old_appointment() {
    let rows = [("b1", old_appointment("b1", '1', "A", &super::in_days(2, "08:00"), 4, 15))];
    let federation = Federation::with_rows("--peers 2 --shards 2", &rows);
    federation.peers[0].expect(200, "PUT /v1/facilities/F", always_open("UTC", 15));
    for at in ["", "?facility=F"] {
        let calendar = federation.peers[1].download(&format!("/v1/calendar.ics{at}"));
        assert!(calendar.contains(&"1".repeat(20)), "{at}: {calendar}");
    }
}

#[test]
fn an_expelled_firms_doors_are_free_beside_an_inherited_booking_which_stays_as_it_was() {
    let rows = [
        ("b4", old_appointment("b4", '1', "A", &utc("06:00"), 4, 15)),
        ("b4", old_appointment("b4", '2', "A", &utc("07:00"), 4, 15)),
        ("b1", old_appointment("b1", '3', "A", &utc("08:00"), 4, 15)),
    ];
    let federation = Federation::with_rows("--peers 5 --shards 2", &rows);
    let [owner, acme, rival, _, outcast] = &federation.peers[..] else { panic!() };
    let path = |digit: &str| format!("/v1/appointments/{}", digit.repeat(20));
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 15), json!({"doors": ["A"]})));
    outcast.expect(200, &format!("DELETE {}", path("2")), Value::Null);
    let early = rival.appoint(request("A", "07:00", 60));
    outcast.appoint(request("A", "10:00", 60));
    outcast.appoint(request("A", "11:00", 60));
    federation.resolve("--remove b4");
    let late = rival.appoint(request("A", "10:00", 60));
    has(&rival.post("/v1/appointments", request("A", "06:00", 60)), json!({"result": "taken"}));

    let evicted = acme.appoint(request("A", "12:00", 60));
    has(
        &owner.post("/v1/facilities/F/evictions", json!({"broker": "b1"})),
        json!({"evicted": 1, "remaining": 1}),
    );
    has(&acme.get(&format!("/v1/appointments/{evicted}")), json!({"state": "evicted"}));
    has(&acme.get(&path("3")), json!({"state": "booked", "stranded": null, "sequence": 0}));
    owner.expect(200, &super::ruling_on(&"3".repeat(20)), json!({"state": "arrived"}));
    assert_eq!(
        columns(&owner.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"], &["holder", "start"]),
        json!([["b4", utc("06:00")], ["b2", utc("07:00")], ["b1", utc("08:00")], ["b2", utc("10:00")]])
    );
    for id in [early, late] {
        has(&rival.get(&format!("/v1/appointments/{id}")), json!({"state": "booked"}));
        federation.out(&format!("appointment receipt {id} {id} --broker b2"));
        federation.run(&format!("verify {id} --genesis genesis")).says(0, "for 60 minutes.");
    }
}

#[test]
fn the_board_shows_only_the_inherited_part_of_an_expelled_firms_lengthened_booking() {
    let rows = [("b4", old_appointment("b4", '1', "A", &utc("06:00"), 4, 15))];
    let federation = Federation::with_rows("--peers 5 --shards 2", &rows);
    let [owner, rival, .., outcast] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 15), json!({"doors": ["A"]})));
    let path = format!("/v1/appointments/{}/move", "1".repeat(20));
    let moved = outcast.post(&path, json!({"start": utc("06:00"), "minutes": 120}));
    assert_eq!(moved["appointment"]["minutes"], 120);
    federation.resolve("--remove b4");
    let board = || {
        columns(&rival.get(&format!("/v1/facilities/F/day?day={DAY}"))["holdings"], &["holder", "minutes"])
    };
    assert_eq!(board(), json!([["b4", 60]]));
    rival.appoint(request("A", "07:00", 60));
    assert_eq!(board(), json!([["b4", 60], ["b1", 60]]));
}

#[test]
fn webhooks_that_find_an_unsaved_stranding_at_different_heights_post_one_body() {
    let federation = Federation::with_rows(
        "--peers 2",
        &[
            ("b0", old_facility(always_open("UTC", 15))),
            ("b1", old_appointment("b1", '1', "B", &utc("08:00"), 4, 15)),
        ],
    );
    let acme = &federation.peers[1];
    let posts = ["early", "late"].map(|name| {
        let receiver = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        receiver.set_nonblocking(true).unwrap();
        super::restoring::pass(acme, acme.height() + 3);
        let url = format!("http://{}/", receiver.local_addr().unwrap());
        acme.post("/v1/webhooks", json!({"name": name, "url": url}));
        super::owners::posts(&receiver, 1).remove(0)
    });
    assert_eq!(posts[0].1["data"]["unsaved"], true);
    assert_eq!(posts[0], posts[1]);
}

#[test]
fn a_move_of_an_appointment_of_version_1_keeps_its_sequence_through_a_restore() {
    let federation = Federation::start("--protocol 1 --peers 2 --shards 2 --epoch-blocks 8");
    let (peer, path) = (&federation.peers[0], format!("/v1/appointments/{}", "1".repeat(20)));
    put_rows(peer, &old_facility(always_open("UTC", 30)));
    put_rows(peer, &old_appointment("b0", '1', "A", &utc("08:00"), 2, 15));
    federation.switch();
    has(&peer.post(&format!("{path}/move"), json!({"start": utc("10:00")})), json!({"result": "booked"}));
    has(&peer.get(&path), json!({"sequence": 1}));
    let restored = federation.restored();
    assert_eq!(restored.peers[0].get(&path)["sequence"], 1, "the move has another sequence");
    assert_eq!(restored.restored().peers[0].get(&path)["sequence"], 1, "the second restore has changed it");
}
