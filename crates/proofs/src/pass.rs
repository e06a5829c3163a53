//! How a client shows that it reads for an enrolled key.
//!
//! A client's links have a key of their own, which the handshake proves. The enrolled key signs that link key once.
//! So a pass is useless to any peer that is shown it, and dies with the client's process.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::identity::Signature;
use crate::{FederationId, Hash, PeerKey, SecretKey};

/// A claim that some key lets one link key read in its name.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    reader: PeerKey,
    signature: Signature,
}

impl Pass {
    /// Lets whoever holds `link` read as `reader`.
    pub fn sign(federation: FederationId, reader: &SecretKey, link: PeerKey) -> Self {
        Self { reader: reader.peer_key(), signature: reader.sign(&digest(federation, link)) }
    }

    /// The key that `link` may read as, if the pass was made for `link`. Only the registry can say that it is enrolled.
    pub fn verify(&self, federation: FederationId, link: PeerKey) -> Option<PeerKey> {
        self.reader.signed(&digest(federation, link), &self.signature).then_some(self.reader)
    }
}

fn digest(federation: FederationId, link: PeerKey) -> Hash {
    Hash::of("pass", &(federation, link))
}
