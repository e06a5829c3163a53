//! Who is drawn, and who keeps which shard, as peers come and go.

use std::collections::BTreeSet;

use fixtures::{Log, card, found, secret, settings};
use harborline_protocol::ledger::{FoldCertificate, Opening, Payload};
use proofs::codec::List;
use proofs::fold::FoldResult;
use proofs::registry::{
    Action, BrokerOp, Card, CommittedAction, GovernanceOp, Peer, Presence, Refusal, Registry,
};
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{BrokerId, Epoch, PeerId, Round, Shard, Shards, trie};

use crate::snapshots::{archiving, with_snapshots};
use crate::{COMMITTED, refused};

/// What every peer that `is_live` would tell the next block, if it is honest.
fn duties(log: &Log, is_live: impl Fn(&str) -> bool) -> Vec<SignedTransaction> {
    let (registry, epoch) = (log.tip.registry.clone(), log.opening().0.epoch());
    let mut said = archiving(log, &is_live);
    for (id, peer) in registry.peers().filter(|(_, peer)| is_live(&peer.name)) {
        let entry = registry.entry(id).unwrap();
        if entry.presence < Presence::Present(epoch.minus(3)) {
            said.push(log.act(&peer.name, Action::Present(epoch)));
        }
        if !entry.filling.is_empty() {
            said.push(
                log.act(&peer.name, Action::Filled(List::first_of(entry.filling.iter().map(|each| each.0)))),
            );
        }
    }
    said
}

/// Adds blocks in which every peer that `is_live` does as an honest one would.
fn live(log: &mut Log, blocks: u64, is_live: impl Fn(&str) -> bool) {
    for _ in 0..blocks {
        log.add(&duties(log, &is_live));
    }
}

/// The next block's pool: who is in it, and who of them is known to be present.
fn drawn(log: &Log) -> (BTreeSet<String>, BTreeSet<String>) {
    let pool = log.opening().0;
    let names = |must_be_present: bool| {
        pool.members()
            .filter(|(_, each)| each.is_present || !must_be_present)
            .map(|(_, each)| each.name.to_string())
            .collect()
    };
    (names(false), names(true))
}

fn names(all: &str) -> BTreeSet<String> {
    all.split(' ').map(String::from).collect()
}

/// The keepers that hold `shard` and are present.
fn holders(registry: &Registry, shard: Shard) -> Vec<BrokerId> {
    let entries =
        registry.keepers(shard).map(|keeper| registry.entry(registry.find(&keeper.key).unwrap().0).unwrap());
    entries
        .filter(|entry| entry.filling.iter().all(|each| each.0 != shard))
        .map(|entry| entry.peer.broker)
        .collect()
}

#[test]
fn an_absent_peers_stake_goes_to_its_fellows_and_no_broker_is_pushed_over_a_quarter() {
    let mut log = Log::new(found(&[(1, 2), (1, 1), (1, 1), (1, 1), (1, 1)], settings()));
    live(&mut log, 80, |name| !["b0.1", "b4.0"].contains(&name));
    assert_eq!(drawn(&log), (names("b0.0 b1.0 b2.0 b3.0"), names("b0.0 b1.0 b2.0 b3.0")));
    live(&mut log, 80, |name| !["b0.1", "b4.0", "b3.0"].contains(&name));
    assert_eq!(drawn(&log), (names("b0.0 b1.0 b2.0 b3.0"), names("b0.0 b1.0 b2.0")));
    live(&mut log, 24, |_| true);
    assert_eq!(drawn(&log).1.len(), 6);
}

