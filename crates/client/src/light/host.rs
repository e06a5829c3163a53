//! A client that runs in a peer's process takes that peer's headers, pools and registry, which are verified already.
//!
//! It looks only when it has work to do, and never waits for the peer. So an idle client costs nothing, and a peer that
//! is behind or has stopped holds nothing up. The peer's headers must still be shown to lie on the client's own log.

use std::sync::Arc;

use proofs::CertifiedHeader;
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::registry::Registry;

use crate::client::Core;
use crate::state::host::{Host, HostView};

/// The proof that `newer` extends `older`, which takes at most one of `host`'s leaves for each doubling of the gap.
fn tie(host: &dyn Host, older: &CertifiedHeader, newer: &CertifiedHeader) -> Option<ConsistencyProof> {
    let mut leaves = vec![older.leaf().clone(), newer.leaf().clone()];
    for _ in 0..u64::BITS {
        match ConsistencyProof::from_leaves(older.height, newer.height, &leaves) {
            Ok(proof) => return Some(proof),
            Err(lacking) => leaves.push(host.leaf(lacking)?),
        }
    }
    None
}

impl Core {
    /// Takes whatever the host has and this client lacks. Returns whether the two now have the same tip.
    pub fn follow_host(&self) -> bool {
        let Some(host) = &self.config.host else { return false };
        let (HostView { tip, pools, .. }, ours) = (host.view(), self.tip());
        if tip.height > ours.height && tip.is_sealed() {
            let proof = tie(&**host, &ours, &tip).map(|proof| (ours.height, proof));
            if proof.is_none() {
                self.trust.write().begin_at(&tip);
            }
            // A fork halts the client, which its callers learn from `unhalted`.
            _ = self.keep(&tip, proof);
        }
        let trust = self.trust.read();
        let is_on_our_log = trust.header(tip.height).is_some_and(|ours| ours.id() == tip.id());
        // The host's copy replaces ours, since it has decoded its voting keys and remembers its certificates.
        let is_wanted = |pool: &Arc<Pool>| match trust.pool(pool.epoch()) {
            Some(ours) => !Arc::ptr_eq(ours, pool) && ours.digest() == pool.digest(),
            None => is_on_our_log || trust.tip().next_pool == Some(pool.digest()),
        };
        let wanted = Vec::from_iter(pools.into_iter().filter(is_wanted));
        let is_level = trust.tip().id() == tip.id();
        drop(trust);
        wanted.into_iter().for_each(|pool| self.keep_pool(pool));
        is_level
    }

    pub fn host_registry(&self) -> Option<Arc<Registry>> {
        self.config.host.as_ref()?.view().registry
    }
}
