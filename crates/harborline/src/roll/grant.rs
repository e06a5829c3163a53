//! Handing the broker's sealing key to a key that no invitation reaches: a peer enrolled by its card, or a new root.

use anyhow::{Context, Result};
use freight::Secret;
use proofs::registry::{Card, Order, Topic};
use proofs::{PeerKey, SecretKey};

use super::root::Root;

impl Root {
    /// Leaves the sealing key in the broker's namespace, sealed to `to`.
    ///
    /// A root key cannot write rows, and the broker may have no peer left. So a key is enrolled for this one write.
    pub async fn grant(&self, to: PeerKey) -> Result<()> {
        let name = self.client.broker_name(self.broker).await?;
        let (place, sealed) =
            Secret::from(self.keys.sealing()).resolve(&self.client, &name).await?.grant(&name, to)?;

        let (secret, whose) =
            (SecretKey::from_seed(rand::random()), (self.client.genesis().id(), self.broker));
        let (key, label) = (secret.peer_key(), format!("grant-{:08x}", rand::random::<u32>()));
        let card = Card::sign(whose, &secret, label.parse()?, None, None);
        self.order(Order::Enrol { card, may_write: true }).await?;
        let written = self.client.broker(secret).request().put(&[(place, Some(sealed))]).await;
        let registry = self.client.registry(Topic::Peer(key)).await?;
        self.order(Order::Revoke(registry.find(&key).context("the key for the grant has gone")?.0)).await?;
        Ok(written.map(drop)?)
    }
}
