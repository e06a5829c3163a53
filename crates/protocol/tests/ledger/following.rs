//! Folds, steps and snapshots give the state that deciding gave, or nothing.

use fixtures::{Log, broker, damaged, found, peer};
use harborline_protocol::ledger::{Gap, Sources, State, StateDelta, StateTransfer};
use proofs::codec::{decode, encode};
use proofs::genesis::Founding;
use proofs::registry::{GovernanceOp, Peer, Registry};
use proofs::settings::Settings;
use proofs::{BrokerId, Genesis, Hash, Height, PeerKey, Shards};

use crate::conflict;

#[test]
fn an_unacceptable_fold_changes_nothing() {
    let (mut log, mut fork) = (Log::default(), Log::default());
    for (log, value) in [(&mut log, "true"), (&mut fork, "forged")] {
        log.submit(log.sign(0, &format!("dock/a={value}")));
        log.idle(2);
    }
    let table = |log: &Log, fold| log.decide(&[log.folding(fold)]).block.state.header().table;
    let unfolded = |log: &Log| log.decide(&[]).block.state.header().table;
    let good = log.fold("dock/a", 1);
    assert_eq!(table(&log, fork.fold("dock/a", 1)), unfolded(&log));
    assert_eq!(table(&log, log.fold("dock/a", 0)), unfolded(&log));
    for changed in damaged(&good).filter(|fold| fold.check().is_ok()) {
        assert_eq!(table(&log, changed), unfolded(&log));
    }

    assert_ne!(table(&log, good.clone()), unfolded(&log));
    log.push(log.decide(&[log.folding(good.clone())]).block);
    assert_eq!(table(&log, good), unfolded(&log));
    assert_eq!(log.get("dock/a").unwrap(), "true");
}

#[test]
fn a_short_fold_cannot_displace_a_longer_one() {
    let mut log = Log::default();
    for _ in 0..2 {
        log.submit(log.sign(0, "dock/a=1"));
        log.idle(2);
    }
    let [short, long] = [1, 4].map(|last| log.folding(log.fold("dock/a", last)));
    for batches in [[short.clone(), long.clone()], [long, short]] {
        let table = &log.decide(&batches).block.state.table;
        assert_eq!(table.entry(log.shard("dock/a")).unwrap().folded.height, Height(4));
    }
}

#[test]
fn applying_steps_reproduces_every_block_through_two_epochs() {
    let log = Log::busy(17);
    let mut state = std::sync::Arc::new(State::genesis(&log.genesis));
    for height in 1..=17 {
        let step: StateDelta = decode(&encode(&log.block(height).step)).unwrap();
        state = state.apply(log.pool(height), &step).unwrap().state;
        assert_eq!(encode(&state.snapshot()), encode(&log.block(height).state.snapshot()));
    }
    assert_eq!(state.id, log.tip.id);
}

#[test]
fn a_changed_byte_in_a_step_is_rejected_or_gives_the_same_state() {
    let log = Log::busy(4);
    let (parent, block) = (&log.block(3).state, log.block(4));
    assert!(log.block(2).state.apply(log.pool(4), &block.step).is_err());
    for applied in damaged::<StateDelta>(&block.step).filter_map(|step| parent.apply(log.pool(4), &step).ok())
    {
        // The leader's inputs are not checked here, but they change the id, which no quorum will have notarized.
        if applied.state.id == block.state.id {
            assert_eq!(encode(&applied.state.snapshot()), encode(&block.state.snapshot()));
            assert_eq!(applied.step.changes.outcomes.all(), block.step.changes.outcomes.all());
        }
    }
}

#[test]
fn a_snapshot_lets_a_newcomer_decide_the_same_block() {
    for height in [3, 4, 8, 9] {
        let mut log = Log::busy(height);
        let snapshot: StateTransfer = decode(&encode(&log.tip.snapshot())).unwrap();
        assert!(snapshot.clone().verify(log.genesis.federation(), &log.certified(height - 1)).is_err());
        let state = snapshot.verify(log.genesis.federation(), &log.certified(height)).unwrap();

        let late = log.draft(0, "dock/1/0:=late").read_at(0).sign();
        let (pool, opening) = log.opening();
        let decided = state.decide(&pool, &opening, &log.checked(&[log.batch(std::slice::from_ref(&late))]));
        assert_eq!(log.submit(late), conflict(0, 1));
        assert_eq!(decided.block.state.id, log.tip.id);
    }
}

#[test]
fn a_registry_is_filled_only_with_its_own_rows() {
    let like = Peer { address: None, voter: None, ..peer(0, 0) };
    let large = |count: u32| {
        let key = |number: u32| Peer {
            name: format!("{number:064}").parse().unwrap(),
            key: PeerKey(Hash::of("key", &number).0),
            ..like.clone()
        };
        let peers = [peer(0, 0)].into_iter().chain((1..count).map(key)).collect();
        Registry::found(vec![broker(0, 1)], peers, Vec::new(), Shards::new(1).unwrap(), 1).unwrap().all_rows()
    };
    // The newer has grown by a level.
    let (old, new) = (large(32_000), large(33_000));
    let mut changes = new.without(&old);
    assert!(encode(&changes).len() < encode(&new).len() / 30 && changes.gap().is_some());
    changes.fill(&old);
    assert_eq!(encode(&changes), encode(&new));

    let (mut fetched, mut parts) = (new.first_part(), 1);
    while let Some(gap) = fetched.gap() {
        let mut part = encode(&new.part(gap));
        let honest = decode(&part).unwrap();
        let name = part.windows(50).rposition(|bytes| bytes == [b'0'; 50]).unwrap();
        part[name] = b'1';
        fetched.fill(&decode(&part).unwrap());
        fetched.fill(&honest);
        parts += 1;
    }
    assert_eq!((parts, encode(&fetched)), (3, encode(&new)));
}

