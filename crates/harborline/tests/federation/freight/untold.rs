//! What no revision records still reaches a holder's feed, list and calendar.

use std::time::Duration;

use proofs::claims::Kind;
use rustix::process::Signal;
use serde_json::{Value, json};

use super::frozen::{old_appointment, old_facility};
use super::owners::{posts, publishing};
use super::restoring::{add_webhook, open_stream};
use super::{DAY, always_open, in_days, plan, wish, with};
use crate::harness::{Federation, Peer, Running, has};
use crate::upgrade::fixture::Version1;

#[test]
fn a_feed_tells_of_an_appointment_that_was_stranded_under_version_1() {
    let old = Version1::open();
    let [owner, _, bolt, _] = &old.federation.peers[..] else { panic!() };
    // Version 1's edit wrote only the plan. Bolt's one appointment is at door 1.
    let key = "facility/ord-17/plan";
    let mut stored: Value = owner.get(&format!("/v1/keys/{key}"))["value"].as_str().unwrap().parse().unwrap();
    stored["plan"]["doors"] = json!(["2"]);
    owner.put(json!({key: stored.to_string()}));
    old.federation.switch();
    assert_eq!(
        bolt.feeds("/v1/appointment-changes?from=0", 2, &["load", "sequence", "stranded"]),
        json!([
            ["rival", 0, null],
            ["rival", 0, bolt.lists("/v1/stranded-appointments", &["stranded"])[0][0].as_str().unwrap()]
        ])
    );
}

#[test]
fn version_1s_stranded_appointments_are_listed_however_far_ahead_they_are() {
    let starts = [-3, 2, 100, 4000].map(|days| in_days(days, "08:00"));
    let at_lost_door =
        |(digit, start): (char, &String)| ("b1", old_appointment("b1", digit, "B", start, 2, 15));
    let mut rows = Vec::from_iter(('1'..).zip(&starts).map(at_lost_door));
    rows.push(("b1", old_appointment("b1", '9', "A", &starts[2], 2, 15)));
    rows.push(("b0", old_facility(always_open("UTC", 30))));
    let federation = Federation::with_rows("--peers 2 --shards 2", &rows);
    assert_eq!(
        federation.peers[1].lists("/v1/stranded-appointments", &["start", "door"]),
        Value::from_iter(starts[1..].iter().map(|start| json!([start, "B"])))
    );
}

#[test]
fn a_stream_from_height_0_gets_a_notice_only_if_the_log_began_with_rows() {
    let has_notices = |federation: &Federation| {
        ["watch/dock/", "appointment-changes", "facilities/F/changes", "facilities/F/appointment-changes"]
            .map(|path| {
                let (status, text) = open_stream(&federation.peers[0], &format!("{path}?from=0"), &[]);
                assert_eq!(status, 200, "{path}: {text}");
                text.contains("event: notice")
            })
    };
    let flags = "--peers 2 --shards 2 --seed 7";
    let old = Federation::start(flags);
    old.peers[0].expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    old.peers[0].appoint(wish("F", "08:00", 30, "L"));
    assert_eq!(has_notices(&old), [false; 4]);
    old.settle();
    old.close().out("export snapshot");
    let restored = Federation::start(&format!("{flags} --import {}", old.path("snapshot").display()));
    assert_eq!(has_notices(&restored), [true; 4]);
}

#[test]
fn a_calendar_has_a_later_stamp_after_a_stranding_that_is_no_revision_and_after_its_end() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    federation.settle();
    acme.appoint(with(wish("F", "08:00", 30, "L"), json!({"start": in_days(2, "08:00")})));
    // A barred holder can note no stranding.
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    let event = || {
        federation.settle();
        let calendar = acme.download(&format!("/v1/calendar.ics?min_height={}", owner.height()));
        ["DTSTAMP:", "SEQUENCE:", "SUMMARY:"].map(|name| {
            calendar.lines().find_map(|line| line.strip_prefix(name)).expect(&calendar).to_owned()
        })
    };
    let mut before = event();
    for (door, summary) in [("B", "MUST BE MOVED: L at F"), ("A", "L at F")] {
        // A stamp has whole seconds.
        std::thread::sleep(Duration::from_secs(2));
        owner.put(json!({"dock/tick": door}));
        assert_eq!(event(), before, "the event changed though nothing was edited");
        let plan = with(always_open("UTC", 30), json!({"doors": [door]}));
        federation.sign(0, &publishing(Kind::Facility, &json!({"id": "F", "plan": plan}))).unwrap();
        let after = event();
        assert!(after[0] > before[0] && after[1..] == ["0", summary], "{before:?}, then {after:?}");
        before = after;
    }
}

