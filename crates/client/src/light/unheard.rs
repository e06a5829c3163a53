//! How a search for a block has failed. A failure to fetch is never an absence.

use std::collections::BTreeSet;

use proofs::{Height, PeerKey};
use protocol::wire::Cannot;

use crate::{Error, Trouble};

/// The peers that may hold a block, and have not yet said what they have of it.
pub struct Unheard(BTreeSet<PeerKey>);

impl Unheard {
    pub fn of(holders: impl IntoIterator<Item = PeerKey>) -> Self {
        Self(holders.into_iter().collect())
    }

    /// Silence, a broken link and "busy" say nothing of what a peer holds.
    pub fn note<T>(&mut self, from: PeerKey, reply: &Result<T, Trouble>) {
        if matches!(reply, Ok(_) | Err(Trouble::Cannot(Cannot::NotHeld) | Trouble::Lied(_))) {
            self.0.remove(&from);
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = PeerKey> {
        self.0.iter().copied()
    }

    pub fn failure(&self, height: Height) -> Error {
        if self.0.is_empty() { Error::NotHeld } else { Error::Unfetched { height } }
    }
}
