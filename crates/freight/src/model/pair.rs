//! Encryption under one key for each pair of sealing keys, so that only a pair's first load costs a key exchange.
//!
//! The key is HKDF-SHA-256 (RFC 5869) of the static X25519 exchange, bound to both public keys. The cipher is AES-SIV
//! (RFC 5297), bound to the row's key. SIV needs no nonce: sealing twice for one row shows only whether the texts are equal.
//!
//! An envelope carries the XOR of the two public keys, from which each party gets the other's. So it opens with nothing but
//! a keyring, whatever has been replaced or restored since.

use aes_siv::KeyInit;
use aes_siv::siv::Aes256Siv;
use hkdf::Hkdf;
use proofs::{Key, PeerKey, Value};
use sha2::Sha256;

use crate::SealingKey;
use crate::cache::Cache;

const VERSION: u8 = 2;
const INFO: &[u8] = b"harborline freight pair";
/// The version, the first byte of the sender's public key, and the XOR of both public keys. That one byte spares a reader
/// an exchange with each key of its keyring.
const HEADER_BYTES: usize = 2 + 32;

/// The keys that have been derived, by the deriver's own public key and the other party's.
#[derive(Default)]
pub struct PairKeys(Cache<[PeerKey; 2], [u8; 64], 8192>);

fn xor(a: &[u8; 32], b: &[u8; 32]) -> [u8; 32] {
    std::array::from_fn(|i| a[i] ^ b[i])
}

impl PairKeys {
    /// Seals `text` to `own` and `other`, to be stored under `place`. `other` must pass [`crate::model::sealing::is_recipient`].
    pub fn seal(&self, place: &Key, text: &[u8], own: &SealingKey, other: PeerKey) -> Value {
        let header = [&[VERSION, own.public().0[0]][..], &xor(&own.public().0, &other.0)].concat();
        let mut cipher = self.cipher(own, other).expect("the recipient was checked");
        let ciphertext =
            cipher.encrypt([&header, place.as_str().as_bytes()], text).expect("two headers are few");
        Value::new([header, ciphertext].concat()).expect("a load is short")
    }

    /// What `sealed` holds, if it was sealed by or to one of `keys`, to be stored under `place`.
    pub fn open(&self, place: &Key, sealed: &Value, keys: &[SealingKey]) -> Option<Vec<u8>> {
        let (header, ciphertext) = sealed.as_bytes().split_first_chunk::<HEADER_BYTES>()?;
        let [VERSION, hint, both @ ..] = header else { return None };
        let mut likely = keys.iter().filter(|key| [*hint, hint ^ both[0]].contains(&key.public().0[0]));
        likely.find_map(|own| {
            let mut cipher = self.cipher(own, PeerKey(xor(both, &own.public().0)))?;
            cipher.decrypt([header, place.as_str().as_bytes()], ciphertext).ok()
        })
    }

    /// The same, only if one of `keys` sealed it to itself. No other broker can have made that.
    pub fn open_own(&self, place: &Key, sealed: &Value, keys: &[SealingKey]) -> Option<Vec<u8>> {
        sealed.as_bytes().get(2..HEADER_BYTES).filter(|both| *both == [0; 32])?;
        self.open(place, sealed, keys)
    }

    fn cipher(&self, own: &SealingKey, other: PeerKey) -> Option<Aes256Siv> {
        let pair = [own.public(), other];
        let derive = || {
            let (mut key, info) = ([0; 64], [INFO, &pair[0].min(other).0, &pair[0].max(other).0]);
            Hkdf::<Sha256>::new(None, &own.exchange_with(other)?).expand_multi_info(&info, &mut key).ok()?;
            self.0.put(pair, key);
            Some(key)
        };
        Some(Aes256Siv::new(&self.0.get(&pair).or_else(derive)?.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_pair_opens_it_and_only_intact_and_in_its_place() {
        // So many that some have the hint of a key of the pair.
        let keys =
            Vec::from_iter((0..1000u32).map(|seed| SealingKey::from_seed(proofs::Hash::of("key", &seed).0)));
        let [place, elsewhere] = ["@a/loads/1", "@b/loads/1"].map(|key| Key::new(key).unwrap());
        let (pairs, later) = (PairKeys::default(), PairKeys::default());
        let sealed = pairs.seal(&place, b"L123", &keys[0], keys[1].public());
        assert_eq!(sealed.as_bytes().len(), 4 + 50);
        for keyring in [&keys[..1], &keys[1..]] {
            assert_eq!(later.open(&place, &sealed, keyring).unwrap(), b"L123");
        }
        assert_eq!(
            (pairs.open(&place, &sealed, &keys[2..]), pairs.open(&elsewhere, &sealed, &keys)),
            (None, None)
        );
        for at in 0..sealed.as_bytes().len() {
            let mut bytes = sealed.as_bytes().to_vec();
            bytes[at] ^= 1;
            for damaged in [&bytes[..], &bytes[..at]] {
                assert_eq!(pairs.open(&place, &Value::new(damaged.to_vec()).unwrap(), &keys[..2]), None);
            }
        }
    }

    #[test]
    fn a_broker_seals_to_itself_and_two_texts_for_one_row_share_no_key_stream() {
        let (own, place, pairs) =
            ([SealingKey::from_seed([1; 32])], Key::new("a/b").unwrap(), PairKeys::default());
        let [first, second] = [1, 2].map(|last| {
            let text = [&[0; 16][..], &[last]].concat();
            let sealed = pairs.seal(&place, &text, &own[0], own[0].public());
            assert_eq!(pairs.open(&place, &sealed, &own), Some(text));
            sealed.as_bytes()[50..66].to_vec()
        });
        assert_ne!(first, second);
    }
}
