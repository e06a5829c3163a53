//! When a log switches protocol versions, and who is drawn once it has.

use fixtures::{Log, card, found_on, secret, settings};
use harborline_protocol::ledger::Payload;
use proofs::codec::encode;
use proofs::genesis::Founding;
use proofs::registry::{Action, BrokerOp, Dropped, GovernanceOp, Refusal, Switch, Topic};
use proofs::{BrokerId, Epoch, Generation, Genesis, Height, Protocol, Time};

use crate::{COMMITTED, refused};

fn on_version_1(brokers: &[(u32, u32)]) -> Log {
    Log::new(found_on(Protocol::V1, brokers, settings()))
}

/// The first peer of each of these brokers says that it is ready.
fn ready(log: &mut Log, brokers: std::ops::Range<u32>) {
    let words = brokers.map(|broker| log.ready(&format!("b{broker}.0")));
    assert!(log.add(&Vec::from_iter(words)).iter().all(|verdict| *verdict == COMMITTED));
}

/// Runs the log up to `height`, with every peer present.
fn run_to(log: &mut Log, height: u64) {
    while log.tip.id.height.0 < height {
        let (epoch, peers) = (log.opening().0.epoch(), log.tip.registry.peers());
        let beating = peers.filter(|_| epoch != log.tip.header().epoch);
        log.add(&Vec::from_iter(beating.map(|(_, peer)| log.act(&peer.name, Action::Present(epoch)))));
    }
}

fn is_drawn(log: &Log, name: &str) -> bool {
    log.opening().0.find(&secret(name).peer_key()).is_some()
}

#[test]
fn once_all_are_ready_the_next_draw_switches_and_header_pool_and_registry_agree() {
    let mut log = on_version_1(&[(1, 1); 4]);
    log.idle(4);
    ready(&mut log, 0..4);
    log.idle(25);
    for height in 2..=30 {
        let (state, pool) = (&log.block(height).state, log.pool(height));
        let (header, registry) = (log.certified(height), &state.registry);
        let wanted = if height < 17 { (Protocol::V1, Height(0)) } else { (Protocol::V2, Height(17)) };
        assert_eq!((header.protocol, header.v2_since), wanted);
        assert_eq!((pool.protocol(), pool.protocol_since()), wanted);
        assert_eq!((registry.protocol(), registry.protocol_since()), wanted);
        assert!(!(5..17).contains(&height) || header.quiet == 1, "blocks come at full pace until the switch");

        // A member that restarts from a stored state, or that only follows deltas, gets the same block.
        let stored = proofs::codec::encode(&log.block(height - 1).state.snapshot());
        let stored: harborline_protocol::ledger::StateTransfer = proofs::codec::decode(&stored).unwrap();
        let parent = stored.verify(log.genesis.federation(), &log.certified(height - 1)).unwrap();
        assert_eq!(parent.apply(pool, &log.block(height).step).unwrap().state.id, state.id);
    }
    assert!(log.tip.header().quiet > 3, "the log idles again");
}

#[test]
fn under_nine_tenths_of_the_stake_never_switches_however_many_peers_it_has() {
    // In the last, each broker has a second voter that is not ready.
    for (brokers, count) in [(&[(1, 1); 4][..], 3), (&[(89, 1), (11, 1)], 1), (&[(1, 2); 4], 4)] {
        let mut log = on_version_1(brokers);
        ready(&mut log, 0..count);
        run_to(&mut log, 100);
        assert!(log.tip.header().protocol == Protocol::V1 && !log.tip.registry.is_switching());
    }
}

/// Only the first brokers are ready. The others have said that they are leaving, as a peer does when it is stopped.
fn after_the_rest_have_left(ready_count: u32, brokers: u32) -> Log {
    let mut log = on_version_1(&vec![(1, 1); brokers as usize]);
    ready(&mut log, 0..ready_count);
    log.add(&Vec::from_iter((ready_count..brokers).map(|it| log.act(&format!("b{it}.0"), Action::Leave))));
    log.idle(40);
    log
}

