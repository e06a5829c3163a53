//! Ways to use up a broker's share of the blocks without the right to write in its name.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use proofs::bls::BlsSignature;
use proofs::codec::{List, encoded_len};
use proofs::registry::{Action, BrokerOp, Card, GovernanceOp, Resolution};
use proofs::transaction::{Offer, Transaction};
use proofs::{BrokerId, Height, SecretKey};
use protocol::wire::{Message, Rejection};
use serde_json::json;

use super::super::{Caller, Finish, HONEST, ROGUE, Siege, anyone, submit};

impl Siege {
    /// Runs `work` while `signer` sends `action`, `count` times in each millisecond or two. No one link sends enough to be held back.
    fn amid<T>(&self, signer: &SecretKey, action: &Action, count: usize, work: impl FnOnce() -> T) -> T {
        let (is_over, callers) = (AtomicBool::new(false), Vec::from_iter((0..64).map(|_| self.stranger())));
        let flood = || {
            let (began, mut bytes) = (Instant::now(), 0);
            for caller in callers.iter().cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let height = self.height();
                let again = |_| self.sign(signer, Offer::to_act(rand::random(), height, action.clone()));
                let message = submit((0..count).map(again));
                bytes += encoded_len(&message);
                (0..HONEST).for_each(|peer| caller.send(peer, &message));
                thread::sleep(Duration::from_millis(1));
            }
            println!("each peer was sent {:.1} MB/s", bytes as f64 / began.elapsed().as_secs_f64() / 1e6);
        };
        thread::scope(|scope| {
            let _finish = Finish(&is_over);
            scope.spawn(flood);
            thread::sleep(Duration::from_secs(3));
            work()
        })
    }

    /// How many of 12 transactions are rejected, each of which is handed to one peer once.
    fn rejected(&self, signer: &SecretKey, offer: impl Fn() -> Offer) -> usize {
        (0..12).filter(|turn| self.verdict(turn % HONEST, &self.sign(signer, offer())).is_err()).count()
    }

    fn writes_rejected(&self, broker: usize) -> usize {
        let key = format!("@b{broker}/a/b");
        self.rejected(&self.writer(broker), || Siege::offer(self.height(), &key, None))
    }

    fn show_bookings(&self, peer: usize) {
        for slot in 0..3 {
            let body = json!({"any_of": [[format!("dock/{peer}/day/{slot}")]], "value": "load L1"});
            let began = Instant::now();
            let (_, answer) = self.federation.peers[peer].ask("POST /v1/bookings", &[], &body.to_string());
            println!("b{peer}'s booking, after {:.1?}: {}", began.elapsed(), answer["result"]);
        }
    }
}

/// A resolution goes from broker to broker as a file, and one that was refused stays in the log.
#[test]
fn a_resolution_that_has_not_passed_does_not_use_up_the_share_of_a_broker_that_signed_it() {
    let siege = Siege::start("");
    let governance_ops = List::first_of([GovernanceOp::Stake(BrokerId(ROGUE as u32), 0)]);
    let resolution = Resolution { sequence: 0, governance_ops };
    let approval = resolution.approve(siege.genesis.id(), BrokerId(0), &siege.root(0));
    let rejected =
        siege.amid(&anyone(), &Action::Resolve(resolution, List::first_of([approval])), 12, || {
            [1, 0].into_iter().for_each(|peer| siege.show_bookings(peer));
            [0, 1].map(|broker| siege.writes_rejected(broker))
        });
    assert_eq!(rejected, [0, 0], "of 12 writes by the broker that signed, and of 12 by another");
}

