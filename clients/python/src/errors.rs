//! Which of the package's exceptions each of the client's errors becomes.

use std::fmt::Display;

use client::{Ending, Error};
use pyo3::{PyErr, import_exception};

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
    let words = error.to_string();
    match (error.ending(), error) {
        (_, Error::Undecided { ticket }) => Undecided::new_err((words, ticket.to_string())),
        (Ending::Unknown, _) => Undecided::new_err((words, None::<String>)),
        (_, Error::Declined(_)) => Refused::new_err(words),
        (_, Error::Conflict { .. } | Error::TooOld { .. }) => Conflict::new_err(words),
        (_, Error::Lied { .. } | Error::Fork { .. } | Error::OtherFederation { .. }) => {
            Untrustworthy::new_err(words)
        }
        (Ending::Denied, _) => Denied::new_err(words),
        (Ending::Invalid, _) => Invalid::new_err(words),
        _ => Unavailable::new_err(words),
    }
}

pub fn raise_freight(error: freight::Error) -> PyErr {
    let words = error.to_string();
    match error {
        freight::Error::Client(error) => raise(error),
        freight::Error::Taken(taken) => Taken::new_err((words, (), taken.holders)),
        freight::Error::Invalid(_) => Invalid::new_err(words),
        freight::Error::NotFound(_) => NotFound::new_err(words),
        freight::Error::NotOwner { .. } => Denied::new_err(words),
        freight::Error::Conflict(_) | freight::Error::Strands(_) => Refused::new_err(words),
    }
}

pub fn invalid(why: impl Display) -> PyErr {
    Invalid::new_err(format!("Nothing changed: {why}."))
}
