//! What a booking is told when it is sent again, in any spelling, and with or without a request key.

use std::thread;

use serde_json::{Value, json};

use super::{DAY, at, columns, plan, wish, with};
use crate::harness::{Federation, Peer, has};

const BOOK: &str = "POST /v1/appointments";

fn with_a_facility() -> Federation {
    let federation = Federation::start("--peers 4 --brokers 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/M", plan(&["A", "B", "C", "D"]));
    federation.peers[0].expect(200, &format!("PUT /v1/trailers/T/{DAY}"), json!({"pallets": 26}));
    federation
}

fn keyed(peer: &Peer, key: &str, request: &str, body: impl ToString) -> (u16, Value) {
    peer.ask(request, &[("idempotency-key", key)], &body.to_string())
}

fn doors_held(peer: &Peer) -> Value {
    columns(&peer.get(&format!("/v1/facilities/M/day?day={DAY}"))["holdings"], &["door"])
}

#[test]
fn a_request_is_the_same_in_any_spelling_and_another_is_told_whether_the_first_was_saved() {
    let federation = with_a_facility();
    let acme = &federation.peers[1];
    let first = with(wish("M", "08:00", 60, "L1"), json!({"door": "A", "details": {"a": 1, "b": 2}}));
    let saved = keyed(acme, "in", BOOK, &first).1;
    let respelled = format!(
        r#"{{"facility": " m", "start": "{DAY}T14:00:00Z", "minutes": 60.0, "load": "L1", "door": "a ", "details": {{"b": 2, "a": 1}}}}"#
    );
    has(&keyed(acme, "in", BOOK, respelled).1, json!({"repeat": true, "appointment": saved["appointment"]}));

    let id = saved["appointment"]["id"].as_str().unwrap();
    let move_to = |id: &str, start: String, door| {
        keyed(acme, "on", &format!("{BOOK}/{id}/move"), json!({"start": start, "door": door})).1
    };
    let moved = move_to(id, at("10:00"), "B");
    let again = move_to(&id.to_uppercase(), format!("{DAY}T16:00:00+00:00"), "b");
    has(&again, json!({"repeat": true, "appointment": moved["appointment"]}));

    let space =
        |trailer, body| keyed(acme, "space", &format!("POST /v1/trailers/{trailer}/{DAY}/space"), body).1;
    let sold = space("T", json!({"pallets": 4, "load": "L1"}));
    has(
        &space("t", json!({"pallets": 4, "load": "L1", "details": {}})),
        json!({"repeat": true, "space": sold["space"]}),
    );

    let taken = with(wish("M", "10:00", 60, "L2"), json!({"door": "B"}));
    has(&keyed(acme, "refused", BOOK, taken).1, json!({"result": "taken"}));
    for (key, words) in
        [("in", format!("was saved at height {}", saved["height"])), ("refused", "saved nothing".into())]
    {
        let (status, answer) = keyed(acme, key, BOOK, wish("M", "12:00", 60, "L3"));
        assert!(status >= 400 && answer.to_string().contains(&words), "{answer}");
    }
    assert_eq!(doors_held(acme), json!([["B"]]));
}

#[test]
fn a_retry_with_no_key_finds_its_appointment_only_while_that_stands() {
    let federation = with_a_facility();
    let [owner, acme, _, sibling] = &federation.peers[..] else { panic!() };
    let request = &wish("M", "08:00", 60, "L1");
    let book = |peer: &Peer| peer.post("/v1/appointments", request.clone());
    let together = thread::scope(|scope| {
        [acme, sibling, acme, sibling]
            .map(|peer| scope.spawn(move || book(peer)))
            .map(|each| each.join().unwrap())
    });
    assert_eq!(together.iter().filter(|answer| answer["repeat"] == false).count(), 1, "{together:?}");
    let same = json!({"result": "booked", "appointment": together[0]["appointment"], "height": together[0]["height"]});
    together.iter().chain([&book(acme)]).for_each(|answer| has(answer, same.clone()));
    has(&acme.post("/v1/appointments", with(request.clone(), json!({"door": "a"}))), same);
    assert_eq!(doors_held(acme), json!([["A"]]));

    // A request key, other details and another broker each make a true twin.
    let twin = keyed(acme, "twin", BOOK, request).1;
    has(&twin, json!({"result": "booked", "repeat": false}));
    has(
        &acme.post("/v1/appointments", with(request.clone(), json!({"details": {"po": 1}}))),
        json!({"repeat": false}),
    );
    has(&book(owner), json!({"result": "booked", "repeat": false}));
    assert_eq!(doors_held(acme), json!([["A"], ["B"], ["C"], ["D"]]));

    let cancel = |answer: &Value| {
        acme.expect(
            200,
            &format!("DELETE /v1/appointments/{}", answer["appointment"]["id"].as_str().unwrap()),
            json!(null),
        )
    };
    cancel(&together[0]);
    has(&book(acme), json!({"repeat": true, "appointment": twin["appointment"]}));
    cancel(&twin);
    let anew = book(acme);
    has(&anew, json!({"result": "booked", "repeat": false}));
    assert_ne!(anew["appointment"]["id"], together[0]["appointment"]["id"]);

    let space = || acme.post(&format!("/v1/trailers/T/{DAY}/space"), json!({"pallets": 4, "load": "L1"}));
    assert_ne!(space()["space"]["id"], space()["space"]["id"], "four more pallets for one load is ordinary");
}

#[test]
fn a_repeat_says_what_has_become_of_its_booking() {
    let federation = with_a_facility();
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    let book = || keyed(acme, "in", BOOK, wish("M", "08:00", 60, "L1")).1;
    let first = book()["appointment"].clone();
    let path = format!("/v1/appointments/{}", first["id"].as_str().unwrap());
    let move_on = || keyed(acme, "on", &format!("POST {path}/move"), json!({"start": at("10:00")})).1;
    let says = |answer: Value, words: &str| {
        has(&answer, json!({"repeat": true, "current": acme.get(&path)}));
        assert!(answer["message"].as_str().unwrap().contains(words), "{answer}");
    };
    assert_eq!(book().get("current"), None);
    move_on();
    says(book(), "has since been moved");
    assert_eq!(move_on().get("current"), None);
    owner.expect(200, "PUT /v1/facilities/M?strand=true", plan(&["B"]));
    says(move_on(), "stranded");
    acme.expect(200, &format!("DELETE {path}"), Value::Null);
    [book(), move_on()].into_iter().for_each(|answer| says(answer, "has since been cancelled"));
    has(&book(), json!({"appointment": first}));
    let command =
        format!("appointment book M {} --minutes 60 --load L1 --request-key in --broker b1", at("08:00"));
    federation.run(&command).says(0, "has since been cancelled");

    let space = format!("/v1/trailers/T/{DAY}/space");
    let book = || keyed(acme, "space", &format!("POST {space}"), json!({"pallets": 4, "load": "L1"})).1;
    let sold = book()["space"].clone();
    acme.expect(200, &format!("DELETE {space}/{}", sold["id"].as_str().unwrap()), Value::Null);
    has(&book(), json!({"space": sold, "current_space": with(sold.clone(), json!({"pallets": 0}))}));
}
