//! Invitations for several peers, and standby voters.

use fixtures::{Log, card, found, secret, settings};
use proofs::codec::{decode, encode};
use proofs::outcome::Verdict;
use proofs::registry::{Action, BrokerOp, Invitation, Refusal, Rollout, Terms};
use proofs::{BrokerId, PeerId, Protocol, Time};

use crate::{COMMITTED, refused, winners};

fn invitation(log: &Log, broker: u32, peers: u16) -> Invitation {
    let terms = Terms {
        broker: BrokerId(broker),
        key: secret("code").peer_key(),
        expires: Time(u64::MAX),
        may_write: true,
        may_vote: true,
    };
    let rollout = Rollout { peers: peers.try_into().unwrap(), is_standby: true };
    terms.sign_for(Some(rollout), log.genesis.id(), &secret(&format!("b{broker}")))
}

fn joining(log: &Log, invitation: Invitation, name: &str) -> Action {
    Action::Join(invitation, card(&log.genesis, invitation.terms.broker.0, name))
}

fn arrive(log: &mut Log, name: &str) -> Option<Verdict> {
    log.submit(log.act(name, Action::Present(log.opening().0.epoch())))
}

fn drawn(log: &Log, broker: u32) -> Vec<&str> {
    log.tip.registry.stake_of(BrokerId(broker)).unwrap().voters.iter().map(|peer| &*peer.name).collect()
}

#[test]
fn an_invitation_enrols_the_number_that_its_root_key_signed_and_a_revocation_gives_none_back() {
    let mut log = Log::default();
    let code = invitation(&log, 1, 3);
    assert!(decode::<Invitation>(&encode(&code)).unwrap().is_signed(log.genesis.id()));
    assert!(fixtures::damaged(&code).all(|forged| !forged.is_signed(log.genesis.id())));
    assert_eq!(joining(&log, code, "a").protocol(), Protocol::V2);

    assert_eq!(log.submit(log.act("code", joining(&log, code, "a"))), COMMITTED);
    assert_eq!(log.submit(log.act("code", joining(&log, code, "a"))), refused(Refusal::Taken));
    assert_eq!(log.tip.registry.inviter(&code, Time(0)), Some(BrokerId(1)));
    let rush = ["b", "c", "d", "e"].map(|name| log.act("code", joining(&log, code, name)));
    assert_eq!(winners(&log.add(&rush)).len(), 2);
    assert_eq!(log.submit(log.order(1, BrokerOp::Revoke(PeerId(4)))), COMMITTED);
    assert!(!log.tip.registry.is_standby(BrokerId(1), PeerId(4)));
    assert_eq!(log.submit(log.act("code", joining(&log, code, "f"))), refused(Refusal::Spent));
    assert_eq!(log.tip.registry.inviter(&code, Time(0)), None);
}

#[test]
fn a_laptop_is_drawn_only_if_it_is_told_to_vote_or_its_broker_has_no_regular_voter_present() {
    let mut log = Log::new(found(&[(1, 1), (1, 1), (1, 0)], settings()));
    for name in ["office", "laptop"] {
        assert_eq!(log.submit(log.act("code", joining(&log, invitation(&log, 2, 2), name))), COMMITTED);
        assert_eq!(arrive(&mut log, name), COMMITTED);
    }
    let (office, laptop) = (PeerId(2), PeerId(3));
    assert_eq!(drawn(&log, 2), ["office"]);
    log.submit(log.ready("office"));
    assert_eq!(log.tip.registry.readiness().percent(), 33, "a standby voter holds no stake back");

    log.submit(log.act("office", Action::Leave));
    log.idle(20);
    assert_eq!(drawn(&log, 2), ["laptop"]);
    assert_eq!(arrive(&mut log, "office"), COMMITTED);
    assert_eq!(log.submit(log.order(1, BrokerOp::SetStandby(laptop, false))), refused(Refusal::NoSuch));
    for (is_standby, wanted) in [(false, &["office", "laptop"][..]), (true, &["office"])] {
        assert_eq!(log.submit(log.order(2, BrokerOp::SetStandby(laptop, is_standby))), COMMITTED);
        assert_eq!(drawn(&log, 2), wanted);
    }
    // Three brokers can spare no last voter, and this is not the last.
    assert_eq!(log.submit(log.order(2, BrokerOp::Retire(office))), COMMITTED);
    assert_eq!(drawn(&log, 2), ["laptop"]);
    assert_eq!(log.submit(log.order(2, BrokerOp::Retire(laptop))), refused(Refusal::LastVoter));
}
