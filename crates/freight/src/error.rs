//! Why a freight request was not carried out, in words for a dispatcher.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::Holding;

/// After any error but [`client::Error::Undecided`], the request has changed no booking and never will.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] client::Error),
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
    Conflict(String),
    #[error(
        "Nothing changed: this edit would strand {}. Have each moved or cancelled first, or save the edit with \
         `strand` and tell the holders.",
        describe(.0)
    )]
    Strands(Vec<Holding>),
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

fn describe(stranded: &[Holding]) -> String {
    const SHOWN_MAX: usize = 5;
    let one =
        |each: &Holding| format!("{}'s appointment at door {} at {}", each.holder, each.door, each.start);
    let shown = stranded.iter().take(SHOWN_MAX).map(one).collect::<Vec<_>>().join(", ");
    match stranded.len().saturating_sub(SHOWN_MAX) {
        0 => shown,
        more => format!("{shown} and {more} more"),
    }
}

/// Refuses a request as [`Error::Invalid`] unless a condition holds.
macro_rules! require {
    ($holds:expr, $($why:tt)*) => {
        if !$holds {
            return Err($crate::Error::Invalid(format!($($why)*)));
        }
    };
}

pub(crate) use require;

/// Quotes what a caller or a rival wrote, cut short and with anything that could command a terminal escaped.
pub(crate) fn quoted(text: &str) -> String {
    format!("{:?}", text.chars().take(60).collect::<String>())
}
