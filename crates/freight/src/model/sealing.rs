//! Encryption to a few recipients: ChaCha20-Poly1305 under a fresh key, which HPKE (RFC 9180) wraps for each.
//! Grants are sealed so, as were the loads of protocol version 1. [`crate::model::pair`] seals loads now.
//!
//! A recipient is an Ed25519 key in its X25519 form, so a peer can be sent a secret knowing only its enrolled key.
//! Every ciphertext is bound to the store's key that it is written under, and opens nowhere else.

use chacha20poly1305::aead::{Aead, Payload};
use chacha20poly1305::{ChaCha20Poly1305, KeyInit};
use ed25519_dalek::{SigningKey, VerifyingKey};
use hpke::kdf::HkdfSha256;
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, OpModeR, OpModeS, Serializable};
use proofs::codec::{self, List};
use proofs::{Hash, Key, PeerKey, SecretKey, Value};
use rand::rand_core::UnwrapErr;
use rand::rngs::SysRng;

type Wrapping = hpke::aead::ChaCha20Poly1305;
/// HPKE's encapsulated key, and the content key with its tag.
type Wrapped = ([u8; 32], [u8; 48]);
/// The format's version, the content key for each recipient, and the ciphertext.
type Envelope = (u8, List<Wrapped, 2>, List<u8, { Value::BYTES_MAX }>);

const VERSION: u8 = proofs::version::SEALING;
const INFO: &[u8] = b"harborline freight";

/// A secret that opens what is sealed to one broker.
#[derive(Clone)]
pub struct SealingKey {
    key: SecretKey,
    /// Its X25519 form, which takes a scalar multiplication to get from the library.
    exchange: [u8; 32],
}

impl std::fmt::Debug for SealingKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("SealingKey").field(&self.key).finish()
    }
}

impl SealingKey {
    /// The key of the broker whose root file holds `root_secret`. The root secret cannot be worked out from it.
    pub fn of_root(root_secret: &[u8; 32]) -> Self {
        Self::from_seed(Hash::of("sealing", root_secret).0)
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self { key: SecretKey::from_seed(seed), exchange: SigningKey::from_bytes(&seed).to_scalar_bytes() }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.key.seed()
    }

    /// What others seal to.
    pub fn public(&self) -> PeerKey {
        self.key.peer_key()
    }

    /// The X25519 secret that this key shares with `other`, unless that is no recipient.
    pub(crate) fn exchange_with(&self, other: PeerKey) -> Option<[u8; 32]> {
        let other = VerifyingKey::from_bytes(&other.0).ok().filter(|key| !key.is_weak())?;
        Some(other.to_montgomery().mul_clamped(self.exchange).to_bytes())
    }

    /// What `sealed` holds, if it was sealed to this key to be stored under `place`.
    pub(crate) fn open(&self, place: &Key, sealed: &Value) -> Option<Vec<u8>> {
        let Ok((VERSION, wrapped, ciphertext)) = codec::decode::<Envelope>(sealed.as_bytes()) else {
            return None;
        };
        let secret = Deserializable::from_bytes(&self.exchange).ok()?;
        let aad = place.as_str().as_bytes();
        let unwrap = |(encapsulated, key): &Wrapped| {
            let (mode, encapsulated) = (OpModeR::Base, Deserializable::from_bytes(encapsulated).ok()?);
            hpke::single_shot_open::<Wrapping, HkdfSha256, Kem>(&mode, &secret, &encapsulated, INFO, key, aad)
                .ok()
        };
        let cipher = ChaCha20Poly1305::new_from_slice(&wrapped.iter().find_map(unwrap)?).ok()?;
        cipher.decrypt(&Default::default(), Payload { msg: &ciphertext, aad }).ok()
    }
}

/// Whether anything can be sealed to `key`. A modified client may publish any bytes as its key.
pub(crate) fn is_recipient(key: &PeerKey) -> bool {
    VerifyingKey::from_bytes(&key.0).is_ok_and(|key| !key.is_weak())
}

/// Seals `secret` to one or two `recipients`, to be stored under `place`. Each must pass [`is_recipient`].
pub(crate) fn seal(place: &Key, secret: &[u8], recipients: &[PeerKey]) -> Value {
    let (key, aad): ([u8; 32], _) = (client::entropy(), place.as_str().as_bytes());
    let wrap = |recipient: &PeerKey| -> Option<Wrapped> {
        let public = VerifyingKey::from_bytes(&recipient.0).ok()?.to_montgomery();
        let (mode, public) = (OpModeS::Base, Deserializable::from_bytes(public.as_bytes()).ok()?);
        let seal = hpke::single_shot_seal_with_rng::<Wrapping, HkdfSha256, Kem>;
        let (encapsulated, key) = seal(&mode, &public, INFO, &key, aad, &mut UnwrapErr(SysRng)).ok()?;
        Some((encapsulated.to_bytes().into(), key.try_into().ok()?))
    };
    let wrapped = recipients.iter().map(|each| wrap(each).expect("the recipient was checked")).collect();
    // The content key encrypts one message, so the nonce can be fixed.
    let ciphertext =
        ChaCha20Poly1305::new(&key.into()).encrypt(&Default::default(), Payload { msg: secret, aad });
    let ciphertext = ciphertext.ok().and_then(|bytes| List::new(bytes).ok()).expect("a secret is short");
    let envelope: Envelope = (VERSION, List::new(wrapped).expect("there are at most two"), ciphertext);
    Value::new(codec::encode(&envelope)).expect("a secret is short")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recipient_opens_it_and_only_intact_and_in_its_place() {
        let [broker, owner, rival] = [1, 2, 3].map(|seed| SealingKey::from_seed([seed; 32]));
        let [place, elsewhere] = ["@a/loads/1", "@b/loads/1"].map(|key| Key::new(key).unwrap());
        let sealed = seal(&place, b"L123", &[broker.public(), owner.public()]);
        assert_eq!(broker.open(&place, &sealed).unwrap(), b"L123");
        assert_eq!(owner.open(&place, &sealed).unwrap(), b"L123");
        assert_eq!((rival.open(&place, &sealed), owner.open(&elsewhere, &sealed)), (None, None));
        for damaged_at in 0..sealed.as_bytes().len() {
            let mut bytes = sealed.as_bytes().to_vec();
            bytes[damaged_at] ^= 1;
            let damaged = Value::new(bytes).unwrap();
            assert!(broker.open(&place, &damaged).is_none() || owner.open(&place, &damaged).is_none());
        }
    }

    #[test]
    fn any_key_that_passes_the_check_can_be_sealed_to() {
        let place = Key::new("a/b").unwrap();
        let keys = (0..=255).flat_map(|byte| [[byte; 32], std::array::from_fn(|i| byte * u8::from(i == 0))]);
        let (good, bad): (Vec<_>, Vec<_>) = keys.map(PeerKey).partition(is_recipient);
        assert!(bad.contains(&PeerKey([0; 32])) && !good.is_empty());
        good.iter().for_each(|key| _ = seal(&place, b"", &[*key]));
    }
}
