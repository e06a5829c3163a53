//! Lends a gateway's client what its own peer has verified.

use std::fmt;

use client::{Host, HostView};
use peer::Peer;
use proofs::{Height, Leaf, Shard};

pub struct OwnPeer(pub Peer);

impl Host for OwnPeer {
    fn view(&self) -> HostView {
        let node = self.0.status().node;
        let pools = [node.pool].into_iter().chain(node.next_pool).collect();
        HostView { tip: node.tip, pools, registry: node.registry }
    }

    fn leaf(&self, height: Height) -> Option<Leaf> {
        Some(self.0.block_store().certified(height)?.leaf().clone())
    }

    fn serves(&self, shard: Shard) -> bool {
        self.0.serves(shard)
    }
}

impl fmt::Debug for OwnPeer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("the gateway's own peer")
    }
}
