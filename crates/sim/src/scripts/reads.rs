//! Reads from keepers that lie, or that have all restarted.

use std::rc::Rc;

use client::{At, Listing};
use futures::future::join_all;
use protocol::liar::{Habits, Lie};

use super::*;
use crate::plan::text;

const READS: u64 = 21;

/// Reads a booked slot from four keepers of which `liars` lie, and counts the reads that are answered and refused.
fn read_among(seed: u64, liars: usize) -> [u64; 2] {
    let (mut plan, mut counts) = (Plan { seed, ..calm(4) }, [0; 2]);
    for peer in &mut plan.peers[..liars] {
        peer.habits = Some(Habits { lies: vec![Lie::OldValue, Lie::FalseAbsence], percent: 100 });
    }
    play(plan, async |sim| {
        // An old value is made by leaving out a run, so none may be folded.
        let tap = |_: Place, _: &[_], message: &Message| {
            matches!(message, Message::Seat(SeatMessage::Fold(_))).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let (office, slot) = (Office::open(sim, 0, Rc::default(), PATIENCE / 10), text::<Key>("dock/1/1"));
        seconds(5).await;
        office.broker.request().put(&[(slot.clone(), Some(office.fresh_value()))]).await.unwrap();
        for _ in 0..READS {
            _ = office.get(std::slice::from_ref(&slot)).await;
        }
        counts =
            ["read: done", "read: Failed"].map(|what| sim.with(|world| world.outside.report.count(what)));
    });
    counts
}

#[test]
fn a_read_needs_one_honest_keeper_and_with_none_is_an_error() {
    for seed in 1..=10 {
        assert_eq!([read_among(seed, 3), read_among(seed, 4)], [[READS, 0], [0, READS]], "seed {seed}");
    }
}

#[test]
fn every_recent_height_reads_as_it_was_after_all_keepers_have_restarted() {
    for seed in 1..=3 {
        play(Plan { seed, ..calm(4) }, async |sim| {
            let (office, folder) = (Office::open(sim, 0, Rc::default(), PATIENCE), text("dock/1/"));
            let keys = Vec::from_iter((0..12).map(|slot| text::<Key>(format!("{folder}{slot}"))));
            let put = async |_| {
                let write = (sim.one_of(&keys), sim.chance(0.5).then(|| office.fresh_value()));
                office.broker.request().put(&[write]).await.unwrap();
            };
            while sim.oracle().saved < Height(40) {
                join_all((0..3).map(put)).await;
            }
            let last = sim.oracle().saved;
            (0..4).for_each(|place| kill(sim, place));
            (0..4).for_each(|place| start(sim, place));
            let read = async |height| {
                let read = office.client.get_at(&keys, height).await.unwrap();
                let (mut rows, mut after, limit) = (Vec::new(), None, sim.within(1..=5));
                loop {
                    let page = office.client.page(&folder, after.as_ref(), At::Exactly(height), limit).await;
                    let Listing { rows: more, next, .. } = page.unwrap();
                    assert!(more.len() <= limit);
                    rows.extend(more);
                    let Some(next) = next else { break };
                    after = Some(next);
                }
                let model = &sim.oracle().model;
                assert_eq!(rows, model.listing(&folder, height));
                assert!(keys.iter().zip(&read.rows).all(|(key, row)| row.row() == model.row(key, height)));
            };
            reach(sim, last.0 + 2).await;
            join_all(last.minus(30).through(last).map(read)).await;
        });
    }
}
