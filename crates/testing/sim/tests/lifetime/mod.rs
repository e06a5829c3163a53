//! What a federation meets in its first month: lapses, draws of keepers, pruning, long sleeps, and new stakes and keys.

use harborline_sim::{Character, Episode, Life, Plan, Report, Work, run_plans};

const UNBRIDGED: &str = "changes of keys that no landmark bridges";

/// Checkpoints must also lead all the way from genesis.
fn pass(plan: Plan) -> Report {
    let report = crate::pass(plan);
    assert_eq!(report.count(UNBRIDGED), 0, "a newcomer with only genesis must walk");
    report
}

/// Equal, honest peers that each keep every shard, with no faults. Block stores are pruned only as the store itself
/// does it.
fn calm(peers: usize, episodes: &[(u64, Episode)]) -> Plan {
    let mut plan = Plan::new(1);
    (plan.settings.epoch_blocks, plan.settings.fold_period, plan.settings.keepers_per_shard) = (100, 4, 20);
    (plan.settings.shards, plan.settings.presence_epochs) = (proofs::Shards::new(1).unwrap(), 6);
    Plan {
        stakes: vec![1000; peers],
        peers: (0..peers).map(|broker| Character { broker, ..Character::default() }).collect(),
        life: Some(Life { episodes: episodes.into(), ..Life::default() }),
        faults: Vec::new(),
        work: vec![Work::Book],
        blocks: 40,
        latency_ms: 20,
        slowness_ms: 5,
        rest_ms: 20_000,
        ..plan
    }
}

/// With the default epochs and checkpoints. The peer must be shown that the tip extends block 3,000. That takes the
/// hash of the first 2,048 blocks. It is on the edge of block 3,000 itself, but was looked for only in block 2,047,
/// which every block store has dropped.
#[test]
fn an_empty_disk_is_mended_after_the_others_have_pruned_their_shelves() {
    let mut plan =
        calm(4, &[(9300, Episode::Sleep { peer: 0, blocks: 1, is_polite: false, loses_disk: true })]);
    (plan.settings.epoch_blocks, plan.settings.checkpoint_epochs) = (1000, 2);
    pass(plan);
}

/// Each of `rotated` is given new keys in turn, and then the first peer loses its disk.
fn with_new_keys(rotated: &[usize], is_renamed: bool) -> Plan {
    let loss = Episode::Sleep { peer: 0, blocks: 1, is_polite: false, loses_disk: true };
    let rotations = rotated.iter().map(|&peer| Episode::Rotate { peer, is_renamed });
    let mut plan = calm(4, &Vec::from_iter((80..).step_by(80).zip(rotations.chain([loss]))));
    plan.settings.epoch_blocks = 20;
    plan
}

#[test]
fn an_empty_disk_is_mended_with_the_pieces_that_its_peer_held_under_its_old_keys() {
    pass(with_new_keys(&[0], false));
}

#[test]
fn an_empty_disk_is_mended_with_the_pieces_that_its_peer_held_under_its_old_keys_and_name() {
    pass(with_new_keys(&[0], true));
}

#[test]
fn an_empty_disk_is_mended_from_the_archive_when_no_other_seat_of_its_old_blocks_answers() {
    pass(with_new_keys(&[1, 2, 3], false));
}

/// One broker replaces its keys, and the last peer is down for the first three checkpoints after that, if
/// `misses_first`. It is up for the next 25. It is then down for four more, and comes back with an empty disk.
fn with_one_rekey(misses_first: bool) -> Plan {
    let sleep =
        |blocks, loses_disk: bool| Episode::Sleep { peer: 3, blocks, is_polite: !loses_disk, loses_disk };
    let episodes = [(150, Episode::Rekey { broker: 0 }), (3000, sleep(400, true)), (170, sleep(350, false))];
    calm(4, &episodes[..2 + usize::from(misses_first)])
}

#[test]
fn an_empty_disk_catches_up_after_a_long_absence_and_one_brokers_new_keys() {
    pass(with_one_rekey(false));
}

/// The registry keeps only the first and the newest checkpoints of each table of brokers, whoever signed them.
#[test]
fn the_landmarks_that_bridge_one_brokers_new_keys_are_not_forgotten() {
    pass(with_one_rekey(true));
}

/// Two brokers of four replace their keys, two checkpoints apart. If asked, a third sleeps through both changes.
fn with_two_rekeys(has_sleeper: bool) -> Plan {
    let sleep = Episode::Sleep { peer: 0, blocks: 150, is_polite: true, loses_disk: true };
    let episodes = [(60, Episode::Rekey { broker: 2 }), (110, Episode::Rekey { broker: 3 }), (5, sleep)];
    let mut plan = Plan { blocks: 160, ..calm(4, &episodes[..2 + usize::from(has_sleeper)]) };
    plan.settings.epoch_blocks = 12;
    plan
}

#[test]
fn landmarks_lead_from_genesis_in_hops_after_two_brokers_of_four_replaced_their_keys() {
    pass(with_two_rekeys(false));
}

