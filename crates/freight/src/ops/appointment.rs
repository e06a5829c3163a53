//! One appointment, and its history.

use std::collections::BTreeMap;

use async_recursion::async_recursion as boxed;
use proofs::Height;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::survey::header_of;
use crate::model::name::Id;
use crate::ops::author::{Author, Authors};
use crate::ops::follow::lapses::LapseHeights;
use crate::replay::appointment::no_appointment;
use crate::replay::frozen::Recorded;
use crate::replay::story::Placed;
use crate::state::plans::archive_deadline;
use crate::{Appointment, Error, Freight};

/// The appointments that a list or a search asked for, or one page of them.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Appointments {
    /// The certified height at which the list is proved complete, but for what is `unread`.
    pub height: u64,
    /// The day that was asked for, or the first of several.
    #[serde(default)]
    pub day: String,
    /// Earliest first.
    pub appointments: Vec<Appointment>,
    /// The facilities that cannot be read, whose appointments are missing. Only a `partial` list has any.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread: Vec<String>,
    /// The `after` of the next page, or null if this is the last.
    #[serde(default)]
    pub next: Option<String>,
    /// Present, as true, if the gateway's index found them. Without the index the answer is the same, and may be slower.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub indexed: bool,
    /// When each last changed, by its `holder` and `id`. One that has not changed since protocol version 1 is left out.
    #[serde(skip)]
    pub changed: BTreeMap<(Option<String>, String), proofs::Time>,
}

/// Every state that an appointment has been in.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentHistory {
    /// The certified height up to which the history is proved complete.
    pub height: u64,
    /// Oldest first. Those from before the federation was founded are left out.
    pub revisions: Vec<Revision>,
}

/// An appointment as one certified transaction, or its lapse, left it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revision {
    pub height: u64,
    /// The block's time, in Unix milliseconds.
    pub time: u64,
    /// Names the transaction for good, as `generation-height-index`. Under protocol version 1 it is the transaction's id.
    /// A lapse has no transaction, and has `lapse-height`, or `lapse-by-height` if old blocks that would show an earlier
    /// height cannot be read.
    pub transaction: String,
    /// Present if this firm made the change.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub by: Option<Author>,
    pub appointment: Appointment,
}

impl Freight {
    pub(crate) fn no_appointment(&self, id: &str) -> Error {
        no_appointment(self.broker_name(), id)
    }

    pub(crate) fn parse_id(&self, id: &str) -> Result<Id, Error> {
        Id::parse(id).ok_or_else(|| self.no_appointment(id))
    }

    /// One of this broker's appointments, in any state.
    #[boxed]
    pub async fn appointment(&self, id: &str) -> Result<Appointment, Error> {
        let (id, mut snapshot) = (self.parse_id(id)?, self.snapshot().await?);
        let mut found = vec![self.find(&snapshot, id).await?];
        // A read that names a height must go on in a stall, so it writes nothing.
        if self.floor() == Height(0) && found[0].notice_due(self.now()).is_some() {
            self.note_untold(&found).await;
            snapshot = self.at_tip().snapshot().await?;
            found = vec![self.find(&snapshot, id).await?];
        }
        let (placed, load) = self.open_all(found, header_of(&snapshot).height).await?.remove(0);
        Ok(placed.check(load, self.now()))
    }

    /// Every change that the appointment's holder or its facility's owner has made to it, with nothing left out.
    #[boxed]
    pub async fn history(&self, id: &str) -> Result<AppointmentHistory, Error> {
        let (id, snapshot) = (self.parse_id(id)?, &self.snapshot().await?);
        let (story, height) = (self.story(snapshot, id).await?, header_of(snapshot).height);
        let own_rows = self.own_rows(snapshot, &story).await?;
        let placed = self.open_all(story.revisions(), height).await?;
        let (mut revisions, mut authors) = (Vec::new(), Authors::of(self.client(), self.broker_id()));
        if let (Placed { old: Some(_), .. }, load) = &placed[0] {
            let (key, heights) = self.old_heights(id, height).await?;
            for write in self.client().writes(&key, heights).await? {
                let Some(old) = Recorded::parse(&write.row) else { continue };
                let (transaction, appointment) = (write.id.to_string(), old.record.show(load.clone()));
                revisions.push(Revision {
                    height: old.written.0,
                    time: write.time.0,
                    by: authors.name(&write.row).await?,
                    transaction,
                    appointment,
                });
            }
        }
        let deadline = archive_deadline();
        for (placed, load) in placed {
            let made = if placed.is_lapse() {
                let before = Height(revisions.last().map_or(0, |last| last.height));
                let lapsed = LapseHeights::new(self.client(), [before, height])
                    .at_latest(placed.moment.time, deadline)
                    .await;
                lapsed.map(|(height, is_exact)| {
                    (height, format!("lapse-{}{height}", if is_exact { "" } else { "by-" }))
                })
            } else {
                let made = self.lineage().height_of(placed.moment).zip(placed.moment.position);
                made.map(|(height, at)| (height, format!("{}-{height}-{}", at.generation, at.index)))
            };
            let by = match own_rows.get(&placed.moment) {
                Some(row) => authors.name(row).await?,
                None => None,
            };
            let (time, appointment) = (placed.moment.time.0, placed.show(load));
            revisions.extend(made.map(|(Height(height), transaction)| Revision {
                height,
                time,
                by,
                transaction,
                appointment,
            }));
        }
        Ok(AppointmentHistory { height: height.0, revisions })
    }
}
