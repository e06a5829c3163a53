//! Transactions: what a broker read, what it wants written, and its signature.
//!
//! Every transaction is an offer. Its `common` part is joined to the first of its `choices` whose reads are
//! unchanged, and no other choice takes effect. A choice is not passed over for keys that were last deleted, since it
//! may be free: the offer then conflicts. With no choices, the common part stands alone.

mod batch;
mod encoded;
mod joined;
mod path;
mod short;
mod signature_batch;
mod signed;

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::batch::{BATCH_OFFER_BYTES_MAX, DecodedBatch, Signed};
pub use self::encoded::{BorrowedHolders, BorrowedPart, BorrowedWrite, Transaction};
pub use self::joined::JOINED_BATCHES_MAX;
pub use self::path::Path;
pub use self::signature_batch::{SIGNATURE_BATCH_MAX, Unsigned};
pub use self::signed::{Admissible, BadTransaction, Rejected, SignedTransaction};
use crate::claims::Claims;
use crate::codec::{List, invalid};
use crate::read::HolderProof;
use crate::registry::{Action, Sharing};
pub use crate::settings::WINDOW_BLOCKS;
use crate::{Folder, Hash, Height, Key, Value};

pub const BLOCK_TRANSACTIONS_MAX: usize = 32_768;
/// Work on a block is split among cores only as far as each gets this many transactions, or about a millisecond.
pub const CORE_TRANSACTIONS_MIN: usize = 512;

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
    pub basis: Basis,
}

/// What a write rests on, which decides whether it conflicts with other writes to its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Basis {
    /// The key was not read. A shared key counts as read all the same.
    Unread,
    /// The key was read, and must not have been written since.
    Read,
    /// The write is wanted whatever the key holds. A key in a held namespace counts as read all the same.
    Overwrite,
}

impl Basis {
    /// Whether the write conflicts with any other since its read height. A broker's own key has no `sharing`.
    pub fn counts_as_read(self, sharing: Option<Sharing>) -> bool {
        match sharing {
            None => self == Self::Read,
            Some(Sharing::Open) => self != Self::Overwrite,
            Some(Sharing::Held { .. }) => true,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Part {
    pub reads: List<Read, NAMES_MAX>,
    /// If a key is written twice, the later write stands.
    pub writes: List<Write, WRITES_MAX>,
}

#[derive(Clone, Debug)]
pub struct Offer {
    pub nonce: [u8; 16],
    pub read_height: Height,
    pub common: Part,
    pub choices: List<Part, CHOICES_MAX>,
    /// Who holds each key that this writes in a held namespace: one proof for each shard.
    pub holders: List<Holders, 255>,
    /// What it asks of the registry. An offer that has one names no keys.
    pub action: Option<Arc<Action>>,
    /// What it asks of resources, from protocol version 2 on. An offer that has any has no choices and no action.
    pub claims: Option<Arc<Claims>>,
}

/// The end of an offer: one byte with a bit for each of these, and then those that it has. Version 1 knew the first.
type Ending = (Option<Arc<Action>>, Option<Claims>);

fn take_ending(reader: &mut impl io::Read) -> io::Result<Ending> {
    let flags = Some(u8::deserialize_reader(reader)?).filter(|flags| *flags < 4);
    let flags = flags.ok_or_else(|| invalid("the offer is of a later protocol version"))?;
    let action = (flags & 1 != 0).then(|| Action::deserialize_reader(reader)).transpose()?;
    let claims = (flags & 2 != 0).then(|| Claims::deserialize_reader(reader)).transpose()?;
    Ok((action.map(Arc::new), claims))
}

impl BorshSerialize for Offer {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { nonce, read_height, common, choices, holders, action, claims } = self;
        let flags = u8::from(action.is_some()) | u8::from(claims.is_some()) << 1;
        (nonce, read_height, common, choices, holders, flags).serialize(writer)?;
        action.iter().try_for_each(|action| action.serialize(writer))?;
        claims.iter().try_for_each(|claims| claims.serialize(writer))
    }
}

impl BorshDeserialize for Offer {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (nonce, read_height, common, choices, holders) = BorshDeserialize::deserialize_reader(reader)?;
        let (action, claims) = take_ending(reader)?;
        Ok(Self { nonce, read_height, common, choices, holders, action, claims: claims.map(Arc::new) })
    }
}

/// Some keys of one shard, and the proof of who holds them.
pub type Holders = (List<Key, NAMES_MAX>, HolderProof);

impl Read {
    /// A transaction whose common part reads this key, which no one can write, asks for a turn at the keys that it loses.
    pub const TURN: &str = ".turn/wanted";

    pub fn as_str(&self) -> &str {
        match self {
            Self::Key(key) => key.as_str(),
            Self::Folder(folder) => folder.as_str(),
        }
    }
}

impl Offer {
    pub fn to_act(nonce: [u8; 16], read_height: Height, action: Action) -> Self {
        let (common, choices, holders) = Default::default();
        Self { nonce, read_height, common, choices, holders, action: Some(Arc::new(action)), claims: None }
    }

    pub fn to_claim(nonce: [u8; 16], read_height: Height, common: Part, claims: Claims) -> Self {
        let (choices, holders) = Default::default();
        Self { nonce, read_height, common, choices, holders, action: None, claims: Some(Arc::new(claims)) }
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
}

impl std::fmt::Display for TransactionId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}