/// As in lifetime 277. The first new key is vouched for by only half of the stake, and the second leaves only half
/// of the old keys. So no signatures lead from genesis, and a new client walks.
#[test]
fn a_new_client_reads_after_two_brokers_of_four_replaced_their_keys_while_a_third_slept() {
    assert_eq!(crate::pass(with_two_rekeys(true)).count(UNBRIDGED), 1);
}

/// That walk grows with the log, where newcomers are promised logarithmic proofs.
#[test]
#[should_panic(expected = "a newcomer with only genesis must walk")]
fn landmarks_lead_from_genesis_though_a_broker_slept_while_two_of_four_replaced_their_keys() {
    pass(with_two_rekeys(true));
}

/// As in lifetime 1129. Genesis still counts their stake, so no checkpoint leads from it unless they go on signing.
#[test]
fn landmarks_lead_from_genesis_after_three_brokers_of_six_gave_up_their_stake() {
    let episodes = [0, 1, 2].map(|broker| (1 + 4 * broker as u64, Episode::Stake { broker, stake: 0 }));
    let mut plan = Plan { blocks: 60, ..calm(6, &episodes) };
    plan.settings.epoch_blocks = 12;
    assert_eq!(pass(plan).count("episode: Stake"), 3);
}

/// The first newcomer sleeps while the founders, who are its contacts and all the pool that it knows, are replaced.
#[test]
fn a_sleeper_is_found_though_every_peer_that_it_knows_has_gone() {
    let sleep = Episode::Sleep { peer: 5, blocks: 600, is_polite: true, loses_disk: false };
    let mut plan = calm(5, &[(30, sleep)]).with_churn();
    plan.settings.epoch_blocks = 20;
    assert_eq!(pass(plan).count("episode: Sleep"), 1);
}

/// Five peers restart in turn, as for an upgrade, which moves some of the 16 shards. Each has one keeper.
fn with_moving_shards(seed: u64, stumbles: bool) -> Plan {
    let episodes = [(5, Episode::Upgrade { blocks: 25 }), (1, Episode::Stumble { blocks: 200 })];
    let mut plan =
        Plan { seed, imported: 300, rest_ms: 2000, ..calm(5, &episodes[..1 + usize::from(stumbles)]) };
    (plan.settings.shards, plan.settings.keepers_per_shard) = (proofs::Shards::new(16).unwrap(), 1);
    plan.settings.epoch_blocks = 1000;
    plan
}

#[test]
fn imported_rows_outlive_the_moves_of_their_shards() {
    (1..=3).for_each(|seed| _ = pass(with_moving_shards(seed, false)));
}

/// It starts with a registry from before it was given the shard, and the old keeper may have deleted its rows by then.
#[test]
fn a_keeper_that_restarts_just_after_it_has_filled_a_shard_keeps_it() {
    (1..=3).for_each(|seed| _ = pass(with_moving_shards(seed, true)));
}

/// The last of ten peers is away for a while, with the only copies of some shards. If asked, the others restart in turn meanwhile.
fn with_absent_keeper(upgrades: bool) -> Plan {
    let sleep = Episode::Sleep { peer: 9, blocks: 260, is_polite: true, loses_disk: false };
    let episodes = [(5, sleep), (30, Episode::Upgrade { blocks: 20 })];
    let Plan { stakes, peers, life, .. } = calm(10, &episodes[..1 + usize::from(upgrades)]);
    Plan { stakes, peers, life, ..with_moving_shards(1, false) }
}

#[test]
fn imported_rows_outlive_their_keepers_absence() {
    pass(with_absent_keeper(false));
}

/// Of two absent keepers, the one that went last never had the shard.
#[test]
fn an_absent_keeper_is_not_let_go_for_an_absent_heir_that_has_nothing() {
    pass(with_absent_keeper(true));
}

#[test]
fn the_first_lifetimes_keep_every_promise() {
    let plans = (1..).map(Plan::lifetime).filter(|plan| plan.blocks == 300 && plan.peers.len() <= 5).take(8);
    let (sum, failures) = run_plans(plans.collect(), 4, |_, _, _| {});
    assert!(
        failures.is_empty(),
        "replay one with `cargo run -p harborline-sim -- --lifetime SEED`: {failures:#?}"
    );
    assert_eq!(sum.count(UNBRIDGED), 0);
    for sight in ["episode: Sleep", "action: leave", "action: filled", "heartbeats of peers that were away"] {
        assert!(sum.count(sight) > 0, "{sight} never came about");
    }
}

/// `harborline-sim 1 --soak 365` runs the whole year.
#[test]
fn a_week_of_nights_a_weekend_and_new_offices_loses_no_booking() {
    let report = crate::pass(Plan::soak(1, 7));
    assert!(report.count("epochs") >= 700 && report.count("episode: Sleep") >= 8, "{:?}", report.counts);
    assert_eq!(report.count("founders replaced"), 4);
}
