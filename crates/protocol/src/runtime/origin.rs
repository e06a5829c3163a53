//! Who sent a message, and how long it has waited.

use std::time::Duration;

use proofs::caller::Caller;
use proofs::registry::EnrolmentClaim;
use proofs::{Height, PeerKey};

use super::time::Tick;

#[derive(Clone, Copy, Debug)]
pub struct Origin {
    pub caller: Caller,
    /// When the socket had the message, before any queue of this peer's. `None` means just now.
    pub arrived: Option<Tick>,
    /// This peer's height when it found that `caller` may read. `None` if it did not have to check that.
    pub admitted_at: Option<Height>,
}

impl Origin {
    /// A link that has shown nothing, and whose message has not waited.
    pub fn of(link: PeerKey) -> Self {
        Self { caller: Caller::stranger(link), arrived: None, admitted_at: None }
    }

    /// The key that the handshake proved, to which answers go.
    pub fn link(&self) -> PeerKey {
        self.caller.link()
    }

    /// Whether the caller may be given rows of `height`. A peer that was far behind when it admitted the caller may have
    /// missed a revocation. The error is its height then.
    pub fn check_readable(&self, height: Option<Height>) -> Result<(), Height> {
        match height.zip(self.admitted_at) {
            Some((height, admitted)) if height.since(admitted) > EnrolmentClaim::LAG_BLOCKS_MAX => {
                Err(admitted)
            }
            _ => Ok(()),
        }
    }

    pub fn waited(&self, now: Tick) -> Duration {
        now.since(self.arrived.unwrap_or(now))
    }
}
