//! What is signed wrongly, or was signed for something else, counts for nothing.

use std::thread;
use std::time::Duration;

use links::{Channel, Event, Fault};
use proofs::bls::{BlsSignature, VotingSecret};
use proofs::certificate::{Aggregate, Statement, VoteKind};
use proofs::codec::{self, List};
use proofs::outcome::{Denial, Verdict};
use proofs::registry::{
    Action, Approval, BrokerOp, Card, GovernanceOp, InvitationRights, Refusal, Resolution, Voter,
};
use proofs::transaction::{BadTransaction, Offer, TRANSACTION_BYTES_MAX, Transaction, WINDOW_BLOCKS};
use proofs::{BrokerId, Epoch, FederationId, Hash, PeerId, Round, SecretKey};
use protocol::wire::{Message, Part, Rejection, SeatMessage};
use serde_json::json;

use super::{Caller, HONEST, ROGUE, Siege, anyone, false_child, feed, submit};
use crate::harness::{eventually, has};

const COMMITTED: Result<Verdict, Rejection> = Ok(Verdict::Committed { choice: 0 });
const GATE: &str = "@b0/gate/state";

fn invalid(why: BadTransaction) -> Result<Verdict, Rejection> {
    Err(Rejection::Invalid(why))
}

fn refused(why: Refusal) -> Result<Verdict, Rejection> {
    Ok(Verdict::Denied(Denial::Action(why)))
}

impl Siege {
    fn gate_is(&self, value: &str) {
        let now = json!({"height": self.height().0});
        has(&self.federation.peers[1].read(GATE, &now), json!({"value": value}));
    }

    fn card(&self, broker: usize, voter: Option<Voter>) -> Card {
        let name = format!("n{}", rand::random::<u32>()).parse().unwrap();
        Card::sign((self.genesis.id(), BrokerId(broker as u32)), &anyone(), name, None, voter)
    }

    /// What every seat would have made of `signed` in `federation`, passed off as being about `shown`.
    fn certificate(&self, federation: FederationId, signed: Statement, shown: Statement) -> Aggregate {
        let pool = self.genesis.pool();
        let vote = |peer: usize| {
            let member = pool.find(&self.genesis.registry().peer(PeerId(peer as u32)).unwrap().key).unwrap();
            (member, signed.sign(federation, &self.voting(peer)).signature)
        };
        Aggregate::of(shown, &pool.committee(shown.round), &Vec::from_iter((0..=ROGUE).map(vote))).unwrap()
    }
}

#[test]
fn a_forged_or_replayed_transaction_changes_nothing() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let (owner, rival) = (siege.writer(0), siege.writer(ROGUE));
        let (open, shut) = (siege.write(&owner, GATE, Some("open")), siege.write(&owner, GATE, Some("shut")));
        let opened = siege.outcome(0, &open).unwrap();
        assert_eq!((Ok(opened.1), siege.verdict(0, &shut)), (COMMITTED, COMMITTED));

        let rivals = siege.write(&rival, GATE, Some("open"));
        let mut sibling = siege.genesis.id();
        sibling.0.0[31] ^= 1;
        let elsewhere = |federation| open.offer().sign(federation, &owner).unwrap().transaction().clone();
        for (forgery, answer) in [
            (siege.forge(&owner, &rivals.offer(), &shut), invalid(BadTransaction::BadSignature)),
            (siege.forge(&owner, &rivals.offer(), &rivals), invalid(BadTransaction::BadSignature)),
            (elsewhere(sibling), invalid(BadTransaction::BadSignature)),
            (elsewhere(FederationId(Hash::ZERO)), invalid(BadTransaction::OtherFederation)),
            (rivals, Ok(Verdict::Denied(Denial::Key { name: 0 }))),
            (siege.write(&anyone(), GATE, Some("open")), Ok(Verdict::Denied(Denial::Signer))),
        ] {
            assert_eq!(siege.verdict(1, &forgery), answer);
        }

        // A blind write conflicts with nothing, so only its id stands between it and a second commit.
        let (rogue, last) = (siege.rogue(), opened.0.plus(WINDOW_BLOCKS + 4));
        while siege.height() < last {
            (0..HONEST).for_each(|peer| assert_eq!(siege.outcome(peer, &open), Ok(opened)));
            rogue.gather([open.clone()]);
            siege.gate_is("shut");
            thread::sleep(Duration::from_millis(200));
        }
    });
    siege.gate_is("shut");
}