/// The floor keeps the others in their seats, as it does if liars keep their heartbeats out of the log.
#[test]
fn a_few_ready_brokers_cannot_switch_the_log_though_they_are_all_that_is_present() {
    for (ready_count, brokers) in [(1, 4), (2, 4), (3, 10), (4, 10)] {
        let log = after_the_rest_have_left(ready_count, brokers);
        assert_eq!(log.tip.registry.protocol_drawn().0, Protocol::V1, "{ready_count} of {brokers}");
        assert_eq!(log.tip.header().quiet, u8::MAX, "the last release would decide another header");
    }
}

#[test]
fn absent_brokers_do_not_hold_up_a_switch_if_the_log_can_go_on_without_them() {
    for (ready_count, brokers) in [(3, 4), (5, 10)] {
        assert_eq!(after_the_rest_have_left(ready_count, brokers).tip.header().protocol, Protocol::V2);
    }
}

#[test]
fn a_peer_that_keeps_taking_its_readiness_back_cannot_undo_a_switch_or_empty_the_pool() {
    for (brokers, first) in [(4, 0), (4, 1), (10, 0), (10, 1)] {
        let mut log = on_version_1(&vec![(1, 1); brokers]);
        ready(&mut log, 0..brokers as u32);
        run_to(&mut log, 8 + first);
        for address in ["b0.0:1", "b0.0:0001"].repeat(10) {
            assert_eq!(log.submit(log.act("b0.0", Action::Move(address.parse().unwrap()))), COMMITTED);
            assert!((1..brokers).all(|broker| is_drawn(&log, &format!("b{broker}.0"))));
        }
        assert_eq!(log.tip.header().v2_since, Height(17));
    }
}

#[test]
fn nine_tenths_switch_after_the_delay_and_the_rest_have_no_seats_until_they_are_ready() {
    let mut log = on_version_1(&[(1, 1); 10]);
    ready(&mut log, 0..9);
    run_to(&mut log, 79);
    assert!(is_drawn(&log, "b9.0"));
    run_to(&mut log, 100);
    // Block 8 starts the 60 blocks' delay, and block 72 is the first to close an epoch after it.
    assert_eq!(log.tip.header().v2_since, Height(81));
    assert!((81..=100).all(|height| log.pool(height).members().len() == 9));
    ready(&mut log, 9..10);
    run_to(&mut log, 120);
    assert!(is_drawn(&log, "b9.0"));
}

#[test]
fn the_delay_starts_again_if_too_little_stake_is_ready_at_an_epochs_end() {
    let mut log = on_version_1(&[(1, 1); 10]);
    ready(&mut log, 0..9);
    run_to(&mut log, 40);
    log.submit(log.order(0, BrokerOp::Enrol { card: card(&log.genesis, 0, "late"), may_write: true }));
    run_to(&mut log, 100);
    assert_eq!(log.submit(log.ready("late")), COMMITTED);
    run_to(&mut log, 180);
    assert_eq!(log.tip.header().v2_since, Height(177));
}

#[test]
fn only_an_enrolled_peer_is_ready_and_only_once_for_the_next_version() {
    for protocol in [Protocol::V3, Protocol::NEWEST] {
        let (mut log, next) = (Log::new(found_on(protocol, &[(1, 1); 4], settings())), protocol.next().0);
        let mut say = |signer, version| log.submit(log.act(signer, Action::Ready(Protocol(version))));
        assert_eq!(say("stranger", next), refused(Refusal::NotEnrolled));
        assert_eq!([say("b0.0", next + 1), say("b0.0", 255)], [refused(Refusal::NotUpgraded); 2]);
        assert_eq!(say("b0.0", next), COMMITTED);
        assert_eq!(
            [0, protocol.0, next].map(|version| say("b0.0", version)),
            [refused(Refusal::Needless); 3]
        );
    }
}

