//! The facilities where a broker has appointments. A feed fetches rows only from their owners, and polls their plans for
//! strandings that no note tells of.
//!
//! Polling goes on beside the feed's watch, so neither many facilities nor a shard that is down delays any other change.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use client::{At, Place, Watched};
use parking_lot::Mutex;
use proofs::claims::{Copies, Entry, Fact, Kind, Label, Page, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Height, Shard, Time};
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep, sleep_until};

use crate::fetch::former_plans::name_of_plans;
use crate::model::name::{Id, Name};
use crate::model::time::{DAY_MINUTES, Minute};
use crate::ops::abandoned::{BookedRuns, StrandedSpace};
use crate::ops::follow::lapses::{Lapse, Lapses};
use crate::ops::follow::recall::{RETRY_PAUSE, Recall};
use crate::replay::frozen::Recorded;
use crate::replay::story::{Placed, Story};
use crate::{Error, Freight};

/// With a read, a trip through the log and the feed's own step, a stranding is then told within 15 s.
const POLL_PERIOD: Duration = Duration::from_secs(8);
/// A poll asks one shard after another at this pace, so that it does not crowd out the broker's own reads.
const SHARD_PAUSE: Duration = Duration::from_millis(2);
/// A feed starts by reading the broker's claims of this long ago and later. It reads the rest only if it meets another owner.
const FOLLOWED_MINUTES: u32 = 31 * DAY_MINUTES;

pub struct Portfolio {
    freight: Freight,
    /// The height that the feed began from.
    from: Height,
    facilities: Mutex<BTreeMap<Resource, Held>>,
    /// The pages of version 1's appointments at facilities that were deleted with their deeds, and may be made again.
    unowned: Mutex<BTreeMap<Label, BTreeSet<Page>>>,
    owners: Mutex<Owners>,
    runs: BookedRuns,
    /// The facilities whose last check lacked a former plan, and whether the check before it did too.
    lacking: Mutex<BTreeMap<Resource, bool>>,
    pub lapses: Lapses,
}

/// The owners with whom the broker has ever had a claim. They can amend one that is long past, and a feed tells of that too.
#[derive(Default)]
struct Owners {
    known: BTreeSet<BrokerId>,
    /// Until they are all known, every owner's rows are fetched.
    are_all_known: bool,
    /// Whether a row has come from an owner that is not known, and may be a stranger that sends rubbish.
    has_met_another: bool,
}

/// What the broker has, or has had, at one facility.
struct Held {
    pages: BTreeSet<Page>,
    /// The appointments have not been held to a plan that was saved at this height or later.
    unchecked: Height,
    /// The height at which a poll found that the owner had left the federation. That counts as the facility's last plan.
    abandoned: Option<Height>,
    recall: Recall,
    /// When to look again, if a plan that an appointment was booked under could not be read.
    retry: Option<Instant>,
}

impl Held {
    fn is_due(&self, saved: Height) -> bool {
        self.unchecked <= saved || self.recall.is_due() || self.retry.is_some_and(|at| at <= Instant::now())
    }
}

/// An appointment of which a feed may have to tell with no revision.
pub struct Suspect {
    pub resource: Resource,
    /// The height of its facility's plan.
    pub plan: Height,
    /// Whether the feed's reader may have heard either that it is stranded or that it is not.
    pub is_unsure: bool,
}

pub type Suspects = BTreeMap<Id, Suspect>;

/// A feed's polls. None begins unless someone is waiting for the feed.
#[derive(Default)]
pub struct Polls {
    due: Option<Instant>,
    running: JoinSet<(Option<Shard>, Suspects)>,
    /// The shards that are being polled. `None` stands for a search for owners.
    shards: BTreeSet<Option<Shard>>,
    /// The polls of the broker's trailer runs, and the shards of those.
    of_runs: JoinSet<(Option<Shard>, Vec<StrandedSpace>)>,
    shards_of_runs: BTreeSet<Option<Shard>>,
    /// The shards of the first round's polls that have yet to end, each with whether that is of runs.
    first_round: Option<BTreeSet<(Option<Shard>, bool)>>,
    /// Names the former plans that polls keep failing to read. The feed cannot tell what those have done.
    pub lost_plans: Vec<String>,
}

/// A poll is cancelled only when the runtime shuts down, and has then found nothing.
fn found_by<T: Default>(poll: Result<T, JoinError>) -> T {
    match poll {
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        poll => poll.unwrap_or_default(),
    }
}

