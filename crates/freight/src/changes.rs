//! Following every change to a broker's appointments, whichever of its peers made the change.

use client::Place;
use proofs::Height;
use proofs::read::Watched;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::appointment::Placed;
use crate::{Appointment, Error, Freight, State, keys};

/// A place in the changes to a broker's appointments. An error or a cancelled call loses no change.
pub struct ChangeFeed {
    freight: Freight,
    watch: client::Watch,
    /// Changes that the watch has passed and whose loads are not opened yet, with a place that they follow.
    pending: Option<(Place, client::Changes)>,
    opening: client::Errand<Result<Vec<Appointment>, Error>>,
}

/// Every change after the last batch and up to `height`, in the order of the log.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentChanges {
    /// A new feed from here misses nothing and repeats nothing.
    pub height: u64,
    pub changes: Vec<AppointmentChange>,
}

/// One change. The appointment's id and sequence together name the change for good.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentChange {
    pub kind: ChangeKind,
    /// The certified block that made the change.
    pub height: u64,
    /// As the change left it.
    pub appointment: Appointment,
}

/// What was done to an appointment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    Booked,
    Moved,
    Cancelled,
}

impl Appointment {
    /// The change that left the appointment as it is.
    pub fn last_change(&self) -> ChangeKind {
        match (self.state, self.sequence) {
            (State::Cancelled, _) => ChangeKind::Cancelled,
            (State::Booked, 0) => ChangeKind::Booked,
            (State::Booked, _) => ChangeKind::Moved,
        }
    }
}

impl Freight {
    /// Follows the changes after `from`, however old that is. Unless it is surely of this log, the feed gives only
    /// [`client::Error::LostPlace`].
    pub fn changes(&self, from: impl Into<Place>) -> ChangeFeed {
        let watch = self.client().watch(Watched::Folder(keys::appointments(self.broker_name())), from);
        ChangeFeed { freight: self.clone(), watch, pending: None, opening: Default::default() }
    }
}

impl ChangeFeed {
    /// The cursor to store: every change up to this place has been returned. It also rises while nothing changes,
    /// so a program that gives [`Self::next`] a timeout and stores the cursor has less to catch up on after a restart.
    pub fn place(&self) -> Place {
        self.pending.as_ref().map_or(self.watch.place(), |(from, _)| *from)
    }

    pub fn height(&self) -> Height {
        self.place().height()
    }

    /// Waits for at least one change.
    pub async fn next(&mut self) -> Result<AppointmentChanges, Error> {
        loop {
            let (_, written) = match &self.pending {
                Some(pending) => pending,
                None => {
                    let from = self.watch.place();
                    self.pending.insert((from, self.watch.next().await?))
                }
            };
            // Every change reads the record that it writes, so no block holds two changes to one appointment.
            let parse = |row: &proofs::row::Row| Some((row.position.height.0, Placed::parse(row)?));
            let (heights, placed): (Vec<_>, Vec<_>) = written.rows.iter().filter_map(parse).unzip();
            let (freight, to) = (self.freight.clone(), written.to.height());
            let appointments =
                self.opening.finish(async move { freight.open_all(&placed, to).await }).await?;
            self.pending = None;
            let change = |(height, appointment): (u64, Appointment)| AppointmentChange {
                kind: appointment.last_change(),
                height,
                appointment,
            };
            if !appointments.is_empty() {
                let changes = heights.into_iter().zip(appointments).map(change).collect();
                return Ok(AppointmentChanges { height: to.0, changes });
            }
        }
    }
}
