//! The log allows two brokers whose names differ only in case, and a command must never hit the wrong one.

use std::fs;

use proofs::codec::{self, List};
use proofs::registry::{Approval, BROKERS_MAX, Resolution};
use serde_json::{Value, json};

use crate::harness::{Federation, has};
use crate::roll::forge;

type Paper = (Resolution, List<Approval, BROKERS_MAX>);

/// A request about the named broker, and its body.
type About = fn(&str) -> (String, Value);

const NO_ID: &str = "0123456789abcdef0123";

/// The code of a resolution that admits `name`. The root key goes in `FILE.root`.
fn admission(federation: &Federation, file: &str, name: &str) -> String {
    let card = federation.out(&format!("keygen {file}.root --name {name}"));
    federation.out(&format!("resolution propose {file} --admit {card}=1"));
    fs::read_to_string(federation.path(file)).unwrap()
}

/// The resolution `code`, with the admissions of `others` in place of its own.
fn with_ops(code: &str, others: &[&str]) -> String {
    let mut admissions = Vec::new();
    for other in others {
        forge(other, |bytes| {
            admissions.push(codec::decode::<Paper>(bytes).unwrap().0.governance_ops[0].clone())
        });
    }
    forge(code, |bytes| {
        let mut paper: Paper = codec::decode(bytes).unwrap();
        paper.0.governance_ops = List::first_of(admissions.clone());
        *bytes = codec::encode(&paper);
    })
}

fn pass(federation: &Federation, code: &str) {
    fs::write(federation.path("paper"), code).unwrap();
    for peer in &federation.peers {
        federation.out(&format!("resolution sign paper --broker {}", peer.broker));
    }
    federation.out("resolution submit paper");
}

/// Admits `Bolt` and then `bolt`, as an earlier release's tools would.
fn with_twins() -> Federation {
    let federation = Federation::start("--shards 2");
    let [first, second] =
        [("first", "Bolt"), ("second", "bolt")].map(|(file, name)| admission(&federation, file, name));
    pass(&federation, &with_ops(&second, &[&first, &second]));
    federation
}

#[test]
fn a_bar_hits_the_broker_with_that_very_name_and_an_ambiguous_name_is_refused() {
    let federation = with_twins();
    let barred = |names| has(&federation.peers[0].get("/v1/barred"), json!({"barred": names}));
    federation.out("facility bar bolt");
    barred(json!(["bolt"]));
    federation.run("facility bar BOLT").says(1, "either Bolt or bolt");
    federation.out("facility bar B1");
    federation.out("facility bar Bolt");
    federation.out("facility unbar bolt");
    barred(json!(["Bolt", "b1"]));
}

#[test]
fn a_request_key_that_was_used_for_one_broker_is_refused_for_its_namesake() {
    let federation = with_twins();
    let owner = &federation.peers[0];
    federation.out("facility put F --time-zone UTC --doors A --hours mon-sun=06:00-18:00");
    let requests: [About; 3] = [
        |name| (format!("PUT /v1/barred/{name}"), Value::Null),
        |name| ("POST /v1/facilities/F/evictions".into(), json!({"broker": name})),
        |name| {
            (
                format!("POST /v1/facilities/F/appointments/{NO_ID}/state"),
                json!({"state": "arrived", "holder": name}),
            )
        },
    ];
    for (nth, request) in requests.iter().enumerate() {
        let is_reused = |key: &str, name| {
            let (request, body) = request(name);
            let (_, answer) =
                owner.ask(&request, &[("idempotency-key", &format!("{key}{nth}"))], &body.to_string());
            assert_ne!(answer["kind"], "unknown", "{answer}");
            answer["kind"] == "key_reused"
        };
        assert_eq!(
            ["Bolt", "bolt", "Bolt"].map(|name| is_reused("twin", name)),
            [false, true, false],
            "{nth}"
        );
        assert_eq!(["b1", "B1"].map(|name| is_reused("alone", name)), [false; 2], "{nth}");
    }
    has(&owner.get("/v1/barred"), json!({"barred": ["Bolt", "b1"]}));
}

/// Before a broker has a namesake, its name is digested in lower case, as release 0.2.0 digested every name.
#[test]
fn a_request_key_that_knows_a_name_in_lower_case_still_serves_only_the_broker_that_it_barred() {
    let federation = Federation::start("--shards 2");
    let [first, second] =
        [("first", "Bolt"), ("second", "bolt")].map(|(file, name)| admission(&federation, file, name));
    let bar = |name: &str| {
        federation.peers[0].ask(&format!("PUT /v1/barred/{name}"), &[("idempotency-key", "k")], "").1
    };
    pass(&federation, &first);
    let height = bar("Bolt")["height"].take();
    let next = admission(&federation, "third", "carrier");
    pass(&federation, &with_ops(&next, &[&second]));
    has(&bar("bolt"), json!({"kind": "key_reused"}));
    has(&bar("Bolt"), json!({"result": "done", "repeat": true, "height": height}));
    has(&federation.peers[0].get("/v1/barred"), json!({"barred": ["Bolt"]}));
}

#[test]
fn no_tool_founds_or_admits_a_broker_whose_name_differs_from_anothers_only_in_case() {
    let federation = Federation::start("--peers 1 --shards 2");
    let card = federation.out("keygen twin.root --name B0");
    federation.run(&format!("resolution propose twin --admit {card}=1")).says(1, "taken by the broker b0");
    for (file, name) in [("first", "Bolt"), ("second", "bolt")] {
        let card = federation.out(&format!("card {name} --root {file}.root --dir {file} --name office"));
        fs::write(federation.path(&format!("{file}.card")), card).unwrap();
    }
    federation.run("found west first.card second.card --out west").says(1, "differ only in case");
}

#[test]
fn an_open_proposal_admits_no_twin_of_a_broker_that_was_admitted_meanwhile() {
    let federation = Federation::start("--peers 2 --shards 1");
    for (file, name) in [("first", "Bolt"), ("second", "bolt")] {
        let card = federation.out(&format!("keygen {file}.root --name {name}"));
        federation.out(&format!("resolution propose --admit {card}=0"));
    }
    federation.out("resolution approve 0 --broker b1");
    federation.run("resolution approve 1 --broker b1").says(1, "taken by the broker Bolt");
}

#[test]
fn a_log_that_has_admitted_twins_can_be_restored() {
    let old = with_twins();
    old.out("export snapshot");
    for (file, name) in [("first", "Bolt"), ("second", "bolt"), ("third", "BOLT")] {
        let card = old.out(&format!("card {name} --root {file}.root --dir {file}-peer --name office"));
        fs::write(old.path(&format!("{file}.card")), card).unwrap();
    }
    let import = "--import snapshot --exported-from genesis --accept-loss unclosed --shards 2 --out west";
    old.run(&format!("found west first.card second.card third.card {import}"))
        .says(1, "BOLT needs another name");
    old.out(&format!("found west first.card second.card {import}"));
}
