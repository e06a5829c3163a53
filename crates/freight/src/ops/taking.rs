//! From what a broker wants of a resource to the claims that it sends, for doors and for pallets alike.

use std::collections::BTreeSet;
use std::sync::Arc;

use client::Tx;
use futures::future::try_join3;
use proofs::claims::{
    self, Against, Amendment, Asked, Attempt, Change, Claim, Claims, Edit, Guard, Kind, Lane, Page, Resource,
    Span, Take, View, Wish,
};
use proofs::codec::List;
use proofs::{BrokerId, CertifiedHeader, Key, Value};

use crate::model::booked::Booked;
use crate::model::name::Id;
use crate::model::title::Title;
use crate::model::{keys, time};
use crate::ops::holding::page_of;
use crate::ops::load::Load;
use crate::ops::room::PagesRead;
pub use crate::ops::room::list;
use crate::ops::write::Ask;
use crate::{Error, Freight, SealingKey, Taken};

/// What is free to one transaction, once that has ended the claims that it means to.
pub struct FreeSpace {
    resource: Resource,
    taker: BrokerId,
    sheets: Vec<claims::Sheet>,
    views: Vec<View>,
    /// Of the expelled brokers whose claims were in the way.
    evictions: Vec<Amendment>,
    /// What an answer of "taken" rests on, besides that nothing has been freed.
    grounds: Vec<Guard>,
}

/// The claims of one transaction that makes several new bookings.
pub fn joined(parts: &[Arc<Claims>]) -> Result<Claims, Error> {
    Ok(Claims {
        takes: list(parts.iter().flat_map(|part| part.takes.iter().cloned()))?,
        amendments: list(parts.iter().flat_map(|part| part.amendments.iter().cloned()))?,
        guards: list(parts.iter().flat_map(|part| part.guards.iter().cloned()))?,
        deadline: parts.iter().filter_map(|part| part.deadline).min(),
        ..Claims::default()
    })
}

/// An edit of `claim`, which conflicts with any other since the read.
pub fn amend(resource: &Resource, claim: &Claim, edit: Edit) -> Amendment {
    let (resource, change) = (resource.clone(), Change::Of(claim.target, edit));
    Amendment { resource, page: page_of(claim), holder: claim.holder, change, is_guarded: true }
}

impl FreeSpace {
    pub fn views(&self) -> &[View] {
        &self.views
    }

    pub fn is_free(&self, span: Span, lane: Lane) -> bool {
        self.views.iter().all(|view| view.is_free(span, lane))
    }

    pub fn rest_on(&mut self, grounds: impl IntoIterator<Item = Guard>) {
        self.grounds.extend(grounds);
    }

    /// Takes the best of `wanted` that is free. If none is, the caller must refuse, and a transaction that stores that
    /// refusal commits only if it is still true.
    pub fn take_best(&self, tx: &Tx, id: Id, wanted: &[Wish]) -> Result<Option<Claims>, Error> {
        let attempt = if tx.is_fresh() { Attempt::Fresh } else { Attempt::First };
        let Asked { wishes, guards, .. } = Asked::new(&self.resource, wanted, &self.views, attempt);
        if !wishes.is_empty() {
            return Ok(Some(Claims { guards: list(guards)?, ..self.take(id, [wishes.to_vec()])? }));
        }
        if attempt == Attempt::First {
            let guard = |view: &View| {
                let against = Against::Freeing { until: view.next_lapse() };
                Guard { resource: self.resource.clone(), page: view.page(), against }
            };
            tx.guard_refusal(list(self.views.iter().map(guard).chain(self.grounds.iter().cloned()))?);
        }
        Ok(None)
    }

    /// Takes all of `parts`, which are free.
    pub fn take_each(&self, id: Id, parts: Vec<Wish>) -> Result<Claims, Error> {
        self.take(id, parts.into_iter().map(|part| vec![part]))
    }

    fn take(&self, id: Id, takes: impl IntoIterator<Item = Vec<Wish>>) -> Result<Claims, Error> {
        let take = |wishes| Take {
            resource: self.resource.clone(),
            tag: id.tag(),
            hold: None,
            wishes: List::first_of(wishes),
        };
        let (takes, amendments) = (list(takes.into_iter().map(take))?, list(self.evictions.iter().cloned())?);
        let pages = PagesRead { resource: &self.resource, sheets: &self.sheets, views: &self.views };
        pages.admit(self.taker, Claims { takes, amendments, ..Claims::default() })
    }
}

