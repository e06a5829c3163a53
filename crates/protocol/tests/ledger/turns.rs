//! A slow broker gets its turn at a contended key, and cannot keep it.

use fixtures::Log;
use harborline_protocol::ledger::TURN_BLOCKS;
use proofs::outcome::Verdict;
use proofs::transaction::{Read, SignedTransaction};

use crate::COMMITTED;

const WAITS: Option<Verdict> = Some(Verdict::Full);

/// Sends a transaction that wants a turn, and has read at `height`.
fn wanting(log: &mut Log, broker: u32, steps: &str, height: u64) -> Option<Verdict> {
    log.submit(log.draft(broker, &format!("{} {steps}", Read::TURN)).read_at(height).sign())
}

/// The same, with fresh reads.
fn in_turn(log: &mut Log, broker: u32, steps: &str) -> Option<Verdict> {
    log.submit(log.sign(broker, &format!("{} {steps}", Read::TURN)))
}

/// Has `broker` lose `dock/1` by a read at `height`, and ask for a turn.
fn ask(log: &mut Log, broker: u32, height: u64) {
    assert!(matches!(wanting(log, broker, "dock/1:=late", height), Some(Verdict::Conflict { .. })));
}

fn with_a_turn_of_broker_0() -> Log {
    let mut log = Log::default();
    log.submit(log.sign(1, "dock/1=b"));
    ask(&mut log, 0, 0);
    log
}

#[test]
fn a_turn_holds_up_only_other_writes_to_its_key_until_it_is_used() {
    let mut log = with_a_turn_of_broker_0();
    ask(&mut log, 2, 0);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), WAITS);
    assert_eq!(log.submit(log.sign(2, "dock/1:=")), WAITS);
    assert_eq!(log.submit(log.sign(1, "dock/1 dock/2:=b")), COMMITTED);
    assert_eq!(log.submit(log.sign(0, "dock/1:=a")), WAITS);
    assert_eq!(in_turn(&mut log, 0, "dock/1:=a"), COMMITTED);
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
    assert_eq!(in_turn(&mut log, 0, "dock/1:=a"), WAITS);
    assert_eq!(in_turn(&mut log, 2, "dock/1:=c"), COMMITTED);
}

#[test]
fn a_turn_covers_all_that_its_transaction_writes_or_nothing() {
    let mut log = Log::default();
    log.submit(log.sign(1, "dock/1=b dock/3=b"));
    wanting(&mut log, 0, "dock/1:=a dock/2:=a", 0);
    wanting(&mut log, 2, "dock/2:=c dock/3:=c", 0);
    assert_eq!(log.submit(log.sign(1, "dock/3:=b")), COMMITTED);
    assert_eq!(log.submit(log.sign(1, "dock/2:=b")), WAITS);
    assert_eq!(in_turn(&mut log, 0, "dock/1:=a dock/2:=a"), COMMITTED);
}

#[test]
fn a_turn_ends_with_its_holders_next_try_even_if_that_writes_nothing() {
    for steps in ["dock/1", "dock/2 dock/1:=a"] {
        let mut log = with_a_turn_of_broker_0();
        assert_eq!(in_turn(&mut log, 1, "dock/1 dock/2:=b"), COMMITTED);
        assert_eq!(log.submit(log.sign(1, "dock/1:=b")), WAITS);
        wanting(&mut log, 0, steps, 2);
        ask(&mut log, 0, 0);
        assert_eq!(log.submit(log.sign(1, "dock/1:=b")), COMMITTED, "{steps}");
    }
}

#[test]
fn a_key_in_a_brokers_own_namespace_gets_a_turn() {
    let (mut log, name) = (Log::default(), fixtures::broker(0, 1).name);
    let write = format!("@{name}/count:=1");
    assert_eq!(log.submit(log.sign(0, &write)), COMMITTED);
    wanting(&mut log, 0, &write, 0);
    assert_eq!(log.submit(log.sign(0, &write)), WAITS);
    assert_eq!(in_turn(&mut log, 0, &write), COMMITTED);
}

