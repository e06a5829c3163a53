//! The enrolled key that a client reads as, and which peers have been shown its pass.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use links::{Lane, Links};
use parking_lot::Mutex;
use proofs::pass::Pass;
use proofs::{FederationId, PeerKey, SecretKey, codec};
use protocol::wire::Message;

/// Only real peers ask who reads, so only the real network shows the pass.
#[derive(Default)]
pub struct Reader {
    secret: OnceLock<SecretKey>,
    pass: OnceLock<Pass>,
    shown: Mutex<BTreeSet<PeerKey>>,
}

impl Reader {
    /// Reads as `secret` from now on, unless an earlier call named another key.
    pub fn read_as(&self, secret: &SecretKey) {
        self.secret.get_or_init(|| secret.clone());
    }

    pub fn secret(&self) -> Option<&SecretKey> {
        self.secret.get()
    }

    /// Queues the pass for `peer`, unless `peer` has it already.
    pub fn show(&self, links: &Links, federation: FederationId, peer: PeerKey) {
        let Some(secret) = self.secret.get() else { return };
        // The lock is held until the pass is queued, so that no other task's question can overtake the pass.
        let shown = &mut *self.shown.lock();
        if shown.insert(peer) {
            let pass = *self.pass.get_or_init(|| Pass::sign(federation, secret, links.key()));
            links.send(&peer, Lane::Urgent, codec::encode(&Message::Pass(pass)).into());
        }
    }

    /// `peer` has not got the pass, or may not have.
    pub fn forgotten_by(&self, peer: &PeerKey) {
        self.shown.lock().remove(peer);
    }
}