#[test]
fn a_recovery_keeps_the_version_and_forgets_a_switch_that_was_to_come() {
    let recovered = |log: &Log| {
        log.tip.registry.recovered(settings(), &log.tip.leaf, |_| true, &Dropped::default()).unwrap()
    };
    let mut log = on_version_1(&[(1, 1); 4]);
    ready(&mut log, 0..4);
    log.idle(10);
    assert_eq!(log.tip.registry.protocol_drawn(), (Protocol::V2, Height(17)));
    assert_eq!(recovered(&log).protocol_drawn(), (Protocol::V1, Height(0)));
    log.switch();
    assert_eq!((recovered(&log).protocol(), recovered(&log).protocol_since()), (Protocol::V2, Height(17)));
    assert_eq!(recovered(&log).line().len(), 4);
    ready(&mut log, 0..4);
    assert!(log.tip.registry.is_switching() && !recovered(&log).is_switching());
}

#[test]
fn a_genesis_file_has_the_version_of_the_protocol_that_it_starts_on() {
    for (protocol, version, other) in
        [(Protocol::V1, 9, 10), (Protocol::V2, 10, 9), (Protocol::V3, 11, 10), (Protocol::V4, 12, 11)]
    {
        let genesis = found_on(protocol, &[(1, 1); 4], settings());
        let mut file = genesis.to_file();
        assert_eq!(Genesis::from_file(&file).unwrap().header().protocol, protocol);
        assert_eq!((genesis.pool().epoch(), genesis.pool().protocol()), (Epoch(1), protocol));
        assert_eq!(std::mem::replace(&mut file[b"harborline\0".len()], other), version);
        assert!(Genesis::from_file(&file).is_err());

        let mut restored: Founding = genesis.founding().clone();
        restored.v2.first_generation = Generation(3);
        let restored = Genesis::new(restored).ok().map(|it| Genesis::from_file(&it.to_file()).unwrap());
        let found = restored.map(|it| (it.federation().generation, it.id() == genesis.id()));
        assert_eq!(found, (protocol >= Protocol::V2).then_some((Generation(3), false)));
    }
}

#[test]
fn until_nine_tenths_are_ready_no_one_can_put_into_the_log_what_the_last_release_cannot_decode() {
    let mut log = on_version_1(&[(1, 1); 4]);
    for signer in ["stranger", "b0.0"] {
        let payload = log.payload(&[log.batch(&[log.act(signer, Action::Ready(Protocol::V2))])]);
        let (pool, opening) = log.opening();
        assert!(Payload::check(payload.into(), &pool.committee(opening.round), Default::default()).is_none());
    }
    let is_extended = |log: &Log| {
        let stored = encode(&(&log.tip.leaf, &log.tip.registry));
        stored.windows(8).any(|bytes| bytes == b"\xa5\xff\xff\xff\xff\xff\xff\xa5")
    };
    ready(&mut log, 0..3);
    run_to(&mut log, 20);
    assert!(!is_extended(&log) && log.tip.header().quiet == u8::MAX);
    ready(&mut log, 3..4);
    run_to(&mut log, 24);
    assert!(is_extended(&log));
}

#[test]
fn a_log_that_is_recovered_at_any_height_around_the_switch_ends_on_version_2_with_every_voter() {
    for last in 7..=18 {
        let mut log = on_version_1(&[(1, 1); 4]);
        ready(&mut log, 0..4);
        run_to(&mut log, last);
        let kept = log.tip.clone();
        let mut log = log.recovered(&kept);
        assert_eq!(Genesis::from_file(&log.genesis.to_file()).unwrap().id(), log.genesis.id());
        for _ in 0..18 {
            log.idle(1);
            let (header, registry) = (log.tip.header(), &log.tip.registry);
            assert_eq!((header.protocol, header.v2_since), (registry.protocol(), registry.protocol_since()));
        }
        assert_eq!((log.tip.header().protocol, log.opening().0.members().len()), (Protocol::V2, 4), "{last}");
    }
}

