//! The proof that one key was enrolled at one height, which a reader shows to peers that hold no registry.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Registry, Rows, Topic};
use crate::codec::within;
use crate::{BrokerId, Hash, Header, Height, PeerKey};

/// An entry that keeps and archives every shard takes under half of this.
const BYTES_MAX: usize = 256 << 10;

/// One peer's row, and the path from it to the registry's root. Every peer has the recent headers, so none is included.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct EnrolmentProof {
    pub height: Height,
    #[borsh(deserialize_with = "within::<_, _, BYTES_MAX>")]
    rows: Rows,
}

/// What a proof comes to once it is hashed. It is small, so it can wait for its header.
#[derive(Clone, Copy, Debug)]
pub struct EnrolmentClaim {
    height: Height,
    registry: Hash,
    key: PeerKey,
    broker: BrokerId,
}

impl Registry {
    /// `height` is that of the header that commits to this registry.
    pub fn prove_enrolment(&self, key: &PeerKey, height: Height) -> Option<EnrolmentProof> {
        self.find(key)?;
        let rows = self.registry_proof(Topic::Peer(*key)).0;
        Some(EnrolmentProof::of(rows, height))
    }
}

impl super::RegistryProof {
    /// A registry proof of [`Topic::Peer`], unchecked, as a proof.
    pub fn into_enrolment_proof(self, height: Height) -> EnrolmentProof {
        EnrolmentProof::of(self.0, height)
    }
}

impl EnrolmentProof {
    /// Hides all but the first peer's row, so that whoever made `rows` cannot pad a proof that others pass on.
    fn of(mut rows: Rows, height: Height) -> Self {
        let first = rows.peers.iter().next().map(|(number, _)| number);
        (rows.peers, rows.checkpoints) = (rows.peers.showing(first), rows.checkpoints.hidden());
        (rows.brokers, rows.accounts) = (rows.brokers.showing([]), rows.accounts.showing([]));
        (rows.keepers, rows.vaults) = (rows.keepers.showing([]), rows.vaults.showing([]));
        rows.governance.readiness = rows.governance.readiness.showing([]);
        rows.governance.proposals = rows.governance.proposals.showing([]);
        Self { height, rows }
    }

    pub fn claim(&self) -> Option<EnrolmentClaim> {
        let peer = &self.rows.peers.iter().next()?.1.peer;
        Some(EnrolmentClaim {
            height: self.height,
            registry: self.rows.root(),
            key: peer.key,
            broker: peer.broker,
        })
    }
}

impl EnrolmentClaim {
    /// How long a proof is honoured. So a revoked key is answered for no more than 128 blocks, even by a peer that is 32
    /// behind. Only a block can revoke a key, so no proof expires while the log is stalled.
    pub const LIFE_BLOCKS: u64 = 96;
    /// How far past the height at which a reader was admitted its answer may be, if those 128 blocks are to hold.
    pub const LAG_BLOCKS_MAX: u64 = 128 - Self::LIFE_BLOCKS;
    /// The age at which a proof's holder fetches the next.
    pub const RENEWAL_BLOCKS: u64 = 48;

    pub fn height(&self) -> Height {
        self.height
    }

    /// The broker that had `key` enrolled at `header`, if this claim shows one.
    pub fn check(&self, key: &PeerKey, header: &Header) -> Option<BrokerId> {
        ((self.key, self.height, self.registry) == (*key, header.height, header.registry))
            .then_some(self.broker)
    }
}