#[test]
fn the_draw_spans_two_thirds_of_the_stake_and_the_absent_may_lead_but_batch_last_and_never_collect() {
    let mut log = Log::new(found(&[(1, 1); 15], settings()));
    let first = |count: usize| move |name: &str| (0..count).any(|broker| name == format!("b{broker}.0"));
    for (present, in_draw, percent, is_low) in [(13, 13, 87, false), (12, 12, 80, true), (5, 10, 34, true)] {
        live(&mut log, 96, first(present));
        let ((members, known), attendance) = (drawn(&log), log.opening().0.roster().attendance);
        assert_eq!((members.len(), known.len()), (in_draw, present));
        assert_eq!((attendance.percent(), attendance.is_low()), (percent, is_low));
        // Those who went first are not the ones who are kept.
        assert!(members.iter().all(|name| first(13)(name)) && known.iter().all(|name| first(present)(name)));
    }
    let pool = log.opening().0;
    assert_eq!(pool.present().len(), 5);
    assert!(pool.present().iter().all(|member| member.is_present));
    // The absent take transactions too, after the present, so that those who are left cannot keep the others out.
    let batchers = Vec::from_iter(pool.batchers().iter().map(|id| pool.member(*id).is_present));
    assert_eq!(batchers, [[true; 5], [false; 5]].concat());
    let committees = Vec::from_iter(Round(0).through(Round(199)).map(|round| pool.committee(round)));
    assert!(committees.iter().flat_map(|each| each.collectors(5)).all(|id| pool.member(id).is_present));
    assert_eq!(committees.iter().filter(|each| !pool.member(each.drawn_leader()).is_present).count(), 100);
    live(&mut log, 24, |_| true);
    assert_eq!(drawn(&log).1.len(), 15);
}

#[test]
fn the_draw_uses_the_registry_as_it_was_before_any_of_its_lots() {
    let mut log = Log::new(found(&[(1, 2); 4], settings()));
    log.idle(7);
    assert_eq!(log.submit(log.order(0, BrokerOp::Revoke(PeerId(0)))), COMMITTED);
    assert_eq!(log.submit(log.order(1, BrokerOp::Revoke(PeerId(2)))), COMMITTED);
    log.idle(7);
    assert_eq!(drawn(&log).0, names("b0.1 b1.0 b1.1 b2.0 b2.1 b3.0 b3.1"));
    log.idle(8);
    assert_eq!(drawn(&log).0, names("b0.1 b1.1 b2.0 b2.1 b3.0 b3.1"));
}

#[test]
fn peers_that_all_leave_and_come_back_change_no_draw_and_an_old_word_changes_nothing() {
    let mut log = Log::new(found(&[(1, 1); 8], settings()));
    log.idle(6);
    let late = log.act("b1.0", Action::Leave);
    let leaving: Vec<_> = (1..8).map(|broker| log.act(&format!("b{broker}.0"), Action::Leave)).collect();
    assert_eq!(log.add(&leaving), [COMMITTED; 7]);
    log.idle(4);
    live(&mut log, 1, |_| true);
    assert_eq!(log.submit(late), refused(Refusal::Needless));
    assert_eq!(log.submit(log.act("b0.0", Action::Present(Epoch(9)))), refused(Refusal::Needless));
    for _ in 0..3 {
        live(&mut log, 8, |_| true);
        assert_eq!(drawn(&log).1.len(), 8);
    }
    log.submit(log.act("b1.0", Action::Leave));
    live(&mut log, 36, |name| name != "b1.0");
    assert!(!drawn(&log).0.contains("b1.0"));
}

