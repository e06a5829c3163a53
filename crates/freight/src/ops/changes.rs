//! Following every change to a broker's appointments, whether one of its own peers or a facility's owner made it.
//!
//! Seats copy every row about the broker's claims into one folder, so one watch that stops at each lapse misses no
//! revision. A stranding that its owner has not noted becomes a revision once the feed's [`Portfolio`] has found it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::{Changes, Errand, Place};
use futures::future::join_all;
use proofs::claims::{Entry, Moment, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Height};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout};
use utoipa::ToSchema;

use crate::fetch::touched::Touched;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::old_keys;
use crate::model::time::Minute;
use crate::ops::abandoned::StrandedSpace;
use crate::ops::follow::backlog::{Backlog, ByResource, Causes};
use crate::ops::follow::follower::Follower;
use crate::ops::follow::lapses::{Lapse, LapseHeights};
use crate::ops::portfolio::{Polls, Portfolio, Suspects};
use crate::replay::frozen::Recorded;
use crate::replay::story::{Placed, Story};
use crate::state::plans::archive_deadline;
use crate::{Appointment, ChangeKind, Error, Freight};

/// While a feed has suspects, it looks this often whether its watch has passed their plans.
const SUSPECT_PAUSE: Duration = Duration::from_millis(250);
/// Changes wait this long for an earlier one at a facility that cannot be read, so that a passing fault reorders nothing.
const ORDER_KEPT_FOR: Duration = Duration::from_secs(45);
/// Once a step has failed, each facility has this long to be read by itself, whatever the client's patience.
const APART_TIME_MAX: Duration = Duration::from_secs(30);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const PROBE_PAUSE: Duration = Duration::from_secs(10);

/// The appointments of which a feed has told the opposite of their newest revision, each with that revision's sequence. There
/// is no sequence if the feed's reader may have heard either.
type Unsaved = BTreeMap<Id, Option<u32>>;

/// What a feed has passed, and has not told yet.
#[derive(Clone)]
struct Pending {
    /// A place that it follows.
    from: Place,
    to: Height,
    /// Version 1's records.
    records: Vec<Row>,
    causes: ByResource,
    /// Whether the causes include the lapses and the suspects.
    is_complete: bool,
}

/// A place in the changes to a broker's appointments. An error or a cancelled call loses no change.
pub struct ChangeFeed {
    freight: Freight,
    watch: Follower,
    pending: Option<Pending>,
    dating: Errand<Result<Vec<Lapse>, client::Error>>,
    /// It also gives the causes at the resources that could not be read.
    telling: Errand<Result<(AppointmentChanges, ByResource), Error>>,
    backlog: Backlog,
    /// The last batch's [`AppointmentChanges::unread`].
    unread: Vec<String>,
    /// It is loaded once the feed has passed the switch to version 2.
    portfolio: Option<Arc<Portfolio>>,
    loading: Errand<Result<Portfolio, Error>>,
    polls: Polls,
    suspects: Suspects,
    unsaved: Unsaved,
    stranded_spaces: Vec<StrandedSpace>,
    /// A poll may have written notes up to this height.
    noted_by: Height,
}

/// Every change after the last batch and up to `height`, in the order of the log.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct AppointmentChanges {
    /// A new feed from here misses nothing. It repeats no revision, unless something is `unread`.
    pub height: u64,
    pub changes: Vec<AppointmentChange>,
    /// This broker's pallets on runs that leave them off, or whose owners have left the federation. A new feed tells of them again, until they are
    /// given back or their day is past. Also those that an owner has evicted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub stranded_spaces: Vec<StrandedSpace>,
    /// The facilities and trailers that cannot be read. Their changes come once they can be, and `height` stays before those.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unread: Vec<String>,
    /// Present, as true, in a batch with no changes that says that the feed has caught up: every change that had been saved
    /// when the feed began has been told. Only a feed that was asked for `progress` has such batches.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub caught_up: bool,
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
    /// revision: the sequence is as before, `height` is where the feed had got to, and a new feed tells of it again.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unsaved: bool,
    /// If it is `unsaved`, the height of the plan that made it, which is the same in every feed.
    #[serde(skip)]
    pub since: u64,
    /// The block that made it, which is `height` unless it is `unsaved`. It is then the later of that plan's and the revision's,
    /// or the block in which the owner left, if no plan had stranded the appointment by then.
    #[serde(skip)]
    pub made: u64,
    /// Whether it is `unsaved` and its facility's owner has left, so that nothing can undo it.
    #[serde(skip)]
    pub is_final: bool,
    /// Whether it says the opposite of the revision with its sequence.
    #[serde(skip)]
    pub(crate) contradicts: bool,
}

impl Appointment {
    /// The change that left the appointment as it is.
    pub fn last_change(&self) -> ChangeKind {
        self.change
    }

