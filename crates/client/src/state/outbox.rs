//! The submissions that wait to share a message.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::{Height, PeerKey};
use protocol::wire::Submission;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::rpc::remote::Remote;

/// Transactions that wait to share a message. Each has a caller that was admitted, which bounds them.
#[derive(Default)]
pub struct Outbox {
    pub parcels: Mutex<BTreeMap<PeerKey, Parcel>>,
    pub filled: Notify,
    /// What was sent before this has been overtaken: another transaction was sent two of its own trips later, and got through.
    pub overtaken_until: Mutex<Option<Instant>>,
    /// When the newest of the copies that have brought a receipt was sent.
    pub confirmed_until: Mutex<Option<Instant>>,
    /// The height that was last doubted, and when that was first and last done.
    pub doubted: Mutex<Option<(Height, Instant, Instant)>>,
}

pub struct Parcel {
    pub to: Arc<Remote>,
    pub submissions: Vec<Submission>,
    pub bytes: usize,
}
