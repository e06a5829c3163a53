//! A history says what brokers sent and what they got back, one [`Record`] to a line, written as each
//! operation ends. Times are Unix microseconds.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::trace::Rows;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub id: u64,
    pub broker: u32,
    /// Names one client, with one certified height of its own.
    pub client: String,
    pub op: String,
    pub due_us: u64,
    pub end_us: u64,
    pub result: Ending,
    /// Which choice was booked, counting from 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub choice: Option<usize>,
    #[serde(default)]
    pub attempts: Vec<Attempt>,
    /// Why it failed or stayed unknown, for people to read.
    #[serde(skip_deserializing, skip_serializing_if = "Option::is_none")]
    pub why: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Booked,
    /// No choice was free.
    Taken,
    Done,
    /// There was nothing left to release.
    Skipped,
    /// A counter would have gone below 0.
    Refused,
    Denied,
    Invalid,
    /// Gave up, and certainly wrote nothing.
    Failed,
    /// Gave up, and might have written.
    Unknown,
}

/// One read and, unless its outcome is [`Outcome::Read`], one transaction.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Attempt {
    pub start_us: u64,
    /// When its reads were verified.
    pub read_us: Option<u64>,
    pub end_us: u64,
    /// The height that all its reads are of, and that its transaction names.
    pub read_height: Option<u32>,
    pub reads: Rows,
    pub lists: BTreeMap<String, Vec<(String, String)>>,
    /// The keys and folders that the committed transaction named as read.
    pub checked: Vec<String>,
    /// What the committed transaction wrote, or else all that it might have written.
    pub writes: Rows,
    pub outcome: Outcome,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub height: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub index: Option<u32>,
    /// The log's root at `height`, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub root: Option<String>,
    /// For an unknown outcome, what it takes to look the transaction up.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ticket: Option<String>,
    /// What such a lookup proved later. The checker holds it against all that was read.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub looked_up: Option<LookedUp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LookedUp {
    /// It committed at this height.
    In(u32),
    Out,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Nothing was submitted.
    #[default]
    Read,
    Committed,
    Conflict,
    TooOld,
    Denied,
    Invalid,
    /// Certainly not in the log.
    Refused,
    Unknown,
}

impl Record {
    pub fn commit(&self) -> Option<&Attempt> {
        self.attempts.iter().find(|attempt| attempt.outcome == Outcome::Committed)
    }
}

impl Attempt {
    /// What it learned of `key`, by a read or a listing, if anything.
    pub fn saw(&self, key: &str) -> Option<Option<&str>> {
        self.reads.get(key).map(Option::as_deref).or_else(|| {
            let rows = self.lists.get(folder_of(key))?;
            Some(rows.iter().find(|row| row.0 == key).map(|row| row.1.as_str()))
        })
    }
}

impl fmt::Display for Ending {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

/// A key up to and including its last `/`.
pub fn folder_of(key: &str) -> &str {
    &key[..key.rfind('/').map_or(0, |slash| slash + 1)]
}
