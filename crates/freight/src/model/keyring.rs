//! Every sealing key that a broker has had, and the names and digests that only those keys' holders can compute.

use client::RequestKey;
use proofs::read::ProvenRow;
use proofs::{Hash, Height, Key, PeerKey, Value};

use crate::error::require;
use crate::model::name::Id;
use crate::model::{keys, sealing};
use crate::{Error, SealingKey};

/// Every sealing key that a broker has had, oldest first. Never empty.
#[derive(Clone, Debug)]
pub struct Keyring {
    pub(crate) keys: Vec<SealingKey>,
    /// It has every key that was announced up to here.
    pub(crate) height: Height,
}

impl Keyring {
    /// A grant must fit in a value, so it has only this many of the newest keys.
    pub(crate) const KEYS_MAX: usize = 500;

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
    pub(crate) fn open_grant(&self, grant: &ProvenRow) -> Vec<Self> {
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

/// Whether a broker whose [`keys::seal_fresh`] has `value` lets loads be sealed to it under a lease.
pub(crate) fn allows_leases(value: Option<&Value>) -> bool {
    value.is_some_and(|value| value.as_bytes() == b"false")
}

/// A public key in hex, if anything can be sealed to it.
pub fn parse_recipient(hex: &str) -> Option<PeerKey> {
    parse_key(hex).filter(sealing::is_recipient)
}

pub fn parse_key(hex: &str) -> Option<PeerKey> {
    Some(PeerKey(hex.parse::<Hash>().ok()?.0))
}

impl SealingKey {
    /// The id of the booking that is made under `request_key` while this key is announced.
    pub(crate) fn id_for(&self, request_key: &RequestKey) -> Id {
        Id::of(Hash::of("booking id", &(self.seed(), request_key.as_str())))
    }
}
