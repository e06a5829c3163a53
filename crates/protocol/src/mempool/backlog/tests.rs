use fixtures::{Draft, Log, secret};
use proofs::Height;
use proofs::registry::{Action, BrokerOp, GovernanceOp};

use super::super::account::Roots;
use super::*;
use crate::ledger::State;
use crate::runtime::ms;

fn heavy(log: &Log) -> SignedTransaction {
    log.sign(0, &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12))
}

fn account(log: &Log, transaction: &SignedTransaction) -> Account {
    Roots::default().account(&State::genesis(&log.genesis), transaction)
}

/// Whether the backlog takes it in `broker`'s share, whoever has signed it.
fn take(backlog: &mut Backlog, log: &Log, broker: Option<u32>, transaction: SignedTransaction) -> bool {
    let account = Account { broker: broker.map(BrokerId), ..account(log, &transaction) };
    backlog.push(Tick(ms(backlog.payloads)), account, transaction).is_some()
}

/// Whether the backlog takes it, in the share that it is due to take.
fn offer(backlog: &mut Backlog, log: &Log, transaction: SignedTransaction) -> bool {
    take(backlog, log, account(log, &transaction).broker.map(|broker| broker.0), transaction)
}

/// Whether the backlog takes an empty transaction that `signer` has signed.
fn prove(backlog: &mut Backlog, log: &Log, signer: &str) -> bool {
    offer(backlog, log, Draft { signer: secret(signer), ..log.draft(0, "") }.sign())
}

fn with_share(share: usize) -> Backlog {
    Backlog { rooms: [Room { share, throttled: None }; 3], batchers: 4, ..Backlog::default() }
}

/// What is sent for the next payload.
fn send(backlog: &mut Backlog) -> Vec<Pending> {
    backlog.renew();
    std::iter::from_fn(|| backlog.pop()).collect()
}

fn signed_by<'a>(all: &'a [Pending], name: &str) -> impl Iterator<Item = &'a Pending> {
    let key = secret(name).peer_key();
    all.iter().filter(move |each| each.transaction.signer() == key)
}

#[test]
fn heavy_transactions_win_a_broker_no_larger_share() {
    let (log, mut backlog) = (Log::default(), Backlog::default());
    assert!((0..3).all(|_| take(&mut backlog, &log, Some(0), heavy(&log))));
    assert!((0..500).all(|_| take(&mut backlog, &log, Some(1), log.sign(1, "dock/a=1"))));
    assert_eq!(backlog.queue.take(192 << 10).len(), 501);
}

#[test]
fn a_stranger_cannot_fill_blocks_with_denials() {
    let (log, mut backlog) = (Log::default(), with_share(BLOCK_WEIGHT_MAX));
    assert!(take(&mut backlog, &log, None, log.sign(0, "dock/a=1")));
    assert!(!take(&mut backlog, &log, None, heavy(&log)));
    assert!(take(&mut backlog, &log, Some(0), heavy(&log)));
    // The quota comes back with the next payload, and not as soon as the queue has been sent on.
    let mut flood = |_| {
        take(&mut backlog, &log, None, log.sign(0, "dock/a=1"));
        send(&mut backlog).len()
    };
    assert!((0..1000).map(&mut flood).sum::<usize>() < 200);
}

/// A backlog whose payloads have been cut short, and that broker 0 has filled with both kinds of transaction.
fn flooded(log: &Log) -> Backlog {
    let (mut backlog, steps) = (Backlog::default(), format!("@b0/a={}", "x".repeat(16_000)));
    while take(&mut backlog, log, Some(0), heavy(log)) {}
    while take(&mut backlog, log, Some(0), log.sign(0, &steps)) {}
    (0..3).for_each(|_| _ = backlog.count_payload(Room { share: 32 << 10, throttled: None }));
    backlog
}

#[test]
fn a_queue_that_one_broker_has_filled_still_takes_anothers_booking() {
    let log = Log::default();
    assert!([log.sign(1, "dock/a=1"), heavy(&log)].into_iter().all(|it| take(
        &mut flooded(&log),
        &log,
        Some(1),
        it
    )));
}

#[test]
fn a_queue_that_a_flood_has_slowed_neither_refuses_nor_holds_back_another_broker() {
    let log = Log::default();
    let mut backlog = flooded(&log);
    let full = backlog.queue.weight();
    assert!(take(&mut backlog, &log, Some(1), log.sign(1, "dock/a=1")));
    backlog.payloads += MISSES_MAX;
    assert!((0..500).all(|_| take(&mut backlog, &log, Some(1), log.sign(1, "dock/a=1"))));
    // The last eviction may have freed more than was needed, and the flood gets back no more than that.
    assert!((0..100).any(|_| !take(&mut backlog, &log, Some(0), log.sign(0, "dock/a=1"))));
    assert!(backlog.queue.weight() <= full);
    assert_eq!(backlog.beside_a_flood(), 501 * weight(&log.sign(1, "dock/a=1")));
}

