//! A revocation or a change of keys holds, whatever comes back afterwards.

use std::fs;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Federation, Peer, eventually};
use crate::quorum::reach;

impl Federation {
    /// The public key of the peer in this folder.
    pub fn key_of(&self, folder: &str) -> proofs::PeerKey {
        home::Home::at(self.path(folder)).secrets().unwrap().key()
    }
}

/// The status that `peer` gives a read with `token`.
fn status_for(peer: &Peer, token: &str) -> u16 {
    Peer { token: token.into(), ..peer.clone() }.ask("GET /v1/keys/dock/a", &[], "").0
}

#[test]
fn a_former_writer_that_returns_as_a_kiosk_gets_no_new_sealing_key_until_it_is_named() {
    let federation = Federation::start("--peers 1 --shards 1");
    let contact = fs::read_to_string(federation.path("contacts")).unwrap();
    let card =
        federation.out(&format!("apply b0 --genesis genesis --contact {contact} --dir ann --name ann"));
    for words in [&format!("enrol {card}"), "retire ann", &format!("enrol {card} --read-only --reinstate")] {
        federation.out(words);
    }
    let key = home::Home::at(federation.path("ann")).secrets().unwrap().key();
    let place = format!("/v1/keys/{}", freight::Keyring::place("b0", key));
    let is_granted_anew = || {
        let before = federation.peers[0].get(&place);
        federation.out("grant");
        federation.peers[0].get(&place)["written_at"] != before["written_at"]
    };
    assert!(!is_granted_anew());
    federation.out("grant ann");
    assert!(is_granted_anew());
}

#[test]
fn rekey_takes_neither_the_present_root_key_nor_a_former_one() {
    let federation = Federation::start("--peers 2 --shards 1");
    ["second", "third"].iter().for_each(|file| _ = federation.out(&format!("keygen {file} --name b0")));
    federation.until_it_waits("rekey second --broker b0");
    federation.run("rekey second --root second").says(1, "the same root key");
    federation.until_it_waits("rekey third --root second");
    federation.run("rekey second --broker b1").says(1, "has been a broker's root key before");
    for former in ["second", "roots"] {
        federation.run(&format!("rekey {former} --root third")).says(1, "would work again");
    }
}

#[test]
fn a_token_that_is_revoked_while_its_file_cannot_be_written_stays_revoked() {
    let mut federation = Federation::start("--peers 1 --shards 1");
    let token = federation.out("token create stolen --scope read --dir p0");
    fs::create_dir(federation.path("p0/tokens.toml.draft")).unwrap();
    let revoked = federation.run("token revoke stolen --dir p0");
    assert_eq!(status_for(&federation.peers[0], &token), 401);
    federation.stop(Signal::TERM);
    federation.resume();
    assert_eq!(status_for(&federation.peers[0], &token), 401);
    revoked.says(0, "stolen");
}

#[test]
fn a_backup_with_no_stamp_revives_no_token_whose_revocation_could_not_be_logged() {
    let mut federation = Federation::start("--shards 1");
    let token = federation.out("token create stolen --scope read --dir p0");
    // Release 882db9df wrote none.
    fs::remove_file(federation.path("p0/revoked.stamp")).unwrap();
    federation.out("backup save copy --dir p0");
    federation.close().run("token revoke stolen --dir p0");
    federation.stop(Signal::TERM);
    let key = federation.key_of("p0");
    fs::remove_dir_all(federation.path("p0")).unwrap();
    federation.out(&format!("backup restore copy --root roots --key {key} --dir p0"));
    federation.resume();
    assert_eq!(status_for(&federation.peers[0], &token), 401);
}

#[test]
fn a_peer_that_may_roll_back_and_cannot_log_revocations_trusts_no_token_on_its_disk() {
    let mut federation = Federation::start("--shards 1");
    let token = federation.out("token create old --scope read --dir p0");
    fs::write(federation.path("p0/may-roll-back"), "").unwrap();
    federation.stop(Signal::TERM);
    federation.resume();
    assert_eq!(status_for(&federation.peers[0], &token), 200);
    federation.close();
    federation.stop(Signal::TERM);
    federation.resume();
    assert_eq!(status_for(&federation.peers[0], &token), 401);
}

#[test]
fn a_backup_that_another_has_made_in_a_peers_name_is_not_restored() {
    let federation = Federation::start("--peers 2 --brokers 1 --shards 1");
    let key = federation.key_of("p0").to_string();
    federation.run("backup save true --dir p0").says(0, &format!("--key {key}"));
    federation.run("peers").says(0, &key);
    fs::copy(federation.path("p0/settings.toml"), federation.path("p1/settings.toml")).unwrap();
    federation.out("backup save forged --root roots --dir p1");
    let restore = |words: &str| federation.run(&format!("backup restore {words} --root roots --dir again"));
    restore("forged").says(1, "give --key");
    restore(&format!("forged --key {key}")).says(1, "did not make this backup");
    assert!(!federation.path("again").exists());
    restore(&format!("true --key {key}")).says(0, "has peer p0 again");
}

#[test]
fn the_doctor_passes_a_peer_that_has_outlived_the_other_founders_machines() {
    let federation = Federation::start("--peers 2 --shards 1 --epoch-blocks 6");
    let (asked, _heir) = (&federation.peers[0], federation.join("heir", "--broker b1"));
    federation.out("retire p1 --broker b1");
    reach(asked, asked.height() + 24);
    federation.peers[1].kill();
    federation.run("doctor --dir p0").says(0, "ok    others");
}

#[test]
fn a_batch_ends_when_its_token_is_revoked() {
    let federation = Federation::start("--peers 1 --shards 2");
    let doors = Vec::from_iter((1..=20).map(|door| door.to_string())).join(",");
    federation.out(&format!("facility put ORD --time-zone UTC --doors {doors} --hours mon-sun=06:00-18:00"));
    let day = |ahead: u32| {
        home::date(home::now() + std::time::Duration::from_secs(86_400) * (2 + ahead))[..10].to_owned()
    };
    let row = |nth: u32| {
        let start = format!("{}T{:02}:00:00Z", day(nth / 200), 6 + nth % 10);
        json!({"facility": "ORD", "start": start, "minutes": 60, "load": format!("L{nth}")})
    };
    let body = json!({"appointments": Vec::from_iter((0..8000).map(row))}).to_string();
    let owner = &federation.peers[0];
    let thief =
        Peer { token: federation.out("token create stolen --scope dispatch --dir p0"), ..owner.clone() };
    let booked_on = |ahead| {
        owner.get(&format!("/v1/appointments?day={}", day(ahead)))["appointments"].as_array().unwrap().len()
    };
    let booked = || (0..40).map(booked_on).sum::<usize>();
    let batch = std::thread::spawn(move || thief.send("POST /v1/appointment-batches", &[], &body).status());
    eventually("the batch has begun", || (batch.is_finished() || booked_on(0) > 0).then_some(()));
    federation.out("token revoke stolen --dir p0");
    assert_eq!(batch.join().unwrap(), 504);
    // What had been sent by then is saved within the window, or never.
    reach(owner, owner.height() + 70);
    let settled = booked();
    reach(owner, owner.height() + 20);
    assert!(booked() == settled && settled < 8000, "{settled} rows were booked, and the batch goes on");
}
