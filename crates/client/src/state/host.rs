//! What a peer in the same process shows to its client.

use std::fmt::Debug;
use std::sync::Arc;

use proofs::pool::Pool;
use proofs::registry::Registry;
use proofs::{CertifiedHeader, Height, Leaf, Shard};

/// The peer whose process a client shares. Neither method may wait for the network.
pub trait Host: Debug + Send + Sync + 'static {
    fn view(&self) -> HostView;

    /// The leaf of a block below the peer's tip, if the peer has it.
    fn leaf(&self, height: Height) -> Option<Leaf>;

    /// Whether the peer's own keeper answers for `shard`, whatever the registry lists.
    fn serves(&self, _shard: Shard) -> bool {
        false
    }
}

/// What a peer has verified so far.
pub struct HostView {
    pub tip: CertifiedHeader,
    /// The pools of the tip's epoch and of the next, as far as the peer has them.
    pub pools: Vec<Arc<Pool>>,
    /// The whole registry, if the peer holds a recent one.
    pub registry: Option<Arc<Registry>>,
}
