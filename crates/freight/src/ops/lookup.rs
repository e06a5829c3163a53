//! Finding this broker's appointments by their ids. A record names the facility and the pages, and those have the rest.
//!
//! A stolen key can write over those rows. The broker's copies of its claims, which only seats write, then stand in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{KeyRange, Snapshot};
use proofs::claims::{self, Area, Claim, Copies, Entry, Fact, Kind, Lane, Old, Page, Resource, Tag};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, Height, Position, Protocol};

use crate::model::booked::{Booked, MovedTo};
use crate::model::name::{Id, Name};
use crate::model::remark::Remark;
use crate::model::title::Title;
use crate::model::{keys, old_keys};
use crate::ops::frozen::{Era, Recorded};
use crate::ops::long_notes;
use crate::ops::story::{Claimed, Placed, Story};
use crate::ops::survey::{Doors, Survey};
use crate::ops::swept::{rows_ever, settle};
use crate::ops::timeline::lapse;
use crate::{Error, Freight, State};

/// A hostile holder can name any number of empty pages, so beyond this many a facility's are read as one range.
const RANGES_MAX: usize = 512;

/// Some pages of each of some appointments, by holder and id.
pub type Sighted = BTreeMap<(BrokerId, Id), BTreeSet<Page>>;

/// What a broker's own rows say of one of its appointments.
struct Filed {
    facility: Name,
    pages: BTreeSet<Page>,
    /// It has one of these two records.
    booked: Option<Booked>,
    old: Option<Recorded>,
}

/// A broker's own rows about one of its appointments.
struct OwnRows {
    record: Record,
    /// The pages that it was moved to.
    moved: Option<Row>,
    /// Its record of version 1.
    old: Option<Recorded>,
}

enum Record {
    /// The newest write to its key.
    Read(Option<Row>),
    Kept(Arc<(Position, Booked)>),
}

/// Whether to read even the records that this handle has kept. Each is in a shard of its own.
#[derive(Clone, Copy, PartialEq)]
pub enum Records {
    Read,
    KeptIfAny,
}

impl Record {
    fn position(&self) -> Option<Position> {
        match self {
            Self::Read(row) => row.as_ref().map(|row| row.position),
            Self::Kept(kept) => Some(kept.0),
        }
    }

    fn booked(&self) -> Option<Booked> {
        match self {
            Self::Read(row) => Booked::parse(row.as_ref()?),
            Self::Kept(kept) => Some(kept.1.clone()),
        }
    }
}

impl Filed {
    fn new(rows: &OwnRows) -> Option<Self> {
        let (booked, moved) = (rows.record.booked(), rows.moved.as_ref());
        let (facility, pages, booked, old) = match rows.old.clone() {
            Some(old) => (old.facility.clone(), old.span.pages().to_vec(), None, Some(old)),
            None => {
                let booked = booked.filter(|booked| booked.name.kind == Kind::Facility)?;
                (Name::of_label(&booked.name.label)?, booked.pages.to_vec(), Some(booked), None)
            }
        };
        let added = moved.and_then(MovedTo::parse).unwrap_or_default().0;
        Some(Self { facility, pages: pages.into_iter().chain(added).collect(), booked, old })
    }

    /// The claim that version 1's record stands for, whether or not its cells bear that out. The survey's
    /// sheets know whether it is inherited.
    fn old_claim(&self, holder: BrokerId, survey: &Survey) -> Option<Old> {
        let old = self.old.as_ref().filter(|old| old.record.state == State::Booked)?;
        let lane =
            survey.lane(&old.door).or_else(|| Lane::all().rfind(|lane| survey.door(*lane).is_none()))?;
        Some(Old {
            holder,
            tag: old.id.tag(),
            area: Area { span: old.span.in_claim()?, lanes: lane.into() },
            is_inherited: false,
        })
    }
}

fn is_at(moment: claims::Moment, position: Position) -> bool {
    moment.position.is_some_and(|at| (at.height, at.index) == (position.height, position.index))
}

/// Whether each of an appointment's own `rows` was last written by a transaction in the `story` that they lead to.
fn is_borne_out(rows: &OwnRows, story: Option<&Story>) -> bool {
    rows.moved.iter().map(|row| row.position).chain(rows.record.position()).all(|position| {
        story.is_some_and(|story| {
            position.height == Height(0) || story.moments().any(|it| is_at(it, position))
        })
    })
}