#[test]
fn as_a_federation_grows_each_keeps_less_and_no_shard_ever_runs_short() {
    let settings = Settings { shards: Shards::new(128).unwrap(), keepers_per_shard: 4, ..settings() };
    let mut brokers = [(1, 0); 16];
    brokers[..2].fill((1, 2));
    let mut log = with_snapshots(&brokers, settings);
    let mut grown = log.tip.registry.clone();
    for turn in 0..90 {
        // Broker 2 enrols far more peers than any other.
        let joining = [2, 3 + turn % 13].map(|broker| {
            let card = card(&log.genesis, broker, &format!("new{broker}.{turn}"));
            log.order(broker, BrokerOp::Enrol { card, may_write: false })
        });
        log.add(&joining[..if turn < 26 { 2 } else { 0 }]);
        grown = log.tip.registry.clone();
        live(&mut log, 1, |_| true);
        assert!(
            settings.shards.all().all(|shard| holders(&log.tip.registry, shard).len() >= 4),
            "in turn {turn}"
        );
    }
    // Draws by stake never end, and the last block may have one. So the growth must be over before that block, which may
    // only add one keeper to the shard whose turn it is.
    let (registry, height, gap) = (&grown, log.tip.id.height.0, settings.keeper_draw_blocks());
    let in_turn = height.is_multiple_of(gap).then_some(Shard((height / gap % 128) as u16));
    for shard in settings.shards.all() {
        assert_eq!(
            (registry.keepers(shard).count(), BTreeSet::from_iter(holders(registry, shard)).len()),
            (4, 4)
        );
        let [before, after] = [registry, &log.tip.registry].map(|it| BTreeSet::from_iter(holders(it, shard)));
        assert_eq!(before, after);
        assert!(log.tip.registry.keepers(shard).count() <= 4 + usize::from(in_turn == Some(shard)));
    }
    let loads: Vec<_> = registry.peers().map(|(id, _)| registry.shards_kept_by(id).len()).collect();
    // Broker 2 may have about twice its stake's share of the 512 places, and the other 30 peers share the rest evenly.
    let of_broker_2: usize = registry.peers_of(BrokerId(2)).map(|(_, entry)| entry.shards.len()).sum();
    assert!(loads.iter().all(|load| (1..=15).contains(load)) && of_broker_2 <= 72, "{loads:?}");
}

#[test]
fn a_keeper_that_goes_is_replaced_though_the_first_choice_never_fills() {
    let mut log = with_snapshots(
        &[(1, 1); 6],
        Settings { shards: Shards::new(1).unwrap(), keepers_per_shard: 3, ..settings() },
    );
    let gone = log.tip.registry.find(&log.tip.registry.keepers(Shard(0)).next().unwrap().key).unwrap().0;
    log.submit(log.order(gone.0, BrokerOp::Revoke(gone)));
    let registry = log.tip.registry.clone();
    let (_, idler) =
        registry.peers().find(|(id, _)| !registry.entry(*id).unwrap().filling.is_empty()).unwrap();
    for _ in 0..4 {
        log.submit(log.act(&idler.name, Action::Present(log.opening().0.epoch())));
        live(&mut log, 16, |name| *name != *idler.name);
    }
    let registry = &log.tip.registry;
    assert_eq!((holders(registry, Shard(0)).len(), registry.keepers(Shard(0)).count()), (3, 3));
}

#[test]
fn a_peer_moves_at_most_once_a_block_and_never_to_where_it_is() {
    let mut log = Log::default();
    let to = |log: &Log, port: u32| log.act("b0.0", Action::Move(format!("b0.0:{port}").parse().unwrap()));
    assert_eq!(log.submit(to(&log, 1)), refused(Refusal::Needless));
    let verdicts = log.add(&Vec::from_iter((2..50).map(|port| to(&log, port))));
    assert_eq!(crate::winners(&verdicts).len(), 1);
    assert_eq!(log.submit(to(&log, 1)), COMMITTED);
}

#[test]
fn a_keeper_cannot_hurry_shards_that_it_was_not_filling() {
    let settings = Settings { shards: Shards::new(128).unwrap(), keepers_per_shard: 2, ..settings() };
    let mut log = Log::new(found(&[(1, 1); 8], settings));
    log.submit(log.order(0, BrokerOp::Revoke(PeerId(0))));
    log.idle(4);
    let filling = &log.tip.registry.entry(PeerId(1)).unwrap().filling;
    let is_own = |shard: &Shard| filling.iter().any(|(own, _)| own == shard);
    let [plain, padded] = [false, true].map(|pads| {
        let named = settings.shards.all().filter(|shard| pads || is_own(shard));
        let filled = log.act("b1.0", Action::Filled(List::first_of(named)));
        log.decide(&[log.batch(&[filled])]).block.state.header().registry
    });
    assert!(!filling.is_empty() && plain == padded);
}

