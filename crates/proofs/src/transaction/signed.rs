//! The two checks that a transaction passes on its way into a block: the limits, and the signature.

use std::ops::Deref;

use borsh::{BorshDeserialize, BorshSerialize};

use super::encoded::push_id;
use super::path::{LEVELS_MAX, PURPOSE};
use super::{NAMES_MAX, TRANSACTION_BYTES_MAX, Transaction, TransactionId, WRITES_MAX};
use crate::claims::Name;
use crate::identity::all_signed;
use crate::multihash::Digests;
use crate::{FederationId, Hash, Protocol};

/// A transaction of this federation that is within the limits, so that it can be judged. It may be forged.
#[derive(Clone, Debug)]
pub struct Admissible {
    id: TransactionId,
    transaction: Transaction,
}

/// An admissible transaction that is well signed.
#[derive(Clone, Debug)]
pub struct SignedTransaction(pub(super) Admissible);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum BadTransaction {
    #[error("it was signed for another federation: check which genesis file the client uses")]
    OtherFederation,
    #[error("its signature is wrong: sign it again with the key that it names")]
    BadSignature,
    #[error("it is larger than {} KiB: split it", TRANSACTION_BYTES_MAX >> 10)]
    TooLarge,
    #[error("it names more than {NAMES_MAX} keys, or would write more than {WRITES_MAX}: split it")]
    TooManyKeys,
    #[error("a signature inside its action is wrong, or it names keys as well: make it again")]
    BadAction,
    #[error("{}", crate::registry::Refusal::NotUpgraded)]
    NotUpgraded,
    #[error("it has claims, and choices or an action as well: send those apart")]
    BadClaims,
}

pub type Rejected = (TransactionId, BadTransaction);

impl Transaction {
    /// The oldest protocol version whose blocks may carry it.
    pub fn protocol(&self) -> Protocol {
        let of_claims = self.claims().map_or(Protocol::V1, |claims| claims.protocol());
        let of_action = self.action().map_or(Protocol::V1, |action| action.protocol());
        self.holders().map(|each| each.protocol).fold(of_action.max(of_claims), Protocol::max)
    }
}

impl Admissible {
    pub(super) fn limited(id: TransactionId, transaction: Transaction) -> Result<Self, BadTransaction> {
        // Every seat checks the holders while a round waits, and only names are weighed for that.
        let shown: usize = transaction.holders().map(|each| each.key_count).sum();
        // A deed is weighed for the keys that it must prove.
        let deeds = transaction.claims().map_or(0, |claims| claims.deeds.len());
        let gifts = usize::from(transaction.claims().is_some_and(|claims| claims.gift().is_some()));
        let shown = shown.saturating_sub(deeds * Name::DEED_KEYS_MAX + gifts);
        if transaction.claims().is_some()
            && (transaction.action().is_some() || transaction.parts().count() > 1)
        {
            Err(BadTransaction::BadClaims)
        } else if (shown..=NAMES_MAX).contains(&transaction.name_count())
            && transaction.writes_max() <= WRITES_MAX
        {
            Ok(Self { id, transaction })
        } else {
            Err(BadTransaction::TooManyKeys)
        }
    }

    /// Checks everything but the signature.
    pub fn check(federation: FederationId, transaction: Transaction) -> Result<Self, Rejected> {
        Self::identified(federation, transaction.id(federation), transaction)
    }

    /// The same for each of `all`. Ids cost a third as much when hashed together.
    fn check_each(
        federation: FederationId,
        all: Vec<Transaction>,
    ) -> impl Iterator<Item = Result<Self, Rejected>> {
        let mut ids = Digests::default();
        all.iter().for_each(|each| push_id(&mut ids, federation, &each.signer(), each.offer_bytes()));
        ids.finish()
            .into_iter()
            .zip(all)
            .map(move |(id, each)| Self::identified(federation, TransactionId(id), each))
    }

    fn identified(
        federation: FederationId,
        id: TransactionId,
        transaction: Transaction,
    ) -> Result<Self, Rejected> {
        match transaction.is_for(federation) {
            true => Self::with_id(federation, id, transaction),
            false => Err((id, BadTransaction::OtherFederation)),
        }
    }

    /// The same for a transaction that is known to name `federation`.
    pub(super) fn with_id(
        federation: FederationId,
        id: TransactionId,
        transaction: Transaction,
    ) -> Result<Self, Rejected> {
        let limited = Self::limited(id, transaction).map_err(|why| (id, why))?;
        match limited.action() {
            Some(action) if limited.name_count() > 0 || !action.is_sound(federation) => {
                Err((id, BadTransaction::BadAction))
            }
            _ => Ok(limited),
        }
    }

    /// The more there are, the less each costs. Those of one signature batch cost as one.
    pub fn are_signed<'a>(all: impl Iterator<Item = &'a Self>) -> bool {
        let all = Vec::from_iter(all);
        let claims =
            all.iter().zip(climb(&all)).map(|(each, [.., root])| (each.signer(), root, each.signature()));
        let mut claims = Vec::from_iter(claims);
        claims.sort_unstable_by_key(|(_, digest, _)| digest.number());
        claims.dedup();
        all_signed(&claims)
    }

    pub fn id(&self) -> TransactionId {
        self.id
    }

    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }
}

impl SignedTransaction {
    /// Accepts all of `transactions`, or none.
    pub fn verify_all(federation: FederationId, transactions: Vec<Transaction>) -> Option<Vec<Self>> {
        let all = Admissible::check_each(federation, transactions).map(Result::ok);
        let all = all.collect::<Option<Vec<_>>>().filter(|all| Admissible::are_signed(all.iter()))?;
        Some(all.into_iter().map(Self).collect())
    }

    /// Accepts or rejects each of `transactions`.
    pub fn sift(federation: FederationId, transactions: Vec<Transaction>) -> Vec<Result<Self, Rejected>> {
        let all = Vec::from_iter(Admissible::check_each(federation, transactions));
        let are_signed = Admissible::are_signed(all.iter().flatten());
        let check = |each: Admissible| match are_signed
            || each.signer().signed(&each.signed_digest(each.id), &each.signature())
        {
            true => Ok(Self(each)),
            false => Err((each.id, BadTransaction::BadSignature)),
        };
        all.into_iter().map(|each| each.and_then(check)).collect()
    }
}

impl Deref for Admissible {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.transaction
    }
}

impl Deref for SignedTransaction {
    type Target = Admissible;

    fn deref(&self) -> &Admissible {
        &self.0
    }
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
