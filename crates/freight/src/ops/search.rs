//! Finding this broker's appointments with no index.
//!
//! No row indexes loads, since that would make every booking larger. A search lists the broker's copies of its claims, and
//! opens each record that this handle has not opened before.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::{At, Snapshot};
use futures::FutureExt;
use proofs::claims::{Copies, Entry, Fact, Kind, Label, Page, Target};
use proofs::{Hash, Height};

use crate::error::quoted;
use crate::fetch::survey::header_of;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::remark::Remark;
use crate::model::site::no_facility;
use crate::model::time::{Minute, Span};
use crate::ops::unread::read_each;
use crate::ops::wanted::{OPENED_AT_ONCE, Wanted};
use crate::replay::frozen::Recorded;
use crate::replay::story::Story;
use crate::{Appointment, Appointments, Error, Freight, Search};

/// An appointment that a search may find.
#[derive(Default)]
struct Candidate {
    /// Another facility's owner may have given a claim under the same id.
    facilities: BTreeSet<Label>,
    may_be_edited: bool,
}

fn fingerprint(load: &str) -> u64 {
    Hash::of("load", &Load::folded(load)).number()
}

impl Freight {
    /// This broker's appointments that `search` asks for, at every facility. An [`Index`](crate::Index) finds the same sooner.
    #[boxed]
    pub async fn search(&self, search: &Search) -> Result<Appointments, Error> {
        let wanted = &search.parse()?;
        let found = match wanted.day() {
            Some(day) => self.list(&self.snapshot().await?, None, &[day].into(), wanted, |_| true).await?,
            None => self.search_pages(wanted, wanted.pages()).await?,
        };
        self.check_facility(wanted, found).await
    }