/// The seats of each of the first `brokers` in a round of the next block's pool.
fn seats(log: &Log, brokers: u32) -> Vec<usize> {
    let committee = log.opening().0.committee(Round(1));
    let holders = || committee.holders().iter().map(|id| committee.pool().member(*id).broker);
    (0..brokers).map(|broker| holders().filter(|id| id.0 == broker).count()).collect()
}

#[test]
fn revoking_a_brokers_only_peer_does_not_give_another_the_seats_to_forge_a_fold() {
    const SLOT: &str = "held/door-1/0800";
    let mut log = Log::default();
    let booking = log.draft(1, &format!("{SLOT}:=truck-7")).showing(SLOT, log.prove(SLOT)).sign();
    assert_eq!(log.submit(booking), COMMITTED);
    assert_eq!(log.submit(log.order(0, BrokerOp::Revoke(PeerId(0)))), COMMITTED);
    log.idle(14);

    // In each of the next few rounds, broker 3 alone signs that the shard's runs fold into an empty tree.
    for _ in 0..7 {
        let (pool, Opening { round, .. }) = log.opening();
        let (committee, liar) = (pool.committee(round), pool.find(&secret("b3.0").peer_key()).unwrap());
        let result = FoldResult { tree: trie::EMPTY, ..log.fold(SLOT, 1).check().unwrap() };
        let signature = secret("b3.0").sign(&FoldCertificate::digest(&pool, round, &result));
        let certificate = FoldCertificate { round, result, signatures: List::first_of([(liar, signature)]) };
        let bytes = Payload::encode(log.genesis.id(), [], vec![certificate]);
        assert!(
            Payload::check(bytes.into(), &committee, (0..200).collect()).is_none(),
            "one broker of four has {} seats, and every seat takes its fold",
            committee.seats_of(liar).count()
        );
        log.idle(1);
    }
}

#[test]
fn a_broker_that_gives_up_its_last_voter_keeps_seats_that_only_a_successor_can_fill() {
    for is_revoked in [true, false] {
        let mut log = Log::default();
        let (whose, name) = ((log.genesis.id(), BrokerId(0)), "b0.0".parse().unwrap());
        let rotate = BrokerOp::Rotate(PeerId(0), Card::sign(whose, &secret("b0.0"), name, None, None));
        let order = if is_revoked { BrokerOp::Revoke(PeerId(0)) } else { rotate };
        assert_eq!(log.submit(log.order(0, order)), COMMITTED);
        live(&mut log, 24, |_| true);
        let pool = log.opening().0;
        assert_eq!((seats(&log, 4), pool.roster().attendance.percent()), (vec![50; 4], 75));
        let (id, empty) = pool.members().find(|(_, member)| member.broker == BrokerId(0)).unwrap();
        assert!(pool.find(&secret("b0.0").peer_key()).is_none() && !empty.may_lead && !pool.is_batcher(id));

        let card = card(&log.genesis, 0, "b0.new");
        assert_eq!(log.submit(log.order(0, BrokerOp::Enrol { card, may_write: true })), COMMITTED);
        live(&mut log, 24, |name| name != "b0.new");
        assert_eq!(drawn(&log), (names("b0.new b1.0 b2.0 b3.0"), names("b1.0 b2.0 b3.0")));
        live(&mut log, 24, |_| true);
        assert_eq!((seats(&log, 4), drawn(&log).1.len()), (vec![50; 4], 4));
    }
}

