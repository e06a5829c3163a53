//! Finding this broker's appointments by their load.
//!
//! No row indexes loads, since that would make every booking larger. A search lists the broker's copies of its claims, and
//! opens each record that this handle has not opened before.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::At;
use futures::FutureExt;
use proofs::claims::{Copies, Entry, Fact, Kind, Label, Page, Target};
use proofs::{Hash, Height};
use serde::{Deserialize, Serialize};
use utoipa::IntoParams;

use crate::error::{quoted, require};
use crate::fetch::survey::header_of;
use crate::model::day::parse_day;
use crate::model::keyring::parse_recipient;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::Id;
use crate::model::remark::Remark;
use crate::model::time::{Minute, Span};
use crate::ops::unread::read_each;
use crate::replay::frozen::Recorded;
use crate::replay::story::{Placed, Story};
use crate::state::keyring::LACKS_KEY;
use crate::{Appointment, Appointments, Error, Freight, State};

/// Loads may be large, so a search holds only this many at a time.
const OPENED_AT_ONCE: usize = 2048;

/// Which appointments to list. It names at least a day, a load or a state.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Those that start on this day, by each facility's own clocks.
    #[param(example = "2027-01-04")]
    pub day: Option<String>,
    /// Those that carry this load. Case and the spaces around it do not count.
    #[param(pattern = r"[^\s\x85]")]
    pub load: Option<String>,
    /// Those in this state.
    #[param(inline)]
    pub state: Option<State>,
    /// Also those that were cancelled, and holds that have lapsed.
    #[serde(default)]
    #[param(required = false)]
    pub cancelled: bool,
    /// In a list across facilities, name those that cannot be read in `unread`, and list the rest. Without it, such a list fails.
    #[serde(default)]
    #[param(required = false)]
    pub partial: bool,
}

impl Search {
    pub(crate) fn parse_day(&self) -> Result<Option<jiff::civil::Date>, Error> {
        require!(
            self.day.is_some() || self.load.is_some() || self.state.is_some(),
            "name a day, a load or a state"
        );
        require!(
            self.load.as_ref().is_none_or(|load| !load.trim().is_empty()),
            "the load to look for is blank"
        );
        self.day.as_deref().map(parse_day).transpose()
    }

    pub(crate) fn has_cancelled(&self) -> bool {
        self.cancelled || matches!(self.state, Some(State::Cancelled | State::Lapsed))
    }

    /// Whether it asks for the newest revision `placed`, if that has the load.
    pub(crate) fn admits(&self, placed: &Placed) -> bool {
        self.state.map_or(self.cancelled || placed.is_listed(), |state| placed.state == state)
    }
}

/// An appointment that a search may find.
struct Candidate {
    facility: Label,
    may_be_edited: bool,
}

fn fingerprint(load: &str) -> u64 {
    Hash::of("load", &Load::folded(load)).number()
}

impl Freight {
    /// This broker's appointments that `search` asks for, at every facility.
    #[boxed]
    pub async fn search(&self, search: &Search) -> Result<Appointments, Error> {
        let Some(day) = search.parse_day()? else {
            return self.search_pages(search, [Page::FIRST, Page::LAST]).await;
        };
        let (snapshot, days) = (&self.snapshot().await?, &BTreeSet::from([day]));
        self.narrow(search, self.list(snapshot, None, days, search, |_| true).await?).await
    }

    /// Leaves those of `all` that carry the load, if `search` names one.
    pub(crate) async fn narrow(&self, search: &Search, mut all: Appointments) -> Result<Appointments, Error> {
        if let Some(wanted) = search.load.as_deref().map(Load::folded) {
            if all.appointments.iter().any(|it| it.load.is_none()) {
                Box::pin(self.check_opens_loads()).await?;
            }
            all.appointments.retain(|it| it.load.as_deref().is_some_and(|load| Load::folded(load) == wanted));
        }
        Ok(all)
    }

    /// A load that this program cannot open is no match only if the broker's other programs cannot open it either.
    async fn check_opens_loads(&self) -> Result<(), Error> {
        let (client, keyring) = (self.client(), self.keyring());
        let read = client.get(&[keys::seal_to(self.broker_name())], keyring.height).await?;
        let present = match read.rows[0].value().and_then(|value| parse_recipient(&value.to_string())) {
            Some(announced) => announced,
            None => client.first_sealing_key(self.broker_id()).await?,
        };
        let lacks_key = || Error::Conflict(format!("loads cannot be searched, since {LACKS_KEY}"));
        keyring.find(present).map(drop).ok_or_else(lacks_key)
    }

