//! Keeps the index up to date. One task does all of the writing: it notes which appointments the broker's new copies touch,
//! and then reads those again.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use client::{At, Snapshot, Watched};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use proofs::claims::{self, Copies, Fact, Label, Page};
use proofs::read::ChangesProof;
use proofs::row::Row;
use proofs::{BrokerId, Height, Rule, Time};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep};

use super::store::{Damaged, Entry, Store};
use super::{BEHIND_BLOCKS_MAX, Known, Progress};
use crate::fetch::survey::header_of;
use crate::fetch::touched::Touched;
use crate::model::name::{Id, Name};
use crate::ops::wanted::{OPENED_AT_ONCE, Rank, words_of};
use crate::replay::frozen::Recorded;
use crate::replay::story::{Placed, Story};
use crate::{Error, Freight, State};

/// A search itself reads what has been touched since the last step.
const STEP_PAUSE: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// A disk that is full must not have the whole index built again and again.
const REMAKE_PAUSE: Duration = Duration::from_secs(600);
/// A crash loses about this much work. The index shares its disk with the peer's WAL, so it seldom syncs.
const SYNC_PAUSE: Duration = Duration::from_secs(30);
/// For a keeper that lacks the newest block.
const LAG_PAUSE: Duration = Duration::from_millis(20);
/// A search that cannot catch up with the log in this time does without the index.
const FOLLOW_TIME_MAX: Duration = Duration::from_secs(10);
/// A keeper with no change to tell holds its answer, unless it is asked from over a quarter of the window back.
pub const PROMPT_BLOCKS: u64 = proofs::transaction::WINDOW_BLOCKS / 4 + 2;
const OWNERS_AT_ONCE: usize = 8;
/// From this time on is always.
pub const ALWAYS: Time = Time(0);

/// The owners with whom the broker has ever had a claim. Any other's rows among its copies are rubbish, and are not fetched.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    known: BTreeSet<BrokerId>,
    /// Version 1 may have left an appointment at a facility that is yet to be made again, by anyone.
    may_be_anyone: bool,
}

enum Trouble {
    Unread(Error),
    Damaged(Damaged),
}

impl<E: Into<Error>> From<E> for Trouble {
    fn from(trouble: E) -> Self {
        Self::Unread(trouble.into())
    }
}

/// Runs a call of the store on a thread that may block. The database panics on some damage.
pub async fn blocking<T: Send + 'static>(
    call: impl FnOnce() -> Result<T, Damaged> + Send + 'static,
) -> Result<T, Damaged> {
    spawn_blocking(call).await?
}

/// What the broker's copies have shown so far.
pub struct Seen {
    pub touched: Touched,
    owners: Owners,
}

impl Seen {
    pub fn new(owners: Owners) -> Self {
        Self { touched: Touched::default(), owners }
    }

    fn add(&mut self, copy: &Row) {
        if let Some((resource, entry)) = claims::Entry::parse_copy(copy) {
            self.owners.known.extend(matches!(entry.fact, Fact::Claim { .. }).then_some(resource.owner));
            self.touched.add(resource, &entry);
        }
    }

    /// Adds the copies after `from`, up to `to` at least, unless that takes too long. Returns how far it got. Unless it `is_prompt`,
    /// it may wait some seconds for a change.
    pub async fn follow(
        &mut self,
        freight: &Freight,
        [mut from, to]: [Height; 2],
        is_prompt: bool,
    ) -> Result<Height, Error> {
        let (client, holder) = (freight.client(), freight.broker_id());
        let origin = client.genesis().federation().settings.origin;
        let mut early = if is_prompt { to.minus(PROMPT_BLOCKS).max(origin) } else { to };
        let deadline = Instant::now() + FOLLOW_TIME_MAX;
        while from < to && Instant::now() < deadline {
            let owners = self.owners.clone();
            let watched = match owners.may_be_anyone {
                true => Watched::Folder(Copies(holder).folder()),
                false => Watched::Copies { holder, owners: owners.known.iter().copied().collect() },
            };
            let changes =
                client.watch(watched, client.vouched_place(from.min(early))).next_or(|_| true).await?;
            changes.rows.iter().filter(|copy| copy.position.height > from).for_each(|copy| self.add(copy));
            let is_full = changes.rows.iter().map(Row::bytes).sum::<usize>() > ChangesProof::ROW_BYTES;
            // The same question would get the same full answer again.
            if is_full {
                early = to;
            }
            if changes.to.height() <= from {
                sleep(LAG_PAUSE).await;
            // A new claim's owner may have amended that claim within these very blocks.
            } else if self.owners == owners {
                from = changes.to.height();
            }
        }
        Ok(from)
    }

