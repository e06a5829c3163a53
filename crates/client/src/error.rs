//! What went wrong, in words that say whether anything was saved and what to do next.

use std::path::PathBuf;
use std::time::Duration;

use links::Fault;
use proofs::registry::Refusal;
use proofs::transaction::{BadTransaction, WINDOW_BLOCKS};
use proofs::{BadKey, BadProof, BlockId, Height, Key};
use protocol::wire::Cannot;

use crate::{Ending, Kind, Ticket};

/// Unless its [`Self::ending`] is unknown, the request has written nothing and never will.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Only a request that has no key and is one transaction ends so, since a ticket speaks of one transaction.
    #[error("Not confirmed yet: this may still be saved. Look up ticket {ticket} before you book elsewhere.")]
    Undecided { ticket: Ticket },
    /// This call could not learn how a request ends that has a key, or that takes several transactions. Either is safe to repeat.
    #[error(
        "Not confirmed: {why}. This request may have been saved, or may yet be: send it again, with the same request \
         key if it has one, before you book elsewhere. If this keeps happening, send it through another of your broker's peers."
    )]
    Unsettled { why: String },

    #[error("Not saved: {name} changed at height {changed_at}, after it was read. Read it and try again.")]
    Conflict { name: String, changed_at: Height },
    #[error(
        "Not saved: it read at height {read_height}, and did not reach the log within {WINDOW_BLOCKS} blocks of \
         that. Read again and try again."
    )]
    TooOld { read_height: Height },
    #[error(
        "Nothing changed: the log has not reached height {read_height}. Name the height that a read returned."
    )]
    TooNew { read_height: Height },
    #[error(
        "Nothing changed: height {height} may be of another log, since this one began with a recovery or a restore, or is \
         another federation's. Read afresh, and go on from the place of that read, rather than from its height."
    )]
    LostPlace { height: Height },
    #[error(
        "Nothing changed: a recovery lost block {height}, and no peer that answers has brought it back, so the changes in it \
         cannot be told. Read afresh, and go on from the place of that read. For a webhook, add it again and then list the \
         appointments."
    )]
    LostBlock { height: Height },
    #[error("Nothing changed: the federation is overloaded. Try again in {:.1} s.", retry_after.as_secs_f32())]
    Overloaded { retry_after: Duration },
    #[error(
        "Nothing changed: after the upgrade, your broker must once search for the trailer runs of protocol version 1, \
         and has searched {searched} of {shards} shards. The search goes on while this program runs. Try again shortly."
    )]
    Searching { searched: usize, shards: usize },
    /// It is never stored as a request key's answer.
    #[error(
        "Not saved: your broker, or this signing key, has spent its budget of space. Try again in {} s.",
        retry_after.as_secs()
    )]
    Overdrawn { retry_after: Duration },

    #[error("Not saved: this signing key may not write. Ask your broker to enrol it.")]
    SignerDenied,
    /// It is definite under a request key too, and is never stored as that key's answer.
    #[error(
        "Not saved: this federation's log is closed, and takes no more writes. Send the request, with any request key \
         that it has, to the federation that is restored from it."
    )]
    Closed,
    #[error(
        "Nothing changed: this signing key may not write or read, since it is revoked or was never enrolled. Ask \
         your broker to enrol it."
    )]
    NotEnrolled,
    #[error("Not saved: your broker may not write {key}. Use its own namespace, or a shared one.")]
    KeyDenied { key: String },
    #[error("Not saved: another broker holds {key}. Ask that broker, or the steward, to release it.")]
    Held { key: String },
    #[error("Nothing changed: {0}.")]
    Refused(Refusal),
    #[error("Not saved: {0}.")]
    ClaimDenied(proofs::claims::Refusal),

    #[error("Nothing changed: {0}.")]
    BadKey(#[from] BadKey),
    #[error("Not saved: {0}.")]
    BadTransaction(#[from] BadTransaction),
    #[error("Nothing changed: {0}.")]
    BadRequest(&'static str),
    /// A body's own refusal. Under a request key these words are stored, where other brokers can read them.
    #[error("{0}")]
    Declined(String),
    #[error("Not saved: {key} does not hold a whole number that this can be added to. Check the key.")]
    NotACounter { key: Key },
    #[error("Nothing changed: request key {key:?} was used for a different request, {first}.")]
    KeyReused { key: String, first: FirstUse },

    #[error("Nothing changed: no peer gave an answer. Of {peer}: {trouble}. Try again shortly.")]
    Unanswered { peer: String, trouble: Trouble },
    #[error(
        "Nothing changed: no peer holds what was asked for, of those that answered. Ask again at a later height."
    )]
    NotHeld,
    #[error(
        "Nothing changed: block {height} could not be fetched, since some peers that may hold it did not answer in \
         time. Try again."
    )]
    Unfetched { height: Height },
    #[error(
        "Nothing changed: the peers that answered may be stale, at height {height}. Check your connection, and \
         whether the log has stopped. A read that names a height that they have is still answered."
    )]
    Stale { height: Height },
    #[error(
        "Nothing changed: {peer} is of another federation. Check which genesis file you are using. If the \
         federation has been recovered, you must accept its new one."
    )]
    OtherFederation { peer: String },
    #[error("Nothing changed: {peer} lied ({why}), and no honest peer answered. Report it, and try again.")]
    Lied { peer: String, why: BadProof },
    #[error(
        "Stop booking: root {} at height {} and root {} at height {} are both certified, and they conflict. \
         A third of the seats have lied. Tell every broker.",
        ours.root, ours.height, theirs.root, theirs.height
    )]
    Fork { ours: BlockId, theirs: BlockId },
    #[error("Nothing changed: {0}.")]
    Outdated(proofs::version::Outdated),
    #[error("Nothing changed: this client cannot keep its certified height in {}: {why}.", path.display())]
    HeaderFile { path: PathBuf, why: String },
}

