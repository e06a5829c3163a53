//! Following a facility's plan and doors: each row of its folder, and each hold that lapses.

use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::{At, Changes, Errand, Place, Watched};
use proofs::claims::{Entry, Kind, Page, Resource};
use proofs::row::Row;
use proofs::{Height, Time};
use tokio::time::timeout;

use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::time::{DAY_MINUTES, Minute};
use crate::ops::follow::follower::Follower;
use crate::ops::follow::lapses::Lapse;
use crate::ops::follow::tags::Tags;
use crate::{Error, Freight};

/// A hold lasts 7 days at most, and is made before its appointment starts.
const HELD_MINUTES_MAX: u32 = 8 * DAY_MINUTES;
/// How often a watch looks whether a broker has left.
const DEPARTURE_PAUSE: Duration = Duration::from_secs(2);

/// A place in the changes to a facility's plan and doors. An error or a cancelled call loses no change.
pub struct FacilityWatch {
    freight: Freight,
    id: Name,
    watch: Follower,
    /// Whether the watch has the holds that were made before it began.
    has_holds: bool,
    loading: Errand<Result<Vec<Lapse>, Error>>,
    /// Rows that the watch has passed and that have not been returned yet, with a place that they follow.
    pending: Option<(Place, Changes)>,
    dating: Errand<Result<Vec<Lapse>, client::Error>>,
    /// Kept up for a feed, from the [first page](first_page) on.
    pub(crate) tags: Option<Tags>,
    /// The height of its last answer.
    told: Height,
}

/// All that has happened at a facility since the place `from`.
#[derive(Clone)]
pub struct Passed {
    pub from: Place,
    pub changes: Changes,
    pub lapses: Vec<Lapse>,
}

/// The first page that a watch which has got to `time` knows of.
fn first_page(time: Time) -> Page {
    Minute::of_block(time).minus(HELD_MINUTES_MAX).page()
}

/// Adds the claim in `row` to any `tags`, and returns its lapse.
fn take_in(row: &Row, tags: Option<&Tags>) -> Option<Lapse> {
    let (resource, entry) = Entry::parse(row)?;
    tags.into_iter().for_each(|tags| tags.add(&entry));
    Lapse::of(&resource, &entry)
}

impl Freight {
    /// Follows a facility's plan and doors after `from`.
    pub fn watch_facility(&self, facility: &str, from: impl Into<Place>) -> Result<FacilityWatch, Error> {
        let id = Name::new("facility", facility)?;
        let watch = Follower::new(self.client(), old_keys::facility(&id), from.into());
        let (has_holds, loading, pending, dating) = Default::default();
        Ok(FacilityWatch {
            told: watch.place().height(),
            freight: self.clone(),
            id,
            watch,
            has_holds,
            loading,
            pending,
            dating,
            tags: None,
        })
    }

    async fn lapses_after(
        self,
        resource: Resource,
        from: Place,
        tags: Option<Tags>,
    ) -> Result<Vec<Lapse>, Error> {
        let time = self.date_of(from).await?;
        let pages = resource.pages(first_page(time)..=Page::LAST);
        let keep = |row| take_in(&row, tags.as_ref()).filter(|lapse| time < lapse.time);
        let at = At::AtLeast(from.height().max(self.client().tip().height));
        Ok(self.client().sift(&pages.folder, Some((&pages.after, &pages.before)), at, keep).await?.0)
    }
}

impl FacilityWatch {
    /// Every change up to here has been returned.
    pub fn place(&self) -> Place {
        self.pending.as_ref().map_or(self.watch.place(), |(from, _)| *from)
    }

    /// Waits for at least one change. There are no rows if only a hold's time has run out, or a broker has left the federation.
    #[boxed]
    pub async fn next(&mut self) -> Result<Changes, Error> {
        let changes = loop {
            match timeout(DEPARTURE_PAUSE, self.pass()).await {
                Ok(passed) => break passed?.changes,
                Err(_) if self.has_passed_departure().await => {
                    break Changes { rows: Vec::new(), to: self.place() };
                }
                Err(_) => {}
            }
        };
        self.told = changes.to.height();
        Ok(changes)
    }

    /// A broker that leaves frees its doors, or strands its visitors, and that writes no row.
    async fn has_passed_departure(&self) -> bool {
        let (client, passed) = (self.freight.client(), self.told.next()..=self.place().height());
        // This learns of all that have left, and reads nothing unless the tip counts more than are known.
        _ = Box::pin(client.is_expelled(self.freight.broker_id(), &client.tip())).await;
        client
            .known_expelled()
            .into_iter()
            .filter_map(|it| client.expelled_at(it))
            .any(|at| passed.contains(&at))
    }

    pub(crate) fn kept_bytes(&self) -> usize {
        self.watch.lapses.bytes() + self.tags.as_ref().map_or(0, Tags::bytes)
    }

    pub(crate) async fn pass(&mut self) -> Result<Passed, Error> {
        loop {
            if self.pending.is_none() {
                self.pending = Some((self.watch.place(), self.step().await?));
            }
            let (freight, all, to) = (self.freight.clone(), self.watch.lapses.clone(), self.watch.place());
            let lapses =
                self.dating.finish(async move { all.due_at(freight.client(), to.height()).await }).await?;
            lapses.last().into_iter().for_each(|last| self.watch.lapses.pass(last.time));
            let (from, changes) = self.pending.take().expect("there has been a step");
            if !changes.rows.is_empty() || !lapses.is_empty() {
                return Ok(Passed { from, changes, lapses });
            }
        }
    }

    async fn step(&mut self) -> Result<Changes, Error> {
        if !self.watch.has_switched() {
            return Ok(self.watch.next(None).await?);
        }
        let title = self.freight.title(&self.freight.at_tip().snapshot().await?, &self.id, None).await?;
        if let Some(title) = title.as_ref().filter(|_| !self.has_holds) {
            let load = self.freight.clone().lapses_after(
                title.resource.clone(),
                self.watch.place(),
                self.tags.clone(),
            );
            self.watch.lapses.extend(self.loading.finish(load).await?);
            self.has_holds = true;
        }
        let deed = Watched::Key(self.id.of_kind(Kind::Facility).deed_key());
        let watched = title.map_or(deed, |title| Watched::Folder(title.resource.folder()));
        let changes = self.watch.next(Some(watched)).await?;
        self.watch.lapses.extend(changes.rows.iter().filter_map(|row| take_in(row, self.tags.as_ref())));
        if let Some((tags, (_, first))) = self.tags.as_ref().zip(changes.rows.iter().find_map(Entry::parse)) {
            tags.prune(first_page(first.time));
        }
        Ok(changes)
    }
}
