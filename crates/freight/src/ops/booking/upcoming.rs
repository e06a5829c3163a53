//! Finding a load's appointments at a facility, on any day that is still to come.
//!
//! A request brings the handle's [index of that facility](crate::state::loads) up to date, which reads only the broker's new rows
//! there. All rows of a batch share one such listing, which is made again only once another request has taken
//! [the lock](super::lock) of a row's load.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use client::{At, Tx};
use futures::future::try_join3;
use parking_lot::Mutex;
use proofs::claims::{Copies, Entry, KeyRange, Page, Resource};
use proofs::{Hash, Height, PeerKey};
use tokio::sync::OnceCell;

use crate::model::name::Id;
use crate::model::old_keys;
use crate::model::time::DAY_MINUTES;
use crate::ops::booking::lock::{Lock, Taker};
use crate::ops::frozen::Recorded;
use crate::ops::lookup::unsieved;
use crate::ops::story::Story;
use crate::ops::survey::header_of;
use crate::state::known::SharedIndex;
use crate::{Error, Freight, State};

/// Loads may be large, and each part must be read before its snapshot is too old.
const OPENED_AT_ONCE: usize = 512;
/// So many days are asked for in a listing's first proof, and then twice as many each time, up to the most that fit.
const DAYS_AT_ONCE: std::ops::RangeInclusive<u32> = 32..=256;

/// One request's search. `T` is what the request makes of a load's appointments, which it works out once.
pub struct Upcoming<T> {
    name: [u8; 8],
    listings: Mutex<BTreeMap<Resource, Arc<tokio::sync::Mutex<Option<Arc<Listing<T>>>>>>>,
}

struct Listing<T> {
    /// The index has every row up to here.
    height: Height,
    /// That of the locks which tell whether it is out of date.
    sealing_key: PeerKey,
    shared: Arc<SharedIndex>,
    /// By the fingerprints of a load.
    verdicts: Mutex<HashMap<BTreeSet<u64>, Arc<OnceCell<T>>>>,
}

impl<T> Default for Upcoming<T> {
    fn default() -> Self {
        let name = Hash::of("search", &Id::random().to_string()).number().to_le_bytes();
        Self { name, listings: Mutex::default() }
    }
}

impl<T: Clone + Default> Upcoming<T> {
    /// What the request writes to the locks that it takes.
    pub fn name(&self) -> &[u8] {
        &self.name
    }

    /// What `judge` makes of the appointments that may carry the load of `lock`, but for any that this request has booked meanwhile.
    /// The first `tx` to ask must have read all that was confirmed before the request began.
    pub async fn judged<F>(
        &self,
        tx: &Tx,
        lock: &Lock<'_>,
        judge: impl FnOnce(Vec<Story>, Height) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let (listing, load) = (self.listing(tx, lock).await?, lock.load.fingerprints());
        let ids = &Vec::from_iter(listing.shared.index.lock().carrying(&load));
        let verdict = listing.verdicts.lock().entry(load).or_default().clone();
        let judge = || async {
            if ids.is_empty() {
                return Ok(T::default());
            }
            let freight = &lock.freight.at_least(listing.height);
            let snapshot = &freight.snapshot().await?;
            let stories = freight.stories(snapshot, ids).await?;
            judge(stories, header_of(snapshot).height).await
        };
        verdict.get_or_try_init(judge).await.cloned()
    }

    async fn listing(&self, tx: &Tx, lock: &Lock<'_>) -> Result<Arc<Listing<T>>, Error> {
        let (sealing_key, taker) = (lock.secret.public(), lock.taker(tx, &self.name).await?);
        let is_current = |listing: &&Arc<Listing<T>>| {
            listing.sealing_key == sealing_key
                && !matches!(taker, Taker::Other(last) if last > listing.height)
        };
        let kept = self.listings.lock().entry(lock.resource.clone()).or_default().clone();
        let mut kept = kept.lock().await;
        if let Some(listing) = kept.as_ref().filter(is_current) {
            return Ok(listing.clone());
        }
        let height = kept.iter().map(|it| it.height).fold(header_of(&tx.snapshot()).height, Height::max);
        let shared = Box::pin(lock.freight.at_least(height).load_index(lock.resource)).await?;
        Ok(kept.insert(Arc::new(Listing { height, sealing_key, shared, verdicts: Mutex::default() })).clone())
    }
}

