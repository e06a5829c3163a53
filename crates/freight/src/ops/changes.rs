//! Following every change to a broker's appointments, whether one of its own peers or a facility's owner made it.
//!
//! Seats copy every row about the broker's claims into one folder, so one watch misses nothing.

use std::collections::{BTreeMap, BTreeSet};

use client::{Place, Watched};
use proofs::Height;
use proofs::claims::{Copies, Entry, Fact, Kind, Target};
use proofs::row::Row;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::model::name::Id;
use crate::ops::follow::Follower;
use crate::ops::frozen::{self, Recorded};
use crate::ops::lookup::unsieved;
use crate::{Appointment, Error, Freight};

/// A place in the changes to a broker's appointments. An error or a cancelled call loses no change.
pub struct ChangeFeed {
    freight: Freight,
    watch: Follower,
    /// Rows that the watch has passed and that have not been told yet, with a place that they follow.
    pending: Option<(Place, client::Changes)>,
    telling: client::Errand<Result<Vec<AppointmentChange>, Error>>,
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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ChangeKind {
    #[default]
    Booked,
    Moved,
    Cancelled,
    /// The facility's owner saved a plan that does not allow it, or took back some of its time.
    Stranded,
    /// The facility's owner saved a plan that allows it again.
    Restored,
    /// The facility's owner took its door back.
    Evicted,
}

impl std::fmt::Display for ChangeKind {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl Appointment {
    /// The change that left the appointment as it is.
    pub fn last_change(&self) -> ChangeKind {
        self.change
    }

    fn changed_at(self, height: Height) -> AppointmentChange {
        AppointmentChange { kind: self.change, height: height.0, appointment: self }
    }
}

impl Freight {
    /// Follows the changes after `from`, however old that is. Unless it is surely of this log, the feed gives only
    /// [`client::Error::LostPlace`].
    pub fn changes(&self, from: impl Into<Place>) -> ChangeFeed {
        let watch = Follower::new(self.client(), frozen::records(self.broker_name()), from.into());
        ChangeFeed { freight: self.clone(), watch, pending: None, telling: Default::default() }
    }

    /// The changes that version 1's `records` tell of, which were written up to height `to`.
    async fn old_changes(&self, records: &[Row], to: Height) -> Result<Vec<AppointmentChange>, Error> {
        let records = Vec::from_iter(records.iter().filter_map(Recorded::parse));
        let places = Vec::from_iter(records.iter().map(|old| Some((self.broker_id(), old.id))));
        let loads = self.loads(&places, to).await?;
        Ok(records
            .into_iter()
            .zip(loads)
            .map(|(old, load)| old.record.show(load).changed_at(old.written))
            .collect())
    }

    /// The revisions that `copies` made, which were written up to height `to`.
    async fn new_changes(&self, copies: &[Row], to: Height) -> Result<Vec<AppointmentChange>, Error> {
        let (mut tags, mut moments) = (BTreeSet::new(), BTreeSet::new());
        // The claims of each page that are named by position. `None` stands for all of them.
        let mut amended = BTreeMap::<_, BTreeSet<_>>::new();
        for (resource, entry) in copies.iter().filter_map(Entry::parse_copy) {
            moments.insert(entry.moment());
            _ = match entry.fact {
                _ if resource.name.kind != Kind::Facility => false,
                Fact::Claim { tag, .. } | Fact::Amendment { target: Target::Old(tag), .. } => {
                    tags.insert(tag)
                }
                Fact::Amendment { target: Target::Claim(position), .. } => {
                    amended.entry((resource, entry.page)).or_default().insert(Some(position))
                }
                Fact::Eviction => amended.entry((resource, entry.page)).or_default().insert(None),
            };
        }
        let (snapshot, own) = (&self.at_least(to).snapshot().await?, Copies(self.broker_id()));
        let ranges = amended.keys().map(|(resource, page)| unsieved(own.at(resource, *page)[0].clone()));
        for (rows, ((resource, page), targets)) in
            snapshot.scan(&Vec::from_iter(ranges)).await?.iter().zip(&amended)
        {
            let is_evicted = targets.contains(&None);
            for (_, entry) in rows.iter().filter_map(Entry::parse_copy) {
                if let Fact::Claim { tag, .. } = entry.fact {
                    tags.extend((is_evicted || targets.contains(&Some(entry.position))).then_some(tag));
                }
            }
            if is_evicted {
                tags.extend(Box::pin(self.old_tags(snapshot, resource, *page)).await?);
            }
        }

        let mut revisions = Vec::new();
        for story in self.stories(snapshot, &Vec::from_iter(tags.into_iter().filter_map(Id::in_tag))).await? {
            let made = story.moments().enumerate().filter(|(_, moment)| moments.contains(moment));
            revisions.extend(made.map(|(index, _)| story.revision(index)));
        }
        revisions.sort_by_key(|placed| (placed.moment.position, placed.id));
        let opened = self.open_all(revisions, to).await?.into_iter();
        Ok(opened
            .map(|(it, load)| it.show(load).changed_at(it.moment.position.unwrap_or_default().height))
            .collect())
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
                    let (from, copies) = (self.watch.place(), Copies(self.freight.broker_id()).folder());
                    self.pending.insert((from, self.watch.next(Some(Watched::Folder(copies))).await?))
                }
            };
            let (freight, rows, to) = (self.freight.clone(), written.rows.clone(), written.to.height());
            let tell = async move {
                match rows.first() {
                    Some(row) if !frozen::is_record(&row.key) => freight.new_changes(&rows, to).await,
                    _ => freight.old_changes(&rows, to).await,
                }
            };
            let changes = self.telling.finish(tell).await?;
            self.pending = None;
            if !changes.is_empty() {
                return Ok(AppointmentChanges { height: to.0, changes });
            }
        }
    }
}
