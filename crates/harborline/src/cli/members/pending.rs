//! A note that a `revoke` has begun and has not ended. The registry forgets a revoked peer's name, so nothing else tells
//! a command that is run again from one with a mistyped name.

use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use operator::members::root::Root;
use proofs::{Hash, PeerId, PeerKey, codec};

pub struct PendingRevocation(PathBuf);

impl PendingRevocation {
    pub fn of(dir: &Path, root: &Root, peer: &str) -> Self {
        let digest = Hash::of("revocation", &(root.client.genesis().id(), root.broker, peer));
        Self(dir.join(format!("revoking-{digest}")))
    }

    /// Notes the number that the next peer to join will get, and the `stolen` peer, since the root key may be unable to.
    /// A full or read-only disk must not hold up a revocation.
    pub fn begin(&self, next_peer: PeerId, stolen: (PeerId, PeerKey)) {
        _ = home::write_private(&self.0, &codec::encode(&(next_peer, stolen)));
    }

    /// As [`Self::begin`] noted them. Release 0.3.0 noted only the number, and 0.2.0 left the note empty.
    pub fn read(&self) -> (Option<PeerId>, Option<(PeerId, PeerKey)>) {
        let mut rest = &home::read(&self.0).unwrap_or_default()[..];
        (PeerId::deserialize(&mut rest).ok(), codec::decode(rest).ok())
    }

    pub fn has_begun(&self) -> bool {
        self.0.try_exists().unwrap_or(true)
    }

    /// A note that cannot be removed costs only a needless new sealing key.
    pub fn end(&self) {
        _ = home::remove_if_present(&self.0);
    }
}
