//! Reading sealed loads, and opening them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use client::Tx;
use proofs::row::Row;
use proofs::{BrokerId, Height, Key, Value};
use tokio::time::{Instant, timeout_at};

use crate::fetch::survey::header_of;
use crate::model::booked::Booked;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::replay::pallets::pallets_of;
use crate::replay::run::{OwnPallets, Which};
use crate::replay::story::Placed;
use crate::{Error, Freight, Keyring};

/// A rival decides how many loads a day has and how large they are, so no one deadline covers more than these.
const READ_AT_ONCE: usize = 256;

/// How long one listing looks in old blocks for records that have been written over. A rival can write over its own.
const SEARCH_TIME_MAX: Duration = Duration::from_secs(5);

/// Each of version 1's loads takes a key exchange, so small ones are remembered. A rival can make any load take one, so many
/// are opened on a few other threads, where they hold up no booking.
async fn open_each(
    freight: Freight,
    keyring: Arc<Keyring>,
    sealed: &[Option<(Key, Value)>],
) -> Vec<Option<Load>> {
    const INLINE_MAX: usize = 64;
    const REMEMBERED_BYTES_MAX: usize = 1024;
    const THREADS: usize = 4;
    let open = move |each: &Option<(Key, Value)>| {
        let (place, sealed) = each.as_ref()?;
        if let Some(text) = freight.known().pairs.open(place, sealed, keyring.keys()) {
            return Load::open(&text, place, &freight.known().pairs, keyring.keys());
        }
        let (known, digest) = (&freight.known().loads, proofs::Hash::of("opened load", &(place, sealed)));
        if let Some(text) = known.get(&digest) {
            return Load::parse(&text);
        }
        let text = keyring.open(place, sealed)?;
        if text.len() <= REMEMBERED_BYTES_MAX {
            known.put(digest, text.trim_ascii_end().into());
        }
        Load::parse(&text)
    };
    if sealed.iter().flatten().count() <= INLINE_MAX {
        return sealed.iter().map(open).collect();
    }
    let spawn = |some: &[_]| {
        let (some, open) = (some.to_vec(), open.clone());
        tokio::task::spawn_blocking(move || Vec::from_iter(some.iter().map(open)))
    };
    let parts = Vec::from_iter(sealed.chunks(sealed.len().div_ceil(THREADS)).map(spawn));
    let parts = futures::future::join_all(parts).await;
    parts.into_iter().flat_map(|part| part.expect("the runtime outlasts its tasks")).collect()
}

impl Freight {
    /// The record that the key of `newest` first held. A stolen key may have deleted it since, or written over it. There is none if
    /// the log proves that it is lost, as after an import. A block that cannot be fetched is an error.
    pub(crate) async fn first_record(&self, newest: &Row) -> Result<Option<Booked>, Error> {
        match Box::pin(self.client().first_row(newest)).await {
            Err(client::Error::Unsettled { .. }) => Ok(None),
            first => Ok(first?.as_ref().and_then(Booked::parse)),
        }
    }

    /// Opens the load that each of `bookings`, which are a holder and its id, was made with. That never changes, so any height since its
    /// booking will do.
    pub(crate) async fn loads(
        &self,
        bookings: &[Option<(BrokerId, Id)>],
        since: Height,
    ) -> Result<Vec<Option<Load>>, Error> {
        let (mut sealed, mut search_ends) = (Vec::new(), None);
        for some in Vec::from_iter(bookings.iter().flatten().copied()).chunks(READ_AT_ONCE) {
            sealed.extend(self.sealed_loads(some, since.max(self.floor()), &mut search_ends).await?);
        }
        let mut loads = self.open_loads(sealed).await?.into_iter();
        Ok(bookings.iter().map(|booking| booking.and_then(|_| loads.next()?)).collect())
    }

    /// Opens each sealed load, which comes with the key that it is bound to.
    pub(crate) async fn open_loads(
        &self,
        sealed: Vec<Option<(Key, Value)>>,
    ) -> Result<Vec<Option<Load>>, Error> {
        let loads = open_each(self.clone(), self.keyring(), &sealed).await;
        if loads.iter().flatten().count() == sealed.iter().flatten().count() {
            return Ok(loads);
        }
        let keyring = self.refresh_keyring().await?;
        Box::pin(self.secret().check_granted(self.client(), self.broker_name(), &keyring)).await?;
        Ok(open_each(self.clone(), keyring, &sealed).await)
    }