/// The order comes after the registry was frozen for the draw, so the peer still has its seats in the next epoch.
#[test]
fn leaders_go_on_in_the_next_epoch_unless_they_are_revoked_or_expelled_before_its_draw() {
    for is_expelled in [false, true] {
        let mut log = Log::new(found(&[(1, 1); 40], Settings { epoch_blocks: 60, ..settings() }));
        log.idle(28);
        let leaders = |log: &Log| {
            let (pool, Opening { round, .. }) = log.opening();
            let leader = |round| pool.member(log.tip.leader(&pool.committee(round))).broker.0;
            BTreeSet::from_iter(round.through(round.plus(8)).map(leader))
        };
        let mut staying = leaders(&log);
        let gone = staying.pop_first().unwrap();
        let order = match is_expelled {
            true => log.resolve(&Vec::from_iter(0..40), &[GovernanceOp::Remove(BrokerId(gone))]),
            false => log.order(gone, BrokerOp::Revoke(PeerId(gone))),
        };
        assert_eq!(log.submit(order), COMMITTED);
        log.idle(31);
        let (pool, opening) = log.opening();
        assert_eq!((pool.epoch(), opening.round, staying.len()), (Epoch(2), Round(1), 8));
        assert_eq!(pool.roster().incumbents.leaders.len(), 8);
        assert!(leaders(&log).is_superset(&staying));
    }
}

/// Every seat draws the next pool, and does so again after a restart, so a panic there would end the log.
#[test]
fn a_successor_that_has_no_address_leaves_its_brokers_seats_empty() {
    let mut log = Log::default();
    let (whose, voter) = ((log.genesis.id(), BrokerId(0)), card(&log.genesis, 0, "b0.new").voter);
    let card = Card::sign(whose, &secret("b0.new"), "b0.new".parse().unwrap(), None, voter);
    for order in [BrokerOp::Enrol { card, may_write: true }, BrokerOp::Revoke(PeerId(0))] {
        assert_eq!(log.submit(log.order(0, order)), COMMITTED);
    }
    live(&mut log, 24, |name| name != "b0.new");
    let pool = log.opening().0;
    let own = pool.members().filter(|(_, member)| member.broker == BrokerId(0));
    assert_eq!(Vec::from_iter(own.map(|(_, member)| member.is_empty())), [true]);
    assert_eq!(seats(&log, 4), [50; 4]);
}

#[test]
fn a_pool_is_drawn_again_when_no_voter_that_is_left_has_an_address() {
    let mut log = Log::new(found(&[(1, 1)], settings()));
    let (whose, voter) = ((log.genesis.id(), BrokerId(0)), card(&log.genesis, 0, "b0.new").voter);
    let card = Card::sign(whose, &secret("b0.new"), "b0.new".parse().unwrap(), None, voter);
    for order in [BrokerOp::Enrol { card, may_write: true }, BrokerOp::Revoke(PeerId(0))] {
        assert_eq!(log.submit(log.order(0, order)), COMMITTED);
    }
    live(&mut log, 24, |_| false);
    assert_eq!(drawn(&log).0, names("b0.0"));
}

#[test]
fn empty_seats_are_kept_only_where_an_absent_brokers_would_be() {
    let mut log = Log::new(found(&[(1, 1), (1, 1), (1, 1), (1, 1), (1, 1), (1, 0)], settings()));
    // Broker 5 has never been present.
    let card = card(&log.genesis, 5, "b5.new");
    assert_eq!(log.submit(log.order(5, BrokerOp::Enrol { card, may_write: true })), COMMITTED);
    let (never, _) = log.tip.registry.find(&secret("b5.new").peer_key()).unwrap();
    for (broker, peer) in [(0, PeerId(0)), (5, never)] {
        assert_eq!(log.submit(log.order(broker, BrokerOp::Revoke(peer))), COMMITTED);
    }
    live(&mut log, 24, |_| true);
    assert_eq!((seats(&log, 6), log.opening().0.roster().attendance.total), (vec![0, 50, 50, 50, 50, 0], 5));
    assert_eq!(log.submit(log.order(1, BrokerOp::Revoke(PeerId(1)))), COMMITTED);
    live(&mut log, 24, |_| true);
    assert_eq!(seats(&log, 6), [0, 50, 50, 50, 50, 0]);
}