impl Polls {
    /// Polls until there are suspects or stranded pallets, or other plans are lost than before. A cancelled call loses none.
    #[boxed]
    pub async fn next(
        &mut self,
        portfolio: &Arc<Portfolio>,
        followed: Arc<BTreeSet<Id>>,
    ) -> (Suspects, Vec<StrandedSpace>) {
        loop {
            tokio::select! {
                           biased;
                           Some(ended) = self.running.join_next() => {
                               let (shard, suspects) = found_by(ended);
                               self.shards.remove(&shard);
            self.first_round.get_or_insert_default().remove(&(shard, false));
                               let were_lost = std::mem::replace(&mut self.lost_plans, portfolio.lost_plans());
                               if !suspects.is_empty() || were_lost != self.lost_plans {
                                   return (suspects, Vec::new());
                               }
                           }
                           Some(ended) = self.of_runs.join_next() => {
                               let (shard, spaces) = found_by(ended);
                               self.shards_of_runs.remove(&shard);
            self.first_round.get_or_insert_default().remove(&(shard, true));
                               if !spaces.is_empty() {
                                   return (Suspects::new(), spaces);
                               }
                           }
                           () = sleep_until(*self.due.get_or_insert_with(Instant::now)) => {
                               self.begin(portfolio, &followed);
            let begun = self.shards.iter().map(|it| (*it, false)).chain(self.shards_of_runs.iter().map(|it| (*it, true)));
            self.first_round.get_or_insert_with(|| begun.collect());
                               if self.running.is_empty() && !std::mem::take(&mut self.lost_plans).is_empty() {
                                   return Default::default();
                               }
                           }
                       }
        }
    }

    pub fn has_gone_round(&self) -> bool {
        self.first_round.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn begin(&mut self, portfolio: &Arc<Portfolio>, followed: &Arc<BTreeSet<Id>>) {
        self.due = Some(Instant::now() + POLL_PERIOD);
        let lacks_owners = !portfolio.unowned.lock().is_empty() || portfolio.wants_former_owners();
        if lacks_owners && self.shards.insert(None) {
            let portfolio = portfolio.clone();
            self.running.spawn(async move {
                _ = Box::pin(portfolio.find_owners()).await;
                _ = Box::pin(portfolio.find_former_owners()).await;
                (None, Suspects::new())
            });
        }
        let runs = portfolio.runs.by_shard(&portfolio.freight).into_iter();
        for ((shard, runs), nth) in
            runs.filter(|(shard, _)| self.shards_of_runs.insert(Some(*shard))).zip(0..)
        {
            let portfolio = portfolio.clone();
            self.of_runs.spawn(async move {
                sleep(SHARD_PAUSE * nth).await;
                (Some(shard), portfolio.runs.poll(&portfolio.freight, &runs).await)
            });
        }
        let idle = portfolio.by_shard().into_iter().filter(|(shard, _)| self.shards.insert(Some(*shard)));
        for ((shard, resources), nth) in idle.zip(0..) {
            let (portfolio, followed) = (portfolio.clone(), followed.clone());
            self.running.spawn(async move {
                sleep(SHARD_PAUSE * nth).await;
                (Some(shard), Box::pin(portfolio.poll(&resources, &followed)).await)
            });
        }
    }
}

impl Portfolio {
    /// Reads the claims that matter to a feed that goes on `from` a place after the switch to version 2.
    /// Their holds are added to `lapses`.
    #[boxed]
    pub async fn load(freight: Freight, from: Place, lapses: Lapses) -> Result<Self, Error> {
        let time = freight.date_of(from).await?;
        let first = Minute::of_block(time).minus(FOLLOWED_MINUTES).page();
        let portfolio = Self::read(&freight, first, from.height(), lapses).await?;
        portfolio.lapses.pass(time);
        Ok(portfolio)
    }

    /// The claims in the page `first` and later ones, at the height `from` or later.
    async fn read(freight: &Freight, first: Page, from: Height, lapses: Lapses) -> Result<Self, Error> {
        let owners = Owners { are_all_known: first == Page::FIRST, ..Owners::default() }.into();
        let (facilities, unowned, runs, lacking) = Default::default();
        let portfolio =
            Self { freight: freight.clone(), from, facilities, unowned, owners, runs, lacking, lapses };
        let (client, height) = (freight.client(), from.max(freight.client().tip().height));
        let own = Copies(freight.broker_id()).own(first..=Page::LAST);
        let add = |row| {
            portfolio.add(&[row]);
            None::<()>
        };
        client.sift(&own.folder, Some((&own.after, &own.before)), At::AtLeast(height), add).await?;
        if client.may_have_old_rows() {
            Box::pin(portfolio.add_old(first)).await?;
        }
        Ok(portfolio)
    }

