//! A broker's sealing keys, and how each of its peers comes by them.
//!
//! Each root key that the broker has had yields one sealing key, and each revocation adds a random one. A founder
//! starts with the key of the day, and an invited peer is handed it by a sibling. Every other key reaches a peer as a
//! *grant*: a row in the broker's namespace that holds the whole keyring, sealed to a key that the peer has. Another
//! row says which key loads are sealed to from now on. Only the root key can write those rows.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use async_recursion::async_recursion as boxed;
use client::Client;
use proofs::registry::Topic;
use proofs::{Height, SecretKey};

use crate::model::keys;
use crate::{Error, Keyring, SealingKey, parse_recipient};

pub const LACKS_KEY: &str = "this peer has not been granted its broker's present sealing key: run `harborline grant` with the root key";

/// What a program is given, from which it finds its broker's keyring.
#[derive(Clone, Debug)]
pub struct Secret {
    identity: SealingKey,
    sealing: Arc<OnceLock<SealingKey>>,
}

impl Secret {
    /// `identity` is the program's enrolled key. One that was enrolled by its card has no `sealing` key.
    pub fn new(identity: &SecretKey, sealing: Option<SealingKey>) -> Self {
        let sealing = Arc::new(sealing.map_or_else(OnceLock::new, OnceLock::from));
        Self { identity: SealingKey::from_seed(identity.seed()), sealing }
    }

    /// A key for this program's own files, which no other program of its broker's can make.
    pub(crate) fn own_digest(&self, purpose: &str) -> proofs::Hash {
        proofs::Hash::of("own key", &(self.identity.seed(), purpose))
    }

    /// Gives this secret and its clones the `sealing` key that they were made without.
    pub fn learn(&self, sealing: SealingKey) {
        _ = self.sealing.set(sealing);
    }

    /// The keyring of the broker named `broker`, as of the newest block.
    #[boxed]
    pub async fn keyring(&self, client: &Client, broker: &str) -> Result<Keyring, Error> {
        let sealing = self.sealing.get();
        let held: Vec<_> = [&self.identity].into_iter().chain(sealing).collect();
        let places: Vec<_> = held.iter().map(|key| keys::grant(broker, key.public())).collect();
        let grants = client.get(&places, client.latest().await?.height).await?;
        let mut keyring = Keyring { keys: Vec::new(), height: grants.header.height };
        for (key, grant) in held.iter().zip(&grants.rows) {
            let granted = Box::pin(with_older(client, broker, key.open_grant(grant), keyring.height)).await?;
            granted.into_iter().for_each(|key| keyring.add(key));
        }
        sealing.into_iter().for_each(|key| keyring.add(key.clone()));
        if keyring.keys.is_empty() {
            let own = self.identity.public();
            let registry = client.known_registry(Topic::Peer(own)).await?;
            if registry.writer(&own).is_some() {
                let why = "this peer has not been given its broker's sealing key: run `harborline grant`";
                return Err(Error::Conflict(why.into()));
            }
            // A kiosk sees who has which door, and opens no load.
            keyring.add(self.identity.clone());
        }
        Ok(keyring)
    }

    /// Refuses a `keyring` that lacks the key which was announced at its height, if this is a peer that may write. Such a
    /// peer is meant to open every load, and must not answer as if one were not there.
    pub(crate) async fn check_granted(
        &self,
        client: &Client,
        broker: &str,
        keyring: &Keyring,
    ) -> Result<(), Error> {
        let (read, own) =
            (client.get_at(&[keys::seal_to(broker)], keyring.height).await?, self.identity.public());
        let announced = read.rows[0].value().and_then(|value| parse_recipient(&value.to_string()));
        if announced.is_none_or(|key| keyring.find(key).is_some()) {
            return Ok(());
        }
        match client.known_registry(Topic::Peer(own)).await {
            Ok(registry) if registry.writer(&own).is_some() => Err(Error::Conflict(LACKS_KEY.into())),
            Ok(_) | Err(client::Error::NotHeld) => Ok(()),
            Err(trouble) => Err(trouble.into()),
        }
    }
}

/// `keys`, which are those of one grant, after all that the broker had before them. A full grant has only the newest, and
/// the grants to its oldest keys have the rest.
async fn with_older(
    client: &Client,
    broker: &str,
    keys: Vec<SealingKey>,
    height: Height,
) -> Result<Vec<SealingKey>, Error> {
    /// A `rekey` that was never finished leaves a key that has no grant, so one would not do.
    const FOLLOWED: usize = 8;
    let (mut is_full, mut keys, mut followed) = (keys.len() >= Keyring::KEYS_MAX, keys, BTreeSet::new());
    while is_full && followed.insert(keys[0].public()) {
        let places = Vec::from_iter(keys.iter().take(FOLLOWED).map(|key| keys::grant(broker, key.public())));
        let grants = client.get(&places, height).await?.rows;
        let mut older = Keyring { keys: Vec::new(), height };
        keys.iter()
            .zip(&grants)
            .flat_map(|(key, grant)| key.open_grant(grant))
            .for_each(|key| older.add(key));
        is_full = older.keys.len() >= Keyring::KEYS_MAX;
        keys.into_iter().for_each(|key| older.add(key));
        keys = older.keys;
    }
    Ok(keys)
}
