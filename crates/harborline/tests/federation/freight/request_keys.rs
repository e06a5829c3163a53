//! What a freight request is told when it is sent again under its key.

use std::fs;
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use client::{Client, Config, Ending};
use freight::{AppointmentRequest, Error, Replaces, Stranding};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{DAY, at, plan, wish, with};
use crate::harness::{Federation, Peer, SLOT, eventually, has, replayed, signal};

const KEYED: &[(&str, &str)] = &[("idempotency-key", "L1 in")];

/// Whether an answer leaves it open that the request was saved, or says that it was.
fn is_no_refusal((status, answer): &(u16, Value)) -> bool {
    *status == 504
        || *status == 200 && !["failed", "denied", "taken"].contains(&answer["result"].as_str().unwrap_or(""))
}

#[test]
fn a_keyed_request_that_was_saved_is_not_refused_by_a_gateway_that_has_just_restarted() {
    let federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let requests = [
        ("POST /v1/appointments", "appointment", wish("F", "08:00", 60, "L1")),
        ("PUT /v1/facilities/OWN", "facility", plan(&["A"])),
        ("POST /v1/bookings", "plain key", json!({"any_of": [[SLOT]], "value": "L1"})),
    ];
    let ask_all = || {
        let answers = requests
            .iter()
            .map(|(request, key, body)| acme.ask(request, &[("idempotency-key", key)], &body.to_string()));
        Vec::from_iter(answers)
    };
    assert!(ask_all().iter().all(is_no_refusal));

    // The answers are lost in a crash, and the peer comes back before its network does.
    federation.peers.iter().for_each(Peer::kill);
    let _alone = acme.restart_hasty();
    let answers = ask_all();
    assert!(answers.iter().all(is_no_refusal), "all of these were saved: {answers:#?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_appointment_that_was_saved_is_not_called_failed_in_an_overload() {
    let federation = Federation::start("");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    let (client, _) = federation.tapped_client(Duration::from_millis(700));
    let (_, freight) = federation.program(&client, 1).await;
    let request = AppointmentRequest::new("F", &at("08:00"), 60, "L1");
    freight.book(&request, Some("L1 in")).await.unwrap();
    for answer in futures::future::join_all((0..400).map(|_| freight.book(&request, Some("L1 in")))).await {
        let is_true = |error: &Error| matches!(error, Error::Client(why) if why.ending() == Ending::Unknown);
        assert!(answer.as_ref().err().is_none_or(is_true), "it was saved: {}", answer.unwrap_err());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_appointment_that_was_saved_is_not_disowned_for_want_of_the_name_of_the_facilitys_owner() {
    // A client must ask for the name of a broker that is no founder.
    let federation = Federation::start("");
    let card = federation.out("keygen acme.root --name acme");
    federation.out(&format!("resolution propose change --admit {card}=1"));
    for broker in ["b0", "b1", "b2"] {
        federation.out(&format!("resolution sign change --broker {broker}"));
    }
    federation.out("resolution submit change");
    let contacts = fs::read_to_string(federation.path("contacts")).unwrap();
    let contact = contacts.lines().next().unwrap();
    let card = federation.out(&format!("apply acme --genesis genesis --contact {contact} --dir ann"));
    federation.out(&format!("enrol {card} --root acme.root --dir ann"));
    let ann = federation.serving("peer --dir ann --progress");
    federation
        .out("facility put F --time-zone America/Chicago --doors A --hours mon-sun=06:00-18:00 --dir ann");

    let request = AppointmentRequest::new("F", &at("08:00"), 60, "L1");
    let (_, first) = federation.program(&Client::connect(federation.client_config()).unwrap(), 1).await;
    let saved = first.book(&request, Some("L1 in")).await.unwrap();
    let hasty = Config { patience: Duration::from_secs(10), ..federation.client_config() };
    let (_, second) = federation.program(&Client::connect(hasty).unwrap(), 1).await;
    second.at_least(saved.height.unwrap()).free("F", DAY, None).await.unwrap();
    drop(ann);
    federation.peers.iter().for_each(Peer::kill);
    let error = second.book(&request, Some("L1 in")).await.unwrap_err();
    assert!(matches!(&error, Error::Client(why) if why.ending() == Ending::Unknown), "it was saved: {error}");
}

#[test]
fn a_request_that_was_refused_under_its_key_is_not_booked_by_a_late_copy() {
    let federation = Federation::start("--peers 8 --brokers 4");
    let (owner, slow, quick) = (&federation.peers[0], &federation.peers[1], &federation.peers[5]);
    let closed = with(plan(&["A"]), json!({"closures": [{"start": DAY, "end": DAY}]}));
    owner.expect(200, "PUT /v1/facilities/F", closed);
    federation.settle();
    let request = wish("F", "08:00", 60, "L1").to_string();

    // The first call waits at a peer that is paused, so its caller asks another, and is told no.
    signal(slow.pid, Signal::STOP);
    let (refused, late) = std::thread::scope(|scope| {
        let late = scope.spawn(|| slow.ask("POST /v1/appointments", KEYED, &request));
        let refused = quick.ask("POST /v1/appointments", KEYED, &request);
        owner.replace_plan("F", plan(&["A"]));
        signal(slow.pid, Signal::CONT);
        (refused, late.join().unwrap())
    });
    assert_eq!(refused.0, 422, "{refused:?}");
    assert_ne!(late.1["result"], "booked", "after {refused:?}, the same key gave {late:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_keyed_edit_is_not_refused_for_an_appointment_that_was_cancelled_before_it_began() {
    let federation = Federation::start("--peers 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    let slots = |doors, slot_minutes: u32| with(plan(doors), json!({"slot_minutes": slot_minutes}));
    owner.expect(200, "PUT /v1/facilities/F", slots(&["A"], 30));
    let id = acme.appoint(wish("F", "08:00", 30, "L1"));
    owner.expect(200, "PUT /v1/facilities/F?strand=true", slots(&["B"], 30));
    owner.expect(200, "PUT /v1/facilities/F", slots(&["B"], 20));
    (0..2).for_each(|broker| federation.allow_leases(broker));
    let (lagging, _) = federation.lagging_program(0).await;
    has(&acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null), json!({"result": "done"}));

    let both = serde_json::from_value(slots(&["A", "B"], 20)).unwrap();
    lagging.put_facility("F", &both, Replaces::Any, Stranding::Refuse, Some("reopen")).await.unwrap();
}

#[test]
fn a_keyed_request_that_is_undecided_gets_no_ticket_that_could_disown_it() {
    let federation = Federation::start("");
    let [owner, acme, others @ ..] = &federation.peers[..] else { panic!() };
    acme.kill();
    let _hasty = acme.restart_hasty();
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    eventually("it reads", || (acme.ask("GET /v1/facilities/F", &[], "").0 == 200).then_some(()));
    let book = || acme.ask("POST /v1/appointments", KEYED, &wish("F", "08:00", 60, "L1").to_string()).1;

    // In a stall, the caller does as it is told, and asks again under the same key.
    others.iter().for_each(|peer| signal(peer.pid, Signal::STOP));
    let answers = [book(), book()];
    others.iter().for_each(|peer| signal(peer.pid, Signal::CONT));
    eventually("it is booked", || (book()["result"] == "booked").then_some(()));
    answers.iter().for_each(|answer| has(answer, json!({"result": "unknown", "ticket": null})));
}

#[test]
fn each_kind_of_refusal_is_stored_under_its_key_and_shows_no_load() {
    let federation = Federation::start("");
    let [owner, acme, ..] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = acme.appoint(wish("F", "08:00", 60, "Acme Foods"));
    let requests = [
        (acme, 404, "POST /v1/appointments".to_owned(), wish("G", "08:00", 60, "L2")),
        (
            acme,
            404,
            format!("POST /v1/appointments/{}/move", "0".repeat(id.len())),
            json!({"start": at("10:00")}),
        ),
        (acme, 422, "POST /v1/appointments".into(), with(wish("F", "10:00", 60, "L2"), json!({"door": "B"}))),
        (acme, 403, "PUT /v1/facilities/F".into(), plan(&["B"])),
        (owner, 409, "PUT /v1/facilities/F".into(), plan(&["B"])),
    ];
    let ask_all = || {
        let ask = |(nth, (peer, status, request, body)): (usize, &(&Peer, u16, String, Value))| {
            let answer = peer.ask(request, &[("idempotency-key", &nth.to_string())], &body.to_string());
            assert_eq!(answer.0, *status, "{request}: {answer:?}");
            answer
        };
        Vec::from_iter(requests.iter().enumerate().map(ask))
    };
    let first = ask_all();
    acme.expect(200, &format!("DELETE /v1/appointments/{id}"), Value::Null);
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A", "B"]));
    owner.expect(200, "PUT /v1/facilities/G", plan(&["A"]));
    federation.settle();
    assert_eq!(ask_all(), Vec::from_iter(first.into_iter().map(|(status, it)| (status, replayed(it)))));

    let markers = (0..=u8::MAX).map(|folder| owner.get(&format!("/v1/folders/@b0/.requests/{folder:02x}/")));
    let [marker] =
        &Vec::from_iter(markers.flat_map(|mut page| page["rows"].take().as_array().cloned()).flatten())[..]
    else {
        panic!("the owner has used one key")
    };
    let stored = marker["value"]["base64"].as_str().map(|text| BASE64_STANDARD.decode(text).unwrap());
    let stored = stored.map_or(marker["value"].to_string(), |bytes| String::from_utf8_lossy(&bytes).into());
    assert!(stored.contains(&id) && !stored.contains("Acme Foods"), "{stored}");
}
