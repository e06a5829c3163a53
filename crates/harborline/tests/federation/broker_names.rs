//! The log allows two brokers whose names differ only in case, and a command must never hit the wrong one.

use std::fs;

use proofs::codec::{self, List};
use proofs::registry::{Approval, BROKERS_MAX, Resolution};
use serde_json::json;

use crate::harness::{Federation, has};
use crate::roll::forge;

type Paper = (Resolution, List<Approval, BROKERS_MAX>);

/// Admits `Bolt` and then `bolt`, as an earlier release's tools would.
fn with_twins() -> Federation {
    let federation = Federation::start("--shards 2");
    let [first, second] = [("first", "Bolt"), ("second", "bolt")].map(|(file, name)| {
        let card = federation.out(&format!("keygen {file}.root --name {name}"));
        federation.out(&format!("resolution propose {file} --admit {card}=1"));
        fs::read_to_string(federation.path(file)).unwrap()
    });
    let mut admissions = Vec::new();
    let [_, both] = [first, second].map(|code| {
        forge(&code, |bytes| {
            let mut paper: Paper = codec::decode(bytes).unwrap();
            admissions.push(paper.0.governance_ops[0].clone());
            paper.0.governance_ops = List::first_of(admissions.clone());
            *bytes = codec::encode(&paper);
        })
    });
    fs::write(federation.path("both"), both).unwrap();
    for peer in &federation.peers {
        federation.out(&format!("resolution sign both --broker {}", peer.broker));
    }
    federation.out("resolution submit both");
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
