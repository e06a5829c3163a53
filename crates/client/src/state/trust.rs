//! The one log that a client believes in. A header joins it only with proof that it lies on that log.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use proofs::log::ConsistencyProof;
use proofs::pool::Pool;
use proofs::{BlockId, CertifiedHeader, Epoch, Genesis, Height, Leaf};

const HEADERS_MAX: usize = 256;
const POOLS_MAX: usize = 16;
/// The pools of the newest epochs are never dropped to make room for one that a search of old blocks needs.
const NEWEST_POOLS: usize = 3;

pub struct Trust {
    /// Never empty. The last extends all the others.
    headers: BTreeMap<Height, CertifiedHeader>,
    pools: BTreeMap<Epoch, Arc<Pool>>,
    /// Their epochs, in the order that they were fetched.
    fetched: VecDeque<Epoch>,
    genesis: CertifiedHeader,
    /// It began with only genesis, and no answer rests on any header that it has passed since.
    is_new: AtomicBool,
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
        let is_new = stored.is_none().into();
        let tip = stored.unwrap_or_else(|| first.clone());
        let pools = [(genesis.pool().epoch(), genesis.pool().clone())].into();
        Self {
            headers: [(tip.height, tip)].into(),
            pools,
            fetched: [genesis.pool().epoch()].into(),
            genesis: first,
            is_new,
        }
    }

    pub fn tip(&self) -> &CertifiedHeader {
        self.headers.values().next_back().unwrap_or(&self.genesis)
    }

    pub fn header(&self, height: Height) -> Option<&CertifiedHeader> {
        self.headers.get(&height).or((height == self.genesis.height).then_some(&self.genesis))
    }

    pub fn pool(&self, epoch: Epoch) -> Option<&Arc<Pool>> {
        self.pools.get(&epoch)
    }

    /// The pool of `epoch`, or else the newest before it.
    pub fn pool_by(&self, epoch: Epoch) -> Option<&Arc<Pool>> {
        self.pools.range(..=epoch).next_back().map(|(_, pool)| pool)
    }

    pub fn keep_pool(&mut self, pool: Arc<Pool>) {
        self.fetched.retain(|epoch| *epoch != pool.epoch() && self.pools.contains_key(epoch));
        self.fetched.push_back(pool.epoch());
        self.pools.insert(pool.epoch(), pool);
        let is_old = |epoch: &Epoch| self.pools.range(epoch..).count() > NEWEST_POOLS;
        if let Some(stale) =
            self.fetched.iter().copied().find(is_old).filter(|_| self.pools.len() > POOLS_MAX)
        {
            self.pools.remove(&stale);
        }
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

    /// Starts the log at `header`, if it has nothing but genesis. That needs no tie, since all that is signed
    /// names the federation.
    pub fn begin_at(&mut self, header: &CertifiedHeader) -> bool {
        let is_new = self.tip().id() == self.genesis.id();
        self.headers.extend(is_new.then(|| (header.height, header.clone())));
        is_new
    }

    pub fn is_new(&self) -> bool {
        self.is_new.load(Relaxed)
    }

    /// An answer rests on the log as it is now, so every later header must be tied to it.
    pub fn rely(&self) {
        self.is_new.store(false, Relaxed);
    }

    /// Starts the log afresh at a later `header`, if nothing rests on it yet.
    pub fn begin_again_at(&mut self, header: &CertifiedHeader) -> bool {
        let may_begin = self.is_new() && header.height > self.tip().height;
        if may_begin {
            self.headers = [(header.height, header.clone())].into();
        }
        may_begin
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

#[cfg(test)]
mod tests {
    use proofs::{ClaimedHeader, Time};

    use super::*;

    /// The headers that follow `parent`. Ties do not look at votes, so these all carry the parent's.
    fn branch(parent: &CertifiedHeader, time: u64) -> Vec<CertifiedHeader> {
        let child = |parent: &CertifiedHeader| {
            let mut leaf = Leaf { header: parent.header().clone(), before: parent.leaf().after() };
            (leaf.header.height, leaf.header.time) = (parent.height.next(), Time(time));
            Some(CertifiedHeader::trust(ClaimedHeader { leaf, ..parent.sealed().clone() }))
        };
        std::iter::successors(Some(parent.clone()), child).take(12).collect()
    }

    fn proof(log: &[CertifiedHeader], ours: u64, theirs: u64) -> (Height, ConsistencyProof) {
        let find = |subtree: proofs::log::Subtree| log[subtree.end as usize - 1].leaf().subtree(subtree);
        (Height(ours), ConsistencyProof::prove(ours.min(theirs) + 1, ours.max(theirs) + 1, find).unwrap())
    }

    #[test]
    fn only_a_log_on_which_nothing_rests_begins_again() {
        let genesis = fixtures::found(&[(1, 1)], fixtures::settings());
        let [ours, theirs] = [1, 2].map(|time| branch(&CertifiedHeader::genesis(&genesis), time));
        assert!(!Trust::new(&genesis, Some(ours[2].clone())).begin_again_at(&theirs[5]));
        let mut trust = Trust::new(&genesis, None);
        assert_eq!(trust.adopt(&ours[1], None), Tie::Holds);
        assert!(trust.begin_again_at(&theirs[5]) && trust.header(Height(1)).is_none());
        assert!(!trust.begin_again_at(&ours[4]));
        trust.rely();
        assert!(!trust.begin_again_at(&ours[9]));
    }

    #[test]
    fn a_branch_off_an_earlier_header_never_joins_the_log() {
        let genesis = fixtures::found(&[(1, 1)], fixtures::settings());
        let ours = branch(&CertifiedHeader::genesis(&genesis), 1);
        let theirs = [&ours[..2], &branch(&ours[2], 2)].concat();
        let mut trust = Trust::new(&genesis, None);
        assert_eq!(trust.adopt(&ours[2], None), Tie::Unproved);
        assert_eq!(trust.adopt(&ours[2], Some(&proof(&ours, 0, 2))), Tie::Holds);
        assert_eq!(trust.adopt(&ours[7], Some(&proof(&ours, 2, 7))), Tie::Holds);
        for height in 3..12 {
            for from in [2, 7] {
                let tie = trust.adopt(&theirs[height as usize], Some(&proof(&theirs, from, height)));
                let expected =
                    if (6..=8).contains(&height) { Tie::Contradicts(ours[7].id()) } else { Tie::Unproved };
                assert_eq!(tie, expected, "{height} from {from}");
            }
        }
        assert_eq!(trust.adopt(&ours[4], Some(&proof(&ours, 7, 4))), Tie::Holds);
        assert_eq!(trust.tip().id(), ours[7].id());
    }
}
