//! What the gateway takes and gives. The OpenAPI document and the command line both come from these types.

use std::collections::BTreeMap;
use std::fmt;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use proofs::{Key, Value};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use super::refusal::Problem;
use super::refusal::Refusal;

/// A value of at most 16 KiB: a string if it is UTF-8, and otherwise its bytes in base64.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(untagged, deny_unknown_fields, expecting = "a value is a string, or {\"base64\": string}")]
pub enum Content {
    Text(String),
    Bytes { base64: String },
}

/// A key's new value. Null deletes it.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Write(pub Option<Content>);

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Status {
    pub name: String,
    pub broker: String,
    pub federation: String,
    /// How many recoveries and restores the log has been through. A peer of release 882db9df does not say.
    pub generation: Option<u32>,
    /// Null unless this peer has learned that a resolution closed the log. Then it is the last height that can have a write.
    pub closed_at: Option<u64>,
    /// The newest certified block that this peer has.
    pub height: u64,
    /// The log's root at that height, in hex.
    pub root: String,
    /// How old that block is, by this machine's clock.
    pub age_ms: u64,
    pub epoch: u32,
    pub round: u32,
    /// The protocol version that the log runs at that height.
    pub protocol: u8,
    /// The newest protocol version that this peer's program runs.
    pub newest_protocol: u8,
    /// The newest protocol version that the log has this peer as ready for. Null until the peer has read its entry.
    pub ready_for_protocol: Option<u8>,
    /// The weight left in this broker's budget. Null under protocol version 1, and unless this peer is in the pool.
    pub budget_left_bytes: Option<u64>,
    /// Whether this peer has caught up, and answers for all of its shards. Until it has, `height` may be lower than
    /// it was before the peer started.
    pub serving: bool,
    /// Whether it is still making good what its disk may have lost before it started. Until it has, its seats
    /// may lack their pieces of old blocks, so wipe no more disks meanwhile.
    pub mending: bool,
    /// Whether the registry seems not to have this peer: it has been revoked, or is not enrolled yet.
    pub revoked: bool,
    /// What is wrong with this peer itself, such as a full disk.
    pub trouble: Option<String>,
    /// Null while the log is moving, and while this peer has `trouble`, since it then cannot tell.
    pub stuck: Option<Stuck>,
    /// The share of the stake that was present when this epoch's pool was drawn. After a recovery, only a member of
    /// the pool can always tell, and it may be null at other peers.
    pub present_percent: Option<u8>,
    /// Null unless that share is known to be 80% or less, and so near the point at which the log may stall.
    pub presence_warning: Option<String>,
    /// Null unless the archive is behind, or this peer cannot store its part or has used nine-tenths of its room.
    pub archive_warning: Option<String>,
    /// Null unless the TLS port or the Unix socket cannot be opened, or the certificate has under 30 days left.
    pub listener_warning: Option<String>,
    /// Null unless one of `days_left` is under 30.
    pub room_warning: Option<String>,
    #[serde(default)]
    #[schema(required)]
    pub days_left: super::room_left::DaysLeft,
    /// The shards that it is to keep.
    pub shards: Vec<u16>,
    /// The shards that no present keeper has, as far as a member of the pool can tell. Any other peer lists none.
    #[serde(default)]
    #[schema(required)]
    pub unreadable_shards: Vec<u16>,
    pub archive: Archive,
}

/// How the archive stood when this peer last read the registry.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Archive {
    /// Every epoch up to this one is held by 134 of its 200 places.
    pub archived_epoch: u32,
    /// How many epochs are not, though they closed over an epoch ago, and over 100 blocks ago.
    #[serde(default)]
    #[schema(required)]
    pub overdue_epochs: u32,
    /// The sound places of the weakest vault: it needs 50, and is repaired at 170. Null while there is no vault.
    pub weakest_places: Option<u8>,
    pub repairing_vaults: u16,
    /// How many vaults the loss of one peer's disk would end. Those are not sound, however many places they have.
    pub fragile_vaults: u16,
    /// How many shards have a snapshot there.
    pub snapshots: u16,
    /// The disk that this peer's own part takes.
    pub bytes: u64,
    /// The most that this peer's part may take.
    pub bytes_max: Option<u64>,
    /// How many vaults this peer has work left in. Null until it knows its duties.
    pub filling: Option<usize>,
}