#[test]
fn a_throttled_broker_has_only_its_quota_and_leaves_the_others_theirs() {
    let (log, mut backlog) = (Log::default(), Backlog::default());
    let room = Room { share: 64 << 10, throttled: Some((BrokerId(0), 8 << 10)) };
    (0..3).for_each(|_| _ = backlog.count_payload(room));
    while offer(&mut backlog, &log, log.sign(0, "dock/a=1")) {}
    assert_eq!(send(&mut backlog).len(), (8usize << 10).div_ceil(weight(&log.sign(0, "dock/a=1"))));
    // These come after the flood, and still go into the same payload.
    for _ in 0..200 {
        assert!(offer(&mut backlog, &log, log.sign(1, "dock/a=1")));
        assert_eq!(backlog.pop().unwrap().sender.1, Some(BrokerId(1)));
    }
}

#[test]
fn one_leader_in_three_cannot_throttle_a_broker_nor_free_one() {
    let mut backlog = Backlog::default();
    let mut throttled = |named: [Option<usize>; 3]| {
        let room = |quota: Option<usize>| Room { share: 0, throttled: quota.map(|it| (BrokerId(0), it)) };
        named.into_iter().for_each(|quota| _ = backlog.count_payload(room(quota)));
        backlog.throttled.map(|(_, quota)| quota)
    };
    assert_eq!(throttled([None, Some(0), None]), None);
    assert_eq!(throttled([Some(9000), Some(0), Some(9000)]), Some(9000));
    assert_eq!(throttled([Some(9000), Some(9000), None]), Some(9000));
}

#[test]
fn brokers_in_league_with_a_flood_do_not_lengthen_the_queue() {
    let log = Log::default();
    let mut backlog = flooded(&log);
    let flood = backlog.queue.weight();
    for broker in (0..4).cycle().take(60) {
        take(&mut backlog, &log, Some(broker), heavy(&log));
    }
    assert!(backlog.queue.weight() <= flood + weight(&heavy(&log)));
}

#[test]
fn many_small_brokers_cannot_queue_much_more_than_the_next_leaders_will_take() {
    let (log, mut backlog) = (Log::default(), with_share(16 << 10));
    let brokers = (0..100).cycle().take(3000);
    let taken = brokers.filter(|broker| take(&mut backlog, &log, Some(*broker), log.sign(0, "dock/a=1")));
    assert!((100..250).contains(&taken.count()));
}

#[test]
fn a_proof_of_freshness_or_a_heartbeat_waits_for_none_of_its_keys_bookings() {
    let log = Log::default();
    let mut backlog = flooded(&log);
    while prove(&mut backlog, &log, "anyone") {}
    assert!(["b0.0", "b0", "b1"].iter().all(|signer| prove(&mut backlog, &log, signer)));
    assert!(offer(&mut backlog, &log, log.act("b0.0", Action::Present(proofs::Epoch(1)))));
    let sent = send(&mut backlog);
    let first = sent.iter().filter(|each| each.sender.1.is_some()).take(4);
    assert_eq!(first.filter(|each| each.transaction.name_count() == 0).count(), 4);
}

#[test]
fn a_flood_of_proofs_of_freshness_wins_no_more_room_than_bookings_would() {
    let (log, mut backlog) = (Log::default(), with_share(32 << 10));
    while offer(&mut backlog, &log, log.sign(0, "dock/a=1")) {}
    let full = backlog.queue.weight();
    assert!(prove(&mut backlog, &log, "b0.0"));
    while prove(&mut backlog, &log, "b0.0") {}
    assert!(backlog.queue.weight() <= full && offer(&mut backlog, &log, log.sign(1, "dock/a=1")));
    assert_eq!(signed_by(&send(&mut backlog)[..2], "b1.0").count(), 1);
}

#[test]
fn a_key_that_floods_keeps_out_nothing_that_its_brokers_other_keys_sign() {
    let log = Log::new(fixtures::found(&[(1, 2); 4], fixtures::settings()));
    let cosign = Action::Cosign(Height(1), proofs::bls::BlsSignature::NONE);
    for flood in [cosign, Action::Present(proofs::Epoch(1))] {
        let mut backlog = with_share(64 << 10);
        while offer(&mut backlog, &log, log.act("b0.1", flood.clone())) {}
        backlog.payloads += QUEUED_PAYLOADS;
        assert!((0..20).all(|_| offer(&mut backlog, &log, log.sign(0, "dock/a=1"))));
        // That room has its end too, and then the root key's is still there.
        assert!((0..1000).any(|_| !offer(&mut backlog, &log, log.sign(0, "dock/a=1"))));
        assert!(offer(&mut backlog, &log, log.order(0, BrokerOp::Revoke(proofs::PeerId(1)))));
        assert!(!offer(&mut backlog, &log, log.act("b0.1", flood)));
        assert!(prove(&mut backlog, &log, "b0.0") && prove(&mut backlog, &log, "b0.1"));
        assert_eq!(backlog.pop().unwrap().transaction.signer(), secret("b0").peer_key());
    }
}

