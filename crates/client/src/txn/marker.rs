//! Where a request key's marker may lie, and the refusals that it can store.

use borsh::{BorshDeserialize, BorshSerialize};
use futures::future::BoxFuture;
use proofs::row::Row;
use proofs::transaction::BadTransaction;
use proofs::{Hash, Height, Key};

use crate::{Error, RequestKey, Tx};

/// A place where a request key's marker may lie, for a layer that hides request keys from other brokers.
pub struct MarkerPlace {
    pub key: Key,
    /// Each digest by which a marker there may know the request. There is at least one, and a new marker has the first.
    pub forms: Vec<Hash>,
}

/// Gives at least one place. A new marker goes in the first, and the transaction must read whatever keeps one from being
/// begun in any of the others.
pub type Namer<'a> = &'a (dyn Fn(Tx) -> BoxFuture<'a, Result<Vec<MarkerPlace>, Error>> + Sync);

/// A layer whose markers are named by a secret, as freight's are. It cannot look for a plain request's marker, since the keeper
/// could then test guesses at the key. So plain requests look for that layer's marker, and take its place.
pub trait HiddenMarkers: Send + Sync {
    /// Where a new marker of `key` would go, and then wherever an earlier one may lie. There is no place if this program has not
    /// been given the secret.
    fn places<'a>(&'a self, tx: &'a Tx, key: &'a RequestKey<'a>) -> BoxFuture<'a, Result<Vec<Key>, Error>>;
}

/// The row at `key`, which has been fetched, and is the `nth` place where a request's marker may lie.
pub(crate) fn marker_row(tx: &Tx, nth: usize, key: &Key) -> Option<Row> {
    if nth == 0 { tx.row(key) } else { tx.closed_marker(key) }
}

/// Whether none of the `places` of a request's marker, which have been fetched, was ever written. The transaction then
/// conflicts with any other call under that request key.
pub(crate) fn are_unused(tx: &Tx, places: &[Key]) -> bool {
    places.iter().enumerate().all(|(nth, key)| marker_row(tx, nth, key).is_none())
}

/// An error that is an answer to the request, and no trouble of one call's. A marker stores this, so the order is fixed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    Conflict(String, Height),
    TooOld(Height),
    TooNew(Height),
    KeyDenied(String),
    Held(String),
    NotACounter(Key),
    BadTransaction(BadTransaction),
    Declined(String),
    LostPlace(Height),
    ClaimDenied(proofs::claims::Refusal),
}

impl Refusal {
    /// Gives back any error that is no refusal.
    pub(crate) fn of(error: Error, is_abort_final: bool) -> Result<Self, Error> {
        Ok(match error {
            Error::Conflict { name, changed_at } if is_abort_final => Self::Conflict(name, changed_at),
            Error::TooOld { read_height } if is_abort_final => Self::TooOld(read_height),
            Error::TooNew { read_height } => Self::TooNew(read_height),
            Error::KeyDenied { key } => Self::KeyDenied(key),
            Error::Held { key } => Self::Held(key),
            Error::NotACounter { key } => Self::NotACounter(key),
            Error::BadTransaction(why) => Self::BadTransaction(why),
            Error::Declined(words) => Self::Declined(words),
            Error::LostPlace { height } => Self::LostPlace(height),
            Error::ClaimDenied(why) => Self::ClaimDenied(why),
            Error::BadKey(_) | Error::BadRequest(_) => Self::Declined(error.to_string()),
            trouble => return Err(trouble),
        })
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Conflict(name, changed_at) => Self::Conflict { name, changed_at },
            Refusal::TooOld(read_height) => Self::TooOld { read_height },
            Refusal::TooNew(read_height) => Self::TooNew { read_height },
            Refusal::KeyDenied(key) => Self::KeyDenied { key },
            Refusal::Held(key) => Self::Held { key },
            Refusal::NotACounter(key) => Self::NotACounter { key },
            Refusal::BadTransaction(why) => Self::BadTransaction(why),
            Refusal::Declined(words) => Self::Declined(words),
            Refusal::ClaimDenied(why) => Self::ClaimDenied(why),
            Refusal::LostPlace(height) => Self::LostPlace { height },
        }
    }
}