    /// A mistyped facility must not look like one with no appointments.
    pub(crate) async fn check_facility(
        &self,
        wanted: &Wanted,
        found: Appointments,
    ) -> Result<Appointments, Error> {
        if let Some(id) =
            wanted.facility.as_ref().filter(|_| found.appointments.is_empty() && found.unread.is_empty())
        {
            let snapshot = self.at_least(Height(found.height)).snapshot().await?;
            self.title(&snapshot, id, None).await?.ok_or_else(|| no_facility(id))?;
        }
        Ok(found)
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
        let wanted = Wanted { load: Some(Load::folded(load)), ..Wanted::default() };
        let found = match self.at_tip().search_pages(&wanted, own.pages()).await {
            Ok(found) => found.appointments.into_iter(),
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

    /// Searches among the appointments that have had a claim in the `pages` from one to another.
    async fn search_pages(&self, wanted: &Wanted, pages: [Page; 2]) -> Result<Appointments, Error> {
        let (load, known) = (wanted.load.as_deref().map(fingerprint), &self.known().load_fingerprints);
        let any_key = &[keys::seal_to(self.broker_name())];
        let read = |freight: Freight| async move {
            let snapshot = freight.snapshot().await?;
            snapshot.rows(any_key).await?;
            let ids = self.ids_in(wanted, pages, header_of(&snapshot).height).await?;
            Ok::<_, Error>((ids, snapshot))
        };
        let (mut ids, mut snapshot) = read(self.clone()).await?;
        // These were booked with other loads.
        let (mut others, mut unread) = (BTreeSet::new(), Vec::new());
        for (id, _) in ids.iter().filter(|(_, it)| wanted.needs_loads() && !it.may_be_edited) {
            match known.get(&id.tag()).filter(|_| load.is_some()) {
                None => unread.push(*id),
                first => others.extend((first != load).then_some(*id)),
            }
        }
        let (height, mut has_unopened) = (header_of(&snapshot).height, false);
        for some in unread.chunks(OPENED_AT_ONCE) {
            let bookings = Vec::from_iter(some.iter().map(|id| Some((self.broker_id(), *id))));
            for (id, first) in some.iter().zip(self.loads(&bookings, height).await?) {
                first.iter().for_each(|first| known.put(id.tag(), fingerprint(&first.load)));
                has_unopened |= first.is_none();
                others.extend(first.is_none_or(|first| !wanted.admits_load(&first)).then_some(*id));
            }
        }
        if has_unopened {
            Box::pin(self.check_opens_loads()).await?;
        }
        // Opening many loads may outlast a snapshot. The ids and their stories must be of one height.
        if !unread.is_empty() {
            (ids, snapshot) = read(self.at_least(height)).await?;
        }
        ids.retain(|id, it| it.may_be_edited || !others.contains(id));
        let ids =
            ids.into_iter().flat_map(|(id, it)| it.facilities.into_iter().map(move |at| (id, at))).collect();
        let (stories, unread) = self.stories_across(&snapshot, &ids, wanted.partial).await?;
        let found = stories.iter().map(Story::newest).collect();
        Ok(Appointments { unread, ..self.choose(&snapshot, wanted, found, false).await? })
    }

    /// Each appointment that had had a claim in those `pages` by `height`.
    async fn ids_in(
        &self,
        wanted: &Wanted,
        pages: [Page; 2],
        height: Height,
    ) -> Result<BTreeMap<Id, Candidate>, Error> {
        let mut ids = self.claimed_in(wanted, pages, height).await?;
        if pages != [Page::FIRST, Page::LAST] {
            // One that has been moved may have been edited in another page.
            let unsure = Vec::from_iter(ids.iter_mut().filter(|(_, it)| !it.may_be_edited));
            let moves = Vec::from_iter(unsure.iter().map(|(id, _)| keys::pages(self.broker_name(), **id)));
            let moves = self.at_least(height).snapshot().await?.rows(&moves).await?;
            unsure.into_iter().zip(moves).for_each(|((_, it), moved)| it.may_be_edited = moved.is_some());
        }
        Ok(ids)
    }

    /// The same, with only the edits that were made in those pages.
    async fn claimed_in(
        &self,
        wanted: &Wanted,
        [first, last]: [Page; 2],
        height: Height,
    ) -> Result<BTreeMap<Id, Candidate>, Error> {
        let (own, at) = (Copies(self.broker_id()).own(first..=last), At::AtLeast(height));
        let keep = |row| {
            let (resource, entry) =
                Entry::parse_copy(&row).filter(|(resource, _)| resource.name.kind == Kind::Facility)?;
            match (&entry.fact, Remark::in_entry(&entry)) {
                (Fact::Claim { tag, .. } | Fact::Given { tag, .. }, _) => {
                    // One that the owner has brought here may have been edited in another page.
                    let may_be_edited = matches!(entry.fact, Fact::Given { .. });
                    Some((Target::Claim(entry.position), Some((*tag, resource.name.label, may_be_edited))))
                }
                (Fact::Amendment { target, .. }, Some(Remark::Load(_))) => Some((*target, None)),
                _ => None,
            }
        };
        let (mut rows, _) =
            self.client().sift(&own.folder, Some((&own.after, &own.before)), at, keep).await?;
        let keep = |old: Recorded| {
            let is_within = first <= old.span.pages()[1] && old.span.pages()[0] <= last;
            is_within.then(|| (Target::Old(old.id.tag()), Some((old.id.tag(), old.facility.label(), false))))
        };
        rows.extend(self.old_records(height, keep).await?);
        let edits =
            BTreeSet::from_iter(rows.iter().filter(|(_, claim)| claim.is_none()).map(|(target, _)| *target));
        let mut ids = BTreeMap::<_, Candidate>::new();
        for (target, claim) in rows {
            if let Some((tag, facility, may_be_edited)) = claim
                && let Some(id) = Id::in_tag(tag)
                && wanted.admits_facility(&facility)
            {
                let it = ids.entry(id).or_default();
                it.facilities.insert(facility);
                it.may_be_edited |= may_be_edited || edits.contains(&target);
            }
        }
        Ok(ids)
    }
}
