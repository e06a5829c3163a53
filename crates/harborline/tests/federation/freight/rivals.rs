//! What a rival's own writes can do to another broker's appointments.

use std::time::Duration;

use fixtures::claims::taking;
use proofs::BrokerId;
use proofs::claims::{Kind, Lane, Minute, Name, Resource, Span, Tag, Take, Wish};
use proofs::codec::List;
use serde_json::{Value, json};

use super::owners::page;
use super::{DAY, always_open, columns, plan, wish, with};
use crate::harness::{Federation, Peer, eventually, has};

/// A take of `lane` at b0's facility F for one minute.
fn take(minute: u32, lane: u16) -> Take {
    let resource = Resource { name: Name::new(Kind::Facility, "f").unwrap(), owner: BrokerId(0) };
    let wish = Wish::new(Span::new(Minute(minute), 1).unwrap(), Lane::new(lane).unwrap().into(), 1);
    Take { resource, tag: Tag([7; 10]), hold: None, wishes: List::first_of(wish) }
}

/// A federation in which b1 has door A of F for half an hour from 14:00 UTC, and that appointment's id.
fn with_an_appointment() -> (Federation, String) {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = federation.peers[1].appoint(wish("F", "08:00", 30, "L1"));
    (federation, id)
}

#[test]
fn an_appointment_keeps_all_of_its_time_whatever_becomes_of_the_slots_and_the_doors() {
    let (federation, id) = with_an_appointment();
    let (owner, rival) = (&federation.peers[0], &federation.peers[2]);
    let put = |doors, slot_minutes: u32| {
        owner.expect(
            200,
            "PUT /v1/facilities/F?strand=true",
            with(plan(doors), json!({"slot_minutes": slot_minutes})),
        )
    };
    let book = || rival.post("/v1/appointments", with(wish("F", "08:05", 5, "L2"), json!({"door": "A"})));
    put(&["A"], 5);
    has(&book(), json!({"result": "taken", "holders": ["b1"]}));
    put(&["B"], 20);
    put(&["B", "A"], 5);
    has(&book(), json!({"result": "taken", "holders": ["b1"]}));

    // A modified owner gives the door's name another lane.
    let forged = json!({"id": "F", "plan": with(plan(&["A"]), json!({"slot_minutes": 5}))});
    let mut claims = super::owners::publishing(Kind::Facility, &forged);
    let lanes = List::first_of([(Lane::new(9).unwrap(), proofs::claims::Label::new("a").unwrap())]);
    claims.plans = List::first_of([proofs::claims::Publication { lanes, ..claims.plans[0].clone() }]);
    federation.sign(0, &claims).unwrap();
    has(&book(), json!({"result": "taken", "holders": ["b1"]}));
    federation.out(&format!("appointment cancel {id} --broker b1"));
    has(&book(), json!({"result": "booked"}));
}

#[test]
fn a_rivals_claim_at_no_door_does_not_fix_the_slot_length_for_good() {
    let federation = Federation::start("");
    let owner = &federation.peers[0];
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    federation.sign(2, &taking([take(3_696_000_000, 99)])).unwrap();
    federation.settle();
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 20));
}

