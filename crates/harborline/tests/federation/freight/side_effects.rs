//! An act that changes how other appointments show is told in every view, and blames no one.

use proofs::claims::{Kind, Lane, Minute, Name, Resource, Span, Tag, Take, Wish};
use proofs::codec::List;
use serde_json::{Value, json};

use super::{always_open, columns, in_days, wish, with};
use crate::harness::{Federation, Peer, has};

fn calendar_fields(peer: &Peer, query: &str, name: &str) -> Vec<String> {
    let calendar = peer.download(&format!("/v1/calendar.ics{query}"));
    calendar.lines().filter_map(|line| Some(line.strip_prefix(name)?.to_owned())).collect()
}

fn book(peer: &Peer, days: i64, clock: &str) -> String {
    peer.appoint(with(wish("F", clock, 30, clock), json!({"start": in_days(days, clock)})))
}

#[test]
fn taking_a_mark_back_tells_of_the_stranding_that_it_hid() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let id = book(acme, 2, "08:00");
    let rule =
        |state| owner.post(&format!("/v1/facilities/F/appointments/{id}/state"), json!({"state": state}));
    rule("arrived");
    owner.expect(200, "PATCH /v1/facilities/F", json!({"doors": ["B"]}));
    // A barred holder cannot note the stranding itself.
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    rule("booked");
    let history = acme.get(&format!("/v1/appointments/{id}/history"));
    let last = &history["revisions"].as_array().unwrap().last().unwrap()["appointment"];
    has(last, json!({"state": "booked", "change": "stranded"}));
}

#[test]
fn a_mark_ends_a_stranding_in_the_same_revision() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let id = book(acme, 2, "08:00");
    owner.expect(200, "PATCH /v1/facilities/F?strand=true", json!({"doors": ["B"]}));
    // A barred holder cannot note the end itself.
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    owner.post(&format!("/v1/facilities/F/appointments/{id}/state"), json!({"state": "arrived"}));
    let history = acme.get(&format!("/v1/appointments/{id}/history"));
    let last = &history["revisions"].as_array().unwrap().last().unwrap()["appointment"];
    has(last, json!({"state": "arrived", "change": "arrived", "stranded": null}));
}

#[test]
fn a_calendar_has_a_later_stamp_once_the_owner_has_left() {
    let federation = Federation::start("--peers 6 --shards 1");
    let (acme, owner) = (&federation.peers[0], &federation.peers[5]);
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    book(acme, 2, "08:00");
    let before = calendar_fields(acme, "", "DTSTAMP:");
    federation.out("leave b5 --broker b5");
    assert_eq!(calendar_fields(acme, "", "SUMMARY:"), ["MUST BE MOVED: 08:00 at F"]);
    assert!(calendar_fields(acme, "", "DTSTAMP:") > before);
}

#[test]
fn a_corrected_time_zone_puts_no_earlier_booking_beyond_the_limit() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 30), json!({"limit_per_day": 1})));
    book(acme, 3, "15:00");
    book(acme, 4, "02:00");
    owner.expect(200, "PATCH /v1/facilities/F?strand=true", json!({"time_zone": "America/Chicago"}));
    let day = owner.get(&format!("/v1/facilities/F/day?day={}", &in_days(3, "15:00")[..10]));
    assert_eq!(columns(&day["holdings"], &["breaks"]), json!([[null], [null]]));
}

#[test]
fn bookings_that_a_modified_client_gave_one_id_are_separate_events() {
    let federation = Federation::start("--peers 2 --shards 2");
    let owner = &federation.peers[0];
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let take = |days: u32| {
        let span = Span::new(Minute(((home::now().0 / 86_400_000) as u32 + days) * 1440), 60).unwrap();
        Take {
            resource: Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: proofs::BrokerId(0) },
            tag: Tag([7; 10]),
            hold: None,
            wishes: List::first_of(Wish::new(span, Lane::new(0).unwrap().into(), 1)),
        }
    };
    federation.sign(1, &fixtures::claims::taking([3, 4, 5].map(take))).unwrap();
    let ids = calendar_fields(owner, "?facility=F&visitors=true", "UID:");
    assert_eq!(std::collections::BTreeSet::from_iter(&ids).len(), 3, "{ids:?}");
}

#[test]
fn an_owners_list_agrees_with_the_holder_through_many_changes_of_time_zone() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    let id = book(acme, 3, "08:00");
    let change = |zone| owner.expect(200, "PATCH /v1/facilities/F?strand=true", json!({"time_zone": zone}));
    let listed = || owner.get("/v1/facilities/F/appointments?state=booked")["appointments"][0].clone();
    let verdicts =
        || [listed(), acme.get(&format!("/v1/appointments/{id}"))].map(|it| it["stranded"].is_string());
    for zone in ["Asia/Tokyo", "UTC"].repeat(5) {
        change(zone);
    }
    has(&listed(), json!({"change": "restored"}));
    assert_eq!(verdicts(), [false; 2]);
    change("Asia/Tokyo");
    assert_eq!(verdicts(), [true; 2]);
    // A mark ends a stranding, and says nothing of the clocks.
    for state in ["arrived", "booked"] {
        owner.post(&format!("/v1/facilities/F/appointments/{id}/state"), json!({"state": state}));
    }
    assert_eq!(verdicts(), [true; 2]);
}
