//! An edit names the version that it replaces, and is refused if that has changed.
//!
//! The version of a plan or a run is the height at which it was last written, and an appointment's is its `sequence`.
//! An edit's transaction depends on the row that it read the version from, so no change can slip in between.

use std::fmt;
use std::str::FromStr;

use proofs::row::Row;
use serde::Deserialize;

use crate::Error;
use crate::error::quoted;

/// What an edit expects to find. As text it is `any`, `none` or a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Replaces {
    /// Whatever is there. This suits a caller that owns the whole plan, and not one that changes what it has read.
    #[default]
    Any,
    /// The edit makes something new.
    Nothing,
    /// The version that the caller read.
    Version(u64),
}

pub(crate) fn version_of(row: &Row) -> u64 {
    row.position.height.0
}

impl Replaces {
    pub(crate) fn sequence(read: Option<u32>) -> Self {
        read.map_or(Self::Any, |sequence| Self::Version(sequence.into()))
    }

    /// `found` is the version that `what` has now, if it exists.
    pub(crate) fn check(self, found: Option<u64>, what: &str) -> Result<(), Error> {
        let why = match (self, found) {
            (Self::Any, _) | (Self::Nothing, None) => return Ok(()),
            (Self::Version(read), Some(found)) if read == found => return Ok(()),
            (Self::Nothing, Some(_)) => "exists already. Edit it, or choose another name",
            (Self::Version(_), _) => {
                "has been changed since you read it. Look at it again, and make your change anew"
            }
        };
        Err(Error::Conflict(format!("{what} {why}")))
    }

    /// What a request key knows the edit by. Edits that expect different things are different requests.
    pub(crate) fn qualify(self, verb: &str) -> String {
        if self == Self::Any { verb.into() } else { format!("{verb} over {self}") }
    }
}

impl fmt::Display for Replaces {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Any => f.write_str("any"),
            Self::Nothing => f.write_str("none"),
            Self::Version(version) => version.fmt(f),
        }
    }
}

impl FromStr for Replaces {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let is_number = text.len() < 20 && text.bytes().all(|byte| byte.is_ascii_digit());
        match (text, text.parse()) {
            ("any", _) => Ok(Self::Any),
            ("none", _) => Ok(Self::Nothing),
            (_, Ok(version)) if is_number => Ok(Self::Version(version)),
            _ => Err(format!("{} is not a version, `none` or `any`", quoted(text))),
        }
    }
}

impl TryFrom<String> for Replaces {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}
