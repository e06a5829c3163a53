//! The peers that get no sealing key until `grant` names them. [`super::invitations`] says when a peer is in doubt.

use anyhow::Result;
use client::Client;
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Height, Key, PeerId, Value};

/// The peers that may have joined by a stolen invitation which the log could not cancel.
#[derive(Clone, PartialEq, Eq)]
pub struct Doubt {
    place: Key,
    /// Ranges of peers' numbers, as the row has them. Only the last can lack an end.
    ranges: Vec<(u32, Option<u32>)>,
    /// No peer from this number on is in doubt, since it joined by a listed invitation.
    listed_since: Option<PeerId>,
}

impl Doubt {
    /// As of the client's newest block or later. `registry` must show `broker`'s account.
    pub async fn read(client: &Client, registry: &Registry, broker: BrokerId) -> Result<Self> {
        // Only the root key may write this row. A peer's number is never used again in one log.
        let log = Hash::of("doubted peers", &client.genesis().id_at(Height(0)));
        let place = Key::new(&format!("@{}/.keys/doubted/{log}", client.broker_name(broker).await?))?;
        let read = client.get(std::slice::from_ref(&place), client.tip().height).await?;
        let ranges =
            read.rows[0].value().map(|value| serde_json::from_slice(value.as_bytes())).transpose()?;
        let listed_since = registry.account(broker).and_then(|account| account.invitations.listed_since);
        Ok(Self { place, ranges: ranges.unwrap_or_default(), listed_since })
    }

    pub fn covers(&self, peer: PeerId) -> bool {
        let is_within =
            |(first, end): &(u32, Option<u32>)| *first <= peer.0 && end.is_none_or(|end| peer.0 < end);
        self.listed_since.is_none_or(|since| peer < since) && self.ranges.iter().any(is_within)
    }

    /// Adds every peer from the number `first` on.
    pub fn begin(&mut self, PeerId(first): PeerId) {
        match self.ranges.last_mut() {
            Some((earlier, None)) => *earlier = first.min(*earlier),
            _ => self.ranges.push((first, None)),
        }
    }

    /// Leaves out the peers from the number `next` on.
    pub fn end(&mut self, PeerId(next): PeerId) {
        if let Some((_, end @ None)) = self.ranges.last_mut() {
            *end = Some(next);
        }
    }

    pub fn to_row(&self) -> Result<(Key, Value)> {
        Ok((self.place.clone(), Value::new(serde_json::to_vec(&self.ranges)?)?))
    }
}
