//! Reading pages of claims. A facility's deed, its plan, its lanes and its pages take one round of reads.
//!
//! Only the pages asked for are read, and keepers skip the rows that do not count. So the cost depends neither on past
//! days nor on how far a flood goes beyond the rows that count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{KeyRange, Snapshot};
use futures::future::{join_all, try_join_all, try_join3};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use proofs::claims::{Entry, Fact, Kind, Label, Lane, Limits, Moment, Old, Page, Resource, Sheet, View};
use proofs::read::Sieve;
use proofs::row::Row;
use proofs::{BrokerId, CertifiedHeader, Time};

use crate::model::cells::Cells;
use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::site::Site;
use crate::model::time::Span;
use crate::model::title::Title;
use crate::ops::frozen::{self, Era};
use crate::ops::site::no_facility;
use crate::{Error, Freight};

/// Up to this many pages are read each as a range of its own, which a later read of the same page can build on.
const PAGES_APART_MAX: u32 = 5;
const OLD_PAGES_AT_ONCE: usize = 16;

/// At which doors a survey has other brokers' cells of version 1.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doors {
    /// Those that have a lane, which is enough to tell what is free. A rival could write cells at any number of others, and
    /// each may cost a read of its record.
    Named,
    All,
}

/// Some pages of a facility.
#[derive(Clone)]
pub struct Survey {
    pub site: Arc<Site>,
    /// In order. A survey of a long span leaves out the pages that are empty.
    pub sheets: Vec<Sheet>,
    /// One for each sheet, at `time`.
    pub views: Vec<View>,
    /// That of the header that was read, unless the log was closed before a hold here could lapse.
    pub time: Time,
    pub header: CertifiedHeader,
    /// The lanes that stand in for doors which only version 1's cells name.
    borrowed: BTreeMap<Lane, Label>,
}

/// The rows that count in the pages from one to another, where version 1 has left `old` claims. One more row of each
/// section shows who has flooded it.
pub fn counted(
    resource: &Resource,
    [first, last]: [Page; 2],
    old: usize,
    sieve: fn(usize) -> Sieve,
) -> KeyRange {
    KeyRange::from(resource.pages(first..=last)).sieved(sieve(Limits::PROTOCOL.counted_rows + old + 1))
}

/// The ranges in which the pages that `span` touches are read, each from one page to another.
fn page_ranges(span: Span) -> Vec<[Page; 2]> {
    match span.pages() {
        [first, last] if last.day() - first.day() < PAGES_APART_MAX => {
            first.through(last).map(|it| [it; 2]).collect()
        }
        all => vec![all],
    }
}

/// A sheet for each page that has any of `rows` or `old`, and for each of `pages`.
pub fn sheets(
    owner: BrokerId,
    pages: impl IntoIterator<Item = Page>,
    rows: &[Arc<[Row]>],
    old: Vec<Old>,
) -> Vec<Sheet> {
    let mut all = BTreeMap::from_iter(pages.into_iter().map(|page| (page, (Vec::new(), Vec::new()))));
    for (_, entry) in rows.iter().flat_map(|rows| rows.iter()).filter_map(Entry::parse) {
        all.entry(entry.page).or_default().0.push(entry);
    }
    old.into_iter().for_each(|old| all.entry(Page::of(old.area.span.start())).or_default().1.push(old));
    all.into_iter().map(|(page, (entries, old))| Sheet::new(owner, page, entries, old)).collect()
}

/// The header of a snapshot that has been read.
pub fn header_of(snapshot: &Snapshot) -> CertifiedHeader {
    snapshot.header().expect("the snapshot has been read")
}

