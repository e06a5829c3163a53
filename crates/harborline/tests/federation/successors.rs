//! One past has one future, and nothing that was read or asked in the past takes effect wrongly in that future.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Ran, SLOT, run};

/// The flag that a refusal says would go ahead.
fn flag_in(refusal: &Ran) -> &str {
    refusal.errors.split('`').nth(1).unwrap()
}

#[test]
fn a_root_key_signs_one_future_for_a_log_unless_the_other_is_given_up_by_name() {
    let mut old = Federation::start("--peers 1 --shards 1");
    old.stop(Signal::TERM);
    run(Command::new("cp").args(["-a", "p0", "early"]).current_dir(old.path(""))).says(0, "");
    old.resume();
    old.close().out("export snapshot");
    old.stop(Signal::TERM);
    old.out("recover salvage --dir early");
    old.out("recover draft --accept-loss unseen,notarized,blocks --dir early --out reopened");
    old.run("sign reopened").says(1, "which this genesis leaves open");
    old.run("backup save backup --dir early --root roots").says(1, "has given its salvage");

    for name in ["west", "east"] {
        fs::write(old.path("card"), old.out(&format!("card b0 --root roots --dir {name}-peer"))).unwrap();
        old.out(&format!(
            "found {name} card --shards 1 --import snapshot --exported-from genesis --out {name}"
        ));
    }
    (0..2).for_each(|_| old.run("sign west").says(0, "has signed"));
    let refused = old.run("sign east");
    refused.says(1, "goes on from the same past");
    old.run("sign reopened").says(1, "goes on from the same past");
    old.out(&format!("sign east {}", flag_in(&refused)));
    old.run("sign west").says(1, "goes on from the same past");
}

/// A salvage that hides blocks looks just like one that hides none.
#[test]
fn a_recovery_that_seems_to_have_lost_nothing_takes_no_bare_read_height() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    federation.stop(Signal::TERM);
    federation.out("dev recover");
    federation.resume();
    let (peer, read) = (&federation.peers[0], federation.peers[0].get(&format!("/v1/keys/{SLOT}")));
    let mut body = json!({"read_height": read["height"], "reads": [SLOT], "writes": {SLOT: "L1"}});
    assert_eq!(peer.ask("POST /v1/transactions", &[], &body.to_string()).0, 409);
    body["federation"] = read["federation"].clone();
    assert_eq!(peer.post("/v1/transactions", body)["outcome"], "committed");
}

#[test]
fn a_test_federation_imports_freight_only_with_its_root_keys_or_their_loss_accepted() {
    let old = Federation::start("--peers 1 --shards 1 --seed s");
    old.out("facility put ORD --time-zone UTC --doors 1,2 --hours mon-sun=06:00-18:00");
    let day = home::date(home::now() + std::time::Duration::from_secs(3 * 86_400));
    let book = format!(
        "appointment book ORD {}T08:00:00Z --minutes 60 --load L1 --request-key k --json",
        &day[..10]
    );
    let first = old.run(&book).json(0);
    old.close().out("export snapshot");

    let import = format!("--peers 1 --shards 1 --import {}", old.path("snapshot").display());
    let mut refused = Federation::begin(&import);
    let new = Federation::start(&format!("{import} --seed s"));
    assert_eq!(refused.stop(Signal::TERM).code(), Some(1), "the request key can book again");
    old.run(&format!("dev --dir trial {import}")).says(1, "`--lost-root b0`");
    assert_eq!(new.run(&book).json(0)["appointment"]["id"].as_str().unwrap(), first["appointment"]["id"]);
}
