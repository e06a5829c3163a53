//! What each kind of message and job costs a small virtual machine. `journal/testing/simulated-load.md` has the sources.
//!
//! A simulated booking stands for `scale` real ones, and is padded to their bytes. So a message that carries whole
//! transactions or rows is already as large as it should be. What else grows with bookings is multiplied here.

use proofs::codec::encoded_len;
use protocol::node::Done;
use protocol::runtime::Urgency;
use protocol::seat::Work;
use protocol::wire::{Answer, Message, Query, SeatMessage, keeper};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Microseconds of one core at each end of a link: for a write or a read, for each message in it, and for a kilobyte.
const CALL_US: f64 = 60.0;
const MESSAGE_US: f64 = 5.0;
const SEND_KB_US: f64 = 2.75;
const RECEIVE_KB_US: f64 = 4.5;
const PAIRING_US: f64 = 1100.0;
const SIGNATURE_US: f64 = 6.5;
const ADMIT_US: f64 = 5.0;
const DECIDE_US: f64 = 6.0;
const APPLY_US: f64 = 2.0;
const APPOINTMENT_US: [f64; 3] = [15.0, 22.0, 6.0];
const CODE_KB_US: f64 = 25.0;
const LONE_SIGNATURE_US: f64 = 50.0;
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
    /// For each booking: a seat's microseconds to check it, to decide it, and to apply its delta.
    seat_us: [f64; 3],
}

/// How much longer than their prices one peer's jobs take.
pub struct Pace {
    percent: u64,
    random: ChaCha8Rng,
}

impl Pace {
    pub fn of(place: usize, machines: usize) -> Self {
        Self {
            percent: 100 + (place % machines * 37 % 100) as u64,
            random: ChaCha8Rng::seed_from_u64(place as u64),
        }
    }

    pub fn stretch(&mut self, us: u64) -> u64 {
        us * self.percent * self.random.random_range(100..=180) / 10_000
    }
}

impl Costs {
    pub fn new(scale: u64, are_appointments: bool) -> Self {
        let plain = [ADMIT_US + SIGNATURE_US / 3.0, DECIDE_US, APPLY_US];
        Self { scale: scale as f64, seat_us: if are_appointments { APPOINTMENT_US } else { plain } }
    }

    pub fn of_message(&self, message: &Message, bytes: usize) -> Price {
        use SeatMessage::*;
        // What it is for, how many real messages it stands for, which of its bytes grow, and the time to handle one.
        let (purpose, count, growing, handle_us) = match message {
            Message::Seat(Vote { .. }) => ("votes", 1.0, 0, 10.0),
            // Three collectors send each certificate, and only the first is verified.
            Message::Seat(Certificates(_)) => ("votes", 1.0, 0, PAIRING_US / 3.0),
            Message::Seat(Proposal(_) | Taken(_)) => ("leading", 1.0, 0, 20.0),
            Message::Seat(Fold(_) | Witness { .. }) => ("folds", 1.0, bytes, 10.0),
            Message::Seat(Attestation { .. }) => ("folds", 1.0, 0, LONE_SIGNATURE_US),
            Message::Seat(FoldCertificate { .. }) => ("folds", 1.0, 0, 10.0),
            Message::Seat(Part(_)) => ("parts", 1.0, 0, 10.0),
            Message::Seat(Shred { .. } | WantShreds { .. } | Instalment { .. } | WantInstalment { .. }) => {
                ("shreds", 1.0, 0, 15.0 + bytes as f64 / 1000.0)
            }
            Message::Seat(StateDelta(step)) => ("deltas", 1.0, encoded_len(&step.changes), 10.0),
            Message::Seat(NonceRoots(_) | SpareRoots(_) | RootsTaken(_) | StepTimes(..) | Decided(_)) => {
                ("leading", 1.0, 0, 10.0)
            }
            Message::Seat(WantIndex(_)) => ("leading", 1.0, 0, PAIRING_US / 8.0),
            Message::Seat(IndexSignature(..)) => ("leading", 1.0, 0, 10.0),
            Message::Seat(RootsIndexed(..)) => ("leading", 1.0, 0, PAIRING_US),
            Message::Seat(_) => ("deltas", 1.0, 0, 10.0),
            Message::Feed { .. } => ("feeds", 1.0, 0, 100.0),
            // Each block in a backlog is priced as a feed is, and the newest one's certificate is checked.
            Message::Backlog { headers, .. } => ("feeds", 1.0, 0, PAIRING_US + 100.0 * headers.len() as f64),
            Message::WantFeed(_) | Message::Ask { query: Query::Segments { .. }, .. } => {
                ("feeds", 1.0, 0, 100.0)
            }
            Message::Answer { answer: Answer::Feed { .. }, .. } => ("feeds", 1.0, 0, 40.0),
            Message::Ask { query: Query::Keeper(keeper::Query::Read { .. }), .. } => {
                ("reads", self.scale, bytes, 40.0)
            }
            Message::Answer { answer: Answer::Keeper(keeper::Answer::Read(_)), .. } => {
                ("reads", self.scale, bytes, 10.0)
            }
            Message::Ask { query: Query::Fresh { .. }, .. }
            | Message::Answer { answer: Answer::Fresh(_) | Answer::Indexed(..), .. } => {
                ("clients", self.scale, bytes, 10.0)
            }
            Message::Submit { .. } => ("clients", self.scale, 0, 10.0),
            Message::Receipts { .. }
            | Message::Rejection(_)
            | Message::Allowance(..)
            | Message::LoadReport(_)
            | Message::WantAllowance(_) => ("clients", self.scale, bytes, 10.0),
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
        let [check_us, decide_us, apply_us] = self.seat_us;
        let (fixed, growing) = match done.seat_work() {
            Some(Work::Checked(count)) => (20.0, count as f64 * (ADMIT_US + SIGNATURE_US)),
            Some(Work::Sealed(bytes)) => (200.0 + bytes as f64 / 1000.0 * CODE_KB_US, 0.0),
            Some(Work::Rebuilt(count)) => (500.0, count as f64 * check_us),
            Some(Work::Joined(count)) => (100.0, count as f64 * check_us / 10.0),
            Some(Work::Folded(bytes)) => (LONE_SIGNATURE_US, bytes as f64 / 1000.0 * WITNESS_KB_US),
            Some(Work::Decided(count)) => (PAIRING_US + 3000.0, count as f64 * decide_us),
            Some(Work::Applied(count)) => (500.0, count as f64 * apply_us),
            Some(Work::Counted) => (2.0 * PAIRING_US, 0.0),
            // These check a header's certificate.
            None if urgency == Urgency::Now => (PAIRING_US, 0.0),
            None => (200.0, 0.0),
        };
        (fixed + growing * self.scale) as u64
    }
}
