//! A handshake's key exchange and signature, by AWS-LC, whose assembly takes half as long as ring's.
//!
//! Secrets come from [`crate::entropy`], since AWS-LC's own generator takes tens of milliseconds to start.

use std::sync::Arc;

use aws_lc_rs::agreement::{PrivateKey, PublicKey, UnparsedPublicKey, X25519, agree};
use aws_lc_rs::signature::Ed25519KeyPair;
use proofs::SecretKey;
use rustls::crypto::{ActiveKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::sign::{Signer, SigningKey};
use rustls::{Error, NamedGroup, PeerMisbehaved, SignatureAlgorithm, SignatureScheme};

pub static KEY_EXCHANGE: &dyn SupportedKxGroup = &Group;

#[derive(Debug)]
struct Group;

struct Exchange(PrivateKey, PublicKey);

impl SupportedKxGroup for Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let secret =
            PrivateKey::from_private_key(&X25519, &crate::entropy::<32>()).expect("any bytes are a key");
        let public = secret.compute_public_key().expect("every secret has a public key");
        Ok(Box::new(Exchange(secret, public)))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for Exchange {
    fn complete(self: Box<Self>, other: &[u8]) -> Result<SharedSecret, Error> {
        let invalid = PeerMisbehaved::InvalidKeyShare.into();
        agree(&self.0, UnparsedPublicKey::new(&X25519, other), invalid, |shared| Ok(shared.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.1.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[derive(Clone, Debug)]
struct Key(Arc<Ed25519KeyPair>);

pub fn signing_key(secret: &SecretKey) -> Arc<dyn SigningKey> {
    Arc::new(Key(Ed25519KeyPair::from_seed_unchecked(&secret.seed()).expect("any seed is a key").into()))
}

impl SigningKey for Key {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered.contains(&SignatureScheme::ED25519).then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for Key {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        Ok(self.0.sign(message).as_ref().into())
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_exchange_agrees_with_rings_and_refuses_a_share_of_small_order_or_the_wrong_length() {
        let [ours, rings] =
            [KEY_EXCHANGE, rustls::crypto::ring::kx_group::X25519].map(|group| group.start().unwrap());
        let [our_share, rings_share] = [&ours, &rings].map(|exchange| exchange.pub_key().to_vec());
        let [one, other] = [ours.complete(&rings_share), rings.complete(&our_share)].map(Result::unwrap);
        assert_eq!(one.secret_bytes(), other.secret_bytes());
        for bad in [&[0; 32][..], &[9; 31], &[9; 44], &[]] {
            assert!(KEY_EXCHANGE.start().unwrap().complete(bad).is_err());
        }
    }
}