    /// Adds the appointments of version 1 that reach the page `first`. Those have no copies.
    async fn add_old(&self, first: Page) -> Result<(), Error> {
        let keep = |old: Recorded| {
            (old.is_booked() && old.span.pages()[1] >= first).then(|| (old.facility, old.span.pages()))
        };
        for (id, pages) in self.freight.old_records(self.freight.at_tip().floor(), keep).await? {
            self.unowned.lock().entry(id.label()).or_default().extend(pages);
        }
        self.find_owners().await
    }

    async fn find_owners(&self) -> Result<(), Error> {
        let ids = Vec::from_iter(self.unowned.lock().keys().filter_map(Name::of_label));
        let titles = self.freight.titles(&self.freight.at_tip().snapshot().await?, &ids, None).await?;
        let unowned = &mut *self.unowned.lock();
        for title in titles.into_iter().flatten() {
            self.hold(title.resource, unowned.remove(&title.id.label()).unwrap_or_default(), Height(0));
        }
        Ok(())
    }

    fn wants_former_owners(&self) -> bool {
        let owners = self.owners.lock();
        owners.has_met_another && !owners.are_all_known
    }

    async fn find_former_owners(&self) -> Result<(), Error> {
        if self.wants_former_owners() {
            let all = Self::read(&self.freight, Page::FIRST, Height(0), Lapses::default()).await?.owners();
            let owners = &mut *self.owners.lock();
            owners.known.extend(all);
            owners.are_all_known = true;
        }
        Ok(())
    }

    fn owners(&self) -> BTreeSet<BrokerId> {
        self.owners.lock().known.clone()
    }

    /// Adds the claims among `copies`.
    pub fn add(&self, copies: &[Row]) {
        for row in copies {
            if let Some((
                resource,
                entry @ Entry { page, fact: Fact::Claim { .. } | Fact::Given { .. }, .. },
            )) = Entry::parse_copy(row)
            {
                self.lapses.extend(Lapse::of(&resource, &entry));
                match resource.name.kind {
                    Kind::Facility => self.hold(resource, [page], row.position.height),
                    Kind::Trailer => {
                        self.owners.lock().known.insert(resource.owner);
                        self.runs.add((resource, page), row.position.height);
                    }
                }
            }
        }
        let (owners, mut writers) =
            (&mut *self.owners.lock(), copies.iter().filter_map(|row| Copies::owner_in(row.key.name())));
        owners.has_met_another |= writers.any(|owner| !owners.known.contains(&owner));
    }

    fn hold(&self, resource: Resource, pages: impl IntoIterator<Item = Page>, since: Height) {
        self.owners.lock().known.insert(resource.owner);
        let facilities = &mut *self.facilities.lock();
        let held = facilities.entry(resource).or_insert(Held {
            pages: BTreeSet::new(),
            unchecked: since,
            abandoned: None,
            recall: Recall::default(),
            retry: None,
        });
        held.pages.extend(pages);
        held.unchecked = held.unchecked.min(since);
    }

    /// Has the next poll hold the appointments at `resource` to its plan, however old that is.
    pub fn doubt(&self, resource: Resource) {
        self.hold(resource, [], Height(0));
    }

    /// Forgets the claims that no longer matter to a feed which has told of a block of this `time`.
    pub fn prune(&self, time: Time) {
        let first = Minute::of_block(time).minus(FOLLOWED_MINUTES).page();
        self.unowned.lock().retain(|_, pages| pages.last() >= Some(&first));
        self.facilities.lock().retain(|_, held| {
            while held.pages.first().is_some_and(|page| *page < first) {
                held.pages.pop_first();
            }
            !held.pages.is_empty()
        });
    }

    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        const FACILITY_BYTES: usize = 256;
        let pages: usize = self
            .facilities
            .lock()
            .values()
            .map(|held| FACILITY_BYTES + 2 * size_of::<Page>() * held.pages.len())
            .sum();
        pages + FACILITY_BYTES * (self.unowned.lock().len() + self.runs.count()) + self.lapses.bytes()
    }

    /// The copies that a feed must fetch.
    pub fn watched(&self) -> Watched {
        let holder = self.freight.broker_id();
        if !self.unowned.lock().is_empty() || !self.owners.lock().are_all_known {
            return Watched::Folder(Copies(holder).folder());
        }
        Watched::Copies { holder, owners: self.owners().into_iter().collect() }
    }

    /// The facilities with an appointment to come. One proof gives the plans in one shard.
    fn by_shard(&self) -> BTreeMap<Shard, Vec<Resource>> {
        let (today, mut by_shard) = (self.freight.now().page(), BTreeMap::<_, Vec<_>>::new());
        let shards = self.freight.client().genesis().federation().settings.shards;
        for (resource, _) in
            self.facilities.lock().iter().filter(|(_, held)| held.pages.last() >= Some(&today))
        {
            by_shard.entry(shards.of(&resource.folder().hash())).or_default().push(resource.clone());
        }
        by_shard
    }

