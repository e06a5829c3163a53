//! Following every change to the appointments at one facility. One [`FacilityWatch`] misses no revision.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::{Changes, Errand, Place, Snapshot, Watched};
use proofs::claims::{Entry, Fact, Kind, Target};
use proofs::row::Row;
use proofs::{BrokerId, Height};
use tokio::time::{Instant, sleep_until, timeout_at};

use crate::fetch::former_plans::name_of_plans;
use crate::fetch::stories::Sighted;
use crate::model::old_keys;
use crate::ops::dock::visits::{Dock, by_appointment};
use crate::ops::follow::facility::Passed;
use crate::ops::follow::lapses::Lapse;
use crate::ops::follow::recall::RETRY_PAUSE;
use crate::ops::follow::tags::Tags;
use crate::replay::frozen::Recorded;
use crate::replay::story::{Placed, Story};
use crate::replay::timeline;
use crate::{AppointmentChange, AppointmentChanges, ChangeFeed, Error, FacilityWatch, Freight};

/// A feed that has caught up says how far it has got this often, so that a stored cursor stays recent.
const PROGRESS_PAUSE: Duration = Duration::from_secs(15);
const LOOK_PAUSE: Duration = Duration::from_millis(100);

/// A place in the changes to a facility's appointments. An error or a cancelled call loses no change.
pub struct VisitFeed {
    dock: Dock,
    watch: FacilityWatch,
    /// What the watch has passed, and has not been told yet.
    pending: Option<Step>,
    /// It also says whether it had every former plan that it needed.
    telling: Errand<Result<(Vec<AppointmentChange>, bool), Error>>,
    tags: Tags,
    /// The place since which it cannot tell what plans have done, and when to try again.
    unjudged: Option<(Place, Instant)>,
}

#[derive(Clone)]
enum Step {
    Passed(Passed),
    /// Another try at the plans since this place.
    Retry(Place),
}

/// A broker's own feed, or that of one of its facilities. Its methods are those of [`ChangeFeed`].
pub enum Feed {
    Own(Box<ChangeFeed>),
    Visits(Box<VisitFeed>),
}

/// What [`Feed::next_or_progress`] has yet to say.
pub struct Progress {
    /// The feed has caught up once it is here.
    goal: Height,
    /// See [`ChangeFeed::has_polled`].
    has_polled: bool,
    due: Instant,
    unread: Vec<String>,
}

impl Freight {
    /// For a feed that begins now.
    #[boxed]
    pub async fn progress(&self) -> Result<Progress, Error> {
        Ok(Progress {
            goal: self.client().fresh_height().await?,
            has_polled: false,
            due: Instant::now(),
            unread: Vec::new(),
        })
    }

    /// Follows this broker's appointments after `from`, or else every broker's at its facility `visitors_at`.
    #[boxed]
    pub async fn feed(&self, visitors_at: Option<&str>, from: Place) -> Result<Feed, Error> {
        Ok(match visitors_at {
            Some(facility) => Feed::Visits(self.dock(facility)?.changes(from).await?.into()),
            None => Feed::Own(self.changes(from).into()),
        })
    }
}

impl Dock {
    /// Follows the changes after `from`, as [`Freight::changes`] does. Each has the sequence that its holder sees.
    #[boxed]
    pub async fn changes(&self, from: Place) -> Result<VisitFeed, Error> {
        let is_owned = || async { self.owned(&self.freight.at_tip().snapshot().await?).await };
        // Only a fresh read shows that there is no such facility, and only one that seems not to exist needs that.
        if let Err(Error::NotFound(_)) = is_owned().await {
            self.freight.client().fresh_height().await?;
        }
        is_owned().await?;
        let mut watch = self.freight.watch_facility(self.id.folded(), from)?;
        let tags = watch.tags.insert(Tags::default()).clone();
        Ok(VisitFeed {
            dock: self.clone(),
            watch,
            pending: None,
            telling: Errand::default(),
            tags,
            unjudged: None,
        })
    }

