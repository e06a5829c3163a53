//! Following every change to a broker's appointments, whether one of its own peers or a facility's owner made it.
//!
//! Seats copy every row about the broker's claims into one folder, so one watch that stops at each lapse misses no
//! revision. A stranding that its owner has not noted becomes a revision once the feed's [`Portfolio`] has found it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use client::{Changes, Errand, Place, Snapshot};
use proofs::claims::{Copies, Entry, Fact, Kind, Moment, Page, Position, Resource, Tag, Target};
use proofs::row::Row;
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use utoipa::ToSchema;

use crate::model::name::Id;
use crate::model::old_keys;
use crate::ops::abandoned::StrandedSpace;
use crate::ops::follow::follower::Follower;
use crate::ops::follow::lapses::{Lapse, LapseHeights};
use crate::ops::frozen::Recorded;
use crate::ops::lookup::unsieved;
use crate::ops::portfolio::{Polls, Portfolio, Suspects};
use crate::ops::story::{Placed, Story};
use crate::{Appointment, ChangeKind, Error, Freight};

/// While a feed has suspects, it looks this often whether its watch has passed their plans.
const SUSPECT_PAUSE: Duration = Duration::from_millis(250);

/// Some claims of some pages, by position. `None` stands for all of the broker's claims in a page.
pub type Targets = BTreeMap<(Resource, Page), BTreeSet<Option<Position>>>;
/// The appointments of which a feed has told the opposite of their newest revision, each with that revision's sequence.
type Unsaved = BTreeMap<Id, u32>;

/// A place in the changes to a broker's appointments. An error or a cancelled call loses no change.
pub struct ChangeFeed {
    freight: Freight,
    watch: Follower,
    /// Rows that the watch has passed and that have not been told yet, with a place that they follow.
    pending: Option<(Place, Changes)>,
    telling: Errand<Result<Vec<AppointmentChange>, Error>>,
    /// It is loaded once the feed has passed the switch to version 2.
    portfolio: Option<Arc<Portfolio>>,
    loading: Errand<Result<Portfolio, Error>>,
    polls: Polls,
    suspects: Suspects,
    unsaved: Unsaved,
    stranded_spaces: Vec<StrandedSpace>,
}

/// Every change after the last batch and up to `height`, in the order of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AppointmentChanges {
    /// A new feed from here misses nothing and repeats nothing.
    pub height: u64,
    pub changes: Vec<AppointmentChange>,
    /// This broker's pallets on runs whose owners have left the federation. A new feed tells of them again, until they are
    /// given back or their day is past.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stranded_spaces: Vec<StrandedSpace>,
}

/// One change. The appointment's id and sequence together name the change for good, unless it is `unsaved`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct AppointmentChange {
    pub kind: ChangeKind,
    /// The certified block that made the change.
    pub height: u64,
    /// As the change left it.
    pub appointment: Appointment,
    /// Present, as true, for a stranding or its end that the owner has not noted and that this program cannot. That is no
    /// revision: the sequence is as before, `height` is where the feed had got to, and a new feed tells of the stranding again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsaved: bool,
}

impl Appointment {
    /// The change that left the appointment as it is.
    pub fn last_change(&self) -> ChangeKind {
        self.change
    }

    fn changed_at(self, height: Height) -> AppointmentChange {
        AppointmentChange { kind: self.change, height: height.0, appointment: self, unsaved: false }
    }
}

