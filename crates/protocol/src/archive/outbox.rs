//! The parcels of scheduled stripes, which leave a few with each block.
//!
//! A stripe's parcels take about 4 MB. Sent at once, they would fill an office's uplink for seconds, and its votes to every
//! other peer would wait behind them.

use proofs::codec::encoded_len;
use proofs::{Height, PeerKey};

use crate::wire::Message;

/// A repairer whose stripes come so quickly that more would wait has a fast line, or falls behind anyway.
const BYTES_MAX: usize = 8 << 20;

struct Waiting {
    due: Height,
    bytes: usize,
    parcel: (PeerKey, Message),
}

/// The next to leave is first.
#[derive(Default)]
pub struct Outbox(Vec<Waiting>);

impl Outbox {
    /// Spreads `parcels` evenly over the blocks from `tip` until `end`.
    pub fn spread(&mut self, parcels: Vec<(PeerKey, Message)>, tip: Height, end: Height) {
        let count = parcels.len() as u64;
        self.0.extend((0..).zip(parcels).map(|(nth, parcel)| Waiting {
            due: tip.plus(end.since(tip) * nth / count),
            bytes: encoded_len(&parcel.1),
            parcel,
        }));
        self.0.sort_by_key(|waiting| waiting.due);
    }

    /// Takes out those that are due, and as many more as there is no room for.
    pub fn take_due(&mut self, tip: Height) -> impl Iterator<Item = (PeerKey, Message)> {
        let mut bytes: usize = self.0.iter().map(|waiting| waiting.bytes).sum();
        let is_leaving = |waiting: &&Waiting| {
            let is_full = bytes > BYTES_MAX;
            bytes -= waiting.bytes;
            is_full || waiting.due <= tip
        };
        let count = self.0.iter().take_while(is_leaving).count();
        self.0.drain(..count).map(|waiting| waiting.parcel)
    }
}
