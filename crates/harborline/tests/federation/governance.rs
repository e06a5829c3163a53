//! Resolutions in the log, a roll-out of laptops and a firm's leaving, through the command line.

use serde_json::json;

use crate::harness::{Federation, eventually, has};
use crate::roll::is_seated;

/// `p4` has no vote, so it is never in the pool, and holds no registry.
#[test]
fn firms_approve_two_open_resolutions_in_their_own_time_and_the_newcomer_leaves_again() {
    let federation = Federation::start("--peers 5 --brokers 4 --voters 4 --shards 2 --epoch-blocks 8");
    let card = federation.out("keygen acme.root --name acme");
    for _ in 0..2 {
        federation
            .run(&format!("resolution propose --admit {card}=1 --broker b1"))
            .says(0, "Resolution 0, by b1: open");
    }
    federation.run("resolution propose --declare gate --broker b2").says(0, "Resolution 1, by b2: open");
    federation.run("resolution approve 1 --broker b0").says(0, "Stake 2 approves, with yours, of 3 needed");
    for peer in ["p0", "p4"] {
        let status = || federation.out(&format!("status --dir {peer}"));
        let status = eventually("status shows both", || {
            Some(status()).filter(|it| it.contains("Stake 2 approves, with yours"))
        });
        assert!(status.contains("Stake 1 approves, without yours, of 3 needed.\n  admit acme"), "{status}");
    }
    federation.run("resolution approve 2").says(1, "there is no resolution 2");
    federation.run("resolution withdraw 1 --broker b0").says(0, "Stake 1 approves, without yours");
    federation.run("resolution show 1").says(0, "Approved by: b2\nNot approved by: b0, b1, b3");
    federation.out("resolution approve 0 --broker b2");
    federation.run("resolution approve 0 --broker b3").says(0, "passed, and in effect");
    federation.run("resolution approve 0 --broker b0").says(1, "no resolution of that number is open");
    // A resolution by file voids none in the log.
    federation.resolve("--declare yard");

    let _office = federation
        .serving(&format!("join {} --dir office --name office", federation.out("invite --root acme.root")));
    has(&federation.run("peers --dir office --json").json(0), json!({"name": "office", "role": "voter"}));
    for signer in ["--root acme.root", "--broker b0", "--broker b1"] {
        federation.out(&format!("resolution approve 1 {signer}"));
    }
    has(&federation.run("resolution list --json").json(0), json!({"number": 1, "state": "passed"}));
    federation.out("put gate/1 open --dir office");

    federation.run("leave b0 --root acme.root").says(1, "that is acme's root key");
    federation.run("leave acme --root acme.root --dir office").says(0, "acme has left");
    federation.run("put gate/2 open --dir office").says(5, "may not write");
    federation.run("leave b3 --broker b3").says(1, "it takes a resolution");
    federation.run("get gate/1").says(0, "open");
}

#[test]
fn one_code_enrols_two_laptops_and_only_the_one_that_is_told_to_votes() {
    let federation = Federation::start("--shards 2 --epoch-blocks 4");
    let (code, office) = (federation.out("invite --laptops 2 --broker b1"), &federation.peers[1]);
    let _laptops =
        ["ann", "bob"].map(|name| federation.serving(&format!("join {code} --dir {name} --name {name}")));
    federation.run(&format!("join {code} --dir cat")).says(1, "has been used");
    federation.out("facility put F --time-zone UTC --doors 1 --hours mon-sun=06:00-18:00");
    federation.out("appointment book F 2100-01-04T08:00:00Z --minutes 60 --load L1 --dir ann");
    federation.run("appointment list 2100-01-04 --dir bob").says(0, "L1");

    federation.out("voter ann --broker b1");
    has(&federation.run("peers --dir bob --json").json(0), json!({"name": "bob", "role": "standby"}));
    let (until, mut ann_was_seated) = (office.height() + 20, false);
    while office.put(json!({"dock/tick": "tock"}))["height"].as_u64() < Some(until) {
        assert!(!is_seated(office, "bob"));
        ann_was_seated |= is_seated(office, "ann");
    }
    assert!(ann_was_seated);
}
