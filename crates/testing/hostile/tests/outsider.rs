//! A peer outside the pool puts off checking headers, but believes none unchecked and keeps no one waiting.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings};
use proofs::body::Runs;
use proofs::registry::Topic;
use proofs::settings::Settings;
use proofs::{ClaimedHeader, Height};
use protocol::node::{Config, Effect, Input};
use protocol::runtime::{Now, Origin, Tick, ms};
use protocol::wire::keeper::ShardUpdate;
use protocol::wire::{Answer, AskId, Cannot, Message, Query};
use protocol::{Effects, Node};
use store::{Simulated, Store};

struct Outsider {
    log: Log,
    node: Node,
    store: Store,
    /// What it has answered.
    shown: Vec<ClaimedHeader>,
    refusal: Option<Cannot>,
}

impl Outsider {
    fn start() -> Self {
        Self::start_as("b1.0", 5)
    }

    fn start_as(name: &str, blocks: u64) -> Self {
        let mut log = Log::new(found(&[(1, 1), (0, 1)], Settings { epoch_blocks: 100, ..settings() }));
        log.idle(blocks);
        let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
        let (genesis, secret, options) = (log.genesis.clone(), secret(name), Default::default());
        let config = Config { genesis, secret, voting: None, entropy: [0; 32], trust_disk: false, options };
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        let node = Node::start(now, config, wal, store.block_store(), &mut Effects::default());
        Self { node, log, store, shown: Vec::new(), refusal: None }
    }

    /// Returns its height afterwards.
    fn take(&mut self, at_ms: u64, input: Input) -> u64 {
        let now = Now { tick: Tick(ms(at_ms)), wall: self.log.tip.header().time };
        let mut effects = Effects::default();
        self.node.handle(now, input, &mut effects);
        for effect in effects.drain() {
            match effect {
                Effect::Disk(write) => {
                    self.store.apply(write).and_then(|()| self.store.commit()).map(drop).unwrap()
                }
                Effect::Work(job) => _ = self.take(at_ms, Input::Done(job.run())),
                Effect::Send(_, Message::Answer { advance, answer, .. }) => {
                    self.shown.extend(advance.map(|advance| advance.header));
                    match answer {
                        Answer::Headers(headers) => self.shown.extend(headers),
                        Answer::Cannot(why) => self.refusal = Some(why),
                        _ => {}
                    }
                }
                _ => {}
            }
        }
        self.node.status().tip.height.0
    }

    /// The headers in its answer.
    fn ask(&mut self, query: Query) -> Vec<ClaimedHeader> {
        let ask = Message::Ask { id: AskId(9), known: Height(0), query };
        self.take(0, Input::Received(Origin::of(secret("a stranger").peer_key()), ask));
        std::mem::take(&mut self.shown)
    }

    fn with_false_votes(&self, height: u64) -> ClaimedHeader {
        let mut forged = self.log.sealed(height);
        forged.votes.signature = self.log.sealed(1).votes.signature;
        forged
    }

    fn feed(&mut self, header: ClaimedHeader) -> u64 {
        let (header, feed) = (Box::new(header), ShardUpdate::new(&self.log.tip.table, &Runs::new(), &[]));
        self.take(
            0,
            Input::Received(
                Origin::of(secret("b0.0").peer_key()),
                Message::Feed { header, feed, changed: Height(0) },
            ),
        )
    }
}

#[test]
fn headers_wait_until_they_are_wanted_or_a_moment_has_passed() {
    let mut peer = Outsider::start();
    // An epoch's first does not wait.
    assert_eq!([1, 2, 3].map(|height| peer.feed(peer.log.sealed(height))), [1, 1, 1]);
    assert_eq!(peer.take(0, Input::Open), 3);
    assert_eq!([4, 5].map(|height| peer.feed(peer.log.sealed(height))), [3, 3]);
    assert_eq!(peer.take(3200, Input::Woke), 5);
}

#[test]
fn a_forged_header_among_them_spoils_only_itself_and_what_follows() {
    let mut peer = Outsider::start();
    let mut forged = peer.log.sealed(3);
    forged.leaf.header.transactions += 1;
    for header in [peer.log.sealed(1), peer.log.sealed(2), forged, peer.log.sealed(4)] {
        assert_eq!(peer.feed(header), 1);
    }
    assert_eq!(peer.take(0, Input::Open), 2);
}

#[test]
fn the_newest_header_needs_true_votes() {
    let mut peer = Outsider::start();
    for header in [peer.log.sealed(1), peer.log.sealed(2), peer.with_false_votes(3)] {
        assert_eq!(peer.feed(header), 1);
    }
    assert_eq!(peer.take(0, Input::Open), 2);
}

#[test]
fn an_older_header_is_shown_with_its_votes_only_if_they_are_true() {
    let mut peer = Outsider::start();
    let [first, second, fourth, fifth] = [1, 2, 4, 5].map(|height| peer.log.sealed(height));
    for header in [first, second.clone(), peer.with_false_votes(3), fourth.clone(), fifth.clone()] {
        peer.feed(header);
    }
    assert_eq!(peer.take(0, Input::Open), 5);
    let is_unchecked = |peer: &Outsider, height| {
        peer.store.block_store().certified(Height(height)).unwrap().unchecked().is_some()
    };
    assert!([2, 3, 4].iter().all(|height| is_unchecked(&peer, *height)));
    // The second time, the answers come from what the first has persisted.
    for _ in 0..2 {
        assert_eq!(peer.ask(Query::Headers { from: Height(2) }), std::slice::from_ref(&second));
        assert_eq!(peer.ask(Query::Header(Height(3))), []);
        assert_eq!(peer.ask(Query::Header(Height(4))), std::slice::from_ref(&fourth));
        assert_eq!(peer.ask(Query::Headers { from: Height(4) }), [fourth.clone(), fifth.clone()]);
        assert!([2, 3, 4].iter().all(|height| !is_unchecked(&peer, *height)));
    }
}

#[test]
fn a_member_that_lacks_the_registry_says_that_it_is_behind_and_only_an_outsider_that_it_holds_none() {
    for (name, refusal) in [("b0.0", Cannot::Behind(Height(12))), ("b1.0", Cannot::NotHeld)] {
        let mut peer = Outsider::start_as(name, 12);
        (1..=12).for_each(|height| _ = peer.feed(peer.log.sealed(height)));
        assert_eq!(peer.take(0, Input::Open), 12);
        peer.ask(Query::Registry(Topic::Peer(secret("b1.0").peer_key())));
        assert_eq!(peer.refusal, Some(refusal));
    }
}