#[derive(Default, Serialize, Deserialize, ToSchema)]
pub struct Stuck {
    pub why: String,
    /// The names of the peers that the log is waiting for.
    pub waiting_for: Vec<String>,
    /// Those of them that are up, and do not vote because their data is old, lost or a copy.
    pub abstaining: Vec<String>,
    /// Whether only its date makes the newest block old. The peer has then just started or is catching up, or its clock is fast.
    #[serde(default)]
    pub may_be_moving: bool,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Block {
    pub height: u64,
    pub epoch: u32,
    pub round: u32,
    pub root: String,
    /// Unix milliseconds.
    pub time: u64,
    pub transactions: u32,
    /// How much of a block's room its transactions take.
    pub weight: u32,
    /// The size of the block as it is stored.
    pub body_bytes: u32,
    /// The peer in each of the round's 200 seats. Block 0 is the founding, and has none.
    pub seats: Vec<String>,
    /// For each seat, whether its signature is in this peer's copy of the certificate.
    pub signed: Vec<bool>,
    pub signed_seats: usize,
}

#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Row {
    pub key: String,
    /// Null if the key is absent.
    pub value: Option<Content>,
    /// The broker that last wrote or deleted the key. Null if none ever did.
    pub writer: Option<String>,
    /// The height at which it did so.
    pub written_at: Option<u64>,
    /// For a transaction's `if`. Every write to the key changes it, and so does a restore.
    #[serde(default)]
    #[schema(required)]
    pub version: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Reading {
    #[serde(flatten)]
    pub row: Row,
    /// The certified height that was read.
    pub height: u64,
    /// Whose log that height is of.
    pub federation: String,
}

/// The keys to read.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Keys {
    #[schema(min_items = 1, max_items = 1000)]
    pub keys: Vec<String>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Readings {
    /// The certified height that was read.
    pub height: u64,
    /// Whose log that height is of.
    pub federation: String,
    /// One for each key, in the order that they were asked for.
    pub rows: Vec<Row>,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Listing {
    pub height: u64,
    /// Whose log that height is of.
    pub federation: String,
    /// Which keys a listing is of, in words.
    pub covers: String,
    /// The keys directly in the folder, in order of name, with none left out.
    pub rows: Vec<Row>,
    /// Null on the last page. Otherwise ask again with this as `after`, and with the same `height`.
    pub next: Option<String>,
}

/// Every write that was made after the last event and up to `height`, in order.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Changes {
    pub height: u64,
    /// Which keys the watch is of, in words. Only a folder's first event has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub covers: Option<String>,
    pub rows: Vec<Row>,
}

/// Another broker wrote over a key that this broker held.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Displaced {
    pub was: Row,
    pub now: Row,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    /// The height that `reads` were read at. Without it or `if`, `writes` are made whatever the keys hold now.
    #[serde(default, deserialize_with = "freight::whole_or_none")]
    pub read_height: Option<u64>,
    /// The `federation` that came with `read_height`. If it is not this one, the answer is 409. So it is without one,
    /// after a restore or a recovery that may have lost blocks.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub federation: Option<String>,
    /// Keys, and folders (which end in a slash), that must not have changed since.
    #[serde(default)]
    pub reads: Vec<String>,
    /// In place of `reads` and `read_height`: the `version` that each of these keys must still be at, however long ago it was
    /// read, or null if the key must hold no value. Otherwise the result is `skipped`, and the outcome is `conflict`.
    #[serde(default, rename = "if", skip_serializing_if = "Option::is_none")]
    pub conditions: Option<BTreeMap<String, Condition>>,
    #[serde(default)]
    pub writes: BTreeMap<String, Write>,
}

