//! Whether a restarted peer may vote on the word of its WAL, in a log that is stuck without it.
//!
//! The peer can show no round to be new then, so it needs a WAL that lacks none of its votes. The store holds the
//! WAL against a note that is kept outside the data, and the seat holds it against what others show.
//!
//! A WAL that is in any [`AbstainReason`] never resumes such a log, whoever answers: a liar can hide what it holds, and
//! an honest peer may have gone back too. Only an operator can vouch for it.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::certificate::Statement;
use proofs::{Epoch, Round};

/// Why a WAL may lack a vote that was sent. The worse comes later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub enum AbstainReason {
    /// The WAL agrees with the note, but the note is a copy too, so both may be old.
    Copied,
    /// The WAL is missing or damaged, or is known to lack a vote.
    Lost,
}

/// Whether a WAL in this `doubt` may resume a stuck log. The model check runs this too.
pub fn may_resume(doubt: Option<AbstainReason>) -> bool {
    doubt.is_none()
}

/// What a disk knew of its peer's votes when the peer started.
pub struct Remembered {
    /// The last round that it knew to be certified. Votes up to there may have been dropped on purpose.
    pub certified: (Epoch, Round),
    pub votes: BTreeSet<Statement>,
}

impl Remembered {
    /// Votes are synced before they are sent, so if the peer cast this one, its disk is old.
    pub fn lacks(&self, vote: &Statement) -> bool {
        (vote.epoch, vote.round) > self.certified && !self.votes.contains(vote)
    }
}
