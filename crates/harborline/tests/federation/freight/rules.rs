//! A plan's limits, types and approval.

use proofs::claims::{Kind, Lane};
use serde_json::{Value, json};

use super::{DAY, always_open, at, columns, in_days, plan, ruling_on, wish, with};
use crate::harness::{Federation, has};

const BOOK: &str = "POST /v1/appointments";

#[test]
fn racing_bookings_trips_and_moves_keep_to_a_days_limit_and_a_liar_is_shown() {
    let federation = Federation::start("--peers 3 --brokers 2 --shards 2");
    let [owner, acme, _] = &federation.peers[..] else { panic!() };
    let limited = json!({"limit_per_day": 2, "doors": ["1-9"]});
    has(
        &owner.expect(200, "PUT /v1/facilities/F", with(always_open("America/Chicago", 30), limited)),
        json!({"limit_per_day": 2}),
    );
    // The facility's day lies in two pages.
    let all = ["01:00", "08:00", "09:00", "19:00", "20:00", "22:00"].map(|clock| wish("F", clock, 60, clock));
    acme.refuses(409, "POST /v1/trips", json!({"appointments": all[..3]}), "limit");
    let mut statuses = std::thread::scope(|threads| {
        let book = |request: &Value| {
            acme.ask(BOOK, &[("idempotency-key", request["load"].as_str().unwrap())], &request.to_string()).0
        };
        all.each_ref()
            .map(|request| threads.spawn(move || book(request)))
            .map(|thread| thread.join().unwrap())
    });
    statuses.sort();
    assert_eq!(statuses, [200, 200, 409, 409, 409, 409]);

    let next_day = acme.appoint(with(all[0].clone(), json!({"start": "2100-01-05T00:00:00-06:00"})));
    acme.refuses(
        409,
        &format!("POST /v1/appointments/{next_day}/move"),
        json!({"start": at("12:00")}),
        "limit",
    );
    let same_day = acme.lists(&format!("/v1/appointments?day={DAY}"), &["id"])[0][0].clone();
    let moved = acme.post(
        &format!("/v1/appointments/{}/move", same_day.as_str().unwrap()),
        json!({"start": at("12:00")}),
    );
    has(&moved, json!({"result": "booked"}));
    for lane in [5, 6, 7] {
        federation.seize(1, Kind::Facility, Lane::new(lane).unwrap(), &lane.to_string().repeat(20));
    }
    let breaks =
        |day| columns(&owner.get(&format!("/v1/facilities/F/day?day={day}"))["holdings"], &["breaks"]);
    assert_eq!(breaks("2100-01-03"), json!([[null], [null], ["it is beyond the limit of 2 a day"]]));
    assert_eq!(breaks(DAY), json!(vec![[Value::Null]; 5]));
    federation.run("facility put F --limit-per-day none").says(0, "Saved");
    acme.appoint(wish("F", "15:00", 60, "L"));
}

#[test]
fn a_booking_or_a_move_needs_notice_and_keeps_within_the_horizon() {
    let federation = Federation::start("--peers 1 --shards 2");
    let acme = &federation.peers[0];
    acme.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    federation.run("facility put F --min-notice-minutes 2880 --max-days-ahead 10").says(0, "10 days ahead");
    let on = |days| json!({"facility": "F", "start": in_days(days, "12:00"), "minutes": 60, "load": "L"});
    acme.refuses(422, BOOK, on(1), "too soon");
    acme.refuses(422, BOOK, on(12), "too far ahead");
    for (days, count) in [(1, 0), (5, 48), (12, 0)] {
        let free = acme.get(&format!("/v1/facilities/F/free?day={}", &in_days(days, "")[..10]));
        assert_eq!(free["free"].as_array().unwrap().len(), count);
    }
    let id = acme.appoint(on(5));
    acme.refuses(
        422,
        &format!("POST /v1/appointments/{id}/move"),
        json!({"start": in_days(12, "12:00")}),
        "too far",
    );
    acme.refuses(422, "PATCH /v1/facilities/F", json!({"max_days_ahead": 1}), "leaves no time");
    acme.refuses(422, "PATCH /v1/facilities/F", json!({"limit_per_day": 0}), "at least 1");
}

#[test]
fn a_loads_type_gives_its_length_and_its_doors_and_a_move_keeps_to_them() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["D1", "R1-R2"]));
    federation.run("facility put F --load-type frozen=90@reefer").says(1, "which the plan lacks");
    federation
        .run("facility put F --door-type reefer=R1-R2 --load-type Frozen=90@reefer")
        .says(0, "reefer: R1, R2");
    let frozen =
        |clock, load| json!({"facility": "F", "start": at(clock), "load": load, "load_type": "frozen"});
    let first = acme.post("/v1/appointments", frozen("08:00", "L1"))["appointment"].clone();
    has(&first, json!({"door": "R1", "minutes": 90, "load_type": "frozen"}));
    acme.refuses(
        422,
        BOOK,
        with(frozen("08:00", "L2"), json!({"door": "D1"})),
        "needs a door of type reefer",
    );
    acme.refuses(422, BOOK, with(frozen("08:00", "L2"), json!({"minutes": 30})), "takes 90 minutes");
    acme.refuses(422, BOOK, with(frozen("08:00", "L2"), json!({"load_type": "dry"})), "no load type dry");
    let untyped = acme.appoint(with(wish("F", "06:00", 60, "L4"), json!({"door": "R1"})));
    ["L2", "L3"].into_iter().for_each(|load| _ = acme.appoint(frozen("12:00", load)));
    for id in [first["id"].as_str().unwrap(), &untyped] {
        has(
            &acme.post(&format!("/v1/appointments/{id}/move"), json!({"start": at("12:00")})),
            json!({"result": "taken"}),
        );
    }
    for (query, door) in [("load_type=frozen".into(), "R2"), (format!("moving={untyped}"), "R1")] {
        has(&acme.get(&format!("/v1/facilities/F/free?day={DAY}&{query}"))["free"][0], json!({"door": door}));
    }
    let to_dry = json!({"start": at("15:00"), "door": "D1"});
    acme.refuses(
        422,
        &format!("POST /v1/appointments/{}/move", first["id"].as_str().unwrap()),
        to_dry,
        "reefer",
    );

    let blocked = json!({"close": [{"start": at("15:00"), "end": at("18:00"), "door": "R1"}]});
    has(
        &owner.expect(200, "PATCH /v1/facilities/F", blocked),
        json!({"door_types": {"reefer": ["R1", "R2"]}}),
    );
    has(&acme.post("/v1/appointments", frozen("15:00", "L5"))["appointment"], json!({"door": "R2"}));
    let fewer = owner.expect(200, "PATCH /v1/facilities/F?strand=true", json!({"doors": ["D1", "R1"]}));
    has(&fewer, json!({"door_types": {"reefer": ["R1"]}}));
}

