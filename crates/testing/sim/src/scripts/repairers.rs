//! The repairers of full blocks.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use futures::future::{join_all, select};
use proofs::codec::encoded_len;
use proofs::registry::Bundle;
use proofs::{Protocol, Shard};
use protocol::liar::{Habits, Lie};

use super::*;
use crate::plan::text;

/// Seed 20022. The wait for each repairer grew with the stripe, so the epoch gave way to others before the last turn.
#[test]
fn a_full_block_is_archived_within_its_turn_though_no_courier_delivers() {
    let mut plan = with_liar(7, 6);
    plan.peers[6].habits = Some(Habits { lies: vec![Lie::FullPayload], percent: 100 });
    plan.settings.epoch_blocks = 2;
    play(plan, async |sim| {
        let full = Rc::new(Cell::new(None));
        let seen = full.clone();
        let tap = move |_: MachineId, _: &[_], message: &Message| {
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

/// Among four peers a full block costs its repairer 4 s of the pace. The leader makes them faster than that.
/// Returns whether a repairer was seen to open a full epoch meanwhile: while the liar led, and after it stopped.
fn couriers_open_full_epochs_promptly(protocol: Protocol, bookings: u64) -> [bool; 2] {
    let (mut plan, mut prompt) = (Plan { protocol, ..with_liar(4, 3) }, [false; 2]);
    plan.peers[3].habits = Some(Habits { lies: vec![Lie::FullPayload], percent: 100 });
    plan.settings.epoch_blocks = 2;
    play(plan, async |sim| {
        let sent = Rc::new(RefCell::new(Vec::new()));
        let seen = sent.clone();
        let tap = move |from: MachineId, _: &[_], message: &Message| {
            let Message::Parcel(parcel) = message else { return None };
            seen.borrow_mut().extend((encoded_len(parcel) > 1 << 20).then_some((from, parcel.volume.bundle)));
            None
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let opened = |place: MachineId| {
            let volumes = sim.with(|world| {
                world.hosts[place].disks.archive(world.outside.genesis.id()).volumes(Shard(0), None)
            });
            Vec::from_iter(volumes.into_iter().map(|volume| volume.bundle))
        };
        // What the next repairer to send a full stripe opens in the 2 s after that.
        let opened_promptly = async || {
            let count = sent.borrow().len();
            sleep(Duration::from_millis(50)).await;
            let Some((repairer, _)) = sent.borrow().get(count).copied() else { return Vec::new() };
            let before = opened(repairer);
            seconds(2).await;
            Vec::from_iter(opened(repairer).into_iter().filter(|bundle| !before.contains(bundle)))
        };
        let office = Office::open(sim, 0, Rc::default(), PATIENCE);
        let one = async |nth: u64| {
            sleep(Duration::from_millis(200 * nth)).await;
            book(&office, &text(format!("dock/1/{nth}"))).await.expect("bookings go on");
        };
        let (mut during, mut after) = (Vec::new(), Vec::new());
        let watch = async {
            loop {
                during.extend(opened_promptly().await);
            }
        };
        select(join_all((0..bookings).map(one)), Box::pin(watch)).await;
        sim.with(|World { hosts, outside, .. }| hosts[3].reform(outside));
        let goal = sim.with(|world| sim.plan.settings.epoch_of(world.outside.oracle.saved));
        let deadline = sim.now_ms() + 60_000;
        while sim.with(|world| world.outside.oracle.registry().archive().archived) < goal {
            assert!(sim.now_ms() < deadline, "the archive does not catch up");
            after.extend(opened_promptly().await);
        }
        let is_full = |bundle: &Bundle| sent.borrow().iter().any(|(_, full)| full == bundle);
        prompt = [during, after].map(|bundles| bundles.iter().any(is_full));
    });
    prompt
}

#[test]
fn a_courier_opens_the_next_full_epoch_at_once_and_the_archive_catches_up_when_the_liar_stops() {
    let [_, after] = couriers_open_full_epochs_promptly(Protocol::V1, 50);
    assert!(after, "no courier opened a full epoch before its pace allowed more");
}

/// With this version's draws only one full stripe is sent after the liar stops, so its repairer has no other to open.
#[test]
fn a_courier_opens_the_next_full_epoch_at_once_while_the_liar_leads_and_the_archive_catches_up() {
    let [during, _] = couriers_open_full_epochs_promptly(Protocol::V2, 50);
    assert!(during, "no courier opened a full epoch before its pace allowed more");
}

/// In twice the time, the liar fills about as many epochs as it does under version 1.
#[test]
fn under_version_2_too_a_courier_opens_the_next_full_epoch_at_once_when_the_liar_stops() {
    assert_eq!(couriers_open_full_epochs_promptly(Protocol::V2, 100), [true; 2]);
}

#[test]
fn under_version_3_too_a_courier_opens_the_next_full_epoch_at_once_when_the_liar_stops() {
    assert_eq!(couriers_open_full_epochs_promptly(Protocol::V3, 100), [true; 2]);
}
