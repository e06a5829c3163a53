//! One lying member cannot keep a batcher from a block's delta, or from its outcomes, nor fill a peer's memory.

use std::sync::Arc;

use fixtures::{Log, found, secret, settings, voting};
use harborline_protocol::keeper;
use harborline_protocol::ledger::StateDelta;
use harborline_protocol::node::{Config, Effect, Input};
use harborline_protocol::runtime::{Now, Origin, Tick, ms};
use harborline_protocol::wire::keeper::ShardUpdate;
use harborline_protocol::wire::{Answer, AskId, Message, Part, Query, SeatMessage};
use harborline_protocol::{Effects, Node};
use proofs::body::Runs;
use proofs::codec::{List, decode, encode};
use proofs::registry::{Action, CommittedAction, GovernanceOp, Resolution};
use proofs::row::Row;
use proofs::run::Run;
use proofs::settings::Settings;
use proofs::transaction::{BLOCK_TRANSACTIONS_MAX, Transaction};
use proofs::{BrokerId, Epoch, Height, PeerKey, Round, Shard, Value};
use store::{Simulated, Store};

/// A member of a pool of four, which has decided neither of the log's two blocks.
struct Batcher {
    log: Log,
    node: Node,
    at_ms: u64,
    /// Whom it last asked for deltas.
    asked: Option<PeerKey>,
    answer: Option<Answer>,
}

impl Batcher {
    fn start() -> Self {
        let mut log = Log::new(found(&[(1, 1); 4], Settings { epoch_blocks: 100, ..settings() }));
        for steps in ["dock/1=a", "dock/2=b"] {
            log.submit(log.sign(0, steps));
        }
        let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
        let (genesis, secret, voting) = (log.genesis.clone(), secret("b1.0"), Some(voting("b1.0")));
        let options = Default::default();
        let config = Config { genesis, secret, voting, entropy: [0; 32], trust_disk: false, options };
        let now = Now { tick: Tick::default(), wall: log.tip.header().time };
        let node = Node::start(now, config, wal, store.block_store(), &mut Effects::default());
        Self { log, node, at_ms: 0, asked: None, answer: None }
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
                _ => {}
            }
        }
    }

    fn certify(&mut self, height: u64) {
        let (header, feed) =
            (Box::new(self.log.sealed(height)), ShardUpdate::new(&self.log.tip.table, &Runs::new(), &[]));
        self.take(Input::Received(
            Origin::of(secret("b0.0").peer_key()),
            Message::Feed { header, feed, changed: Height(0) },
        ));
    }

    fn delta(&self, height: u64) -> StateDelta {
        StateDelta::clone(&self.log.block(height).step)
    }

    fn offer(&mut self, from: PeerKey, delta: StateDelta) {
        self.take(Input::Received(Origin::of(from), SeatMessage::StateDelta(Arc::new(delta)).into()));
    }
}

#[test]
fn a_member_that_was_once_asked_cannot_strip_later_blocks_of_their_outcomes() {
    let mut batcher = Batcher::start();
    batcher.certify(1);
    batcher.at_ms = 1000;
    batcher.take(Input::Woke);
    let liar = batcher.asked.expect("it lacks a delta");
    batcher.offer(liar, batcher.delta(1));

    batcher.certify(2);
    batcher.offer(liar, batcher.delta(2).without_outcomes());
    let honest = ["b0.0", "b2.0"].map(|name| secret(name).peer_key()).into_iter().find(|key| *key != liar);
    batcher.offer(honest.unwrap(), batcher.delta(2));

    let query = Query::Outcome { id: batcher.delta(2).changes.outcomes.all()[0].id, after: Height(0) };
    let ask = Message::Ask { id: AskId(9), known: Height(0), query };
    batcher.take(Input::Received(Origin::of(secret("a client").peer_key()), ask));
    assert!(matches!(batcher.answer, Some(Answer::Outcome(_))), "{:?}", batcher.answer);
}

#[test]
fn false_deltas_do_not_put_off_asking_for_the_true_one() {
    let mut batcher = Batcher::start();
    batcher.certify(1);
    while batcher.at_ms < 1000 {
        batcher
            .offer(secret("b2.0").peer_key(), StateDelta { leaf: batcher.delta(1).leaf, ..batcher.delta(2) });
        batcher.at_ms += 10;
    }
    assert!(batcher.asked.is_some());
}

