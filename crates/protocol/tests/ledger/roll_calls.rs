//! What a roll call does for a shard whose keepers have died, and that it does nothing for a liar.

use std::collections::BTreeSet;

use fixtures::{Log, card, found_on, settings};
use proofs::codec::List;
use proofs::registry::{Action, BrokerOp, Refusal};
use proofs::settings::Settings;
use proofs::{Hash, PeerId, Protocol, Shard, Shards};

use crate::snapshots::{archiving, with_snapshots};
use crate::{COMMITTED, refused};

const SHARD: Shard = Shard(0);
/// A call is over by then.
const CALL_BLOCKS: u64 = 56;

fn three_keepers() -> Settings {
    Settings {
        shards: Shards::new(1).unwrap(),
        keepers_per_shard: 3,
        keeper_term_blocks: u32::MAX,
        epoch_blocks: 100,
        presence_epochs: 255,
        ..settings()
    }
}

/// Twelve brokers with a peer each. The shard has a snapshot, so keepers can be let go.
fn log() -> Log {
    with_snapshots(&[(1, 1); 12], three_keepers())
}

fn keepers(log: &Log) -> BTreeSet<PeerId> {
    log.tip.registry.keepers(SHARD).map(|keeper| log.tip.registry.find(&keeper.key).unwrap().0).collect()
}

/// Adds blocks in which all but the `dead` answer calls and fill their shards. Returns how many answers committed.
fn run(log: &mut Log, blocks: u64, dead: &BTreeSet<PeerId>) -> usize {
    let mut answers = 0;
    for _ in 0..blocks {
        let (registry, epoch) = (log.tip.registry.clone(), log.opening().0.epoch());
        let live = Vec::from_iter(registry.peers().filter(|(id, _)| !dead.contains(id)));
        let called = live.iter().filter(|(id, _)| registry.is_called(*id));
        let mut said = Vec::from_iter(called.map(|(_, peer)| log.act(&peer.name, Action::Present(epoch))));
        answers += said.len();
        said.extend(live.iter().filter_map(|(id, peer)| {
            let shards = List::first_of(registry.entry(*id)?.filling.iter().map(|(shard, _)| *shard));
            (!shards.is_empty()).then(|| log.act(&peer.name, Action::Filled(shards)))
        }));
        said.extend(archiving(log, |name| live.iter().any(|(_, peer)| &*peer.name == name)));
        log.add(&said);
    }
    answers
}

fn call(log: &mut Log) {
    assert_eq!(log.submit(log.act("b0.0", Action::CallRoll(SHARD))), COMMITTED);
}

#[test]
fn keepers_that_all_ignore_a_call_get_stand_ins_and_stay_listed_and_present() {
    let mut log = log();
    let dead = keepers(&log);
    call(&mut log);
    run(&mut log, 47, &dead);
    assert_eq!(keepers(&log), dead, "their time is not up");
    run(&mut log, 300, &dead);
    let (registry, stand_ins) = (&log.tip.registry, &keepers(&log) - &dead);
    assert!(keepers(&log).is_superset(&dead) && stand_ins.len() == 3, "{:?}", keepers(&log));
    let id = |keeper: proofs::Contact| registry.find(&keeper.key).unwrap().0;
    assert_eq!(BTreeSet::from_iter(registry.keepers(SHARD).take(3).map(id)), stand_ins);
    assert_eq!(BTreeSet::from_iter(registry.holders(SHARD).map(id)), stand_ins);
}

#[test]
fn one_answer_leaves_the_shard_as_it_was() {
    let mut log = log();
    let before = keepers(&log);
    call(&mut log);
    let dead = before.iter().copied().skip(1).collect();
    assert_eq!(run(&mut log, 1, &dead), 1);
    assert!(!log.tip.registry.has_open_call(SHARD), "the others need not answer");
    assert_eq!(run(&mut log, 2 * CALL_BLOCKS, &dead), 0);
    assert_eq!(keepers(&log), before);
    assert!(before.iter().all(|id| !log.tip.registry.is_called(*id)));
}

#[test]
fn stand_ins_that_die_get_stand_ins_too() {
    let mut log = log();
    for count in [6, 9] {
        let dead = keepers(&log);
        call(&mut log);
        run(&mut log, 2 * CALL_BLOCKS, &dead);
        assert_eq!(keepers(&log).len(), count);
    }
}

/// Stand-ins are among the idlest peers, so it is the keepers that come back which another peer could relieve.
#[test]
fn a_keeper_that_stays_silent_sets_off_no_run_of_moves() {
    let mut log =
        with_snapshots(&[(1, 1); 6], Settings { shards: Shards::new(4).unwrap(), ..three_keepers() });
    let first = keepers(&log);
    call(&mut log);
    run(&mut log, 2 * CALL_BLOCKS, &first);
    let silent = BTreeSet::from_iter(first.into_iter().take(1));
    for broker in 0..6 {
        let card = card(&log.genesis, broker, &format!("idle{broker}"));
        assert_eq!(log.submit(log.order(broker, BrokerOp::Enrol { card, may_write: false })), COMMITTED);
        log.submit(log.act(&format!("idle{broker}"), Action::Present(log.opening().0.epoch())));
    }
    run(&mut log, CALL_BLOCKS, &silent);
    let settled = keepers(&log);
    for _ in 0..CALL_BLOCKS {
        run(&mut log, 1, &silent);
        assert_eq!(keepers(&log), settled);
    }
}

/// Whoever is down, and whenever calls come, the first keepers have the shard to themselves once all are back.
#[test]
fn no_run_of_calls_and_outages_wins_anyone_a_place() {
    for seed in 0..12_u64 {
        let mut log = log();
        let first = keepers(&log);
        for turn in 0..6_u64 {
            let lot = Hash::of("outage", &(seed, turn));
            let is_down = |id: &PeerId| turn == 0 || lot.0[id.0 as usize] < 180;
            let dead = keepers(&log).into_iter().filter(is_down).collect();
            log.submit(log.act("b0.0", Action::CallRoll(SHARD)));
            run(&mut log, if turn == 0 { CALL_BLOCKS } else { u64::from(lot.0[31] % 80) }, &dead);
            assert!(keepers(&log).is_superset(&first), "seed {seed}: a keeper was let go");
        }
        run(&mut log, 3 * CALL_BLOCKS, &BTreeSet::new());
        assert_eq!(keepers(&log), first, "seed {seed}");
    }
}

#[test]
fn calls_are_rationed_by_broker_and_a_shard_has_one_at_a_time() {
    let settings = Settings { shards: Shards::new(64).unwrap(), ..three_keepers() };
    let mut log = Log::new(found_on(Protocol::NEWEST, &[(1, 2); 4], settings));
    let mut call = |signer, shard| log.submit(log.act(signer, Action::CallRoll(Shard(shard))));
    (0..32).for_each(|shard| assert_eq!(call("b0.0", shard), COMMITTED));
    assert_eq!(call("b0.1", 32), refused(Refusal::NoRoom));
    assert_eq!(call("b1.0", 31), refused(Refusal::Needless));
    assert_eq!(call("b1.0", 64), refused(Refusal::NoSuch));
    assert_eq!(call("b1.0", 32), COMMITTED);
}
