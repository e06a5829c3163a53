//! Finding this broker's appointments by their ids. A record names the facility and the pages, and those have the rest.
//!
//! A stolen key can write over those rows. The broker's copies of its claims, which only seats write, then stand in.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{At, Snapshot};
use proofs::claims::{self, Copies, Entry, Fact, Kind, Moment, Page, Resource};
use proofs::row::Row;
use proofs::{BrokerId, Height, Position};

use crate::fetch::copies::{complete, copies_in, unsieved, unswept};
use crate::fetch::survey::Doors;
use crate::model::booked::{Booked, MovedTo};
use crate::model::name::{Id, Name};
use crate::model::remark::Remark;
use crate::model::title::Title;
use crate::model::{keys, old_keys};
use crate::replay::filing::{self, Filed, Whose};
use crate::replay::frozen::{Era, Recorded};
use crate::replay::judge::{Judged, LINKS_MAX, Scope};
use crate::replay::story::{Placed, Story};
use crate::replay::stretch::page_of;
use crate::replay::survey::Survey;
use crate::replay::timeline::lapse;
use crate::{Error, Freight};

/// A hostile holder can name any number of empty pages, so beyond this many a facility's are read as one range.
const RANGES_MAX: usize = 512;

/// Some pages of each of some appointments, by holder and id.
pub type Sighted = BTreeMap<(BrokerId, Id), BTreeSet<Page>>;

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
        let first = self.lineage().first_generation;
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
        for (resource, entry) in copies_in(snapshot, vec![unsieved(all)]).await? {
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

    /// The stories of the appointments that are `filed` so, wherever their owners have moved them.
    async fn replay(
        &self,
        snapshot: &Snapshot,
        mut filed: Vec<(Whose, Filed)>,
    ) -> Result<BTreeMap<Whose, Story>, Error> {
        let mut stories = BTreeMap::new();
        // Two rounds may go back from a gift to its link, and each other follows a link. The last makes do with what it has read.
        for rounds_left in (0..LINKS_MAX + 3).rev() {
            let some;
            (some, filed) = self.replay_pages(snapshot, filed, rounds_left == 0).await?;
            stories.extend(some);
            if filed.is_empty() {
                break;
            }
            tokio::task::yield_now().await;
        }
        Ok(stories)
    }

    /// The same by the pages that are `filed`. Unless this round `is_last`, those whose links lead further are given back instead, with
    /// those pages.
    async fn replay_pages(
        &self,
        snapshot: &Snapshot,
        filed: Vec<(Whose, Filed)>,
        is_last: bool,
    ) -> Result<(BTreeMap<Whose, Story>, Vec<(Whose, Filed)>), Error> {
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

        let (mut stories, mut further) = (BTreeMap::new(), Vec::new());
        for (survey, all) in
            self.surveys(snapshot, &wanted, Doors::All).await?.into_iter().zip(facilities.into_values())
        {
            let (survey, mut filed) = (&Arc::new(survey), BTreeMap::from_iter(all));
            let (mut old, mut retold) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
            for ((holder, _), filed) in &filed {
                old.entry(*holder).or_default().extend(filed.old_claim(*holder, survey));
            }
            for (holder, old) in old {
                for sheet in &survey.sheets {
                    if sheet.evicted(holder).is_some() || !old.is_empty() {
                        let its = Box::pin(self.retold(snapshot, (survey, sheet), holder, &old)).await?;
                        retold.insert((sheet.page(), holder), its);
                    }
                }
            }
            let (resource, rows) = (survey.site.resource(), filing::rows_of(survey, &filed, &retold));
            // A claim that was in a gift's way may have been swept since.
            let gifts = rows.values().flat_map(|it| &it.claims).filter(|it| it.origin.is_some());
            let given = BTreeSet::from_iter(gifts.map(|it| page_of(it)));
            let whole = Box::pin(unswept(snapshot, survey, |page| given.contains(&page))).await?;
            let whole = Vec::from_iter(whole.iter().map(|sheet| sheet.at(survey.time)));
            let pages = &survey.views.iter().chain(&whole).map(|view| (view.page(), view)).collect();
            let mut judged = BTreeMap::new();
            for (whose, rows) in rows {
                let (mut leads, its) = (rows.leads(pages, resource.owner), &filed[&whose].pages);
                // A rival's rows need not name its pages.
                if whose.0 != self.broker_id() {
                    leads.pages.extend(leads.origins);
                    if leads.pages.is_subset(its) && resource.owner == self.broker_id() {
                        leads.pages = Box::pin(self.pages_of_links(survey, whose.0, &leads.unlinked)).await?;
                    }
                }
                if is_last || leads.pages.is_subset(its) {
                    judged.insert(whose, survey.judge(whose.0, rows, Scope::Whole(pages)));
                } else {
                    let pages = its | &leads.pages;
                    further.extend(filed.remove(&whose).map(|it| (whose, Filed { pages, ..it })));
                }
            }
            complete(snapshot, resource, judged.values_mut().flat_map(Judged::notes_mut).collect()).await?;
            let lapses = judged.values().flat_map(Judged::claims).filter_map(lapse);
            let earliest = lapses.map(|(moment, _)| moment.time).min();
            let generation = &self.generation(earliest).await;
            stories.extend(
                filing::stories(survey, filed, judged, generation).map(|story| (story.whose(), story)),
            );
        }
        Ok((stories, further))
    }

    /// The pages in which this broker, which owns the facility of `survey`, has put links about `holder` at these `moments`. A gift
    /// of release 0.3.0 does not lead to its link, and a holder can delete the row of its own that does.
    async fn pages_of_links(
        &self,
        survey: &Survey,
        holder: BrokerId,
        moments: &BTreeSet<Moment>,
    ) -> Result<BTreeSet<Page>, Error> {
        if moments.is_empty() {
            return Ok(BTreeSet::new());
        }
        let all = Copies(holder).by_owner(self.broker_id(), Page::FIRST..=Page::LAST);
        let keep = |row| {
            let (_, it) = Entry::parse_copy(&row).filter(|(_, it)| moments.contains(&it.moment()))?;
            matches!(Remark::in_entry(&it), Some(Remark::Link(_))).then_some(it.page)
        };
        let (between, at) = (Some((&all.after, &all.before)), At::AtLeast(survey.header.height));
        Ok(self.client().sift(&all.folder, between, at, keep).await?.0.into_iter().collect())
    }
}
