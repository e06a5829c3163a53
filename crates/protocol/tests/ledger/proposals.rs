//! Resolutions that are proposed and approved in the log, and brokers that leave.

use std::ops::Range;
use std::time::Duration;

use fixtures::{Log, applicant, found, found_on, secret, settings};
use harborline_protocol::ledger::{Opening, StateTransfer};
use proofs::codec::{List, decode, encode};
use proofs::outcome::Verdict;
use proofs::registry::GovernanceOp::{Admit, Declare, Remove, Stake};
use proofs::registry::{
    Action, BrokerOp, GovernanceOp, Namespace, NewRoot, ProposalEnd, Refusal, Sharing, Topic,
};
use proofs::transaction::SignedTransaction;
use proofs::{BrokerId, Protocol};

use crate::{COMMITTED, refused, winners};

fn equal(brokers: usize) -> Log {
    Log::new(found(&vec![(1, 1); brokers], settings()))
}

fn proposal(governance_ops: &[GovernanceOp]) -> BrokerOp {
    BrokerOp::Propose { governance_ops: List::new(governance_ops.to_vec()).unwrap(), days: 1 }
}

fn give(log: &mut Log, broker: u32, order: BrokerOp) -> Option<Verdict> {
    log.submit(log.order(broker, order))
}

/// Each of `brokers` gives its order, a hundred to a block.
fn all_give(log: &mut Log, brokers: Range<u32>, order: impl Fn(u32) -> BrokerOp) {
    for some in Vec::from_iter(brokers).chunks(100) {
        let orders = Vec::from_iter(some.iter().map(|broker| log.order(*broker, order(*broker))));
        assert_eq!(winners(&log.add(&orders)).len(), some.len());
    }
}

fn end(log: &Log, number: u32) -> Option<ProposalEnd> {
    log.tip.registry.proposal(number).unwrap().end
}

fn has_just_passed(log: &Log, number: u32) -> bool {
    end(log, number) == Some(ProposalEnd::Passed(log.tip.id.height))
}

#[test]
fn three_thousand_brokers_approve_several_resolutions_in_their_own_time() {
    let mut log = equal(3000);
    assert_eq!(give(&mut log, 0, proposal(&[Admit(applicant(3000, 1))])), COMMITTED);
    assert_eq!(give(&mut log, 2999, proposal(&[Remove(BrokerId(7))])), COMMITTED);
    all_give(&mut log, 1000..2999, |_| BrokerOp::Approve(1));
    all_give(&mut log, 0..2000, |_| BrokerOp::Approve(0));
    assert_eq!([end(&log, 0), end(&log, 1)], [None; 2], "two-thirds are not enough");
    let proof = log.tip.registry.registry_proof(Topic::GOVERNANCE);
    assert!(encode(&proof).len() < 2500, "{}", encode(&proof).len());
    let shown = proof.check(log.tip.header(), Topic::GOVERNANCE).unwrap();
    assert_eq!(shown.proposal(1).map(|it| (it.approved_stake, it.needed_stake)), Some((2000, 2001)));

    all_give(&mut log, 2000..2001, |_| BrokerOp::Approve(0));
    assert!(has_just_passed(&log, 0) && log.tip.registry.broker(BrokerId(3000)).is_some());
    // The first has not voided the second, and the newcomer has a say in it.
    all_give(&mut log, 3000..3001, |_| BrokerOp::Approve(1));
    assert!(has_just_passed(&log, 1) && log.tip.registry.has_removed(BrokerId(7)));

    // A member that restarts from a stored state, and only follows deltas, gets the same block.
    let height = log.tip.id.height.0;
    let stored: StateTransfer = decode(&encode(&log.block(height - 1).state.snapshot())).unwrap();
    let parent = stored.verify(log.genesis.federation(), &log.certified(height - 1)).unwrap();
    assert_eq!(parent.apply(log.pool(height), &log.block(height).step).unwrap().state.id, log.tip.id);
    assert_eq!(give(&mut log, 1, BrokerOp::Approve(1)), refused(Refusal::NotOpen));
}