    /// A warning for each other appointment that has a door for the same load while `booked` does. It is for after a
    /// booking, which must not then fail, so trouble in looking is a warning too.
    #[boxed]
    pub async fn warnings(&self, booked: &Appointment) -> Vec<String> {
        let span = |it: &Appointment| Some(Span::new(Minute::stored(&it.start)?, it.minutes));
        let Some((load, own)) = booked.load.as_deref().zip(span(booked)) else { return Vec::new() };
        let search = Search { load: Some(load.into()), ..Search::default() };
        let found = match self.at_tip().search_pages(&search, own.pages()).await {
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

    /// Searches by load among the appointments that have had a claim in the `pages` from one to another.
    async fn search_pages(&self, search: &Search, pages: [Page; 2]) -> Result<Appointments, Error> {
        let (wanted, known) = (search.load.as_deref().map(fingerprint), &self.known().load_fingerprints);
        let any_key = &[keys::seal_to(self.broker_name())];
        let read = |freight: Freight| async move {
            let snapshot = freight.snapshot().await?;
            snapshot.rows(any_key).await?;
            Ok::<_, Error>((self.ids_in(pages, header_of(&snapshot).height).await?, snapshot))
        };
        let (mut ids, mut snapshot) = read(self.clone()).await?;
        // These were booked with other loads.
        let (mut others, mut unread) = (BTreeSet::new(), Vec::new());
        for (id, _) in ids.iter().filter(|(_, it)| wanted.is_some() && !it.may_be_edited) {
            match known.get(&id.tag()) {
                None => unread.push(*id),
                first => others.extend((first != wanted).then_some(*id)),
            }
        }
        let (height, mut has_unopened) = (header_of(&snapshot).height, false);
        for some in unread.chunks(OPENED_AT_ONCE) {
            let bookings = Vec::from_iter(some.iter().map(|id| Some((self.broker_id(), *id))));
            for (id, load) in some.iter().zip(self.loads(&bookings, height).await?) {
                let first = load.map(|load| fingerprint(&load.load));
                first.into_iter().for_each(|first| known.put(id.tag(), first));
                others.extend((first != wanted).then_some(*id));
                has_unopened |= first.is_none();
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
        let (ids, snapshot) = (&ids, &snapshot);
        let read = |some: BTreeSet<Label>| {
            let there =
                Vec::from_iter(ids.iter().filter(|(_, it)| some.contains(&it.facility)).map(|it| *it.0));
            async move { self.stories(snapshot, &there).await }.boxed()
        };
        let facilities = ids.values().map(|it| it.facility.clone()).collect();
        let (stories, unread) = read_each(facilities, search.partial, read).await?;
        let found = Vec::from_iter(stories.iter().map(Story::newest).filter(|it| search.admits(it)));
        self.narrow(search, Appointments { unread, ..self.listing(snapshot, found, None, false).await? })
            .await
    }

    /// Each appointment that had had a claim in those `pages` by `height`.
    async fn ids_in(&self, pages: [Page; 2], height: Height) -> Result<BTreeMap<Id, Candidate>, Error> {
        let mut ids = self.claimed_in(pages, height).await?;
        if pages != [Page::FIRST, Page::LAST] {
            // One that has been moved may have been edited in another page.
            let moves = Vec::from_iter(ids.keys().map(|id| keys::pages(self.broker_name(), *id)));
            let moves = self.at_least(height).snapshot().await?.rows(&moves).await?;
            ids.values_mut().zip(moves).for_each(|(it, moved)| it.may_be_edited |= moved.is_some());
        }
        Ok(ids)
    }

    /// The same, with only the edits that were made in those pages.
    async fn claimed_in(
        &self,
        [first, last]: [Page; 2],
        height: Height,
    ) -> Result<BTreeMap<Id, Candidate>, Error> {
        let (own, at) = (Copies(self.broker_id()).own(first..=last), At::AtLeast(height));
        let keep = |row| {
            let (resource, entry) =
                Entry::parse_copy(&row).filter(|(resource, _)| resource.name.kind == Kind::Facility)?;
            match (&entry.fact, Remark::in_entry(&entry)) {
                (Fact::Claim { tag, .. }, _) => {
                    Some((Target::Claim(entry.position), Some((*tag, resource.name.label))))
                }
                (Fact::Amendment { target, .. }, Some(Remark::Load(_))) => Some((*target, None)),
                _ => None,
            }
        };
        let (mut rows, _) =
            self.client().sift(&own.folder, Some((&own.after, &own.before)), at, keep).await?;
        let keep = |old: Recorded| {
            let is_within = first <= old.span.pages()[1] && old.span.pages()[0] <= last;
            is_within.then(|| (Target::Old(old.id.tag()), Some((old.id.tag(), old.facility.label()))))
        };
        rows.extend(self.old_records(height, keep).await?);
        let edits =
            BTreeSet::from_iter(rows.iter().filter(|(_, claim)| claim.is_none()).map(|(target, _)| *target));
        let mut ids = BTreeMap::new();
        for (target, claim) in rows {
            if let Some((tag, facility)) = claim
                && let Some(id) = Id::in_tag(tag)
            {
                let it = ids.entry(id).or_insert(Candidate { facility, may_be_edited: false });
                it.may_be_edited |= edits.contains(&target);
            }
        }
        Ok(ids)
    }
}
