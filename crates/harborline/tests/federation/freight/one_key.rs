//! A request key serves one request, of whatever kind.

use std::time::Duration;

use client::{Error, Kind};
use freight::{SealingKey, Secret};
use proofs::SecretKey;
use proofs::codec::encode;
use serde_json::{Value, json};

use super::{at, plan, wish};
use crate::harness::{Federation, SLOT};

fn federation() -> Federation {
    let federation = Federation::start("--peers 2 --shards 2");
    federation.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A", "B", "C", "D"]));
    federation
}

fn one_of_each_kind(load: &str) -> [(&'static str, Value); 4] {
    [
        ("POST /v1/bookings", json!({"any_of": [[format!("dock/{load}/0800")]], "value": load})),
        ("POST /v1/additions", json!({"add": {format!("dock/{load}/count"): 1}})),
        ("POST /v1/appointments", wish("F", "08:00", 60, load)),
        ("POST /v1/appointment-batches", json!({"appointments": [wish("F", "10:00", 60, load)]})),
    ]
}

#[test]
fn a_request_key_is_refused_for_every_other_kind_of_request_though_the_sealing_key_has_changed() {
    let federation = federation();
    let status = |first: usize, nth: usize| {
        let key = format!("L{first}");
        let (request, body) = &one_of_each_kind(&key)[nth];
        federation.peers[1].ask(request, &[("idempotency-key", &key)], &body.to_string()).0
    };
    let check = || {
        for first in 0..4 {
            assert_eq!(
                [0, 1, 2, 3, 4].map(|nth| status(first, (first + nth) % 4)),
                [200, 409, 409, 409, 200]
            );
        }
    };
    check();
    federation.out("keygen new.root --name b1");
    federation.until_it_waits("rekey new.root --broker b1");
    check();
}

#[test]
fn no_request_is_told_that_a_batch_which_has_booked_saved_nothing() {
    let federation = federation();
    let ask = |(request, body): (_, Value)| {
        federation.peers[1].ask(request, &[("idempotency-key", "k")], &body.to_string())
    };
    let [others @ .., batch] = one_of_each_kind("L1");
    assert_eq!(ask(batch).1["rows"][0]["result"], "booked");
    for (status, answer) in others.map(ask) {
        assert!(status == 409 && answer.to_string().contains("may have been saved"), "{answer}");
    }
}

#[test]
fn of_requests_of_different_kinds_that_race_under_one_key_one_is_saved() {
    let federation = federation();
    let acme = &federation.peers[1];
    for key in ["L1", "L2", "L3"] {
        let ask = |(request, body): (_, Value)| {
            move || acme.ask(request, &[("idempotency-key", key)], &body.to_string()).0
        };
        let mut statuses = std::thread::scope(|threads| {
            one_of_each_kind(key).map(|each| threads.spawn(ask(each))).map(|it| it.join().unwrap())
        });
        statuses.sort_unstable();
        assert_eq!(statuses, [200, 409, 409, 409]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_keeper_sees_the_plain_name_of_freights_request_key_though_a_plain_request_reuses_it() {
    let federation = federation();
    let (acme, (client, sent)) = (&federation.peers[1], federation.tapped_client(Duration::ZERO));
    acme.once("L1", "POST /v1/appointments", &wish("F", "08:00", 60, "L1"));
    let identity = SecretKey::from_seed(acme.secret("identity"));
    let secret = Secret::new(&identity, Some(SealingKey::from_seed(acme.secret("sealing"))));
    let broker = secret.guard_request_keys(client.broker(identity));
    for (key, ending, is_seen) in [("L1", Some(Kind::KeyReused), false), ("L2", None, true)] {
        let done = broker.request().key(key).put(&[(SLOT.parse().unwrap(), None)]).await;
        let sent = Vec::from_iter(sent.lock().iter().flat_map(|(_, message)| encode(message)));
        let has_name = String::from_utf8_lossy(&sent).contains(client::marker_key("b1", key).unwrap().name());
        assert_eq!((done.as_ref().err().map(Error::kind), has_name), (ending, is_seen));
    }
}

/// A program of `b1` that has not been given the sealing key.
fn keyless(federation: &Federation) -> client::Broker {
    federation
        .tapped_client(Duration::ZERO)
        .0
        .broker(SecretKey::from_seed(federation.peers[1].secret("identity")))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_program_that_lacks_the_sealing_key_is_refused_a_request_key_of_freights() {
    let federation = federation();
    let (acme, broker) = (&federation.peers[1], keyless(&federation));
    acme.once("L1", "POST /v1/appointments", &wish("F", "08:00", 60, "L1"));
    let put = broker
        .request()
        .key("L1")
        .put(&[(SLOT.parse().unwrap(), Some("L1".parse().unwrap()))])
        .await
        .map(drop);
    let add = broker.request().key("L1").add(&[(SLOT.parse().unwrap(), 1)]).await.map(drop);
    for done in [put, add] {
        let why = done.expect_err("the key has saved two requests");
        assert!(why.kind() == Kind::Unknown && why.to_string().contains("harborline grant"), "{why}");
    }
    assert_eq!(acme.get(&format!("/v1/keys/{SLOT}"))["value"], Value::Null);
    broker
        .request()
        .put(&[(SLOT.parse().unwrap(), None)])
        .await
        .expect("a write with no key needs no secret");
}

#[tokio::test(flavor = "multi_thread")]
async fn freight_is_refused_the_request_keys_of_a_program_that_lacks_the_sealing_key_which_still_gets_its_answers()
 {
    let federation = federation();
    let (acme, broker) = (&federation.peers[1], keyless(&federation));
    let are_repeats = async || {
        let add = broker.request().key("add").add(&[("dock/a/count".parse().unwrap(), 1)]).await.unwrap();
        let put = broker.request().key("put").put(&[(SLOT.parse().unwrap(), None)]).await.unwrap();
        [add.is_repeat, put.is_repeat]
    };
    assert_eq!(are_repeats().await, [false; 2]);
    let statuses = |key: &str| {
        one_of_each_kind(key)
            .map(|(request, body)| acme.ask(request, &[("idempotency-key", key)], &body.to_string()).0)
    };
    assert_eq!(["put", "add"].map(statuses), [[409; 4]; 2]);
    assert_eq!(acme.once("L1", "POST /v1/appointments", &wish("F", "08:00", 60, "L1"))["result"], "booked");
    acme.kill();
    let _running = acme.restart();
    acme.wait_until_serving();
    assert_eq!(["put", "add"].map(statuses), [[409; 4]; 2]);
    assert_eq!(are_repeats().await, [true; 2]);
}

#[test]
fn a_flag_that_an_earlier_release_took_is_unknown_only_under_a_request_key_that_has_been_used() {
    let federation = federation();
    let book = |details: &str| {
        let flags = format!("--minutes 60 --load L1 --request-key k --details {details}");
        federation.run(&format!("appointment book F {} {flags}", at("08:00"))).code
    };
    let (twice, once) = (r#"{"po":1,"po":2}"#, r#"{"po":2}"#);
    assert_eq!([twice, once, twice].map(book), [1, 0, 4].map(Some));
}