    /// Each sealed load, with the key that it is bound to. Version 1 gave a load a row of its own.
    async fn sealed_loads(
        &self,
        bookings: &[(BrokerId, Id)],
        since: Height,
        search_ends: &mut Option<Instant>,
    ) -> Result<Vec<Option<(Key, Value)>>, Error> {
        let (mut places, mut sealed) = (Vec::new(), Vec::new());
        for (holder, id) in bookings {
            let holder = self.client().broker_name(*holder).await?;
            places.extend([keys::record(&holder, *id), keys::load(&holder, *id)]);
        }
        let rows = self.client().get(&places, since).await?.rows;
        for ([record, old], (holder, _)) in rows.as_chunks().0.iter().zip(bookings) {
            let mut booked = record.row().and_then(Booked::parse);
            if let Some(newest) =
                record.row().filter(|row| booked.is_none() && row.position.height > Height(0))
            {
                if *holder == self.broker_id() {
                    booked = self.first_record(newest).await?;
                } else {
                    // A rival must not be able to stop an owner's lists by writing over its own record.
                    let deadline = *search_ends.get_or_insert_with(|| Instant::now() + SEARCH_TIME_MAX);
                    if Instant::now() < deadline {
                        booked = timeout_at(deadline, self.first_record(newest))
                            .await
                            .ok()
                            .and_then(|found| found.ok()?);
                    }
                }
            }
            let old = old.value().map(|value| (old.key().clone(), value.clone()));
            sealed.push(booked.map(|booked| (record.key().clone(), booked.sealed)).or(old));
        }
        Ok(sealed)
    }
}

impl Freight {
    /// Each revision with its load, and with its reason opened. Version 1 gave a load a row of its own, which is read at `since` or later.
    pub(crate) async fn open_all(
        &self,
        found: Vec<Placed>,
        since: Height,
    ) -> Result<Vec<(Placed, Option<Load>)>, Error> {
        // Many revisions share a load, and many appointments a reason, so each is opened once.
        let (mut sealed, mut elsewhere, mut wanted) = (Distinct::default(), Distinct::default(), Vec::new());
        for Placed { holder, id, site, remarks, sealed: first, .. } in &found {
            let name = self.client().broker_name(*holder).await?;
            let mut add = |place: Key, value: &Value| {
                sealed.index(proofs::Hash::of("sealed", &(&place, value)), (place, value.clone()))
            };
            let load = match (&remarks.load, first) {
                (Some(edited), _) => Ok(add(keys::edited_load(&name, *id), edited)),
                (None, Some(first)) => Ok(add(keys::record(&name, *id), first)),
                (None, None) => Err(elsewhere.index((*holder, *id), (*holder, *id))),
            };
            wanted.push((load, remarks.reason.as_ref().map(|why| add(keys::reasons(&name, site.id()), why))));
        }
        let (opened, read) = (self.open_loads(sealed.all).await?, self.loads(&elsewhere.all, since).await?);
        let join = |(placed, (load, reason)): (Placed, (Result<usize, usize>, Option<usize>))| {
            let reason = reason.and_then(|index| Some(opened[index].as_ref()?.load.clone()));
            (
                Placed { reason, ..placed },
                load.map_or_else(|index| &read[index], |index| &opened[index]).clone(),
            )
        };
        Ok(found.into_iter().zip(wanted).map(join).collect())
    }

    /// The same for one revision, which was read from `snapshot`.
    pub(crate) async fn open_one(
        &self,
        placed: Placed,
        snapshot: &client::Snapshot,
    ) -> Result<(Placed, Option<Load>), Error> {
        Ok(self.open_all(vec![placed], header_of(snapshot).height).await?.remove(0))
    }
}

/// A list with one item for each key.
struct Distinct<K, T> {
    indexes: BTreeMap<K, usize>,
    all: Vec<Option<T>>,
}

impl<K, T> Default for Distinct<K, T> {
    fn default() -> Self {
        Self { indexes: BTreeMap::new(), all: Vec::new() }
    }
}

impl<K: Ord, T> Distinct<K, T> {
    fn index(&mut self, key: K, item: T) -> usize {
        *self.indexes.entry(key).or_insert_with(|| {
            self.all.push(Some(item));
            self.all.len() - 1
        })
    }
}

impl Freight {
    /// This broker's bookings on a run that will be carried, earliest first.
    pub(crate) async fn own_pallets(&self, tx: &Tx, which: &Which) -> Result<Vec<OwnPallets>, Error> {
        let Some(survey) = self.run_survey(&tx.snapshot(), which).await? else { return Ok(Vec::new()) };
        if self.why_stranded(&which.trailer, which.page, survey.title.resource.owner).await?.is_some() {
            return Ok(Vec::new());
        }
        let (lots, mut held) = (survey.lots_of(self.broker_id()), BTreeMap::new());
        let is_carried =
            |id: &Id| lots.get(&(self.broker_id(), Some(*id))).is_none_or(|it| it.left_off.is_none());
        for claim in survey.view.live().filter(|claim| claim.holder == self.broker_id()) {
            if let Some(id) = Id::in_tag(claim.tag).filter(is_carried) {
                held.entry(id).or_insert((claim.target, BTreeSet::new())).1.extend(pallets_of(claim));
            }
        }
        let bookings = Vec::from_iter(held.keys().map(|id| Some((self.broker_id(), *id))));
        let mut own = Vec::new();
        for ((id, (claim, lanes)), load) in
            held.into_iter().zip(self.loads(&bookings, survey.header.height).await?)
        {
            own.extend(load.map(|load| OwnPallets { id, claim, pallets: lanes.len(), load }));
        }
        own.sort_by_key(|it| it.claim);
        Ok(own)
    }
}