    /// The changes that some rows of the facility's folder and some lapses made, and whether [those are all](Self::unnoted).
    async fn revisions(&self, passed: Passed, tags: &Tags) -> Result<(Vec<AppointmentChange>, bool), Error> {
        let Passed { from, changes: Changes { rows, to }, lapses } = passed;
        let entries = Vec::from_iter(rows.iter().filter_map(Entry::parse).map(|(_, entry)| entry));
        let moments =
            BTreeSet::from_iter(entries.iter().map(Entry::moment).chain(lapses.iter().map(Lapse::moment)));
        let mut touched = BTreeSet::from_iter(entries.iter().map(|entry| {
            let target = match entry.fact {
                Fact::Claim { .. } | Fact::Given { .. } => Some(Target::Claim(entry.position)),
                Fact::Amendment { target, .. } => Some(target),
                Fact::Eviction => None,
            };
            (entry.page, entry.holder, target)
        }));
        touched.extend(lapses.iter().map(|it| (it.page, it.holder, Some(Target::Claim(it.claim)))));
        let pages = BTreeSet::from_iter(touched.iter().map(|(page, ..)| [*page; 2]));
        let snapshot = &self.freight.at_least(to.height()).snapshot().await?;
        let (survey, mut sightings) = self.sightings(snapshot, Vec::from_iter(pages)).await?;
        let resource = survey.site.resource().clone();
        drop(survey);
        sightings.retain(|it| {
            [Some(it.target), None].iter().any(|target| touched.contains(&(it.page, it.holder, *target)))
        });
        let mut stories = self.stories(snapshot, by_appointment(sightings)).await?;
        self.renumber(snapshot, &mut stories, tags).await?;
        let mut changes = Vec::new();
        let mut made = Box::pin(self.old_revisions(&rows, from, to.height())).await?;
        made.extend(self.freight.changes_made(&stories, &moments, [from.height(), to.height()]).await?);
        for (holder, change) in made {
            let appointment = change.appointment.into_visit_of(self.freight.name_of(holder).await?);
            changes.push(AppointmentChange { appointment, ..change });
        }
        let (plan, heights @ [_, to]) = (resource.plan_key(None), [from.height(), to.height()]);
        let (unnoted, are_all) = if rows.iter().any(|row| row.key == plan) {
            Box::pin(self.unnoted(&resource, heights)).await?
        } else {
            // A revision says nothing of an edit's stranding that has no note, and would seem to end it.
            let is_outdated = |it: &Placed| {
                let (lineage, edited) = (self.freight.lineage(), it.site.saved_at());
                moments.contains(&it.moment)
                    && lineage.height_of(it.moment).max(edited) <= Some(to)
                    && it.claims.iter().any(|claim| lineage.height_of(timeline::made(claim)) <= edited)
                    && it.is_outdated(self.freight.now())
            };
            let found = stories.iter().map(Story::newest).filter(is_outdated).collect();
            (Box::pin(self.unsaved(found, to)).await?, true)
        };
        changes.extend(unnoted);
        Ok((changes, are_all))
    }

    /// A modified client can use an id in pages that its record does not name. Has `stories` count the revisions there too.
    async fn renumber(&self, snapshot: &Snapshot, stories: &mut [Story], tags: &Tags) -> Result<(), Error> {
        let strays = Sighted::from_iter(stories.iter().filter_map(|story| {
            let (holder, id) = story.whose();
            let pages = tags.pages(holder, id.tag());
            (!pages.is_subset(&story.pages())).then(|| (story.whose(), &pages | &story.pages()))
        }));
        if !strays.is_empty() {
            let whole = self.stories(snapshot, strays).await?;
            let whole = BTreeMap::from_iter(whole.iter().map(|story| (story.whose(), story)));
            for story in stories {
                whole.get(&story.whose()).into_iter().for_each(|whole| story.number_as_in(whole));
            }
        }
        Ok(())
    }

    /// Version 1's revisions after a place and up to a height. They are in the records of those who wrote the cells among `rows`.
    async fn old_revisions(
        &self,
        rows: &[Row],
        from: Place,
        to: Height,
    ) -> Result<Vec<(BrokerId, AppointmentChange)>, Error> {
        let (client, cells, mut made) = (self.freight.client(), old_keys::facility(&self.id), Vec::new());
        let is_here = |row: &Row| {
            row.position.height <= to && Recorded::parse(row).is_some_and(|old| old.facility == self.id)
        };
        let holders =
            BTreeSet::from_iter(rows.iter().filter(|row| cells.holds(&row.key)).map(|row| row.writer.broker));
        for holder in holders {
            let folder = old_keys::records(&client.broker_name(holder).await?);
            let (mut watch, mut records) = (client.watch(Watched::Folder(folder), from), Vec::new());
            while watch.place().height() < to {
                records.extend(
                    watch.next_or(move |height| to <= height).await?.rows.into_iter().filter(is_here),
                );
            }
            made.extend(
                self.freight.old_changes(holder, &records, to).await?.into_iter().map(|it| (holder, it)),
            );
        }
        made.sort_by_key(|(_, change)| change.height);
        Ok(made)
    }
}