/// The rulings among `entries` that evict `holder`.
fn evictions(entries: &[Entry], holder: BrokerId) -> impl Iterator<Item = (claims::Moment, Entry)> {
    let evicts = |entry: &&Entry| matches!(Remark::in_entry(entry), Some(Remark::Ruling(State::Evicted, _)));
    entries
        .iter()
        .filter(move |entry| entry.holder == holder)
        .filter(evicts)
        .map(|it| (it.moment(), it.clone()))
}

/// The hold that each of `holder`'s claims among `entries` was made with, and the protocol version that wrote it.
fn claims_made(
    entries: &[Entry],
    holder: BrokerId,
) -> impl Iterator<Item = (claims::Target, (Option<claims::Hold>, Protocol))> {
    entries.iter().filter_map(move |entry| match entry.fact {
        Fact::Claim { hold, .. } if entry.holder == holder => {
            Some((claims::Target::Claim(entry.position), (hold, entry.protocol)))
        }
        _ => None,
    })
}

/// All of a range of this broker's own copies.
pub fn unsieved(range: claims::KeyRange) -> KeyRange {
    KeyRange::from(range).sieved(Sieve::first(usize::MAX))
}

impl Freight {
    /// The appointment `id` as it is.
    pub(crate) async fn find(&self, snapshot: &Snapshot, id: Id) -> Result<Placed, Error> {
        Ok(self.story(snapshot, id).await?.newest())
    }

    pub(crate) async fn story(&self, snapshot: &Snapshot, id: Id) -> Result<Story, Error> {
        let story = self.stories(snapshot, &[id]).await?.pop();
        story.ok_or_else(|| self.no_appointment(&id.to_string()))
    }

    /// Those of `ids` that are this broker's appointments.
    pub(crate) async fn stories(&self, snapshot: &Snapshot, ids: &[Id]) -> Result<Vec<Story>, Error> {
        self.stories_by(snapshot, ids, Records::Read).await
    }

    pub(crate) async fn stories_by(
        &self,
        snapshot: &Snapshot,
        ids: &[Id],
        records: Records,
    ) -> Result<Vec<Story>, Error> {
        let own = self.broker_id();
        let rows = self.filing(snapshot, Vec::from_iter(ids.iter().map(|id| (own, *id))), records).await?;
        let rows = BTreeMap::from_iter(ids.iter().copied().zip(rows));
        let filed = rows.iter().filter_map(|(id, rows)| Some(((own, *id), Filed::new(rows)?)));
        let mut stories = self.replay(snapshot, Vec::from_iter(filed)).await?;
        for ((_, id), story) in &stories {
            if let Record::Read(Some(row)) = &rows[id].record
                && story.moments().next().is_some_and(|first| is_at(first, row.position))
                && let Some(booked) = Booked::parse(row).filter(|booked| booked.tag == id.tag())
            {
                self.known().keep_record(row.position, booked);
            }
        }
        let mut spoilt = rows;
        // An import keeps no deleted row, and no row's position.
        let first = self.client().genesis().founding().v2.first_generation.0;
        let lacks_pages =
            |id: &Id| stories.get(&(own, *id)).is_some_and(|story| story.lacks_rows_before(first));
        spoilt.retain(|id, rows| !is_borne_out(rows, stories.get(&(own, *id))) || lacks_pages(id));
        if !spoilt.is_empty() {
            let filed = Box::pin(self.refile(snapshot, &spoilt)).await?;
            stories.extend(Box::pin(self.replay(snapshot, filed)).await?);
        }
        Ok(stories.into_values().collect())
    }

    /// The appointments that were `sighted` at `facility`. A holder's own rows can add pages to those, and hide none.
    pub(crate) async fn stories_at(
        &self,
        snapshot: &Snapshot,
        facility: &Name,
        sighted: Sighted,
    ) -> Result<Vec<Story>, Error> {
        let rows = self.filing(snapshot, sighted.keys().copied().collect(), Records::Read).await?;
        let file = |((whose, mut pages), rows): ((_, BTreeSet<_>), _)| {
            let filed = Filed::new(&rows).filter(|filed| filed.facility == *facility);
            pages.extend(filed.iter().flat_map(|filed| &filed.pages));
            let (booked, old) = filed.map(|filed| (filed.booked, filed.old)).unwrap_or_default();
            (whose, Filed { facility: facility.clone(), pages, booked, old })
        };
        let filed = Vec::from_iter(sighted.into_iter().zip(rows).map(file));
        Ok(self.replay(snapshot, filed).await?.into_values().collect())
    }

