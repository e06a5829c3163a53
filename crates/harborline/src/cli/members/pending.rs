//! A note that a `revoke` has begun and has not ended. The registry forgets a revoked peer's name, so nothing else tells
//! a command that is run again from one with a mistyped name.

use std::path::{Path, PathBuf};

use operator::members::root::Root;
use proofs::Hash;

pub struct PendingRevocation(PathBuf);

impl PendingRevocation {
    pub fn of(dir: &Path, root: &Root, peer: &str) -> Self {
        let digest = Hash::of("revocation", &(root.client.genesis().id(), root.broker, peer));
        Self(dir.join(format!("revoking-{digest}")))
    }

    /// A full or read-only disk must not hold up a revocation.
    pub fn begin(&self) {
        _ = home::write_private(&self.0, &[]);
    }

    pub fn has_begun(&self) -> bool {
        self.0.try_exists().unwrap_or(true)
    }

    /// A note that cannot be removed costs only a needless new sealing key.
    pub fn end(&self) {
        _ = home::remove_if_present(&self.0);
    }
}