impl Freight {
    /// The index of `resource` from yesterday on, as of this handle's floor or later.
    async fn load_index(&self, resource: &Resource) -> Result<Arc<SharedIndex>, Error> {
        let kept = || self.known().load_indexes.weigh(resource.clone(), |it| 1 + it.index.lock().claims());
        let shared = kept();
        if !shared.index.lock().is_seeded {
            let (old, index) = (self.old_bookings(resource).await?, &mut *shared.index.lock());
            old.iter().for_each(|(page, id)| index.add(*page, *id));
            index.is_seeded = true;
        }
        let (yesterday, own) = (self.now().minus(DAY_MINUTES).page(), Copies(self.broker_id()));
        shared.index.lock().forget_before(yesterday);
        // Copies lie by day and then by facility, so each day is a range. The days on which either the broker or the facility has
        // nothing are passed over, so neither the broker's other facilities nor a rival at this one can make the listing long.
        let (mut next, mut days) = (Some(yesterday), *DAYS_AT_ONCE.start());
        while let Some(first) = next {
            let (pages, later) = (
                Vec::from_iter(first.through(Page::LAST).take(days as usize)),
                Page::new(first.day() + days),
            );
            let unseen = |page: &Page| {
                let [all, _] = own.at(resource, *page);
                unsieved(KeyRange {
                    after: shared.index.lock().last(*page).unwrap_or(&all.after).clone(),
                    ..all
                })
            };
            let ranges = Vec::from_iter(pages.iter().map(unseen));
            let (copies, by_broker, by_facility) = try_join3(
                async { Ok(self.snapshot().await?.scan(&ranges).await?) },
                self.first_page_in(later.map(|later| own.own(later..=Page::LAST))),
                self.first_page_in(later.map(|later| resource.pages(later..=Page::LAST))),
            )
            .await?;
            pages.iter().zip(copies).for_each(|(page, copies)| shared.index.lock().extend(*page, &copies));
            next = by_broker.zip(by_facility).map(|(one, other)| one.max(other));
            days = (2 * days).min(*DAYS_AT_ONCE.end());
        }
        kept();
        self.open_unread(&shared).await?;
        Ok(shared)
    }

    /// The page of the first row in `range`.
    async fn first_page_in(&self, range: Option<KeyRange>) -> Result<Option<Page>, Error> {
        let Some(range) = range else { return Ok(None) };
        let first =
            self.client().page(&range.folder, Some(&range.after), At::AtLeast(self.floor()), 1).await?;
        let row = first.rows.first().filter(|row| range.contains(&row.key));
        Ok(row
            .and_then(|row| Entry::parse(row).or_else(|| Entry::parse_copy(row)))
            .map(|(_, entry)| entry.page))
    }

    /// Files each unread appointment under its first load and its present one. One that has ended carries none.
    async fn open_unread(&self, SharedIndex { index, opening }: &SharedIndex) -> Result<(), Error> {
        if index.lock().unread().next().is_none() {
            return Ok(());
        }
        let _turn = opening.lock().await;
        let unread = Vec::from_iter(index.lock().unread());
        for some in unread.chunks(OPENED_AT_ONCE) {
            let since = some.iter().map(|it| it.since).max().unwrap_or_default();
            let (snapshot, ids) =
                (&self.at_least(since).snapshot().await?, BTreeSet::from_iter(some.iter().map(|it| it.id)));
            let stories = self.stories(snapshot, &Vec::from_iter(ids)).await?;
            let live =
                stories.iter().map(|story| (story, story.newest())).filter(|(_, it)| !it.claims.is_empty());
            let revisions = live.flat_map(|(story, newest)| [story.revision(0), newest]).collect();
            let mut loads = BTreeMap::new();
            for [(first, its_first), (_, present)] in
                self.open_all(revisions, header_of(snapshot).height).await?.as_chunks().0
            {
                let both = its_first.iter().chain(present).flat_map(|load| load.fingerprints());
                loads.insert(first.id, present.is_some().then(|| both.collect()));
            }
            // A load that this program cannot open yet stays unread.
            let index = &mut *index.lock();
            for unread in some {
                loads
                    .get(&unread.id)
                    .unwrap_or(&Some(BTreeSet::new()))
                    .iter()
                    .for_each(|it| index.file(*unread, it));
            }
        }
        Ok(())
    }

    /// The last page of each appointment that version 1 booked for this broker at `resource`. Its records are frozen.
    async fn old_bookings(&self, resource: &Resource) -> Result<&[(Page, Id)], Error> {
        if !self.client().may_have_old_rows() {
            return Ok(&[]);
        }
        let read = || async {
            let keep = |row| {
                let old = Recorded::parse(&row).filter(|old| old.record.state == State::Booked)?;
                Some((old.facility.label(), (old.span.pages()[1], old.id)))
            };
            let (records, mut all) = (old_keys::records(self.broker_name()), BTreeMap::<_, Vec<_>>::new());
            for (facility, booking) in
                self.client().sift(&records, None, At::AtLeast(self.floor()), keep).await?.0
            {
                all.entry(facility).or_default().push(booking);
            }
            Ok::<_, Error>(all)
        };
        Ok(self
            .known()
            .old_bookings
            .get_or_try_init(read)
            .await?
            .get(&resource.name.label)
            .map_or(&[], |some| some))
    }
}