impl Freight {
    /// What this broker may take of `span`, if it gives up its `own` claims. `sheets` and `views` are of that span's pages.
    pub(crate) async fn free_space(
        &self,
        header: &CertifiedHeader,
        resource: &Resource,
        (sheets, views): (&[claims::Sheet], &[View]),
        span: time::Span,
        own: &[Claim],
    ) -> Result<FreeSpace, Error> {
        self.check_clock_runs(header, views)?;
        let is_in_the_way =
            |claim: &&Claim| claim.live.iter().any(|area| time::Span::of_claim(area.span).overlaps(span));
        let mut evicted = BTreeSet::new();
        for view in views {
            let is_sweepable = view.sweepable(header.protocol);
            let in_the_way = view.live().filter(is_in_the_way).filter(|claim| is_sweepable(claim));
            evicted.extend(in_the_way.map(|claim| (view.page(), claim.holder)));
        }
        let brokers = evicted.iter().map(|(_, holder)| *holder).chain([resource.owner]).collect();
        let expelled = self.expelled(header, brokers).await?;
        // The seats would deny it too, but only once a load had been sealed to that owner.
        if expelled.contains(&resource.owner) {
            return Err(client::Error::ClaimDenied(claims::Refusal::OwnerExpelled).into());
        }
        evicted.retain(|(_, holder)| expelled.contains(holder));

        let is_ended = |claim: &Claim| {
            evicted.contains(&(page_of(claim), claim.holder)) && !claim.is_inherited
                || own.iter().any(|own| (own.holder, own.target) == (claim.holder, claim.target))
        };
        let views = views.iter().map(|view| view.clone().without(is_ended)).collect();
        let evict = |(page, holder)| Amendment {
            resource: resource.clone(),
            page,
            holder,
            change: Change::Evict,
            is_guarded: false,
        };
        let evictions = evicted.into_iter().map(evict).collect();
        let (taker, sheets) = (self.broker_id(), sheets.to_vec());
        Ok(FreeSpace { resource: resource.clone(), taker, sheets, views, evictions, grounds: Vec::new() })
    }

    /// Fetches all that [`Self::record`] reads, and gives the broker's sealing key. The client fetches the record of a
    /// request that has a key. Any other names its `likely_id`, if it can.
    pub(crate) async fn prepare_record(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        title: &Title,
        likely_id: Option<Id>,
    ) -> Result<SealingKey, Error> {
        let (own, owner) = (self.broker_name(), self.name_of(title.resource.owner).await?);
        let [ours, theirs] = [own, &owner].map(keys::sealing_terms);
        let record = likely_id.filter(|_| ask.naming_key().is_none()).map(|id| keys::record(own, id));
        try_join3(tx.prefetch_shared(&ours), tx.prefetch_shared(&theirs), tx.prefetch(record.as_slice()))
            .await?;
        self.present_key(tx, ask).await
    }

    /// Seals `load` to this broker and the owner of `title`, or of its `run`, for `place`.
    pub(crate) async fn seal_to_owner(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        (load, place): (&Load, &Key),
        (title, run): (&Title, Option<Page>),
    ) -> Result<Value, Error> {
        let owner = title.resource.owner;
        self.check_made_by_owner(&tx.snapshot(), title, run).await?;
        let own = self.present_key(tx, ask).await?;
        self.check_recent(tx, &self.client().broker_name(owner).await?).await?;
        Ok(load.seal(place, &self.known().pairs, &own, self.recipient(tx, owner).await?))
    }

    /// Seals the load of the new booking `id`, which makes one take. Returns its record, which the client stores as the
    /// marker of a request that has a key and makes one booking. Any other record is written here.
    pub(crate) async fn record(
        &self,
        tx: &Tx,
        ask: &Ask<'_>,
        id: Id,
        load: &Load,
        (title, claims): (&Title, &Claims),
    ) -> Result<Vec<u8>, Error> {
        let (Take { resource, wishes, .. }, place) = (&claims.takes[0], keys::record(self.broker_name(), id));
        let run = (resource.name.kind == Kind::Trailer).then(|| Page::of(wishes[0].span().start()));
        let sealed = self.seal_to_owner(tx, ask, (load, &place), (title, run)).await?;
        let pages = wishes.iter().flat_map(|wish| wish.span().pages()).map(|(page, _)| page);
        let pages = list(BTreeSet::from_iter(pages))?;
        let record = Booked { tag: id.tag(), name: resource.name.clone(), pages, sealed }.to_result();
        if ask.naming_key().is_none() {
            if tx.was_written(&place).await? {
                return Err(Error::Conflict(format!(
                    "the id {id}, which was drawn at random, is in use. Ask anew"
                )));
            }
            tx.put(place, client::unnamed_result(&record)?);
        }
        Ok(record)
    }

    pub(crate) async fn taken(&self, why: String, holders: Vec<BrokerId>) -> Result<Taken, Error> {
        let mut names = BTreeSet::new();
        for holder in BTreeSet::from_iter(holders) {
            names.insert(self.name_of(holder).await?);
        }
        Ok(Taken::new(why, names))
    }
}