/// A member need not go through an honest batcher, and not every seat checks every signature.
#[test]
fn a_member_gets_its_own_batches_into_blocks_but_no_forgery_in_them() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let (rogue, owner, rival) = (siege.rogue(), siege.writer(0), siege.writer(ROGUE));
        let shut = siege.write(&owner, GATE, Some("shut"));
        assert_eq!(siege.verdict(0, &shut), COMMITTED);
        // This comes first, since leaders stop listening to whoever has sent them a forgery.
        eventually("a sound batch has been saved", || {
            let tip = siege.height();
            rogue.gather([siege.write(&rival, "@b4/a/mark", Some("made"))]);
            let mark = siege.federation.peers[1].read("@b4/a/mark", &json!({"height": tip.0}));
            (mark["value"] == "made").then_some(())
        });
        let last = siege.height().plus(20);
        eventually("the first forged batches have expired", || {
            let tip = siege.height();
            let forged = siege.forge(&owner, &Siege::offer(tip, GATE, Some("open")), &shut);
            rogue.gather([siege.write(&rival, "@b4/a/b", None), forged]);
            (tip > last).then_some(())
        });
    });
    siege.gate_is("shut");
}

#[test]
fn a_voting_key_is_taken_only_from_whoever_holds_its_secret() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let (root, own) = (siege.root(ROGUE), Voter::of(&VotingSecret::from_seed(rand::random())));
        let honest = Voter::of(&siege.voting(0));
        let key = |bytes: [u8; 96]| codec::decode(&bytes).unwrap();
        // The negative of an honest key would cancel it in a sum, and all that the identity signs is the identity.
        let mut negative = *honest.key.bytes();
        negative[0] ^= 0x20;
        let mut negative_proof = honest.possession;
        negative_proof.0[0] ^= 0x20;
        let identity = |at| if at == 0 { 0xc0 } else { 0 };
        let order = |order| Action::BrokerOp { broker: BrokerId(ROGUE as u32), sequence: 0, order };
        for voter in [
            Voter { key: key(negative), possession: own.possession },
            Voter { key: key(negative), possession: negative_proof },
            Voter {
                key: key(std::array::from_fn(identity)),
                possession: BlsSignature(std::array::from_fn(identity)),
            },
            Voter { key: key([0xff; 96]), possession: own.possession },
        ] {
            let (card, code) = (siege.card(ROGUE, Some(voter.clone())), anyone());
            for (signer, action) in [
                (&root, order(BrokerOp::Enrol { card: card.clone(), may_write: true })),
                (&root, order(BrokerOp::Rotate(PeerId(ROGUE as u32), card.clone()))),
                (&root, order(BrokerOp::Rekey { root: None, witness: Some(voter) })),
                (&code, Action::Join(siege.terms(ROGUE, &code).sign(siege.genesis.id(), &root), card)),
            ] {
                assert_eq!(siege.verdict(0, &siege.act(signer, action)), invalid(BadTransaction::BadAction));
            }
        }
        let theirs = order(BrokerOp::Rotate(PeerId(0), siege.card(ROGUE, Some(own.clone()))));
        assert_eq!(siege.verdict(0, &siege.act(&root, theirs)), refused(Refusal::NoSuch));
        let sound = order(BrokerOp::Enrol { card: siege.card(ROGUE, Some(own)), may_write: true });
        assert_eq!(siege.verdict(0, &siege.act(&root, sound)), COMMITTED);
    });
}

impl Siege {
    pub(super) fn terms(&self, broker: usize, code: &SecretKey) -> InvitationRights {
        let expires = self.stranger().tip(0).leaf.header.time + Duration::from_secs(3600);
        InvitationRights {
            broker: BrokerId(broker as u32),
            key: code.peer_key(),
            expires,
            may_write: true,
            may_vote: true,
        }
    }

    pub(super) fn join(&self, code: &SecretKey, terms: InvitationRights, voter: Option<Voter>) -> Action {
        let broker = terms.broker.0 as usize;
        assert_eq!(terms.key, code.peer_key());
        Action::Join(terms.sign(self.genesis.id(), &self.root(broker)), self.card(broker, voter))
    }
}

