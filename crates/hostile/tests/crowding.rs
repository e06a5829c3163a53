//! What one member has a seat check must not keep another's bookings from being checked.

use std::sync::Arc;

use fixtures::{Log, secret};
use proofs::codec::List;
use protocol::effect::Effect;
use protocol::message::SeatMessage;
use protocol::node::{Config, Input};
use protocol::seat::Batch;
use protocol::time::{Now, Tick, ms};
use protocol::{Effects, Node};
use store::{Simulated, Store};

/// How many jobs a member starts a moment after it has heard `batches`, none of whose own jobs has ended.
fn jobs_after(log: &Log, batches: &[&Batch]) -> usize {
    let (store, journal) = Store::open(Arc::new(Simulated::default()), log.genesis.id()).unwrap();
    let (genesis, options) = (log.genesis.clone(), Default::default());
    let config = Config {
        genesis,
        secret: secret("b0.0"),
        voting: None,
        entropy: [0; 32],
        trust_disk: false,
        options,
    };
    let at = |after| Now { tick: Tick(ms(after)), wall: log.tip.header().time };
    let (mut node, mut out) =
        (Node::start(at(0), config, journal, store.shelf(), &mut Effects::default()), Effects::default());
    for batch in batches {
        let message = SeatMessage::Batch(Arc::new(Batch::clone(batch))).into();
        node.handle(at(0), Input::Heard(secret("b1.0").peer_key(), message), &mut Effects::default());
    }
    node.handle(at(20), Input::Woke, &mut out);
    out.drain().filter(|effect| matches!(effect, Effect::Work(_))).count()
}

#[test]
fn a_light_batch_does_not_wait_for_those_that_cost_their_sender_nothing() {
    let log = Log::default();
    let light = log.batch(&[log.sign(0, "dock/a=1")]).batch().clone();
    let free = Batch { transactions: List::default(), ..Batch::clone(&light) };
    assert_eq!(jobs_after(&log, &[&free, &light]), jobs_after(&log, &[&free]) + 1);
}