#[test]
fn a_turn_does_not_cover_the_marker_of_a_request_key() {
    let (mut log, name) = (Log::default(), fixtures::broker(0, 1).name);
    let marker = format!("@{name}/.requests/00/k:=ending");
    log.submit(log.sign(1, "dock/1=b"));
    wanting(&mut log, 0, &format!("dock/1:=a {marker}"), 0);
    assert_eq!(log.submit(log.sign(0, &marker)), COMMITTED);
    assert_eq!(log.submit(log.sign(1, "dock/1:=b")), WAITS);
}

/// A transaction that shows who holds `held/1`.
fn proved(log: &Log, broker: u32, steps: &str) -> SignedTransaction {
    log.draft(broker, steps).showing("held/1", log.prove("held/1")).sign()
}

#[test]
fn there_is_no_turn_at_a_held_key_that_a_rival_has_taken() {
    for was_own in [false, true] {
        let mut log = Log::default();
        log.submit(proved(&log, 1, if was_own { "held/1:=a" } else { "held/1:=" }));
        let late = proved(&log, 1, &format!("{} held/1:=a", Read::TURN));
        if was_own {
            log.submit(proved(&log, 1, "held/1:="));
        }
        assert_eq!(log.submit(proved(&log, 2, "held/1:=b")), COMMITTED);
        assert!(matches!(log.submit(late), Some(Verdict::Conflict { .. })));
        assert_eq!(log.submit(proved(&log, 2, "held/1:=")), COMMITTED);
    }
}

#[test]
fn there_is_no_turn_at_a_held_key_that_a_rival_takes_in_the_same_block() {
    let mut log = Log::default();
    let late = proved(&log, 1, &format!("{} held/1:=a", Read::TURN));
    log.submit(proved(&log, 2, "held/1:="));
    let block = log.decide(&[log.batch(&[late, proved(&log, 2, "held/1:=b")])]).block;
    log.push(block);
    assert_eq!(log.submit(proved(&log, 2, "held/1:=")), COMMITTED);
}

#[test]
fn there_is_a_turn_at_a_held_key_that_is_free_again_or_still_its_brokers() {
    for (before, broker, meanwhile) in [("held/1:=", 2, "held/1:="), ("held/1:=1", 1, "held/1:=2")] {
        let mut log = Log::default();
        log.submit(proved(&log, 1, before));
        let late = proved(&log, 1, &format!("{} held/1:=a", Read::TURN));
        assert_eq!(log.submit(proved(&log, broker, meanwhile)), COMMITTED);
        log.submit(late);
        assert_eq!(log.submit(proved(&log, broker, meanwhile)), WAITS);
        assert_eq!(log.submit(proved(&log, 1, &format!("{} held/1:=a", Read::TURN))), COMMITTED);
    }
}

/// Broker 0 has lost a read of `name`, which covers `dock/d/1`, and has asked for a turn.
fn with_a_reader_of(name: &str) -> Log {
    let mut log = Log::default();
    log.submit(log.sign(1, "dock/d/1=b"));
    wanting(&mut log, 0, &format!("{name} dock/quiet dock/total:=1"), 0);
    log
}

#[test]
fn a_reader_of_a_busy_key_or_folder_gets_a_turn_at_all_that_it_reads() {
    for (name, neighbour) in [("dock/d/1", COMMITTED), ("dock/d/", WAITS)] {
        let mut log = with_a_reader_of(name);
        assert_eq!(log.submit(log.sign(1, "dock/d/1:=b")), WAITS);
        assert_eq!(in_turn(&mut log, 1, "dock/quiet:=b"), WAITS);
        assert_eq!(log.submit(log.sign(1, "dock/d/2:=b")), neighbour);
        assert_eq!(log.submit(log.sign(1, "dock/d/below/1:=b")), COMMITTED);
        assert_eq!(in_turn(&mut log, 0, &format!("{name} dock/quiet dock/total:=1")), COMMITTED);
        assert_eq!(log.submit(log.sign(1, "dock/d/1:=b dock/quiet:=b dock/total:=b")), COMMITTED);
    }
}

