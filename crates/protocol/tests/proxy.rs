//! A member that is no batcher passes transactions on, and no batcher can frame it or keep it for long.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Now, Origin, Tick};
use harborline_protocol::wire::keeper::ShardUpdate;
use harborline_protocol::wire::{Advance, Message, Rejection, Submission};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::caller::Caller;
use proofs::codec::List;
use proofs::pass::Pass;
use proofs::pool::MemberId;
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{Height, PeerKey};
use store::{Simulated, Store};

const CLIENTS: [PeerKey; 2] = [PeerKey([1; 32]), PeerKey([2; 32])];

/// The last member of a pool of 100.
struct Proxy {
    log: Log,
    node: Node,
    now: Now,
}

impl Proxy {
    fn start() -> Self {
        Self::start_as(MemberId(99))
    }

    fn start_as(member: MemberId) -> Self {
        let log = Log::new(found(&[(1, 1); 100], Settings { epoch_blocks: 100, ..settings() }));
        let (name, genesis) = (&log.genesis.pool().member(member).name, log.genesis.clone());
        let (secret, voting, options) = (secret(name), Some(voting(name)), Default::default());
        let (store, wal) = Store::open(Arc::new(Simulated::default()), genesis.id()).unwrap();
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        let config = Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options };
        Self { node: Node::start(now, config, wal, store.block_store(), &mut Effects::default()), log, now }
    }

    /// Returns what it then says of transactions, and to whom.
    fn take(&mut self, input: Input) -> Vec<(PeerKey, Message)> {
        let (mut effects, mut said) = (Effects::default(), Vec::new());
        self.now.tick.0 += std::time::Duration::from_millis(10);
        self.node.handle(self.now, input, &mut effects);
        for effect in effects.drain() {
            match effect {
                Effect::Work(job) => said.extend(self.take(Input::Done(job.run()))),
                // That is its own heartbeat.
                Effect::Send(_, Message::Submit { transactions, .. })
                    if transactions[0].transaction.name_count() == 0 => {}
                Effect::Send(
                    to,
                    it @ (Message::Submit { .. } | Message::Receipts { .. } | Message::Rejection(_)),
                ) => said.push((to[0], it)),
                _ => {}
            }
        }
        said
    }

    fn receive(&mut self, from: PeerKey, message: Message) -> Vec<(PeerKey, Message)> {
        self.take(Input::Received(Origin::of(from), message))
    }

    /// Returns the batcher that it is passed to, if any.
    fn submit(&mut self, from: PeerKey, signed: &SignedTransaction) -> Option<PeerKey> {
        self.submit_as(Origin::of(from), signed)
    }

    fn submit_as(&mut self, from: Origin, signed: &SignedTransaction) -> Option<PeerKey> {
        let transactions =
            List::first_of([Submission { transaction: signed.transaction().clone(), insist: false }]);
        let said = self.take(Input::Received(from, Message::Submit { known: Height(0), transactions }));
        said.iter().find(|(_, message)| matches!(message, Message::Submit { .. })).map(|(to, _)| *to)
    }

    fn batcher(&mut self) -> PeerKey {
        self.submit(CLIENTS[1], &self.log.sign(1, "dock/z=1")).unwrap()
    }

    fn certify(&mut self, height: u64) -> Vec<(PeerKey, Message)> {
        let (header, feed) =
            (self.log.sealed(height).into(), ShardUpdate::new(&self.log.tip.table, &Runs::new(), &[]));
        self.receive(
            self.log.genesis.pool().key(MemberId(98)),
            Message::Feed { header, feed, changed: Height(0) },
        )
    }

    /// The header of one block, with the outcomes of another or the same.
    fn receipts(&self, [header, outcomes]: [u64; 2], all: &[SignedTransaction]) -> Message {
        let advance = Box::new(Advance { header: self.log.sealed(header), consistency: None });
        let ids = Vec::from_iter(all.iter().map(|each| each.id()));
        Message::Receipts { advance, outcomes: self.log.block(outcomes).outcomes.prove(&ids) }
    }
}

#[test]
fn each_client_gets_only_its_own_receipt_tied_to_its_own_height_though_the_proxy_was_behind() {
    let mut proxy = Proxy::start();
    let both = [0, 1].map(|broker| proxy.log.sign(broker, &format!("dock/{broker}=a")));
    let [batcher, same] = [0, 1].map(|nth| proxy.submit(CLIENTS[nth], &both[nth]).unwrap());
    assert_eq!(batcher, same);
    proxy.log.idle(2);
    proxy.log.push(proxy.log.decide(&[proxy.log.batch(&both)]).block);
    assert!(proxy.receive(batcher, proxy.receipts([3, 3], &both)).is_empty());
    let said = Vec::from_iter((1..=3).flat_map(|height| proxy.certify(height)));
    assert_eq!(Vec::from_iter(said.iter().map(|(to, _)| *to)), CLIENTS);
    for ((_, message), own) in said.into_iter().zip(both) {
        let Message::Receipts { advance, outcomes } = message else { panic!("{message:?}") };
        let receipts = outcomes.receipts(&proxy.log.certified(3)).unwrap();
        assert_eq!(Vec::from_iter(receipts.iter().map(|receipt| receipt.id())), [own.id()]);
        assert!(matches!(advance.consistency, Some((Height(0), _))));
    }
}