/// A key's `version`, or null for a key that holds no value.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Condition(pub Option<String>);

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Addition {
    /// What to add to each counter, all or nothing. A counter is a key that holds a whole number in decimal, or is absent and
    /// so 0. If one would go below 0, the result is `skipped`.
    pub add: BTreeMap<String, Delta>,
}

/// A whole number, which may be negative.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(try_from = "serde_json::Number")]
pub struct Delta(pub i64);

/// JSON Schema counts 1.0 as an integer.
impl TryFrom<serde_json::Number> for Delta {
    type Error = String;

    fn try_from(number: serde_json::Number) -> Result<Self, String> {
        let is_exact =
            |float: &f64| float.fract() == 0.0 && float.abs() < (1u64 << f64::MANTISSA_DIGITS) as f64;
        let whole = number.as_i64().or_else(|| number.as_f64().filter(is_exact).map(|float| float as i64));
        whole
            .map(Self)
            .ok_or_else(|| format!("{number} is not a whole number that fits in 64 bits with a sign"))
    }
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Booking {
    /// 1 to 32 choices, best first. The first whose keys are all free is booked, and no other. If this broker has one
    /// already, with the same value, that booking is the answer. A key to book is in NFC, and has no invisible character
    /// and no space at the edge of a part.
    pub any_of: Vec<Vec<String>>,
    pub value: Content,
    /// Written in the same transaction, if a choice is booked.
    #[serde(default)]
    pub also: BTreeMap<String, Write>,
    /// An earlier booking, which is released only if this one is made. Unless this broker still has all of it, the
    /// result is `skipped`.
    pub replaces: Option<Held>,
}

/// The keys of a booking, and the value that they were booked with.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Held {
    pub keys: Vec<String>,
    pub value: Content,
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// Unless this broker still has all of it, the result is `skipped`.
    pub from: Held,
    /// Where it may go, best first, which may overlap where it is. If none is free, it stays where it is.
    pub any_of: Vec<Vec<String>>,
}

/// What became of a request to write.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct Answer {
    pub result: Ending,
    /// Whether it was saved, why, and what to do next, in words.
    pub message: String,
    /// The last transaction that was signed for the request, and what became of that.
    pub id: Option<String>,
    pub outcome: Outcome,
    /// For `/v1/outcomes`, which can settle an `unknown` later. Under an `Idempotency-Key` an `unknown` has none.
    pub ticket: Option<String>,
    /// The certified block that holds the outcome, the place in that block, and the log's root there.
    pub height: Option<u64>,
    pub index: Option<u32>,
    pub root: Option<String>,
    /// Which of `any_of` was booked, from 0.
    pub choice: Option<usize>,
    /// For `taken`, who holds the keys that were asked for.
    pub holders: Vec<Row>,
    /// Whether an earlier request had done it already: one with the same `Idempotency-Key`, or the same booking.
    /// For a refusal, whether it is that key's first answer, which may no longer be true.
    pub repeat: bool,
    /// For a repeated booking or move that no longer stands whole, each of its keys as it is now. If the keys could not
    /// be read, this is absent and `message` says so.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub current: Vec<Row>,
    /// For an addition that is `done`, each counter's value just after it.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub counts: BTreeMap<String, i64>,
    /// For a transaction that is `skipped`, a key that did not meet its `if`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unmet: Option<String>,
}

/// Only `booked`, `done` and `partial` saved anything, and only `unknown` still might. Only a bulk eviction can be `partial`.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Booked,
    Done,
    Partial,
    Taken,
    Skipped,
    Denied,
    Failed,
    Unknown,
}

/// `read` means that nothing was submitted, and `refused` that it is certainly not in the log.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    Read,
    Committed,
    Conflict,
    TooOld,
    Denied,
    Refused,
    Unknown,
}

impl Answer {
    pub fn new(result: Ending, outcome: Outcome, message: String) -> Self {
        let (id, ticket, height, index, root, choice, holders, repeat, current) = Default::default();
        let (counts, unmet) = Default::default();
        Self {
            result,
            message,
            id,
            outcome,
            ticket,
            height,
            index,
            root,
            choice,
            holders,
            repeat,
            current,
            counts,
            unmet,
        }
    }

