//! A slow broker gets its turn at a contended key, and cannot keep it.

use fixtures::Log;
use harborline_protocol::ledger::TURN_BLOCKS;
use proofs::outcome::Verdict;
use proofs::transaction::Read;

use crate::COMMITTED;

const WAITS: Option<Verdict> = Some(Verdict::Full);

/// Has `broker` lose `dock/1` by a read at `height`, and ask for a turn.
fn ask(log: &mut Log, broker: u32, height: u64) {
    let late = log.draft(broker, &format!("{} dock/1:=late", Read::TURN)).read_at(height).sign();
    assert!(matches!(log.submit(late), Some(Verdict::Conflict { .. })));
}

fn with_a_turn_of_broker_0() -> Log {
    let mut log = Log::default();
    log.submit(log.sign(1, "dock/1=b"));
    ask(&mut log, 0, 0);
    log
}

#[test]
fn a_turn_holds_up_only_other_brokers_writes_to_its_key_until_it_is_used() {
    let mut log = with_a_turn_of_broker_0();
    ask(&mut log, 2, 0);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), WAITS);
    assert_eq!(log.submit(log.sign(2, "dock/1:=")), WAITS);
    assert_eq!(log.submit(log.sign(1, "dock/1 dock/2:=b")), COMMITTED);
    assert_eq!(log.submit(log.sign(0, "dock/1:=a")), COMMITTED);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), COMMITTED);
}

#[test]
fn a_turn_that_is_not_used_runs_out_and_the_next_goes_to_another_broker() {
    let mut log = with_a_turn_of_broker_0();
    for _ in 1..TURN_BLOCKS {
        ask(&mut log, 0, 0);
    }
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), WAITS);
    ask(&mut log, 0, 0);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), COMMITTED);
    ask(&mut log, 0, 0);
    ask(&mut log, 2, 0);
    assert_eq!(log.submit(log.sign(0, "dock/1:=a")), WAITS);
    assert_eq!(log.submit(log.sign(2, "dock/1:=c")), COMMITTED);
}

#[test]
fn a_loser_that_does_not_ask_gets_no_turn() {
    let mut log = Log::default();
    let late = log.sign(0, "dock/1:=a");
    log.submit(log.sign(1, "dock/1=b"));
    log.submit(late);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), COMMITTED);
}

#[test]
fn a_choice_that_only_reads_is_passed_over_only_if_all_of_its_keys_still_hold_values() {
    for (rivals, is_passed_over) in [("dock/1=c dock/2=c", true), ("dock/1=c dock/2=", false)] {
        let mut log = Log::default();
        log.submit(log.sign(1, "dock/1=b dock/2=b"));
        let offer = log.draft(0, "dock/3:=a").choosing(["dock/1 dock/2", ""]).sign();
        log.submit(log.sign(1, rivals));
        assert_eq!(log.submit(offer) == Some(Verdict::Committed { choice: 1 }), is_passed_over);
    }
}
