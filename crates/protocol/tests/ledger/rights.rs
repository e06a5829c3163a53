//! Who may write what.

use fixtures::{Draft, Log, STEWARD, card, damaged, secret};
use proofs::outcome::{Denial, Verdict};
use proofs::read::HolderProof;
use proofs::registry::BrokerOp;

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
fn only_a_brokers_root_key_may_write_its_sealing_keys() {
    let mut log = Log::default();
    let denied = Some(Verdict::Denied(Denial::Key { name: 0 }));
    let by_root = |log: &Log, writes| Draft { signer: secret("b0"), ..log.draft(0, writes) }.sign();
    let card = card(&log.genesis, 0, "b0");
    assert_eq!(log.submit(log.order(0, BrokerOp::Enrol { card, may_write: true })), COMMITTED);
    assert_eq!(log.submit(by_root(&log, "@b0/.keys/seal-to=1")), COMMITTED);
    assert_eq!(log.submit(by_root(&log, "@b1/.keys/seal-to=1")), denied);
    for forbidden in ["@b0/.keys/seal-to=2", "@b0/.keys/seal-to=", "@b0/.keys/grants/a=1"] {
        assert_eq!(log.submit(log.sign(0, forbidden)), denied, "{forbidden}");
    }
    assert_eq!(log.submit(log.sign(0, "@b0/.keyset/a=1 @b0/a/.keys/a=1")), COMMITTED);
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

/// Broker 0 holds `held/a` in a tree that is as of height 1, and a later run has `held/b`, which is broker 0's too.
fn folded() -> Log {
    let mut log = taken();
    log.idle(2);
    log.push(log.decide(&[log.folding(log.fold("held/a", 1))]).block);
    assert_eq!(
        log.submit(log.draft(0, "held/b=mine").showing("held/b", log.prove("held/b")).sign()),
        COMMITTED
    );
    log
}

fn without_runs(log: &Log, broker: u32, key: &str) -> Draft {
    log.draft(broker, &format!("{key}:={broker}")).proving(key, log.prove(key).without_runs([0]).unwrap())
}

#[test]
fn a_proof_without_runs_takes_a_free_row_or_ones_own_and_no_other() {
    let mut log = folded();
    let [theft, first, second] = [(1, "held/a"), (1, "held/c"), (2, "held/c")]
        .map(|(broker, key)| without_runs(&log, broker, key).sign());
    assert_eq!(log.add(&[theft, first]), [HELD, COMMITTED]);
    assert_eq!(log.submit(second), conflict(0, 6));
    assert_eq!(log.submit(without_runs(&log, 0, "held/a").sign()), COMMITTED);
}

/// The tree truly lacks `held/b`. Only the window knows that it has been booked, until that too has forgotten.
#[test]
fn a_proof_without_runs_takes_no_row_that_a_run_has() {
    let mut log = folded();
    assert_eq!(log.prove("held/b").without_runs([0]), None);
    for height in 5..80 {
        let was_free = log.prove("held/c").without_runs([0]).unwrap();
        assert_eq!(was_free.check(log.tip.header().table, &["held/b".parse().unwrap()]), Ok(vec![None]));
        let theft = log.draft(1, "held/b:=stolen").proving("held/b", was_free).sign();
        assert_eq!(
            log.submit(theft),
            if height <= 1 + 64 { HELD } else { Some(Verdict::TooOld) },
            "{height}"
        );
    }
}

#[test]
fn a_forged_or_misplaced_proof_without_runs_takes_no_held_row() {
    let mut log = folded();
    let elsewhere = (0..).map(|n| format!("held/{n}/a")).find(|key| log.shard(key) != log.shard("held/a"));
    let [true_one, neighbours, misplaced] =
        ["held/a", "held/c", &elsewhere.unwrap()].map(|key| log.prove(key).without_runs([0]).unwrap());
    let steal = |proof: HolderProof| log.draft(1, "held/a=stolen").proving("held/a", proof).sign();
    let attempts: Vec<_> = damaged(&true_one).chain([neighbours, misplaced]).map(steal).collect();
    assert!(log.add(&attempts).iter().all(|verdict| [HELD, Some(Verdict::TooOld)].contains(verdict)));
}
