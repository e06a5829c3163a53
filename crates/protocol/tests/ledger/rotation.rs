//! Who keeps a shard in the long run, when some brokers enrol many peers and claim to hold whatever they are given.

use std::collections::BTreeSet;
use std::ops::Range;

use fixtures::{Log, card, found, settings};
use proofs::codec::List;
use proofs::genesis::Founding;
use proofs::registry::{Action, BrokerOp, Registry};
use proofs::settings::Settings;
use proofs::{BrokerId, Epoch, Genesis, Hash, PeerId, Shard, Shards};

use crate::snapshots::{archiving, with_snapshots};

const TERM: u64 = 16;

fn rotating(shards: usize, keepers_per_shard: u8) -> Settings {
    let (shards, keeper_term_blocks) = (Shards::new(shards).unwrap(), TERM as u32);
    Settings {
        shards,
        keepers_per_shard,
        keeper_term_blocks,
        epoch_blocks: 500,
        presence_epochs: 255,
        ..settings()
    }
}

/// Adds a block in which every peer says that it has filled all its shards.
fn fill(log: &mut Log) {
    let registry = log.tip.registry.clone();
    let said = registry.peers().filter_map(|(id, peer)| {
        let shards = List::first_of(registry.entry(id)?.filling.iter().map(|(shard, _)| *shard));
        (!shards.is_empty()).then(|| log.act(&peer.name, Action::Filled(shards)))
    });
    log.add(&Vec::from_iter(said.chain(archiving(log, |_| true))));
}

fn keepers(registry: &Registry, shard: Shard) -> BTreeSet<PeerId> {
    registry.keepers(shard).map(|keeper| registry.find(&keeper.key).unwrap().0).collect()
}

fn brokers(registry: &Registry, shard: Shard) -> Vec<u32> {
    registry.keepers(shard).map(|keeper| registry.find(&keeper.key).unwrap().1.broker.0).collect()
}

/// Each of the last ten brokers enrols more peers, which arrive idle.
fn enrol_idlers(log: &mut Log, numbers: Range<u32>) {
    for number in numbers {
        let names = (9..19).map(|broker| (broker, format!("idle{broker}.{number}")));
        let enrol = |(broker, name): (u32, String)| {
            log.order(broker, BrokerOp::Enrol { card: card(&log.genesis, broker, &name), may_write: false })
        };
        log.add(&Vec::from_iter(names.clone().map(enrol)));
        log.add(&Vec::from_iter(names.map(|(_, name)| log.act(&name, Action::Present(Epoch(0))))));
    }
}

/// Nine brokers have a tenth of the stake each, and ten more share the last tenth.
fn with_ten_small_brokers(peers_of_the_small: u32, settings: Settings) -> Log {
    with_snapshots(&[&[(10, 2); 9][..], &[(1, peers_of_the_small); 10]].concat(), settings)
}

/// They also give places up on purpose, so that their fellows can take those while they take others.
#[test]
fn idle_peers_buy_a_tenth_of_the_stake_no_shard() {
    let mut log = with_ten_small_brokers(0, Settings { keeper_term_blocks: u32::MAX, ..rotating(32, 5) });
    for wave in 0..4 {
        let registry = log.tip.registry.clone();
        for (id, _) in registry.peers_of(BrokerId(9 + wave)) {
            log.submit(log.order(9 + wave, BrokerOp::Revoke(id)));
        }
        enrol_idlers(&mut log, 3 * wave..3 * wave + 3);
        (0..40).for_each(|_| fill(&mut log));
    }
    let small = |shard| brokers(&log.tip.registry, shard).into_iter().filter(|broker| *broker >= 9).count();
    let places = Vec::from_iter(Shards::new(32).unwrap().all().map(small));
    // Twice their share of the 160 places.
    assert!(
        places.iter().all(|count| *count < 3) && (16..=32).contains(&places.iter().sum::<usize>()),
        "{places:?}"
    );
}

#[test]
fn draws_go_by_stake_and_cost_a_copy_each_and_the_drawn_keep_their_places() {
    let mut log = with_ten_small_brokers(8, rotating(1, 3));
    let (mut drawn, mut copies) = (Vec::new(), 0);
    for _ in 0..100 * TERM {
        let before = keepers(&log.tip.registry, Shard(0));
        fill(&mut log);
        let (registry, height) = (&log.tip.registry, log.tip.id.height.0);
        for successor in &keepers(registry, Shard(0)) - &before {
            drawn.extend(height.is_multiple_of(TERM).then(|| registry.peer(successor).unwrap().broker.0));
            copies += 1;
        }
        let kept = brokers(registry, Shard(0));
        assert!((3..=4).contains(&kept.len()), "{kept:?}");
        assert!(drawn.iter().rev().take(3).all(|broker| kept.contains(broker)), "{drawn:?} {kept:?}");
    }
    let small = drawn.iter().filter(|broker| **broker >= 9).count();
    assert!(
        drawn.len() == 100 && (2..=22).contains(&small) && copies <= 103,
        "{copies} copies for {drawn:?}"
    );
}

#[test]
fn a_drawn_keeper_has_long_to_fill_and_no_one_makes_way_until_it_has() {
    let settings = Settings { epoch_blocks: 8, presence_epochs: 2, ..rotating(1, 2) };
    let mut log = with_snapshots(&[(1, 1); 12], settings);
    let founders = keepers(&log.tip.registry, Shard(0));
    let mut ever = BTreeSet::new();
    for _ in 0..2 * settings.presence_blocks() / 8 {
        let beat = |broker| log.act(&format!("b{broker}.0"), Action::Present(log.opening().0.epoch()));
        log.add(&Vec::from_iter((0..12).map(beat)));
        log.idle(7);
        let now = keepers(&log.tip.registry, Shard(0));
        assert!(now.is_superset(&ever) && now.is_superset(&founders));
        ever = now;
    }
    assert!(ever.len() > 4, "{ever:?}");
}

#[test]
fn no_keeper_is_drawn_while_keepers_have_the_only_copies_of_imported_rows() {
    let founding = found(&[(1, 1); 12], rotating(1, 2)).founding().clone();
    let imported = List::first_of([Hash::of("rows", &0u8)]);
    let mut log = Log::new(Genesis::new(Founding { imported, ..founding }).unwrap().into());
    let founders = keepers(&log.tip.registry, Shard(0));
    (0..5 * TERM).for_each(|_| fill(&mut log));
    assert_eq!(keepers(&log.tip.registry, Shard(0)), founders);
}

/// A keeper's term is hours long, and a shard that is full of unfolded runs takes no writes.
#[test]
fn a_shard_whose_keepers_fold_nothing_gets_another_within_a_thousand_blocks() {
    let keeper_term_blocks = Settings::default().keeper_term_blocks;
    let mut log = Log::new(found(&[(1, 1); 12], Settings { keeper_term_blocks, ..rotating(1, 2) }));
    let founders = keepers(&log.tip.registry, Shard(0));
    for block in 0..1000 {
        log.submit(log.sign(0, &format!("dock/{block}=a")));
    }
    assert_ne!(keepers(&log.tip.registry, Shard(0)), founders, "it has the same keepers");
}

#[test]
fn readers_ask_brokers_in_an_order_that_more_peers_do_not_change() {
    let order =
        |peers| brokers(found(&[(1, 2), (1, 2), (1, 2), (1, peers)], rotating(1, 100)).registry(), Shard(0));
    assert_eq!(order(2), order(60)[..8]);
    assert_eq!(BTreeSet::from_iter(&order(60)[..4]).len(), 4);
}
