//! Certify certificates that a member of a large pool has been sent, and has had no need to check yet.
//!
//! A block commits to all before it, so one check of the newest certificate shows that the earlier blocks are saved too.
//! Until then a deferred certificate changes nothing: the member acts exactly as if the message were still on its way.
//! Afterwards it is persisted with its header as unchecked, and is checked only if someone asks for that header.

use std::time::Duration;

use proofs::certificate::{Aggregate, VoteKind};
use proofs::pool::MemberId;
use proofs::{BlockId, Height, Round};

use crate::runtime::ms;

/// Certificates are deferred for this many rounds after the last that is known to be certified. With more, a member
/// could not tell who leads the rounds whose shreds are arriving.
pub const ROUNDS_MAX: u32 = 3;
/// Nor once the tip has stood still for this long, so that deferring never sets off a timeout.
pub const TIME_MAX: Duration = ms(1000);
/// Nor in an epoch's last so many blocks, when the next pool waits for the state.
pub const CLOSING_BLOCKS: u64 = 4;

#[derive(Default)]
pub struct Deferred {
    /// Whether no client, keeper or fold is waiting for this member's tip.
    pub is_allowed: bool,
    /// One for each round and collector at most, in the order in which they came.
    unchecked: Vec<(MemberId, Aggregate)>,
    /// The last round whose certificate was deferred.
    latest: Round,
}

impl Deferred {
    pub fn hold(&mut self, from: MemberId, votes: Aggregate) {
        let round = votes.statement.round;
        if !self.unchecked.iter().any(|(sender, held)| (*sender, held.statement.round) == (from, round)) {
            self.unchecked.push((from, votes));
            self.latest = self.latest.max(round);
        }
    }

    /// Takes out the newest certificate for a round after `certified`. Of several for one round, that is the first to come.
    pub fn take_newest(&mut self, certified: Round) -> Option<(MemberId, Aggregate)> {
        let rounds = self.unchecked.iter().map(|(_, votes)| votes.statement.round).enumerate();
        let (index, round) = rounds.rev().max_by_key(|(_, round)| *round)?;
        (round > certified).then(|| self.unchecked.remove(index))
    }

    /// What a member that is not known as a forger claims are the certify votes for `block`.
    pub fn votes_for(&self, block: BlockId, is_forger: impl Fn(&MemberId) -> bool) -> Option<Aggregate> {
        let mut claims = self.unchecked.iter().filter(|(from, _)| !is_forger(from)).map(|(_, votes)| *votes);
        claims.find(|votes| votes.statement.vote_kind == VoteKind::Certify(block))
    }

    /// Whether this member may have left `round` late on purpose.
    pub fn has_delayed(&self, round: Round) -> bool {
        self.latest >= round
    }

    /// Forgets the certificates of blocks up to `tip`, and those of rounds long before the last `certified` one.
    pub fn forget(&mut self, tip: Height, certified: Round) {
        self.unchecked.retain(|(_, Aggregate { statement, .. })| {
            statement.vote_kind.block().is_some_and(|block| block.height > tip)
                && certified.since(statement.round) <= 4 * ROUNDS_MAX
        });
    }
}
