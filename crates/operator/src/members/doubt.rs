//! The peers that get no sealing key until `grant` names them. [`super::invitations`] and [`super::thefts`] say when a
//! peer is in doubt.

use anyhow::Result;
use client::Client;
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Height, Key, PeerId, PeerKey, Value};
use serde::{Deserialize, Serialize};

const ROWS_AT_ONCE: usize = 128;

/// What the root key has written of one key. No flagged key is handed a sealing key by a sibling.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Flag {
    /// A thief may have enrolled it.
    Suspect,
    /// It was stolen, and was still enrolled when that was written.
    Stolen,
    /// It was stolen and revoked, and every key that its thief may have enrolled is flagged. The revocation is unfinished
    /// while this sealing key, which the thief has, is the one that is announced.
    Revoked(#[serde(with = "hex")] [u8; 32]),
}

impl Flag {
    /// Whether it holds even against a `grant` that has named the peer.
    pub fn is_stolen(self) -> bool {
        self != Self::Suspect
    }

    pub fn place(broker: &str, key: PeerKey) -> Result<Key> {
        Ok(Key::new(&format!("@{broker}/.keys/doubted/{key}"))?)
    }

    pub fn to_row(self, broker: &str, key: PeerKey) -> Result<(Key, Value)> {
        Ok((Self::place(broker, key)?, Value::new(serde_json::to_vec(&self)?)?))
    }

    /// The flag of each of `keys`, as of the client's newest block or later.
    pub async fn read(client: &Client, broker: &str, keys: &[PeerKey]) -> Result<Vec<Option<Self>>> {
        let mut flags = Vec::new();
        for keys in keys.chunks(ROWS_AT_ONCE) {
            let places = keys.iter().map(|key| Self::place(broker, *key)).collect::<Result<Vec<_>>>()?;
            for row in client.get(&places, client.tip().height).await?.rows {
                flags.push(row.value().map(|value| serde_json::from_slice(value.as_bytes())).transpose()?);
            }
        }
        Ok(flags)
    }
}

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
