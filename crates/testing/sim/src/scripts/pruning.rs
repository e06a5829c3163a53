//! Block stores that are pruned beyond an epoch that the archive lacks.

use std::rc::Rc;

use proofs::Epoch;
use proofs::registry::Bundle;
use protocol::wire::{Query, archive};
use store::Store;

use super::*;
use crate::host::{Disks, Restore};
use crate::plan::text;

const LACKED: Bundle = Bundle::Epoch(Epoch(2));

/// Restarts the peer, and says whether its block store has its pieces of each of these blocks.
fn restart_with(sim: &Sim, place: MachineId, heights: [Height; 2]) -> [bool; 2] {
    kill(sim, place);
    let block_store = sim.with(|World { hosts, outside, .. }| {
        Store::open(Arc::new(hosts[place].disks.files.copy()), outside.genesis.id()).unwrap().0.block_store()
    });
    start(sim, place);
    heights.map(|height| {
        block_store.certified(height).is_some_and(|header| block_store.share(header.id()).is_some())
    })
}

#[test]
fn an_epoch_that_the_archive_lacks_stays_with_its_seats_while_later_ones_are_pruned() {
    let mut plan = calm(4);
    (plan.settings.epoch_blocks, plan.settings.checkpoint_epochs, plan.settings.presence_epochs) =
        (100, 2, 2);
    play(plan, async |sim| {
        let tap = |_: MachineId, _: &[_], message: &Message| {
            let Message::Ask { query: Query::Archive(query), .. } = message else { return None };
            matches!(query, archive::Query::Pieces { bundle: LACKED, .. }).then(Vec::new)
        };
        sim.with(|world| world.outside.tap = Some(Box::new(tap)));
        let (office, mut writes) = (Office::open(sim, 0, Rc::default(), PATIENCE), Vec::new());
        for height in (150..=4350).step_by(300) {
            reach(sim, height).await;
            let slot: Key = text(format!("dock/1/{height}"));
            let done = office.broker.request().put(&[(slot.clone(), Some(office.fresh_value()))]).await;
            writes.push((slot, done.unwrap().position.unwrap().height));
        }
        let (heights, archived) = ([writes[0].1, writes[4].1], |world: &mut World| {
            world.outside.oracle.registry().archive().archived
        });
        let read_back = async || {
            let newcomer = Office::open(sim, 1, Rc::default(), PATIENCE);
            for (slot, _) in &writes {
                newcomer.history(slot).await.expect("its block can be had");
            }
        };
        assert_eq!(sim.with(archived), Epoch(1));
        assert_eq!([0, 1, 2, 3].map(|place| restart_with(sim, place, heights)), [[true, false]; 4]);
        read_back().await;

        // An empty disk is mended with the one, and not with the others.
        kill(sim, 3);
        sim.with(|World { hosts, outside, .. }| {
            hosts[3].disks.restore(Disks::default(), Restore::Data);
            outside.oracle.damage(3, true);
        });
        start(sim, 3);
        seconds(30).await;
        let is_mended =
            |world: &mut World| world.hosts[3].status().is_some_and(|(it, _)| it.mending.is_none());
        assert!(within(sim, 300, is_mended).await);
        assert_eq!(restart_with(sim, 3, heights), [true, false]);

        sim.with(|world| world.outside.tap = None);
        assert!(within(sim, 300, |world| archived(world) > Epoch(40)).await);
        seconds(10).await;
        assert_eq!([0, 1, 2, 3].map(|place| restart_with(sim, place, heights)), [[false, false]; 4]);
        read_back().await;
    });
}
