//! A trace says what brokers ask for and when, one [`Op`] to a line, in the order of `at_ms`.
//!
//! Keys and values are plain strings here, since a trace may ask for what a federation must refuse.

use std::collections::BTreeMap;

use serde::{Deserialize, Deserializer, Serialize};

/// Keys with their values. `None` is an absent key, or a delete.
pub type Rows = BTreeMap<String, Option<String>>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Op<A = Ask> {
    pub id: u64,
    /// When it starts, whatever became of earlier operations.
    #[serde(deserialize_with = "whole")]
    pub at_ms: u64,
    pub broker: u32,
    #[serde(flatten)]
    pub ask: A,
    /// A pause between its first read and its first submission, which is not counted as latency.
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "is_zero")]
    pub think_ms: u64,
    /// Operations with a tag are also summed up apart from the rest, as a race is from its background.
    #[serde(default, deserialize_with = "text", skip_serializing_if = "Option::is_none")]
    pub tag: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum Ask {
    Book(Book),
    /// Deletes the keys that an earlier `book` won, if they still hold its value.
    Release {
        of: u64,
    },
    /// Adds to decimal counters, all or none. None may go below 0.
    Add {
        deltas: BTreeMap<String, i64>,
    },
    /// Writes without reading.
    Put {
        writes: Rows,
    },
    /// Reads keys at one height.
    Get {
        keys: Vec<String>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        min_height: Option<u64>,
    },
    /// Reads every key directly in a folder, in order.
    List {
        folder: String,
    },
}

/// Sets every key of the best free choice to `value`, and writes `also`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    pub any_of: Vec<Vec<String>>,
    pub value: String,
    #[serde(default, skip_serializing_if = "Rows::is_empty")]
    pub also: Rows,
    /// An earlier `book`, which the same transaction releases.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<u64>,
}

impl<A> Op<A> {
    pub fn new(id: u64, at_ms: u64, broker: u32, ask: A) -> Self {
        Self { id, at_ms, broker, ask, think_ms: 0, tag: None }
    }
}

impl Ask {
    /// Its `op` in a trace or a history.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Book(_) => "book",
            Self::Release { .. } => "release",
            Self::Add { .. } => "add",
            Self::Put { .. } => "put",
            Self::Get { .. } => "get",
            Self::List { .. } => "list",
        }
    }
}

/// What an operation asks for, as far as the order of operations goes.
pub trait Follows {
    /// The booking whose result it waits for.
    fn follows(&self) -> Option<u64>;
}

impl Follows for Ask {
    fn follows(&self) -> Option<u64> {
        match self {
            Self::Book(book) => book.replaces,
            Self::Release { of } => Some(*of),
            _ => None,
        }
    }
}

/// Takes a time with a fraction too.
fn whole<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
    Ok(Option::<f64>::deserialize(from)?.unwrap_or_default() as u64)
}

/// `tag` is our own addition, so another tool's field of that name must do no harm.
fn text<'de, D: Deserializer<'de>>(from: D) -> Result<Option<String>, D::Error> {
    Ok(serde_json::Value::deserialize(from)?.as_str().map(str::to_owned))
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}
