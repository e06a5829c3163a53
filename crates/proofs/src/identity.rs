//! Ed25519 keys, which name peers on links and sign their transactions.
//!
//! Verification follows ZIP-215, so that a signature is good in a batch exactly when it is good alone.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use commonware_codec::{Copying, DecodeExt, EncodeFixed};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::codec::Text;
use crate::{Hash, cores, memo};

/// In a smaller batch each signature costs noticeably more.
const CORE_SIGNATURES_MIN: usize = 512;

/// A simulation sees each signature made, and checks only those that it did not.
const SIGNED: &str = "signed";

/// Keeps what is signed here apart from the handshakes that the same keys sign.
const NAMESPACE: &[u8] = b"harborline";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeerKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

#[derive(Clone)]
pub struct SecretKey {
    seed: [u8; 32],
    public: PeerKey,
    key: SigningKey,
}

/// Where a peer listens, as `host:port`.
pub type Address = Text<255>;

/// How to reach a peer. A wrong address costs only time, since the link proves the key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    pub key: PeerKey,
    pub address: Address,
}

/// The library's keys and signatures are any bytes of the right length, until they are used.
fn decoded<T: DecodeExt<()>>(bytes: &[u8]) -> T {
    T::decode(Copying(bytes)).expect("the length is right")
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let key: SigningKey = decoded(&seed);
        Self { seed, public: PeerKey(key.verifying_key().encode_fixed()), key }
    }

    pub fn seed(&self) -> [u8; 32] {
        self.seed
    }

    pub fn peer_key(&self) -> PeerKey {
        self.public
    }

    /// Only digests are signed, and each digest says what it is for.
    pub fn sign(&self, digest: &Hash) -> Signature {
        let signature = Signature(self.key.sign(NAMESPACE, &digest.0).encode_fixed());
        memo::note(SIGNED, &signature, || Some((self.peer_key(), *digest)));
        signature
    }
}

impl PeerKey {
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        decoded::<VerifyingKey>(&self.0).verify(NAMESPACE, &digest.0, &decoded(&signature.0))
    }
}

/// Whether every signature is good, at a fraction of the cost of checking each.
pub fn all_signed(claims: &[(PeerKey, Hash, Signature)]) -> bool {
    if claims.iter().all(|(key, digest, signature)| memo::recall(SIGNED, signature) == Some((*key, *digest)))
    {
        return true;
    }
    let check = if has_wide_multiplier() { all_signed_wide } else { all_signed_narrow };
    if claims.len() < 2 * CORE_SIGNATURES_MIN {
        return check(claims);
    }
    // A batch pays for each of its signers once, so a signer's signatures go to one core.
    let mut claims = claims.to_vec();
    claims.sort_unstable_by_key(|(key, ..)| Hash(key.0).number());
    cores::split(claims.len(), CORE_SIGNATURES_MIN, |some| check(&claims[some]))
        .into_iter()
        .all(|is_good| is_good)
}

/// With AVX-512 IFMA our first library checks a batch in a third of the second's time. Without, it is far slower.
fn has_wide_multiplier() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("avx512ifma");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

/// The weights come from the batch itself, so whoever made it could not know them in advance.
fn weights(claims: &[(PeerKey, Hash, Signature)]) -> ChaCha12Rng {
    ChaCha12Rng::from_seed(Hash::of("batch weights", claims).0)
}

/// Public, like its twin, so that a test on any processor can hold both to the same verdicts.
#[doc(hidden)]
pub fn all_signed_wide(claims: &[(PeerKey, Hash, Signature)]) -> bool {
    let all: Vec<_> = claims
        .iter()
        .map(|(key, digest, signature)| (decoded(&key.0), digest, decoded(&signature.0)))
        .collect();
    VerifyingKey::verify_batch(
        &mut weights(claims),
        &all,
        |_, (public_key, digest, signature)| BatchEntry {
            namespace: NAMESPACE,
            message: &digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}

#[doc(hidden)]
pub fn all_signed_narrow(claims: &[(PeerKey, Hash, Signature)]) -> bool {
    let mut verifier = ed25519_zebra::batch::Verifier::new();
    for (key, digest, signature) in claims {
        let message = [&[NAMESPACE.len() as u8], NAMESPACE, &digest.0].concat();
        verifier.queue((key.0.into(), signature.0.into(), &message));
    }
    verifier.verify(weights(claims)).is_ok()
}

impl fmt::Display for PeerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Hash(self.0), f)
    }
}

impl fmt::Display for Contact {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}@{}", self.key, self.address)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a contact is a peer's key in hex, '@', and its host and port")]
pub struct BadContact;

impl std::str::FromStr for Contact {
    type Err = BadContact;

    fn from_str(text: &str) -> Result<Self, BadContact> {
        let parse = |(key, address): (&str, &str)| {
            Some(Self { key: PeerKey(key.parse::<Hash>().ok()?.0), address: address.parse().ok()? })
        };
        text.split_once('@').and_then(parse).ok_or(BadContact)
    }
}

impl fmt::Debug for PeerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(&Hash(self.0), f)
    }
}

impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the secret key of {:?}", self.peer_key())
    }
}
