//! Shreds: a payload, erasure-coded so that most of the shreds, or a few of a small one's, rebuild it, under the leader's signature.
//!
//! Shreds are only transport. They are not the pieces that make a block durable, and every relay may be faulty.

use bytes::Bytes;
use proofs::committee::Committee;
use proofs::erasure::{Code, Fragments};
use proofs::log::Tree;
use proofs::pool::MemberId;
use proofs::seats::SEATS;
use proofs::{Epoch, Hash, Round, SecretKey};

use crate::ledger::PAYLOAD_BYTES_MAX;
use crate::wire::{PayloadId, Seal, Shred};

/// The most shreds that a payload can need, if there is to be a seat to relay each of its shreds.
const NEEDED_MAX: usize = 141;
/// A message costs about as much as this many bytes do, so smaller shreds would be mostly overhead.
const SHRED_BYTES: usize = 24 << 10;
/// Each shred has this many relays, who are used in turn if the earlier ones fail.
pub const WAVES: usize = 4;

/// A payload as its leader holds it, with all of its shreds.
pub struct Sealed {
    seal: Seal,
    bytes: Bytes,
    shreds: Vec<Bytes>,
    tree: Tree,
}

/// How a payload of `len` bytes is coded for `committee`. A payload that goes whole is its own only shred.
pub fn code(committee: &Committee, len: usize) -> Code {
    let whole_bytes_max = usize::from(committee.pool().federation().settings.whole_payloads_kib) << 10;
    if len * (committee.members().len() - 1) <= whole_bytes_max {
        return Code { needed: 1, count: 1 };
    }
    let needed = len.div_ceil(SHRED_BYTES).clamp(1, NEEDED_MAX);
    Code { needed, count: needed + spare(needed) }
}

/// With a tenth of the relays faulty, more than this many fail at most about once in 2,000 rounds. Each shred costs 200
/// messages, so a small payload is better sent three times over in a few shreds than cut into many.
const fn spare(needed: usize) -> usize {
    3 + needed * 2 / 5
}

const _: () = assert!(NEEDED_MAX + spare(NEEDED_MAX) <= SEATS);

/// The relay of shred `index` of `count`, in each wave.
pub fn relays(committee: &Committee, index: usize, count: usize) -> impl Iterator<Item = MemberId> + use<> {
    // The stride is odd, so that even 200 shreds get other relays in the next wave.
    committee.relays().skip(index).step_by(count | 1).take(WAVES)
}

impl Sealed {
    /// Codes and signs the payload of `committee`'s round.
    pub fn new(committee: &Committee, secret: &SecretKey, bytes: Vec<u8>) -> Self {
        assert!(bytes.len() <= PAYLOAD_BYTES_MAX, "a leader keeps within a payload's limits");
        let shreds = code(committee, bytes.len()).encode(bytes.clone(), |_| true);
        Self::signed(committee, secret, bytes, shreds)
    }

    /// The same, with the shreds passed through `alter` before they are signed. Only a liar alters any.
    pub(crate) fn coded(
        committee: &Committee,
        secret: &SecretKey,
        bytes: Vec<u8>,
        alter: impl FnOnce(&mut [Bytes]),
    ) -> Self {
        let Self { bytes, mut shreds, .. } = Self::new(committee, secret, bytes);
        alter(&mut shreds);
        let hashes = shreds.iter().map(|shred| Hash::of_bulk(shred)).collect();
        Self::signed(committee, secret, bytes.into(), Fragments { bytes: shreds, hashes })
    }

    fn signed(committee: &Committee, secret: &SecretKey, bytes: Vec<u8>, shreds: Fragments) -> Self {
        let (shreds, tree) = (shreds.bytes, Tree::new(shreds.hashes));
        let id = PayloadId { hash: Hash::of_bulk(&bytes), root: tree.root(), len: bytes.len() as u32 };
        let (pool, round) = (committee.pool(), committee.round());
        let seal =
            Seal { epoch: pool.epoch(), round, id, signature: secret.sign(&Seal::digest(pool, round, id)) };
        Self { seal, bytes: bytes.into(), shreds, tree }
    }

    pub fn epoch(&self) -> Epoch {
        self.seal.epoch
    }

    pub fn round(&self) -> Round {
        self.seal.round
    }

    pub fn id(&self) -> PayloadId {
        self.seal.id
    }

    /// The payload's encoding.
    pub fn bytes(&self) -> Bytes {
        self.bytes.clone()
    }

    /// How many shreds there are.
    pub fn count(&self) -> usize {
        self.shreds.len()
    }

    /// `index` must be below [`Self::count`].
    pub fn shred(&self, index: usize) -> Shred {
        let path = self.tree.prove(index).expect("that shred exists");
        Shred { seal: self.seal, index: index as u8, bytes: self.shreds[index].clone(), path }
    }
}
