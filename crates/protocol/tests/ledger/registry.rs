//! Who may change the registry, and from which block a change counts.

use std::time::Duration;

use fixtures::{Log, broker, card, found, secret, settings};
use proofs::outcome::{Denial, Verdict};
use proofs::registry::{
    Action, Applicant, BrokerOp, GovernanceOp, InvitationRights, Namespace, NewRoot, Refusal, Sharing, Topic,
    Voter,
};
use proofs::transaction::{BadTransaction, SignedTransaction};
use proofs::{BrokerId, PeerId, Shard};

use crate::{COMMITTED, refused, winners};

const DENIED: Option<Verdict> = Some(Verdict::Denied(Denial::Signer));

fn write_as(log: &Log, name: &str) -> SignedTransaction {
    fixtures::Draft { signer: secret(name), ..log.draft(0, &format!("dock/{name}=1")) }.sign()
}

#[test]
fn enrolment_and_revocation_count_from_the_next_block() {
    let mut log = Log::default();
    let enrol = log.order(1, BrokerOp::Enrol { card: card(&log.genesis, 1, "ann"), may_write: true });
    assert_eq!(log.add(&[enrol, write_as(&log, "ann")]), [COMMITTED, DENIED]);
    let revoke = log.order(1, BrokerOp::Revoke(PeerId(4)));
    assert_eq!(log.add(&[revoke, write_as(&log, "ann")]), [COMMITTED, COMMITTED]);
    assert_eq!(log.submit(write_as(&log, "ann")), DENIED);
    assert_eq!(log.submit(log.act("ann", Action::Leave)), refused(Refusal::NotEnrolled));
}

#[test]
fn an_order_needs_the_root_key_its_turn_and_a_peer_of_its_own() {
    let mut log = Log::default();
    let revoke = |sequence, peer| Action::BrokerOp {
        broker: BrokerId(1),
        sequence,
        order: BrokerOp::Revoke(PeerId(peer)),
    };
    for signer in ["b1.0", "b2"] {
        assert_eq!(log.submit(log.act(signer, revoke(0, 1))), refused(Refusal::NotRoot));
    }
    assert_eq!(log.submit(log.act("b1", revoke(1, 1))), refused(Refusal::OutOfTurn));
    assert_eq!(log.submit(log.act("b1", revoke(0, 2))), refused(Refusal::NoSuch));
    let twins = ["ann", "bob"]
        .map(|name| log.order(1, BrokerOp::Enrol { card: card(&log.genesis, 1, name), may_write: true }));
    assert_eq!(winners(&log.add(&twins)).len(), 1);
    let thief = log.order(2, BrokerOp::Enrol { card: card(&log.genesis, 2, "b1.0"), may_write: true });
    assert_eq!(log.submit(thief), refused(Refusal::Taken));
}

#[test]
fn a_rotated_peer_keeps_its_place_and_its_old_key_is_denied() {
    let mut log = Log::default();
    assert_eq!(
        log.submit(log.order(1, BrokerOp::Rotate(PeerId(1), card(&log.genesis, 1, "ann")))),
        COMMITTED
    );
    assert_eq!(log.add(&[write_as(&log, "b1.0"), write_as(&log, "ann")]), [DENIED, COMMITTED]);
    assert!(log.tip.registry.keepers(Shard(0)).any(|keeper| keeper.key == secret("ann").peer_key()));
}

/// A pool is drawn ahead, so that a verifier needs only the last closing header to check its votes.
#[test]
#[should_panic(expected = "the old key still has seats")]
fn a_replaced_key_has_no_seat_from_the_next_block() {
    let mut log = Log::default();
    assert_eq!(
        log.submit(log.order(1, BrokerOp::Rotate(PeerId(1), card(&log.genesis, 1, "ann")))),
        COMMITTED
    );
    assert!(log.opening().0.find(&secret("b1.0").peer_key()).is_none(), "the old key still has seats");
}

#[test]
fn no_key_is_enrolled_without_proof_that_it_is_held() {
    let log = Log::default();
    let good = card(&log.genesis, 1, "ann");
    let rogue =
        Voter { possession: fixtures::voting("bob").prove_possession(), ..good.voter.clone().unwrap() };
    let whose = (log.genesis.id(), BrokerId(1));
    let mut stolen = good.clone();
    stolen.key = secret("bob").peer_key();
    let unproved = proofs::registry::Card::sign(whose, &secret("ann"), good.name, None, Some(rogue));
    for card in [stolen, unproved, card(&log.genesis, 2, "ann")] {
        let order = log.order(1, BrokerOp::Enrol { card, may_write: true });
        let sifted = SignedTransaction::sift(log.genesis.id(), vec![order.transaction().clone()]).remove(0);
        assert_eq!(sifted.unwrap_err().1, BadTransaction::BadAction);
        assert!(
            harborline_protocol::ledger::weight(&order)
                > 64 * harborline_protocol::ledger::weight(&log.sign(0, "dock/a=1"))
        );
    }
}

