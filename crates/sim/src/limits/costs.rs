//! What each kind of message and job costs a small virtual machine. `journal/simulated-load.md` has the sources.
//!
//! A simulated booking stands for `scale` real ones, and is padded to their bytes. So a message that carries whole
//! transactions or rows is already as large as it should be. What else grows with bookings is multiplied here.

use std::collections::HashMap;

use proofs::codec::encoded_len;
use proofs::transaction::TransactionId;
use proofs::{FederationId, Height};
use protocol::effect::Urgency;
use protocol::keeper;
use protocol::message::{Answer, Message, Question, SeatMessage};
use protocol::node::Done;
use protocol::seat::{self, CheckedBatch};

/// Microseconds of one core at each end of a link: for a write or a read, for each message in it, and for a kilobyte.
const CALL_US: f64 = 60.0;
const MESSAGE_US: f64 = 5.0;
const SEND_KB_US: f64 = 2.75;
const RECEIVE_KB_US: f64 = 4.5;
const PAIRING_US: f64 = 1100.0;
const SIGNATURE_US: f64 = 6.5;
const ADMIT_US: f64 = 5.0;
const WITNESS_KB_US: f64 = 20.0;
pub const KEEPER_JOB_US: u64 = 200;

/// What it takes to carry one message to one peer.
#[derive(Clone, Copy)]
pub struct Price {
    pub purpose: &'static str,
    pub bytes: u64,
    /// A message that waits behind another of its connection shares that one's write or read, and is spared this.
    pub call_us: u64,
    pub send_us: u64,
    pub receive_us: u64,
    /// On the thread of the node or the keeper that the message is for.
    pub handle_us: u64,
}

pub struct Costs {
    scale: f64,
    federation: FederationId,
    /// An old read is dearer to decide than a fresh one.
    read_heights: HashMap<TransactionId, Height>,
}

impl Costs {
    pub fn new(scale: u64, federation: FederationId) -> Self {
        Self { scale: scale as f64, federation, read_heights: HashMap::new() }
    }

    pub fn of_message(&mut self, message: &Message, bytes: usize) -> Price {
        use SeatMessage::*;
        // What it is for, how many real messages it stands for, which of its bytes grow, and the time to handle one.
        let (purpose, count, growing, handle_us) = match message {
            Message::Seat(Vote { .. }) => ("votes", 1.0, 0, 10.0),
            // Three collectors send each certificate, and only the first is verified.
            Message::Seat(Certificates(_)) => ("votes", 1.0, 0, PAIRING_US / 3.0),
            Message::Seat(Promise { .. } | Holding { .. } | Proposal(_)) => ("leading", 1.0, 0, 20.0),
            Message::Seat(Batch(batch)) if batch.transactions.is_empty() => {
                ("folds", 1.0, encoded_len(&batch.folds), 10.0)
            }
            Message::Seat(Fold(_)) => ("folds", 1.0, bytes, 10.0),
            Message::Seat(Batch(_) | Reminder(_) | WantBatches(_)) => ("batches", 1.0, 0, 10.0),
            Message::Seat(Step(step)) => ("deltas", 1.0, encoded_len(&step.changes), 10.0),
            Message::Seat(_) => ("deltas", 1.0, 0, 10.0),
            Message::Feed { .. } => ("feeds", 1.0, 0, 100.0),
            Message::Ask { question: Question::Keeper(keeper::Question::Read { .. }), .. } => {
                ("reads", self.scale, bytes, 40.0)
            }
            Message::Answer { answer: Answer::Keeper(keeper::Answer::Read(_)), .. } => {
                ("reads", self.scale, bytes, 10.0)
            }
            Message::Submit { transactions, .. } => {
                let all = transactions.iter().map(|each| &each.transaction);
                self.read_heights.extend(all.map(|each| (each.id(self.federation), each.read_height())));
                ("clients", self.scale, 0, 10.0)
            }
            Message::Receipts { .. } | Message::TurnedBack(_) => ("clients", self.scale, bytes, 10.0),
            _ => ("other", 1.0, 0, 40.0),
        };
        let bytes = bytes as f64 + growing as f64 * (self.scale - 1.0);
        let link_us = |kb_us| (count * MESSAGE_US + bytes / 1000.0 * kb_us) as u64;
        Price {
            purpose,
            bytes: bytes as u64,
            call_us: (count * CALL_US) as u64,
            send_us: link_us(SEND_KB_US),
            receive_us: link_us(RECEIVE_KB_US),
            handle_us: (count * handle_us) as u64,
        }
    }

    /// A job shows what it was only by its result.
    pub fn of_job_us(&self, urgency: Urgency, done: &Done) -> u64 {
        use seat::Done::*;
        let (fixed, growing) = match done.of_seat() {
            Some(Sifted(arrivals)) => (20.0, arrivals.len() as f64 * (ADMIT_US + SIGNATURE_US)),
            Some(Fold { batch, .. } | Batch(_, batch)) => (20.0, batch.iter().map(check_us).sum()),
            Some(Batches(all)) => (20.0, all.iter().flat_map(|(_, batch)| batch).map(check_us).sum()),
            Some(Decided(decided)) => {
                (PAIRING_US + 3000.0, decided.block.iter().map(|(block, _)| self.decide_us(block)).sum())
            }
            Some(Applied { block, .. }) => {
                (500.0, block.iter().map(|block| 2.0 * f64::from(block.state.header().transactions)).sum())
            }
            Some(Counted(_)) => (2.0 * PAIRING_US, 0.0),
            // These check a header's certificate.
            None if urgency == Urgency::Now => (PAIRING_US, 0.0),
            None => (200.0, 0.0),
        };
        (fixed + growing * self.scale) as u64
    }

    fn decide_us(&self, block: &protocol::ledger::Block) -> f64 {
        let age = |id| self.read_heights.get(id).map_or(0, |read| block.state.id.height.since(*read));
        block.step.changes.outcomes.all().iter().map(|outcome| 6.0 + age(&outcome.id).min(64) as f64).sum()
    }
}

fn check_us(batch: &CheckedBatch) -> f64 {
    let each = ADMIT_US + if batch.is_signed() { SIGNATURE_US } else { 0.0 };
    batch.transactions().len() as f64 * each
        + encoded_len(&batch.batch().folds) as f64 / 1000.0 * WITNESS_KB_US
}