/// What became of the request that first used a request key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FirstUse {
    #[error(
        "which was saved at height {0}. If that is the request you mean, do not send it under a new key. Only a new \
         request needs its own"
    )]
    Saved(Height),
    #[error("which saved nothing. Give each request its own key")]
    NotSaved,
    #[error("which may have been saved. Look at what it would have written before you use a new key")]
    Unknown,
}

/// Why one peer was of no help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("{0}")]
    Link(Fault),
    #[error("it said nothing")]
    Silent,
    #[error("{0}")]
    Cannot(Cannot),
    #[error("{0}")]
    Lied(#[from] BadProof),
}

impl Error {
    /// No arm is a wildcard, so that a new variant cannot claim by default that nothing was written.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Undecided { .. } | Self::Unsettled { .. } => Kind::Unknown,
            Self::SignerDenied
            | Self::Closed
            | Self::NotEnrolled
            | Self::KeyDenied { .. }
            | Self::Held { .. }
            | Self::ClaimDenied(_)
            | Self::Refused(_) => Kind::Denied,
            Self::BadKey(_)
            | Self::BadTransaction(_)
            | Self::BadRequest(_)
            | Self::LostPlace { .. }
            | Self::LostBlock { .. } => Kind::Malformed,
            Self::Declined(_) => Kind::Declined,
            Self::TooNew { .. } | Self::NotACounter { .. } => Kind::Mismatch,
            Self::KeyReused { .. } => Kind::KeyReused,
            Self::Conflict { .. } | Self::TooOld { .. } => Kind::Contended,
            Self::Overloaded { .. }
            | Self::Searching { .. }
            | Self::Overdrawn { .. }
            | Self::Unanswered { .. }
            | Self::NotHeld
            | Self::Unfetched { .. }
            | Self::Stale { .. }
            | Self::HeaderFile { .. } => Kind::Unavailable,
            Self::Lied { .. } => Kind::Lied,
            Self::Fork { .. } | Self::OtherFederation { .. } => Kind::Diverged,
            Self::Outdated(_) => Kind::Outdated,
        }
    }

    pub fn ending(&self) -> Ending {
        self.kind().ending()
    }

    pub fn key_reused(request_key: Option<&str>, first: FirstUse) -> Self {
        Self::KeyReused { key: request_key.unwrap_or_default().to_owned(), first }
    }

    /// What a request that has a key is told when one of its calls meets `trouble`. What that says of nothing having
    /// changed is true only of the call, and is left out.
    pub fn unsettled(trouble: impl ToString) -> Self {
        let words = trouble.to_string();
        let is_claim = |start: &str| ["nothing changed", "not saved"].contains(&&*start.to_lowercase());
        let why = words.split_once(": ").filter(|(start, _)| is_claim(start)).map_or(&*words, |(_, why)| why);
        Self::Unsettled { why: why.trim_end_matches('.').to_owned() }
    }

    /// The ending of a request that met this trouble, and has not heard from the log how it ends.
    pub fn under_key(self, request_key: Option<&str>) -> Self {
        if request_key.is_some() { self.in_doubt() } else { self }
    }

    /// This trouble, as the ending of a request that may have had an effect all the same.
    pub fn in_doubt(self) -> Self {
        match self {
            Self::Unsettled { .. } | Self::Closed => self,
            Self::Undecided { .. } => Self::unsettled("the log has not been seen to decide it"),
            trouble => Self::unsettled(trouble),
        }
    }

    /// Whether starting afresh a moment later may help, as it does while peers restart.
    pub(crate) fn may_pass(&self) -> bool {
        matches!(self, Self::NotHeld | Self::Unfetched { .. } | Self::Stale { .. })
    }

    pub(crate) fn of(peer: String, trouble: Trouble) -> Self {
        match trouble {
            Trouble::Lied(why) => Self::Lied { peer, why },
            Trouble::Link(Fault::OtherFederation) => Self::OtherFederation { peer },
            Trouble::Cannot(Cannot::Behind(height)) => Self::Stale { height },
            Trouble::Cannot(Cannot::NotHeld) => Self::NotHeld,
            trouble => Self::Unanswered { peer, trouble },
        }
    }
}

impl Trouble {
    pub(crate) const OFF_THE_POINT: Self = Self::Lied(BadProof("it answers another question"));

    /// Whether there is no point in asking that peer again.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Lied(_) | Self::Link(Fault::OtherFederation | Fault::WrongKey))
    }
}
