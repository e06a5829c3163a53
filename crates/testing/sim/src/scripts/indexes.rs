//! The read index: when a seat signs one, when a leader asks for one, and what it costs a caller if one fails.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use futures::future::select;
use proofs::bls::BlsSignature;
use proofs::read_index::{ReadIndex, Unvoted};
use proofs::{Hash, PeerKey, Protocol, Round, Time};

use super::*;
use crate::plan::{FOUNDED, text};

/// Every message takes this long.
const HOP_MS: u64 = 15;

/// Nothing here is left to chance, so two runs can be compared request by request.
fn even(peers: usize, protocol: Protocol) -> Plan {
    Plan { latency_ms: 0, slowness_ms: 0, protocol, ..calm(peers) }
}

fn space_evenly(sim: &Sim) {
    sim.with(|world| {
        world.outside.network.distances = (0..world.hosts.len() + 2).map(|at| (at, HOP_MS)).collect()
    });
}

fn set_tap(sim: &Sim, mut tap: impl FnMut(MachineId, &Message) -> Option<Option<Message>> + 'static) {
    let tap = move |from, to: &[PeerKey], message: &Message| {
        tap(from, message).map(|other| Vec::from_iter(other.map(|other| (to.to_vec(), other))))
    };
    sim.with(|world| world.outside.tap = Some(Box::new(tap)));
}

/// A test's own requests for signatures, and the roots that seats have signed.
struct Asker<'a> {
    sim: &'a Sim,
    signed: Rc<RefCell<Vec<(MachineId, Hash)>>>,
    /// While this is set, no peer's heartbeat reaches a batcher.
    loses_heartbeats: Rc<Cell<bool>>,
}

impl<'a> Asker<'a> {
    async fn new(sim: &'a Sim) -> Self {
        let asker = Self { sim, signed: Rc::default(), loses_heartbeats: Rc::default() };
        let (signed, loses_heartbeats) = (asker.signed.clone(), asker.loses_heartbeats.clone());
        set_tap(sim, move |from, message| {
            if let Message::Seat(SeatMessage::IndexSignature(statement, _)) = message {
                signed.borrow_mut().push((from, statement.root));
            }
            (loses_heartbeats.get() && matches!(message, Message::Submit { .. })).then_some(None)
        });
        sim.with(|world| world.hosts.iter_mut().for_each(|host| host.skew_ms = 0));
        reach(sim, 20).await;
        asker
    }

    /// A true statement about the round after the present one, and that round's leader.
    fn statement(&self) -> (Unvoted, MachineId) {
        let date = Time(FOUNDED.0 + self.sim.now_ms());
        self.sim.with(|world| {
            let (status, _) = world.hosts[0].status().expect("it is up");
            let (pool, round) = (status.pool, status.seat.round.expect("it is in the pool").next());
            let leader = pool.key(world.outside.oracle.leaders.leader(&pool.committee(round)));
            let root = Hash::of("root", &date);
            (Unvoted { epoch: pool.epoch(), round, date, root }, world.outside.places[&leader][0])
        })
    }

    fn ask(&self, from: MachineId, statement: Unvoted) {
        self.sim.with(|World { hosts, outside, .. }| {
            let seats = Vec::from_iter(hosts.iter().map(|host| host.key));
            outside.send((from, hosts[from].key), &seats, &SeatMessage::WantIndex(statement).into());
        });
    }

    /// How many peers sign `statement` when it comes `from` that one.
    async fn signers(&self, from: MachineId, statement: Unvoted) -> usize {
        self.ask(from, statement);
        sleep(Duration::from_millis(2 * HOP_MS)).await;
        self.signed.take().iter().filter(|(_, root)| *root == statement.root).count()
    }

    async fn signers_of_the_truth(&self) -> usize {
        let (statement, leader) = self.statement();
        self.signers(leader, statement).await
    }
}

#[test]
fn a_seat_signs_only_for_the_rounds_leader() {
    play(even(4, Protocol::NEWEST), async |sim| {
        let asker = Asker::new(sim).await;
        let (statement, leader) = asker.statement();
        for from in 0..4 {
            assert_eq!(asker.signers(from, statement).await, if from == leader { 4 } else { 0 });
        }
    });
}

#[test]
fn a_seat_signs_only_a_date_within_ten_seconds_of_its_clock() {
    play(even(4, Protocol::NEWEST), async |sim| {
        let asker = Asker::new(sim).await;
        for (error_ms, signers) in [(-10_100, 0), (-9900, 4), (9900, 4), (10_100, 0)] {
            let (statement, leader) = asker.statement();
            let date = Time(statement.date.0.saturating_add_signed(error_ms));
            assert_eq!(asker.signers(leader, Unvoted { date, ..statement }).await, signers, "{error_ms} ms");
        }
    });
}