#[test]
fn neither_a_second_switch_nor_a_recovery_moves_the_end_of_version_1() {
    for (first, end) in [(Protocol::V1, Height(17)), (Protocol::V2, Height(0)), (Protocol::V3, Height(0))] {
        let mut log = Log::new(found_on(first, &[(1, 1); 4], settings()));
        while log.tip.header().protocol < Protocol::NEWEST {
            ready(&mut log, 0..4);
            let later = log.tip.id.height.0 + 24;
            run_to(&mut log, later);
        }
        let check = |log: &Log| {
            let header = log.tip.header();
            assert_eq!((header.protocol, header.v2_since), (Protocol::NEWEST, end));
            assert_eq!(log.genesis.may_have_old_rows(header), first == Protocol::V1);
        };
        check(&log);
        let kept = log.tip.clone();
        let mut log = log.recovered(&kept);
        check(&log);
        log.idle(1);
        check(&log);
    }
}

#[test]
fn no_block_of_an_unknown_version_verifies() {
    let mut log = Log::default();
    log.switch();
    let first = log.tip.id.height.0;
    assert!(log.sealed(first - 1).verify(log.pool(first - 1)).is_ok());
    let refused = log.sealed(first).verify(log.pool(first)).unwrap_err();
    assert!(refused.to_string().contains("a newer release"), "{refused}");
}

#[test]
fn a_leaders_root_of_nonces_is_in_a_blocks_identity_only_from_version_2() {
    for protocol in [Protocol::V1, Protocol::V2] {
        let [one, other] = [(1, false), (2, true)].map(|(seed, is_urgent)| {
            let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
            log.add_nonces(proofs::Nonces { root: proofs::Hash([seed; 32]), is_urgent });
            assert_eq!(log.tip.header().nonces.is_none(), protocol == Protocol::V1);
            log.tip.id
        });
        assert_eq!(one == other, protocol == Protocol::V1);
    }
}

const NEXT: Protocol = Protocol(Protocol::NEWEST.0 + 1);

#[test]
fn three_founders_of_four_force_a_switch_but_only_once_the_ready_can_carry_the_log() {
    let mut log = Log::default();
    let force = [GovernanceOp::ForceSwitch(NEXT)];
    assert_eq!(log.submit(log.resolve(&[0, 1], &force)), refused(Refusal::TooFewApprovals));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &force)), COMMITTED);
    ready(&mut log, 0..2);
    run_to(&mut log, 33);
    assert_eq!(log.tip.registry.switch(), Switch::Forced);
    ready(&mut log, 2..3);
    run_to(&mut log, 50);
    assert_eq!((log.tip.header().protocol, log.tip.registry.protocol_since()), (NEXT, Height(49)));
    assert!(!log.tip.registry.is_upgrading(), "the resolution forces no later switch");
}

/// Two of three have two-thirds of the stake, and the floor would keep the third in 67 seats.
#[test]
fn a_forced_switch_never_leaves_the_log_without_a_quorum() {
    let mut log = Log::new(found_on(Protocol::NEWEST, &[(1, 1); 3], settings()));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::ForceSwitch(NEXT)])), COMMITTED);
    ready(&mut log, 0..2);
    run_to(&mut log, 40);
    assert_eq!(log.tip.registry.switch(), Switch::Forced);
}

/// Nine-tenths of the present stake is ready, and the floor would keep the rest and the absent in a third of the seats.
fn assert_no_switch_without_a_quorum(protocol: Protocol) {
    let mut log = Log::new(found_on(protocol, &[(6, 1), (6, 1), (6, 1), (2, 1), (7, 1)], settings()));
    ready(&mut log, 0..3);
    log.add(&[log.act("b4.0", Action::Leave)]);
    while log.tip.id.height.0 < 100 {
        let epoch = log.opening().0.epoch();
        log.add(&Vec::from_iter((0..4).map(|it| log.act(&format!("b{it}.0"), Action::Present(epoch)))));
        assert!(!matches!(log.tip.registry.switch(), Switch::Fixed { .. }), "the switch leaves no quorum");
    }
}

#[test]
fn a_switch_by_nine_tenths_never_leaves_the_log_without_a_quorum() {
    assert_no_switch_without_a_quorum(Protocol::V3);
    assert_no_switch_without_a_quorum(Protocol::NEWEST);
}