    /// The holder's rows about each of `appointments`.
    async fn filing(
        &self,
        snapshot: &Snapshot,
        appointments: Vec<(BrokerId, Id)>,
        records: Records,
    ) -> Result<Vec<OwnRows>, Error> {
        let (has_old, mut keys, mut kept) = (self.era(snapshot) != Era::OnlyClaims, Vec::new(), Vec::new());
        for (holder, id) in appointments {
            let may_be_kept = records == Records::KeptIfAny && holder == self.broker_id();
            let record = may_be_kept.then(|| self.known().records.get(&id.tag())).flatten();
            let holder = self.client().broker_name(holder).await?;
            keys.extend(record.is_none().then(|| keys::record(&holder, id)));
            keys.push(keys::pages(&holder, id));
            keys.extend(has_old.then(|| old_keys::record_key(&holder, id)));
            kept.push(record);
        }
        let mut rows = snapshot.get(&keys).await?.into_iter();
        let mut next = || rows.next().expect("one for each key").row().cloned();
        let own_rows = |kept: Option<_>| OwnRows {
            record: kept.map_or_else(|| Record::Read(next()), Record::Kept),
            moved: next(),
            old: has_old.then(&mut next).flatten().as_ref().and_then(Recorded::parse),
        };
        Ok(kept.into_iter().map(own_rows).collect())
    }

    /// Finds the appointments whose own rows are `spoilt` among all of this broker's copies of its claims.
    async fn refile(
        &self,
        snapshot: &Snapshot,
        spoilt: &BTreeMap<Id, OwnRows>,
    ) -> Result<Vec<((BrokerId, Id), Filed)>, Error> {
        let all = Copies(self.broker_id()).own(Page::of(claims::Minute(0))..=Page::LAST);
        let (mut taken, mut filed) = (BTreeMap::<_, BTreeMap<_, _>>::new(), Vec::new());
        for (resource, entry) in
            snapshot.scan(&[unsieved(all)]).await?[0].iter().filter_map(Entry::parse_copy)
        {
            if let Fact::Claim { tag, .. } = entry.fact
                && resource.name.kind == Kind::Facility
                && spoilt.contains_key(&Id::of_tag(tag))
                && let Some(facility) = Name::of_label(&resource.name.label)
            {
                taken.entry(Id::of_tag(tag)).or_default().insert(entry.position, (facility, entry.page));
            }
        }
        for (id, claims) in taken {
            // An import keeps no first value, and the appointment then has no load.
            let booked = match &spoilt[&id].record {
                Record::Read(Some(newest)) => self.first_record(newest).await?,
                record => record.booked(),
            };
            let old = spoilt[&id].old.clone();
            let (first, _) = claims.values().next().expect("it has a claim");
            let facility = old.as_ref().map_or(first, |old| &old.facility).clone();
            let pages = claims.values().filter(|(at, _)| *at == facility).map(|(_, page)| *page);
            let pages = pages.chain(old.iter().flat_map(|old| old.span.pages())).collect();
            filed.push(((self.broker_id(), id), Filed { facility, pages, booked, old }));
        }
        Ok(filed)
    }

