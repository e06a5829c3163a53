//! A liar that is asked for a delta cannot leave a batcher without that block's outcomes, or any others.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::ledger::StateDelta;
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Now, Origin, Tick, ms};
use harborline_protocol::wire::keeper::ShardUpdate;
use harborline_protocol::wire::{Answer, AskId, Message, Query, Rejection, SeatMessage, Submission};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::codec::List;
use proofs::settings::Settings;
use proofs::transaction::SignedTransaction;
use proofs::{Height, PeerKey};
use store::{Simulated, Store};

/// A member of a pool of four, which has decided neither of the log's two blocks.
struct Batcher {
    log: Log,
    node: Node,
    at_ms: u64,
    /// Whom it last asked for deltas.
    asked: Option<PeerKey>,
    answer: Option<Answer>,
    /// The transaction in the second block, and what its client was last told.
    last: SignedTransaction,
    told: Option<Message>,
}

impl Batcher {
    fn start() -> Self {
        let mut log = Log::new(found(&[(1, 1); 4], Settings { epoch_blocks: 100, ..settings() }));
        let [first, last] = ["dock/1=a", "dock/2=b"].map(|steps| log.sign(0, steps));
        log.submit(first);
        log.submit(last.clone());
        let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
        let (genesis, secret, voting) = (log.genesis.clone(), secret("b1.0"), Some(voting("b1.0")));
        let options = Default::default();
        let config = Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options };
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        let node = Node::start(now, config, wal, store.block_store(), &mut Effects::default());
        Self { log, node, at_ms: 0, asked: None, answer: None, last, told: None }
    }

    fn take(&mut self, input: Input) {
        let now = Now { tick: Tick(ms(self.at_ms)), wall: self.log.tip.header().time };
        let mut effects = Effects::default();
        self.node.handle(now, input, &mut effects);
        for effect in effects.drain() {
            match effect {
                Effect::Work(job) => self.take(Input::Done(job.run())),
                Effect::Send(to, Message::Seat(SeatMessage::WantDeltas { .. })) => {
                    self.asked = to.first().copied()
                }
                Effect::Send(_, Message::Answer { answer, .. }) => self.answer = Some(answer),
                Effect::Send(_, told @ (Message::Rejection(_) | Message::Receipts { .. })) => {
                    self.told = Some(told)
                }
                _ => {}
            }
        }
    }

    /// Shows it the block's header, and returns the member that it asks for the delta.
    fn certify(&mut self, height: u64) -> PeerKey {
        let (header, feed) =
            (Box::new(self.log.sealed(height)), ShardUpdate::new(&self.log.tip.table, &Runs::new(), &[]));
        let feed = Message::Feed { header, feed, changed: Height(0) };
        self.take(Input::Received(Origin::of(secret("b0.0").peer_key()), feed));
        self.wait().expect("it lacks a delta")
    }

    fn wait(&mut self) -> Option<PeerKey> {
        self.at_ms += 1000;
        self.take(Input::Woke);
        self.asked.take()
    }

    fn delta(&self, height: u64) -> StateDelta {
        StateDelta::clone(&self.log.block(height).step)
    }

    fn offer(&mut self, from: PeerKey, delta: StateDelta) {
        self.take(Input::Received(Origin::of(from), SeatMessage::StateDelta(Arc::new(delta)).into()));
    }

    fn submit_last(&mut self) {
        let submission = Submission { transaction: self.last.transaction().clone(), insist: false };
        let submit = Message::Submit { known: Height(0), transactions: List::first_of([submission]) };
        self.take(Input::Received(Origin::of(secret("a client").peer_key()), submit));
    }

    fn has_outcomes_of(&mut self, height: u64) -> bool {
        let (id, after) = (self.delta(height).changes.outcomes.all()[0].id, Height(height - 1));
        let ask = Message::Ask { id: AskId(9), known: Height(0), query: Query::Outcome { id, after } };
        self.take(Input::Received(Origin::of(secret("a client").peer_key()), ask));
        matches!(self.answer.take(), Some(Answer::Outcome(_)))
    }
}

#[test]
fn a_liar_that_is_asked_for_a_delta_cannot_withhold_its_outcomes_or_wipe_earlier_ones() {
    let mut batcher = Batcher::start();
    let asked = batcher.certify(1);
    batcher.offer(asked, batcher.delta(1));
    assert!(batcher.has_outcomes_of(1));

    let liar = batcher.certify(2);
    batcher.offer(liar, batcher.delta(2).without_outcomes());
    // An honest crewmate's copy comes a moment later, and any honest member that is asked sends it again.
    let honest = ["b0.0", "b2.0"].map(|name| secret(name).peer_key()).into_iter().find(|key| *key != liar);
    batcher.offer(honest.unwrap(), batcher.delta(2));
    for _ in 0..10 {
        if let Some(asked) = batcher.wait().filter(|asked| *asked != liar) {
            batcher.offer(asked, batcher.delta(2));
        }
    }
    assert_eq!(
        [1, 2].map(|height| batcher.has_outcomes_of(height)),
        [true, true],
        "which blocks it has outcomes of"
    );
}

#[test]
fn a_client_whose_outcome_was_withheld_is_sent_elsewhere_and_has_its_receipt_when_it_comes_back() {
    let mut batcher = Batcher::start();
    let asked = batcher.certify(1);
    batcher.offer(asked, batcher.delta(1));
    batcher.submit_last();
    let liar = batcher.certify(2);
    assert!(batcher.told.is_none());
    batcher.offer(liar, batcher.delta(2).without_outcomes());
    // That word ends nothing: the client hands the same transaction to another batcher.
    let Some(Message::Rejection(words)) = batcher.told.take() else { panic!("it was left to wait") };
    assert!(matches!(words[..], [(id, Rejection::NotGathering)] if id == batcher.last.id()));

    let asked = batcher.wait().expect("it lacks the outcomes");
    batcher.offer(asked, batcher.delta(2));
    batcher.submit_last();
    assert!(matches!(batcher.told, Some(Message::Receipts { .. })));
}
