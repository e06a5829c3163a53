//! A peer that loses files of the archive while it runs, and is not restarted.

use proofs::registry::Bundle;
use proofs::{Epoch, Shard};
use protocol::storage::archive::Segment;
use store::Files;

use super::*;

/// Nothing takes stock here, so only audits and their reads find the loss.
#[test]
fn a_running_peer_refills_the_volumes_that_it_has_lost() {
    let delete = |files: &dyn Files, name: &str| files.remove(name);
    let garble = |files: &dyn Files, name: &str| files.write(name, 0, &vec![7; files.len(name)? as usize]);
    for spoil in [delete, garble] {
        let mut plan = calm(4);
        (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (30, u8::MAX);
        play(plan, async |sim| {
            let has_all = |world: &mut World| {
                let disk = world.hosts[3].disks.archive(world.outside.genesis.id());
                (1..=8).all(|epoch| {
                    let volumes = disk.volumes(Shard(0), Some(Bundle::Epoch(Epoch(epoch))));
                    volumes.into_iter().any(|volume| disk.read(volume, Segment::Stripe(0)).is_some())
                })
            };
            reach(sim, 265).await;
            assert!(sim.with(has_all));
            let files = sim.with(|world| world.hosts[3].disks.files.clone());
            for name in files.names().unwrap().iter().filter(|name| name.starts_with("archive-")) {
                spoil(&files, name).unwrap();
            }
            sim.with(|world| world.outside.oracle.damage(3, false));
            assert!(!sim.with(has_all));
            assert!(within(sim, 200, has_all).await, "it never notices");
        });
    }
}
