//! The read index: a quorum's word that its round has not ended, which proves a header fresh with no new block.
//!
//! This is Raft's ReadIndex, for seats that change in every round. A seat of round `q` signs a root of nonces only while it
//! has cast no vote in `q`. No round ends without a quorum's votes, and two quorums of a round share an honest seat. So when
//! the nonces were drawn, nothing had been certified in `q` or later. Every block that was certified by then is therefore the
//! block that was first proposed in round `q - 1`, or an ancestor of that block.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::certificate::{Signed, verify_quorums};
use crate::pool::Pool;
use crate::seats::Seats;
use crate::{BadProof, ClaimedHeader, Epoch, FederationId, Hash, Header, Round, Rule, Time};

/// What a seat signs: that it has seen `root`, at about `date`, and has not voted in `round`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unvoted {
    pub epoch: Epoch,
    pub round: Round,
    pub date: Time,
    pub root: Hash,
}

/// A claim that `seats` signed `statement`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadIndex {
    pub statement: Unvoted,
    pub seats: Seats,
    pub signature: BlsSignature,
}

impl Unvoted {
    /// An older header proves nothing, so that a log which has stalled gives no proof.
    pub const HEADER_AGE_MAX: Duration = Duration::from_secs(2);

    pub fn digest(&self, federation: FederationId) -> Hash {
        Hash::of("read index", &(federation, self))
    }

    /// Whether the statement's round is the one after that in which `header`'s block was first proposed. The round that
    /// certified the block will not do, since an old block can be shown with a new descendant's certificate.
    pub fn follows(&self, header: &Header) -> bool {
        (header.epoch, header.round.next()) == (self.epoch, self.round)
    }
}

impl ReadIndex {
    /// Accepts the index as proof that no block after `header`'s was certified before its root was made.
    pub(crate) fn check(&self, header: &Header, pool: &Arc<Pool>) -> Result<(), BadProof> {
        let Unvoted { date, epoch, .. } = self.statement;
        BadProof::unless(pool.protocol().has(Rule::ReadIndex), "that epoch has no read index")?;
        BadProof::unless(self.statement.follows(header), "the index is not of the round after that block's")?;
        // The seats of rounds that an epoch never reached can sign for ever.
        let is_closing = header.height == pool.federation().settings.closing(epoch);
        BadProof::unless(!is_closing, "no index follows an epoch's last block")?;
        // The block may be dated later than the index, since one fast clock moves the log's time ahead.
        let is_recent = date.since(header.proposed_at()) <= Unvoted::HEADER_AGE_MAX;
        BadProof::unless(is_recent, "the index is dated long after its block")?;
        verify_quorums([self.signed(pool)], pool)
    }

    /// Whether a quorum of its round has signed it.
    pub fn is_signed(&self, pool: &Arc<Pool>) -> bool {
        verify_quorums([self.signed(pool)], pool).is_ok()
    }

    /// Checks the signatures of the index and of `header` together, for two-thirds of what both cost apart. If all are true,
    /// `pool` remembers that, and the checks that follow need no pairing. Otherwise those checks say which is false.
    pub fn check_ahead(&self, header: &ClaimedHeader, pool: &Arc<Pool>) {
        let votes = std::iter::once(&header.votes).chain(header.descendant.iter().map(|later| &later.votes));
        _ = verify_quorums(votes.map(|each| each.signed(pool)).chain([self.signed(pool)]), pool);
    }

    fn signed(&self, pool: &Pool) -> Signed {
        let Self { statement, seats, signature } = *self;
        Signed {
            round: (statement.epoch, statement.round),
            seats,
            signature,
            digest: statement.digest(pool.federation().id),
        }
    }
}