#[test]
fn a_leader_that_asks_without_pause_gets_a_signature_every_twelve_milliseconds() {
    play(even(4, Protocol::NEWEST), async |sim| {
        let asker = Asker::new(sim).await;
        let (statement, leader) = asker.statement();
        for nth in 0..130u8 {
            asker.ask(leader, Unvoted { root: Hash([nth; 32]), ..statement });
            sleep(Duration::from_millis(1)).await;
        }
        let signed = asker.signed.take();
        for seat in 0..4 {
            let count = signed.iter().filter(|(signer, _)| *signer == seat).count();
            assert!((9..=11).contains(&count), "seat {seat} signed {count}");
        }
    });
}

#[test]
fn a_seat_that_votes_on_the_word_of_its_wal_signs_nothing_until_its_heartbeat_is_certified() {
    for trusts_disk in [false, true] {
        play(even(4, Protocol::NEWEST), async |sim| {
            let asker = Asker::new(sim).await;
            assert_eq!(asker.signers_of_the_truth().await, 4);
            asker.loses_heartbeats.set(true);
            (0..4).for_each(|place| kill(sim, place));
            sim.with(|world| world.hosts.iter_mut().for_each(|host| host.trusts_disk = trusts_disk));
            (0..4).for_each(|place| start(sim, place));
            let last = sim.oracle().saved;
            reach(sim, last.0 + 5).await;
            assert_eq!(asker.signers_of_the_truth().await, 0);
            asker.loses_heartbeats.set(false);
            seconds(5).await;
            assert_eq!(asker.signers_of_the_truth().await, 4);
        });
    }
}

/// Runs `act` while another client keeps the log busy.
async fn beside_a_writer(sim: &Sim, act: impl Future<Output = ()>) {
    let writer = Office::open(sim, 1, Rc::default(), PATIENCE);
    let write = async {
        loop {
            let rows = [(text(format!("dock/busy/{}", sim.now_ms())), Some(writer.fresh_value()))];
            writer.broker.request().put(&rows).await.expect("a write is saved");
        }
    };
    select(Box::pin(act), Box::pin(write)).await;
}

/// Distance makes each round take about 360 ms, and a reader is always waiting.
#[test]
fn a_round_that_follows_a_long_one_at_once_costs_one_index() {
    play(even(4, Protocol::NEWEST), async |sim| {
        reach(sim, 20).await;
        sim.with(|world| world.outside.network.distances = (0..4).map(|at| (at, 120)).collect());
        let asked = Rc::new(RefCell::new(BTreeMap::<Round, usize>::new()));
        let (seen, client) = (asked.clone(), sim.connect(0, PATIENCE));
        set_tap(sim, move |_, message| {
            let Message::Seat(SeatMessage::WantIndex(statement)) = message else { return None };
            *seen.borrow_mut().entry(statement.round).or_default() += 1;
            None
        });
        let read = async |nth: u64| {
            sleep(Duration::from_millis(20 * nth)).await;
            client.fresh_height().await.expect("the log is up");
        };
        beside_a_writer(sim, async { _ = futures::future::join_all((0..750).map(read)).await }).await;
        let later = Vec::from_iter(asked.take().into_values().skip(5));
        assert!(later.len() > 20 && later.iter().all(|count| *count == 1), "{later:?}");
    });
}

