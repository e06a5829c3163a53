//! Transactions: what a broker read, what it wants written, and its signature.
//!
//! Every transaction is an offer. Its `common` part is joined to the first of its `choices` whose reads are
//! unchanged, and no other choice takes effect. With no choices, the common part stands alone.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{List, encoded_len};
use crate::identity::{Signature, all_signed};
use crate::read::ReadProof;
use crate::registry::{Action, Deed};
use crate::{FederationId, Folder, Hash, Height, Key, PeerKey, SecretKey, Value};

/// A transaction commits only if it read at most this many blocks behind its block's parent.
pub const WINDOW_BLOCKS: u64 = 64;

pub const CHOICES_MAX: usize = 32;
pub const WRITES_MAX: usize = 1024;
pub const NAMES_MAX: usize = 4096;
pub const TRANSACTION_BYTES_MAX: usize = 768 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct TransactionId(pub Hash);

/// Something that must not have been written since the read height.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Read {
    Key(Key),
    /// Any write directly in the folder conflicts, so a listing has no phantoms.
    Folder(Folder),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Write {
    pub key: Key,
    /// `None` deletes the key.
    pub value: Option<Value>,
    /// Whether the key was read too. A shared key always counts as read.
    pub was_read: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub reads: List<Read, NAMES_MAX>,
    /// If a key is written twice, the later write stands.
    pub writes: List<Write, WRITES_MAX>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    pub nonce: [u8; 16],
    pub read_height: Height,
    pub common: Part,
    pub choices: List<Part, CHOICES_MAX>,
    /// Who held, at the read height, each key that this writes in a held namespace: one proof for each shard.
    pub holders: List<(List<Key, NAMES_MAX>, ReadProof), 255>,
    /// What it asks of the registry. An offer that has one names no keys.
    pub action: Option<Arc<Action>>,
}

/// A claim that `signer` signed `offer`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    /// The start of the federation's id, so that a stray transaction gets a clear error. The id covers all of it.
    pub federation: [u8; 4],
    pub signer: PeerKey,
    pub offer: Offer,
    pub signature: Signature,
}

/// A transaction of this federation that is within the limits and well signed.
#[derive(Clone, Debug)]
pub struct SignedTransaction {
    id: TransactionId,
    len: u32,
    transaction: Arc<Transaction>,
}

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
}

impl Read {
    pub fn as_str(&self) -> &str {
        match self {
            Self::Key(key) => key.as_str(),
            Self::Folder(folder) => folder.as_str(),
        }
    }
}

impl Part {
    pub fn name_count(&self) -> usize {
        self.reads.len() + self.writes.len()
    }
}

impl Offer {
    pub fn to_act(nonce: [u8; 16], read_height: Height, action: Action) -> Self {
        let (common, choices, holders) = Default::default();
        Self { nonce, read_height, common, choices, holders, action: Some(Arc::new(action)) }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Part> {
        std::iter::once(&self.common).chain(&self.choices)
    }

    /// What is written if `choice` commits.
    pub fn writes(&self, choice: u8) -> impl Iterator<Item = &Write> + Clone {
        let chosen = self.choices.get(usize::from(choice)).into_iter().flat_map(|part| &part.writes);
        self.common.writes.iter().chain(chosen)
    }

    /// Every key and folder in the offer, part by part, reads before writes. Outcomes point into this list.
    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.parts().flat_map(|part| {
            part.reads.iter().map(Read::as_str).chain(part.writes.iter().map(|write| write.key.as_str()))
        })
    }

    pub fn name_count(&self) -> usize {
        self.parts().map(Part::name_count).sum()
    }

    /// The most writes that any one choice makes.
    pub fn writes_max(&self) -> usize {
        self.common.writes.len() + self.choices.iter().map(|choice| choice.writes.len()).max().unwrap_or(0)
    }

    fn id(&self, federation: FederationId, signer: &PeerKey) -> TransactionId {
        TransactionId(Hash::of("transaction", &(federation, signer, self)))
    }