#[test]
fn an_invitation_works_once_until_it_expires_and_with_its_own_rights() {
    let mut log = Log::default();
    let expires = log.tip.header().time + Duration::from_secs(2);
    let join = |log: &Log, code: &str, root: &str, name: &str, may_vote| {
        let key = secret(code).peer_key();
        let terms = InvitationRights { broker: BrokerId(1), key, expires, may_write: false, may_vote };
        log.act(code, Action::Join(terms.sign(log.genesis.id(), &secret(root)), card(&log.genesis, 1, name)))
    };
    assert_eq!(log.submit(join(&log, "code", "b2", "ann", true)), refused(Refusal::NotRoot));
    assert_eq!(log.submit(join(&log, "code", "b1", "ann", false)), refused(Refusal::MayNotVote));
    let rivals = ["ann", "bob"].map(|name| join(&log, "code", "b1", name, true));
    assert_eq!(winners(&log.add(&rivals)).len(), 1);
    assert_eq!(log.submit(join(&log, "code", "b1", "cat", true)), refused(Refusal::Spent));
    assert_eq!(log.add(&[write_as(&log, "ann"), write_as(&log, "bob")]), [DENIED, DENIED]);
    log.idle(5);
    for code in ["code", "unused"] {
        assert_eq!(log.submit(join(&log, code, "b1", "cat", true)), refused(Refusal::Expired));
    }
}

#[test]
fn a_resolution_needs_over_two_thirds_of_the_stake_and_is_made_whole_or_not_at_all() {
    let mut log = Log::new(found(&[(2, 1), (2, 1), (1, 1), (1, 1)], settings()));
    let gate = GovernanceOp::Declare(Namespace { name: "gate".parse().unwrap(), sharing: Sharing::Open });
    for signers in [&[0, 1][..], &[0, 0, 1], &[0, 2, 3]] {
        assert_eq!(
            log.submit(log.resolve(signers, std::slice::from_ref(&gate))),
            refused(Refusal::TooFewApprovals)
        );
    }
    let clash = [gate.clone(), GovernanceOp::Admit(fixtures::applicant(3, 1))];
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &clash)), refused(Refusal::Taken));
    let ruin = [0, 1, 2, 3].map(|id| GovernanceOp::Stake(BrokerId(id), 0));
    assert_eq!(log.submit(log.resolve(&[0, 1, 2], &ruin)), refused(Refusal::NoVoters));
    assert_ne!(log.submit(log.sign(0, "gate/1=open")), COMMITTED);

    let passed = log.resolve(&[0, 1, 2], &[gate, GovernanceOp::Remove(BrokerId(3))]);
    let again = log.act("anyone", Action::clone(passed.action().unwrap()));
    assert_eq!(log.submit(passed), COMMITTED);
    let after = [
        again,
        log.sign(0, "gate/1=open"),
        write_as(&log, "b3.0"),
        log.order(3, BrokerOp::Revoke(PeerId(3))),
    ];
    assert_eq!(log.add(&after), [refused(Refusal::OutOfTurn), COMMITTED, DENIED, refused(Refusal::NotRoot)]);
}

#[test]
fn steps_bodies_and_snapshots_all_give_the_same_registry() {
    let mut log = Log::default();
    log.idle(8);
    let (parent, (pool, opening)) = (log.tip.clone(), log.opening());
    let enrol = log.order(1, BrokerOp::Enrol { card: card(&log.genesis, 1, "ann"), may_write: true });
    let ran =
        log.decide(&[log.batch(&[enrol, log.act("b2.0", Action::Leave), log.act("cat", Action::Leave)])]);
    let mut pieces = proofs::pieces::Gathered::new(ran.block.state.header().body);
    pieces.add(ran.coded.share((0..50).collect())).unwrap();
    let body: proofs::body::Body = proofs::codec::decode(&pieces.rebuild().unwrap()).unwrap();
    let replayed = parent.registry.next(
        settings(),
        &parent.leaf,
        opening.time,
        &body.actions().collect::<Vec<_>>(),
        &[],
    );
    assert_eq!(parent.apply(&pool, &ran.block.step).unwrap().state.id, ran.block.state.id);
    log.push(ran.block);
    assert_eq!(replayed.root(), log.tip.header().registry);

    // This one is taken while the last epoch's registry is still frozen for the draw.
    let sent = proofs::codec::encode(&log.tip.snapshot());
    let snapshot: harborline_protocol::ledger::StateTransfer = proofs::codec::decode(&sent).unwrap();
    let mut state =
        std::sync::Arc::new(snapshot.verify(log.genesis.federation(), &log.certified(9)).unwrap());
    log.idle(8);
    for height in 10..=17 {
        state = state.apply(log.pool(height), &log.block(height).step).unwrap().state;
    }
    let whole = proofs::codec::encode(&log.tip.registry);
    let part = proofs::codec::encode(&log.tip.registry.registry_proof(Topic::Brokers));
    let sent = proofs::codec::encode(&log.tip.snapshot());
    let at = sent.windows(whole.len()).position(|window| window == whole).unwrap();
    let hollow: harborline_protocol::ledger::StateTransfer =
        proofs::codec::decode(&[&sent[..at], &part, &sent[at + whole.len()..]].concat()).unwrap();
    assert!(hollow.verify(log.genesis.federation(), &log.certified(17)).is_err());
}