/// A leader of 200 members otherwise waits 80 ms between two indexes. A reader is always waiting.
#[test]
fn a_leader_of_a_large_committee_asks_for_a_last_index_just_ahead_of_its_proposal() {
    play(even(200, Protocol::NEWEST), async |sim| {
        reach(sim, 12).await;
        sim.with(|world| world.outside.network.distances = (0..200).map(|at| (at, 44)).collect());
        let asked = Rc::new(RefCell::new(BTreeMap::<Round, Vec<Time>>::new()));
        let (seen, clients) = (asked.clone(), [0, 2, 3].map(|office| sim.connect(office, PATIENCE)));
        set_tap(sim, move |_, message| {
            let Message::Seat(SeatMessage::WantIndex(statement)) = message else { return None };
            seen.borrow_mut().entry(statement.round).or_default().push(statement.date);
            None
        });
        let read = async |nth: u64| {
            sleep(Duration::from_millis(20 * nth)).await;
            clients[nth as usize % clients.len()].fresh_height().await.expect("the log is up");
        };
        beside_a_writer(sim, async { _ = futures::future::join_all((0..250).map(read)).await }).await;
        let mut cut_short = 0;
        for dates in asked.take().into_values() {
            let gaps = Vec::from_iter(dates.windows(2).map(|two| two[1].since(two[0]).as_millis()));
            let Some((last, earlier)) = gaps.split_last() else { continue };
            assert!(*last >= 50 && earlier.iter().all(|gap| *gap >= 80), "{gaps:?}");
            cut_short += usize::from(*last < 80);
        }
        assert!(cut_short > 0);
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Failure {
    /// No seat hears of any index, so the log is as if it had none.
    Unasked,
    Unsigned,
    /// One seat's signature is false, and too few of the others' come to do without it.
    Spoiled,
    Unsent,
    Forged,
    OfAnotherRoot,
    OfAnotherRound,
    /// The leader sends one that seats really signed, for an earlier root.
    Replayed,
}

/// What is sent in place of `message`, unless that goes as it is.
fn fail(
    failure: Failure,
    from: MachineId,
    message: &Message,
    last: &mut Option<ReadIndex>,
) -> Option<Option<Message>> {
    use {Failure::*, SeatMessage::*};
    let Message::Seat(message) = message else { return None };
    match (failure, message) {
        (Unasked, WantIndex(_)) | (Unsigned, IndexSignature(..)) | (Unsent, RootsIndexed(..)) => Some(None),
        (Spoiled, IndexSignature(statement, _)) if from == 0 => {
            Some(Some(IndexSignature(*statement, BlsSignature::NONE).into()))
        }
        (Spoiled, IndexSignature(..)) if from % 4 == 1 => Some(None),
        (Forged | OfAnotherRoot | OfAnotherRound | Replayed, RootsIndexed(taken, index)) => {
            let (mut index, earlier) = (**index, last.replace(**index));
            match failure {
                Forged => index.signature = earlier.map_or(BlsSignature::NONE, |it| it.signature),
                OfAnotherRoot => index.statement.root = Hash::ZERO,
                OfAnotherRound => index.statement.round = index.statement.round.previous(),
                _ => index = earlier.unwrap_or(ReadIndex { signature: BlsSignature::NONE, ..index }),
            }
            Some(Some(RootsIndexed(taken.clone(), index.into()).into()))
        }
        _ => None,
    }
}

/// The wait of each of 25 fresh reads of a busy log, which begin at every point of a round.
fn waits_ms(plan: Plan, failure: Option<Failure>) -> Vec<u64> {
    let mut waits = Vec::new();
    play(plan, async |sim| {
        space_evenly(sim);
        let (office, mut last) = (Office::open(sim, 0, Rc::default(), PATIENCE), None);
        set_tap(sim, move |from, message| fail(failure?, from, message, &mut last));
        seconds(8).await;
        let read = async {
            for at in (0..30).map(|nth| 10_000 + 608 * nth) {
                sleep(Duration::from_millis(at - sim.now_ms())).await;
                office.get(&[text("dock/1/1")]).await.expect("a read is answered");
                waits.push(sim.now_ms() - at);
            }
        };
        beside_a_writer(sim, read).await;
    });
    // A new client's first reads also find its keepers.
    waits.split_off(5)
}

fn assert_within_a_round_trip(waits: &[u64], usual: &[u64], what: impl std::fmt::Debug) {
    let is_within = waits.iter().zip(usual).all(|(wait, usual)| *wait <= usual + 2 * HOP_MS);
    assert!(is_within, "{what:?}: {waits:?}, against {usual:?}");
}

fn assert_no_failure_costs_a_round_trip(peers: usize, failures: &[Failure]) {
    let waits = |failure| waits_ms(even(peers, Protocol::NEWEST), failure);
    let (working, unasked) = (waits(None), waits(Some(Failure::Unasked)));
    let sum = |waits: &[u64]| waits.iter().sum::<u64>();
    assert!(sum(&working) + 25 * 2 * HOP_MS < sum(&unasked), "{working:?} is no better than {unasked:?}");
    for failure in failures {
        let waits = waits(Some(*failure));
        assert!(sum(&waits) > sum(&working), "{failure:?} made no index fail");
        assert_within_a_round_trip(&waits, &unasked, failure);
    }
}

#[test]
fn however_an_index_fails_no_read_is_a_round_trip_slower_than_with_none() {
    use Failure::*;
    let all = [Unsigned, Spoiled, Unsent, Forged, OfAnotherRoot, OfAnotherRound, Replayed];
    assert_no_failure_costs_a_round_trip(4, &all);
}

#[test]
fn nor_is_a_read_that_goes_through_a_member_and_a_batcher() {
    assert_no_failure_costs_a_round_trip(90, &[Failure::Forged]);
}

/// Version 3 has other leaders, so its reads are compared by rank.
#[test]
fn a_log_whose_seats_are_never_asked_is_within_a_round_trip_of_version_3() {
    let [old, new] = [Protocol::V3, Protocol::NEWEST].map(|protocol| {
        let mut waits = waits_ms(even(4, protocol), Some(Failure::Unasked));
        waits.sort_unstable();
        waits
    });
    assert_within_a_round_trip(&new, &old, "version 4");
}
