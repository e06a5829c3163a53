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
use proofs::read::ProvenRow;
use proofs::registry::Topic;
use proofs::{Hash, Height, Key, PeerKey, SecretKey, Value};

use crate::error::require;
use crate::model::{keys, sealing};
use crate::{Error, SealingKey};

pub const LACKS_KEY: &str = "this peer has not been granted its broker's present sealing key: run `harborline grant` with the root key";

/// What a program is given, from which it finds its broker's keyring.
#[derive(Clone, Debug)]
pub struct Secret {
    identity: SealingKey,
    sealing: Arc<OnceLock<SealingKey>>,
}

/// Every sealing key that a broker has had, oldest first. Never empty.
#[derive(Clone, Debug)]
pub struct Keyring {
    keys: Vec<SealingKey>,
    /// It has every key that was announced up to here.
    pub(crate) height: Height,
}

impl Secret {
    /// `identity` is the program's enrolled key. One that was enrolled by its card has no `sealing` key.
    pub fn new(identity: &SecretKey, sealing: Option<SealingKey>) -> Self {
        let sealing = Arc::new(sealing.map_or_else(OnceLock::new, OnceLock::from));
        Self { identity: SealingKey::from_seed(identity.seed()), sealing }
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

/// Whether a broker whose [`keys::seal_fresh`] has `value` lets loads be sealed to it under a lease.
pub(crate) fn allows_leases(value: Option<&Value>) -> bool {
    value.is_some_and(|value| value.as_bytes() == b"false")
}

impl Keyring {
    /// A grant must fit in a value, so it has only this many of the newest keys.
    const KEYS_MAX: usize = 500;

    /// Adds the key of a new root.
    pub fn add(&mut self, key: SealingKey) {
        if self.keys.iter().all(|old| old.seed() != key.seed()) {
            self.keys.push(key);
        }
    }

    /// The row that gives this keyring, which is that of the broker named `broker`, to whoever holds `to`.
    pub fn grant(&self, broker: &str, to: PeerKey) -> Result<(Key, Value), Error> {
        require!(sealing::is_recipient(&to), "nothing can be sealed to the key {to}");
        let newest = &self.keys[self.keys.len().saturating_sub(Self::KEYS_MAX)..];
        let (place, seeds) = (keys::grant(broker, to), newest.iter().flat_map(SealingKey::seed));
        let sealed = sealing::seal(&place, &Vec::from_iter(seeds), &[to]);
        Ok((place, sealed))
    }

    /// Where the grant to `to` lies.
    pub fn place(broker: &str, to: PeerKey) -> Key {
        keys::grant(broker, to)
    }

    /// The write that has every broker prove freshness before it seals a load to `broker`, or lets them use leases again.
    pub fn demand_fresh_proofs(broker: &str, is_demanded: bool) -> (Key, Option<Value>) {
        (keys::seal_fresh(broker), Some(Value::new(is_demanded.to_string()).expect("it is short")))
    }

    pub fn keys(&self) -> &[SealingKey] {
        &self.keys
    }

    pub fn find(&self, public: PeerKey) -> Option<SealingKey> {
        self.keys.iter().find(|key| key.public() == public).cloned()
    }

    pub(crate) fn open(&self, place: &Key, sealed: &Value) -> Option<Vec<u8>> {
        self.keys.iter().rev().find_map(|key| key.open(place, sealed))
    }
}

impl SealingKey {
    fn open_grant(&self, grant: &ProvenRow) -> Vec<Self> {
        let seeds = grant.value().and_then(|sealed| self.open(grant.key(), sealed)).unwrap_or_default();
        seeds.as_chunks().0.iter().copied().map(Self::from_seed).collect()
    }

    /// A digest that only this key's holders can compute, so that no one else can test a guess at `text` against it.
    pub(crate) fn digest(&self, text: &str) -> Hash {
        Hash::of("sealed digest", &(self.seed(), text))
    }

    /// The name of the marker of a request key that was first used while this key was announced.
    pub(crate) fn marker_name(&self, request_key: &str) -> String {
        self.digest(request_key).to_string()
    }

    /// The row that has every broker seal to this key from now on. Grant the key to the broker's peers first.
    pub fn announcement(&self, broker: &str) -> (Key, Value) {
        (keys::seal_to(broker), Value::new(self.public().to_string()).expect("a key is short"))
    }
}

/// A public key in hex, if anything can be sealed to it.
pub fn parse_recipient(hex: &str) -> Option<PeerKey> {
    parse_key(hex).filter(sealing::is_recipient)
}

pub fn parse_key(hex: &str) -> Option<PeerKey> {
    Some(PeerKey(hex.parse::<Hash>().ok()?.0))
}
