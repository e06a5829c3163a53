//! What a program sent to its broker's gateways, and what it got back.
//!
//! These types follow the gateway's OpenAPI document, and share no code with the gateway.

use serde::{Deserialize, Serialize};
use serde_json::json;

/// One thing that a program wanted. Under a request key it may be sent many times, to any of its broker's gateways.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub broker: usize,
    pub ask: Ask,
    /// Its `Idempotency-Key`.
    pub key: Option<String>,
    pub calls: Vec<Call>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ask {
    Get {
        key: String,
        min_height: u64,
    },
    List {
        folder: String,
    },
    Book {
        any_of: Vec<Vec<String>>,
        value: String,
        replaces: Option<Held>,
    },
    Move {
        from: Held,
        any_of: Vec<Vec<String>>,
    },
    Release(Held),
    /// A transaction that sets `counter` to a `sum` of what was read. It also sets `signature` to `name`, so that the
    /// log shows whose it was.
    Add {
        read_height: u64,
        counter: String,
        sum: u64,
        signature: String,
        name: String,
    },
}

/// The keys of a booking, and the value that they were booked with.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    pub keys: Vec<String>,
    pub value: String,
}

/// One HTTP exchange. Times are microseconds of a clock that never steps back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    pub gateway: String,
    pub start_us: u64,
    pub end_us: u64,
    pub reply: Reply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    Read {
        height: u64,
        rows: Vec<Row>,
    },
    Answer(Answer),
    /// An error status, which promises that nothing changed.
    Refused {
        status: u16,
        body: String,
    },
    /// No connection was made.
    Unreachable,
    /// The request may have arrived, and no answer came back.
    Lost,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Row {
    pub key: String,
    pub value: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub result: Ending,
    pub outcome: String,
    pub height: Option<u64>,
    pub index: Option<u32>,
    pub choice: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Ending {
    Booked,
    Done,
    Taken,
    Skipped,
    Denied,
    Failed,
    Unknown,
}

impl Ask {
    /// The path, and the body if it is a POST.
    pub fn http(&self) -> (String, Option<serde_json::Value>) {
        let (path, body) = match self {
            Self::Get { key, min_height: 0 } => return (format!("keys/{key}"), None),
            Self::Get { key, min_height } => return (format!("keys/{key}?min_height={min_height}"), None),
            Self::List { folder } => return (format!("folders/{folder}"), None),
            Self::Book { any_of, value, replaces } => {
                ("bookings", json!({"any_of": any_of, "value": value, "replaces": replaces}))
            }
            Self::Move { from, any_of } => ("moves", json!({"from": from, "any_of": any_of})),
            Self::Release(held) => ("releases", json!(held)),
            Self::Add { read_height, counter, sum, signature, name } => {
                let writes = json!({counter: sum.to_string(), signature: name});
                ("transactions", json!({"read_height": read_height, "reads": [counter], "writes": writes}))
            }
        };
        (path.into(), Some(body))
    }

    /// The choices that it books from, and the value that it books with.
    pub fn takes(&self) -> Option<(&[Vec<String>], &str)> {
        match self {
            Self::Book { any_of, value, .. } => Some((any_of, value)),
            Self::Move { from, any_of } => Some((any_of, &from.value)),
            _ => None,
        }
    }

    /// The booking that it gives up.
    pub fn releases(&self) -> Option<&Held> {
        match self {
            Self::Book { replaces, .. } => replaces.as_ref(),
            Self::Move { from: held, .. } | Self::Release(held) => Some(held),
            _ => None,
        }
    }
}

impl Reply {
    /// The answer, if it says that the request ran its course. A repeat under the same key must say the same.
    pub fn result(&self) -> Option<&Answer> {
        use Ending::*;
        let Self::Answer(answer) = self else { return None };
        matches!(answer.result, Booked | Done | Taken | Skipped).then_some(answer)
    }

    /// Whether the call may have written without saying so.
    pub fn is_in_doubt(&self) -> bool {
        matches!(self, Self::Lost | Self::Answer(Answer { result: Ending::Unknown, .. }))
    }

    /// Whether a transaction was certified as not saved.
    pub fn is_abort(&self) -> bool {
        matches!(self, Self::Answer(Answer { result: Ending::Failed, outcome, .. }) if outcome != "read" && outcome != "refused")
    }

    /// Whether asking again could tell no more.
    pub fn is_definite(&self) -> bool {
        matches!(self, Self::Read { .. }) || self.result().is_some() || self.is_abort()
    }

    /// One word, to count replies by.
    pub fn kind(&self) -> String {
        match self {
            Self::Read { .. } => "read".into(),
            Self::Answer(answer) => format!("{:?}", answer.result).to_lowercase(),
            Self::Refused { status, .. } => status.to_string(),
            Self::Unreachable | Self::Lost => "lost".into(),
        }
    }

    /// The certified height that it shows.
    pub fn height(&self) -> Option<u64> {
        match self {
            Self::Read { height, .. } => Some(*height),
            Self::Answer(answer) => answer.height,
            _ => None,
        }
    }
}

impl Request {
    /// The first result that it got.
    pub fn result(&self) -> Option<&Answer> {
        self.calls.iter().find_map(|call| call.reply.result())
    }
}
