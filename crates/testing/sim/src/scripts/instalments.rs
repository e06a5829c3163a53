//! Payloads that go in instalments, among leaders and relays that lie about those.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use futures::future::join_all;
use proofs::{PeerKey, Protocol, Round};
use protocol::liar::{Habits, Lie};

use super::*;
use crate::plan::text;

/// The rounds that had instalments, each with its leader, and how many rounds were skipped under the load.
struct Streamed {
    rounds: BTreeSet<(Round, MachineId)>,
    skipped: u64,
}

/// Three brokers write about a megabyte a block, in light transactions, for 50 blocks. Every write must be saved.
/// If the network `loses_instalments`, none of one's shreds arrives until a seat has asked for it.
fn stream(mut plan: Plan, loses_instalments: bool) -> Streamed {
    plan.settings.whole_payloads_kib = 64;
    let (rounds, mut skipped) = (Rc::new(RefCell::new(BTreeSet::new())), 0);
    play(plan, async |sim| {
        reach(sim, 12).await;
        let (seen, mut wanted) = (rounds.clone(), BTreeSet::new());
        let tap = move |from: MachineId, _: &[PeerKey], message: &Message| match message {
            Message::Seat(SeatMessage::Instalment { number, shred, relay }) => {
                seen.borrow_mut().extend(relay.then_some((shred.round(), from)));
                (loses_instalments && !wanted.contains(&(shred.round(), *number))).then(Vec::new)
            }
            Message::Seat(SeatMessage::WantInstalment { round, number, .. }) => {
                wanted.insert((*round, *number));
                None
            }
            _ => None,
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let last = sim.oracle().saved.plus(50);
        let before = sim.oracle().skipped_rounds();
        let offices = [0, 1, 2].map(|number| Office::open(sim, number, Rc::default(), PATIENCE));
        let write = async |nth: usize| {
            while sim.oracle().saved < last {
                let value = String::from_iter((0..15_000).map(|_| sim.within('!'..='~')));
                let rows = [(text(format!("dock/{nth}/row")), Some(text(value)))];
                offices[nth % 3].broker.request().put(&rows).await.expect("a write is saved");
            }
        };
        join_all((0..90).map(write)).await;
        skipped = sim.oracle().skipped_rounds() - before;
    });
    Streamed { rounds: rounds.take(), skipped }
}

#[test]
fn large_payloads_go_in_instalments_from_version_4_on() {
    let [old, new] =
        [Protocol::V3, Protocol::NEWEST].map(|protocol| stream(Plan { protocol, ..calm(7) }, false));
    assert!(old.rounds.is_empty() && new.rounds.len() > 10 && new.skipped == 0, "{:?}", new.rounds);
}

#[test]
fn instalments_that_are_lost_are_fetched_and_cost_no_round() {
    let Streamed { rounds, skipped } = stream(calm(7), true);
    assert!(rounds.len() > 10 && skipped == 0, "{skipped} were skipped, and {rounds:?} had instalments");
}

/// The liars are honest at most turns, so they keep winning terms.
#[test]
fn every_write_is_saved_though_two_of_seven_lie_about_instalments() {
    use Lie::*;
    let of_leaders = vec![Censor, TwoPayloads, BadCoding, ForgedPayload, FalseFold, LateSeal, FullPayload];
    let of_shreds = vec![NoShreds, ShredsToSome, LateShreds, SilentRelay, SelectiveRelay, Garbled];
    for lies in [of_leaders, of_shreds] {
        let mut plan = calm(7);
        for liar in &mut plan.peers[5..] {
            (liar.is_faulty, liar.habits) = (true, Some(Habits { lies: lies.clone(), percent: 40 }));
        }
        let Streamed { rounds, .. } = stream(plan, false);
        assert!(rounds.iter().any(|(_, leader)| *leader >= 5), "no liar sent an instalment: {rounds:?}");
    }
}
