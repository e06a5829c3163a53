//! Couriers who deliver nothing.

use std::cell::Cell;
use std::rc::Rc;

use proofs::bundle::Bundle;
use proofs::codec::encoded_len;
use protocol::liar::{Habits, Lie};

use super::*;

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
