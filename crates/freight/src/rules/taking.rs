//! From what a broker wants of a resource to the claims that it sends, for doors and for pallets alike.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use proofs::BrokerId;
use proofs::claims::{
    self, Against, Amendment, Asked, Change, Claim, Claims, Edit, Guard, Lane, Resource, Span, Take, View,
    Wish,
};
use proofs::codec::List;

use crate::model::name::Id;
use crate::model::time;
use crate::replay::stretch::page_of;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::room::{PagesRead, list};
use crate::{Error, Taken};

/// What is free to one transaction, once that has ended the claims that it means to.
pub struct FreeSpace<'a> {
    attempt: &'a Attempt<'a>,
    pages: PagesRead<'a>,
    /// Those of the pages, without the claims that end.
    views: Cow<'a, [View]>,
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

impl FreeSpace<'_> {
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
    pub fn take_best(&self, id: Id, wanted: &[Wish]) -> Result<Option<Claims>, Error> {
        let attempt = if self.attempt.is_fresh { claims::Attempt::Fresh } else { claims::Attempt::First };
        let Asked { wishes, guards, .. } = Asked::new(self.pages.resource, wanted, &self.views, attempt);
        if !wishes.is_empty() {
            return Ok(Some(Claims { guards: list(guards)?, ..self.take(id, [wishes.to_vec()])? }));
        }
        if attempt == claims::Attempt::First {
            let guard = |view: &View| {
                let against = Against::Freeing { until: view.next_lapse() };
                Guard { resource: self.pages.resource.clone(), page: view.page(), against }
            };
            let guards = list(self.views.iter().map(guard).chain(self.grounds.iter().cloned()))?;
            self.attempt.draft.borrow_mut().refusal_guards = Some(guards);
        }
        Ok(None)
    }

    /// Takes all of `parts`, which are free.
    pub fn take_each(&self, id: Id, parts: Vec<Wish>) -> Result<Claims, Error> {
        self.take(id, parts.into_iter().map(|part| vec![part]))
    }

    fn take(&self, id: Id, takes: impl IntoIterator<Item = Vec<Wish>>) -> Result<Claims, Error> {
        let take = |wishes| Take {
            resource: self.pages.resource.clone(),
            tag: id.tag(),
            hold: None,
            wishes: List::first_of(wishes),
        };
        let (takes, amendments) = (list(takes.into_iter().map(take))?, list(self.evictions.iter().cloned())?);
        PagesRead { views: &self.views, ..self.pages }
            .admit(self.attempt.broker, Claims { takes, amendments, ..Claims::default() })
    }
}

impl Attempt<'_> {
    /// What this broker may take of `span`, which lies within `pages`, if it gives up its `own` claims.
    pub fn free_space<'s>(
        &'s self,
        pages: PagesRead<'s>,
        span: time::Span,
        own: &[Claim],
    ) -> Result<FreeSpace<'s>, Error> {
        let PagesRead { resource, views, header, expelled, .. } = pages;
        // Seats take a hold whose clock has stopped for lapsed, so a transaction that rests on it would conflict for ever.
        if self.is_closed
            && views.iter().any(|view| view.next_lapse().is_some_and(|lapse| lapse <= header.time))
        {
            return Err(client::Error::Closed.into());
        }
        // The seats would deny it too, but only once a load had been sealed to that owner.
        if expelled.contains(&resource.owner) {
            return Err(client::Error::ClaimDenied(claims::Refusal::OwnerExpelled).into());
        }
        let is_in_the_way = |claim: &&Claim| {
            expelled.contains(&claim.holder)
                && claim.live.iter().any(|area| time::Span::of_claim(area.span).overlaps(span))
        };
        let mut evicted = BTreeSet::new();
        for view in views.iter().filter(|_| !expelled.is_empty()) {
            let is_sweepable = view.sweepable(header.protocol);
            let in_the_way = view.live().filter(is_in_the_way).filter(|claim| is_sweepable(claim));
            evicted.extend(in_the_way.map(|claim| (view.page(), claim.holder)));
        }
        let is_ended = |claim: &Claim| {
            evicted.contains(&(page_of(claim), claim.holder)) && !claim.is_inherited
                || own.iter().any(|own| (own.holder, own.target) == (claim.holder, claim.target))
        };
        let views = match evicted.is_empty() && own.is_empty() {
            true => Cow::Borrowed(views),
            false => views.iter().map(|view| view.clone().without(is_ended)).collect(),
        };
        let evict = |(page, holder)| Amendment {
            resource: resource.clone(),
            page,
            holder,
            change: Change::Evict,
            is_guarded: false,
        };
        Ok(FreeSpace {
            attempt: self,
            pages,
            views,
            evictions: evicted.into_iter().map(evict).collect(),
            grounds: Vec::new(),
        })
    }

    /// The refusal of a request that `holders` are in the way of.
    pub fn taken(&self, why: String, holders: BTreeSet<BrokerId>) -> Stop {
        let names = self
            .meet(holders.iter().copied())
            .and_then(|()| holders.iter().map(|it| self.name_of(*it)).collect());
        names.map_or_else(|need| need, |names| Error::Taken(Taken::new(why, names)).into())
    }
}
