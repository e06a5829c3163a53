//! The seam between a client and the world: messages out, messages in, and the time of day.

use proofs::{Contact, PeerKey, Time};
use protocol::wire::Message;

pub trait Transport: Send + Sync + 'static {
    /// Must not wait, or call the [`Inbox`]. The message may be lost.
    fn send(&self, to: &Contact, message: Message);

    /// The client has no more use for `peer`, so its address and its link should take no room.
    fn forget(&self, _peer: &PeerKey) {}

    /// Whether a message to `peer` needs no new link.
    fn is_up(&self, _peer: &PeerKey) -> bool {
        true
    }

    /// Whether part of a message from `peer` has arrived, and the rest is on its way.
    fn is_receiving(&self, _peer: &PeerKey) -> bool {
        false
    }

    /// What has gone over this transport's links so far.
    fn counters(&self) -> links::Counters {
        links::Counters::default()
    }

    /// The time of day, which tells a header's age.
    fn time(&self) -> Time;
}