impl Freight {
    /// Follows the changes after `from`, however old that is. Unless it is surely of this log, the feed gives only
    /// [`client::Error::LostPlace`].
    pub fn changes(&self, from: impl Into<Place>) -> ChangeFeed {
        let watch = Follower::new(self.client(), old_keys::records(self.broker_name()), from.into());
        let (pending, telling, portfolio, loading, polls, suspects, unsaved) = Default::default();
        ChangeFeed {
            freight: self.clone(),
            watch,
            pending,
            telling,
            portfolio,
            loading,
            polls,
            suspects,
            unsaved,
            stranded_spaces: Vec::new(),
        }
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

    /// The revisions that `copies` and `lapses` made, after one height and up to another.
    async fn new_changes(
        &self,
        portfolio: &Portfolio,
        (copies, lapses): (&[Row], &[Lapse]),
        [from, to]: [Height; 2],
    ) -> Result<Vec<AppointmentChange>, Error> {
        let (mut tags, mut moments): (BTreeSet<_>, BTreeSet<_>) =
            lapses.iter().map(|lapse| (lapse.tag, lapse.moment())).unzip();
        let mut amended = Targets::new();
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
        let snapshot = &self.at_least(to).snapshot().await?;
        tags.extend(self.tags_of(snapshot, &amended).await?);

        let stories =
            self.stories(snapshot, &Vec::from_iter(tags.into_iter().filter_map(Id::in_tag))).await?;
        for story in &stories {
            // A note may be false, or may have been overtaken.
            if story.newest().is_untold(self.now()) {
                portfolio.doubt(story.survey.site.resource().clone());
            }
        }
        moments.last().into_iter().for_each(|last| portfolio.prune(last.time));
        Ok(self
            .changes_made(&stories, &moments, [from, to])
            .await?
            .into_iter()
            .map(|(_, change)| change)
            .collect())
    }

    /// The revisions of `stories` that were made at `moments`, after one height and up to another, each with its holder.
    pub(crate) async fn changes_made(
        &self,
        stories: &[Story],
        moments: &BTreeSet<Moment>,
        [from, to]: [Height; 2],
    ) -> Result<Vec<(BrokerId, AppointmentChange)>, Error> {
        let mut revisions = Vec::new();
        for story in stories {
            let made = story.moments().enumerate().filter(|(_, moment)| moments.contains(moment));
            revisions.extend(made.map(|(index, _)| story.revision(index)));
        }
        let (mut dated, mut lapses) = (Vec::new(), LapseHeights::new(self.client(), [from, to]));
        for placed in revisions {
            let height = match placed.moment.position {
                Some(position) => Some(position.height),
                None => lapses.of(placed.moment.time).await?,
            };
            dated.extend(height.map(|height| (height, placed)));
        }
        dated.sort_by_key(|(height, placed)| (*height, placed.moment, placed.id));
        let (heights, revisions): (Vec<_>, _) = dated.into_iter().unzip();
        let opened = self.open_all(revisions, to).await?.into_iter().zip(heights);
        Ok(opened.map(|((it, load), height)| (it.holder, it.show(load).changed_at(height))).collect())
    }

    /// The tags of this broker's claims among `targets`.
    pub(crate) async fn tags_of(
        &self,
        snapshot: &Snapshot,
        targets: &Targets,
    ) -> Result<BTreeSet<Tag>, Error> {
        let (own, mut tags) = (Copies(self.broker_id()), BTreeSet::new());
        let ranges = targets.keys().map(|(resource, page)| unsieved(own.at(resource, *page)[0].clone()));
        for (rows, ((resource, page), targets)) in
            snapshot.scan(&Vec::from_iter(ranges)).await?.iter().zip(targets)
        {
            let wants_all = targets.contains(&None);
            for (_, entry) in rows.iter().filter_map(Entry::parse_copy) {
                if let Fact::Claim { tag, .. } = entry.fact {
                    tags.extend((wants_all || targets.contains(&Some(entry.position))).then_some(tag));
                }
            }
            if wants_all {
                tags.extend(Box::pin(self.old_tags(snapshot, resource, *page)).await?);
            }
        }
        Ok(tags)
    }

    /// What the plans in force have done to the appointments `ids`, where a feed that has got to `to` has told otherwise.
    /// A kiosk may not write, and an owner may have barred the holder, so no revision need ever say so.
    async fn unsaved_changes(
        &self,
        ids: &[Id],
        unsaved: &Unsaved,
        to: Height,
    ) -> Result<Vec<AppointmentChange>, Error> {
        let (stories, now) = (self.stories(&self.at_least(to).snapshot().await?, ids).await?, self.now());
        let mut found = Vec::from_iter(stories.iter().map(|story| story.newest()));
        // A later revision is checked when the feed comes to it.
        found.retain(|it| {
            let is_told = unsaved.get(&it.id) == Some(&it.sequence);
            it.is_subject_to_edits(now)
                && self.height_of(it.moment) <= Some(to)
                && it.is_untold(now) != is_told
        });
        let change = |(placed, load): (Placed, _)| {
            let appointment = placed.check(load, now);
            let kind =
                if placed.stranding(now).is_some() { ChangeKind::Stranded } else { ChangeKind::Restored };
            AppointmentChange { kind, height: to.0, appointment, unsaved: true }
        };
        Ok(self.open_all(found, to).await?.into_iter().map(change).collect())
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

    /// Waits for at least one change, or one booking of pallets that is stranded.
    pub async fn next(&mut self) -> Result<AppointmentChanges, Error> {
        loop {
            if self.pending.is_none() {
                self.pending = Some(self.step().await?);
            }
            let (from, Changes { rows, to }) = self.pending.clone().expect("there has been a step");
            let (freight, portfolio, to) = (self.freight.clone(), self.portfolio.clone(), to.height());
            let (suspects, unsaved) = (self.suspects_by(to), self.unsaved.clone());
            let tell = async move {
                let Some(portfolio) = portfolio else { return freight.old_changes(&rows, to).await };
                let lapses = portfolio.lapses.due_at(freight.client(), to).await?;
                let mut changes =
                    freight.new_changes(&portfolio, (&rows, &lapses), [from.height(), to]).await?;
                if !suspects.is_empty() {
                    changes.extend(freight.unsaved_changes(&suspects, &unsaved, to).await?);
                }
                lapses.last().into_iter().for_each(|last| portfolio.lapses.pass(last.time));
                Ok(changes)
            };
            let changes = self.telling.finish(tell).await?;
            self.pending = None;
            self.suspects.retain(|_, plan| *plan > to);
            changes.iter().for_each(|change| self.remember(change));
            let stranded_spaces = std::mem::take(&mut self.stranded_spaces);
            if !changes.is_empty() || !stranded_spaces.is_empty() {
                return Ok(AppointmentChanges { height: to.0, changes, stranded_spaces });
            }
        }
    }

    /// About how much memory the feed keeps between changes. The first call loads that.
    pub async fn kept_bytes(&mut self) -> Result<usize, Error> {
        Ok(if self.watch.has_switched() && self.pending.is_none() {
            self.portfolio().await?.bytes()
        } else {
            self.portfolio.as_ref().map_or(0, |it| it.bytes())
        })
    }

    async fn portfolio(&mut self) -> Result<Arc<Portfolio>, Error> {
        if let Some(portfolio) = &self.portfolio {
            return Ok(portfolio.clone());
        }
        let load = Portfolio::load(self.freight.clone(), self.watch.place(), self.watch.lapses.clone());
        let loaded = self.loading.finish(load).await?;
        Ok(self.portfolio.insert(loaded.into()).clone())
    }

    fn remember(&mut self, AppointmentChange { appointment, unsaved, .. }: &AppointmentChange) {
        let id = Id::parse(&appointment.id).expect("an appointment has an id");
        if self.unsaved.remove(&id).is_none() && *unsaved {
            self.unsaved.insert(id, appointment.sequence);
        }
    }

    fn suspects_by(&self, height: Height) -> Vec<Id> {
        self.suspects.iter().filter(|(_, plan)| **plan <= height).map(|(id, _)| *id).collect()
    }

    /// Waits for the next rows, or for the watch to pass a suspect's plan. Returns the place that they follow too.
    async fn step(&mut self) -> Result<(Place, Changes), Error> {
        loop {
            let from = self.watch.place();
            if !self.watch.has_switched() {
                return Ok((from, self.watch.next(None).await?));
            }
            let portfolio = self.portfolio().await?;
            if !self.suspects_by(from.height()).is_empty() || !self.stranded_spaces.is_empty() {
                return Ok((from, Changes { rows: Vec::new(), to: from }));
            }
            let followed = Arc::new(self.unsaved.keys().chain(self.suspects.keys()).copied().collect());
            let watched = portfolio.watched();
            tokio::select! {
                biased;
                (suspects, spaces) = self.polls.next(&portfolio, followed) => {
                    self.suspects.extend(suspects);
                    self.stranded_spaces.extend(spaces);
                }
                changes = self.watch.next(Some(watched.clone())) => {
                    let changes = changes?;
                    portfolio.add(&changes.rows);
                    if changes.rows.is_empty() || portfolio.watched() == watched {
                        return Ok((from, changes));
                    }
                    // A new claim's owner may have amended that claim within these very blocks.
                    let first = changes.rows[0].position.height;
                    self.watch.go_back(self.freight.client().vouched_place(first.previous()));
                    return Ok((from, Changes { rows: Vec::new(), to: self.watch.place() }));
                }
                () = sleep(SUSPECT_PAUSE), if !self.suspects.is_empty() => {}
            }
        }
    }
}
