//! Which of the package's exceptions each of the client's errors becomes.

use std::fmt::Display;

use client::{Error, Kind};
use pyo3::import_exception;
use pyo3::prelude::*;

use crate::waiter::was_replay;

import_exception!(harborline.errors, NotSaved);
import_exception!(harborline.errors, Changed);
import_exception!(harborline.errors, Conflict);
import_exception!(harborline.errors, Denied);
import_exception!(harborline.errors, Invalid);
import_exception!(harborline.errors, NotFound);
import_exception!(harborline.errors, Refused);
import_exception!(harborline.errors, Taken);
import_exception!(harborline.errors, Unavailable);
import_exception!(harborline.errors, Untrustworthy);
import_exception!(harborline.errors, Undecided);

pub fn raise(error: Error) -> PyErr {
    raise_freight(error.into())
}

pub fn raise_freight(error: freight::Error) -> PyErr {
    let (kind, words) = (error.kind(), error.to_string());
    let (ticket, holders) = match error {
        freight::Error::Client(Error::Undecided { ticket }) => (Some(ticket.to_string()), Vec::new()),
        freight::Error::Taken(taken) => (None, taken.holders),
        _ => (None, Vec::new()),
    };
    let error = match kind {
        Kind::Unknown => Undecided::new_err((words, ticket)),
        Kind::Taken => Taken::new_err((words, (), holders)),
        Kind::Denied | Kind::Forbidden | Kind::Unauthenticated | Kind::OutOfScope => Denied::new_err(words),
        Kind::Malformed | Kind::TooLarge | Kind::Invalid | Kind::KeyReused | Kind::Mismatch => {
            Invalid::new_err(words)
        }
        Kind::NotFound => NotFound::new_err(words),
        Kind::Declined | Kind::Refused | Kind::WouldStrand => Refused::new_err(words),
        Kind::Contended => Conflict::new_err(words),
        Kind::Unavailable | Kind::Outdated => Unavailable::new_err(words),
        Kind::Lied | Kind::Diverged => Untrustworthy::new_err(words),
    };
    if kind.may_be_stored() { noting_replay(error) } else { error }
}

/// Marks the `refusal` of this thread's last call, if its request key has replayed that.
pub fn noting_replay(refusal: PyErr) -> PyErr {
    if !was_replay() {
        return refusal;
    }
    Python::attach(|py| refusal.value(py).setattr("repeat", true)).err().unwrap_or(refusal)
}

pub fn invalid(why: impl Display) -> PyErr {
    Invalid::new_err(format!("Nothing changed: {why}."))
}