#[test]
fn of_the_last_voters_that_retire_in_one_block_only_those_go_that_the_log_can_spare() {
    for (brokers, spared) in [(1, 0), (3, 0), (4, 1), (7, 3), (10, 5)] {
        let mut log = Log::new(found(&vec![(1, 1); brokers], settings()));
        let retire = |log: &Log, nth: usize| log.order(nth as u32, BrokerOp::Retire(PeerId(nth as u32)));
        let verdicts = log.add(&Vec::from_iter((0..brokers).map(|nth| retire(&log, nth))));
        let kept = Vec::from_iter((0..brokers).filter(|nth| verdicts[*nth] == refused(Refusal::LastVoter)));
        assert_eq!((kept.len(), log.tip.registry.peers().count()), (brokers - spared, brokers - spared));
        assert_eq!(log.submit(retire(&log, kept[0])), refused(Refusal::LastVoter));
        let stolen = kept[0] as u32;
        assert_eq!(log.submit(log.order(stolen, BrokerOp::Revoke(PeerId(stolen)))), COMMITTED);
    }
}

/// Each seat that two brokers share goes to either by lot, and one round that lacks a quorum stops the log.
#[test]
fn a_last_voter_retires_only_if_no_draw_can_leave_a_round_short_of_a_quorum() {
    let has_retired = [32, 31, 30].map(|stake| {
        let mut log = Log::new(found(&[(stake, 1), (33, 1), (32, 1)], settings()));
        let has_retired = log.submit(log.order(0, BrokerOp::Retire(PeerId(0)))) == COMMITTED;
        for seed in (0..16_u8).map(|number| proofs::Hash::of("seed", &number)) {
            let (federation, registry) = (log.genesis.federation(), &log.tip.registry);
            let pool = proofs::pool::Pool::draw(federation, Epoch(2), seed, registry, &[]).unwrap();
            for committee in (1..=16).map(|round| pool.committee(proofs::Round(round))) {
                let filled = committee.holders().iter().filter(|id| !pool.member(**id).is_empty()).count();
                assert!(filled >= proofs::seats::QUORUM, "without {stake}, a round has {filled} seats");
            }
        }
        has_retired
    });
    assert_eq!(has_retired, [false, true, true]);
}

/// What `Retire` of broker 1's only voter comes to, after `earlier` in the same block.
fn retire_after(log: &Log, earlier: &[SignedTransaction]) -> Result<(), Refusal> {
    let deed = |each: &SignedTransaction| CommittedAction {
        signer: each.signer(),
        read_height: each.read_height(),
        action: each.action().unwrap().clone(),
    };
    let (last, registry) = (&log.tip.leaf, &log.tip.registry);
    let mut draft = registry.draft(settings(), last, last.header.time);
    earlier.iter().for_each(|each| draft.enact(&deed(each)).unwrap());
    draft.enact(&deed(&log.order(1, BrokerOp::Retire(registry.find(&secret("b1.0").peer_key()).unwrap().0))))
}

#[test]
fn a_last_voter_that_retires_is_judged_by_what_came_before_it_in_its_block() {
    let log = Log::new(found(&[(1, 2), (1, 1), (1, 1), (1, 1)], settings()));
    assert_eq!(retire_after(&log, &[log.order(0, BrokerOp::Retire(PeerId(0)))]), Ok(()));
    assert_eq!(retire_after(&log, &[log.order(2, BrokerOp::Revoke(PeerId(3)))]), Err(Refusal::LastVoter));
    let rotate = BrokerOp::Rotate(
        PeerId(3),
        Card::sign((log.genesis.id(), BrokerId(2)), &secret("mute"), "mute".parse().unwrap(), None, None),
    );
    assert_eq!(retire_after(&log, &[log.order(2, rotate)]), Err(Refusal::LastVoter));
    let heavier = log.resolve(&[0, 1, 2], &[GovernanceOp::Stake(BrokerId(1), 9)]);
    assert_eq!(retire_after(&log, &[heavier]), Err(Refusal::OutOfTurn));
}