    /// The stories of the appointments that are `filed` so.
    async fn replay(
        &self,
        snapshot: &Snapshot,
        filed: Vec<((BrokerId, Id), Filed)>,
    ) -> Result<BTreeMap<(BrokerId, Id), Story>, Error> {
        let mut facilities = BTreeMap::<_, Vec<_>>::new();
        for (id, filed) in filed {
            facilities.entry(filed.facility.label()).or_default().push((id, filed));
        }
        let names = Vec::from_iter(facilities.values().map(|all| all[0].1.facility.clone()));
        let mut wanted = Vec::new();
        for ((title, id), all) in
            self.titles(snapshot, &names, None).await?.into_iter().zip(names).zip(facilities.values())
        {
            // Version 1 let an owner delete a facility whole, and its appointments' records outlast that.
            let resource = Resource { name: id.of_kind(Kind::Facility), owner: self.broker_id() };
            let is_owned = title.is_some();
            let filed = all.iter().map(|(_, filed)| filed).filter(|filed| is_owned || filed.old.is_some());
            let pages = BTreeSet::from_iter(filed.flat_map(|filed| &filed.pages).map(|page| [*page; 2]));
            let mut pages = Vec::from_iter(pages);
            if pages.len() > RANGES_MAX {
                pages = vec![[pages[0][0], pages[pages.len() - 1][1]]];
            }
            wanted.push((title.unwrap_or(Title::unrecorded(id, resource)), pages));
        }

        let mut stories = BTreeMap::new();
        for (survey, all) in
            self.surveys(snapshot, &wanted, Doors::All).await?.into_iter().zip(facilities.into_values())
        {
            let (mut old, mut claims, survey) =
                (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new(), Arc::new(survey));
            for ((holder, _), filed) in &all {
                old.entry(*holder).or_default().extend(filed.old_claim(*holder, &survey));
            }
            for (holder, old) in old {
                let found = self.claims_of(holder, snapshot, &survey, &old).await?;
                claims.extend(found.into_iter().map(|(tag, claims)| ((holder, Id::of_tag(tag)), claims)));
            }
            let asked = BTreeSet::from_iter(all.iter().map(|(id, _)| *id));
            claims.retain(|id, _| asked.contains(id));
            let amendments = Vec::from_iter(
                claims.values_mut().flat_map(|it| &mut it.claims).flat_map(|it| &mut it.amendments),
            );
            long_notes::complete(snapshot, survey.site.resource(), amendments).await?;
            let lapses = claims.values().flat_map(|it| &it.claims).filter_map(lapse);
            let earliest = lapses.map(|(moment, _)| moment.time).min();
            let (waits, generation) = (Arc::default(), self.generation(earliest).await);
            for (id, Filed { pages, booked, old, .. }) in all {
                let mut claimed = claims.remove(&id).unwrap_or_default();
                claimed.claims.retain(|claim| pages.contains(&crate::ops::holding::page_of(claim)));
                let story = Story::new(
                    id,
                    (survey.clone(), Arc::clone(&waits)),
                    (booked, old),
                    claimed,
                    generation.clone(),
                );
                stories.extend(story.map(|story| (id, story)));
            }
        }
        if let Some(header) = snapshot.header() {
            let owner = |story: &Story| story.survey.site.resource().owner;
            let gone = self.expelled(&header, stories.values().map(owner).collect()).await?;
            stories.values_mut().for_each(|story| story.is_owner_gone = gone.contains(&owner(story)));
        }
        Ok(stories)
    }

    /// The claims of `holder` in `survey`, with those that its `old` records stand for in place of its cells.
    async fn claims_of(
        &self,
        holder: BrokerId,
        snapshot: &Snapshot,
        survey: &Survey,
        old: &[Old],
    ) -> Result<BTreeMap<Tag, Claimed>, Error> {
        let (resource, mut claims) = (survey.site.resource(), BTreeMap::<_, Claimed>::new());
        let mut made = BTreeMap::new();
        for (sheet, view) in survey.sheets.iter().zip(&survey.views) {
            let evicted = sheet.evicted(holder).map(claims::Target::Claim);
            let is_in_page = |claim: &Claim| claim.time.is_some() && Some(claim.target) > evicted;
            let (mut found, mut rulings) =
                (Vec::<Claim>::new(), BTreeMap::from_iter(evictions(sheet.counted(), holder)));
            made.extend(claims_made(sheet.counted(), holder));
            if evicted.is_some() || !old.is_empty() {
                let mut entries =
                    Vec::from_iter(sheet.counted().iter().filter(|entry| entry.holder == holder).cloned());
                if evicted.is_some() {
                    entries.extend(
                        Box::pin(rows_ever(snapshot, (resource, sheet.page()), holder, old.len())).await?,
                    );
                }
                rulings.extend(evictions(&entries, holder));
                made.extend(claims_made(&entries, holder));
                let alone = sheet.retold(entries, old.iter().cloned()).at(survey.time);
                found.extend(alone.claims().iter().filter(|claim| !is_in_page(claim)).cloned());
            }
            found.extend(
                view.claims().iter().filter(|claim| claim.holder == holder && is_in_page(claim)).cloned(),
            );
            for mut claim in found {
                // An eviction of many claims has one ruling for each page.
                if let Some(ruling) = Claim::ending(&claim).and_then(|entry| rulings.get(&entry.moment()))
                    && let Err(index) =
                        claim.amendments.binary_search_by_key(&ruling.position, |it| it.position)
                {
                    claim.amendments.insert(index, ruling.clone());
                }
                let claimed = claims.entry(claim.tag).or_default();
                if let Some((hold, protocol)) = made.remove(&claim.target) {
                    claimed.holds.extend(hold.map(|hold| (claim.target, hold)));
                    claimed.protocols.insert(claim.target, protocol);
                }
                claimed.claims.push(claim);
            }
        }
        if survey.sheets.iter().any(|sheet| sheet.evicted(holder).is_some()) {
            let has_departed = self.client().is_expelled(holder, &survey.header).await?;
            claims.values_mut().for_each(|claimed| settle(&mut claimed.claims, resource.owner, has_departed));
        }
        Ok(claims)
    }
}
