//! Signature batches: one signature for several of a signer's transactions, since checking signatures is most of a
//! seat's work.
//!
//! What is signed is the root of a small tree of their ids, and each carries its own path to that. So each still
//! stands alone, and is sent, judged and proved as any other is.

use super::encoded::{OFFER_AT, id_of, tag};
use super::path::{LEVELS_MAX, Path, join};
use super::{Admissible, BadTransaction, Offer, SignedTransaction, Transaction, TransactionId};
use crate::codec::encode;
use crate::{FederationId, Hash, PeerKey, SecretKey};

pub const SIGNATURE_BATCH_MAX: usize = 1 << LEVELS_MAX;

/// A transaction that has its id, and lacks only its signature.
pub struct Unsigned {
    id: TransactionId,
    bytes: Vec<u8>,
}

impl Transaction {
    /// What its signature must be of, given its `id`.
    pub fn signed_digest(&self, id: TransactionId) -> Hash {
        self.path().fold(id.0, join)
    }
}

impl Offer {
    pub fn unsigned(&self, federation: FederationId, signer: PeerKey) -> Unsigned {
        let bytes = encode(&(tag(federation), signer, self));
        Unsigned { id: id_of(federation, &signer, &bytes[OFFER_AT..]), bytes }
    }

    /// Signs it alone.
    pub fn sign(
        &self,
        federation: FederationId,
        secret: &SecretKey,
    ) -> Result<SignedTransaction, BadTransaction> {
        Unsigned::sign_all(vec![self.unsigned(federation, secret.peer_key())], secret).remove(0)
    }
}

impl Unsigned {
    pub fn encoded_len(&self) -> usize {
        self.bytes.len()
    }

    /// `all` must name `secret`'s key, and be from one to [`SIGNATURE_BATCH_MAX`].
    pub fn sign_all(all: Vec<Self>, secret: &SecretKey) -> Vec<Result<SignedTransaction, BadTransaction>> {
        let mut levels = vec![Vec::from_iter(all.iter().map(|each| each.id.0))];
        while let Some(level) = levels.last().filter(|level| level.len() > 1) {
            levels.push(level.chunks(2).filter_map(|pair| pair.iter().copied().reduce(join)).collect());
        }
        let signature = secret.sign(&levels[levels.len() - 1][0]);
        let finish = |(place, Self { id, mut bytes }): (usize, Self)| {
            let beside = levels.iter().enumerate().filter_map(|(depth, level)| level.get(place >> depth ^ 1));
            bytes.extend(encode(&(Path::first_of(beside.copied()), signature)));
            let transaction = Transaction::of(bytes.into()).ok_or(BadTransaction::TooLarge)?;
            Admissible::limited(id, transaction).map(SignedTransaction)
        };
        all.into_iter().enumerate().map(finish).collect()
    }
}
