//! Outages that outlast the bounds on an answer, on a link and on what a member holds. The log must resume after each.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use client::Booked;
use futures::future::select;
use proofs::certificate::VoteKind;
use proofs::codec::List;
use proofs::outcome::{Outcome, Outcomes, Verdict};
use proofs::transaction::{Basis, Offer, Part, TransactionId, Write};
use proofs::{Hash, Height, PeerKey, Shards};
use protocol::wire::{Message, SeatMessage, Submission};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{PATIENCE, book, calm, kill, play, reach, seconds, start, with_liar, within};
use crate::brokers::Office;
use crate::event::Event;
use crate::network::MachineId;
use crate::plan::text;
use crate::world::{Sim, World};
use crate::{Character, Limits, Load, Plan};

/// The faults are over, and honest peers with a quorum are running and in touch.
async fn expect_the_log_to_move(sim: &Sim) {
    expect_the_log_to_move_within(sim, 1800).await;
}

async fn expect_the_log_to_move_within(sim: &Sim, limit: u64) {
    let (height, skipped) =
        sim.with(|world| (world.outside.oracle.saved, world.outside.oracle.skipped_rounds()));
    let has_moved = within(sim, limit, |world| world.outside.oracle.saved > height).await;
    let more = sim.oracle().skipped_rounds() - skipped;
    assert!(has_moved, "the log is still at height {height} after {limit} s, and {more} more skipped rounds");
    let next = sim.oracle().saved.plus(10);
    let have_followed = |world: &mut World| {
        let honest = world.hosts.iter().filter(|host| !host.is_faulty);
        honest.filter_map(|host| host.status()).all(|(status, _)| status.tip.height >= next)
    };
    assert!(
        within(sim, 120, have_followed).await,
        "the log moved, but not every peer has reached height {next}"
    );
}

/// Has the third broker write 170,000 keys of its own a second, or as many of them as leaders take.
fn keep_very_busy(sim: &Sim) -> JoinSet<()> {
    let (sim, mut task) = (sim.clone(), JoinSet::new());
    task.spawn_local(async move {
        let (secret, federation) = (sim.plan.writer(2), sim.with(|world| world.outside.genesis.id()));
        for number in 0u128.. {
            let key = |nth| text(format!("@b2/{}-{nth}/0", number % 200));
            let writes =
                List::first_of((0..).map(|nth| Write { key: key(nth), value: None, basis: Basis::Unread }));
            let (common, (choices, holders)) = (Part { writes, ..Part::default() }, Default::default());
            let (nonce, known) = (number.to_le_bytes(), sim.oracle().saved);
            let offer =
                Offer { nonce, read_height: known, common, choices, holders, action: None, claims: None };
            let transaction = offer.sign(federation, &secret).unwrap().transaction().clone();
            let transactions = List::first_of([Submission { transaction, insist: false }]);
            sim.with(|World { hosts, outside, .. }| {
                let (from, to) = ((hosts.len() + 2, secret.peer_key()), hosts[1 + number as usize % 3].key);
                outside.send(from, &[to], &Message::Submit { known, transactions });
            });
            sleep(Duration::from_millis(6)).await;
        }
    });
    task
}

/// No one lies. The first peer is down for so many heavy `blocks`, and comes back with a link of `mbit_s` as another
/// goes down. The other links are of 1 Gbit/s, and all hold 16 MiB like real ones.
fn come_back_to_heavy_blocks(blocks: u64, mbit_s: u64, has_flow_control: bool, limit: u64) {
    let limits = Limits { machines: 4, machine_cores: 16, sites: 1, scale: 1, ..Load::default().limits };
    let mut plan = Plan { limits: Some(limits), latency_ms: 1, ..calm(4) };
    (plan.settings.shards, plan.settings.fold_period) = (Shards::new(64).unwrap(), 32);
    plan.settings.keepers_per_shard = 2;
    play(plan, async |sim| {
        reach(sim, 5).await;
        let busy = keep_very_busy(sim);
        reach(sim, 10).await;
        kill(sim, 0);
        reach(sim, 10 + blocks).await;
        drop(busy);
        kill(sim, 3);
        seconds(1).await;
        sim.with(|world| world.outside.machines.as_mut().unwrap().throttle(0, mbit_s));
        if has_flow_control {
            sim.with(|world| world.outside.machines.as_mut().unwrap().hold_senders_back(0));
        }
        start(sim, 0);
        expect_the_log_to_move_within(sim, limit).await;
    });
}

#[test]
fn the_log_resumes_when_a_peer_comes_back_to_more_deltas_than_a_link_holds() {
    come_back_to_heavy_blocks(40, 1000, false, 300);
}