#[test]
fn an_invitation_admits_one_peer_and_only_on_its_own_terms() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let code = anyone();
        let terms = InvitationRights { may_vote: false, ..siege.terms(0, &code) };
        let answer = |signer, action| siege.verdict(0, &siege.act(signer, action));
        let voter = Some(Voter::of(&VotingSecret::from_seed(rand::random())));
        assert_eq!(answer(&code, siege.join(&code, terms, voter.clone())), refused(Refusal::MayNotVote));
        let Action::Join(mut widened, card) = siege.join(&code, terms, voter) else { unreachable!() };
        widened.terms.may_vote = true;
        assert_eq!(answer(&code, Action::Join(widened, card)), invalid(BadTransaction::BadAction));
        let (thief, by_a_rival) = (anyone(), terms.sign(siege.genesis.id(), &siege.root(ROGUE)));
        assert_eq!(answer(&thief, siege.join(&code, terms, None)), refused(Refusal::NotRoot));
        assert_eq!(answer(&code, Action::Join(by_a_rival, siege.card(0, None))), refused(Refusal::NotRoot));
        let expired = InvitationRights { expires: proofs::Time(1), ..terms };
        assert_eq!(answer(&code, siege.join(&code, expired, None)), refused(Refusal::Expired));

        let joins = Vec::from_iter((0..2 * HONEST).map(|_| siege.act(&code, siege.join(&code, terms, None))));
        let answers: Vec<_> = thread::scope(|scope| {
            let siege = &siege;
            let racing = joins
                .iter()
                .enumerate()
                .map(|(at, join)| scope.spawn(move || siege.verdict(at % HONEST, join)));
            Vec::from_iter(racing).into_iter().map(|each| each.join().unwrap()).collect()
        });
        let count = |answer| answers.iter().filter(|each| **each == answer).count();
        assert_eq!((count(COMMITTED), count(refused(Refusal::Spent))), (1, joins.len() - 1), "{answers:?}");

        let winner = &joins[answers.iter().position(|answer| *answer == COMMITTED).unwrap()];
        let Some(Action::Join(_, card)) = winner.action().map(AsRef::as_ref) else { unreachable!() };
        siege.federation.run(&format!("revoke {} --broker b0", &*card.name)).says(0, "");
        assert_eq!(answer(&code, Action::clone(winner.action().unwrap())), refused(Refusal::Spent));
    });
}

#[test]
fn a_resolution_takes_no_approval_that_was_not_given_for_it() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let (own, rogue) = (siege.genesis.id(), siege.root(ROGUE));
        let raise = |sequence, stake| Resolution {
            sequence,
            governance_ops: List::first_of([GovernanceOp::Stake(BrokerId(ROGUE as u32), stake)]),
        };
        let wanted = raise(0, 1_000_000);
        let answer = |approve: &dyn Fn(BrokerId, &SecretKey) -> Approval| {
            let approvals = (0..=ROGUE).map(|broker| approve(BrokerId(broker as u32), &siege.root(broker)));
            siege.verdict(0, &siege.act(&rogue, Action::Resolve(wanted.clone(), List::first_of(approvals))))
        };
        let in_their_names = answer(&|broker, root| {
            let mut approval = wanted.approve(own, broker, &rogue);
            approval.root = root.peer_key();
            approval
        });
        let forged = [
            in_their_names,
            answer(&|broker, root| raise(0, 1).approve(own, broker, root)),
            answer(&|broker, root| raise(1, 1_000_000).approve(own, broker, root)),
            answer(&|broker, root| wanted.approve(FederationId(Hash::ZERO), broker, root)),
        ];
        assert_eq!(forged, [invalid(BadTransaction::BadAction); 4]);
        assert_eq!(
            answer(&|broker, _| wanted.approve(own, broker, &rogue)),
            refused(Refusal::TooFewApprovals)
        );
        assert_eq!(answer(&|broker, root| wanted.approve(own, broker, root)), COMMITTED);
    });
}

impl Caller {
    /// Sends a part to whoever leads the next few rounds, as a batcher may.
    fn gather(&self, transactions: impl IntoIterator<Item = Transaction>) {
        for part in parts(self.last_round(0), transactions) {
            (0..HONEST).for_each(|peer| self.send(peer, &part));
        }
    }

    /// The last round that `peer` holds a certificate of. It has read all that was sent to it before.
    fn last_round(&self, peer: usize) -> Round {
        let asked = rand::random();
        self.send(peer, &SeatMessage::Recall { epoch: Epoch(1), nonce: asked }.into());
        self.receive(|message| match message {
            Message::Seat(SeatMessage::Recalled { nonce, certificates, .. }) if nonce == asked => {
                certificates.iter().map(|each| each.statement.round).max()
            }
            _ => None,
        })
    }
}

/// One part for each of the three rounds after `last`.
pub fn parts(last: Round, transactions: impl IntoIterator<Item = Transaction>) -> [Message; 3] {
    let (transactions, number) = (List::first_of(transactions), rand::random_range(0..255));
    let part =
        |ahead| Part { epoch: Epoch(1), round: last.plus(ahead), number, transactions: transactions.clone() };
    [1, 2, 3].map(|ahead| SeatMessage::Part(part(ahead)).into())
}

