//! Skipping epochs on the strength of later votes by a pool that the verifier already trusts.
//!
//! An honest voter votes in an epoch only for blocks that extend the certified end of the epoch before. So if holders
//! of a quorum of a trusted pool's seats voted for such a block, that end is saved. They could as well have certified
//! any header, so a leap is no easier to forge than a walk. Their votes outlast them: none of them need still run.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::certificate::Aggregate;
use crate::pool::{MemberId, Pool};
use crate::seats::QUORUM;
use crate::{BadProof, CertifiedHeader, ClaimedHeader, Leaf, Round};

impl Pool {
    /// Accepts `opening`, the block that a `later` pool's epoch starts from, if this pool's quorum voted for one of
    /// that epoch's first few `headers`. Only this pool need be trusted.
    pub fn leap_to(
        self: &Arc<Self>,
        opening: Leaf,
        later: &Arc<Self>,
        headers: impl IntoIterator<Item = ClaimedHeader>,
    ) -> Result<CertifiedHeader, BadProof> {
        let is_its_opening = opening.is_well_formed()
            && opening.header.next_pool == Some(later.digest())
            && opening.header.height == self.federation().settings.closing(later.epoch().previous());
        BadProof::unless(is_its_opening && later.epoch() > self.epoch(), "that block opens no later epoch")?;
        let (id, mut parent) = (opening.id(), opening.id());
        let is_next = |ClaimedHeader { leaf, .. }: &ClaimedHeader| {
            leaf.is_well_formed() && std::mem::replace(&mut parent, leaf.id()) == leaf.parent()
        };
        let is_ours = self.quorum_test();
        let voted = headers.into_iter().take_while(is_next).find(|header| is_ours(later, &header.votes));
        voted.ok_or(BadProof("too few seats of the last known pool voted in that epoch"))?.verify(later)?;
        CertifiedHeader::vouched(opening, id)
    }

    /// Tells whether the signers that a later pool's votes name hold a quorum of this pool's seats. All of them must be
    /// members here, since a roster has no proofs of possession, and a stranger's key could be made to cancel the others.
    fn quorum_test(self: &Arc<Self>) -> impl Fn(&Arc<Self>, &Aggregate) -> bool {
        let known = BTreeSet::from_iter(self.members().map(|(id, _)| self.voting_bytes(id)));
        let committee = self.committee(Round(1));
        move |later, votes| {
            let signers = later.committee(votes.statement.round).holders_of(votes.seats.iter());
            let signers = BTreeSet::from_iter(signers.into_iter().map(|id| later.voting_bytes(id)));
            let seats = committee.holders().iter().filter(|id| signers.contains(self.voting_bytes(**id)));
            signers.iter().all(|key| known.contains(*key)) && seats.count() >= QUORUM
        }
    }

    fn voting_bytes(&self, member: MemberId) -> &[u8; 96] {
        self.member(member).voting.bytes()
    }
}
