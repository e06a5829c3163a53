//! A read index proves only the block of the round before its own, and only to a client that was no further.

use fixtures::{Log, found_on, settings, voting};
use proofs::bls::BlsSignature;
use proofs::certificate::{Statement, VoteKind};
use proofs::fresh::NoncePath;
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::seats::{SEATS, Seats};
use proofs::{CertifiedHeader, Hash, Height, Protocol, Round, Time};

const NONCE: Hash = Hash([7; 32]);

fn log_on(protocol: Protocol) -> Log {
    let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
    log.idle(2 * settings().epoch_blocks);
    log
}

/// What the seats of the round after `height`'s would sign.
fn after(log: &Log, height: u64) -> Unvoted {
    let header = log.certified(height);
    Unvoted { epoch: header.epoch, round: header.round.next(), date: header.time, root: NONCE }
}

/// The signatures of `digest` by the first `seats` of the statement's round, in the pool of `height`.
fn signed(log: &Log, height: u64, (statement, digest): (Unvoted, Hash), seats: usize) -> ReadIndex {
    let pool = log.pool(height);
    let signers = pool.committee(statement.round).holders_of(0..seats);
    let signatures = signers.into_iter().map(|id| voting(&pool.member(id).name).sign(&digest));
    ReadIndex {
        statement,
        seats: Seats::from_iter(0..seats),
        signature: BlsSignature::aggregate(signatures).unwrap(),
    }
}

fn index(log: &Log, height: u64, statement: Unvoted) -> ReadIndex {
    signed(log, height, (statement, statement.digest(log.genesis.id())), SEATS)
}

fn verdict(log: &Log, header: CertifiedHeader, index: ReadIndex, known: u64) -> Result<Time, &'static str> {
    let pool = log.pool(header.height.0);
    let fresh = NoncePath::default().verify_indexed((NONCE, Height(known)), header, (&index, pool));
    fresh.map(|fresh| fresh.date()).map_err(|bad| bad.0)
}

#[track_caller]
fn assert_refused(verdict: Result<Time, &str>, words: &str) {
    assert!(verdict.is_err_and(|why| why.contains(words)), "{verdict:?}");
}

#[test]
fn an_index_proves_the_block_of_the_round_before_and_no_other() {
    let log = log_on(Protocol::NEWEST);
    let true_index = index(&log, 2, after(&log, 2));
    assert_eq!(verdict(&log, log.certified(2), true_index, 2), Ok(log.certified(2).time));
    for other in [1, 3, 2 + settings().epoch_blocks] {
        assert_refused(verdict(&log, log.certified(other), true_index, 0), "not of the round after");
    }
    let old_block_with_new_votes = log.sealed_by(1, 2).verify(log.pool(1)).unwrap();
    assert_refused(verdict(&log, old_block_with_new_votes, true_index, 0), "not of the round after");
}

#[test]
fn the_keys_of_a_pool_that_the_client_has_left_behind_prove_nothing() {
    let log = log_on(Protocol::NEWEST);
    assert_refused(verdict(&log, log.certified(2), index(&log, 2, after(&log, 2)), 3), "is older");
}

#[test]
fn no_index_follows_an_epochs_last_block() {
    let (log, last) = (log_on(Protocol::NEWEST), settings().epoch_blocks);
    assert_refused(verdict(&log, log.certified(last), index(&log, last, after(&log, last)), 0), "last block");
}

#[test]
fn an_index_has_its_own_date_which_is_near_its_blocks() {
    let log = log_on(Protocol::NEWEST);
    let dated = |ms: u64| {
        let statement = Unvoted { date: Time(log.certified(2).time.0 + ms), ..after(&log, 2) };
        verdict(&log, log.certified(2), index(&log, 2, statement), 0).map(|date| Time(date.0 - ms))
    };
    assert_eq!(dated(2000), Ok(log.certified(2).time));
    assert_refused(dated(2001), "long after");
}

#[test]
fn an_index_proves_a_block_that_a_fast_clock_has_dated() {
    let log = log_on(Protocol::NEWEST);
    let time = log.certified(2).time;
    let statement = Unvoted { date: Time(time.0 - 9000), ..after(&log, 2) };
    assert_eq!(verdict(&log, log.certified(2), index(&log, 2, statement), 0), Ok(time));
}

#[test]
fn an_index_needs_a_quorums_signatures_of_this_nonce_and_no_vote_will_do() {
    let log = log_on(Protocol::NEWEST);
    let (statement, judge) = (after(&log, 2), |index| verdict(&log, log.certified(2), index, 0));
    let digest = statement.digest(log.genesis.id());
    assert!(judge(signed(&log, 2, (statement, digest), 134)).is_ok());
    assert_refused(judge(signed(&log, 2, (statement, digest), 133)), "fewer than 134");
    let other_nonce = index(&log, 2, Unvoted { root: Hash::ZERO, ..statement });
    assert_refused(judge(other_nonce), "does not commit");
    assert_refused(judge(ReadIndex { statement, ..other_nonce }), "did not sign");
    let other_round = index(&log, 2, Unvoted { round: Round(9), ..statement });
    assert_refused(judge(ReadIndex { statement, ..other_round }), "did not sign");
    let skip = Statement { epoch: statement.epoch, round: statement.round, vote_kind: VoteKind::Skip };
    assert_refused(judge(signed(&log, 2, (statement, skip.digest(log.genesis.id())), SEATS)), "did not sign");
}

#[test]
fn checking_ahead_remembers_nothing_of_a_false_pair() {
    let log = log_on(Protocol::NEWEST);
    let forged = ReadIndex { signature: log.sealed(2).votes.signature, ..index(&log, 2, after(&log, 2)) };
    forged.check_ahead(&log.sealed(2), log.pool(2));
    assert_refused(verdict(&log, log.certified(2), forged, 0), "did not sign");
}

#[test]
fn a_log_of_version_3_has_no_index() {
    let log = log_on(Protocol::V3);
    assert_refused(verdict(&log, log.certified(2), index(&log, 2, after(&log, 2)), 0), "no read index");
}
