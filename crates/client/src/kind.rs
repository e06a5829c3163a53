//! The one classification of errors. HTTP statuses and problems, a row's result, exit codes, the metrics, and the
//! exceptions of Python and TypeScript all follow from a [`Kind`].

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Why a request did not succeed. Unless it is `unknown`, the request has saved nothing and never will. Asking again later can
/// help only after `unknown`, `contended`, `unavailable` and `lied`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[schema(as = ProblemKind)]
pub enum Kind {
    /// Some or all of it may have been saved, or may yet be.
    Unknown,
    /// No door was free, or the trailer has too little room.
    Taken,
    /// The seats do not let this broker, or this key, do that.
    Denied,
    /// What it names is another broker's, or is not for this caller.
    Forbidden,
    /// The gateway knows no such token.
    Unauthenticated,
    /// The token may not make this request, though one of another scope may.
    OutOfScope,
    /// It cannot be read, or is over a limit.
    Malformed,
    /// Its body is longer than a gateway takes.
    TooLarge,
    /// A transaction's own body refused it.
    Declined,
    /// It names a time, a door or a value that is not allowed.
    Invalid,
    NotFound,
    /// Its request key was used for a different request.
    KeyReused,
    /// It names a height that the log lacks, or adds to what is no counter.
    Mismatch,
    /// It makes sense, but not together with what is stored.
    Refused,
    /// The edit would strand appointments.
    WouldStrand,
    /// What it read kept changing, or it did not reach the log in time.
    Contended,
    /// The federation is overloaded, stalled or out of reach.
    Unavailable,
    /// The only peers that answered lied.
    Lied,
    /// The log has forked, or the peers are of another federation.
    Diverged,
    /// This program is too old for the log.
    Outdated,
}

/// What an error means for a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    /// The broker lacks the right.
    Denied,
    /// The request is malformed, is over a limit, or does not fit what is stored.
    Invalid,
    /// It certainly wrote nothing.
    Failed,
    /// It might have written.
    Unknown,
}

impl Kind {
    /// Whether a request key can have stored a refusal of this kind. Any other is the trouble of one call.
    pub fn may_be_stored(self) -> bool {
        !matches!(
            self,
            Self::Unknown
                | Self::KeyReused
                | Self::Unavailable
                | Self::Lied
                | Self::Diverged
                | Self::Outdated
        )
    }

    pub fn ending(self) -> Ending {
        match self {
            Self::Unknown => Ending::Unknown,
            Self::Denied | Self::Forbidden | Self::Unauthenticated | Self::OutOfScope => Ending::Denied,
            Self::Taken
            | Self::Malformed
            | Self::TooLarge
            | Self::Declined
            | Self::Invalid
            | Self::NotFound
            | Self::KeyReused
            | Self::Mismatch
            | Self::Refused
            | Self::WouldStrand => Ending::Invalid,
            Self::Contended | Self::Unavailable | Self::Lied | Self::Diverged | Self::Outdated => {
                Ending::Failed
            }
        }
    }
}