    pub fn unknown(message: String) -> Self {
        Self::new(Ending::Unknown, Outcome::Unknown, message)
    }
}

impl From<&Value> for Content {
    fn from(value: &Value) -> Self {
        match str::from_utf8(value.as_bytes()) {
            Ok(text) => Self::Text(text.into()),
            Err(_) => Self::Bytes { base64: BASE64_STANDARD.encode(value.as_bytes()) },
        }
    }
}

impl Content {
    pub fn into_value(self) -> Result<Value, Refusal> {
        let malformed = |why| Refusal::bad(format!("a value is not base64 ({why}): encode it again"));
        Ok(Value::new(match self {
            Self::Text(text) => text.into_bytes(),
            Self::Bytes { base64 } => BASE64_STANDARD.decode(base64).map_err(malformed)?,
        })?)
    }
}

/// A rival wrote this, so what could command a terminal is escaped.
impl fmt::Display for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) => write!(f, "{text:?}"),
            Self::Bytes { base64 } => write!(f, "base64:{base64}"),
        }
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.value {
            Some(value) => write!(f, "{} = {value}", self.key)?,
            None => write!(f, "{} is absent", self.key)?,
        }
        let verb = if self.value.is_some() { "written" } else { "deleted" };
        match self.writer.as_ref().zip(self.written_at) {
            Some((writer, height)) => write!(f, ", {verb} by {writer} at height {height}"),
            None => Ok(()),
        }
    }
}

/// Folders lie in different shards, and nothing lists those beneath one.
pub fn covers(range: &client::NameRange) -> String {
    format!("This covers {range}, and none in the folders beneath it.")
}

pub fn key(text: &str) -> Result<Key, Refusal> {
    Key::new(text)
        .map_err(|why| Refusal::bad(format!("{:?}: {why}", text.chars().take(60).collect::<String>())))
}

pub fn keys(texts: &[String]) -> Result<Vec<Key>, Refusal> {
    texts.iter().map(|text| key(text)).collect()
}

pub fn writes(writes: BTreeMap<String, Write>) -> Result<Vec<(Key, Option<Value>)>, Refusal> {
    let write = |(text, Write(value)): (String, Write)| {
        Ok((key(&text)?, value.map(Content::into_value).transpose()?))
    };
    writes.into_iter().map(write).collect()
}

pub fn conditions(
    given: Option<BTreeMap<String, Condition>>,
) -> Result<BTreeMap<Key, client::Condition>, Refusal> {
    // JavaScript leaves out a key whose version is undefined, which must not make the write unconditional.
    if given.as_ref().is_some_and(BTreeMap::is_empty) {
        return Err(Refusal::bad("`if` names no key: give each key a version or null, or leave `if` out"));
    }
    let condition = |(text, Condition(version)): (String, Condition)| {
        Ok((key(&text)?, client::Condition::parse(version.as_deref())?))
    };
    given.into_iter().flatten().map(condition).collect()
}

pub fn deltas(addition: &Addition) -> Result<Vec<(Key, i64)>, Refusal> {
    addition.add.iter().map(|(text, Delta(delta))| Ok((key(text)?, *delta))).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_status_of_a_peer_of_the_last_release_is_read() {
        let old = r#"{"name": "p0", "broker": "b0", "federation": "f", "height": 1, "root": "r", "age_ms": 1, "epoch": 1,
            "round": 1, "protocol": 3, "newest_protocol": 3, "serving": true, "mending": false, "revoked": false, "present_percent": 100, "shards": [],
            "archive": {"archived_epoch": 0, "repairing_vaults": 0, "fragile_vaults": 0, "snapshots": 0, "bytes": 0,
            "filling": 0}}"#;
        let status: super::Status = serde_json::from_str(old).unwrap();
        assert_eq!((status.protocol, status.archive_warning, status.archive.overdue_epochs), (3, None, 0));
    }
}