#[test]
fn two_keys_that_flood_keep_out_nothing_that_their_brokers_other_keys_sign() {
    let (log, mut backlog) =
        (Log::new(fixtures::found(&[(1, 3); 4], fixtures::settings())), with_share(64 << 10));
    let cosign = Action::Cosign(Height(1), proofs::bls::BlsSignature::NONE);
    while ["b0.1", "b0.2"].iter().all(|key| offer(&mut backlog, &log, log.act(key, cosign.clone()))) {}
    // No number of keys keeps out the order that ends this.
    assert!(offer(&mut backlog, &log, log.order(0, BrokerOp::Revoke(proofs::PeerId(1)))));
    assert!(offer(&mut backlog, &log, log.sign(0, "dock/a=1")), "the third key's booking is refused");
}

/// So many of a broker's keys, but not its first, queue all that they can of the heaviest that is light.
fn flood_by(backlog: &mut Backlog, log: &Log, broker: u32, keys: usize) {
    let steps = format!("@b0/a={0} @b0/b={0}", "x".repeat(16_000));
    for key in 1..=keys {
        let signer = || secret(&format!("b{broker}.{key}"));
        let flood = || Draft { signer: signer(), ..log.draft(0, &steps) }.sign();
        while take(backlog, log, Some(broker), flood()) {}
    }
}

#[test]
fn many_brokers_with_many_keys_neither_fill_a_batchers_memory_nor_keep_out_another_broker() {
    let (log, mut backlog) = (Log::default(), Backlog::default());
    (1..=10).for_each(|broker| flood_by(&mut backlog, &log, broker, 130));
    let weight = backlog.queue.weight();
    assert!(weight < QUEUE_WEIGHT + LIGHT_WEIGHT_MAX, "{} MiB are queued", weight >> 20);
    assert!((0..100).all(|_| take(&mut backlog, &log, Some(0), log.sign(0, "dock/a=1"))));
}

/// Whether a broker's first key can book, once so many of its others have flooded, and that has grown old.
fn books_beside_a_flood_by(keys: usize) -> bool {
    let (log, mut backlog) = (Log::default(), Backlog::default());
    flood_by(&mut backlog, &log, 0, keys);
    assert!(backlog.queue.weight() < 2 * QUEUE_WEIGHT + LIGHT_WEIGHT_MAX, "the queue has no bound");
    backlog.payloads += QUEUED_PAYLOADS;
    take(&mut backlog, &log, Some(0), log.sign(0, "dock/a=1"))
}

#[test]
fn dozens_of_keys_that_flood_leave_room_for_their_brokers_other_keys() {
    assert!([2, 5, 36].into_iter().all(books_beside_a_flood_by));
}

#[test]
fn hundreds_of_keys_that_flood_leave_room_for_their_brokers_other_keys() {
    assert!(books_beside_a_flood_by(200), "the last key's booking is refused");
}

#[test]
fn a_resolution_that_is_sent_again_and_again_keeps_out_neither_its_brokers_nor_another_resolution() {
    let log = Log::default();
    let stake = |broker| [GovernanceOp::Stake(BrokerId(broker), 2)];
    // The second has enough approvals, and is refused since there is no such broker.
    for (signers, broker) in [(&[0][..], 3), (&[0, 1, 2], 9)] {
        let mut backlog = with_share(64 << 10);
        while offer(&mut backlog, &log, log.resolve(signers, &stake(broker))) {}
        backlog.payloads += QUEUED_PAYLOADS;
        let other = log.resolve(&[0, 1, 2], &stake(0));
        assert!(offer(&mut backlog, &log, other.clone()));
        assert!(send(&mut backlog).iter().any(|each| each.transaction.id() == other.id()));
        assert!(backlog.queue.take(usize::MAX).iter().all(|each| each.sender.1.is_none()));
    }
}

#[test]
fn a_proof_of_freshness_that_goes_ahead_hides_neither_the_queues_age_nor_what_has_waited_too_long() {
    let (log, mut backlog) = (Log::default(), Backlog::default());
    let (old, room) = (log.sign(0, &format!("dock/a={}", "x".repeat(1000))), backlog.rooms[0]);
    assert!(offer(&mut backlog, &log, old.clone()));
    assert!((1..MISSES_MAX).all(|_| backlog.count_payload(room).is_empty()));
    assert!(prove(&mut backlog, &log, "b0.0") && offer(&mut backlog, &log, log.sign(1, "dock/b=1")));
    assert_eq!(backlog.oldest(), Some(Tick::default()));
    let expired = backlog.count_payload(room);
    assert_eq!(Vec::from_iter(expired.iter().map(|each| each.transaction.id())), [old.id()]);
    assert_eq!(send(&mut backlog).len(), 2);
}
