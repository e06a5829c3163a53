//! Finding this broker's appointments with no index.
//!
//! No row indexes loads, since that would make every booking larger. A search walks the broker's copies of its claims in order of
//! day, until its page is full.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use futures::FutureExt;
use futures::future::BoxFuture;
use proofs::Hash;
use proofs::claims::{Copies, Entry, Fact, Kind, Label, Page, Target};

use crate::error::quoted;
use crate::fetch::copies::unsieved;
use crate::fetch::stride::Stride;
use crate::fetch::survey::header_of;
use crate::model::keys;
use crate::model::name::Id;
use crate::model::remark::Remark;
use crate::model::time::{Minute, Span};
use crate::ops::agenda::Days;
use crate::ops::listing::{Listing, Part, Query, Source};
use crate::ops::unread::read_each;
use crate::ops::wanted::{OPENED_AT_ONCE, Sought, Wanted};
use crate::replay::frozen::Recorded;
use crate::replay::story::Story;
use crate::{Appointment, Appointments, Error, Freight, Search};

/// Finds the appointments that have had a claim in some pages.
pub struct Walk {
    rest: [Page; 2],
    is_first: bool,
    /// Version 1's appointments, which have no copies.
    old: Option<Vec<(Id, Label, Span)>>,
}

/// An appointment that a stride has met.
#[derive(Default)]
struct Candidate {
    /// Another facility's owner may have given a claim under the same id.
    facilities: BTreeSet<Label>,
    /// Whether it has an edit, or has had time in other pages, where an edit may lie.
    may_be_edited: bool,
}

/// Three bits for each form of a load. One whose bits lack any of a form's does not have that form.
fn fingerprints(Sought(forms): &Sought) -> impl Iterator<Item = u64> {
    forms
        .iter()
        .map(|form| Hash::of("load", form).0[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % 64)))
}

impl Source for Walk {
    fn read<'a>(&'a mut self, query: &'a Query) -> BoxFuture<'a, Result<Part, Error>> {
        Box::pin(async move {
            let Query { freight, snapshot, wanted, .. } = query;
            let own = |[first, last]: [Page; 2]| [unsieved(Copies(freight.broker_id()).own(first..=last))];
            let Stride { pages, rest, .. } = Stride::first_of(snapshot, self.rest, &own(self.rest)).await?;
            let copies = snapshot.scan(&own(pages)).await?.remove(0);
            if self.old.is_none() {
                let keep = |old: Recorded| Some((old.id, old.facility.label(), old.span));
                self.old = Some(freight.old_records(header_of(snapshot).height, keep).await?);
            }
            let mut ids = self.candidates(copies.iter().filter_map(Entry::parse_copy), pages, wanted);
            drop(copies);
            if wanted.needs_loads() {
                client::in_passing(Box::pin(drop_other_loads(query, &mut ids))).await?;
            }
            // In order of facility, few pages are read twice.
            let ids = ids.into_iter().flat_map(|(id, it)| it.facilities.into_iter().map(move |at| (id, at)));
            let mut ids = Vec::from_iter(ids);
            ids.sort_by(|one, other| one.1.cmp(&other.1));
            let mut part = Part { is_last: rest.is_none(), ..Part::default() };
            for some in ids.chunks(OPENED_AT_ONCE) {
                client::in_passing(Box::pin(query.read_own(&some.iter().cloned().collect(), &mut part)))
                    .await?;
            }
            part.keep_starts(pages, self.is_first);
            part.found.sort_by_key(|it| it.id);
            part.found.dedup_by_key(|it| it.id);
            (self.rest, self.is_first) = (rest.unwrap_or(self.rest), false);
            Ok(part)
        })
    }
}

impl Walk {
    pub fn new(pages: [Page; 2]) -> Self {
        Self { rest: pages, is_first: true, old: None }
    }

    /// Each appointment that has had a claim in those pages, whose `copies` are given.
    fn candidates(
        &self,
        copies: impl Iterator<Item = (proofs::claims::Resource, Entry)>,
        [first, last]: [Page; 2],
        wanted: &Wanted,
    ) -> BTreeMap<Id, Candidate> {
        let (mut claims, mut edits) = (Vec::new(), BTreeSet::new());
        for (resource, entry) in copies.filter(|(resource, _)| resource.name.kind == Kind::Facility) {
            match (&entry.fact, Remark::in_entry(&entry)) {
                (Fact::Claim { tag, area, .. } | Fact::Given { tag, area, .. }, _) => {
                    // One that starts with its page may go on from the page before.
                    let is_from_elsewhere = matches!(entry.fact, Fact::Given { .. })
                        || area.span.start() <= entry.page.span().start();
                    let claim =
                        |id| (Target::Claim(entry.position), id, resource.name.label, is_from_elsewhere);
                    claims.extend(Id::in_tag(*tag).map(claim));
                }
                (Fact::Amendment { target, .. }, Some(Remark::Load(_))) => _ = edits.insert(*target),
                _ => {}
            }
        }
        for (id, facility, span) in self.old.iter().flatten() {
            let [start, end] = span.pages();
            if first <= end && start <= last {
                claims.push((Target::Old(id.tag()), *id, facility.clone(), start < first));
            }
        }
        let mut ids = BTreeMap::<_, Candidate>::new();
        for (target, id, facility, is_from_elsewhere) in claims {
            if wanted.admits_facility(&facility) {
                let it = ids.entry(id).or_default();
                // A second claim may have brought it back from anywhere.
                it.may_be_edited |= is_from_elsewhere || edits.contains(&target) || !it.facilities.is_empty();
                it.facilities.insert(facility);
            }
        }
        ids
    }
}