#[test]
fn a_time_zone_that_is_put_back_after_a_restore_strands_nothing() {
    let set_zone = |federation: &Federation, zone: &str| {
        federation.peers[0].expect(200, "PATCH /v1/facilities/F?strand=true", json!({"time_zone": zone}));
        federation.settle();
    };
    let flags = "--peers 2 --shards 2 --seed 8";
    let old = Federation::start(flags);
    old.peers[0].expect(200, "PUT /v1/facilities/F", always_open("UTC", 30));
    old.settle();
    let path = format!("/v1/appointments/{}", old.peers[1].appoint(wish("F", "08:00", 30, "L")));
    set_zone(&old, "America/Chicago");
    old.close().out("export snapshot");
    let restored = Federation::start(&format!("{flags} --import {}", old.path("snapshot").display()));
    assert!(restored.peers[1].get(&path)["stranded"].is_string());
    set_zone(&restored, "UTC");
    assert_eq!(restored.peers[1].get(&path)["stranded"], Value::Null);
}

#[test]
fn a_stranding_that_is_no_revision_keeps_its_webhook_id_across_restarts_and_the_next_has_another() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [owner, acme] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.settle();
    acme.appoint(wish("F", "08:00", 30, "L"));
    owner.expect(200, "PUT /v1/barred/b1", Value::Null);
    let ((receiver, _), mut ids, mut running) = (add_webhook(acme, "tms"), Vec::new(), None::<Running>);
    let publish = |doors: &[&str]| {
        federation.sign(0, &publishing(Kind::Facility, &json!({"id": "F", "plan": plan(doors)}))).unwrap();
    };
    for (door, kind) in [("B", "stranded"), ("A", "restored"), ("B", "stranded")] {
        publish(&[door]);
        let (id, post) = posts(&receiver, 1).remove(0);
        assert!(post["type"] == format!("appointment.{kind}") && !ids.contains(&id), "{id}: {post}");
        publish(&[door, "C"]);
        match running.take() {
            Some(mut running) => _ = running.stop(Signal::KILL),
            None => acme.kill(),
        }
        running = Some(acme.restart());
        assert_eq!(posts(&receiver, 1)[0].0, id);
        ids.push(id);
    }
}

#[test]
fn an_owner_sees_version_1s_revisions_and_cancellations_as_their_holder_does() {
    let old = Version1::open();
    let [owner, acme, ..] = &old.federation.peers[..] else { panic!() };
    old.federation.switch();
    let id = old.answer("cancelled")["appointment"]["id"].as_str().unwrap();
    let from = old.answer("moved")["height"].as_u64().unwrap() - 1;
    for (peer, under) in [(acme, "/v1"), (owner, "/v1/facilities/ORD-17")] {
        let listed = peer.lists(&format!("{under}/appointments?day={DAY}&state=cancelled"), &["id", "load"]);
        assert_eq!(listed, json!([[id, "cancelled"]]));
        assert_eq!(peer.get(&format!("{under}/appointments/{id}"))["state"], "cancelled");
        assert_eq!(
            peer.feeds(
                &format!("{under}/appointment-changes?from={from}@{}", tag_of(acme)),
                4,
                &["load", "change"]
            ),
            json!([
                ["moved", "booked"],
                ["moved", "moved"],
                ["cancelled", "booked"],
                ["cancelled", "cancelled"]
            ])
        );
    }
    let report = owner.get(&format!("/v1/facilities/ORD-17/report?from={DAY}"));
    has(&report["brokers"][0], json!({"broker": "b1", "appointments": 5, "cancellations": 1}));
}

/// What names the log in the ids of a recovered federation's events.
fn tag_of(peer: &Peer) -> String {
    open_stream(peer, "appointment-changes", &[]).1.split_once('@').unwrap().1[..16].to_owned()
}

#[test]
fn the_command_line_calls_no_request_or_hold_firm_and_no_eviction_a_cancellation() {
    let federation = Federation::start("--peers 2 --shards 2");
    let [acme, owner] = &federation.peers[..] else { panic!() };
    owner.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    owner.expect(200, "PUT /v1/facilities/G", with(plan(&["A"]), json!({"requires_approval": true})));
    federation.settle();
    let sheet =
        format!("facility,day,start,minutes,load,hold_seconds\nF,{DAY},8:00,60,L,600\nG,{DAY},8:00,60,M,\n");
    std::fs::write(federation.path("sheet.csv"), sheet).unwrap();
    let imported = federation.run(&format!("appointment import {}", federation.path("sheet.csv").display()));
    imported.says(0, "unless you confirm it");
    imported.says(0, "unless the facility approves it");

    let id = acme.appoint(wish("F", "10:00", 30, "N"));
    owner.rule(&id, "evicted");
    for key in ["", " --request-key k", " --request-key k"] {
        federation.run(&format!("appointment cancel {id}{key}")).says(0, "is evicted");
    }
}