    /// Adds the copies after `from`, or else every appointment, up to `to` at least. This lists them all.
    async fn list(&mut self, freight: &Freight, from: Option<Height>, to: Height) -> Result<(), Error> {
        let (copies, pages) = (Copies(freight.broker_id()), Page::FIRST..=Page::LAST);
        if from.is_none() {
            self.list_old(freight, to).await?;
        }
        let seen = &Mutex::new(self);
        let sift = |range: Option<claims::KeyRange>| {
            let add = move |copy: Row| {
                let is_claim = |(_, it): (_, claims::Entry)| matches!(it.fact, Fact::Claim { .. });
                let is_news = match from {
                    Some(from) => copy.position.height > from,
                    None => claims::Entry::parse_copy(&copy).is_some_and(is_claim),
                };
                is_news.then(|| seen.lock().add(&copy)).and(None::<()>)
            };
            async move {
                let between = range.as_ref().map(|it| (&it.after, &it.before));
                freight.client().sift(&copies.folder(), between, At::AtLeast(to), add).await.map(drop)
            }
            .boxed()
        };
        sift(Some(copies.own(pages.clone()))).await?;
        let Owners { known, may_be_anyone } = seen.lock().owners.clone();
        let of_owners = match from {
            None => Vec::new(),
            Some(_) if may_be_anyone => vec![sift(None)],
            Some(_) => known.into_iter().map(|it| sift(Some(copies.by_owner(it, pages.clone())))).collect(),
        };
        Ok(stream::iter(of_owners).buffer_unordered(OWNERS_AT_ONCE).try_collect().await?)
    }

    /// Adds the appointments of version 1, which have no copies.
    async fn list_old(&mut self, freight: &Freight, height: Height) -> Result<(), Error> {
        let keep = |old: Recorded| Some((old.span.pages()[0], old.facility.label(), old.id));
        let mut labels = BTreeSet::new();
        for (page, label, id) in freight.old_records(height, keep).await? {
            self.touched.named.add(page, &label, id.tag());
            labels.insert(label);
        }
        let ids = Vec::from_iter(labels.iter().filter_map(Name::of_label));
        for title in freight.titles(&freight.at_least(height).snapshot().await?, &ids, None).await? {
            self.owners.may_be_anyone |= title.is_none();
            self.owners.known.extend(title.map(|it| it.resource.owner));
        }
        Ok(())
    }
}

/// When `placed` may change with no row of its holder's.
pub fn unsettled_from(placed: &Placed) -> Option<Time> {
    let lapse = placed.claims.iter().filter_map(|claim| Some(claim.hold?.lapse)).min();
    if placed.state == State::Queued { Some(ALWAYS) } else { lapse }
}

struct Keeper {
    freight: Freight,
    state: Arc<Mutex<Option<Known>>>,
    /// The last height at which nothing was stale. A stored index goes on from there.
    settled: Option<Height>,
    synced_at: Instant,
}

/// Runs until it is dropped.
pub async fn keep(freight: Freight, file: Option<PathBuf>, state: Arc<Mutex<Option<Known>>>) {
    let (mut keeper, mut remade_at) =
        (Keeper { freight, state, settled: None, synced_at: Instant::now() }, None);
    loop {
        let is_open = keeper.state.lock().is_some();
        let step = if is_open { keeper.step().boxed() } else { keeper.open(file.clone()).boxed() };
        match step.await {
            Ok(()) => {}
            Err(Trouble::Unread(why)) => {
                tracing::debug!("the index of appointments waits: {why}");
                sleep(RETRY_PAUSE).await;
            }
            Err(Trouble::Damaged(Damaged(why))) => {
                tracing::warn!("the index of appointments is made anew: {why}");
                let (known, file) = (keeper.state.lock().take(), file.clone());
                _ = spawn_blocking(move || (drop(known), file.map(std::fs::remove_file))).await;
                if let Some(last) = remade_at {
                    tokio::time::sleep_until(last + REMAKE_PAUSE).await;
                }
                remade_at = Some(Instant::now());
            }
        }
    }
}

impl Keeper {
    /// Fails if a search has met damage.
    fn known<T>(&self, visit: impl FnOnce(&mut Known) -> T) -> Result<T, Trouble> {
        match &mut *self.state.lock() {
            Some(Known { damage: Some(why), .. }) => Err(Trouble::Damaged(Damaged(why.clone()))),
            known => Ok(visit(known.as_mut().expect("only the keeper closes the index"))),
        }
    }

    async fn open(&mut self, file: Option<PathBuf>) -> Result<(), Trouble> {
        let client = self.freight.client();
        let reached = client.fresh_height().await?;
        if !client.tip().protocol.has(Rule::Claims) {
            return Err(Error::Conflict("protocol version 1 makes no copies of claims".into()).into());
        }
        // Another release may fold text, or replay rows, in another way.
        let purpose = format!(
            "index 2 {} {} {}",
            env!("CARGO_PKG_VERSION"),
            client.genesis().id(),
            self.freight.broker_id().0
        );
        let key = self.freight.secret().own_digest(&purpose);
        let open = move || {
            let (store, note) = Store::open(file.as_deref(), key)?;
            let progress: Progress = note.map(|it| borsh::from_slice(&it)).transpose()?.unwrap_or_default();
            match progress.newest <= reached {
                true => Ok((Arc::new(store), progress)),
                false => Err(Damaged("it is ahead of the log".into())),
            }
        };
        let (store, progress) = blocking(open).await.map_err(Trouble::Damaged)?;
        self.settled = progress.height;
        let (stale, is_blocked, damage) = Default::default();
        *self.state.lock() = Some(Known { store, progress, stale, is_blocked, damage });
        Ok(())
    }

