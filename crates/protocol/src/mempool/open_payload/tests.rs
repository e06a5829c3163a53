use std::collections::BTreeSet;
use std::sync::Arc;

use fixtures::Log;
use proofs::codec::{decode, encode};
use proofs::registry::BrokerOp;

use super::*;

fn bookings(log: &Log, broker: u32, count: usize) -> Vec<SignedTransaction> {
    (0..count).map(|_| log.sign(broker, "dock/a=1")).collect()
}

/// The fixtures' own state is of another build of this crate.
fn tip_of(log: &Log) -> Arc<State> {
    (1..=log.tip.id.height.0).fold(Arc::new(State::genesis(&log.genesis)), |state, height| {
        state.apply(log.genesis.pool(), &decode(&encode(&log.block(height).step)).unwrap()).unwrap().state
    })
}

/// Returns how many of a part's transactions are let in.
fn offer(
    draft: &mut OpenPayload,
    log: &Log,
    (batcher, number): (u16, u8),
    part: Vec<SignedTransaction>,
    cap: usize,
) -> usize {
    let tip = tip_of(log);
    let is_new = draft.open_part(MemberId(batcher), number);
    let mut admits = draft.admitter(log.genesis.pool(), MemberId(batcher), cap);
    let admitted = Vec::from_iter(part.into_iter().filter(move |each| is_new && admits(weight(each))));
    for (index, each) in admitted.iter().enumerate() {
        draft.add((MemberId(batcher), number, index), Candidate::new(&tip, each.clone()));
    }
    admitted.len()
}

/// What each batcher is told, and the payload.
fn seal(
    mut draft: OpenPayload,
    log: &Log,
    [payload, one_broker]: [usize; 2],
    lot: u64,
) -> (Vec<Taken>, Vec<SignedTransaction>) {
    let told = draft.seal(log.genesis.pool(), Round(1), Limits { payload, one_broker }, 0, lot);
    (told.into_iter().map(|(_, taken)| taken).collect(), draft.into_transactions())
}

fn taken(told: &Taken, part: usize) -> usize {
    told.parts[part].iter().filter(|is_taken| **is_taken).count()
}

#[test]
fn a_share_is_what_the_modest_leave_divided_among_the_rest_by_stake() {
    let share_beside = |wanted: &[usize]| share(1, wanted.iter().map(|wanted| (*wanted, 1)), 100);
    assert_eq!([&[][..], &[10], &[10, 500], &[60; 3]].map(share_beside), [100, 90, 45, 25]);
    assert_eq!(share(30, [(500, 1); 20].into_iter(), 100), 60);
}

#[test]
fn a_flood_from_one_batcher_costs_the_leader_one_cap_and_crowds_out_no_other() {
    let (log, mut draft) = (Log::default(), OpenPayload::default());
    let cap = 100 * weight(&log.sign(0, "dock/a=1"));
    let mut offer =
        |at, number, count| offer(&mut draft, &log, (at, number), bookings(&log, at.into(), count), cap);
    assert_eq!([offer(0, 0, 1000), offer(0, 1, 1000), offer(1, 0, 30), offer(1, 0, 30)], [100, 0, 30, 0]);
    let (told, payload) = seal(draft, &log, [cap; 2], 0);
    assert_eq!([taken(&told[0], 0), taken(&told[1], 0), payload.len()], [70, 30, 100]);
}

#[test]
fn a_broker_that_floods_every_batcher_has_one_share_and_its_batchers_are_told_to_throttle_it() {
    let (log, mut draft) = (Log::default(), OpenPayload::default());
    let each = weight(&log.sign(0, "dock/a=1"));
    for batcher in 0..4 {
        offer(&mut draft, &log, (batcher, 0), bookings(&log, 0, 100), BLOCK_WEIGHT_MAX);
        offer(&mut draft, &log, (batcher, 1), bookings(&log, 1, 10), BLOCK_WEIGHT_MAX);
    }
    offer(
        &mut draft,
        &log,
        (0, 2),
        vec![log.order(0, BrokerOp::Revoke(proofs::PeerId(0)))],
        BLOCK_WEIGHT_MAX,
    );
    let (told, payload) = seal(draft, &log, [BLOCK_WEIGHT_MAX, 20 * each], 0);
    assert!(
        told.iter()
            .all(|told| taken(told, 1) == 10 && told.throttled == Some((BrokerId(0), 10 * each as u32)))
    );
    assert_eq!((taken(&told[0], 2), payload.len()), (1, 81));
}