/// The snapshot has 18 parts, and each takes four seconds when it has the link to itself.
#[test]
fn the_log_resumes_when_a_peer_on_a_slow_link_comes_back_to_a_large_snapshot() {
    come_back_to_heavy_blocks(55, 5, true, 150);
}

/// Every repeat leaves its sender at once, and so is carried by the slow link.
#[test]
fn the_log_resumes_when_that_peers_repeats_all_queue_in_the_network() {
    come_back_to_heavy_blocks(55, 5, false, 1800);
}

/// No one lies. Two clocks are a minute slow, and their operators put them right and restart, one after the other.
#[test]
fn the_log_resumes_when_wrong_clocks_are_put_right_after_300_skipped_rounds() {
    play(calm(4), async |sim| {
        reach(sim, 5).await;
        sim.with(|world| world.hosts[2..].iter_mut().for_each(|host| host.jump_ms = -60_000));
        assert!(within(sim, 3600, |world| world.outside.oracle.skipped_rounds() >= 300).await);
        for place in [2, 3] {
            kill(sim, place);
            seconds(60).await;
            sim.with(|world| world.hosts[place].jump_ms = 0);
            start(sim, place);
            seconds(10).await;
        }
        expect_the_log_to_move(sim).await;
    });
}

fn present_round(world: &mut World) -> u64 {
    world.hosts[1].status().and_then(|(status, _)| status.seat.round).unwrap().0.into()
}

fn uncertified_blocks(world: &mut World) -> u64 {
    present_round(world) - world.outside.oracle.skipped_rounds() - world.outside.oracle.saved.0
}

/// Has the liars send only those of their votes that `is_sent`.
fn filter_votes(sim: &Sim, is_sent: fn(VoteKind) -> bool) {
    let plan = sim.plan.clone();
    let tap = move |from: MachineId, _: &[PeerKey], message: &Message| match message {
        Message::Seat(SeatMessage::Vote { vote, .. })
            if plan.peers[from].is_faulty && !is_sent(vote.statement.vote_kind) =>
        {
            Some(Vec::new())
        }
        _ => None,
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}

/// While an honest peer is down, a liar votes to notarize and never to certify. Then the three honest peers are all up.
#[test]
fn the_log_resumes_when_a_peer_comes_back_to_140_blocks_that_are_only_notarized() {
    play(with_liar(4, 3), async |sim| {
        reach(sim, 5).await;
        kill(sim, 0);
        filter_votes(sim, |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)));
        assert!(within(sim, 3600, |world| uncertified_blocks(world) > 140).await);
        filter_votes(sim, |vote_kind| vote_kind == VoteKind::Skip);
        let skipped = sim.oracle().skipped_rounds();
        assert!(within(sim, 600, |world| world.outside.oracle.skipped_rounds() > skipped + 6).await);
        kill(sim, 3);
        start(sim, 0);
        expect_the_log_to_move(sim).await;
    });
}

/// By the time that the booking's block is certified, no seat has its rows, and so no keeper is fed them.
#[test]
fn a_booking_early_in_a_long_chain_that_is_only_notarized_can_be_read_once_that_is_saved() {
    play(with_liar(4, 3), async |sim| {
        let (first, slot) = (Office::open(sim, 0, Rc::default(), PATIENCE), text("dock/door-1/0800"));
        assert_eq!(book(&first, &text("dock/door-2/0800")).await, Ok(Booked::Choice(0)));
        kill(sim, 0);
        filter_votes(sim, |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)));
        assert!(book(&first, &slot).await.is_err());
        drop(first);
        assert!(within(sim, 3600, |world| uncertified_blocks(world) > 140).await);
        kill(sim, 3);
        start(sim, 0);
        expect_the_log_to_move(sim).await;
        let second = Office::open(sim, 1, Rc::default(), PATIENCE);
        let read = second.client.get(std::slice::from_ref(&slot), Height(0)).await;
        assert_eq!(read.map(|read| read.rows[0].row().is_some()), Ok(true));
        assert_eq!(book(&second, &slot).await, Ok(Booked::Taken));
    });
}

/// While an honest peer is down, a liar votes only to skip. Then the three honest peers are all up.
#[test]
fn the_log_resumes_when_a_peer_comes_back_to_300_skipped_rounds() {
    play(with_liar(4, 3), async |sim| {
        reach(sim, 5).await;
        kill(sim, 0);
        filter_votes(sim, |vote_kind| vote_kind == VoteKind::Skip);
        assert!(within(sim, 3600, |world| world.outside.oracle.skipped_rounds() >= 300).await);
        kill(sim, 3);
        start(sim, 0);
        expect_the_log_to_move(sim).await;
    });
}

