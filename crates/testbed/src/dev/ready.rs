//! Finds out that a federation works the way a broker would: by reading from it, with proofs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use client::{Client, Config};
use futures::future::try_join_all;
use gateway::shapes::Status;
use operator::remote::Remote;
use proofs::{Height, SecretKey};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::Listed;
use super::process::Live;

const PAUSE: Duration = Duration::from_millis(100);
/// A gateway's first answer is slow, so thousands are not asked one by one.
const ASKED_AT_ONCE: usize = 64;

/// Waits until `peer`'s status `is_good`, for as long as it `is_live`.
pub async fn until(peer: &Listed, is_good: fn(Status) -> bool, is_live: impl Fn() -> bool) -> Result<()> {
    let gateway = Arc::new(Remote::to(&peer.home())?);
    let is_there = move || gateway.get("/v1/status", &[]).is_ok_and(is_good);
    while is_live() && !spawn_blocking(is_there.clone()).await? {
        sleep(PAUSE).await;
    }
    Ok(())
}

pub async fn wait(config: Config, peers: &[Listed], live: Live) -> Result<Height> {
    let began = home::now();
    for some in peers.chunks(ASKED_AT_ONCE) {
        let is_good = |status: Status| status.serving || status.revoked;
        try_join_all(some.iter().map(|peer| until(peer, is_good, || live.lock().contains(&peer.pid))))
            .await?;
    }
    let keys = config.genesis.federation().settings.shards.probes();
    // Any one of these keys may have been revoked.
    let identities =
        peers.iter().filter_map(|peer| Some(SecretKey::from_seed(peer.home().secrets().ok()?.identity)));
    let mut readers = config.reader.clone().into_iter().chain(identities).cycle();
    loop {
        // A client shuns peers that did not answer, and here that only means that they had not started.
        let client =
            Client::connect(Config { patience: 50 * PAUSE, reader: readers.next(), ..config.clone() })?;
        while let Ok(tip) = client.latest().await {
            // A resumed federation has old blocks to show before it can certify a new one.
            if tip.epoch.0 > 0 && tip.time >= began {
                match client.get(&keys, tip.height).await {
                    Ok(rows) => return Ok(rows.header.height),
                    Err(_) => break,
                }
            }
            sleep(PAUSE).await;
        }
        sleep(PAUSE).await;
    }
}