/// A federation in which b1 has F's only door for all of the day, and a rival has crowded that page, and that
/// appointment's id.
fn with_a_crowded_appointment() -> (Federation, String) {
    const DOOR: &str = "reefer yard, north side, spot 12";
    let federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", with(always_open("UTC", 30), json!({"doors": [DOOR]})));
    let id = acme.appoint(with(wish("F", "00:00", 1440, "L1"), json!({"start": format!("{DAY}T00:00:00Z")})));
    tokio::task::block_in_place(|| {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let (rogue, _) =
                federation.program(&client::Client::connect(federation.client_config()).unwrap(), 2).await;
            let crowd = |nth: u32| {
                rogue.transact(move |tx| async move {
                    tx.claim(taking((1..=10).map(|lane| take(page().span().start().0 + 7 * nth, lane))));
                    Ok(())
                })
            };
            for wave in 0..4 {
                futures::future::try_join_all((50 * wave..50 * (wave + 1)).map(crowd)).await.unwrap();
            }
        });
    });
    federation.settle();
    (federation, id)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cancellation_that_was_cut_short_is_whole_and_its_repeat_frees_nothing_that_has_been_booked_since()
{
    let (federation, id) = with_a_crowded_appointment();
    let (client, _) = federation.tapped_client(Duration::from_millis(300));
    let (_, freight) = federation.program(&client, 1).await;
    let cancelling = tokio::spawn({
        let id = id.clone();
        async move { freight.cancel(&id, Some(0), Some("off")).await }
    });
    let acme = &federation.peers[1];
    let free = || acme.get(&format!("/v1/facilities/F/free?day={DAY}"))["free"].as_array().unwrap().len();
    eventually("the door is free", || (free() > 0).then_some(()));
    cancelling.abort();

    let book = |peer: usize| {
        let start = json!({"start": format!("{DAY}T0{peer}:00:00Z")});
        [federation.peers[peer].appoint(with(wish("F", "00:00", 30, "L2"), start))]
    };
    let booked = [1, 2].map(book);
    let again =
        acme.ask(&format!("DELETE /v1/appointments/{id}?replaces=0"), &[("idempotency-key", "off")], "");
    has(&again.1, json!({"result": "done", "repeat": true}));
    let day = acme.get(&format!("/v1/facilities/F/day?day={DAY}"));
    assert_eq!((columns(&day["holdings"], &["id"]), free()), (json!(booked), 46));
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_cancelled() {
    let (federation, id) = with_a_crowded_appointment();
    let acme = &federation.peers[1];
    has(&acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null), json!({"result": "done"}));
    assert_vacated(acme, &id);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_cancelled_under_a_request_key() {
    let (federation, id) = with_a_crowded_appointment();
    let acme = &federation.peers[1];
    let cancel = || acme.ask(&format!("DELETE /v1/appointments/{id}"), &[("idempotency-key", "off")], "").1;
    has(&cancel(), json!({"result": "done"}));
    has(&cancel(), json!({"result": "done", "repeat": true}));
    assert_vacated(acme, &id);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_moved() {
    let (federation, id) = with_a_crowded_appointment();
    let start = json!({"start": "2100-02-01T00:00:00Z"}).to_string();
    let (_, moved) = federation.peers[1].ask(&format!("POST /v1/appointments/{id}/move"), &[], &start);
    assert_eq!(moved["result"], "booked", "{moved}");
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_being_moved_over_its_old_time_under_a_request_key() {
    let (federation, id) = with_a_crowded_appointment();
    let (acme, start) = (&federation.peers[1], json!({"start": format!("{DAY}T01:00:00Z")}).to_string());
    let ask =
        || acme.ask(&format!("POST /v1/appointments/{id}/move"), &[("idempotency-key", "on")], &start).1;
    has(&ask(), json!({"result": "booked"}));
    has(&ask(), json!({"result": "booked", "repeat": true}));
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"sequence": 1, "stranded": null}));
    assert_eq!(acme.get(&format!("/v1/facilities/F/free?day={DAY}"))["free"].as_array().unwrap().len(), 2);
}

#[test]
fn a_rival_cannot_keep_a_long_appointment_from_a_free_time_by_crowding_that() {
    let (federation, id) = with_a_crowded_appointment();
    for start in ["2100-02-01T00:00:00Z".into(), format!("{DAY}T00:00:00Z")] {
        let moved = federation.peers[1].post(&format!("/v1/appointments/{id}/move"), json!({"start": start}));
        has(&moved, json!({"result": "booked"}));
    }
}

fn assert_vacated(acme: &Peer, id: &str) {
    has(&acme.get(&format!("/v1/appointments/{id}")), json!({"state": "cancelled"}));
    let free = acme.get(&format!("/v1/facilities/F/free?day={DAY}"));
    assert_eq!(free["free"].as_array().unwrap().len(), 48);
}
