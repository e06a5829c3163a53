//! A peer outside the pool puts off checking headers, but believes none unchecked and keeps no one waiting.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings};
use proofs::body::Runs;
use proofs::genesis::Settings;
use proofs::{Height, SealedHeader};
use protocol::keeper::Feed;
use protocol::message::Message;
use protocol::node::{Config, Input};
use protocol::time::{Now, Tick, ms};
use protocol::{Effects, Node};
use store::{Simulated, Store};

struct Outsider {
    log: Log,
    node: Node,
}

impl Outsider {
    fn start() -> Self {
        let mut log = Log::new(found(&[(1, 1), (0, 1)], Settings { epoch_blocks: 100, ..settings() }));
        log.idle(5);
        let (store, journal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
        let (genesis, secret, options) = (log.genesis.clone(), secret("b1.0"), Default::default());
        let config = Config { genesis, secret, voting: None, entropy: [0; 32], trust_disk: false, options };
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        Self { node: Node::start(now, config, journal, store.shelf(), &mut Effects::default()), log }
    }

    /// Returns its height afterwards.
    fn take(&mut self, at_ms: u64, input: Input) -> u64 {
        let now = Now { tick: Tick(ms(at_ms)), wall: self.log.tip.header().time };
        self.node.handle(now, input, &mut Effects::default());
        self.node.status().tip.height.0
    }

    fn feed(&mut self, header: SealedHeader) -> u64 {
        let (header, feed) = (Box::new(header), Feed::new(&self.log.tip.table, &Runs::new(), &[]));
        self.take(
            0,
            Input::Heard(secret("b0.0").peer_key(), Message::Feed { header, feed, changed: Height(0) }),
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
    assert_eq!(peer.take(1600, Input::Woke), 5);
}

#[test]
fn a_forged_header_among_them_spoils_only_itself_and_what_follows() {
    let mut peer = Outsider::start();
    let mut forged = peer.log.sealed(3);
    forged.votes.signature = peer.log.sealed(4).votes.signature;
    for header in [peer.log.sealed(1), peer.log.sealed(2), forged, peer.log.sealed(4)] {
        assert_eq!(peer.feed(header), 1);
    }
    assert_eq!(peer.take(0, Input::Open), 2);
}