#[test]
fn an_excerpt_can_neither_change_a_row_nor_leave_one_out() {
    let mut log =
        Log::new(found(&[(1, 3); 4], proofs::settings::Settings { keepers_per_shard: 3, ..settings() }));
    log.idle(1);
    let (registry, header, topic) = (&log.tip.registry, log.tip.header(), Topic::Keepers(Shard(2)));
    let keepers: Vec<_> = registry.keepers(Shard(2)).collect();
    let shown = registry.registry_proof(topic).check(header, topic).unwrap();
    assert_eq!(
        (shown.keepers(Shard(2)).collect::<Vec<_>>(), shown.peers().count()),
        (keepers.clone(), keepers.len())
    );
    for other in [Topic::Keepers(Shard(1)), Topic::Brokers, Topic::Peer(keepers[0].key)] {
        assert!(registry.registry_proof(other).check(header, topic).is_err());
    }
    assert!(
        fixtures::damaged(&registry.registry_proof(topic))
            .all(|damaged| damaged.check(header, topic).is_err())
    );
}

/// `revoke`, `peers` and `rekey` go by the first member's answer, and a stolen peer may be that member.
#[test]
fn a_member_cannot_leave_a_peer_out_of_its_brokers_list() {
    let mut log = Log::default();
    let (before, topic) = (log.tip.registry.all_rows(), proofs::registry::Topic::Broker(BrokerId(0)));
    let order = BrokerOp::Rekey { root: None, witness: None };
    assert_eq!(log.submit(log.order(0, order)), COMMITTED);
    // This hides whatever the order did not change, which is every peer.
    let answer = log.tip.registry.registry_proof(topic).without(&before);
    let shown = answer.check(log.tip.header(), topic).map(|it| it.peers_of(BrokerId(0)).count());
    assert_ne!(shown, Ok(0), "the broker has a peer, and the proof that it has none is taken");
}

#[test]
fn a_root_key_is_registered_only_by_its_holder_and_for_one_broker() {
    let mut log = Log::default();
    let federation = log.genesis.id();
    let new_root = |broker, key| NewRoot::sign((federation, BrokerId(broker)), &secret(key));
    let rekey = |root| BrokerOp::Rekey { root: Some(root), witness: None };
    let check = |log: &Log, action| {
        let sifted =
            SignedTransaction::sift(federation, vec![log.act("b0", action).transaction().clone()]).remove(0);
        sifted.err().map(|(_, why)| why)
    };
    let order = |root| Action::BrokerOp { broker: BrokerId(0), sequence: 0, order: rekey(root) };
    let admit = |applicant| {
        let governance_ops = proofs::codec::List::first_of([GovernanceOp::Admit(applicant)]);
        Action::Resolve(proofs::registry::Resolution { sequence: 0, governance_ops }, Default::default())
    };
    let (mut named, mut resealed) = (new_root(0, "b0"), fixtures::applicant(5, 1));
    (named.key, resealed.broker.sealing) = (secret("b1").peer_key(), secret("b0").peer_key());
    let unheld = Applicant::sign(broker(5, 1), &secret("b0"));
    for forged in [order(named), order(new_root(1, "on its way in")), admit(resealed), admit(unheld)] {
        assert_eq!(check(&log, forged), Some(BadTransaction::BadAction));
    }

    assert_eq!(log.submit(log.order(0, rekey(new_root(0, "b1")))), refused(Refusal::Taken));
    let twin = proofs::registry::Broker { root: secret("b1").peer_key(), ..broker(5, 1) };
    let twin = [GovernanceOp::Admit(Applicant::sign(twin, &secret("b1")))];
    assert_eq!(log.submit(log.resolve(&[0, 1, 2, 3], &twin)), refused(Refusal::Taken));
    assert_eq!(log.submit(log.order(0, rekey(new_root(0, "new")))), COMMITTED);
}
