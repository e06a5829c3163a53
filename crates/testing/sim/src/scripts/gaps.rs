//! Gaps that open in the block store of a peer that runs on, and is not restarted.

use proofs::{Epoch, PeerKey};
use protocol::Stored;
use store::{Files, Store};

use super::*;

fn is_mending(world: &World, place: MachineId) -> bool {
    world.hosts[place].status().expect("it is up").0.mending.is_some()
}

/// The blocks up to `last` whose header, pool or pieces the peer's disk lacks.
fn lacked(sim: &Sim, place: MachineId, last: Height) -> Vec<Height> {
    let stored = sim.with(|World { hosts, outside, .. }| {
        let files = hosts[place].disks.files.copy();
        // Opening the store would put back the WAL's copies, which a peer that runs on does not read.
        files.remove("journal").unwrap();
        let (store, _) = Store::open(Arc::new(files), outside.genesis.id()).unwrap();
        Stored::new(&outside.genesis, store.block_store())
    });
    let share = |height| {
        let header = stored.header(height)?;
        stored.pool(header.epoch).and(stored.block_store.share(header.id()))
    };
    Height(1).through(last).filter(|height| share(*height).is_none()).collect()
}

#[test]
fn an_epoch_in_which_every_voter_skipped_blocks_is_archived() {
    let mut plan = calm(4);
    plan.settings.epoch_blocks = 700;
    play(plan, async |sim| {
        reach(sim, 20).await;
        for place in 0..4 {
            let key = sim.with(|world| world.hosts[place].key);
            let until = sim.oracle().saved.plus(150);
            let cut_off = move |from: MachineId, to: &[PeerKey], message: &Message| {
                let others = to.iter().copied().filter(|to| (*to == key) == (from == place));
                Some(vec![(others.collect(), message.clone())])
            };
            sim.with(|world| world.outside.tap = Some(Box::new(cut_off)));
            reach(sim, until.0).await;
            sim.with(|world| world.outside.tap = None);
            assert!(
                within(sim, 60, |world| world.hosts[place].status().unwrap().0.tip.height >= until).await
            );
        }
        assert!(sim.oracle().saved < Height(700), "the gaps are not all in one epoch");
        reach(sim, 700).await;
        let is_archived = |world: &mut World| world.outside.oracle.registry().archive().archived >= Epoch(1);
        assert!(within(sim, 200, is_archived).await, "the epoch is never archived");
        assert!(sim.with(|world| (0..4).all(|place| !is_mending(world, place))));
    });
}

#[test]
fn a_running_peer_says_that_it_is_mending_until_it_has_the_blocks_that_it_lost() {
    let delete = |files: &dyn Files, name: &str| files.remove(name);
    let halve = |files: &dyn Files, name: &str| files.truncate(name, files.len(name)? / 2);
    let mut plan = calm(4);
    plan.settings.epoch_blocks = 100;
    play(plan, async |sim| {
        // Some headers are still in memory then, and some are not.
        reach(sim, 350).await;
        for name in ["blocks-0", "blocks-0.index"] {
            for spoil in [delete, halve] {
                let saved = sim.oracle().saved;
                assert!(!sim.with(|world| is_mending(world, 3)));
                sim.with(|world| spoil(&world.hosts[3].disks.files, name)).unwrap();
                assert_ne!(lacked(sim, 3, saved.minus(5)), []);
                assert!(within(sim, 10, |world| is_mending(world, 3)).await, "it never misses {name}");
                assert!(within(sim, 200, |world| !is_mending(world, 3)).await, "it never mends {name}");
                seconds(1).await;
                assert_eq!(lacked(sim, 3, saved), [], "after the loss of {name}");
            }
        }
    });
}
