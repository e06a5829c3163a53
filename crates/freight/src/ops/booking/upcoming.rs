//! Finding a load's appointments at a facility, on any day that is still to come.
//!
//! No row indexes loads, since that would make every booking larger. So a request lists the broker's copies of its claims from
//! yesterday on, and opens the loads of those at the facility that this handle has not opened before. All rows of a batch share one
//! listing, which is read again only once another request has taken [the lock](super::lock) of a row's load.

use std::collections::{BTreeMap, HashMap};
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
    by_load: OnceCell<ByLoad<T>>,
}

/// By its fingerprint, each load's appointments and what the request has made of them.
type ByLoad<T> = HashMap<u64, (Vec<Id>, OnceCell<T>)>;

fn fingerprint(load: &Load) -> u64 {
    Hash::of("identity of a load", &load.identity()).number()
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
        let Some((ids, verdict)) = by_load.get(&fingerprint(lock.load)) else { return Ok(T::default()) };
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
            let new = || AtFacility { appointments: Vec::new(), by_load: OnceCell::new() };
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
    async fn sort_by_load<T>(&self, appointments: &[(Id, Option<Position>)]) -> Result<ByLoad<T>, Error> {
        let (known, mut by_load, mut unread) =
            (&self.known().present_loads, HashMap::<_, (Vec<_>, _)>::new(), BTreeMap::new());
        for (id, changed) in appointments {
            match known.get(&(id.tag(), *changed)) {
                Some(load) => by_load.entry(load).or_default().0.push(*id),
                None => _ = unread.insert(*id, *changed),
            }
        }
        for some in Vec::from_iter(unread.keys().copied()).chunks(OPENED_AT_ONCE) {
            let snapshot = &self.snapshot().await?;
            let newest = self.stories(snapshot, some).await?.iter().map(Story::newest).collect();
            for (placed, load) in self.open_all(newest, header_of(snapshot).height).await? {
                if let Some(load) = load.as_ref().map(fingerprint) {
                    known.put((placed.id.tag(), unread[&placed.id]), load);
                    by_load.entry(load).or_default().0.push(placed.id);
                }
            }
        }
        Ok(by_load)
    }
}