impl VisitFeed {
    /// The cursor to store: every change up to this place has been returned.
    pub fn place(&self) -> Place {
        match (self.unjudged, &self.pending) {
            (Some((from, _)), _) | (None, &Some(Step::Passed(Passed { from, .. }))) => from,
            _ => self.watch.place(),
        }
    }

    /// Waits for at least one change, or a change in what is unread.
    #[boxed]
    pub async fn next(&mut self) -> Result<AppointmentChanges, Error> {
        loop {
            if self.pending.is_none() {
                self.pending = Some(self.step().await?);
            }
            let (dock, tags, to) = (self.dock.clone(), self.tags.clone(), self.watch.place().height());
            let resource = dock.freight.own_resource(&dock.id, Kind::Facility);
            let (step, plans) =
                (self.pending.clone().expect("there has been a step"), name_of_plans(&resource));
            let tell = async move {
                match step {
                    Step::Passed(passed) => dock.revisions(passed, &tags).await,
                    Step::Retry(from) => {
                        let (changes, are_all) =
                            Box::pin(dock.unnoted(&resource, [from.height(), to])).await?;
                        Ok((if are_all { changes } else { Vec::new() }, are_all))
                    }
                }
            };
            let (changes, are_all) = self.telling.finish(tell).await?;
            let (from, was_unjudged) = (self.place(), self.unjudged.is_some());
            if matches!(self.pending.take(), Some(Step::Retry(_))) || !was_unjudged {
                self.unjudged = (!are_all).then(|| (from, Instant::now() + RETRY_PAUSE));
            }
            if !changes.is_empty() || was_unjudged != self.unjudged.is_some() {
                let (height, unread) =
                    (self.place().height().0, Vec::from_iter(self.unjudged.and(Some(plans))));
                return Ok(AppointmentChanges { height, changes, unread, ..Default::default() });
            }
        }
    }

    async fn step(&mut self) -> Result<Step, Error> {
        let Some((from, due)) = self.unjudged else { return self.watch.pass().await.map(Step::Passed) };
        tokio::select! {
            biased;
            () = sleep_until(due) => Ok(Step::Retry(from)),
            passed = self.watch.pass() => passed.map(Step::Passed),
        }
    }
}

impl Feed {
    pub fn place(&self) -> Place {
        match self {
            Self::Own(feed) => feed.place(),
            Self::Visits(feed) => feed.place(),
        }
    }

    pub fn height(&self) -> Height {
        self.place().height()
    }

    #[boxed]
    pub async fn next(&mut self) -> Result<AppointmentChanges, Error> {
        match self {
            Self::Own(feed) => feed.next().await,
            Self::Visits(feed) => feed.next().await,
        }
    }

    /// The same as [`Self::next`]. With `progress`, it also says when the feed has caught up, and from then on how far it has got.
    #[boxed]
    pub async fn next_or_progress(
        &mut self,
        progress: Option<&mut Progress>,
    ) -> Result<AppointmentChanges, Error> {
        let Some(progress) = progress else { return self.next().await };
        loop {
            progress.has_polled |=
                self.height() >= progress.goal && !matches!(self, Self::Own(feed) if !feed.has_polled());
            if progress.has_polled && progress.due <= Instant::now() {
                progress.due = Instant::now() + PROGRESS_PAUSE;
                let (height, unread) = (self.height().0, progress.unread.clone());
                return Ok(AppointmentChanges { height, unread, caught_up: true, ..Default::default() });
            }
            // A feed passes blocks that change nothing without waking its caller.
            if let Ok(told) = timeout_at(progress.due.max(Instant::now() + LOOK_PAUSE), self.next()).await {
                return told.inspect(|told| progress.unread.clone_from(&told.unread));
            }
        }
    }

    #[boxed]
    pub async fn kept_bytes(&mut self) -> Result<usize, Error> {
        match self {
            Self::Own(feed) => feed.kept_bytes().await,
            Self::Visits(feed) => Ok(feed.watch.kept_bytes()),
        }
    }
}