#[test]
fn an_approval_needs_the_root_key_and_ends_when_it_is_withdrawn_or_that_key_is_replaced() {
    let mut log = equal(7);
    assert_eq!(give(&mut log, 0, proposal(&[Stake(BrokerId(0), 2)])), COMMITTED);
    let approve = |broker, sequence| Action::BrokerOp {
        broker: BrokerId(broker),
        sequence,
        order: BrokerOp::Approve(0),
    };
    assert_eq!(log.submit(log.act("b1.0", approve(1, 0))), refused(Refusal::NotRoot));
    all_give(&mut log, 1..4, |_| BrokerOp::Approve(0));
    assert_eq!(give(&mut log, 1, BrokerOp::Withdraw(0)), COMMITTED);
    // A thief approves again in the very block that replaces the key, whichever the lot puts first.
    for broker in 2..7 {
        let root =
            Some(NewRoot::sign((log.genesis.id(), BrokerId(broker)), &secret(&format!("new {broker}"))));
        let next = log.tip.registry.account(BrokerId(broker)).unwrap().sequence + 1;
        let theft = log.act(&format!("b{broker}"), approve(broker, next));
        assert_eq!(
            winners(&log.add(&[log.order(broker, BrokerOp::Rekey { root, witness: None }), theft])),
            [0]
        );
    }
    let left = log.tip.registry.proposal(0).unwrap();
    assert!(left.approved_stake == 1 && (1..7).all(|broker| !left.is_approved_by(BrokerId(broker))));
    assert_eq!(give(&mut log, 0, BrokerOp::Withdraw(0)), COMMITTED);
    assert_eq!(end(&log, 0), Some(ProposalEnd::Withdrawn));
    assert_eq!(give(&mut log, 1, BrokerOp::Approve(0)), refused(Refusal::NotOpen));
}

#[test]
fn a_proposal_is_carried_out_whole_or_not_at_all_and_by_the_stakes_of_that_day() {
    // Version 3 would not wait for approvals to fail the second admission.
    let declared = Declare(Namespace { name: "dock".parse().unwrap(), sharing: Sharing::Open });
    for (protocol, impossible) in [(Protocol::V2, Admit(applicant(4, 5))), (Protocol::V3, declared)] {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 4], settings()));
        all_give(&mut log, 0..1, |_| proposal(&[Admit(applicant(4, 1))]));
        all_give(&mut log, 0..1, |_| proposal(&[Stake(BrokerId(0), 9), impossible.clone()]));
        (0..2).for_each(|number| all_give(&mut log, 1..2, |_| BrokerOp::Approve(number)));
        all_give(&mut log, 2..3, |_| BrokerOp::Approve(0));
        all_give(&mut log, 2..3, |_| BrokerOp::Approve(1));
        assert_eq!(end(&log, 1), None, "three of five are too few");
        all_give(&mut log, 3..4, |_| BrokerOp::Approve(1));
        assert_eq!(end(&log, 1), Some(ProposalEnd::Failed(Refusal::Taken)));
        assert_eq!(log.tip.registry.broker(BrokerId(0)).unwrap().stake, 1);
    }
}

#[test]
fn a_forged_applicant_a_misleading_name_and_version_1_get_no_proposal() {
    let (mut log, mut forged) = (equal(4), applicant(4, 1));
    let is_sound = |log: &Log, applicant| {
        let order = log.order(0, proposal(&[Admit(applicant)])).transaction().clone();
        SignedTransaction::verify_all(log.genesis.id(), vec![order]).is_some()
    };
    forged.broker.name = "other".parse().unwrap();
    assert_eq!([is_sound(&log, applicant(4, 1)), is_sound(&log, forged)], [true, false]);
    let space = Namespace { name: "a/, open to all".parse().unwrap(), sharing: Sharing::Open };
    assert_eq!(give(&mut log, 0, proposal(&[Declare(space)])), refused(Refusal::Taken));
    assert_eq!(give(&mut log, 0, proposal(&[Remove(BrokerId(4))])), refused(Refusal::NoSuch));

    let old = Log::new(found_on(Protocol::V1, &[(1, 1); 5], settings()));
    for order in
        [proposal(&[Remove(BrokerId(1))]), BrokerOp::Approve(0), BrokerOp::Withdraw(0), BrokerOp::Resign]
    {
        assert_eq!(old.order(0, order).protocol(), Protocol::V2);
    }
}