/// Its broker counts from its first heartbeat, and is then the last to have gone.
#[test]
fn a_last_voter_that_arrives_in_the_block_that_retires_it_is_counted() {
    let arriving = |brokers: &[(u32, u32)], broker: u32| {
        let (mut log, name) = (Log::new(found(brokers, settings())), format!("b{broker}.0"));
        let card = card(&log.genesis, broker, &name);
        assert_eq!(log.submit(log.order(broker, BrokerOp::Enrol { card, may_write: true })), COMMITTED);
        let arrival = log.act(&name, Action::Present(log.opening().0.epoch()));
        (log, arrival)
    };
    let (log, arrival) = arriving(&[(1, 1), (3, 0), (1, 1), (1, 1), (1, 1)], 1);
    assert_eq!(retire_after(&log, &[]), Ok(()));
    assert_eq!(retire_after(&log, &[arrival]), Err(Refusal::LastVoter));

    let (log, arrival) = arriving(&[(1, 1), (1, 1), (1, 1), (1, 1), (2, 0)], 4);
    assert_eq!(retire_after(&log, &[]), Ok(()));
    assert_eq!(
        retire_after(&log, &[arrival, log.order(4, BrokerOp::Retire(PeerId(4)))]),
        Err(Refusal::LastVoter)
    );
}

#[test]
fn a_peer_that_is_not_a_last_voter_retires_though_the_log_can_spare_no_broker() {
    let mut log = Log::new(found(&[(1, 2), (1, 1)], settings()));
    assert_eq!(log.submit(log.order(1, BrokerOp::Retire(PeerId(0)))), refused(Refusal::NoSuch));
    assert_eq!(log.submit(log.order(0, BrokerOp::Retire(PeerId(0)))), COMMITTED);
    assert_eq!(log.submit(log.order(0, BrokerOp::Retire(PeerId(1)))), refused(Refusal::LastVoter));
}

fn presence(log: &Log, name: &str) -> Presence {
    let registry = &log.tip.registry;
    registry.entry(registry.find(&secret(name).peer_key()).unwrap().0).unwrap().presence
}

/// Broker 6 has no stake. Its peers keep sending heartbeats that have lapsed already, and only 256 peers lapse in a
/// block. Meanwhile the other brokers replace their machines, one at a time.
#[test]
fn stale_heartbeats_of_a_broker_with_no_stake_do_not_keep_dead_peers_in_the_draw() {
    proofs::memo::during(|| {
        let mut log = Log::new(found(&[&[(1, 1); 6][..], &[(0, 257)]].concat(), settings()));
        let mut dead = BTreeSet::new();
        for block in 0..720 {
            let mut said = duties(&log, |name| !name.starts_with("b6.") && !dead.contains(name));
            let rogues = (1..=256).map(|nth| format!("b6.{nth}"));
            let stale = rogues.filter(|name| !presence(&log, name).is_present());
            said.extend(stale.map(|name| log.act(&name, Action::Present(Epoch(0)))));
            // A heartbeat lasts 60 blocks here, so each dead machine has twice that to drop out before the next dies.
            if let (broker @ 1.., 0) = (block / 120, block % 120) {
                let card = card(&log.genesis, broker, &format!("b{broker}.new"));
                said.push(log.order(broker, BrokerOp::Enrol { card, may_write: true }));
                dead.insert(format!("b{broker}.0"));
            }
            log.add(&said);
            let committee = log.opening().0.committee(Round(block));
            let is_dead = |id: &&_| dead.contains(&*committee.pool().member(**id).name);
            let seats = committee.holders().iter().filter(is_dead).count();
            assert!(seats <= 66, "the dead hold {seats} seats, so the log stops");
        }
    });
}

