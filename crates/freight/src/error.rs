//! Why a freight request was not carried out, in words for a dispatcher.

use std::collections::BTreeSet;

use client::Kind;
use proofs::Value;
use serde::{Deserialize, Serialize};

use crate::Holding;
use crate::json::json;

/// Unless it is the client's and its ending is unknown, the request has changed no booking and never will.
///
/// A request key's row stores a refusal as JSON, so these names are fixed.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    #[serde(skip)]
    Client(#[from] client::Error),
    /// A list would lack the appointments at these facilities.
    #[error("The list is not complete, since {} cannot be read. Ask for a `partial` one to see the rest. {trouble}", names.join(", "))]
    #[serde(skip)]
    Unread { names: Vec<String>, trouble: client::Error },
    #[error("{0}")]
    Taken(Taken),
    /// The request is malformed, or names a time or a door that the facility does not offer.
    #[error("Nothing changed: {0}.")]
    Invalid(String),
    /// There is no such facility, trailer run or booking of this broker's.
    #[error("Nothing changed: {0}.")]
    NotFound(String),
    #[error(
        "Nothing changed: {what} belongs to {owner}. Ask that broker to change it, or choose another name."
    )]
    NotOwner { what: String, owner: String },
    /// The request makes sense, but not together with what is stored.
    #[error("Nothing changed: {0}.")]
    // Protocol version 1 stored some refused moves under this name.
    #[serde(alias = "NotMoved")]
    Conflict(String),
    #[error("Nothing changed: {}.", would_strand(.0))]
    Strands(Vec<Holding>),
    /// A sheet that is synced leaves a stop to a request that has come after it.
    #[error("Nothing changed: a later request for this stop has taken this one's place.")]
    #[serde(skip)]
    Overtaken,
    /// A row of a batch gets the refusal that its request key has stored.
    #[error("{0} {words}", words = client::REPLAY_WORDS)]
    #[serde(skip)]
    Replayed(Box<Error>),
}

impl Error {
    /// No arm is a wildcard, so that a new variant cannot claim by default that nothing was written.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Client(trouble) | Self::Unread { trouble, .. } => trouble.kind(),
            Self::Taken(_) => Kind::Taken,
            Self::Invalid(_) => Kind::Invalid,
            Self::NotFound(_) => Kind::NotFound,
            Self::NotOwner { .. } => Kind::Forbidden,
            Self::Conflict(_) => Kind::Refused,
            Self::Strands(_) => Kind::WouldStrand,
            Self::Overtaken => Kind::Contended,
            Self::Replayed(first) => first.kind(),
        }
    }

    /// Runs one of a batch's requests, and says so if it is refused by its request key's earlier answer.
    pub(crate) async fn noting_replay<T>(request: impl Future<Output = Result<T, Self>>) -> Result<T, Self> {
        match client::with_replay(request).await {
            (Err(first), true) if first.kind().may_be_stored() => Err(Self::Replayed(first.into())),
            (ended, _) => ended,
        }
    }

    /// The ending of a request of several transactions, of which one met this trouble. That one's ticket would not speak for
    /// the rest.
    pub(crate) fn of_one_part(self) -> Self {
        match self {
            Self::Client(trouble) if trouble.kind() == Kind::Unknown => trouble.in_doubt().into(),
            trouble => trouble,
        }
    }

    /// The ending of a request that met this trouble before it was made, as in [`crate::Freight::open`].
    pub fn under_key(self, request_key: Option<&str>) -> Self {
        match self {
            Self::Client(trouble) => trouble.under_key(request_key).into(),
            trouble if request_key.is_some() => client::Error::unsettled(trouble).into(),
            trouble => trouble,
        }
    }

    /// The ending of an edit that is saved, and left unfinished for this reason. It must not read as "nothing changed",
    /// and the same edit made again finishes it.
    pub(crate) fn unfinished(why: &str) -> Self {
        client::Error::unsettled(format!("the edit is saved, but {why}")).into()
    }

    /// Whether the seats denied a transaction since its block was past the transaction's deadline.
    pub(crate) fn is_past_deadline(&self) -> bool {
        matches!(self, Self::Client(client::Error::ClaimDenied(proofs::claims::Refusal::Lapsed)))
    }

    /// What a request key's row keeps of this refusal. That is in the clear, and must fit in a value.
    pub(crate) fn into_stored(mut self) -> String {
        if let Self::Strands(stranded) = &mut self {
            stranded.iter_mut().for_each(|each| (each.load, each.details) = (None, None));
        }
        match (json(&self), &self) {
            (stored, Self::Strands(stranded)) if stored.len() > Value::BYTES_MAX / 2 => {
                json(&Self::Conflict(would_strand(stranded)))
            }
            (stored, _) => stored,
        }
    }
}

/// No door was free, or the trailer has too little room.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("Not booked: {why}. Nothing changed.")]
pub struct Taken {
    pub why: String,
    /// The brokers whose bookings were in the way, in order of name. Only the first 64 are listed.
    pub holders: Vec<String>,
}

impl Taken {
    /// A request key's row stores this, so it must fit in a value.
    pub(crate) fn new(why: String, holders: BTreeSet<String>) -> Self {
        Self { why, holders: holders.into_iter().take(64).collect() }
    }
}

fn would_strand(stranded: &[Holding]) -> String {
    const SHOWN_MAX: usize = 5;
    let one =
        |each: &Holding| format!("{}'s appointment at door {} at {}", each.holder, each.door, each.start);
    let shown = stranded.iter().take(SHOWN_MAX).map(one).collect::<Vec<_>>().join(", ");
    let all = match stranded.len().saturating_sub(SHOWN_MAX) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    };
    format!(
        "this edit would strand {all}. Have each moved or cancelled first, or save the edit with `strand` and tell the \
         holders"
    )
}

/// Refuses a request as [`Error::Invalid`] unless a condition holds.
macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err($crate::Error::Invalid(format!($($why)*)).into());
        }
    };
}

pub(crate) use require;

/// Quotes what a caller or a rival wrote, cut short and with anything that could command a terminal escaped.
pub(crate) fn quoted(text: &str) -> String {
    format!("{:?}", text.chars().take(60).collect::<String>())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_that_version_1_refused_after_rewriting_cells_is_still_refused_in_the_same_words() {
        let refusal = serde_json::from_str(r#"{"NotMoved": "it has been moved"}"#);
        assert!(matches!(&refusal, Ok(Error::Conflict(why)) if why == "it has been moved"), "{refusal:?}");
    }
}