#[test]
fn each_broker_has_its_own_bounded_room_and_pages_prove_that_no_proposal_is_left_out() {
    let (mut log, stake) = (equal(300), |amount| Stake(BrokerId(0), amount));
    for amount in 0..8 {
        all_give(&mut log, 1..300, |_| proposal(&vec![stake(amount); 8]));
    }
    assert_eq!(give(&mut log, 1, proposal(&vec![stake(7); 8])), refused(Refusal::Needless));
    assert_eq!(give(&mut log, 1, proposal(&[stake(9)])), refused(Refusal::TooManyProposals));
    assert_eq!(give(&mut log, 0, proposal(&vec![stake(1); 64])), COMMITTED);
    assert_eq!(give(&mut log, 0, proposal(&[stake(9)])), refused(Refusal::TooManyProposals));
    assert_eq!(give(&mut log, 0, BrokerOp::Withdraw(2392)), COMMITTED);
    assert_eq!(give(&mut log, 0, proposal(&[stake(9)])), COMMITTED);

    let listed = |log: &Log, mut before| {
        let (mut numbers, mut pages) = (Vec::new(), 0);
        while before > 0 {
            let (topic, registry, header) =
                (Topic::Governance { before }, &log.tip.registry, log.tip.header());
            let shown = registry.registry_proof(topic).check(header, topic).unwrap();
            let page = shown.proposals_before(before);
            let short = registry.registry_proof(Topic::Governance { before: page.proposals[0].0 });
            assert!(short.check(header, topic).is_err());
            numbers.extend(page.proposals.iter().map(|(number, _)| *number));
            (before, pages) = (page.first, pages + 1);
        }
        (numbers, pages)
    };
    assert_eq!(listed(&log, u32::MAX), (Vec::from_iter((0..2392).chain([2393]).rev()), 3));
    assert_eq!(listed(&log, 2393).0.len(), 2392);

    let (pool, opening) = log.opening();
    let tomorrow = Opening { time: opening.time + Duration::from_secs(24 * 60 * 60), ..opening };
    log.push(log.tip.decide(&pool, &tomorrow, &log.checked(&[])).block);
    assert_eq!(give(&mut log, 2, BrokerOp::Approve(2393)), refused(Refusal::NotOpen));
    assert_eq!(give(&mut log, 1, proposal(&[stake(9)])), COMMITTED);
    assert_eq!(listed(&log, u32::MAX), (vec![2394], 1));
}

#[test]
fn brokers_leave_until_a_third_of_the_stake_has_and_then_only_after_a_resolution() {
    let mut log = equal(9);
    (6..9).for_each(|broker| all_give(&mut log, broker..broker + 1, |_| BrokerOp::Resign));
    assert!(
        log.tip.registry.has_removed(BrokerId(8))
            && log.tip.registry.find(&secret("b8.0").peer_key()).is_none()
    );
    assert_eq!(give(&mut log, 5, BrokerOp::Resign), refused(Refusal::BelowFloor));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2, 3, 4], &[Remove(BrokerId(5))])), COMMITTED);
    // Only one of five may go, though all ask in one block: of three, each would have over a quarter of the seats.
    let gone = winners(&log.add(&Vec::from_iter((0..5).map(|broker| log.order(broker, BrokerOp::Resign)))));
    assert_eq!(gone.len(), 1);
    assert_eq!(give(&mut log, (gone[0] as u32 + 1) % 5, BrokerOp::Resign), refused(Refusal::BelowFloor));
    assert_eq!(log.tip.registry.line().len(), 4);
}

