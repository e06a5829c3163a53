//! Handing the broker's sealing keys to those whom no invitation reaches, and moving to a new root's sealing key.

use anyhow::{Context, Result};
use freight::{Keyring, Secret};
use proofs::registry::{Card, Order, Topic};
use proofs::transaction::WRITES_MAX;
use proofs::{Height, Key, PeerKey, SecretKey, Value};

use super::root::{Keys, Root};

impl Root {
    /// Leaves the broker's keyring in its namespace, sealed to a peer's key.
    pub async fn grant(&self, to: PeerKey) -> Result<()> {
        let (name, keyring) = self.keyring().await?;
        self.write(vec![keyring.grant(&name, to)?]).await
    }

    /// Replaces the broker's root key, and with it the key that loads are sealed to. Peers that are enrolled now
    /// get the new sealing key, and revoked ones do not. Returns the height that replaced the root key.
    pub async fn rekey(&self, keys: Keys) -> Result<Height> {
        let (name, mut keyring) = self.keyring().await?;
        keyring.add(keys.sealing());
        // The new root can open old loads before the old root is gone, however this ends.
        self.write(vec![keyring.grant(&name, keys.sealing().public())?]).await?;
        let height =
            self.order(Order::Rekey { root: keys.root().peer_key(), witness: Some(keys.witness()) }).await?;

        let announce = async {
            let registry = self.client.registry(Topic::Broker(self.broker)).await?;
            let grants = registry
                .peers_of(self.broker)
                .filter_map(|(_, entry)| keyring.grant(&name, entry.peer.key).ok());
            let rows = grants.chain([keys.sealing().announcement(&name)]).collect();
            Self { keys, ..self.clone() }.write(rows).await
        };
        announce.await.map(|()| height).context(
            "the root key is replaced, but loads may still be sealed to the old key. Run this again, with the new \
             file as --root too",
        )
    }

    async fn keyring(&self) -> Result<(String, Keyring)> {
        let name = self.client.broker_name(self.broker).await?.to_string();
        let secret = Secret::new(&self.keys.root(), Some(self.keys.sealing()));
        let keyring = secret.keyring(&self.client, &name).await?;
        Ok((name, keyring))
    }

    /// Writes `rows` in order. A root key cannot write rows, and the broker may have no peer left, so a key is
    /// enrolled for just this.
    async fn write(&self, rows: Vec<(Key, Value)>) -> Result<()> {
        let (secret, whose) =
            (SecretKey::from_seed(rand::random()), (self.client.genesis().id(), self.broker));
        let (key, name) = (secret.peer_key(), format!("grant-{:08x}", rand::random::<u32>()));
        let card = Card::sign(whose, &secret, name.parse()?, None, None);
        self.order(Order::Enrol { card, may_write: true }).await?;

        let (writer, rows) = (
            self.client.broker(secret),
            Vec::from_iter(rows.into_iter().map(|(key, value)| (key, Some(value)))),
        );
        let written = async {
            for rows in rows.chunks(WRITES_MAX / 8) {
                writer.request().put(rows).await?;
            }
            anyhow::Ok(())
        };
        let written = written.await;
        let registry = self.client.registry(Topic::Peer(key)).await?;
        self.order(Order::Revoke(registry.find(&key).context("the key for the grant has gone")?.0)).await?;
        written
    }
}
