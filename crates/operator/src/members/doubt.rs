//! The peers that get no sealing key until `grant` names them. [`super::invitations`] says when a peer is in doubt.

use std::ops::Range;

use anyhow::Result;
use client::Client;
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Height, Key, PeerId};

/// The peers that may have joined by a stolen invitation which the log could not cancel.
pub struct Doubt(Range<PeerId>);

/// Only the root key may write this row. A peer's number is never used again in one log.
pub fn place(client: &Client, name: &str) -> Result<Key> {
    let log = Hash::of("doubted peers", &client.genesis().id_at(Height(0)));
    Ok(Key::new(&format!("@{name}/.keys/doubted-from/{log}"))?)
}

/// The first peer in doubt, as of the client's newest block or later.
pub async fn first_doubted(client: &Client, name: &str) -> Result<Option<PeerId>> {
    let read = client.get(&[place(client, name)?], client.tip().height).await?;
    Ok(read.rows[0].value().map(|value| PeerId(value.to_string().parse().unwrap_or(0))))
}

impl Doubt {
    /// `registry` must show `broker`'s account, and have been proved to `client`.
    pub async fn read(client: &Client, registry: &Registry, broker: BrokerId) -> Result<Self> {
        let never = PeerId(u32::MAX);
        let first = first_doubted(client, &client.broker_name(broker).await?).await?;
        let end = registry.account(broker).and_then(|account| account.invitations.listed_since);
        Ok(Self(first.unwrap_or(never)..end.unwrap_or(never)))
    }

    pub fn covers(&self, peer: PeerId) -> bool {
        self.0.contains(&peer)
    }
}