    fn changed_at(self, height: Height) -> AppointmentChange {
        AppointmentChange {
            kind: self.change,
            height: height.0,
            appointment: self,
            unsaved: false,
            since: 0,
            made: height.0,
            is_final: false,
            contradicts: false,
        }
    }
}

impl Freight {
    /// How plans have left the newest revision `placed`, for a feed that has got to `to`. Former plans are read until `deadline`.
    pub(crate) async fn unsaved_change(
        &self,
        (placed, load): (Placed, Option<Load>),
        now: Minute,
        to: Height,
        deadline: Instant,
    ) -> AppointmentChange {
        let since = self.unchanged_since(&placed, deadline).await;
        let revised = placed.height(self.lineage());
        let frozen = placed.site.title.old_plan.as_ref().map(|plan| plan.position.height);
        let left = self.client().expelled_at(placed.site.resource().owner).filter(|_| {
            placed.is_owner_gone && !Placed { is_owner_gone: false, ..placed.clone() }.is_stranded(now)
        });
        let made = [revised, frozen, left].into_iter().flatten().fold(since, Height::max);
        AppointmentChange {
            kind: if placed.is_stranded(now) { ChangeKind::Stranded } else { ChangeKind::Restored },
            height: to.0,
            appointment: placed.check(load, now),
            unsaved: true,
            since: since.0,
            made: made.0,
            is_final: placed.is_owner_gone,
            contradicts: placed.is_outdated(now),
        }
    }

    /// Follows the changes after `from`, however old that is. Unless it is surely of this log, the feed gives only
    /// [`client::Error::LostPlace`].
    pub fn changes(&self, from: impl Into<Place>) -> ChangeFeed {
        let watch = Follower::new(self.client(), old_keys::records(self.broker_name()), from.into());
        let (pending, telling, portfolio, loading, polls, suspects, unsaved) = Default::default();
        ChangeFeed {
            freight: self.clone(),
            watch,
            pending,
            dating: Errand::default(),
            telling,
            backlog: Backlog::default(),
            unread: Vec::new(),
            portfolio,
            loading,
            polls,
            suspects,
            unsaved,
            stranded_spaces: Vec::new(),
            noted_by: Height(0),
        }
    }

    /// The changes that `holder`'s `records` of version 1 tell of, which were written up to height `to`.
    pub(crate) async fn old_changes(
        &self,
        holder: BrokerId,
        records: &[Row],
        to: Height,
    ) -> Result<Vec<AppointmentChange>, Error> {
        let records = Vec::from_iter(records.iter().filter_map(Recorded::parse));
        let places = Vec::from_iter(records.iter().map(|old| Some((holder, old.id))));
        let loads = self.loads(&places, to).await?;
        Ok(records
            .into_iter()
            .zip(loads)
            .map(|(old, load)| old.record.show(load).changed_at(old.written))
            .collect())
    }

    /// All that `causes` made, after one height and up to another.
    async fn effects(
        &self,
        (portfolio, unsaved): (&Portfolio, &Unsaved),
        Causes { copies, lapses, suspects }: &Causes,
        [from, to]: [Height; 2],
    ) -> Result<AppointmentChanges, Error> {
        let mut changes = Box::pin(self.new_changes(portfolio, (copies, lapses), [from, to])).await?;
        if !suspects.is_empty() {
            let mut unsaved = unsaved.clone();
            changes.iter().for_each(|change| remember(&mut unsaved, change));
            changes.extend(Box::pin(self.unsaved_changes(suspects, &unsaved, to)).await?);
        }
        let stranded_spaces = Box::pin(self.evicted_spaces(copies, to)).await?;
        Ok(AppointmentChanges { changes, stranded_spaces, ..Default::default() })
    }

    /// The same, but for the resources that stay unreadable while the log goes on. Their causes are given back.
    async fn readable_effects(
        &self,
        feed: (&Portfolio, &Unsaved),
        mut causes: ByResource,
        heights: [Height; 2],
    ) -> Result<(AppointmentChanges, ByResource), Error> {
        let (began, mut unread) = (Instant::now(), ByResource::new());
        loop {
            let (mut all, height) = (Causes::default(), self.client().tip().height);
            causes.values().for_each(|some| all.add(some.clone()));
            let trouble = match self.effects(feed, &all, heights).await {
                Ok(changes) => return Ok((changes, unread)),
                Err(trouble) => trouble,
            };
            sleep(RETRY_PAUSE).await;
            let apart = Vec::from_iter(
                causes.values().map(|some| timeout(APART_TIME_MAX, self.effects(feed, some, heights))),
            );
            let apart = Vec::from_iter(join_all(apart).await.iter().map(|it| !matches!(it, Ok(Ok(_)))));
            if apart.contains(&true) && self.client().latest().await?.height == height || causes.is_empty() {
                return Err(trouble);
            }
            if began.elapsed() >= ORDER_KEPT_FOR {
                if !apart.contains(&true) {
                    return Err(trouble);
                }
                let mut has_failed = apart.into_iter();
                unread.extend(causes.extract_if(.., |_, _| has_failed.next() == Some(true)));
            }
        }
    }

