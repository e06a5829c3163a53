//! Clients turn to near proxies, and members to near batchers.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use proofs::PeerKey;
use protocol::liar::{Habits, Lie};
use protocol::wire::Query;

use super::*;
use crate::brokers::Books;
use crate::plan::text;

const FAR_MS: u64 = 30;

/// Has each of `clients` make ten fresh reads and bookings, one client after another. Returns where the last five's nonces and
/// transactions were sent, by clients and then by members. Only the peers that are `near` get a message at once.
fn hops(plan: Plan, clients: usize, is_near: impl Fn(MachineId) -> bool) -> [BTreeMap<MachineId, usize>; 2] {
    let hops = Rc::new(RefCell::new([BTreeMap::new(), BTreeMap::new()]));
    play(Plan { latency_ms: 0, ..plan }, async |sim| {
        let peers = sim.plan.peers.len();
        let far = (0..peers).filter(|place| !is_near(*place));
        sim.with(|world| world.outside.network.distances = far.map(|place| (place, FAR_MS)).collect());
        reach(sim, 20).await;
        let books = Rc::<Books>::default();
        for client in 0..clients {
            let office = Office::open(sim, 0, books.clone(), PATIENCE);
            for nth in 0..10 {
                let (hops, places) = (hops.clone(), sim.with(|world| world.outside.places.clone()));
                let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
                    let is_booking = match message {
                        Message::Ask { query: Query::Fresh { is_urgent, .. }, .. } => *is_urgent,
                        Message::Submit { transactions, .. } => transactions[0].transaction.writes_max() > 0,
                        _ => false,
                    };
                    if nth >= 5 && is_booking {
                        *hops.borrow_mut()[usize::from(from < peers)]
                            .entry(places[&to[0]][0])
                            .or_default() += 1;
                    }
                    None
                };
                sim.with(|world| world.outside.tap = Some(Box::new(tap)));
                let slot = text::<Key>(format!("dock/{client}/{nth}"));
                office.get(std::slice::from_ref(&slot)).await.expect("a read is answered");
                book(&office, &slot).await.expect("a booking is saved");
            }
        }
    });
    hops.take()
}

#[test]
fn every_client_turns_to_the_nearest_of_its_proxies() {
    let [by_clients, _] = hops(calm(3), 6, |place| place == 1);
    assert_eq!(Vec::from_iter(by_clients.keys()), [&1], "{by_clients:?}");
}

#[test]
fn no_client_turns_to_a_near_proxy_that_proves_no_nonce() {
    let mut plan = calm(3);
    plan.peers[1].habits = Some(Habits::always(&[Lie::Swallow]));
    let [by_clients, _] = hops(plan, 6, |place| place == 1);
    assert!(!by_clients.contains_key(&1), "{by_clients:?}");
}

/// Half of the batchers are near, so a draw would choose one of those half of the time, and a race fifteen times in sixteen.
#[test]
fn most_members_turn_to_a_near_batcher() {
    let mut plan = calm(130);
    plan.settings.crew = 1;
    let [_, by_members] = hops(plan, 20, |place| place % 2 == 0);
    let count =
        |half| by_members.iter().filter(|(place, _)| *place % 2 == half).map(|it| it.1).sum::<usize>();
    assert!(count(0) > 50 && count(0) > 4 * count(1), "{by_members:?}");
}

/// Every fifth member swallows all that it is handed, and is as near as any.
#[test]
fn no_member_begins_an_epoch_with_a_batcher_that_swallows() {
    const EDGE: u64 = 60;
    let mut plan = calm(130);
    (plan.settings.crew, plan.settings.epoch_blocks) = (1, EDGE);
    let is_liar = |place: &MachineId| place % 5 == 4;
    (0..130)
        .filter(is_liar)
        .for_each(|place| plan.peers[place].habits = Some(Habits::always(&[Lie::Swallow])));
    let handed = Rc::new(RefCell::new(BTreeMap::new()));
    play(plan, async |sim| {
        let books = Rc::<Books>::default();
        let offices = Vec::from_iter((0..30).map(|client| {
            let (office, key) =
                (Office::open(sim, client, books.clone(), PATIENCE), sim.plan.secrets(client).0);
            sim.show_pass(client, &key);
            office.share(key)
        }));
        reach(sim, EDGE - 25).await;
        let (handed, places) = (handed.clone(), sim.with(|world| world.outside.places.clone()));
        let tap = move |from: MachineId, to: &[PeerKey], message: &Message| {
            let known = match message {
                Message::Ask { known, query: Query::Fresh { .. }, .. } => *known,
                Message::Submit { known, transactions } if transactions[0].transaction.writes_max() > 0 => {
                    *known
                }
                _ => return None,
            };
            if from < 130 && known >= Height(EDGE) {
                handed.borrow_mut().entry(from).or_insert(places[&to[0]][0]);
            }
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let bookings = offices.iter().enumerate().map(async |(client, office)| {
            sleep(Duration::from_millis(20 * client as u64)).await;
            while sim.oracle().saved < Height(EDGE + 6) {
                let slot = text::<Key>(format!("dock/{client}/{}", sim.now_ms()));
                office.get(std::slice::from_ref(&slot)).await.expect("a read is answered");
                book(office, &slot).await.expect("a booking is saved");
            }
        });
        futures::future::join_all(bookings).await;
    });
    let handed = handed.take();
    assert!(handed.len() >= 10 && !handed.values().any(is_liar), "{handed:?}");
}