#[test]
fn a_stolen_key_that_may_only_read_does_not_keep_out_its_own_revocation() {
    let (siege, kiosk) = (Siege::start(""), anyone());
    let card = Card::sign((siege.genesis.id(), BrokerId(0)), &kiosk, "kiosk".parse().unwrap(), None, None);
    let order = |sequence, order| Action::BrokerOp { broker: BrokerId(0), sequence, order };
    let enrol = order(0, BrokerOp::Enrol { card, may_write: false });
    siege.verdict(0, &siege.act(&siege.root(0), enrol)).unwrap();
    let rejected = siege.amid(&kiosk, &Action::Cosign(Height(1), BlsSignature::NONE), 32, || {
        // Its number is out of turn, so it would change nothing.
        let revoke = order(9, BrokerOp::Revoke(proofs::PeerId(0)));
        let offer = || Offer::to_act(rand::random(), siege.height(), revoke.clone());
        let rejected = [siege.rejected(&siege.root(0), offer), siege.writes_rejected(0)];
        let began = Instant::now();
        let revoked = siege.federation.run("revoke kiosk --broker b0");
        println!("after {:.1?}: {revoked:?}", began.elapsed());
        rejected
    });
    assert_eq!(rejected, [0, 0], "of 12 orders by its broker's root key, and of 12 writes by its broker");
}

impl Caller {
    /// Hands `transaction` to the first peer, and returns why that rejected it, if it did.
    fn hand(&self, transaction: Transaction) -> Option<Rejection> {
        self.send(0, &submit([transaction]));
        self.receive(|message| match message {
            Message::Rejection(all) => Some(Some(all[0].1)),
            Message::Receipts { .. } => Some(None),
            _ => None,
        })
    }
}

/// Every batcher is handed its rivals' transactions before they are in the log.
#[test]
fn a_rival_that_has_seen_one_of_a_brokers_transactions_cannot_have_its_links_taken_for_strangers() {
    let siege = Siege::start("");
    let write = |broker: usize, length| {
        siege.write(&siege.writer(broker), &format!("@b{broker}/a/b"), Some(&"x".repeat(length)))
    };
    let links = [0, 1].map(|broker| (broker, siege.stranger()));
    links.iter().for_each(|(broker, link)| assert_eq!(link.hand(write(*broker, 1)), None));

    let (rival, seen, model) = (siege.stranger(), write(0, 1), siege.write(&anyone(), "a/b", None));
    let forgery = || siege.forge(&anyone(), &Offer { nonce: rand::random(), ..model.offer() }, &model);
    rival.hand(seen);
    rival.hand(forgery());

    let (is_over, strangers) = (AtomicBool::new(false), Vec::from_iter((0..64).map(|_| siege.stranger())));
    let rejected = thread::scope(|scope| {
        let (_finish, junk) = (Finish(&is_over), submit((0..1024).map(|_| forgery())));
        let (is_over, strangers) = (&is_over, &strangers);
        scope.spawn(move || {
            for stranger in strangers.iter().cycle().take_while(|_| !is_over.load(Ordering::Relaxed)) {
                stranger.send(0, &junk);
                thread::sleep(Duration::from_millis(10));
            }
        });
        thread::sleep(Duration::from_secs(3));
        links
            .each_ref()
            .map(|(broker, link)| (0..24).filter_map(|_| link.hand(write(*broker, 10_000))).count())
    });
    assert_eq!(rejected, [0, 0], "of 24 writes of 10 KB by that broker, and of 24 by another");
}

/// A batcher would hold the forgery against the member's link, and put the member's broker in doubt.
#[test]
fn a_member_passes_on_no_forged_action_for_a_peer() {
    let siege = Siege::start("");
    let (rogue, secret) =
        (siege.rogue(), SecretKey::from_seed(siege.federation.peers[ROGUE].secret("identity")));
    let sound = siege.act(&secret, Action::Cosign(Height(1), BlsSignature::NONE));
    let forged = siege.forge(&secret, &Offer { nonce: rand::random(), ..sound.offer() }, &sound);
    // The member picks a batcher for each, and the rogue is one of five.
    for transaction in [&forged, &sound] {
        (0..200).for_each(|_| rogue.send(0, &Message::Relay(transaction.clone())));
    }
    let ids = [&forged, &sound].map(|each| each.id(siege.genesis.id()));
    let first = rogue.receive(|message| {
        let Message::Submit { transactions, .. } = message else { return None };
        Some(transactions[0].transaction.id(siege.genesis.id())).filter(|id| ids.contains(id))
    });
    assert!(first == ids[1], "the forgery was passed on");
}
