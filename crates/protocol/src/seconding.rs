//! Whether a verifier may skip to a checkpoint. Clients and peers share this rule.
//!
//! A few machines can sign a checkpoint, since each signs with all of its broker's stake. So it must also be
//! *seconded*: holders of a quorum of the seats in the verifier's own pool each show a tip that extends it. Those could
//! as well have certified any header, so a checkpoint sync is no easier to forge than a walk. Only a yes counts, and
//! liars gain nothing by making others slow or busy.
//! Where too few of them answer, [their votes](Pool::leap_to) in the checkpoint's epoch second it as well.
//! A verifier that gets neither walks, through the archive if it must, so to refuse a checkpoint sync costs only time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::pool::Pool;
use proofs::seats::QUORUM;
use proofs::{BlockId, CertifiedHeader, Contact, Epoch, PeerKey, Round};

use crate::wire::Advance;

/// How long those who are asked get to answer.
pub const PATIENCE: Duration = Duration::from_millis(1500);

/// How many epochs past a lost one a verifier looks for its own pool's votes, in turn.
pub const GAPS: [u32; 9] = [1, 2, 4, 8, 16, 32, 64, 128, 256];

/// The pool whose word counts with a verifier at `tip`. `pool` gives the pools that it has, of which only the tip's own
/// or the next will do: the members of an older one may have been retired. Without either it must first walk an epoch.
pub fn own_pool(tip: &CertifiedHeader, pool: impl Fn(Epoch) -> Option<Arc<Pool>>) -> Option<Arc<Pool>> {
    pool(tip.epoch.next()).or_else(|| pool(tip.epoch))
}

pub struct Seconding {
    checkpoint: BlockId,
    /// Each with the seats that its word counts for.
    awaited: BTreeMap<PeerKey, (Contact, usize)>,
    ayes: usize,
}

impl Seconding {
    /// For a verifier that is at `tip`, by its [`own_pool`].
    pub fn by_pool(
        checkpoint: BlockId,
        tip: &CertifiedHeader,
        pool: impl Fn(Epoch) -> Option<Arc<Pool>>,
    ) -> Self {
        let mut awaited = BTreeMap::new();
        if let Some(pool) = own_pool(tip, pool) {
            for (member, seats) in pool.committee(Round(1)).seats_by_member() {
                awaited.insert(pool.key(member), (pool.member(member).contact.clone(), seats.count()));
            }
        }
        Self { checkpoint, awaited, ayes: 0 }
    }

    /// The word of the operator's own peer is enough, if there is one.
    pub fn by_own_peer(checkpoint: BlockId, own: Option<&Contact>) -> Self {
        let awaited = own.map(|own| (own.key, (own.clone(), QUORUM))).into_iter().collect();
        Self { checkpoint, awaited, ayes: 0 }
    }

    /// Each is to be asked for its tip, as if by one who is at the checkpoint.
    pub fn awaited(&self) -> impl Iterator<Item = &Contact> {
        self.awaited.values().map(|(contact, _)| contact)
    }

    /// `from` has shown `tip`, or will show none. The votes on it are not looked at. What counts is who says that it
    /// is the tip.
    pub fn receive(&mut self, from: PeerKey, tip: Option<&Advance>) {
        if let Some((_, seats)) = self.awaited.remove(&from)
            && tip.is_some_and(|tip| self.is_extended_by(tip))
        {
            self.ayes += seats;
        }
    }

    fn is_extended_by(&self, Advance { header, consistency }: &Advance) -> bool {
        let (leaf, checkpoint) = (&header.leaf, self.checkpoint);
        let is_proved = || {
            consistency
                .as_ref()
                .is_some_and(|(_, proof)| proof.check(checkpoint.log(), leaf.id().log()).is_ok())
        };
        leaf.is_well_formed() && (leaf.id() == checkpoint || leaf.parent() == checkpoint || is_proved())
    }

    /// Whether there is no need to wait for the rest.
    pub fn is_settled(&self) -> bool {
        self.is_carried() || self.ayes + self.awaited.values().map(|(_, seats)| seats).sum::<usize>() < QUORUM
    }

    pub fn is_carried(&self) -> bool {
        self.ayes >= QUORUM
    }
}
