//! One erasure-coded part of a payload, under its leader's signature.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use proofs::bls::BlsSignature;
use proofs::codec::within;
use proofs::erasure::Code;
use proofs::identity::Signature;
use proofs::log::InclusionProof;
use proofs::pool::{MemberId, Pool};
use proofs::transaction::JOINED_BATCHES_MAX;
use proofs::{Epoch, Hash, Round, Time};

use crate::ledger::PAYLOAD_BYTES_MAX;

/// Names a payload, and the shreds that it was coded into.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PayloadId {
    /// A leader can code badly, so that different shreds rebuild different bytes. At most one result has this hash.
    pub hash: Hash,
    /// The Merkle root of the shreds.
    pub root: Hash,
    pub len: u32,
}

/// A payload has at most this many instalments before its last part.
pub const INSTALMENTS_MAX: usize = JOINED_BATCHES_MAX - 1;

/// Which part of a round's payload something is of. Each part is coded and spread by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Portion {
    /// Sent while the payload was still filling. They count from 0.
    Instalment(u8),
    /// What was left when the payload was sealed, which is often all of it. This is what a proposal names.
    Last,
}

/// What a leader expects to propose with a payload, so that seats can decide the block ahead of time. It binds no one.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Forecast {
    /// The payload is sealed, so no signer can use this to win a place in the block's order.
    pub lot: BlsSignature,
    /// The block's date, unless its parent's makes that too early.
    pub earliest: Time,
}

/// A claim that a round's leader sealed a payload.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Seal {
    pub(crate) epoch: Epoch,
    pub(crate) round: Round,
    pub(crate) id: PayloadId,
    pub(crate) forecast: Option<Forecast>,
    pub(crate) signature: Signature,
}

/// A claim that these bytes are one shred of a sealed payload.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shred {
    pub(crate) seal: Box<Seal>,
    pub(crate) index: u8,
    /// Whether each group of seats has its own relays. Only a relay looks at this, and has it from the leader's own link.
    pub(crate) is_grouped: bool,
    #[borsh(deserialize_with = "within::<_, _, { 8 + PAYLOAD_BYTES_MAX }>")]
    pub(crate) bytes: Bytes,
    pub(crate) path: InclusionProof,
}

impl Seal {
    /// What the leader signs.
    pub(crate) fn digest(
        pool: &Pool,
        (round, portion): (Round, Portion),
        id: PayloadId,
        forecast: Option<Forecast>,
    ) -> Hash {
        let place = (pool.federation().id, pool.epoch(), round);
        match portion {
            Portion::Instalment(number) => Hash::of("instalment", &(place, number, id)),
            Portion::Last => Hash::of("payload", &(place, id, forecast)),
        }
    }
}

impl Shred {
    pub fn epoch(&self) -> Epoch {
        self.seal.epoch
    }

    pub fn round(&self) -> Round {
        self.seal.round
    }

    /// The payload that it claims to be of.
    pub fn id(&self) -> PayloadId {
        self.seal.id
    }

    pub(crate) fn is_sealed_by(&self, pool: &Pool, leader: MemberId, portion: Portion) -> bool {
        pool.key(leader).signed(
            &Seal::digest(pool, (self.round(), portion), self.id(), self.seal.forecast),
            &self.seal.signature,
        )
    }

    /// Whether it is under its own id's root, given how that payload is coded.
    pub(crate) fn is_proved(&self, code: Code) -> bool {
        let (id, leaf) = (self.id(), || Hash::of_bulk(&self.bytes));
        self.bytes.len() == code.fragment_len(id.len as usize)
            && self.path.check(leaf(), self.index.into(), code.count as u64, id.root).is_ok()
    }
}
