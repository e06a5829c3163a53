//! The proof that a closed log has named one federation as its successor.
//!
//! Two federations that are restored from one export would each confirm the same slots. A closed log still decides
//! blocks, so it can choose between them: the first resolution that names a successor stands for good. A restore's
//! genesis says which log must name it, so this proof takes nothing else to check.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::{self, List};
use crate::provenance::{Provenance, Vouched, Witnesses};
use crate::registry::{RegistryProof, Topic};
use crate::version::NAMING;
use crate::{BadProof, BrokerId, FederationId, Genesis};

const FRONT_BYTES_MAX: usize = 1 << 28;

/// A claim about what a log's registry says of its successor.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Naming {
    /// The front of the closed log's genesis file.
    front: List<u8, FRONT_BYTES_MAX>,
    provenance: Provenance,
    registry: RegistryProof,
}

impl Naming {
    /// Every topic shows the successor, and this one shows little else.
    pub const TOPIC: Topic = Topic::Account(BrokerId(0));

    /// `registry` is on [`Self::TOPIC`], and of the block that `provenance` shows.
    pub fn new(closed: &Genesis, provenance: Provenance, registry: RegistryProof) -> Self {
        Self { front: List::first_of(closed.to_front()), provenance, registry }
    }

    pub fn to_file(&self) -> Vec<u8> {
        codec::encode(&(NAMING, self))
    }

    /// The successor that the log of federation `closed` has named, and the block that says so.
    pub fn verify(
        file: &[u8],
        closed: FederationId,
        witnesses: Witnesses,
    ) -> Result<(FederationId, Vouched), BadProof> {
        const DAMAGED: BadProof = BadProof("it is damaged, or is no proof of a successor");
        let claim = file.strip_prefix(NAMING).and_then(|rest| codec::decode(rest).ok());
        let Self { front, provenance, registry } = claim.ok_or(DAMAGED)?;
        let genesis = Genesis::from_front(&mut &front[..]).map_err(|_| DAMAGED)?;
        BadProof::unless(genesis.id() == closed, "it is from another federation's log")?;
        let block = provenance.verify(&genesis, witnesses)?;
        let named = registry.check(&block.header, Self::TOPIC)?.successor();
        Ok((named.ok_or(BadProof("that log had named no successor"))?, block))
    }
}
