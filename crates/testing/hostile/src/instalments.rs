//! A payload's instalments, and the batch that is joined from them.

use fixtures::{Log, secret};
use proofs::transaction::{DecodedBatch, SignedTransaction};
use proofs::{Epoch, Round};
use protocol::dissemination::{ShreddedPayload, last_portion};
use protocol::wire::{Message, Portion, SeatMessage};

fn signed(log: &Log) -> [SignedTransaction; 2] {
    ["dock/1=a", "dock/2=b"].map(|steps| log.sign(0, steps))
}

/// A batch keeps its bytes, and has no signature that is of no transaction.
pub fn run(bytes: &[u8]) {
    if let Some(batch) = DecodedBatch::decode_of_block(bytes.to_vec().into()) {
        assert!(batch.signatures().len() <= batch.transactions().len() && batch.bytes() == bytes);
    }
}

pub fn seeds() -> Vec<Vec<u8>> {
    let log = Log::default();
    let batches = signed(&log).map(|each| DecodedBatch::encode(log.genesis.id(), [&*each]));
    vec![DecodedBatch::join(batches).expect("there are only two").to_vec()]
}

pub fn messages() -> [Message; 3] {
    let log = Log::default();
    let (epoch, round) = (Epoch(1), Round(1));
    let committee = log.genesis.pool().committee(round);
    let leader = secret(&committee.pool().member(log.tip.leader(&committee)).name);
    let seal = |portion, bytes| ShreddedPayload::of_portion((&committee, portion), &leader, bytes, None);
    let [first, rest] = signed(&log).map(|each| log.payload(&[log.batch(&[each])]));
    let first = seal(Portion::Instalment(0), first);
    let last = seal(Portion::Last, last_portion(vec![first.id()], rest));
    let want = SeatMessage::WantInstalment { epoch, round, number: 0, held: Default::default() };
    [first.message(0, true), last.message(0, true), want].map(Message::from)
}