    pub fn sign(
        self,
        federation: FederationId,
        secret: &SecretKey,
    ) -> Result<SignedTransaction, BadTransaction> {
        let signer = secret.peer_key();
        let id = self.id(federation, &signer);
        let signature = secret.sign(&id.0);
        Arc::new(Transaction { federation: tag(federation), signer, offer: self, signature }).limited(id)
    }
}

fn tag(federation: FederationId) -> [u8; 4] {
    std::array::from_fn(|i| federation.0.0[i])
}

impl Transaction {
    pub fn id(&self, federation: FederationId) -> TransactionId {
        self.offer.id(federation, &self.signer)
    }

    pub fn deed(&self) -> Option<Deed> {
        Some(Deed {
            signer: self.signer,
            read_height: self.offer.read_height,
            action: self.offer.action.clone()?,
        })
    }

    fn limited(self: Arc<Self>, id: TransactionId) -> Result<SignedTransaction, BadTransaction> {
        // Every seat checks the holders while a round waits, and only names are weighed for that.
        let shown: usize = self.offer.holders.iter().map(|(keys, _)| keys.len()).sum();
        if !(shown..=NAMES_MAX).contains(&self.offer.name_count()) || self.offer.writes_max() > WRITES_MAX {
            return Err(BadTransaction::TooManyKeys);
        }
        match encoded_len(&self) {
            len @ ..=TRANSACTION_BYTES_MAX => {
                Ok(SignedTransaction { id, len: len as u32, transaction: self })
            }
            _ => Err(BadTransaction::TooLarge),
        }
    }

    /// Checks everything but the signature.
    fn unchecked(self: Arc<Self>, federation: FederationId) -> Result<SignedTransaction, Rejected> {
        let id = self.id(federation);
        if self.federation != tag(federation) {
            return Err((id, BadTransaction::OtherFederation));
        }
        let limited = self.limited(id).map_err(|why| (id, why))?;
        let is_bad = |action: &Arc<Action>| limited.offer.name_count() > 0 || !action.is_sound(federation);
        if limited.offer.action.as_ref().is_some_and(is_bad) {
            Err((id, BadTransaction::BadAction))
        } else {
            Ok(limited)
        }
    }
}

pub type Rejected = (TransactionId, BadTransaction);

impl SignedTransaction {
    /// Accepts all of `transactions`, or none.
    pub fn verify_all(federation: FederationId, transactions: Vec<Arc<Transaction>>) -> Option<Vec<Self>> {
        let limited = transactions.into_iter().map(|transaction| transaction.unchecked(federation).ok());
        limited.collect::<Option<Vec<_>>>().filter(|all| Self::all_signed(all.iter()))
    }

    /// Accepts or rejects each of `transactions`.
    pub fn sift(
        federation: FederationId,
        transactions: Vec<Arc<Transaction>>,
    ) -> Vec<Result<Self, Rejected>> {
        let limited: Vec<_> = transactions.into_iter().map(|each| each.unchecked(federation)).collect();
        if Self::all_signed(limited.iter().flatten()) {
            return limited;
        }
        let check = |each: Self| match each.signer.signed(&each.id.0, &each.signature) {
            true => Ok(each),
            false => Err((each.id, BadTransaction::BadSignature)),
        };
        limited.into_iter().map(|each| each.and_then(check)).collect()
    }

    fn all_signed<'a>(all: impl Iterator<Item = &'a Self>) -> bool {
        all_signed(&all.map(|each| (each.signer, each.id.0, each.signature)).collect::<Vec<_>>())
    }

    pub fn id(&self) -> TransactionId {
        self.id
    }

    pub fn encoded_len(&self) -> usize {
        self.len as usize
    }

    pub fn transaction(&self) -> &Arc<Transaction> {
        &self.transaction
    }
}

impl Deref for SignedTransaction {
    type Target = Transaction;

    fn deref(&self) -> &Transaction {
        &self.transaction
    }
}

impl std::fmt::Display for TransactionId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
