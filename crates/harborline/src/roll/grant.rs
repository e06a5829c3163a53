//! Handing the broker's sealing keys to those whom no invitation reaches, and moving to a new root's sealing key.

use anyhow::{Context, Result};
use client::Broker;
use freight::{Keyring, Secret};
use proofs::registry::{Card, Order, Topic};
use proofs::transaction::WRITES_MAX;
use proofs::{Height, Key, PeerKey, SecretKey, Value};

use super::root::{Keys, Root};

impl Root {
    /// Leaves the broker's keyring in its namespace, sealed to a peer's key.
    pub async fn grant(&self, to: PeerKey) -> Result<()> {
        self.with_enrolled_key(async |writer| {
            let (name, keyring) = self.keyring(writer).await?;
            write(writer, vec![keyring.grant(&name, to)?]).await
        })
        .await
    }

    /// Replaces the broker's root key, and with it the key that loads are sealed to. Peers that are enrolled now
    /// get the new sealing key, and revoked ones do not. Returns the height that replaced the root key.
    pub async fn rekey(&self, keys: Keys) -> Result<Height> {
        let hand_over = async |writer: &Broker| {
            let (name, mut keyring) = self.keyring(writer).await?;
            keyring.add(keys.sealing());
            // The new root can open old loads before the old root is gone, however this ends.
            write(writer, vec![keyring.grant(&name, keys.sealing().public())?])
                .await
                .map(|()| (name, keyring))
        };
        let (name, keyring) = self.with_enrolled_key(hand_over).await?;
        let height = self.order(Order::Rekey { root: keys.root().peer_key(), witness: None }).await?;

        let announce = async {
            let registry = self.client.registry(Topic::Broker(self.broker)).await?;
            let grants = registry
                .peers_of(self.broker)
                .filter_map(|(_, entry)| keyring.grant(&name, entry.peer.key).ok());
            let rows = grants.chain([keys.sealing().announcement(&name)]).collect();
            Self { keys, ..self.clone() }.with_enrolled_key(async |writer| write(writer, rows).await).await
        };
        announce.await.map(|()| height).context(
            "the root key is replaced, but loads may still be sealed to the old key. Run this again, with the new \
             file as --root too",
        )
    }

    async fn keyring(&self, reader: &Broker) -> Result<(String, Keyring)> {
        let name = self.client.broker_name(self.broker).await?.to_string();
        let secret = Secret::new(&self.keys.root(), Some(self.keys.sealing()));
        let keyring = secret.keyring(reader.client(), &name).await?;
        Ok((name, keyring))
    }

    /// A root key can neither read nor write rows, and the broker may have no peer left, so a key is enrolled for
    /// just this `work`.
    async fn with_enrolled_key<T>(&self, work: impl AsyncFnOnce(&Broker) -> Result<T>) -> Result<T> {
        let (secret, whose) =
            (SecretKey::from_seed(rand::random()), (self.client.genesis().id(), self.broker));
        let (key, name) = (secret.peer_key(), format!("grant-{:08x}", rand::random::<u32>()));
        let card = Card::sign(whose, &secret, name.parse()?, None, None);
        let writer = self.client.twin_reading_as(secret.clone())?.broker(secret);
        self.order(Order::Enrol { card, may_write: true }).await?;
        let done = work(&writer).await;
        let registry = self.client.registry(Topic::Peer(key)).await?;
        self.order(Order::Revoke(registry.find(&key).context("the key for the grant has gone")?.0)).await?;
        done
    }
}

/// Writes `rows` in order.
async fn write(writer: &Broker, rows: Vec<(Key, Value)>) -> Result<()> {
    let rows = Vec::from_iter(rows.into_iter().map(|(key, value)| (key, Some(value))));
    for rows in rows.chunks(WRITES_MAX / 8) {
        writer.request().put(rows).await?;
    }
    Ok(())
}
