//! Folds amid trouble, such as a leader whose different payloads all make one block with a false fold in it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::Booked;
use proofs::codec::{List, decode, encode};
use proofs::fold::FoldResult;
use proofs::{Height, Key, PeerKey};
use protocol::dissemination::ShreddedPayload;
use protocol::keeper::{Change, Disk, Save};
use protocol::ledger::{FoldCertificate, Payload};
use protocol::wire::{Message, SeatMessage};
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::{PATIENCE, book, calm, kill, play, propose, reach, seconds, start, with_liar, within};
use crate::brokers::Office;
use crate::network::MachineId;
use crate::plan::text;
use crate::world::Sim;

/// Has the third broker book a new slot five times a second, until the result is dropped.
fn keep_busy(sim: &Sim) -> JoinSet<()> {
    let (office, mut task) = (Rc::new(Office::open(sim, 2, Rc::default(), PATIENCE)), JoinSet::new());
    task.spawn_local(async move {
        let mut bookings = JoinSet::new();
        for number in 0..10_000 {
            let office = office.clone();
            bookings
                .spawn_local(async move { _ = book(&office, &text(format!("dock/busy-{number}/0"))).await });
            sleep(Duration::from_millis(200)).await;
        }
    });
    task
}

/// A leader that sends each seat a payload of its own, with an unsigned fold in the slice that the seat leaves to
/// the others. The other places hold a true certificate that is spent, so every payload makes the same block.
#[derive(Default)]
struct FalseFolder {
    /// The true certificates that carriers have given it.
    given: Vec<FoldCertificate>,
    forged: Vec<FoldResult>,
}

fn forge_folds(sim: &Sim, liar: MachineId) -> Rc<RefCell<FalseFolder>> {
    let (secret, pool) = (sim.plan.secrets(liar).0, sim.with(|world| world.outside.genesis.pool().clone()));
    let (state, key) = (Rc::<RefCell<FalseFolder>>::default(), secret.peer_key());
    let shared = state.clone();
    let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
        let FalseFolder { given, forged } = &mut *shared.borrow_mut();
        let Message::Seat(message) = message else { return None };
        if let SeatMessage::FoldCertificate { certificate, .. } = message
            && (to.contains(&key) || from == liar)
            && given.last().is_none_or(|last| last.result.from != certificate.result.from)
        {
            given.push((**certificate).clone());
        }
        let (true, [.., spent, pending]) = (from == liar, &given[..]) else { return None };
        let proposal = match message {
            SeatMessage::Shred { .. } => return Some(Vec::new()),
            SeatMessage::Proposal(proposal) if spent.is_current(proposal.round) => proposal,
            _ => return None,
        };
        assert_eq!(proposal.epoch, pool.epoch(), "the script has outlasted the pool that it knows");
        let committee = pool.committee(proposal.round);
        let result = FoldResult { tree: proofs::trie::EMPTY, ..pending.result };
        forged.push(result);
        let payloads = [0, 1, 2].map(|slice| {
            let mut folds = vec![spent.clone(); 3];
            folds[slice] = FoldCertificate { round: proposal.round, result, signatures: List::default() };
            ShreddedPayload::new(&committee, &secret, Payload::encode(pool.federation().id, [], folds))
        });
        let tell = |(member, seats)| {
            let passes =
                |sealed: &&ShreddedPayload| Payload::check(sealed.bytes(), &committee, seats).is_some();
            let sealed = payloads.iter().find(passes).unwrap_or(&payloads[0]);
            let messages = propose(proposal, sealed).into_iter().flatten();
            Vec::from_iter(messages.map(|message| (vec![pool.key(member)], message)))
        };
        Some(committee.seats_by_member().into_iter().flat_map(tell).collect())
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
    state
}

/// Has `liar` keep the shard as its false fold says that it is.
fn keep_nothing(sim: &Sim, liar: MachineId, FoldResult { shard, to, .. }: FoldResult) {
    let mark = decode(&encode(&(Some(to), None::<Key>, to.height, to, to.height))).unwrap();
    let save = Save { shard, rows: Vec::new(), runs: Vec::new(), forgotten: to.height, mark };
    kill(sim, liar);
    let changes = [Change::Clear(shard), Change::Save(Box::new(save))];
    sim.with(|world| world.hosts[liar].disks.rows.write(&changes).unwrap());
    start(sim, liar);
}

/// The lot may give any other peer no term for minutes.
fn first_leader(peers: usize) -> MachineId {
    let leader = Rc::new(Cell::new(None));
    play(calm(peers), async |sim| {
        let seen = leader.clone();
        let tap = move |from: MachineId, _: &[PeerKey], message: &Message| {
            if let Message::Seat(SeatMessage::Proposal(_)) = message {
                seen.set(seen.get().or(Some(from)));
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        reach(sim, 1).await;
    });
    leader.get().unwrap()
}

fn one_leader_cannot_empty_a_shard(peers: usize, is_kept_empty: bool) {
    let leader = first_leader(peers);
    play(with_liar(peers, leader), async |sim| {
        let (first, slot) = (Office::open(sim, 0, Rc::default(), PATIENCE), text("dock/door-1/0800"));
        assert_eq!(book(&first, &slot).await, Ok(Booked::Choice(0)));
        let (busy, liar) = (keep_busy(sim), forge_folds(sim, leader));
        assert!(
            within(sim, 900, |_| !liar.borrow().forged.is_empty()).await,
            "the liar never had its chance"
        );
        within(sim, 60, |_| liar.borrow().forged.len() >= 5).await;
        drop(busy);
        sim.with(|world| world.outside.tap = None);
        if is_kept_empty {
            keep_nothing(sim, leader, *liar.borrow().forged.last().unwrap());
        }
        seconds(120).await;

        let second = Office::open(sim, 1, Rc::default(), PATIENCE);
        let read = second.client.get(std::slice::from_ref(&slot), Height(0)).await;
        let read = read.map(|read| read.rows[0].row().is_some());
        let again = book(&second, &slot).await;
        assert_eq!(
            (read, again),
            (Ok(true), Ok(Booked::Taken)),
            "whether the booking is there, and a rival's try"
        );
    });
}

#[test]
fn one_leader_of_four_cannot_have_a_slot_booked_twice_by_sending_each_seat_its_own_payload() {
    one_leader_cannot_empty_a_shard(4, true);
}

#[test]
fn one_leader_of_sixteen_cannot_empty_a_shard_by_sending_each_seat_its_own_payload() {
    one_leader_cannot_empty_a_shard(16, false);
}

/// After a late round, a carrier aims further ahead than such an epoch is long.
#[test]
fn a_busy_log_with_slow_rounds_folds_though_its_epochs_are_short() {
    let mut plan = crate::Plan { latency_ms: 400, ..calm(4) };
    plan.settings.epoch_blocks = 4;
    play(plan, async |sim| {
        let (_load, starts) = (keep_busy(sim), Rc::new(RefCell::new(BTreeSet::new())));
        let noted = starts.clone();
        let tap = move |_: MachineId, _: &[PeerKey], message: &Message| {
            if let Message::Seat(SeatMessage::Witness { fold, .. }) = message {
                noted.borrow_mut().insert(fold.span().0.height);
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        reach(sim, 100).await;
        // Each fold starts where the last that the log took has ended.
        let folds = starts.borrow().len() - 1;
        assert!(folds >= 12, "{folds} folds in 100 blocks");
    });
}