impl Survey {
    pub fn new<'a>(
        site: Arc<Site>,
        header: CertifiedHeader,
        pages: impl IntoIterator<Item = Page>,
        rows: &[Arc<[Row]>],
        cells: impl IntoIterator<Item = &'a Cells>,
    ) -> Self {
        let (old, borrowed) = frozen::claims_of(cells, &site.lanes);
        let sheets = sheets(site.resource().owner, pages, rows, old);
        Self {
            views: sheets.iter().map(|sheet| sheet.at(header.time)).collect(),
            time: header.time,
            site,
            sheets,
            header,
            borrowed,
        }
    }

    pub fn page(&self, page: Page) -> Option<(&Sheet, &View)> {
        let place = self.sheets.binary_search_by_key(&page, Sheet::page).ok()?;
        Some((&self.sheets[place], &self.views[place]))
    }

    /// The same pages as they were at `moment`, but for the claims of holders that have been evicted in bulk since.
    pub fn replay(self, moment: Moment) -> Self {
        Self { views: self.sheets.iter().map(|sheet| sheet.replay(moment)).collect(), ..self }
    }

    /// The door that `lane` stands for. A modified client can claim a lane that stands for none.
    pub fn door(&self, lane: Lane) -> Option<Name> {
        let label = self.site.lanes.label(lane).or_else(|| self.borrowed.get(&lane))?;
        Some(self.site.spelled(Name::of_label(label)?))
    }

    /// The lane of `door`, which may be borrowed.
    pub fn lane(&self, door: &Name) -> Option<Lane> {
        let label = door.label();
        let borrowed = || self.borrowed.iter().find(|(_, old)| **old == label).map(|(lane, _)| *lane);
        self.site.lanes.lane(&label).or_else(borrowed)
    }
}

impl Freight {
    /// The facility `id`, and the pages that `span` touches. The plan need not be usable.
    pub(crate) async fn survey(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        span: Span,
        doors: Doors,
    ) -> Result<Survey, Error> {
        let title = self.title_to_survey(snapshot, id, span).await?;
        Ok(self.surveys(snapshot, &[(title, page_ranges(span))], doors).await?.remove(0))
    }

    /// The owner of the facility `id`. If that takes a read, the same round brings what a survey of `span` needs.
    pub(crate) async fn title_to_survey(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        span: Span,
    ) -> Result<Title, Error> {
        if let Some(title) = self.known_title(id, None) {
            return Ok(title);
        }
        self.read_title_with(snapshot, id, page_ranges(span)).boxed().await?.ok_or_else(|| no_facility(id))
    }

    /// Reads who owns the facility `id`. The same proof brings its plan, its lanes and these ranges of `pages`.
    pub(crate) async fn read_title_with(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        pages: Vec<[Page; 2]>,
    ) -> Result<Option<Title>, Error> {
        let ([_, old_keys @ ..], name) = (Title::keys(id, None), id.of_kind(Kind::Facility));
        let ranges = |resource: &Resource| {
            let pages = pages.iter().map(|pages| counted(resource, *pages, 0, Sieve::counted));
            pages.chain(Site::ranges(resource)).collect()
        };
        let rows = match self.era(snapshot) {
            Era::Unfrozen => return self.title(snapshot, id, None).await,
            Era::OnlyClaims => vec![snapshot.deed(&name, ranges).await?],
            Era::Frozen => {
                let cells = self.has_frozen_rows(snapshot, old_keys::facility(id));
                let (deed, old, _) = try_join3(
                    snapshot.deed(&name, ranges).err_into(),
                    snapshot.rows(&old_keys).err_into(),
                    cells,
                )
                .await?;
                [deed].into_iter().chain(old).collect()
            }
        };
        Ok(self.learn_title(snapshot, id, None, &rows))
    }

