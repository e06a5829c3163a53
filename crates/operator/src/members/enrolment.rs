//! A peer's own record that it was once enrolled, and the proofs that it no longer is.

use std::future::ready;

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use client::Client;
use futures::{StreamExt, TryStreamExt, stream};
use home::Home;
use proofs::registry::Topic;
use proofs::{BrokerId, FederationId, Genesis, Height, PeerKey, codec};

use super::ASKED_AT_ONCE;

/// That a key was one of a broker's at some height. The registry cannot tell a revoked key from one that is yet to be enrolled.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Enrolment {
    pub(super) of: (FederationId, PeerKey),
    pub(super) broker: BrokerId,
    pub(super) height: Height,
}

impl Enrolment {
    pub(super) const FILE: &str = "enrolled";
    /// A peer keeps this empty file while it seems to be revoked, for whoever cannot ask it.
    pub(super) const ENDED_FILE: &str = "seems-revoked";

    /// There is one once the peer has seen itself in the registry.
    pub(super) fn stored(home: &Home, of: (FederationId, PeerKey)) -> Option<Self> {
        let bytes = home::read(&home.dir().join(Self::FILE)).ok()?;
        codec::decode::<Self>(&bytes).ok().filter(|stored| stored.of == of)
    }

    /// Whether the key in `home` is known to have been enrolled at some time.
    pub(super) fn has_begun(home: &Home) -> Result<bool> {
        let (genesis, key) = (home::read_front(home.dir())?, home.secrets()?.key());
        // A record from before a recovery counts too.
        let stored =
            home::read(&home.dir().join(Self::FILE)).ok().and_then(|it| codec::decode::<Self>(&it).ok());
        Ok(stored.is_some_and(|it| it.of.1 == key) || genesis.pool().find(&key).is_some())
    }

    pub(crate) fn store(self, home: &Home) -> Result<()> {
        home::write_private(&home.dir().join(Self::FILE), &codec::encode(&self))
    }

    /// The record for `new`, which recovers `old`, if `key` was ever enrolled in `old`.
    pub(crate) fn inherited(home: &Home, key: PeerKey, old: &Genesis, new: &Genesis) -> Option<Self> {
        // An `accept` that was cut short may have stored the new record already.
        let stored = [old, new].into_iter().find_map(|genesis| Self::stored(home, (genesis.id(), key)));
        let broker = stored.map(|it| it.broker).or_else(|| Some(old.registry().find(&key)?.1.broker))?;
        Some(Self { of: (new.id(), key), broker, height: new.federation().settings.origin })
    }

    /// Whether a later list of that broker's peers is proved to lack the key, which may have been enrolled again since.
    pub(super) async fn has_ended(self, client: &Client) -> Result<bool> {
        Ok(client.latest().await?.height >= self.height
            && client.known_registry(Topic::Broker(self.broker)).await?.find(&self.of.1).is_none())
    }

    /// Whether every broker's list is proved to lack the key, since any of them may have enrolled it again. `client`
    /// must have had a proof of freshness.
    pub(super) async fn is_unrenewed(self, client: &Client) -> Result<bool> {
        let brokers = Vec::from_iter(client.known_registry(Topic::Brokers).await?.brokers().map(|it| it.0));
        let lists = stream::iter(brokers).map(|id| client.known_registry(Topic::Broker(id)));
        Ok(lists.buffered(ASKED_AT_ONCE).try_all(|list| ready(list.find(&self.of.1).is_none())).await?)
    }
}
