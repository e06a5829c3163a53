//! Ed25519 keys, which name peers on links and sign their transactions.
//!
//! Verification follows ZIP-215, so that a signature is good in a batch exactly when it is good alone.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;

use crate::codec::Text;
use crate::{Hash, memo};

/// A simulation sees each signature made, and checks only those that it did not.
const SIGNED: &str = "signed";

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct PeerKey(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signature(pub [u8; 64]);

#[derive(Clone)]
pub struct SecretKey(SigningKey);

/// Where a peer listens, as `host:port`.
pub type Address = Text<255>;

/// How to reach a peer. A wrong address costs only time, since the link proves the key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Contact {
    pub key: PeerKey,
    pub address: Address,
}

impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(seed.into())
    }

    pub fn seed(&self) -> [u8; 32] {
        self.0.into()
    }

    pub fn peer_key(&self) -> PeerKey {
        PeerKey(VerificationKeyBytes::from(&self.0).into())
    }

    /// Only digests are signed, and each digest says what it is for.
    pub fn sign(&self, digest: &Hash) -> Signature {
        let signature = Signature(self.0.sign(&digest.0).into());
        memo::note(SIGNED, &signature, || Some((self.peer_key(), *digest)));
        signature
    }
}

impl PeerKey {
    pub fn signed(&self, digest: &Hash, signature: &Signature) -> bool {
        VerificationKey::try_from(self.0).and_then(|key| key.verify(&signature.0.into(), &digest.0)).is_ok()
    }
}

/// Whether every signature is good, at a fraction of the cost of checking each.
pub fn all_signed(claims: &[(PeerKey, Hash, Signature)]) -> bool {
    if claims.iter().all(|(key, digest, signature)| memo::recall(SIGNED, signature) == Some((*key, *digest)))
    {
        return true;
    }
    let mut verifier = batch::Verifier::new();
    for (key, digest, signature) in claims {
        verifier.queue((key.0.into(), signature.0.into(), &digest.0));
    }
    // The weights come from the batch itself, so whoever made it could not know them in advance.
    verifier.verify(ChaCha12Rng::from_seed(Hash::of("batch weights", claims).0)).is_ok()
}

impl fmt::Display for PeerKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(&Hash(self.0), f)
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
