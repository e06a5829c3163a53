//! What names a revision across recoveries: its sequence, its version and its height.

use rustix::process::Signal;
use serde_json::{Value, json};

use super::restoring::{pass, recover_without};
use super::{at, plan, wish, with};
use crate::harness::{Federation, eventually};

/// Also returns the path of an appointment that has lapsed.
fn with_a_lapse() -> (Federation, String) {
    with_a_lapse_in("")
}

fn with_a_lapse_in(flags: &str) -> (Federation, String) {
    let federation = Federation::start(&format!("--peers 2 --shards 2 {flags}"));
    let peer = &federation.peers[0];
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let id = peer.appoint(with(wish("F", "10:00", 30, "L"), json!({"hold_seconds": 5})));
    let path = format!("/v1/appointments/{id}");
    eventually("the hold lapses", || (peer.get(&path)["state"] == "lapsed").then_some(()));
    (federation, path)
}

fn recover(federation: &mut Federation) {
    federation.stop(Signal::TERM);
    federation.run("dev recover").says(0, "resumes it");
}

#[test]
fn a_lapse_keeps_its_sequence_through_later_recoveries() {
    let (mut federation, path) = with_a_lapse();
    let before = federation.peers[0].get(&format!("{path}/history"))["revisions"].take();
    for _ in 0..3 {
        recover(&mut federation);
        federation.resume();
        assert_eq!(federation.peers[0].get(&format!("{path}/history"))["revisions"], before);
    }
}

/// Under version 3, only the old headers say when the generation in the middle began.
#[test]
fn a_lapse_keeps_its_sequence_through_recoveries_an_upgrade_and_restores() {
    let (mut federation, path) = with_a_lapse_in("--protocol 3 --epoch-blocks 8");
    let recovered = |federation: &mut Federation| {
        recover(federation);
        federation.resume();
        assert_eq!(federation.peers[0].get(&path)["sequence"], 1);
    };
    (0..2).for_each(|_| recovered(&mut federation));
    federation.switch();
    recovered(&mut federation);
    let mut restored = federation.restored();
    assert_eq!(restored.peers[0].get(&path)["sequence"], 1);
    recovered(&mut restored);
    assert_eq!(restored.restored().peers[0].get(&path)["sequence"], 1);
}

#[test]
fn an_export_with_other_dates_for_the_generations_proves_nothing() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let began = home::read_front(federation.dir.path()).unwrap().founding().time.0.to_le_bytes();
    recover(&mut federation);
    federation.resume();
    federation.out("export snapshot");
    let mut export = std::fs::read(federation.path("snapshot")).unwrap();
    let at = export.windows(8).rposition(|bytes| bytes == began).unwrap();
    export[at] ^= 1;
    std::fs::write(federation.path("forged"), export).unwrap();
    federation.run("verify forged --genesis genesis").says(1, "other dates");
}

#[test]
fn a_lapsed_appointment_has_a_history_though_its_blocks_are_lost() {
    let (mut federation, path) = with_a_lapse();
    // A recovery hands on its last 128 blocks.
    pass(&federation.peers[0], federation.peers[0].height() + 140);
    recover(&mut federation);
    for peer in &federation.peers {
        let all = peer.data.parent().unwrap().read_dir().unwrap().map(Result::unwrap);
        let old =
            all.filter(|it| it.file_name().to_string_lossy().starts_with("retired-") && it.path().is_dir());
        old.for_each(|it| std::fs::remove_dir_all(it.path()).unwrap());
    }
    federation.resume();
    let lapse = federation.peers[0].get(&format!("{path}/history"))["revisions"][1].take();
    assert_eq!(lapse["appointment"]["change"], "lapsed");
    assert_eq!(lapse["transaction"], format!("lapse-by-{}", lapse["height"]));
}

#[test]
fn a_lost_version_does_not_name_another_edit_of_a_booking_that_was_sent_again() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.settle();
    let edit = |load: &str| {
        let booked = peer.once("order", "POST /v1/appointments", &wish("F", "10:00", 30, "L"));
        let path = format!("/v1/appointments/{}", booked["appointment"]["id"].as_str().unwrap());
        peer.expect(200, &format!("PATCH {path}"), json!({"load": load}));
        let edited = peer.get(&path)["version"].take();
        (path, edited)
    };
    let moved = |path: &str| {
        peer.post(&format!("{path}/move"), json!({"start": at("12:00")}))["appointment"]["version"].take()
    };
    let lost = recover_without(&mut federation, || {
        let (path, edited) = edit("the lost load");
        [edited, moved(&path)]
    });
    let (path, _) = edit("another load");
    let cancel = |version: &Value| format!("DELETE {path}?replaces={version}");
    peer.refuses(409, &cancel(&lost[0]), Value::Null, "has been changed");
    let present = moved(&path);
    peer.refuses(409, &cancel(&lost[1]), Value::Null, "has been changed");
    assert_eq!(peer.expect(200, &cancel(&present), Value::Null)["result"], "done");
}

#[test]
fn a_lost_version_does_not_name_a_booking_that_was_sent_again_and_got_the_same_door() {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    let book = |key, clock| {
        peer.once(key, "POST /v1/appointments", &wish("F", clock, 30, "L"))["appointment"].take()
    };
    let kept = book("kept", "09:00");
    federation.settle();
    let lost = recover_without(&mut federation, || book("order", "10:00"));
    let again = book("order", "10:00");
    assert_eq!(
        [&again["id"], &again["door"], &again["sequence"]],
        [&lost["id"], &lost["door"], &lost["sequence"]]
    );
    let path = |it: &Value| format!("/v1/appointments/{}", it["id"].as_str().unwrap());
    let cancel = |it: &Value| format!("DELETE {}?replaces={}", path(it), it["version"]);
    peer.refuses(409, &cancel(&lost), Value::Null, "has been changed");
    for booked in [kept, again.clone(), book("order", "10:00")] {
        assert_eq!(peer.get(&path(&booked))["version"], booked["version"]);
    }
    let moving = json!({"start": at("12:00"), "replaces": again["version"]});
    let moved = peer.post(&format!("{}/move", path(&again)), moving)["appointment"].take();
    assert_eq!(peer.expect(200, &cancel(&moved), Value::Null)["result"], "done");
}

/// Cancels an appointment that was booked and edited since a recovery, by the version that release 9647447a gives it. That is
/// the version that the same requests got before the recovery.
fn cancel_by_an_earlier_releases_version() -> Value {
    let mut federation = Federation::start("--peers 2 --shards 2");
    let peer = federation.peers[0].clone();
    peer.expect(200, "PUT /v1/facilities/F", plan(&["A"]));
    federation.settle();
    let edit = || {
        let booked = peer.once("order", "POST /v1/appointments", &wish("F", "10:00", 30, "L"));
        let path = format!("/v1/appointments/{}", booked["appointment"]["id"].as_str().unwrap());
        peer.expect(200, &format!("PATCH {path}"), json!({"load": "M"}));
        path
    };
    let version = recover_without(&mut federation, || peer.get(&edit())["version"].take());
    peer.ask(&format!("DELETE {}?replaces={version}", edit()), &[], "").1
}

#[test]
fn the_refusal_of_an_earlier_releases_version_names_its_cause() {
    let answer = cancel_by_an_earlier_releases_version().to_string();
    assert!(answer.contains("a gateway of an earlier release"), "{answer}");
}