#[test]
fn no_broker_leaves_the_seats_to_the_absent_and_one_with_no_stake_may_always_leave() {
    let mut log = Log::new(found(&[(1, 1), (1, 1), (1, 1), (1, 1), (1, 1), (0, 1)], settings()));
    log.add(&["b3.0", "b4.0"].map(|peer| log.act(peer, Action::Leave)));
    log.idle(20);
    assert_eq!(give(&mut log, 0, BrokerOp::Resign), refused(Refusal::BelowFloor));
    assert_eq!([4, 5].map(|broker| give(&mut log, broker, BrokerOp::Resign)), [COMMITTED; 2]);
}

#[test]
fn no_one_brings_back_an_old_stake_by_approving_a_forgotten_twin_of_its_resolution() {
    let (mut log, stake) = (equal(7), |broker, amount| [Stake(BrokerId(broker), amount)]);
    // Two brokers propose the same, and four approve both, so that either may pass.
    (0..2).for_each(|broker| all_give(&mut log, broker..broker + 1, |_| proposal(&stake(6, 2))));
    all_give(&mut log, 0..1, |_| proposal(&stake(5, 2)));
    (0..2).for_each(|number| all_give(&mut log, 0..4, |_| BrokerOp::Approve(number)));
    all_give(&mut log, 4..5, |_| BrokerOp::Approve(0));
    assert!(has_just_passed(&log, 0));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2, 3, 4, 5], &stake(6, 1))), COMMITTED);

    assert_eq!(give(&mut log, 6, BrokerOp::Approve(1)), refused(Refusal::NotOpen));
    assert_eq!(log.tip.registry.broker(BrokerId(6)).unwrap().stake, 1);
    assert_eq!(end(&log, 2), None, "it is about another broker");
}

#[test]
fn brokers_cannot_save_up_approvals_for_one_block_to_void() {
    let mut log = equal(40);
    (0..8).for_each(|amount| all_give(&mut log, 0..12, |_| proposal(&[Stake(BrokerId(0), amount)])));
    (0..96).for_each(|number| all_give(&mut log, 0..4, |_| BrokerOp::Approve(number)));
    let rekey = |log: &Log, broker: u32| {
        let root = NewRoot::sign((log.genesis.id(), BrokerId(broker)), &secret(&format!("new {broker}")));
        log.order(broker, BrokerOp::Rekey { root: Some(root), witness: None })
    };
    let done = winners(&log.add(&Vec::from_iter((0..12).map(|broker| rekey(&log, broker)))));
    let (many, few): (Vec<_>, Vec<_>) = done.into_iter().partition(|broker| *broker < 4);
    assert_eq!((many.len(), few.len()), (1, 8));
    assert_eq!(log.submit(rekey(&log, (many[0] as u32 + 1) % 4)), COMMITTED);
}

#[test]
fn a_stolen_root_key_cannot_resign_its_broker_in_the_block_that_replaces_it() {
    let mut log = equal(30);
    for broker in (0..8).map(BrokerId) {
        let root = Some(NewRoot::sign((log.genesis.id(), broker), &secret(&format!("new {broker}"))));
        let theft = Action::BrokerOp { broker, sequence: 1, order: BrokerOp::Resign };
        let both = [
            log.order(broker.0, BrokerOp::Rekey { root, witness: None }),
            log.act(&format!("b{}", broker.0), theft),
        ];
        assert_eq!(winners(&log.add(&both)), [0]);
    }
}

#[test]
fn the_draw_spans_two_thirds_of_the_stake_however_resigning_and_absence_are_mixed() {
    for (resigning, are_absent_first) in [(1, false), (2, false), (3, false), (3, true)] {
        let mut log = equal(9);
        let go_absent = |log: &mut Log| {
            log.add(&["b0.0", "b1.0", "b2.0"].map(|peer| log.act(peer, Action::Leave)));
            log.idle(20);
        };
        if are_absent_first {
            go_absent(&mut log);
        }
        let gone = (9 - resigning..9).filter(|broker| give(&mut log, *broker, BrokerOp::Resign) == COMMITTED);
        // Each that resigns puts an absent broker back in the draw, and two of those in six could stop the log.
        assert_eq!(gone.count() as u32, if are_absent_first { 1 } else { resigning });
        go_absent(&mut log);
        assert_eq!(log.tip.registry.line().len(), 6, "{resigning} resigned");
    }
}