#[test]
fn a_request_keeps_its_door_until_the_owner_rules_and_a_move_needs_approval_again() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(plan(&["A"]), json!({"requires_approval": true})));
    let asked = acme.post("/v1/appointments", wish("F", "08:00", 60, "L1"))["appointment"].clone();
    has(&asked, json!({"state": "requested", "lapses_at": at("08:00")}));
    let id = asked["id"].as_str().unwrap();
    let path = format!("/v1/appointments/{id}");
    assert_eq!(acme.get(&path), asked);
    has(&owner.post("/v1/appointments", wish("F", "08:00", 60, "L2")), json!({"result": "taken"}));
    has(
        &owner.post("/v1/appointments", wish("F", "12:00", 60, "L2"))["appointment"],
        json!({"state": "booked"}),
    );
    acme.refuses(409, &format!("POST {path}/confirm"), Value::Null, "only the facility's owner");
    acme.refuses(
        422,
        BOOK,
        with(wish("F", "15:00", 60, "L3"), json!({"hold_seconds": 60})),
        "approves each booking",
    );
    owner.refuses(409, &ruling_on(id), json!({"state": "arrived"}), "not been approved");

    for (peer, list) in [(acme, "/v1"), (owner, "/v1/facilities/F")] {
        assert_eq!(peer.lists(&format!("{list}/appointments?state=requested"), &["id"]), json!([[id]]));
    }
    federation.run(&format!("facility approve F {id}")).says(0, "booked");
    has(&acme.get(&path), json!({"state": "booked", "change": "approved"}));
    let later = json!({"start": at("08:30")});
    acme.refuses(409, &format!("POST {path}/move"), later.clone(), "give_up_approval");
    has(&acme.get(&path), json!({"state": "booked", "start": at("08:00")}));
    let chosen = with(later, json!({"give_up_approval": true}));
    let moved = acme.post(&format!("{path}/move"), chosen)["appointment"].clone();
    has(&moved, json!({"state": "requested", "lapses_at": at("08:30"), "minutes": 60}));
    assert_eq!(acme.get(&path), moved);
    owner.rule(id, "evicted");
    let states = acme.feeds("/v1/appointment-changes?from=0", 4, &["state"]);
    assert_eq!(states, json!([["requested"], ["booked"], ["requested"], ["evicted"]]));
}

#[test]
fn a_booking_that_is_older_than_the_need_for_approval_is_given_up_only_by_choice() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "L1"));
    owner.expect(200, "PATCH /v1/facilities/F", json!({"requires_approval": true}));
    let move_to =
        |clock, flag| federation.run(&format!("appointment move {id} {} --broker b1{flag}", at(clock)));
    move_to("09:00", "").says(1, "--give-up-approval");
    move_to("09:00", " --give-up-approval").says(0, "09:00");
    // A request has no approval to lose.
    move_to("10:00", "").says(0, "10:00");
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"state": "requested"}));
}

#[test]
fn a_whole_plan_keeps_the_limits_and_types_that_it_leaves_out() {
    let federation = Federation::start("--peers 1 --shards 2");
    let (owner, put) = (&federation.peers[0], "PUT /v1/facilities/F");
    let rules = json!({
        "limit_per_day": 2, "min_notice_minutes": 60, "max_days_ahead": 30, "requires_approval": true,
        "door_types": {"reefer": ["A", "B"]}, "load_types": {"frozen": {"minutes": 60, "door_types": ["reefer"]}},
    });
    owner.expect(200, put, with(plan(&["A", "B"]), rules.clone()));
    has(&owner.expect(200, put, plan(&["A", "B", "C"])), rules.clone());
    for _ in 0..2 {
        has(&owner.once("hours", put, &plan(&["A", "B"])), rules.clone());
    }
    owner.replace_plan("F", plan(&["A"]));
    has(&owner.get("/v1/facilities/F"), with(rules.clone(), json!({"door_types": {"reefer": ["A"]}})));

    let none = json!({
        "limit_per_day": null, "min_notice_minutes": null, "max_days_ahead": null, "requires_approval": false,
        "door_types": {}, "load_types": {},
    });
    let removing = with(plan(&["A", "B"]), none);
    assert_ne!(owner.ask(put, &[("idempotency-key", "hours")], &removing.to_string()).0, 200);
    let saved = owner.expect(200, put, removing);
    assert!(rules.as_object().unwrap().keys().all(|rule| saved.get(rule).is_none()), "{saved}");
}