/// The deltas are of a block that is not certified, as those of a far height never will be, so nothing lets them go.
#[test]
fn a_liars_deltas_do_not_fill_a_members_memory_nor_crowd_out_a_true_one() {
    let mut batcher = Batcher::start();
    let resolution = Resolution {
        sequence: 0,
        governance_ops: List::first_of(vec![GovernanceOp::Remove(BrokerId(0)); 255]),
    };
    let (action, count) = (Arc::new(Action::Resolve(resolution, List::default())), 200);
    let deed = CommittedAction { signer: secret("b2").peer_key(), read_height: Height(0), action };
    let (bytes, deeds) =
        (encode(&batcher.delta(2)), List::<_, BLOCK_TRANSACTIONS_MAX>::first_of(vec![deed; count]));
    let heavy: StateDelta = decode(&[&bytes[..bytes.len() - 2], &encode(&deeds)].concat()).unwrap();

    batcher.offer(secret("b0.0").peer_key(), batcher.delta(1));
    let offer = |nth| {
        let mut delta = heavy.clone();
        delta.leaf.header.load = nth;
        let delta = Arc::new(delta);
        batcher.take(Input::Received(
            Origin::of(secret("b2.0").peer_key()),
            SeatMessage::StateDelta(delta.clone()).into(),
        ));
        Arc::downgrade(&delta)
    };
    let offered = Vec::from_iter((0..200).map(offer));
    let held = offered.iter().filter(|delta| delta.strong_count() > 0).count();
    let megabytes = (held * count * 255 * size_of::<GovernanceOp>()) >> 20;
    assert!(megabytes <= 128, "it holds {megabytes} MB of them");

    batcher.certify(1);
    batcher.at_ms = 1000;
    batcher.take(Input::Woke);
    assert_eq!(batcher.asked, None);
}

/// Each of the eight parts is short, and takes over a megabyte once it is decoded.
#[test]
fn a_liars_early_parts_for_the_next_epoch_take_no_more_memory_than_their_bytes() {
    let mut batcher = Batcher::start();
    let bytes = encode(&**batcher.log.resolve(&[], &vec![GovernanceOp::Remove(BrokerId(0)); 255]));
    let mut actions = Vec::new();
    for number in 0..8 {
        let transactions = List::first_of((0..20).map(|_| decode::<Transaction>(&bytes).unwrap()));
        actions.extend(transactions.iter().map(|each| Arc::downgrade(each.action().unwrap())));
        let part = SeatMessage::Part(Part { epoch: Epoch(2), round: Round(1), number, transactions });
        batcher.take(Input::Received(Origin::of(secret("b2.0").peer_key()), part.into()));
    }
    let held = actions.iter().filter(|action| action.strong_count() > 0).count();
    let kilobytes = (held * 255 * size_of::<GovernanceOp>()) >> 10;
    assert!(kilobytes <= 8 * 32, "it holds {kilobytes} KB of them");
}

#[test]
fn a_liars_feeds_do_not_fill_the_memory_of_a_peer_that_leaves_them_unopened() {
    let brokers = [(1, 1), (1, 1), (1, 1), (1, 1), (0, 1)];
    let mut log = Log::new(found(&brokers, Settings { epoch_blocks: 100, ..settings() }));
    log.idle(12);
    let (store, wal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
    let (genesis, secret, liar) = (log.genesis.clone(), secret("b4.0"), secret("b2.0").peer_key());
    let options = Default::default();
    let config = Config { genesis, secret, voting: None, entropy: [0; 32], trust_disk: false, options };
    let (now, mut effects) = (Now { tick: Tick::default(), wall: log.tip.header().time }, Effects::default());
    let mut node = Node::start(now, config, wal, store.block_store(), &mut effects);

    let value = Value::new(vec![0; Value::BYTES_MAX]).ok();
    let row = |nth| {
        let (key, writer, position) =
            (format!("a/{nth}").parse().unwrap(), Default::default(), Default::default());
        Row { key, value: value.clone(), writer, position }
    };
    let run = Run::new(Shard(0), Height(2), (0..1024).map(row).collect());
    let mut unopened = |run: Option<&Run>, heights: std::ops::RangeInclusive<u64>| {
        let runs = Runs::from_iter(run.map(|run| (Shard(0), run.clone())));
        for height in heights.clone() {
            let (header, feed) =
                (Box::new(log.sealed(height)), ShardUpdate::new(&log.tip.table, &runs, &[Shard(0)]));
            node.handle(
                now,
                Input::Received(Origin::of(liar), Message::Feed { header, feed, changed: Height(0) }),
                &mut effects,
            );
        }
        let passed =
            effects.drain().filter(|effect| matches!(effect, Effect::Keeper(keeper::Input::Fed { .. })));
        heights.count().saturating_sub(passed.count())
    };
    assert_eq!([unopened(None, 1..=1), unopened(None, 3..=5)], [0, 2], "small feeds wait");
    let megabytes = (unopened(Some(&run), 6..=12) * run.bytes()) >> 20;
    assert!(megabytes <= 32, "it holds {megabytes} MB of them");
}
