//! Who sent a message, and how long it has waited.

use std::time::Duration;

use proofs::PeerKey;
use proofs::caller::Caller;

use super::time::Tick;

#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub caller: Caller,
    /// When the socket had the message, before any queue of this peer's. `None` means just now.
    pub arrived: Option<Tick>,
}

impl Origin {
    /// A link that has shown nothing, and whose message has not waited.
    pub fn of(link: PeerKey) -> Self {
        Self { caller: Caller::stranger(link), arrived: None }
    }

    /// The key that the handshake proved, to which answers go.
    pub fn link(&self) -> PeerKey {
        self.caller.link()
    }

    pub fn waited(&self, now: Tick) -> Duration {
        now.since(self.arrived.unwrap_or(now))
    }
}
