//! Sheaves: one signature for several of a signer's transactions, since checking signatures is most of a seat's work.
//!
//! What is signed is the root of a small tree of their ids, and each carries its own path to that. So each still
//! stands alone, and is sent, judged and proved as any other is.

use super::encoded::{OFFER_AT, id_of, tag};
use super::{Admissible, BadTransaction, Offer, SignedTransaction, Transaction, TransactionId};
use crate::codec::{List, encode};
use crate::lanes::Digests;
use crate::{FederationId, Hash, PeerKey, SecretKey};

/// One more level would cost the seats as much in bytes as it saved them.
pub(super) const LEVELS_MAX: usize = 3;
pub const SHEAF_MAX: usize = 1 << LEVELS_MAX;
const PURPOSE: &str = "sheaf";

/// The hashes beside a transaction's id, from the bottom up. One that was signed alone has none.
pub type Path = List<Hash, LEVELS_MAX>;

/// A transaction that has its id, and lacks only its signature.
pub struct Unsigned {
    id: TransactionId,
    bytes: Vec<u8>,
}

/// Order says nothing here, so a path need not tell left from right.
pub(super) fn join(one: Hash, other: Hash) -> Hash {
    Hash::of_bytes(PURPOSE, &[&one.min(other).0, &one.max(other).0])
}

/// For each of `all`, its id and then the node above at each level. The last is what its signature must be of, and is
/// repeated if its path is short. Nodes cost a third as much when hashed together.
pub(super) fn climb(all: &[&Admissible]) -> Vec<[Hash; LEVELS_MAX + 1]> {
    let mut climbed = Vec::from_iter(all.iter().map(|each| [each.id().0; LEVELS_MAX + 1]));
    for level in 0..LEVELS_MAX {
        let (mut joined, mut places) = (Digests::default(), Vec::new());
        for (place, (each, nodes)) in all.iter().zip(&climbed).enumerate() {
            if let Some(sibling) = each.path().nth(level) {
                joined.push(PURPOSE, &[&nodes[level].min(sibling).0, &nodes[level].max(sibling).0]);
                places.push(place);
            }
        }
        places
            .into_iter()
            .zip(joined.finish())
            .for_each(|(place, node)| climbed[place][level + 1..].fill(node));
    }
    climbed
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

    /// `all` must name `secret`'s key, and be from one to [`SHEAF_MAX`].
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