    /// The revisions that `copies` and `lapses` made, after one height and up to another.
    async fn new_changes(
        &self,
        portfolio: &Portfolio,
        (copies, lapses): (&[Row], &[Lapse]),
        [from, to]: [Height; 2],
    ) -> Result<Vec<AppointmentChange>, Error> {
        let (mut moments, mut touched) =
            (BTreeSet::from_iter(lapses.iter().map(Lapse::moment)), Touched::default());
        for (resource, entry) in copies.iter().filter_map(Entry::parse_copy) {
            moments.insert(entry.moment());
            touched.add(resource, &entry);
        }
        let snapshot = &self.at_least(to).snapshot().await?;
        let mut ids = self.ids_touched(snapshot, touched).await?.ids();
        ids.extend(lapses.iter().filter_map(|lapse| Id::in_tag(lapse.tag)));

        let stories = self.stories(snapshot, &Vec::from_iter(ids)).await?;
        for story in &stories {
            // A note may be false, or may have been overtaken.
            if story.newest().is_outdated(self.now()) {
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
        // A stop that goes to another facility ends one appointment and books another. The last word on that stop is the booking.
        dated.sort_by_key(|(height, placed)| (*height, placed.moment, placed.state.holds_door(), placed.id));
        let (heights, revisions): (Vec<_>, _) = dated.into_iter().unzip();
        let opened = self.open_all(revisions, to).await?.into_iter().zip(heights);
        Ok(opened.map(|((it, load), height)| (it.holder, it.show(load).changed_at(height))).collect())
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
            let is_told =
                unsaved.get(&it.id).map_or(Some(false), |told| told.map(|told| told == it.sequence));
            it.is_subject_to_edits(now)
                && self.lineage().height_of(it.moment) <= Some(to)
                && Some(it.is_outdated(now)) != is_told
        });
        let (opened, mut changes) = (self.open_all(found, to).await?, Vec::new());
        let deadline = archive_deadline();
        for each in opened {
            changes.push(self.unsaved_change(each, now, to, deadline).await);
        }
        Ok(changes)
    }
}

fn remember(unsaved: &mut Unsaved, AppointmentChange { appointment, contradicts, .. }: &AppointmentChange) {
    let id = Id::parse(&appointment.id).expect("an appointment has an id");
    unsaved.remove(&id);
    unsaved.extend(contradicts.then_some((id, Some(appointment.sequence))));
}

impl ChangeFeed {
    /// The cursor to store: every change up to this place has been returned. It also rises while nothing changes,
    /// so a program that gives [`Self::next`] a timeout and stores the cursor has less to catch up on after a restart.
    pub fn place(&self) -> Place {
        let untold = self.backlog.places().chain(self.pending.as_ref().map(|pending| pending.from));
        untold.min_by_key(Place::height).unwrap_or(self.watch.place())
    }

    pub fn height(&self) -> Height {
        self.place().height()
    }

    /// Whether it has told of all that its first polls have found, which no row need tell of.
    pub(crate) fn has_polled(&self) -> bool {
        let is_all_told =
            self.suspects.is_empty() && self.stranded_spaces.is_empty() && self.pending.is_none();
        !self.watch.has_switched()
            || self.polls.has_gone_round() && is_all_told && self.noted_by <= self.height()
    }

    /// Waits for at least one change, one booking of pallets that is stranded, or a change in what is unread.
    #[boxed]
    pub async fn next(&mut self) -> Result<AppointmentChanges, Error> {
        loop {
            if self.backlog.is_full() {
                let names = self.backlog.names().join(", ");
                return Err(Error::Conflict(format!(
                    "too many changes wait for {names}, which cannot be read"
                )));
            }
            let Pending { from, to, records, causes, .. } = self.complete_step().await?;
            let (freight, portfolio, unsaved) =
                (self.freight.clone(), self.portfolio.clone(), self.unsaved.clone());
            let tell = async move {
                let Some(portfolio) = portfolio else {
                    let changes = freight.old_changes(freight.broker_id(), &records, to).await?;
                    return Ok((AppointmentChanges { changes, ..Default::default() }, ByResource::new()));
                };
                freight.readable_effects((&portfolio, &unsaved), causes, [from.height(), to]).await
            };
            let (mut told, unread) = self.telling.finish(tell).await?;
            self.pending = None;
            told.changes.iter().for_each(|change| remember(&mut self.unsaved, change));
            unread.into_iter().for_each(|(resource, causes)| self.set_aside(resource, causes, (from, to)));
            told.stranded_spaces.append(&mut self.stranded_spaces);
            (told.height, told.unread) = (self.height().0, self.unread_now());
            let was_unread = std::mem::replace(&mut self.unread, told.unread.clone());
            if !told.changes.is_empty() || !told.stranded_spaces.is_empty() || told.unread != was_unread {
                return Ok(told);
            }
        }
    }

