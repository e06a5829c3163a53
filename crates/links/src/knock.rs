//! Lets a peer pick a member's call, or a root key's, out of a flood before it spends any cryptography on the call.
//!
//! A knock is a hash of the X25519 secret that the two keys share, sent in the ClientHello. It names neither key. It
//! gives only a place in that key's own queue, so an eavesdropper who replays it delays no other key's calls.

use std::collections::{HashMap, HashSet};

use ed25519_dalek::{SigningKey, VerifyingKey};
use proofs::{Hash, PeerKey, SecretKey};

pub type Knock = Hash;

/// The same at both ends.
pub fn between(own: &SecretKey, other: &PeerKey) -> Option<Knock> {
    let other = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
    let shared = other.to_edwards().mul_clamped(SigningKey::from_bytes(&own.seed()).to_scalar_bytes());
    Some(Hash::of("knock", &shared.to_montgomery().to_bytes()))
}

/// The keys whose knocks a peer listens for. Each costs a key exchange, so they are worked out only once calls queue.
#[derive(Default)]
pub struct Knocks {
    expected: HashSet<PeerKey>,
    unprepared: Vec<PeerKey>,
    keys: HashMap<Knock, PeerKey>,
}

impl Knocks {
    pub fn expect(&mut self, key: PeerKey) {
        self.unprepared.extend(self.expected.insert(key).then_some(key));
    }

    /// The newest key whose knock has yet to be worked out.
    pub fn next_unprepared(&mut self) -> Option<PeerKey> {
        self.unprepared.pop()
    }

    pub fn prepared(&mut self, key: PeerKey, knock: Knock) {
        self.keys.entry(knock).or_insert(key);
    }

    pub fn key_of(&self, knock: &Knock) -> Option<PeerKey> {
        self.keys.get(knock).copied()
    }
}
