//! Invitations for several peers, and standby voters.

use fixtures::{Log, card, found, secret, settings};
use proofs::codec::{decode, encode};
use proofs::outcome::Verdict;
use proofs::registry::{Action, BrokerOp, Invitation, InvitationRights, Refusal, Rollout};
use proofs::{BrokerId, PeerId, Protocol, Time};

use crate::{COMMITTED, refused, winners};

fn invitation(log: &Log, broker: u32, peers: u16) -> Invitation {
    let terms = InvitationRights {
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

/// An invitation of broker 1's, whose key is that of `name`.
fn named(log: &Log, name: &str, peers: u16) -> (Invitation, BrokerOp) {
    let Invitation { terms, rollout, .. } = invitation(log, 1, peers);
    let terms = InvitationRights { key: secret(name).peer_key(), ..terms };
    let listing = BrokerOp::Invite(proofs::registry::ListedInvitation { terms, rollout });
    (terms.sign_for(rollout, log.genesis.id(), &secret("b1")), listing)
}

fn open_count(log: &Log) -> usize {
    log.tip.registry.account(BrokerId(1)).unwrap().open_invitations(Time(0)).count()
}

#[test]
fn once_a_broker_has_a_list_only_the_invitations_on_it_work() {
    let mut log = Log::default();
    let [(unlisted, _), (first, list_first), (second, list_second)] =
        ["old", "one", "two"].map(|name| named(&log, name, 2));
    assert_eq!(log.submit(log.act("old", joining(&log, unlisted, "a"))), COMMITTED);
    assert_eq!(log.submit(log.order(2, list_first.clone())), refused(Refusal::NotRoot));
    for order in [list_first, list_second] {
        assert_eq!(log.submit(log.order(1, order)), COMMITTED);
    }
    assert_eq!(log.submit(log.act("old", joining(&log, unlisted, "b"))), refused(Refusal::Cancelled));

    assert_eq!(log.submit(log.order(1, BrokerOp::CancelInvitations(Some(first.terms.key)))), COMMITTED);
    assert_eq!(log.submit(log.act("one", joining(&log, first, "b"))), refused(Refusal::Cancelled));
    assert_eq!((log.tip.registry.inviter(&first, Time(0)), open_count(&log)), (None, 1));
    for name in ["b", "c"] {
        assert_eq!(log.submit(log.act("two", joining(&log, second, name))), COMMITTED);
    }
    assert_eq!(open_count(&log), 0);
}

#[test]
fn a_theft_cancels_every_invitation_unless_the_revocation_is_refused() {
    for is_listed in [false, true] {
        let mut log = Log::default();
        let (code, listing) = named(&log, "code", 9);
        if is_listed {
            assert_eq!(log.submit(log.order(1, listing)), COMMITTED);
        }
        let theft = |peer| BrokerOp::RevokeStolen { peer: PeerId(peer), is_forced: false };
        assert_eq!(log.submit(log.order(1, theft(0))), refused(Refusal::NoSuch));
        assert_eq!(log.submit(log.act("code", joining(&log, code, "laptop"))), COMMITTED);
        assert_eq!(log.submit(log.order(1, theft(4))), COMMITTED);
        assert!(log.tip.registry.has_revoked(PeerId(4)));
        assert_eq!(log.submit(log.act("code", joining(&log, code, "laptop"))), refused(Refusal::Cancelled));
    }
}

#[test]
fn a_recovery_leaves_no_invitation_on_the_list() {
    let mut log = Log::default();
    assert_eq!(log.submit(log.order(1, named(&log, "code", 1).1)), COMMITTED);
    let kept = log.tip.clone();
    assert_eq!((open_count(&log), open_count(&log.recovered(&kept))), (1, 0));
}
