//! The couriers of full blocks.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::join_all;
use proofs::Shard;
use proofs::bundle::Bundle;
use proofs::codec::encoded_len;
use protocol::liar::{Habits, Lie};

use super::*;
use crate::plan::text;

/// Seed 20022. The wait for each courier grew with the stripe, so the epoch gave way to others before the last turn.
#[test]
fn a_full_block_is_archived_within_its_turn_though_no_courier_delivers() {
    let mut plan = with_liar(7, 6);
    plan.peers[6].habits = Some(Habits { lies: vec![Lie::FullPayload], percent: 100 });
    plan.settings.epoch_blocks = 2;
    play(plan, async |sim| {
        let full = Rc::new(Cell::new(None));
        let seen = full.clone();
        let tap = move |_: Place, _: &[_], message: &Message| {
            let Message::Parcel(parcel) = message else { return None };
            let Bundle::Epoch(epoch) = parcel.volume.bundle else { return None };
            seen.set(seen.get().or((encoded_len(parcel) > 1 << 20).then_some(epoch)));
            Some(Vec::new())
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        assert!(within(sim, 120, |_| full.get().is_some()).await, "no block is full");
        sim.with(|World { hosts, outside, .. }| hosts[6].reform(outside));
        let is_archived =
            |world: &mut World| Some(world.outside.oracle.registry().archive().archived) >= full.get();
        assert!(within(sim, 10, is_archived).await, "the full block's epoch is not archived");
    });
}

/// Among four peers a full block costs its courier 4 s of the pace. The leader makes them faster than that.
#[test]
fn a_courier_opens_the_next_full_epoch_at_once_and_the_archive_catches_up_when_the_liar_stops() {
    let mut plan = with_liar(4, 3);
    plan.peers[3].habits = Some(Habits { lies: vec![Lie::FullPayload], percent: 100 });
    plan.settings.epoch_blocks = 2;
    play(plan, async |sim| {
        let sent = Rc::new(RefCell::new(Vec::new()));
        let seen = sent.clone();
        let tap = move |from: Place, _: &[_], message: &Message| {
            let Message::Parcel(parcel) = message else { return None };
            seen.borrow_mut().extend((encoded_len(parcel) > 1 << 20).then_some((from, parcel.volume.bundle)));
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let opened = |place: Place| {
            let volumes = sim.with(|world| {
                world.hosts[place].disks.archive(world.outside.genesis.id()).volumes(Shard(0), None)
            });
            Vec::from_iter(volumes.into_iter().map(|volume| volume.bundle))
        };
        let (office, mut prompt) = (Office::open(sim, 0, Rc::default(), PATIENCE), Vec::new());
        let one = async |nth: u64| {
            sleep(Duration::from_millis(200 * nth)).await;
            book(&office, &text(format!("dock/1/{nth}"))).await.expect("bookings go on");
        };
        join_all((0..50).map(one)).await;
        sim.with(|World { hosts, outside, .. }| hosts[3].reform(outside));
        let goal = sim.with(|world| sim.plan.settings.epoch_of(world.outside.oracle.saved));
        let deadline = sim.now_ms() + 60_000;
        while sim.with(|world| world.outside.oracle.registry().archive().archived) < goal {
            assert!(sim.now_ms() < deadline, "the archive does not catch up");
            let count = sent.borrow().len();
            sleep(Duration::from_millis(50)).await;
            let Some((courier, _)) = sent.borrow().get(count).copied() else { continue };
            let before = opened(courier);
            seconds(2).await;
            prompt.extend(opened(courier).into_iter().filter(|bundle| !before.contains(bundle)));
        }
        let is_full = |bundle: &Bundle| sent.borrow().iter().any(|(_, full)| full == bundle);
        assert!(prompt.iter().any(is_full), "no courier opened a full epoch before its pace allowed more");
    });
}
