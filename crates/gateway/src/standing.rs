//! What has become of a booking of plain keys since its request key was first answered.

use client::{Broker, Won};
use proofs::{Key, Value};

use super::Gateway;
use super::shapes::{self, Answer};

pub enum Standing {
    Whole,
    /// Each of the booking's keys, as it is now.
    Changed(Vec<shapes::Row>),
    Unknown,
}

impl Standing {
    pub async fn read(gateway: &Gateway, broker: &Broker, keys: &[Key], value: &Value) -> Self {
        let read = match broker.still_holds(&Won { keys: keys.to_vec(), value: value.clone() }).await {
            None => return Self::Unknown,
            Some((true, _)) => return Self::Whole,
            Some((false, read)) => read,
        };
        _ = gateway.meet_writers(&Vec::from_iter(read.iter().filter_map(|row| row.row().cloned()))).await;
        Self::Changed(read.iter().map(|row| gateway.row(row.key(), row.row())).collect())
    }

    pub fn add_to(self, first: Answer) -> Answer {
        match self {
            Self::Whole => first,
            Self::Changed(current) => {
                let now = Vec::from_iter(current.iter().map(ToString::to_string)).join("; ");
                let message =
                    format!("This booking no longer stands: {now}. The first answer was: {}", first.message);
                Answer { message, current, ..first }
            }
            Self::Unknown => {
                let message =
                    format!("{} Whether it still stands is not known: read its keys.", first.message);
                Answer { message, ..first }
            }
        }
    }
}