/// Drops those of `ids` that were booked with a load that is not wanted, and have never been edited. That spares reading their stories.
async fn drop_other_loads(query: &Query, ids: &mut BTreeMap<Id, Candidate>) -> Result<(), Error> {
    let Query { freight, snapshot, wanted, .. } = query;
    let (known, height) = (&freight.known().load_fingerprints, header_of(snapshot).height);
    let sought = wanted.load.as_ref().map(|load| Vec::from_iter(fingerprints(load)));
    let (mut others, mut unread) = (Vec::new(), Vec::new());
    for (id, _) in ids.iter().filter(|(_, it)| !it.may_be_edited) {
        match known.get(&id.tag()).zip(sought.as_ref()) {
            Some((bits, forms)) => others.extend(forms.iter().all(|form| form & !bits != 0).then_some(*id)),
            None => unread.push(*id),
        }
    }
    for some in unread.chunks(OPENED_AT_ONCE) {
        let bookings = Vec::from_iter(some.iter().map(|id| Some((freight.broker_id(), *id))));
        for (id, first) in some.iter().zip(client::in_passing(freight.loads(&bookings, height)).await?) {
            // One that cannot be opened is judged by its story.
            let Some(first) = first else { continue };
            known.put(id.tag(), fingerprints(&Sought::load(&first.load)).fold(0, |bits, form| bits | form));
            others.extend((!wanted.admits_load(&first)).then_some(*id));
        }
    }
    // One that its holder has moved here may have been edited before that. Such a row stays, so a later height will do.
    let moves = Vec::from_iter(others.iter().map(|id| keys::pages(freight.broker_name(), *id)));
    let moves = freight.at_least(height).snapshot().await?.get(&moves).await?;
    others
        .iter()
        .zip(moves)
        .filter(|(_, moved)| moved.row().is_none())
        .for_each(|(id, _)| _ = ids.remove(id));
    Ok(())
}

impl Query {
    /// Adds to `part` those of the broker's `appointments` that are wanted.
    pub async fn read_own(&self, appointments: &BTreeSet<(Id, Label)>, part: &mut Part) -> Result<(), Error> {
        let (stories, unread) =
            self.freight.stories_across(&self.snapshot, appointments, self.wanted.partial).await?;
        part.found.extend(self.admitted(stories.iter().map(Story::newest).collect()).await?);
        part.unread.extend(unread);
        Ok(())
    }
}

impl Freight {
    /// This broker's appointments that `search` asks for, at every facility. An [`Index`](crate::Index) finds the same sooner.
    #[boxed]
    pub async fn search(&self, search: &Search) -> Result<Appointments, Error> {
        self.listing(search).await?.whole().await
    }

    /// The same, to be read in pieces.
    #[boxed]
    pub async fn listing(&self, search: &Search) -> Result<Listing, Error> {
        let query = self.query(search.parse()?).await?;
        let (day, pages) = (query.wanted.day(), query.wanted.pages());
        Ok(match day {
            Some(day) => query.listing(Days::only(None, [day].into())),
            None => query.listing(Walk::new(pages)),
        })
    }

    /// The stories of `appointments`, each of which comes with its facility, and the facilities that cannot be read.
    pub(crate) async fn stories_across(
        &self,
        snapshot: &Snapshot,
        appointments: &BTreeSet<(Id, Label)>,
        partial: bool,
    ) -> Result<(Vec<Story>, Vec<String>), Error> {
        let read = |some: BTreeSet<Label>| {
            let mut there =
                Vec::from_iter(appointments.iter().filter(|(_, at)| some.contains(at)).map(|it| it.0));
            there.dedup();
            async move { self.stories(snapshot, &there).await }.boxed()
        };
        read_each(appointments.iter().map(|(_, at)| at.clone()).collect(), partial, read).await
    }

    /// A warning for each other appointment that has a door for the same load while `booked` does. It is for after a
    /// booking, which must not then fail, so trouble in looking is a warning too.
    #[boxed]
    pub async fn warnings(&self, booked: &Appointment) -> Vec<String> {
        let span = |it: &Appointment| Some(Span::new(Minute::stored(&it.start)?, it.minutes));
        let Some((load, own)) = booked.load.as_deref().zip(span(booked)) else { return Vec::new() };
        let wanted = Wanted { load: Some(Sought::load(load)), ..Wanted::default() };
        // It is part of a booking, so it does not wait behind lists.
        let found = async {
            self.at_tip().query(wanted).await?.listing(Walk::new(own.pages())).piece(usize::MAX).await
        };
        let found = match found.await {
            Ok(found) => found.listed.appointments.into_iter(),
            Err(_) => {
                return vec![format!("Load {} could not be checked for other appointments.", quoted(load))];
            }
        };
        let overlaps = |it: &Appointment| {
            it.id != booked.id && it.state.holds_door() && span(it).is_some_and(|it| it.overlaps(own))
        };
        let warning = |Appointment { id, facility, door, start, .. }| {
            format!(
                "Load {} also has appointment {id} at that time: door {door} at {facility}, {start}.",
                quoted(load)
            )
        };
        found.filter(overlaps).map(warning).collect()
    }
}