#[test]
fn from_version_3_a_proposal_fails_once_its_name_is_taken_or_its_broker_has_gone() {
    for protocol in [Protocol::V2, Protocol::V3] {
        let mut log = Log::new(found_on(protocol, &[(1, 1); 8], settings()));
        let declare = |name: &str, sharing| Declare(Namespace { name: name.parse().unwrap(), sharing });
        let proposals = [
            Admit(applicant(8, 2)),
            declare("yard", Sharing::Open),
            Stake(BrokerId(6), 2),
            Remove(BrokerId(7)),
            Admit(applicant(9, 1)),
        ];
        for governance_op in proposals {
            assert_eq!(give(&mut log, 0, proposal(&[governance_op])), COMMITTED);
        }
        let done =
            [Admit(applicant(8, 0)), declare("yard", Sharing::Held { steward: None }), Remove(BrokerId(6))];
        assert_eq!(log.submit(log.resolve(&[0, 1, 2, 3, 4, 5], &done)), COMMITTED);
        assert_eq!(give(&mut log, 7, BrokerOp::Resign), COMMITTED);
        let failed = |why| (protocol == Protocol::V3).then_some(ProposalEnd::Failed(why));
        let [taken, gone] = [Refusal::Taken, Refusal::NoSuch].map(failed);
        assert_eq!([0, 1, 2, 3, 4].map(|number| end(&log, number)), [taken, taken, gone, gone, None]);
    }
}

#[test]
fn a_proposal_fails_if_a_recovery_drops_its_broker() {
    let mut log = equal(4);
    assert_eq!(give(&mut log, 0, proposal(&[Stake(BrokerId(3), 2)])), COMMITTED);
    let dropped = proofs::registry::Dropped { brokers: vec![BrokerId(3)], peers: Vec::new() };
    let registry = log.tip.registry.recovered(settings(), &log.tip.leaf, |_| true, &dropped).unwrap();
    assert_eq!(registry.proposal(0).unwrap().end, Some(ProposalEnd::Failed(Refusal::NoSuch)));
}

#[test]
fn a_closed_log_names_one_successor_and_passes_nothing_else() {
    use proofs::registry::GovernanceOp::{Close, NameSuccessor};
    let mut log = Log::default();
    let [west, east] = [1, 2].map(|byte| proofs::FederationId(proofs::Hash([byte; 32])));
    assert_eq!(give(&mut log, 0, proposal(&[NameSuccessor(west)])), refused(Refusal::NotClosed));
    assert_eq!(give(&mut log, 0, proposal(&[Remove(BrokerId(3))])), COMMITTED);
    assert_eq!(give(&mut log, 0, proposal(&[Close])), COMMITTED);
    all_give(&mut log, 1..3, |_| BrokerOp::Approve(1));
    assert_eq!(give(&mut log, 1, BrokerOp::Approve(0)), refused(Refusal::Closed));
    let rider = proposal(&[NameSuccessor(west), Remove(BrokerId(3))]);
    assert_eq!(give(&mut log, 1, rider), refused(Refusal::Closed));

    for (broker, successor) in [(0, west), (1, east)] {
        assert_eq!(give(&mut log, broker, proposal(&[NameSuccessor(successor)])), COMMITTED);
    }
    for (broker, number) in [(2, 2), (2, 3), (3, 3)] {
        assert_eq!(give(&mut log, broker, BrokerOp::Approve(number)), COMMITTED);
    }
    assert_eq!(give(&mut log, 3, BrokerOp::Approve(2)), refused(Refusal::NotOpen));
    assert_eq!(give(&mut log, 3, proposal(&[NameSuccessor(west)])), refused(Refusal::HasSuccessor));
    assert_eq!(log.tip.registry.successor(), Some(east));
    let kept = log.tip.clone();
    assert_eq!(log.recovered(&kept).tip.registry.successor(), Some(east));
}