    /// Notes what new plans of `resources` strand or allow again. The suspects are the appointments there that were untold, or
    /// are `followed`. What cannot be read or noted is left for the next poll.
    async fn poll(&self, resources: &[Resource], followed: &BTreeSet<Id>) -> Suspects {
        let keys = Vec::from_iter(resources.iter().map(|resource| resource.plan_key(None)));
        let read = async { Ok::<_, Error>(self.freight.at_tip().snapshot().await?.rows(&keys).await?) };
        let (plans, mut suspects) = (read.await.unwrap_or_default(), Suspects::new());
        for (resource, plan) in resources.iter().zip(plans) {
            let saved = plan.map(|row| row.position.height).max(self.abandoned(resource).await);
            // With no such row, version 1's plan is in force.
            let saved = saved.unwrap_or_default();
            let Some(pages) = self.begin_check(resource, saved) else { continue };
            let Ok(found) = self.appointments_at(resource, pages).await else {
                self.doubt(resource.clone());
                continue;
            };
            let lacks_clocks = found
                .iter()
                .flat_map(|it| &it.site.published)
                .any(|plan| !plan.earlier_clocks.unproven.is_empty());
            if lacks_clocks {
                let retry = Some(Instant::now() + RETRY_PAUSE);
                self.facilities.lock().entry(resource.clone()).and_modify(|held| held.retry = retry);
            }
            self.freight.note_untold(&found).await;
            if found.iter().any(|placed| self.freight.owes_note(placed)) {
                self.doubt(resource.clone());
            }
            let unsure = Box::pin(self.unsure(resource, &found)).await;
            if lacks_clocks || self.facilities.lock().get(resource).is_some_and(|held| held.recall.is_stuck())
            {
                self.lacking
                    .lock()
                    .entry(resource.clone())
                    .and_modify(|is_again| *is_again = true)
                    .or_default();
            } else {
                self.lacking.lock().remove(resource);
            }
            for placed in &found {
                let is_unsure = unsure.contains(&placed.id);
                if is_unsure || placed.is_outdated(self.freight.now()) || followed.contains(&placed.id) {
                    suspects
                        .insert(placed.id, Suspect { resource: resource.clone(), plan: saved, is_unsure });
                }
            }
        }
        suspects
    }

    /// See [`Polls::lost_plans`]. A facility with nothing to come has none that matter.
    fn lost_plans(&self) -> Vec<String> {
        let (today, facilities) = (self.freight.now().page(), self.facilities.lock());
        let lacking = &mut *self.lacking.lock();
        lacking.retain(|it, _| facilities.get(it).is_some_and(|held| held.pages.last() >= Some(&today)));
        lacking.iter().filter(|(_, is_again)| **is_again).map(|(it, _)| name_of_plans(it)).collect()
    }

    /// See [`Recall::advance`].
    async fn unsure(&self, resource: &Resource, found: &[Placed]) -> BTreeSet<Id> {
        let recall = self.facilities.lock().get(resource).map(|held| held.recall.clone());
        let Some(mut recall) = recall.filter(Recall::is_due) else { return BTreeSet::new() };
        let unsure = recall.advance(&self.freight, self.from, found).await;
        self.facilities.lock().entry(resource.clone()).and_modify(|held| held.recall = recall);
        unsure
    }

    /// See [`Held::abandoned`].
    async fn abandoned(&self, resource: &Resource) -> Option<Height> {
        let client = self.freight.client();
        client.is_expelled(resource.owner, &client.tip()).await.ok().filter(|is_gone| *is_gone)?;
        Some(*self.facilities.lock().get_mut(resource)?.abandoned.get_or_insert(client.tip().height))
    }

    /// The pages to hold to the plan that was `saved` at that height, unless that has been done.
    fn begin_check(&self, resource: &Resource, saved: Height) -> Option<Vec<Page>> {
        let facilities = &mut *self.facilities.lock();
        let held = facilities.get_mut(resource).filter(|held| held.is_due(saved))?;
        (held.unchecked, held.retry) = (saved.next(), None);
        Some(held.pages.range(self.freight.now().page()..).copied().collect())
    }

    async fn appointments_at(&self, resource: &Resource, pages: Vec<Page>) -> Result<Vec<Placed>, Error> {
        let snapshot = &self.freight.at_tip().snapshot().await?;
        let all = pages.into_iter().map(|page| ((resource.clone(), page), BTreeSet::from([None]))).collect();
        let ids = Vec::from_iter(self.freight.ids_of(snapshot, &all).await?.ids());
        let stories = self.freight.stories(snapshot, &ids).await?;
        Ok(stories.iter().filter(|it| it.is_at(resource)).map(Story::newest).collect())
    }
}