#[test]
fn a_large_window_and_both_registries_travel_in_small_parts_while_the_log_moves_on() {
    let settings = Settings { keepers_per_shard: 1, ..Settings::default() };
    let small = found(&[(1, 1); 4], settings);
    let like = Peer { address: None, voter: None, ..peer(0, 0) };
    let clerk = |number: u32| Peer {
        name: format!("{number:064}").parse().unwrap(),
        key: PeerKey(Hash::of("key", &number).0),
        broker: BrokerId(3 + number % 2),
        ..like.clone()
    };
    let peers = (0..4).map(|broker| peer(broker, 0)).chain((0..40_000).map(clerk)).collect();
    let brokers = (0..5).map(|number| broker(number, 1)).collect();
    let registry = Registry::found(brokers, peers, Vec::new(), settings.shards, 1).unwrap().into();
    let mut log = Log::new(Genesis::new(Founding { registry, ..small.founding().clone() }).unwrap().into());
    // The registry that is frozen for the draw keeps the 20,000 peers that this revokes.
    assert_eq!(
        log.submit(log.resolve(&[0, 1, 2, 3], &[GovernanceOp::Remove(BrokerId(4))])),
        crate::COMMITTED
    );
    let mut sources = Sources::default();
    for _ in 0..8 {
        let wide = |nth| String::from_iter((0..1024).map(|key| format!("@b0/{nth}.{key}/a= ")));
        log.add(&Vec::from_iter((0..40).map(|nth| log.sign(0, &wide(nth)))));
    }
    log.idle(56);
    sources.push(&log.tip);

    let (truth, header) = (log.tip.clone(), log.certified(65));
    let mut snapshot: StateTransfer = decode(&encode(&sources.first_part(&truth, Height(0)))).unwrap();
    assert!(snapshot.is_of(&header) && encode(&snapshot).len() < 8 << 20);
    let mut gaps = Vec::new();
    while let Some(gap) = snapshot.gap() {
        assert!(snapshot.clone().verify(log.genesis.federation(), &header).is_err());
        for _ in 0..8 {
            log.idle(1);
            sources.push(&log.tip);
        }
        let honest = encode(&sources.part(header.height, gap).unwrap()());
        assert!(honest.len() < 4 << 20);
        let mut false_part = honest.clone();
        false_part[honest.len() / 2] ^= 1;
        decode(&false_part).iter().chain(&decode(&honest)).for_each(|part| snapshot.fill(part));
        assert!(!gaps.contains(&gap));
        gaps.push(gap);
    }
    assert!(matches!(gaps[..], [Gap::Window(_), .., Gap::Registry(_), Gap::Frozen(_)]), "{gaps:?}");
    let state = snapshot.verify(log.genesis.federation(), &header).unwrap();
    assert!(encode(&state.snapshot()) == encode(&truth.snapshot()));

    // What has changed since then fits in one message.
    let mut later = sources.first_part(&log.tip, header.height);
    later.fill_from(&state);
    assert_eq!(later.gap(), None);
}

#[test]
fn a_changed_byte_in_a_snapshot_is_rejected() {
    let log = Log::busy(4);
    let header = log.certified(4);
    assert!(damaged(&log.tip.snapshot()).all(|each| each.verify(log.genesis.federation(), &header).is_err()));
}

#[test]
fn a_replay_passes_only_the_verdicts_that_the_rules_give() {
    let (mut log, mut other) = (Log::default(), Log::default());
    log.submit(log.sign(0, "dock/a:=first"));
    other.submit(other.sign(0, "dock/b:=first"));
    let late = log.draft(1, "dock/a:=second").read_at(0).sign();
    let batches = [log.batch(std::slice::from_ref(&late))];
    let batch = proofs::transaction::DecodedBatch::encode(log.genesis.id(), [&*late]);
    let body = proofs::body::Body { batch, ..Default::default() };
    // The other log has no conflict to find, so its block is what seats that ignored the window would certify.
    let replay = |decider: &Log| {
        let leaf = decider.decide(&batches).block.state.leaf.clone();
        let header = proofs::CertifiedHeader::vouched(leaf.clone(), leaf.id()).unwrap();
        log.tip.replay(&log.opening().0, &header, &body).map(drop)
    };
    assert_eq!(replay(&log), Ok(()));
    assert_eq!(replay(&other), Err(proofs::BadProof("its transactions should have had other outcomes")));
}

#[test]
fn a_step_whose_round_is_not_after_its_parents_crashes_no_one() {
    let settings = proofs::settings::Settings { epoch_blocks: 1000, ..fixtures::settings() };
    let mut log = Log::new(fixtures::found(&[(1, 1); 16], settings));
    log.idle(60);
    for round in [0, 1, 59, u32::MAX] {
        let mut step = (*log.block(60).step).clone();
        step.leaf.header.round = proofs::Round(round);
        assert!(log.block(59).state.apply(log.pool(60), &step).is_err());
    }
}