    fn unread_now(&self) -> Vec<String> {
        [self.backlog.names(), self.polls.lost_plans.clone()].concat()
    }

    fn set_aside(&mut self, resource: Resource, causes: Causes, (from, to): (Place, Height)) {
        let portfolio = self.portfolio.clone().expect("only a feed with a portfolio has causes");
        let (freight, tried, none) = (self.freight.clone(), causes.clone(), Unsaved::new());
        self.backlog.set_aside(resource, (from, causes), async move {
            sleep(PROBE_PAUSE).await;
            while freight.effects((&portfolio, &none), &tried, [from.height(), to]).await.is_err() {
                sleep(PROBE_PAUSE).await;
            }
        });
    }

    /// The pending step, or else the next, with the lapses and the suspects that it has reached.
    async fn complete_step(&mut self) -> Result<Pending, Error> {
        if self.pending.is_none() {
            self.pending = Some(self.step().await?);
        }
        let pending = self.pending.as_mut().expect("there has been a step");
        if !pending.is_complete {
            let (client, all, to) = (self.freight.client().clone(), self.watch.lapses.clone(), pending.to);
            for lapse in self.dating.finish(async move { all.due_at(&client, to).await }).await? {
                self.watch.lapses.pass(lapse.time);
                pending.causes.entry(lapse.resource.clone()).or_default().lapses.push(lapse);
            }
            for (id, suspect) in self.suspects.extract_if(.., |_, suspect| suspect.plan <= to) {
                pending.causes.entry(suspect.resource).or_default().suspects.push(id);
            }
            self.backlog.hold_back(&mut pending.causes);
            pending.is_complete = true;
        }
        Ok(pending.clone())
    }

    /// About how much memory the feed keeps between changes. The first call loads that.
    #[boxed]
    pub async fn kept_bytes(&mut self) -> Result<usize, Error> {
        Ok(self.backlog.bytes()
            + if self.watch.has_switched() && self.pending.is_none() {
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

    /// Waits for the next rows, for a lapse, for the watch to pass a suspect's plan, or for a resource to be readable again.
    async fn step(&mut self) -> Result<Pending, Error> {
        loop {
            let from = self.watch.place();
            let (records, mut causes) = (Vec::new(), ByResource::new());
            let empty =
                Pending { from, to: from.height(), records, causes: ByResource::new(), is_complete: false };
            if !self.watch.has_switched() {
                let Changes { rows, to } = self.watch.next(None).await?;
                return Ok(Pending { to: to.height(), records: rows, ..empty });
            }
            let portfolio = self.portfolio().await?;
            if self.suspects.values().any(|it| it.plan <= from.height())
                || !self.stranded_spaces.is_empty()
                || self.unread != self.unread_now()
            {
                return Ok(empty);
            }
            let followed = Arc::new(self.unsaved.keys().chain(self.suspects.keys()).copied().collect());
            let watched = portfolio.watched();
            tokio::select! {
                           biased;
                           (suspects, spaces) = self.polls.next(&portfolio, followed) => {
                               self.unsaved.extend(suspects.iter().filter(|(_, it)| it.is_unsure).map(|(id, _)| (*id, None)));
                               if !suspects.is_empty() {
            self.noted_by = self.freight.client().tip().height;
            }
                               self.suspects.extend(suspects);
                               self.stranded_spaces.extend(spaces);
                           }
                           (from, causes) = self.backlog.next() => return Ok(Pending { from, causes, ..empty }),
                           changes = self.watch.next(Some(watched.clone())) => {
                               let Changes { rows, to } = changes?;
                               portfolio.add(&rows);
                               if !rows.is_empty() && portfolio.watched() != watched {
                                   // A new claim's owner may have amended that claim within these very blocks.
                                   let to = rows[0].position.height.previous();
                                   self.watch.go_back(self.freight.client().vouched_place(to));
                                   return Ok(Pending { to, ..empty });
                               }
                               for row in rows {
                                   if let Some((resource, _)) = Entry::parse_copy(&row) {
                                       causes.entry(resource).or_default().copies.push(row);
                                   }
                               }
                               return Ok(Pending { to: to.height(), causes, ..empty });
                           }
                           () = sleep(SUSPECT_PAUSE), if !self.suspects.is_empty() => {}
                       }
        }
    }
}