    /// Several facilities, each with the pages from one to another of some ranges.
    pub(crate) async fn surveys(
        &self,
        snapshot: &Snapshot,
        wanted: &[(Title, Vec<[Page; 2]>)],
        doors: Doors,
    ) -> Result<Vec<Survey>, Error> {
        let (mut titles, mut ranges) = (Vec::new(), Vec::new());
        for (title, some) in wanted {
            titles.push(title.clone());
            ranges.extend(some.iter().map(|pages| counted(&title.resource, *pages, 0, Sieve::counted)));
        }
        let (sites, rows) = self.sites_and(snapshot, &titles, ranges).await?;
        let (mut unmatched, mut cells) = (rows.iter(), Vec::new());
        if self.era(snapshot) != Era::OnlyClaims {
            for (site, (title, some)) in sites.iter().zip(wanted) {
                for (pages, rows) in some.iter().zip(&mut unmatched) {
                    // In a flood, every cell bears on how many rows count.
                    let needs_all = doors == Doors::All || rows.len() > Limits::PROTOCOL.counted_rows;
                    cells.push(Box::pin(self.cells(
                        snapshot,
                        title,
                        *pages,
                        (!needs_all).then_some(&**site),
                    )));
                }
            }
        }
        let cells = stream::iter(cells).buffered(OLD_PAGES_AT_ONCE).try_collect::<Vec<_>>().await?;
        let (mut rows, mut cells, mut surveys) = (rows.into_iter(), cells.into_iter(), Vec::new());
        for (site, (title, some)) in sites.into_iter().zip(wanted) {
            let (mut its_rows, mut its_cells) = (Vec::new(), Vec::new());
            for (pages, rows) in some.iter().zip(&mut rows) {
                let old = cells.next().unwrap_or_default();
                let past = (old.len(), old.iter().any(|cells| cells.is_inherited));
                its_rows.push(self.recount(snapshot, &title.resource, *pages, rows, past).await?);
                its_cells.push(old);
            }
            if some.iter().all(|[first, last]| first == last) && its_cells.iter().all(|old| old.is_empty()) {
                surveys.push(self.survey_of_claims(site, header_of(snapshot), some, &its_rows));
                continue;
            }
            let (pages, cells) =
                (some.iter().map(|pages| pages[0]), its_cells.iter().flat_map(|old| old.iter()));
            surveys.push(Survey::new(site, header_of(snapshot), pages, &its_rows, cells));
        }
        for survey in &mut surveys {
            self.stop_clock(survey).await?;
        }
        if doors == Doors::All {
            let sites = Vec::from_iter(
                surveys.iter().map(|it| self.with_proven_clocks(&it.site, &it.sheets).boxed()),
            );
            let sites = join_all(sites).await;
            surveys.iter_mut().zip(sites).for_each(|(survey, site)| survey.site = site);
        }
        Ok(surveys)
    }

    /// The same as [`Survey::new`], for single `pages` with no cells of version 1, each with its `rows`.
    fn survey_of_claims(
        &self,
        site: Arc<Site>,
        header: CertifiedHeader,
        pages: &[[Page; 2]],
        rows: &[Arc<[Row]>],
    ) -> Survey {
        let replay = |(page, rows)| self.known().pages.replay(site.resource(), page, rows, header.time);
        let pages = BTreeMap::from_iter(pages.iter().map(|pages| pages[0]).zip(rows)).into_iter().map(replay);
        let (sheets, views) = pages.map(|page| (page.sheet().clone(), page.view().clone())).unzip();
        Survey { site, sheets, views, time: header.time, header, borrowed: BTreeMap::new() }
    }

    /// Each of a holder's `old` claims lets one more of its rows count, and an inherited one outlasts bulk evictions. So
    /// `rows`, which were read before those were known, are read again if the sieve may have cut them short.
    pub(crate) async fn recount(
        &self,
        snapshot: &Snapshot,
        resource: &Resource,
        pages: [Page; 2],
        mut rows: Arc<[Row]>,
        (old, is_any_inherited): (usize, bool),
    ) -> Result<Arc<[Row]>, Error> {
        if old > 0 && rows.len() > Limits::PROTOCOL.counted_rows {
            rows = Box::pin(snapshot.scan(&[counted(resource, pages, old, Sieve::counted)])).await?.remove(0);
        }
        if is_any_inherited && rows.iter().filter_map(Entry::parse).any(|(_, it)| it.fact == Fact::Eviction) {
            let swept =
                Box::pin(snapshot.scan(&[counted(resource, pages, old, Sieve::first)])).await?.remove(0);
            rows = [rows, swept].concat().into();
        }
        Ok(rows)
    }

    /// Those of `brokers` that have been expelled. Their claims count as free, and any booking may evict them. A broker
    /// with stake costs no read while the broker table is unchanged, and any other may cost one.
    pub(crate) async fn expelled(
        &self,
        header: &CertifiedHeader,
        brokers: BTreeSet<BrokerId>,
    ) -> Result<BTreeSet<BrokerId>, Error> {
        let asked = Vec::from_iter(brokers.iter().map(|broker| self.client().is_expelled(*broker, header)));
        let answers = try_join_all(asked).await?;
        Ok(brokers.iter().zip(answers).filter(|(_, is_expelled)| *is_expelled).map(|(id, _)| *id).collect())
    }
}