#[test]
fn a_reader_may_write_in_the_folder_whose_turn_it_has() {
    let mut log = with_a_reader_of("dock/d/");
    assert_eq!(in_turn(&mut log, 0, "dock/d/ dock/d/2:=a"), COMMITTED);
    assert_eq!(log.submit(log.sign(1, "dock/d/1:=b")), COMMITTED);
}

#[test]
fn readers_together_hold_a_folder_up_for_only_a_third_of_the_blocks() {
    let (mut log, mut waits) = (with_a_reader_of("dock/d/"), 0);
    for block in 0..6 * TURN_BLOCKS {
        // One that has read before its turn was given does not end it.
        let ask = format!("{} dock/d/ dock/total:={block}", Read::TURN);
        let mut all =
            [0, 2, 3].map(|broker| log.draft(broker, &ask).read_at(block.saturating_sub(50)).sign()).to_vec();
        let key = format!("dock/d/new{block}");
        all.push(log.sign(1, &format!("{key}:=b")));
        let block = log.decide(&[log.batch(&all)]).block;
        log.push(block);
        waits += u64::from(log.get(&key).is_none());
    }
    assert_eq!(waits, 2 * TURN_BLOCKS);
}

#[test]
fn a_readers_turn_does_not_spoil_a_writers() {
    for name in ["dock/1", "dock/"] {
        let mut log = with_a_turn_of_broker_0();
        wanting(&mut log, 2, &format!("{name} dock/e/total:=1"), 0);
        assert_eq!(in_turn(&mut log, 0, "dock/1:=a"), COMMITTED);
    }
}

#[test]
#[should_panic(expected = "its turn was spoiled")]
fn a_rival_that_asks_for_turns_itself_does_not_spoil_a_readers() {
    let mut log = with_a_turn_of_broker_0();
    wanting(&mut log, 2, "dock/ dock/e/total:=1", 0);
    let total = log.sign(2, &format!("{} dock/ dock/e/total:=1", Read::TURN));
    in_turn(&mut log, 0, "dock/1:=a");
    assert_eq!(log.submit(total), COMMITTED, "its turn was spoiled");
}

#[test]
fn a_broker_does_not_follow_its_turn_as_a_reader_with_one_as_a_writer() {
    let mut log = with_a_reader_of("dock/d/");
    (0..TURN_BLOCKS).for_each(|_| _ = log.submit(log.sign(1, "dock/d/1:=b")));
    wanting(&mut log, 0, "dock/d/1:=a", 0);
    assert_eq!(log.submit(log.sign(1, "dock/d/1:=b")), COMMITTED);
    wanting(&mut log, 2, "dock/d/1:=c", 0);
    assert_eq!(log.submit(log.sign(1, "dock/d/1:=b")), WAITS);
}

#[test]
fn a_reader_gets_no_turn_at_what_only_a_rival_may_write_nor_if_it_writes_nothing() {
    let own = format!("@{}/d/", fixtures::broker(1, 1).name);
    let mut log = Log::default();
    let write = |log: &mut Log| log.submit(proved(log, 1, &format!("held/1:=b {own}1:=b dock/1:=b")));
    write(&mut log);
    wanting(&mut log, 0, &format!("{own} {own}1 held/ held/1 dock/e/total:=1"), 0);
    wanting(&mut log, 2, "dock/1", 0);
    assert_eq!(write(&mut log), COMMITTED);
}

#[test]
fn a_reader_gets_a_turn_at_a_held_key_that_has_been_released() {
    let mut log = Log::default();
    log.submit(proved(&log, 1, "held/1:=b"));
    log.submit(proved(&log, 1, "held/1:="));
    wanting(&mut log, 0, "held/1 dock/total:=1", 1);
    assert_eq!(log.submit(proved(&log, 1, "held/1:=b")), WAITS);
    assert_eq!(log.submit(proved(&log, 0, &format!("{} held/1:=a", Read::TURN))), COMMITTED);
    assert_eq!(log.submit(proved(&log, 0, "held/1:=")), COMMITTED);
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
