//! Finding a load's appointments at a facility, on any day that is still to come.
//!
//! No row indexes loads, since that would make every booking larger. So a request lists the broker's copies of its claims from
//! yesterday on, and opens the loads of those at the facility that this handle has not opened before. All rows of a batch share one
//! listing, which is read again only once another request has taken [the lock](super::lock) of a row's load.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use client::Tx;
use proofs::claims::{Label, Page, Position};
use proofs::{Hash, Height, PeerKey};
use tokio::sync::{Mutex, OnceCell};

use crate::model::name::Id;
use crate::model::time::DAY_MINUTES;
use crate::ops::booking::lock::{Lock, Taker};
use crate::ops::load::Load;
use crate::ops::story::Story;
use crate::ops::survey::header_of;
use crate::{Error, Freight};

/// Loads may be large, and each part must be read before its snapshot is too old.
const OPENED_AT_ONCE: usize = 512;

/// One request's search. `T` is what the request makes of a load's appointments, which it works out once.
pub struct Upcoming<T> {
    name: [u8; 8],
    listing: Mutex<Option<Arc<Listing<T>>>>,
}

struct Listing<T> {
    height: Height,
    /// That of the locks which tell whether it is out of date.
    sealing_key: PeerKey,
    facilities: BTreeMap<Label, AtFacility<T>>,
}

struct AtFacility<T> {
    /// Each with the position of its last claim or edit.
    appointments: Vec<(Id, Option<Position>)>,
    by_load: OnceCell<ByLoad>,
    /// What the request has made of each load's appointments.
    verdicts: parking_lot::Mutex<HashMap<Arc<[u64]>, Arc<OnceCell<T>>>>,
}

/// The appointments that have each reading of a load, by its fingerprint.
type ByLoad = HashMap<u64, Vec<Id>>;

fn fingerprints(load: &Load) -> Arc<[u64]> {
    load.readings().iter().map(|reading| Hash::of("reading of a load", reading).number()).collect()
}

impl<T> Default for Upcoming<T> {
    fn default() -> Self {
        let name = Hash::of("search", &Id::random().to_string()).number().to_le_bytes();
        Self { name, listing: Mutex::default() }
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
        let listing = self.listing(tx, lock).await?;
        let Some(there) = listing.facilities.get(&lock.resource.name.label) else { return Ok(T::default()) };
        let freight = &lock.freight.at_least(listing.height);
        let by_load = there.by_load.get_or_try_init(|| freight.sort_by_load(&there.appointments)).await?;
        let load = fingerprints(lock.load);
        let ids = BTreeSet::from_iter(load.iter().filter_map(|it| by_load.get(it)).flatten().copied());
        if ids.is_empty() {
            return Ok(T::default());
        }
        let (ids, verdict) = (&Vec::from_iter(ids), there.verdicts.lock().entry(load).or_default().clone());
        let judge = || async {
            let snapshot = &freight.snapshot().await?;
            let stories = freight.stories(snapshot, ids).await?;
            judge(stories, header_of(snapshot).height).await
        };
        verdict.get_or_try_init(judge).await.cloned()
    }

    async fn listing(&self, tx: &Tx, lock: &Lock<'_>) -> Result<Arc<Listing<T>>, Error> {
        let (freight, sealing_key, snapshot) = (lock.freight, lock.secret.public(), &tx.snapshot());
        let taker = lock.taker(tx, &self.name).await?;
        let is_current = |listing: &&Arc<Listing<T>>| {
            listing.sealing_key == sealing_key
                && !matches!(taker, Taker::Other(last) if last > listing.height)
        };
        let mut kept = self.listing.lock().await;
        if let Some(listing) = kept.as_ref().filter(is_current) {
            return Ok(listing.clone());
        }
        let height = kept.iter().map(|it| it.height).fold(header_of(snapshot).height, Height::max);
        let (pages, mut facilities) =
            ([freight.now().minus(DAY_MINUTES).page(), Page::LAST], BTreeMap::new());
        for (id, candidate) in freight.claimed_in(pages, height).await? {
            let new = || AtFacility {
                appointments: Vec::new(),
                by_load: OnceCell::new(),
                verdicts: Default::default(),
            };
            facilities
                .entry(candidate.facility)
                .or_insert_with(new)
                .appointments
                .push((id, candidate.changed));
        }
        Ok(kept.insert(Arc::new(Listing { height, sealing_key, facilities })).clone())
    }
}

impl Freight {
    /// `appointments` by the fingerprints of their present loads. Only an edit changes a load, and that is a later position.
    async fn sort_by_load(&self, appointments: &[(Id, Option<Position>)]) -> Result<ByLoad, Error> {
        let (known, mut by_load, mut unread) = (&self.known().present_loads, ByLoad::new(), BTreeMap::new());
        for (id, changed) in appointments {
            match known.get(&(id.tag(), *changed)) {
                Some(load) => load.iter().for_each(|it| by_load.entry(*it).or_default().push(*id)),
                None => _ = unread.insert(*id, *changed),
            }
        }
        for some in Vec::from_iter(unread.keys().copied()).chunks(OPENED_AT_ONCE) {
            let snapshot = &self.snapshot().await?;
            let newest = self.stories(snapshot, some).await?.iter().map(Story::newest).collect();
            for (placed, load) in self.open_all(newest, header_of(snapshot).height).await? {
                if let Some(load) = load.as_ref().map(fingerprints) {
                    load.iter().for_each(|it| by_load.entry(*it).or_default().push(placed.id));
                    known.put((placed.id.tag(), unread[&placed.id]), load);
                }
            }
        }
        Ok(by_load)
    }
}