#[test]
#[should_panic = "the switch leaves no quorum"]
fn the_switch_from_version_2_never_leaves_the_log_without_a_quorum() {
    assert_no_switch_without_a_quorum(Protocol::V2);
}

#[test]
fn a_postponed_switch_waits_for_its_time_though_all_are_ready_and_a_fixed_one_cannot_be_postponed() {
    let mut log = Log::default();
    let postpone = |log: &mut Log, protocol, until| {
        log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::PostponeSwitch(protocol, until)]))
    };
    // A block takes 200 ms.
    let until = Time(log.tip.header().time.0 + 200 * 100);
    assert_eq!(postpone(&mut log, Protocol::V2, until), refused(Refusal::SwitchFixed));
    assert_eq!(postpone(&mut log, NEXT.next(), until), refused(Refusal::NotUpgraded));
    assert_eq!(postpone(&mut log, NEXT, until), COMMITTED);
    ready(&mut log, 0..4);
    run_to(&mut log, 103);
    assert!(log.tip.header().quiet > 3, "the log idles meanwhile");
    let recovered = log.tip.registry.recovered(settings(), &log.tip.leaf, |_| true, &Dropped::default());
    assert_eq!([log.tip.registry.switch(), recovered.unwrap().switch()], [Switch::Postponed(until); 2]);
    run_to(&mut log, 104);
    assert_eq!(postpone(&mut log, NEXT, Time(u64::MAX)), refused(Refusal::SwitchFixed));
    run_to(&mut log, 113);
    assert_eq!(log.tip.registry.protocol_since(), Height(113));
}

#[test]
fn under_version_1_three_founders_of_four_switch_by_suspending_the_fourths_stake() {
    let mut log = on_version_1(&[(1, 1); 4]);
    ready(&mut log, 0..3);
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::Stake(BrokerId(3), 0)])), COMMITTED);
    run_to(&mut log, 80);
    assert_eq!(log.tip.registry.recorded_readiness(), None, "the last release would decide another root");
    run_to(&mut log, 81);
    assert_eq!(log.tip.header().protocol, Protocol::V2);
}

#[test]
fn each_closing_block_records_who_is_not_ready_for_peers_that_hold_no_registry() {
    let mut log = Log::new(found_on(Protocol::V2, &[(4, 2), (2, 1), (1, 1), (3, 1)], settings()));
    run_to(&mut log, 8);
    assert!(!log.tip.registry.is_upgrading());
    ready(&mut log, 0..2);
    run_to(&mut log, 17);
    let (registry, header) = (&log.tip.registry, log.tip.header());
    let shown = registry.registry_proof(Topic::GOVERNANCE).check(header, Topic::GOVERNANCE).unwrap();
    let (height, count) = shown.recorded_readiness().unwrap();
    assert_eq!((*height, count), (Height(16), &registry.readiness()));
    assert_eq!((count.percent(), &*count.unready), (40, &[3, 0, 2].map(BrokerId)[..]));
    assert!(registry.registry_proof(Topic::Brokers).check(header, Topic::GOVERNANCE).is_err());
}

#[test]
fn a_recovery_keeps_a_switch_that_was_forced_and_fixed() {
    for protocol in [Protocol::V2, Protocol::V3] {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
        assert_eq!(
            log.submit(log.resolve(&[0, 1, 2], &[GovernanceOp::ForceSwitch(protocol.next())])),
            COMMITTED
        );
        ready(&mut log, 0..3);
        run_to(&mut log, 10);
        assert!(matches!(log.tip.registry.switch(), Switch::Fixed { .. }));
        let kept = log.tip.clone();
        let mut log = log.recovered(&kept);
        log.idle(1);
        ready(&mut log, 0..3);
        run_to(&mut log, 50);
        assert_eq!(log.tip.header().protocol, protocol.next());
        assert!(!log.tip.registry.is_upgrading(), "the resolution forces no later switch");
    }
}