#[test]
fn a_batchers_lie_is_not_passed_on_and_that_batcher_is_left() {
    for is_receipt in [true, false] {
        let mut proxy = Proxy::start();
        let signed = proxy.log.sign(0, "dock/a=1");
        let liar = proxy.submit(CLIENTS[0], &signed).unwrap();
        proxy.log.idle(1);
        proxy.log.submit(signed.clone());
        let doomed = Message::Rejection(List::first_of([(signed.id(), Rejection::Doomed { by: Height(1) })]));
        let said = proxy.receive(liar, if is_receipt { proxy.receipts([1, 2], &[signed]) } else { doomed });
        assert!(matches!(&said[..], [(_, Message::Rejection(all))] if all[0].1 == Rejection::NotGathering));
        assert_ne!(proxy.batcher(), liar);
    }
}

#[test]
fn a_batcher_that_swallows_is_left_but_no_client_can_drive_a_proxy_from_one_that_refuses_it() {
    for refuses in [true, false] {
        let mut proxy = Proxy::start();
        let signed = proxy.log.sign(0, "dock/a=1");
        let first = proxy.submit(CLIENTS[0], &signed).unwrap();
        let busy = refuses.then_some((signed.id(), Rejection::Busy { retry_after_ms: 200 }));
        let mut said = proxy.receive(first, Message::Rejection(List::first_of(busy)));
        proxy.log.idle(4);
        (1..=4).for_each(|height| said.extend(proxy.certify(height)));
        assert!(matches!(said[..], [(to, Message::Rejection(_))] if to == CLIENTS[0]));
        assert_eq!(proxy.batcher() == first, refuses);
    }
}

#[test]
fn a_batcher_that_says_busy_to_most_brokers_is_left() {
    let mut proxy = Proxy::start();
    let batchers = [0, 0, 1, 2].map(|broker| {
        let (id, link) = (proxy.log.genesis.id(), PeerKey([broker as u8; 32]));
        let pass = Pass::sign(id, &secret(&format!("b{broker}.0")), link);
        let caller = Caller::stranger(link).with_pass(id, &pass).unwrap();
        let origin =
            Origin { caller: caller.as_enrolled(proxy.log.genesis.registry()).unwrap(), ..Origin::of(link) };
        let signed = proxy.log.sign(broker, "dock/a=1");
        let batcher = proxy.submit_as(origin, &signed).unwrap();
        let busy = (signed.id(), Rejection::Busy { retry_after_ms: 200 });
        proxy.receive(batcher, Message::Rejection(List::first_of([busy])));
        batcher
    });
    assert_eq!(batchers.map(|each| each == batchers[0]), [true, true, true, false]);
}

#[test]
fn a_flood_passes_only_so_far_and_keeps_out_no_other_link() {
    let (mut proxy, steps) = (Proxy::start(), format!("@b0/a={}", "x".repeat(16_000)));
    let flood = Vec::from_iter((0..300).map(|_| proxy.log.sign(0, &steps)));
    let passed = flood.iter().chain(&flood).filter_map(|each| proxy.submit(CLIENTS[0], each)).count();
    assert!((100..140).contains(&passed), "{passed}");
    proxy.batcher();
}

#[test]
fn neither_a_repeat_in_a_stall_nor_what_a_member_sends_is_passed_on() {
    let mut proxy = Proxy::start();
    let (signed, member) = (proxy.log.sign(0, "dock/a=1"), proxy.log.genesis.pool().key(MemberId(98)));
    let passed =
        [member, CLIENTS[0], CLIENTS[0], CLIENTS[1]].map(|from| proxy.submit(from, &signed).is_some());
    assert_eq!(passed, [false, true, false, false]);
}

/// A proxy leaves a batcher that is silent, so otherwise a client with a few links could steer proxies to an accomplice.
#[test]
fn a_batcher_tells_a_proxy_whose_place_a_client_has_taken_with_copies() {
    let mut batcher = Proxy::start_as(MemberId(0));
    let (signed, proxy) = (batcher.log.sign(0, "dock/a=1"), batcher.log.genesis.pool().key(MemberId(99)));
    let mut said = Vec::new();
    for link in [PeerKey([1; 32]), PeerKey([2; 32]), PeerKey([3; 32]), proxy, PeerKey([4; 32])] {
        let transactions =
            List::first_of([Submission { transaction: signed.transaction().clone(), insist: true }]);
        batcher.now.tick.0 += std::time::Duration::from_millis(50);
        said.extend(batcher.receive(link, Message::Submit { known: Height(0), transactions }));
    }
    assert!(
        matches!(&said[..], [(to, Message::Rejection(all))] if *to == proxy && all[0].1 == Rejection::Crowded),
        "{said:?}"
    );
}

#[test]
fn a_lying_batchers_early_receipts_do_not_displace_an_honest_batchers() {
    let mut proxy = Proxy::start();
    let both = [0, 1].map(|broker| proxy.log.sign(broker, &format!("dock/{broker}=a")));
    let [honest, _] = [0, 1].map(|nth| proxy.submit(CLIENTS[nth], &both[nth]).unwrap());
    proxy.log.idle(2);
    proxy.log.push(proxy.log.decide(&[proxy.log.batch(&both)]).block);
    proxy.log.idle(2);
    proxy.certify(1);
    // A repeat goes to a fresh draw.
    let liar = proxy.submit(CLIENTS[1], &both[1]).unwrap();
    assert_ne!(liar, honest);
    proxy.receive(honest, proxy.receipts([3, 3], &both[..1]));
    (0..100).for_each(|_| _ = proxy.receive(liar, proxy.receipts([5, 3], &both[1..])));
    let said = Vec::from_iter((2..=3).flat_map(|height| proxy.certify(height)));
    assert!(matches!(said[..], [(to, Message::Receipts { .. })] if to == CLIENTS[0]), "{said:?}");
}
