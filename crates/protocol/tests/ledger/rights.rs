//! Who may write what.

use fixtures::{Draft, Log, STEWARD, damaged, secret};
use proofs::outcome::{Denial, Verdict};

use crate::{COMMITTED, conflict};

const HELD: Option<Verdict> = Some(Verdict::Denied(Denial::Held { name: 0 }));

#[test]
fn one_forbidden_key_denies_the_whole_transaction() {
    let mut log = Log::default();
    for forbidden in ["@b1/note=1", "@b1/note=", "@b00/note=1", "@/note=1", "docks/a=1", "/dock/a=1"] {
        let verdict = log.submit(log.sign(0, &format!("@b0/note=1 dock/a=1 {forbidden}")));
        assert_eq!(verdict, Some(Verdict::Denied(Denial::Key { name: 2 })), "{forbidden}");
    }
    let last_resort = log.draft(0, "").choosing(["dock/a=1", "@b1/note=1"]).sign();
    assert_eq!(log.submit(last_resort), Some(Verdict::Denied(Denial::Key { name: 1 })));
    assert_eq!(["@b0/note", "dock/a", "@b1/note"].map(|key| log.get(key)), [None, None, None]);
}

#[test]
fn only_an_enrolled_peer_may_write() {
    let mut log = Log::default();
    for stranger in ["nobody", "b0"] {
        let transaction = Draft { signer: secret(stranger), ..log.draft(0, "dock/a=1") }.sign();
        assert_eq!(log.submit(transaction), Some(Verdict::Denied(Denial::Signer)));
    }
}

fn proved(log: &Log, broker: u32, steps: &str) -> Draft {
    log.draft(broker, steps).showing("held/a", log.prove("held/a"))
}

/// Broker 0 holds `held/a` from height 1.
fn taken() -> Log {
    let mut log = Log::default();
    assert_eq!(log.submit(proved(&log, 0, "held/a=mine").sign()), COMMITTED);
    log
}

#[test]
fn a_held_row_is_its_owners_until_it_is_released() {
    let mut log = taken();
    assert_eq!(log.submit(proved(&log, 1, "held/a=stolen").sign()), HELD);
    assert_eq!(log.submit(proved(&log, 1, "held/a=").sign()), HELD);
    assert_eq!(log.submit(proved(&log, 0, "held/a=changed").sign()), COMMITTED);
    assert_eq!(log.submit(proved(&log, 0, "held/a=").sign()), COMMITTED);
    let rival = proved(&log, 1, "held/a=next").sign();
    log.idle(64);
    assert_eq!(log.submit(rival), COMMITTED);
    assert_eq!(log.submit(proved(&log, 0, "held/a=back").sign()), HELD);
}

#[test]
fn the_steward_needs_no_proof_but_must_have_seen_the_row() {
    let mut log = taken();
    assert_eq!(log.submit(log.draft(STEWARD, "held/a=").read_at(0).sign()), conflict(0, 1));
    assert_eq!(log.submit(log.sign(STEWARD, "held/a=")), COMMITTED);
}

#[test]
fn a_missing_stale_or_misplaced_proof_takes_no_held_row() {
    let (was_free, mut log) = (Log::default().prove("held/a"), taken());
    let steal = log.draft(1, "held/a=stolen @b1/note=1");
    let attempts = [
        steal.clone(),
        steal.clone().showing("held/a", was_free.clone()),
        steal.clone().showing("held/a", log.prove("held/b")),
        steal.clone().showing("held/b", log.prove("held/b")),
        steal.clone().showing("held/a", log.prove("held/a")).showing("held/a", was_free.clone()),
        log.draft(0, "held/a=unproved"),
    ];
    assert_eq!(log.add(&attempts.map(Draft::sign)), [HELD; 6]);
    // A proof that was true at the read height is accepted, and then the window shows what has happened since.
    assert_eq!(log.submit(steal.read_at(0).showing("held/a", was_free).sign()), conflict(0, 1));
    assert_eq!(log.get("held/a").unwrap(), "mine");
}

#[test]
fn asking_to_overwrite_takes_no_held_row() {
    let (was_free, mut log) = (Log::default().prove("held/a"), taken());
    assert_eq!(log.submit(proved(&log, 1, "held/a!=stolen").sign()), HELD);
    let stale = log.draft(1, "held/a!=stolen").read_at(0).showing("held/a", was_free);
    let unseen = log.draft(STEWARD, "held/a!=").read_at(0);
    assert_eq!(log.add(&[stale, unseen].map(Draft::sign)), [conflict(0, 1); 2]);
}

#[test]
fn a_forged_proof_takes_no_held_row() {
    let mut log = taken();
    let steal = |proof| log.draft(1, "held/a=stolen").showing("held/a", proof).sign();
    let attempts: Vec<_> = damaged(&log.prove("held/a")).map(steal).collect();
    assert!(log.add(&attempts).iter().all(|verdict| *verdict == HELD));
}
