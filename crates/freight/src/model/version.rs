//! An edit names the version that it replaces, and is refused if that has changed.
//!
//! An edit's transaction depends on the row that it read the version from, so no change can slip in between.
//!
//! An appointment's version is a digest of its revision. In a first log its `sequence` does as well, and the version of a
//! plan or a run is the height at which it was last written.
//!
//! A recovery or a restore may lose a revision that was read, and gives its height and its sequence to another. A
//! recovery may even keep a rival of the block that was read. So a log that follows another takes only digests, which say
//! what was read, and not where.

use std::fmt;
use std::str::FromStr;

use proofs::Hash;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::error::quoted;
use crate::json::json;

/// A digest is above every height and sequence, and below 2^53, so JavaScript can hold it.
pub const DIGEST_MIN: u64 = 1 << 52;

/// What an edit expects to find. As text it is `any`, `none` or a number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Replaces {
    /// Whatever is there. A whole plan that is saved so must keep every closure that is still to come.
    #[default]
    Any,
    /// The edit makes something new.
    Nothing,
    /// The version that the caller read.
    Version(u64),
}

/// A version that only a revision with this `content` has.
pub(crate) fn digest(content: &impl Serialize) -> u64 {
    DIGEST_MIN + Hash::of("version", &json(content)).number() % DIGEST_MIN
}

impl Replaces {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn revisions_at_one_height_have_different_versions_that_javascript_can_hold() {
        let versions = std::collections::BTreeSet::from_iter((0..=1000).map(|pallets| digest(&(7, pallets))));
        assert_eq!(versions.len(), 1001);
        assert!(versions.iter().all(|version| (1 << 52..1 << 53).contains(version)));
    }

    /// Python writes a float so, and other languages have no other kind of number.
    #[test]
    fn a_version_that_is_written_with_a_decimal_point_is_not_rounded() {
        for version in (0..100).map(|content| digest(&content)) {
            let body = format!(r#"{{"start": "", "replaces": {version}.0}}"#);
            assert_eq!(serde_json::from_str::<crate::MoveRequest>(&body).unwrap().replaces, Some(version));
        }
    }
}
