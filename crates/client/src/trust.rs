//! The one log that a client believes in. A header joins it only with proof that it lies on that log.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::certificate::BlockId;
use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::{CertifiedHeader, Epoch, Genesis, Height, Leaf};

const HEADERS_MAX: usize = 256;
const POOLS_MAX: usize = 6;

pub struct Trust {
    /// Never empty. The last extends all the others.
    headers: BTreeMap<Height, CertifiedHeader>,
    pools: BTreeMap<Epoch, Arc<Pool>>,
    genesis: CertifiedHeader,
}

/// How a leaf stands to the log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tie {
    /// It is in the log, or extends all of it.
    Holds,
    /// It and this block cannot be in one log.
    Contradicts(BlockId),
    Unproved,
}

impl Trust {
    pub fn new(genesis: &Genesis, stored: Option<CertifiedHeader>) -> Self {
        let first = CertifiedHeader::genesis(genesis);
        let tip = stored.unwrap_or_else(|| first.clone());
        let pools = [(genesis.pool().epoch(), genesis.pool().clone())].into();
        Self { headers: [(tip.height, tip)].into(), pools, genesis: first }
    }

    pub fn tip(&self) -> &CertifiedHeader {
        self.headers.values().next_back().unwrap_or(&self.genesis)
    }

    pub fn header(&self, height: Height) -> Option<&CertifiedHeader> {
        self.headers.get(&height).or((height == Height(0)).then_some(&self.genesis))
    }

    pub fn pool(&self, epoch: Epoch) -> Option<&Arc<Pool>> {
        self.pools.get(&epoch)
    }

    /// The pool of `epoch`, or else the newest before it.
    pub fn pool_by(&self, epoch: Epoch) -> Option<&Arc<Pool>> {
        self.pools.range(..=epoch).next_back().map(|(_, pool)| pool)
    }

    pub fn keep_pool(&mut self, pool: Arc<Pool>) {
        if self.pools.len() == POOLS_MAX {
            self.pools.pop_first();
        }
        self.pools.insert(pool.epoch(), pool);
    }

    /// `proof` is between `leaf` and the log at the height that comes with it.
    pub fn tie(&self, leaf: &Leaf, proof: Option<&(Height, ConsistencyProof)>) -> Tie {
        let (id, tip) = (leaf.id(), self.tip().id());
        let settled =
            |holds, ours: &CertifiedHeader| if holds { Tie::Holds } else { Tie::Contradicts(ours.id()) };
        if let Some(same) = self.header(id.height) {
            return settled(same.id() == id, same);
        }
        if let Some(child) = self.header(id.height.next()) {
            return settled(child.leaf().parent() == id, child);
        }
        // To extend an earlier header proves nothing, since the log may have gone another way from there.
        match self.header(id.height.previous()) {
            Some(parent) if parent.id() != leaf.parent() => return Tie::Contradicts(parent.id()),
            Some(parent) if parent.id() == tip => return Tie::Holds,
            _ => {}
        }
        let proved = proof.and_then(|(height, proof)| Some((self.header(*height)?.id(), proof)));
        match proved {
            Some((ours, proof)) if ours.height > id.height && joins(proof, id, ours) => Tie::Holds,
            Some((ours, proof)) if ours == tip && joins(proof, id, ours) => Tie::Holds,
            _ => Tie::Unproved,
        }
    }

    /// Keeps `header` if its tie holds.
    pub fn adopt(&mut self, header: &CertifiedHeader, proof: Option<&(Height, ConsistencyProof)>) -> Tie {
        let tie = self.tie(header.leaf(), proof);
        if tie == Tie::Holds {
            self.headers.insert(header.height, header.clone());
            if self.headers.len() > HEADERS_MAX {
                self.headers.pop_first();
            }
        }
        tie
    }
}

/// Whether `proof` shows that the later of two blocks extends the earlier.
pub fn joins(proof: &ConsistencyProof, a: BlockId, b: BlockId) -> bool {
    proof.check(a.min(b).log(), a.max(b).log()).is_ok()
}
