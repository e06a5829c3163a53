//! What has become of a booking of plain keys since its request key was first answered.

use client::Broker;
use proofs::row::Row;
use proofs::{Height, Key, Value};
use tokio::time::timeout;

use super::Gateway;
use super::reads::STUCK_AFTER;
use super::shapes::{self, Answer};

pub enum Standing {
    Whole,
    /// Each of the booking's keys, as it is now.
    Changed(Vec<shapes::Row>),
    Unknown,
}

impl Standing {
    /// The read is proved fresh. A stalled log cannot prove that, and must not hold back the stored answer.
    pub async fn read(gateway: &Gateway, broker: &Broker, keys: &[Key], value: &Value) -> Self {
        let Ok(Ok(read)) = timeout(STUCK_AFTER, broker.client().get(keys, Height(0))).await else {
            return Self::Unknown;
        };
        let rows = Vec::from_iter(read.rows.iter().filter_map(|row| row.row().cloned()));
        let is_held = |row: &Row| row.value.as_ref() == Some(value) && row.writer.broker == gateway.broker;
        if rows.len() == keys.len() && rows.iter().all(is_held) {
            return Self::Whole;
        }
        _ = gateway.meet_writers(&rows).await;
        Self::Changed(read.rows.iter().map(|row| gateway.row(row.key(), row.row())).collect())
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