/// In every block 256 peers of a broker with no stake say that they are leaving, and those that have lapsed come back.
#[test]
fn peers_that_keep_leaving_do_not_hold_up_a_dead_peers_lapse() {
    const TURNS: u64 = 20;
    let (log, rogues) = (Log::new(found(&[(1, 2), (0, 2560), (0, 2560)], settings())), 256 * TURNS);
    let (mut registry, mut last) = (Registry::clone(&log.tip.registry), log.tip.leaf.clone());
    for _ in 0..64 {
        let read_height = last.header.height;
        let word = |(id, peer): (PeerId, &Peer)| {
            let action = match registry.entry(id)?.presence {
                _ if id == PeerId(0) => return None,
                Presence::Gone(_) => Action::Present(settings().epoch_of(read_height)),
                _ if peer.broker.0 > 0 && u64::from(id.0) % TURNS == read_height.0 % TURNS => Action::Leave,
                _ => return None,
            };
            Some(CommittedAction { signer: peer.key, read_height, action: action.into() })
        };
        let deeds = Vec::from_iter(registry.peers().filter_map(word));
        registry = registry.next(settings(), &last, last.header.time, &deeds, &[]);
        last.header.height = read_height.next();
    }
    let dead = registry.entry(PeerId(0)).unwrap().presence;
    assert!(!dead.is_present(), "beside {rogues} peers that come and go, a dead one is still {dead:?}");
}

/// Only its witness signs a broker's checkpoints.
#[test]
fn a_witness_that_has_lapsed_is_replaced_by_a_voter_that_is_present() {
    let mut log = Log::new(found(&[(1, 2); 4], settings()));
    let is_witness = |log: &Log, name: &str| {
        let registry = &log.tip.registry;
        let (_, peer) = registry.find(&secret(name).peer_key()).unwrap();
        registry.broker(peer.broker).unwrap().witness == peer.voter
    };
    assert_eq!(log.submit(log.order(0, BrokerOp::Rekey { root: None, witness: None })), COMMITTED);
    assert!(is_witness(&log, "b0.1"));
    live(&mut log, settings().presence_blocks() + 4 * settings().checkpoint_blocks(), |name| name != "b0.1");
    assert!(presence(&log, "b0.0").is_present() && !presence(&log, "b0.1").is_present());
    assert!(is_witness(&log, "b0.0"), "the dead peer is still the witness");

    // The two take turns to be away. Once that has had its half of the ration, a retirement still finds a successor.
    let mut changes = 1;
    for [away, there] in [["b0.0", "b0.1"], ["b0.1", "b0.0"]].into_iter().cycle().take(5) {
        let was_there = is_witness(&log, there);
        live(&mut log, settings().presence_blocks() + 2 * settings().checkpoint_blocks(), |name| {
            name != away
        });
        changes += usize::from(!was_there && is_witness(&log, there));
    }
    assert_eq!(changes, 4);
    assert_eq!(log.submit(log.order(0, BrokerOp::Revoke(PeerId(1)))), COMMITTED);
    assert!(is_witness(&log, "b0.0"));
}

#[test]
fn a_resolution_fails_if_it_would_lose_the_quorum_that_another_change_has_left() {
    for is_stopped in [false, true] {
        let mut log = Log::new(found(&[(1, 1); 4], settings()));
        let first = match is_stopped {
            true => log.act("b3.0", Action::Leave),
            false => log.order(3, BrokerOp::Retire(PeerId(3))),
        };
        assert_eq!(log.submit(first), COMMITTED);
        let [remove, raise] = [GovernanceOp::Remove(BrokerId(2)), GovernanceOp::Stake(BrokerId(3), 2)];
        for change in [remove.clone(), raise] {
            assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[change])), refused(Refusal::NoQuorum));
        }
        let both = [remove, GovernanceOp::Stake(BrokerId(3), 0)];
        assert_eq!(log.submit(log.resolve(&[0, 1, 2], &both)), COMMITTED);
    }
}

#[test]
fn a_retirement_relies_on_no_voter_that_is_leaving_and_a_revocation_on_none_at_all() {
    for (brokers, leaver) in [(&[(1, 2), (1, 1)][..], "b0.1"), (&[(1, 1); 4], "b1.0")] {
        let mut log = Log::new(found(brokers, settings()));
        assert_eq!(log.submit(log.act(leaver, Action::Leave)), COMMITTED);
        assert_eq!(log.submit(log.order(0, BrokerOp::Retire(PeerId(0)))), refused(Refusal::LastVoter));
        assert_eq!(log.submit(log.order(0, BrokerOp::Revoke(PeerId(0)))), COMMITTED);
    }
}