/// The test holds every voting key, so these are real certificates of all 200 seats. A peer stops listening to
/// whoever shows it a false one, so each peer is shown one kind.
#[test]
fn a_certificate_of_another_round_epoch_or_federation_certifies_nothing() {
    const FAR: Round = Round(1_000_000);
    let siege = Siege::start("");
    let (rogue, own) = (siege.rogue(), siege.genesis.id());
    let moved = |kind, shown: Statement| match kind {
        0 => siege.certificate(own, Statement { round: shown.round.next(), ..shown }, shown),
        1 => siege.certificate(own, Statement { epoch: shown.epoch.next(), ..shown }, shown),
        2 => siege.certificate(FederationId(Hash::ZERO), shown, shown),
        _ => siege.certificate(own, shown, shown),
    };
    let skip = Statement { epoch: Epoch(1), round: FAR, vote_kind: VoteKind::Skip };
    let show = |peer, kind| {
        rogue.send(peer, &SeatMessage::Certificates(List::first_of([moved(kind, skip)])).into());
        rogue.last_round(peer)
    };
    let show_child = |peer, kind| {
        let mut child = false_child(&rogue.tip(peer));
        child.votes =
            moved(kind, Statement { vote_kind: VoteKind::Certify(child.leaf.id()), ..child.votes.statement });
        rogue.send(peer, &feed(child.clone()));
        // A question ranks below a feed.
        rogue.tip(peer).leaf == child.leaf
    };
    siege.endure(|_| {
        for peer in 0..3 {
            assert!(show(peer, peer) < FAR);
            assert!((0..20).all(|_| !show_child(peer, peer)));
        }
    });
    // A forger's later headers are not so much as checked.
    assert!((0..20).all(|_| !show_child(0, 3)));
    // The same, but signed for what they are shown as, are believed by the peer that was not lied to.
    assert_eq!(show(3, 3), FAR);
    eventually("a well signed header is taken", || show_child(3, 3).then_some(()));
}

#[test]
fn whatever_is_too_large_is_refused() {
    let siege = Siege::start("");
    siege.endure(|_| {
        let (signer, value) = (siege.writer(ROGUE), "x".repeat(16_384));
        let times = |count, value| {
            let mut offer = Siege::offer(siege.height(), "@b4/large/a", value);
            offer.common.writes = List::first_of(vec![offer.common.writes[0].clone(); count]);
            offer
        };
        let (mut wide, largest) = (times(1024, None), siege.sign(&signer, times(47, Some(&value))));
        wide.choices = List::first_of(vec![wide.common.clone(); 32]);
        assert_eq!(
            siege.verdict(0, &siege.forge(&signer, &wide, &largest)),
            invalid(BadTransaction::TooManyKeys)
        );

        let (stranger, rogue) = (siege.stranger(), siege.rogue());
        let is_malformed = |caller: &Caller, bytes: Vec<u8>| {
            let count = || siege.federation.peers[0].metric("malformed_messages_total");
            let before = count();
            caller.links.send(&caller.peers[0], Channel::Urgent, bytes.into());
            eventually("it has been read, and refused", || (count() > before).then_some(()));
        };
        // No transaction can be made that is too large, so its bytes are put in another's place.
        let (sound, tag) = (codec::encode(&submit([largest.clone()])), &siege.genesis.id().0.0[..4]);
        let start = &sound[..sound.len() - codec::encode(&largest).len() - 1];
        let with = |offer: Offer| {
            let bytes = [tag, &codec::encode(&(signer.peer_key(), offer, 0u8, largest.signature()))].concat();
            [start, &bytes.len().to_le_bytes()[..3], &bytes, &[1]].concat()
        };
        assert!(with(largest.offer()) == sound);
        is_malformed(&stranger, with(times(TRANSACTION_BYTES_MAX / value.len(), Some(&value))));
        is_malformed(&rogue, codec::encode(&parts(Round(1), vec![largest.clone(); 12])[0]));
        is_malformed(&rogue, vec![0xff; links::MESSAGE_BYTES_MAX]);

        // Each length in a sound message is made as great as it can be, in turn.
        let sound = [submit([siege.write(&anyone(), GATE, Some("open"))]), feed(stranger.tip(0))];
        for bytes in sound.iter().map(codec::encode) {
            for (at, width) in (0..bytes.len() - 4).flat_map(|at| [(at, 1), (at, 2), (at, 4)]) {
                let mut bytes = bytes.clone();
                bytes[at..at + width].fill(0xff);
                for caller in [&stranger, &rogue] {
                    caller.links.send(&caller.peers[at % HONEST], Channel::Urgent, bytes.clone().into());
                }
            }
        }

        let stranger = siege.stranger();
        stranger.links.send(
            &stranger.peers[0],
            Channel::Bulk,
            vec![0; links::STRANGER_MESSAGE_BYTES_MAX + 1].into(),
        );
        stranger.event(|event| matches!(event, Event::Down(_, Fault::Broken(_))).then_some(()));
    });
}
