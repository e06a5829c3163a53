//! Traces and histories of appointments and trailer space, which go over HTTP through brokers' gateways.
//!
//! A trace counts days from a first day that `bench` chooses, so a trace never goes stale. Every facility keeps UTC,
//! opens from 06:00 to 22:00 in slots of 15 minutes, and calls its doors `d0`, `d1` and so on.

use std::io::BufRead;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::lines::{self, Lines};
use crate::{history, trace};

pub const OPENS_MINUTE: u32 = 6 * 60;
pub const SLOT_MINUTES: u32 = 15;
/// As many as a [`Slots`] has bits.
pub const SLOTS_A_DAY: u32 = Slots::BITS;
pub const DAY_SECONDS: i64 = 24 * 3600;

/// Some of one door's slots on one day. The lowest bit is the slot at opening time.
pub type Slots = u64;

pub type Op = trace::Op<Ask>;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ask {
    /// The facility or the trailer. A trailer has one run.
    pub place: String,
    #[serde(flatten)]
    pub what: What,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_key: Option<String>,
}

/// No two bookings of a trace have the same `load`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "op", rename_all = "snake_case")]
pub enum What {
    /// Makes the facility, before the clock starts.
    Facility {
        doors: u32,
    },
    /// Offers the trailer's run, before the clock starts.
    Run {
        day: u32,
        pallets: u32,
    },
    Appoint {
        wish: Wish,
        load: String,
        details: Value,
    },
    /// Moves what an earlier `appoint` of the same broker booked, once every earlier change to it has ended.
    Move {
        of: u64,
        wish: Wish,
    },
    Cancel {
        of: u64,
    },
    /// Asks where an appointment could start.
    Search {
        day: u32,
        minutes: u32,
    },
    Space {
        day: u32,
        pallets: u32,
        load: String,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wish {
    pub day: u32,
    /// The start, from midnight.
    pub minute: u32,
    pub minutes: u32,
    /// `None` takes any door.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub door: Option<u32>,
}

/// An operation's line in a history. Each attempt is one HTTP call, and all have the same request key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    #[serde(flatten)]
    pub call: history::Record,
    pub place: String,
    /// The broker whose gateway was called.
    pub holder: u32,
    /// The trace's day 0, in days from 1970.
    pub first_day: u32,
    /// The last answer's HTTP status.
    pub status: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub booked: Option<Booking>,
    /// For each door, the starts that a search offered.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub free: Vec<Slots>,
}

/// An appointment or some pallets, in the gateway's words.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Booking {
    pub id: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub facility: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub door: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub start: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub minutes: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub state: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub holder: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub pallets: Option<u32>,
    pub load: Option<String>,
    pub details: Value,
}

/// All that one broker held at one place on one day, once its last operation had ended.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadBack {
    pub place: String,
    pub holder: u32,
    /// In days from 1970.
    pub day: u32,
    pub bookings: Vec<Booking>,
}

/// A read-back's line in a history.
#[derive(Serialize, Deserialize)]
pub struct ReadBackLine {
    pub read_back: ReadBack,
}

impl ReadBackLine {
    pub(crate) fn is(line: &[u8]) -> bool {
        line.starts_with(br#"{"read_back""#)
    }
}

impl What {
    /// Its `op` in a trace or a history.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Facility { .. } => "facility",
            Self::Run { .. } => "run",
            Self::Appoint { .. } => "appoint",
            Self::Move { .. } => "move",
            Self::Cancel { .. } => "cancel",
            Self::Search { .. } => "search",
            Self::Space { .. } => "space",
        }
    }

    pub fn is_setup(&self) -> bool {
        matches!(self, Self::Facility { .. } | Self::Run { .. })
    }
}

impl trace::Follows for Ask {
    fn follows(&self) -> Option<u64> {
        match self.what {
            What::Move { of, .. } | What::Cancel { of } => Some(of),
            _ => None,
        }
    }
}

impl Wish {
    /// In Unix seconds.
    pub fn start(self, first_day: u32) -> i64 {
        (i64::from(first_day) + i64::from(self.day)) * DAY_SECONDS + i64::from(self.minute) * 60
    }

    pub fn slots(self) -> Slots {
        let length = !Slots::MAX.unbounded_shl(self.minutes.div_ceil(SLOT_MINUTES));
        length.unbounded_shl(self.minute.saturating_sub(OPENS_MINUTE) / SLOT_MINUTES)
    }
}

pub fn door_name(door: u32) -> String {
    format!("d{door}")
}

pub fn door_number(name: &str) -> Option<u32> {
    name.strip_prefix('d')?.parse::<u8>().ok().map(u32::from)
}

/// A trace is of freight or of plain keys, and its first line says which.
pub(crate) fn is_trace(trace: &Lines) -> Result<bool> {
    let mut line = Vec::new();
    trace.reader(0).read_until(b'\n', &mut line)?;
    Ok(lines::parse::<Op>(&line).is_ok())
}
