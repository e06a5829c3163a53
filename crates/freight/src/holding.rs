//! A claimed stretch of a door's time, as answers and refusals show it.

use std::sync::Arc;

use proofs::claims::{self, Claim, Party};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A stretch of one door's time that one broker has claimed.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    pub door: String,
    pub start: String,
    pub minutes: u32,
    /// The broker that holds the door.
    pub holder: String,
    /// The holder's id for the appointment. Null if a modified client holds the door without one.
    pub id: Option<String>,
    /// Null, as are the details, unless this broker is the holder or owns the facility.
    pub load: Option<String>,
    #[schema(value_type = Option<Object>)]
    pub details: Option<DetailsText>,
    #[serde(default)]
    pub state: State,
    /// Why the facility's present plan no longer allows the appointment.
    pub stranded: Option<String>,
    /// Present, as true, if protocol version 1 let another appointment be booked over some of this time.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disputed: bool,
    /// Which of the plan's limits it was booked in spite of. Only a modified client makes such a booking.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub breaks: Option<String>,
}

/// Whether an appointment holds its door.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    ToSchema,
    borsh::BorshSerialize,
    borsh::BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum State {
    #[default]
    Booked,
    /// It has its door, and lapses unless its holder confirms it.
    Held,
    /// It has its door, and lapses unless the facility's owner approves it.
    Requested,
    /// An earlier claim has some of its time, so it has no door. Only a modified client makes such a claim.
    Queued,
    Lapsed,
    Cancelled,
    /// The facility's owner has taken its door back.
    Evicted,
    /// The facility's owner has marked the truck as arrived. The next two marks free the time that is still to come.
    Arrived,
    Completed,
    NoShow,
}

/// Whatever else a broker wants the facility to know: the driver, the carrier, purchase orders.
pub type Details = serde_json::Map<String, serde_json::Value>;

/// [`Details`] as answers have them: JSON text that clones share. Parsed, a rival's could take 90 times the memory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Details", into = "Details")]
pub struct DetailsText(Arc<str>);

impl DetailsText {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Details that nest too deep to be parsed were never accepted, and give none.
    pub fn parse(&self) -> Details {
        serde_json::from_str(&self.0).unwrap_or_default()
    }
}

impl From<&Details> for DetailsText {
    fn from(details: &Details) -> Self {
        Self(crate::json::json(details).into())
    }
}

impl From<Details> for DetailsText {
    fn from(details: Details) -> Self {
        Self::from(&details)
    }
}

impl From<DetailsText> for Details {
    fn from(text: DetailsText) -> Self {
        text.parse()
    }
}

/// The order of fields does not count.
impl PartialEq for DetailsText {
    fn eq(&self, other: &Self) -> bool {
        self.0 == other.0 || self.parse() == other.parse()
    }
}

impl std::fmt::Display for State {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl State {
    /// A marked visit can no longer be moved, so no plan strands it.
    pub(crate) fn is_mark(self) -> bool {
        matches!(self, Self::Arrived | Self::Completed | Self::NoShow)
    }

    pub(crate) fn frees_time(self) -> bool {
        matches!(self, Self::Completed | Self::NoShow)
    }

    pub fn holds_door(self) -> bool {
        !matches!(self, Self::Queued | Self::Lapsed | Self::Cancelled | Self::Evicted)
    }

    pub(crate) fn of(claim: &Claim) -> Self {
        match (claim.state, claim.hold.map(|hold| hold.confirmer)) {
            (claims::State::Queued, _) => Self::Queued,
            (claims::State::Released, _) => Self::Cancelled,
            (claims::State::Evicted, _) => Self::Evicted,
            (claims::State::Lapsed, _) => Self::Lapsed,
            (_, confirmer) => Self::awaiting(confirmer),
        }
    }

    /// Of a standing claim that `confirmer`, if anyone, has yet to confirm.
    pub(crate) fn awaiting(confirmer: Option<Party>) -> Self {
        match confirmer {
            Some(Party::Holder) => Self::Held,
            Some(Party::Owner) => Self::Requested,
            None => Self::Booked,
        }
    }
}