/// As above, but only a member that is seldom in a committee gives the certificates that the sleeper has missed.
#[test]
fn a_certificate_is_fetched_from_its_one_holder_though_that_is_not_in_the_present_committee() {
    const HOLDER: MachineId = 4;
    let mut plan = with_liar(5, 3);
    plan.stakes[HOLDER] = 12;
    play(plan, async |sim| {
        reach(sim, 5).await;
        kill(sim, 0);
        filter_votes(sim, |vote_kind| vote_kind == VoteKind::Skip);
        let seat = |world: &mut World| world.hosts[HOLDER].status().unwrap().0.seat;
        let is_due =
            |world: &mut World| world.outside.oracle.skipped_rounds() >= 30 && !seat(world).is_on_duty;
        assert!(within(sim, 3600, is_due).await);
        let old = sim.with(seat).round.unwrap().minus(15);
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| match message {
            Message::Seat(SeatMessage::Certificates(all)) if from != HOLDER => {
                let late = List::first_of(all.iter().copied().filter(|each| each.statement.round > old));
                Some(vec![(to.to_vec(), SeatMessage::Certificates(late).into())])
            }
            _ => None,
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        kill(sim, 3);
        start(sim, 0);
        expect_the_log_to_move(sim).await;
    });
}

/// As with 140 blocks, but they are several times what a member holds, and the liar stays to offer false deltas for
/// all of them, as fast as the others give the true ones.
fn come_back_to_600_blocks_and_false_deltas(limit: u64) {
    play(with_liar(4, 3), async |sim| {
        reach(sim, 5).await;
        kill(sim, 0);
        filter_votes(sim, |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)));
        assert!(within(sim, 3600, |world| uncertified_blocks(world) > 600).await);
        filter_votes(sim, |vote_kind| vote_kind == VoteKind::Skip);
        let skipped = sim.oracle().skipped_rounds();
        assert!(within(sim, 600, |world| world.outside.oracle.skipped_rounds() > skipped + 6).await);
        let (sleeper, deltas) = (sim.with(|world| world.hosts[0].key), Rc::<RefCell<Vec<_>>>::default());
        let seen = deltas.clone();
        let tap = move |from: MachineId, _: &[PeerKey], message: &Message| {
            if let Message::Seat(SeatMessage::StateDelta(step)) = message {
                seen.borrow_mut().push(step.clone());
            }
            (from == 3).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        start(sim, 0);
        let falsify = async {
            loop {
                sleep(Duration::from_millis(100)).await;
                for step in deltas.take() {
                    // This is the true delta of no block, since it has an outcome too many.
                    let (mut step, id) = (Arc::unwrap_or_clone(step), TransactionId(Hash::ZERO));
                    step.changes.outcomes =
                        Outcomes::new(vec![Outcome { id, index: 0, verdict: Verdict::Full }]);
                    let message = Rc::new(Message::from(SeatMessage::StateDelta(step.into())));
                    sim.with(|World { hosts, outside, .. }| {
                        outside.after(
                            1,
                            0,
                            Event::Arrives { from: (3, hosts[3].key), key: sleeper, message, since_ms: None },
                        )
                    });
                }
            }
        };
        select(Box::pin(expect_the_log_to_move_within(sim, limit)), Box::pin(falsify)).await;
    });
}

#[test]
fn the_log_resumes_after_600_notarized_blocks_though_a_liar_offers_false_deltas_for_all() {
    come_back_to_600_blocks_and_false_deltas(600);
}

/// It takes longer if each hole among the deltas that are held costs a question, or if answered ones add to the wait.
#[test]
fn a_peer_fetches_600_notarized_blocks_within_two_minutes() {
    come_back_to_600_blocks_and_false_deltas(120);
}

/// The same two outages, one after the other, where each broker has four peers that take turns in its seats. So most
/// are off duty in any round, and are sent only some of its certificates.
#[test]
fn the_log_resumes_when_a_brokers_peers_come_back_to_both_and_seats_change_hands() {
    let character =
        |peer: usize| Character { broker: peer % 4, is_faulty: peer % 4 == 3, ..Character::default() };
    play(Plan { peers: (0..16).map(character).collect(), ..calm(4) }, async |sim| {
        let peers_of = |broker: MachineId| (broker..16).step_by(4);
        reach(sim, 5).await;
        peers_of(0).for_each(|place| kill(sim, place));
        filter_votes(sim, |vote_kind| !matches!(vote_kind, VoteKind::Certify(_)));
        assert!(within(sim, 3600, |world| uncertified_blocks(world) > 140).await);
        filter_votes(sim, |vote_kind| vote_kind == VoteKind::Skip);
        let skipped = sim.oracle().skipped_rounds();
        assert!(within(sim, 7200, |world| world.outside.oracle.skipped_rounds() > skipped + 270).await);
        peers_of(3).for_each(|place| kill(sim, place));
        peers_of(0).for_each(|place| start(sim, place));
        expect_the_log_to_move(sim).await;
    });
}
