//! Reading pages of claims. A facility's deed, its plan, its lanes and its pages take one round of reads.
//!
//! Only the pages asked for are read, and keepers skip the rows that do not count. So the cost depends neither on past
//! days nor on how far a flood goes beyond the rows that count.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use client::{KeyRange, Snapshot};
use futures::future::{join_all, try_join, try_join3};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use proofs::claims::{Entry, Fact, Kind, Limits, Page, PageRows, Resource, View};
use proofs::read::Sieve;
use proofs::registry::Topic;
use proofs::row::Row;
use proofs::{CertifiedHeader, Header, Time};

use crate::model::name::Name;
use crate::model::old_keys;
use crate::model::site::{Site, no_facility};
use crate::model::time::Span;
use crate::model::title::Title;
use crate::replay::frozen::Era;
use crate::replay::run::{CheckedTrailerRun, RunSurvey, Which};
use crate::replay::survey::{Expelled, Survey, counted, no_one, sheets};
use crate::replay::timeline::lapse;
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

/// The ranges in which the pages that `span` touches are read, each from one page to another.
fn page_ranges(span: Span) -> Vec<[Page; 2]> {
    match span.pages() {
        [first, last] if last.day() - first.day() < PAGES_APART_MAX => {
            first.through(last).map(|it| [it; 2]).collect()
        }
        all => vec![all],
    }
}

/// The header of a snapshot that has been read.
pub fn header_of(snapshot: &Snapshot) -> CertifiedHeader {
    snapshot.header().expect("the snapshot has been read")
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

    /// The same for the facility of `title`, with a sheet for every page.
    pub(crate) async fn pages(&self, snapshot: &Snapshot, title: Title, span: Span) -> Result<Survey, Error> {
        let [first, last] = span.pages();
        let wanted = [(title, first.through(last).map(|page| [page; 2]).collect())];
        Ok(self.surveys(snapshot, &wanted, Doors::Named).await?.remove(0))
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
            survey.expelled = self.expelled(&survey.header, survey.site.resource(), &survey.sheets).await?;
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
        let (sheets, views, by_tag) =
            pages.map(|(page, by_tag)| (page.sheet().clone(), page.view().clone(), by_tag)).collect();
        let mut survey = Survey::of_replays(site, header, sheets, views);
        survey.by_tag = by_tag;
        survey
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
}

impl Freight {
    /// The date of the block that closed the log. There may be none if the log is known to have been open at `time`.
    pub(crate) async fn closing_before(&self, time: Time) -> Result<Option<Time>, Error> {
        let (known, client) = (self.known(), self.client());
        if known.closed.get().is_none() && *known.open_until.lock() < time {
            let seen = client.tip().time;
            match Box::pin(client.known_registry(Topic::Account(self.broker_id()))).await?.closed_at() {
                Some(height) => _ = known.closed.set(Box::pin(client.block_time(height)).await?),
                None => {
                    let until = &mut *known.open_until.lock();
                    *until = seen.max(*until);
                }
            }
        }
        Ok(known.closed.get().copied().filter(|closed| *closed < time))
    }

    /// The brokers that have been expelled by `header`, or at least those of them that own `resource` or have rows in its `sheets`.
    async fn expelled(
        &self,
        header: &Header,
        resource: &Resource,
        sheets: &[PageRows],
    ) -> Result<Expelled, Error> {
        let Some(count) = header.expelled else {
            let holders = |it: &PageRows| {
                Vec::from_iter(
                    it.old().iter().map(|it| it.holder).chain(it.counted().iter().map(|it| it.holder)),
                )
            };
            let mut expelled = BTreeSet::new();
            for broker in BTreeSet::from_iter(sheets.iter().flat_map(holders).chain([resource.owner])) {
                expelled.extend(Box::pin(self.client().is_expelled(broker, header)).await?.then_some(broker));
            }
            return Ok(expelled.into());
        };
        if count == 0 {
            return Ok(no_one());
        }
        let known = self.known().expelled.lock().clone();
        if known.len() >= count as usize {
            return Ok(known);
        }
        // Requests share this read, and the client then knows when each broker has left, too.
        Box::pin(self.client().is_expelled(resource.owner, header)).await?;
        let known = &mut *self.known().expelled.lock();
        *known = Arc::new(self.client().known_expelled());
        Ok(known.clone())
    }

    /// Undoes the lapses in `survey` that came after a closing. Only a lapse that is new to this handle costs a read.
    ///
    /// A closed log goes on making blocks, but cannot know what became of a hold: the log that is restored from it may have
    /// confirmed that. So for holds, its clock stops at the closing.
    pub(crate) async fn stop_clock(&self, survey: &mut Survey) -> Result<(), Error> {
        let lapses = survey.views.iter().flat_map(View::claims).filter_map(lapse);
        let Some(last) = lapses.map(|(moment, _)| moment.time).max() else { return Ok(()) };
        if let Some(closed) = Box::pin(self.closing_before(last)).await? {
            survey.views = survey.sheets.iter().map(|sheet| sheet.at(closed)).collect();
            survey.time = closed;
        }
        Ok(())
    }
}

impl Freight {
    /// There is none if no one owns the trailer or the run.
    pub(crate) async fn run_survey(
        &self,
        snapshot: &Snapshot,
        which: &Which,
    ) -> Result<Option<RunSurvey>, Error> {
        let Some(title) = self.title(snapshot, &which.trailer, Some(which.page)).await? else {
            return Ok(None);
        };
        Ok(Some(self.run_survey_under(snapshot, which, title).await?))
    }

    pub(crate) async fn run_survey_under(
        &self,
        snapshot: &Snapshot,
        which: &Which,
        title: Title,
    ) -> Result<RunSurvey, Error> {
        let (resource, page) = (&title.resource, which.page);
        let ranges =
            [KeyRange::only(&resource.plan_key(Some(page))), counted(resource, [page; 2], 0, Sieve::counted)];
        let (rows, old) =
            try_join(snapshot.scan(&ranges).err_into(), self.pallets(snapshot, &title, page)).await?;
        let (plan, saved) =
            (rows[0].first().or(title.old_plan.as_ref()).cloned(), rows[0].first().map(|row| row.position));
        let past = (old.len(), old.iter().any(|pallets| pallets.is_inherited));
        let rows = self.recount(snapshot, resource, [page; 2], rows[1].clone(), past).await?;
        // A restore keeps the order of a trailer's rows.
        let earlier = rows.iter().filter(|row| Some(row.position) <= saved).filter_map(Entry::parse);
        let after = earlier.map(|(_, entry)| entry.position).max();
        let (sheet, header) = (sheets(resource.owner, [page], &[rows], old).remove(0), header_of(snapshot));
        let run = plan
            .as_ref()
            .and_then(CheckedTrailerRun::parse)
            .filter(|run| run.trailer == which.trailer)
            .map(|run| CheckedTrailerRun { after, ..run });
        let expelled = self.expelled(&header, resource, std::slice::from_ref(&sheet)).await?;
        Ok(RunSurvey { title, plan, run, view: sheet.at(header.time), sheet, header, expelled })
    }
}
