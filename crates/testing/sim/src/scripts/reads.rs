//! Reads from keepers that lie, or that have all restarted.

use std::rc::Rc;

use client::{At, Listing};
use futures::future::join_all;
use protocol::liar::{Habits, Lie};
use protocol::wire::Answer;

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
        let tap = |_: MachineId, _: &[_], message: &Message| {
            matches!(message, Message::Seat(SeatMessage::Fold(_))).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let (office, slot) = (Office::open(sim, 0, Rc::default(), PATIENCE), text::<Key>("dock/1/1"));
        seconds(5).await;
        office.broker.request().put(&[(slot.clone(), Some(office.fresh_value()))]).await.unwrap();
        for _ in 0..READS {
            let began = sim.now_ms();
            let read = office.get(std::slice::from_ref(&slot)).await;
            assert!(matches!(read, Ok(()) | Err(Error::Lied { .. })), "{read:?}");
            assert!(sim.now_ms() - began < 3000, "the liars held a read up");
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

/// Writes `key`, and restarts every keeper once all have stored that. Returns a recent height from before the write.
async fn write_and_restart(sim: &Sim, key: &Key) -> Height {
    let office = Office::open(sim, 0, Rc::default(), PATIENCE);
    reach(sim, 5).await;
    let before = sim.oracle().saved;
    office.broker.request().put(&[(key.clone(), Some(office.fresh_value()))]).await.unwrap();
    seconds(15).await;
    let last = sim.oracle().saved;
    (0..4).for_each(|place| kill(sim, place));
    (0..4).for_each(|place| start(sim, place));
    reach(sim, last.0 + 2).await;
    assert!(sim.oracle().saved < before.plus(45));
    before
}

#[test]
fn a_silent_keeper_does_not_use_up_the_patience_of_a_read_at_a_height_that_the_others_forgot() {
    for patience in [2, 5] {
        play(calm(4), async |sim| {
            let (folder, key) = (text("dock/1/"), text::<Key>("dock/1/1"));
            let before = write_and_restart(sim, &key).await;
            let tap = |from: MachineId, _: &[_], message: &Message| {
                let is_keepers =
                    matches!(message, Message::Answer { answer: Answer::Keeper(_) | Answer::Cannot(_), .. });
                (from == 3 && is_keepers).then(Vec::new)
            };
            sim.with(|world| world.outside.tap = Some(Box::new(tap)));
            let client = sim.connect(1, Duration::from_secs(patience));
            assert_eq!(client.get_at(&[key], before).await.unwrap().rows[0].row(), None);
            assert_eq!(client.page(&folder, None, At::Exactly(before), 10).await.unwrap().rows, []);
        });
    }
}

#[test]
fn an_imported_row_that_was_written_over_reads_as_it_was_after_all_keepers_have_restarted() {
    play(Plan { imported: 30, ..calm(4) }, async |sim| {
        let row = sim.plan.rows().remove(0);
        let before = write_and_restart(sim, &row.key).await;
        let read = sim.connect(1, PATIENCE).get_at(std::slice::from_ref(&row.key), before).await;
        assert_eq!(read.expect("an imported row is refused").rows[0].row(), Some(&row));
    });
}