#[test]
fn what_a_leader_had_no_time_to_check_comes_out_of_a_floods_share_and_no_equal_brokers() {
    let log = Log::new(fixtures::found(&[(1, 1); 8], fixtures::settings()));
    let each = weight(&log.sign(0, "dock/a=1"));
    let first_broker = |count, unchecked| {
        let mut draft = OpenPayload::default();
        for broker in 0..8 {
            let part = bookings(&log, broker.into(), if broker == 0 { count } else { 10 });
            offer(&mut draft, &log, (0, broker), part, BLOCK_WEIGHT_MAX);
        }
        let limits = Limits { payload: BLOCK_WEIGHT_MAX, one_broker: each };
        let (_, told) = draft.seal(log.genesis.pool(), Round(1), limits, unchecked * each, 0).remove(0);
        (taken(&told, 0), told.throttled.is_some())
    };
    assert_eq!([0, 30, 500].map(|left| first_broker(100, left)), [(70, true), (40, true), (20, true)]);
    assert_eq!(first_broker(15, 500), (15, false));
}

#[test]
fn copies_and_replays_spend_nothing_of_a_brokers_share() {
    let (mut log, mut draft) = (Log::default(), OpenPayload::default());
    let (old, new) = (bookings(&log, 0, 3), bookings(&log, 0, 3));
    old.iter().for_each(|each| _ = log.submit(each.clone()));
    for (batcher, part) in (0..).zip([&old, &new, &new]) {
        offer(&mut draft, &log, (batcher, 0), part.clone(), BLOCK_WEIGHT_MAX);
    }
    let (told, payload) = seal(draft, &log, [3 * weight(&new[0]); 2], 0);
    assert!(payload.iter().map(|each| each.id()).eq(new.iter().map(|each| each.id())));
    assert_eq!([taken(&told[1], 0), taken(&told[2], 0)], [3, 3]);
}

#[test]
fn heavy_transactions_take_turns_in_a_full_payload_and_take_nothing_from_light_ones() {
    let (log, mut winners) = (Log::default(), BTreeSet::new());
    for lot in 0..12 {
        let mut draft = OpenPayload::default();
        for broker in 0..3 {
            let heavy = log.sign(broker.into(), &format!("@b0/a={} ", "x".repeat(16_000)).repeat(12));
            offer(&mut draft, &log, (broker, 0), vec![heavy], BLOCK_WEIGHT_MAX);
            offer(&mut draft, &log, (broker, 1), bookings(&log, broker.into(), 50), BLOCK_WEIGHT_MAX);
        }
        let (told, _) = seal(draft, &log, [90 * weight(&log.sign(0, "dock/a=1")); 2], lot);
        assert!(told[..3].iter().all(|told| taken(told, 1) == 30));
        let taken = Vec::from_iter((0..3).filter(|broker| taken(&told[*broker], 0) == 1));
        assert_eq!(taken.len(), 1);
        winners.extend(taken);
    }
    assert_eq!(winners.len(), 3);
}

#[test]
fn a_payload_is_filled_though_no_share_has_room_for_a_transaction() {
    let (log, mut draft) = (Log::default(), OpenPayload::default());
    let cap = 5 * weight(&log.sign(0, "dock/a=1")) / 2;
    for batcher in 0..4 {
        assert_eq!(offer(&mut draft, &log, (batcher, 0), bookings(&log, batcher.into(), 1), cap), 1);
    }
    assert_eq!(seal(draft, &log, [cap; 2], 0).1.len(), 2);
}

#[test]
fn copies_of_what_an_earlier_payload_has_are_not_taken_and_use_no_room() {
    let (log, mut draft) = (Log::default(), OpenPayload::default());
    let all = bookings(&log, 0, 6);
    let ids = Vec::from_iter(all.iter().map(|each| each.id()));
    offer(&mut draft, &log, (0, 0), all.clone(), BLOCK_WEIGHT_MAX);
    draft.leave_out_copies(&tip_of(&log), ids[..3].iter().copied());
    let (told, payload) = seal(draft, &log, [3 * weight(&all[0]); 2], 0);
    assert_eq!(told[0].parts[0][..], [false, false, false, true, true, true]);
    assert_eq!(Vec::from_iter(payload.iter().map(|each| each.id())), ids[3..]);
}

/// No one may write in a namespace that was never declared, so no broker pays for these.
#[test]
#[should_panic(expected = "seats must trim")]
fn a_leader_seals_no_more_forbidden_writes_than_seats_keep() {
    let (mut log, mut draft) = (Log::default(), OpenPayload::default());
    let steps = format!("nowhere/a={}", "x".repeat(1000));
    let flood = Vec::from_iter((0..600).map(|_| log.sign(0, &steps)));
    offer(&mut draft, &log, (0, 0), flood, BLOCK_WEIGHT_MAX);
    let (_, payload) = seal(draft, &log, [BLOCK_WEIGHT_MAX; 2], 0);
    let kept = log.add(&payload).into_iter().flatten().count();
    assert!(kept == payload.len(), "seats must trim {} transactions to {kept}", payload.len());
}

