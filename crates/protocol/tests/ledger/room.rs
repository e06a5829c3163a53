//! A broker that floods a shard with distinct keys uses up its own room, and no one else's.

use fixtures::{Log, found, settings};
use proofs::Shards;
use proofs::outcome::Verdict;
use proofs::settings::Settings;
use proofs::table::{CUT_WEIGHT_MAX, CUTS_MAX};

use crate::{COMMITTED, winners};

fn one_shard() -> Log {
    Log::new(found(&[(1, 1); 4], Settings { shards: Shards::new(1).unwrap(), fold_period: 32, ..settings() }))
}

/// Deletes `count` keys of `broker`'s own, whose names have at least `length` bytes.
fn deleting(broker: u32, folder: usize, count: usize, length: usize) -> String {
    (0..count).map(|key| format!("@b{broker}/{folder}/{key:0length$}= ")).collect()
}

#[test]
fn a_flood_of_distinct_keys_leaves_room_for_others_though_no_fold_comes_for_64_blocks() {
    let mut log = one_shard();
    for block in 0..64 {
        let mut all = Vec::from_iter((0..20).map(|nth| log.sign(0, &format!("@b0/{block}/{nth}=1"))));
        // Large ones take most of the room, and ever smaller ones what is left.
        let sizes = [(200, 180, 8), (20, 180, 12), (2, 180, 12), (1, 1, 40)];
        let flood = sizes.into_iter().flat_map(|(count, length, copies)| vec![(count, length); copies]);
        all.extend(
            flood.enumerate().map(|(nth, (count, length))| log.sign(1, &deleting(1, nth, count, length))),
        );
        let verdicts = log.add(&all);
        assert_eq!(verdicts[..20], [COMMITTED; 20], "in block {block}");
        assert!(verdicts[20..].contains(&Some(Verdict::Full)) && !winners(&verdicts[20..]).is_empty());
        let runs = log.block(block + 1).runs.as_ref().unwrap();
        assert!(runs.values().all(|run| run.summary().weight <= CUT_WEIGHT_MAX));
    }
    assert!(log.tip.table.entry(log.shard("@b0/0/0")).unwrap().cuts.len() >= CUTS_MAX - 1);
}

#[test]
fn of_two_transactions_that_each_need_most_of_a_shard_the_lot_picks_one() {
    let (log, mut wins) = (one_shard(), [0, 0]);
    for _ in 0..16 {
        let [large, larger] =
            [(1, 800), (2, 1000)].map(|(by, count)| log.sign(by, &deleting(by, 0, count, 180)));
        let all = [large, larger, log.sign(0, "dock/a:=1")];
        let outcomes = &log.decide(&[log.batch(&all)]).block.step.changes.outcomes;
        let verdicts = all.map(|each| Some(outcomes.get(&each.id())?.verdict));
        let [winner, 2] = winners(&verdicts)[..] else { panic!("{verdicts:?}") };
        wins[winner] += 1;
    }
    assert!(!wins.contains(&0), "{wins:?}");
}
