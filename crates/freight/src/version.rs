//! An edit names the version that it replaces, and is refused if that has changed.
//!
//! The version of a plan or a run is the height at which it was last written, and an appointment's is its `sequence`.
//! An edit's transaction depends on the row that it read the version from, so no change can slip in between.
//!
//! A recovery or a restore may lose a revision that was read, and uses its height again. So a log that follows another
//! gives out other numbers: its versions carry a mark of its federation's id, and its sequences begin with a leap.

use std::fmt;
use std::str::FromStr;

use proofs::{Genesis, Height};
use serde::Deserialize;

use crate::error::quoted;
use crate::{Error, Freight};

/// A marked version stays below 2^53, so JavaScript can hold it.
const MARKS: u64 = 1 << 20;
const HEIGHT_BITS: u32 = 32;
/// A sequence leaps by 1 to `LEAPS` of these. A calendar takes sequences up to 2^31, which is over 200 of the longest.
const LEAP: u32 = 1000;
const LEAPS: u64 = 10_000;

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

/// Stands for the federation that wrote at `height`, unless no log came before its own. Later recoveries do not change it.
fn mark(genesis: &Genesis, height: Height) -> Option<u64> {
    let id = genesis.id_at(height);
    let [a, b, c, d, ..] = id.0.0;
    (!genesis.is_first(id)).then(|| 1 + u64::from(u32::from_be_bytes([a, b, c, d])) % MARKS)
}

impl Freight {
    /// The version of a plan or a run that was `written` at that height.
    pub(crate) fn version_at(&self, written: Height) -> u64 {
        written.0 + (mark(self.client().genesis(), written).unwrap_or(0) << HEIGHT_BITS)
    }

    /// The sequence that follows one that was `written` at that height.
    pub(crate) fn sequence_after(&self, sequence: u32, written: Height) -> u32 {
        let genesis = self.client().genesis();
        let origin = genesis.federation().settings.origin;
        let step = match mark(genesis, origin) {
            Some(mark) if written <= origin => LEAP * (1 + mark % LEAPS) as u32,
            _ => 1,
        };
        sequence.saturating_add(step)
    }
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
