//! What a link must show to be more than a stranger.

use fixtures::{Log, secret};
use harborline_proofs::caller::{Caller, Class};
use harborline_proofs::pass::Pass;
use harborline_proofs::registry::{BrokerOp, EnrolmentClaim, InvitationRights};
use harborline_proofs::{BrokerId, PeerKey, Time};

const LINK: PeerKey = PeerKey([7; 32]);

fn pass(log: &Log, name: &str) -> Pass {
    Pass::sign(log.genesis.id(), &secret(name), LINK)
}

fn speaking_for(log: &Log, name: &str) -> Caller {
    Caller::stranger(LINK).with_pass(log.genesis.id(), &pass(log, name)).unwrap()
}

#[test]
fn a_proof_of_enrolment_serves_only_its_own_key_and_cannot_be_given_a_later_height() {
    let mut log = Log::default();
    log.idle(2);
    let (key, height) = (secret("b1.0").peer_key(), log.tip.id.height);
    let mut proof = log.tip.registry.prove_enrolment(&key, height).unwrap();
    let (claim, header) = (proof.claim().unwrap(), log.certified(height.0));
    for thief in [Caller::stranger(LINK), speaking_for(&log, "b2.0")] {
        assert!(thief.proved_by(&claim, &header).is_none() && !thief.may_read());
    }
    let proved = speaking_for(&log, "b1.0").proved_by(&claim, &header).unwrap();
    let [last, expired] = [1, 0].map(|left| proved.at(height.plus(EnrolmentClaim::LIFE_BLOCKS - left)));
    assert_eq!((last.payer(), last.may_read()), ((Class::Enrolled, Some(BrokerId(1)), key), true));
    assert_eq!((expired.payer(), expired.may_read()), ((Class::Provisional, Some(BrokerId(1)), key), false));

    log.submit(log.order(1, BrokerOp::Revoke(log.tip.registry.find(&key).unwrap().0)));
    proof.height = log.tip.id.height;
    assert!(log.tip.registry.prove_enrolment(&key, proof.height).is_none());
    for claim in [claim, proof.claim().unwrap()] {
        assert!(speaking_for(&log, "b1.0").proved_by(&claim, &log.certified(proof.height.0)).is_none());
    }
}

#[test]
fn a_members_pass_makes_no_member_and_a_root_key_may_not_read() {
    let log = Log::default();
    assert!(Caller::stranger(secret("b1.0").peer_key()).as_member(log.genesis.pool()).is_some());
    assert_eq!(speaking_for(&log, "b1.0").as_member(log.genesis.pool()), None);
    let [own, other] =
        [1, 2].map(|broker| speaking_for(&log, "b1").as_root(&log.tip.registry, BrokerId(broker)));
    assert_eq!((own.map(|root| (root.class(), root.may_read())), other), (Some((Class::Root, false)), None));
}

#[test]
fn an_invitation_counts_only_for_its_holder_if_the_brokers_root_key_signed_it_and_until_it_expires() {
    let (log, key, expires) = (Log::default(), secret("code").peer_key(), Time(10));
    let terms = InvitationRights { broker: BrokerId(1), key, expires, may_write: true, may_vote: false };
    let class = |root, holder, now| {
        let invitation = terms.sign(log.genesis.id(), &secret(root));
        let invited = Caller::stranger(LINK).invited_by(log.genesis.id(), invitation, &pass(&log, holder))?;
        invited.in_registry(&log.tip.registry, Time(now)).map(|caller| (caller.class(), caller.may_read()))
    };
    assert_eq!(class("b1", "code", 9), Some((Class::Provisional, false)));
    assert_eq!([class("b2", "code", 9), class("b1", "copier", 9), class("b1", "code", 10)], [None; 3]);
}