    async fn step(&mut self) -> Result<(), Trouble> {
        let has_work = self.known(|known| !known.stale.0.is_empty() || known.progress.height.is_none())?;
        if !has_work {
            sleep(STEP_PAUSE).await;
        }
        self.advance(has_work).await?;
        self.refresh().await
    }

    /// Notes as stale what has been touched, or has lapsed, up to the newest block.
    async fn advance(&self, has_work: bool) -> Result<(), Trouble> {
        let freight = &self.freight;
        let (from, owners) = self.known(|known| (known.progress.height, known.progress.owners.clone()))?;
        let (tip, mut seen) = (freight.client().latest().await?, Seen::new(owners));
        let to = match from.filter(|from| tip.height.since(*from) <= BEHIND_BLOCKS_MAX) {
            Some(from) => seen.follow(freight, [from, tip.height], has_work).await?,
            None => seen.list(freight, from, tip.height).await.map(|()| tip.height)?,
        };
        let touched = freight.ids_touched(&freight.at_tip().snapshot().await?, seen.touched).await?;
        self.known(|Known { progress, stale, .. }| {
            (progress.height, progress.owners) = (Some(to), seen.owners);
            stale.merge(touched);
            for (tag, (from, facility)) in &progress.unsettled {
                if ALWAYS < *from && *from <= tip.time {
                    stale.add(Page::FIRST, facility, *tag);
                }
            }
        })
    }

    /// Reads some of the stale appointments, and stores their entries.
    async fn refresh(&mut self) -> Result<(), Trouble> {
        let first = |known: &mut Known| {
            let some = known.stale.iter().take(OPENED_AT_ONCE).map(|(place, id)| (place.clone(), id));
            (Vec::from_iter(some), known.progress.height.unwrap_or_default())
        };
        let (some, height) = self.known(first)?;
        if some.is_empty() {
            return Ok(());
        }
        let facilities = BTreeMap::from_iter(some.iter().map(|((_, facility), id)| (*id, facility.clone())));
        let snapshot = &self.freight.at_least(height).at_tip().snapshot().await?;
        let read = self.freight.client().bulk_read(Box::pin(self.entries(snapshot, &facilities))).await;
        self.known(|known| known.is_blocked = matches!(read, Err(Error::Unread { .. })))?;
        let read = read?;

        let mut unsettled =
            BTreeMap::from_iter(facilities.iter().map(|(id, at)| (id.tag(), (Some(ALWAYS), at))));
        unsettled.extend(read.iter().map(|(entry, from)| (entry.rank.1, (*from, &entry.facility))));
        // A search that sees these entries must know how new they are, and must not yet take them for complete.
        let (store, mut progress, is_last) = self.known(|known| {
            known.progress.newest = header_of(snapshot).height.max(known.progress.newest);
            (known.store.clone(), known.progress.clone(), known.stale.count() == some.len())
        })?;
        for (tag, (from, facility)) in unsettled {
            progress.unsettled.remove(&tag);
            progress.unsettled.extend(from.map(|from| (tag, (from, facility.clone()))));
        }
        let is_synced = is_last && self.settled.is_none() || self.synced_at.elapsed() >= SYNC_PAUSE;
        let settled = if is_last { progress.height } else { self.settled };
        let note = Progress { height: settled, ..progress.clone() };
        let entries = read.into_iter().map(|(entry, _)| entry).collect();
        let put = move || store.put(entries, borsh::to_vec(&note)?, is_synced);
        blocking(put).await.map_err(Trouble::Damaged)?;
        self.settled = settled;
        if is_synced {
            self.synced_at = Instant::now();
        }
        self.known(|known| {
            known.progress = progress;
            known.stale.remove(&some);
        })
    }

    /// The entry of each of `appointments` that exists, and from when it is unsettled.
    async fn entries(
        &self,
        snapshot: &Snapshot,
        appointments: &BTreeMap<Id, Label>,
    ) -> Result<Vec<(Entry, Option<Time>)>, Error> {
        let (stories, _) =
            self.freight.stories_across(snapshot, &appointments.clone().into_iter().collect(), false).await?;
        let newest = stories.iter().map(Story::newest).collect();
        let entry = |(it, load): (Placed, Option<_>)| {
            let (rank, facility, words) = (Rank::of(&it), it.site.id().label(), load.as_ref().map(words_of));
            (Entry { rank, facility, state: it.state, is_listed: it.is_listed(), words }, unsettled_from(&it))
        };
        Ok(self.freight.open_all(newest, header_of(snapshot).height).await?.into_iter().map(entry).collect())
    }
}