/// Transactions of 16 KB, so that 32 or so make an instalment.
fn padded(log: &Log, broker: u32, count: usize) -> Vec<SignedTransaction> {
    (0..count).map(|_| log.sign(broker, &format!("dock/a={}", "x".repeat(16_000)))).collect()
}

fn cut_all(draft: &mut OpenPayload, log: &Log, limits: Limits) -> Vec<SignedTransaction> {
    std::iter::from_fn(|| draft.has_instalment(log.genesis.pool(), limits).then(|| draft.take_instalment()))
        .flatten()
        .collect()
}

#[test]
fn instalments_leave_half_of_a_payload_for_brokers_that_come_late_and_repeat_nothing() {
    let (log, mut draft, cap) = (Log::default(), OpenPayload::default(), 4 * INSTALMENT_WEIGHT);
    for broker in 0..2 {
        offer(&mut draft, &log, (broker, 0), padded(&log, broker.into(), 60), BLOCK_WEIGHT_MAX);
    }
    let sent = cut_all(&mut draft, &log, Limits { payload: cap, one_broker: cap });
    assert_eq!(draft.instalments, 2);
    offer(&mut draft, &log, (2, 0), padded(&log, 2, 20), BLOCK_WEIGHT_MAX);
    let (told, rest) = seal(draft, &log, [cap; 2], 0);
    let all = [sent, rest].concat();
    assert!((cap * 9 / 10..=cap).contains(&all.iter().map(|each| weight(each)).sum()));
    assert_eq!(BTreeSet::from_iter(all.iter().map(|each| each.id())).len(), all.len());
    assert_eq!([taken(&told[0], 0) + taken(&told[1], 0), taken(&told[2], 0)], [all.len() - 20, 20]);
}

#[test]
fn a_broker_gets_no_more_of_a_payload_by_coming_early() {
    let limits = Limits { payload: BLOCK_WEIGHT_MAX, one_broker: INSTALMENT_WEIGHT * 5 / 4 };
    let (log, mut draft, mut sent) = (Log::default(), OpenPayload::default(), Vec::new());
    draft.open_part(MemberId(1), 0);
    for part in 0..4 {
        offer(&mut draft, &log, (0, part), padded(&log, 0, 35), BLOCK_WEIGHT_MAX);
        sent.extend(cut_all(&mut draft, &log, limits));
    }
    assert_eq!(draft.instalments, 1);
    let (_, rest) = seal(draft, &log, [limits.payload, limits.one_broker], 0);
    assert!([sent, rest].concat().iter().map(|each| weight(each)).sum::<usize>() <= limits.one_broker);
}

#[test]
fn a_batcher_that_sends_first_has_no_more_cut_into_instalments_than_its_stakes_share() {
    let (log, mut draft, cap) = (Log::default(), OpenPayload::default(), 4 * INSTALMENT_WEIGHT);
    let limits = Limits { payload: cap, one_broker: cap };
    for broker in 0..2 {
        offer(&mut draft, &log, (0, broker), padded(&log, broker.into(), 60), BLOCK_WEIGHT_MAX);
    }
    assert!(cut_all(&mut draft, &log, limits).is_empty());
    offer(&mut draft, &log, (1, 0), padded(&log, 2, 1), cap);
    cut_all(&mut draft, &log, limits);
    assert_eq!(draft.instalments, 1);
}

#[test]
fn instalments_and_the_heaviest_transaction_do_not_together_shut_bookings_out() {
    let (log, limits) = (Log::default(), [BLOCK_WEIGHT_MAX; 2]);
    for comes_first in [true, false] {
        let (mut draft, huge) = (OpenPayload::default(), log.sign(3, "dock/huge=1"));
        let add_huge = |draft: &mut OpenPayload| {
            draft.taken.insert(huge.id(), Some(huge.clone()));
            draft.heavy.entry(Some(BrokerId(3))).or_default().push((huge.id(), BLOCK_WEIGHT_MAX * 11 / 20));
        };
        comes_first.then(|| add_huge(&mut draft));
        for broker in 0..3 {
            offer(&mut draft, &log, (broker, 0), padded(&log, broker.into(), 90), BLOCK_WEIGHT_MAX);
        }
        cut_all(&mut draft, &log, Limits { payload: limits[0], one_broker: limits[1] });
        assert_eq!(draft.instalments, if comes_first { 0 } else { 8 });
        (!comes_first).then(|| add_huge(&mut draft));
        offer(&mut draft, &log, (3, 0), bookings(&log, 3, 10), BLOCK_WEIGHT_MAX);
        let has_huge = |draft: &OpenPayload| draft.taken.contains_key(&huge.id());
        let told = draft.seal(
            log.genesis.pool(),
            Round(1),
            Limits { payload: limits[0], one_broker: limits[1] },
            0,
            0,
        );
        assert_eq!((taken(&told[3].1, 0), has_huge(&draft)), (10, comes_first));
    }
}
