//! Checkpoints: closing roots that most brokers have cosigned, so that a newcomer can skip to them.
//!
//! A verifier accepts one only if brokers with over half of the stake in the table that it already trusts signed
//! it, with the keys that that table has. The checkpoint then vouches for the table of its own day. Each of those keys
//! is on one machine, so a few machines can sign one: before a client or a peer skips to it, others must second it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::registry::{Broker, Checkpoint, Cosigner, Drift, Registry, Table};
use crate::{
    BadProof, BlockId, BrokerId, CertifiedHeader, FederationId, Genesis, Hash, Header, Height, Leaf,
};

const HOPS_MAX: usize = 255;
/// Each new witness key costs a verifier a millisecond, so this bounds what a liar can waste.
const NEW_KEYS_MAX: usize = 4096;

/// A claim that checkpoints lead from a block that the verifier trusts to a later one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Route<B = Broker> {
    /// From genesis to the trusted block.
    drift: Drift<B>,
    hops: List<(Drift<B>, Checkpoint), HOPS_MAX>,
}

impl Registry {
    /// The way from the block at `from` to the newest checkpoint that can be reached, if there is any.
    pub fn route(&self, from: Height) -> Option<Route> {
        let checkpoints = self.checkpoints();
        let table_at = |height| checkpoints.table_at(height, self.broker_table());
        let all: Vec<_> =
            checkpoints.kept.iter().map(|(_, each)| each).filter(|each| each.block.height > from).collect();
        let (mut at, mut trusted, mut ahead, mut hops) = (from, table_at(from), &all[..], Vec::new());
        let drift = checkpoints.drift(Height(0), from, &trusted);
        while hops.len() < HOPS_MAX {
            // The newest may have too few signers yet. Beyond that, the jump is halved until it is short enough.
            let halves =
                std::iter::successors(ahead.len().checked_sub(1), |count| (*count > 1).then_some(count / 2));
            let found = [ahead.len()].into_iter().chain(halves).find_map(|count| {
                let (checkpoint, own) =
                    ahead[..count].last().map(|last| (*last, table_at(last.block.height)))?;
                checkpoint.convinces(&trusted, &own).then_some((count, checkpoint, own))
            });
            let Some((count, checkpoint, own)) = found else { break };
            hops.push((checkpoints.drift(at, checkpoint.block.height, &own), checkpoint.clone()));
            (at, trusted, ahead) = (checkpoint.block.height, own, &ahead[count..]);
        }
        (!hops.is_empty()).then(|| Route { drift, hops: List::first_of(hops) })
    }
}

fn drifted<B: Cosigner>(table: &Table<B>, drift: &Drift<B>, root: Hash) -> Result<Table<B>, BadProof> {
    let mut table = table.clone();
    for (BrokerId(id), broker) in drift {
        if *id == table.len() { _ = table.push(broker.clone()) } else { table.set(*id, Some(broker.clone())) }
    }
    BadProof::unless(table.root() == root, "those are not that block's brokers").map(|()| table)
}

impl Route {
    /// Accepts `leaf` as the route's end, for a verifier that trusts `from`.
    pub fn verify(&self, genesis: &Genesis, from: &Header, leaf: Leaf) -> Result<CertifiedHeader, BadProof> {
        self.follow(genesis.id(), genesis.registry().broker_table(), (from.height, from.brokers), leaf)
    }
}

impl<B: Cosigner> Route<B> {
    /// Where it leads.
    pub fn end(&self) -> Option<BlockId> {
        self.hops.last().map(|(_, checkpoint)| checkpoint.block)
    }

    /// The trusted block is given by its height and the root of its broker table.
    pub(crate) fn follow(
        &self,
        federation: FederationId,
        founders: &Table<B>,
        (from, brokers): (Height, Hash),
        leaf: Leaf,
    ) -> Result<CertifiedHeader, BadProof> {
        let mut trusted = drifted(founders, &self.drift, brokers)?;
        BadProof::unless(trusted.is_whole(), "some brokers are hidden, so their stake cannot be counted")?;
        let (mut at, mut new_keys) = (from, 0);
        for (drift, checkpoint) in &self.hops {
            BadProof::unless(checkpoint.block.height > at, "the landmarks are out of order")?;
            let own = drifted(&trusted, drift, checkpoint.brokers)?;
            BadProof::unless(
                checkpoint.convinces(&trusted, &own),
                "too little of the stake signed the landmark",
            )?;
            BadProof::unless(
                checkpoint.is_signed(federation, &own),
                "the brokers named did not sign the landmark",
            )?;
            // Until the checkpoint is believed its new keys are a stranger's, and could be made to cancel the others.
            for (BrokerId(id), broker) in drift {
                let is_known = trusted.get(*id).is_some_and(|old| old.witness() == broker.witness());
                if let Some(witness) = broker.witness().filter(|_| checkpoint.has(*id) && !is_known) {
                    new_keys += 1;
                    BadProof::unless(
                        new_keys <= NEW_KEYS_MAX && witness.is_possessed(),
                        "a witness key is not its broker's",
                    )?;
                }
            }
            (at, trusted) = (checkpoint.block.height, own);
        }
        CertifiedHeader::vouched(leaf, self.end().ok_or(BadProof("the route has no landmark"))?)
    }
}
