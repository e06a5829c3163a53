//! An archivist of a recovered federation hands over what is left of damaged epochs long before it is retired, since it
//! may be switched off or lose its disk at any time. A peer that the recovery left out hands over its old disk as early,
//! since no archivist knows to ask it.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use client::Client;
use peer::Peer;
use proofs::seats::QUORUM;
use proofs::{PeerKey, Shard};
use protocol::Stored;
use protocol::archive::has_pre_recovery_volumes;
use tokio::time::sleep;

/// A block that is lost for good keeps its vault damaged, so the gap between tries doubles from the one to the other.
const GAP_MIN: Duration = Duration::from_secs(5);
const GAP_MAX: Duration = Duration::from_secs(600);

/// Tries each of `vaults`, and returns whether a quorum of each has all that this peer's disks have for it.
pub(super) async fn hand_over(
    client: &Client,
    stored: &Stored,
    key: PeerKey,
    vaults: BTreeSet<Shard>,
) -> bool {
    let mut is_complete = true;
    for vault in vaults.into_iter().filter(|_| client.genesis().predecessor().is_some()) {
        is_complete &= client.hand_over(stored, key, vault).await;
    }
    is_complete
}

pub async fn keep_handing_over(peer: &Peer, key: PeerKey, config: client::Config) -> Infallible {
    let (stored, mut gap) = (Stored::new(&config.genesis, peer.block_store()), GAP_MIN);
    loop {
        sleep(gap).await;
        gap = GAP_MAX.min(2 * gap);
        let node = peer.status().node;
        let is_left_out = node.enrolled.is_none() && !stored.block_store.retired().is_empty();
        let vaults = if is_left_out {
            stored.federation.settings.shards.all().collect()
        } else {
            let held = stored.block_store.archive().vaults().into_iter();
            BTreeSet::from_iter(held.filter(|vault| has_pre_recovery_volumes(&stored, *vault)))
        };
        let weakest = node.archive.health.weakest;
        if !vaults.is_empty()
            // The archive counts as sound without the blocks that the recovery gave up.
            && (is_left_out || weakest.is_none_or(|places| usize::from(places) < QUORUM))
            && let Ok(client) = Client::connect(config.clone())
            && client.latest().await.is_ok()
        {
            hand_over(&client, &stored, key, vaults).await;
        }
    }
}
