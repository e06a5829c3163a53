//! Whatever a broker keeps or archives, its regular voters have.

use harborline_proofs::registry::{Action, BrokerOp};
use harborline_proofs::settings::Settings;
use harborline_proofs::{BrokerId, PeerId, Shards};

use super::world::{World, usual};

/// Each broker's office has the broker's number. The laptops are standby voters from the start, or else once they have
/// taken their share.
fn rolled_out(brokers: u32, laptops: u32, from_the_start: bool) -> World {
    let settings = Settings { shards: Shards::new(16).unwrap(), ..usual() };
    let mut world = World::new(&vec![(1, 1); brokers as usize], settings, true);
    world.copy_blocks = 4;
    let (mut enrolments, mut demotions) = (Vec::new(), Vec::new());
    for broker in (0..brokers * laptops).map(|nth| BrokerId(nth % brokers)) {
        demotions.push((broker, BrokerOp::SetStandby(PeerId(world.enrolled), true)));
        enrolments.push(world.enrolment(broker, true));
    }
    world.block(world.orders(enrolments));
    world.run(if from_the_start { 0 } else { 600 });
    world.block(world.orders(demotions));
    world.run(900);
    world
}

#[test]
fn offices_keep_every_shard_and_all_of_the_archive_however_many_laptops_there_are() {
    for (brokers, laptops, from_the_start) in [(3, 14, true), (3, 14, false), (20, 3, true), (20, 3, false)] {
        let mut world = rolled_out(brokers, laptops, from_the_start);
        let is_office = |id: PeerId| id.0 < brokers;
        for shard in world.settings.shards.all() {
            let offices = world.registry.serving_keepers(shard).filter(|id| is_office(*id)).count();
            let places = u32::from(world.settings.keepers_per_shard);
            assert_eq!(offices as u32, brokers.min(places), "{shard} among {brokers}");
        }
        assert_eq!(world.fewest_places(is_office), 200);
        // Laptops are idler than offices for good, and must not be appointed over and over for that.
        let before = world.copies.clone();
        let moves = (0..200).map(|_| {
            world.run(1);
            world.copies.difference(&before).count()
        });
        assert!(moves.max() <= Some(2));
    }
}

#[test]
fn laptops_stand_in_for_an_office_that_is_away_and_make_way_when_it_is_back() {
    let (mut world, office) = (rolled_out(3, 14, true), PeerId(0));
    world.away.insert(office);
    world.block(vec![world.deed(office, Action::Leave)]);
    world.run(300);
    assert_eq!(world.fewest_places(|id| id != office), 200);
    world.away.clear();
    world.run(300);
    assert_eq!(world.registry.shards_kept_by(office).len(), 16);
    assert_eq!(world.fewest_places(|id| id.0 < 3), 200);
}

#[test]
fn offices_keep_every_shard_however_many_kiosks_there_are() {
    for (brokers, kiosks) in [(3, 13), (30, 3)] {
        let settings = Settings { shards: Shards::new(16).unwrap(), ..usual() };
        let mut world = World::new(&vec![(1, 1); brokers as usize], settings, true);
        world.copy_blocks = 4;
        (0..kiosks).for_each(|_| world.enrol_kiosks(&Vec::from_iter((0..brokers).map(BrokerId))));
        world.run(1500);
        for shard in settings.shards.all() {
            let offices = world.registry.serving_keepers(shard).filter(|id| id.0 < brokers).count() as u32;
            let wanted = brokers.min(settings.keepers_per_shard.into());
            assert!(offices >= wanted, "{offices} of {brokers} offices keep shard {shard}");
        }
    }
}
