//! Reading the pages that an edit of a plan bears on.

use std::collections::BTreeSet;

use client::Snapshot;
use proofs::claims::{Entry, Fact, Moment, Page, PageRows, Resource};
use proofs::transaction::WINDOW_BLOCKS;
use proofs::{Height, Position, Time};

use crate::fetch::copies::rows_ever;
use crate::fetch::survey::{Doors, header_of};
use crate::model::lineage::Dated;
use crate::model::name::Name;
use crate::model::site::{Site, SiteRules, no_facility};
use crate::model::time::Minute;
use crate::replay::survey::Survey;
use crate::rules::notes::ahead;
use crate::{Error, Freight, Plan};

/// A transaction reads all of a facility's pages to come only if that has just taken no more blocks than this.
const QUICK_BLOCKS_MAX: u64 = WINDOW_BLOCKS / 8;

/// Which pages an edit must read. That is all of those to come, unless a rival has filled so many that no transaction
/// could read them within the window.
pub struct Suspects(Option<(Plan, tokio::sync::Mutex<Followed>)>);

impl Suspects {
    /// Whether the edit reads every page to come.
    pub fn are_all(&self) -> bool {
        self.0.is_none()
    }
}

/// The pages where a note was due at one height, and every page that has changed from then up to `height`.
struct Followed {
    pages: BTreeSet<Page>,
    height: Height,
}

impl Freight {
    /// Reads the pages to come of this broker's facility `id`, outside any transaction. `terms` gives those of the edit.
    pub(crate) async fn suspects(
        &self,
        id: &Name,
        terms: &(dyn Fn(&Site, Time) -> Result<SiteRules, Error> + Sync),
    ) -> Result<Suspects, Error> {
        let snapshot = &self.at_least(self.client().tip().height).snapshot().await?;
        if self.title(snapshot, id, None).await?.is_none_or(|title| title.resource.owner != self.broker_id())
        {
            return Ok(Suspects(None));
        }
        let (now, survey) = (self.now(), self.survey(snapshot, id, ahead(self.now()), Doors::All).await?);
        let (height, time) = (survey.header.height, survey.header.time);
        let is_slow = self.client().latest().await?.height.since(height) > QUICK_BLOCKS_MAX;
        let Some(terms) = is_slow.then(|| terms(&survey.site, time).ok()).flatten() else {
            return Ok(Suspects(None));
        };
        let mut affected = survey.stretches();
        affected.retain(|each| terms.verdict_on(each, now).shown.is_some() || each.is_noted());
        let pages = affected.iter().flat_map(|each| each.span.pages()).collect();
        Ok(Suspects(Some((terms.schedule.plan.clone(), Followed { pages, height }.into()))))
    }

    /// Every page that may have an appointment, unended at `now`, that `terms` strand or allow again.
    pub(crate) async fn survey_ahead(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        suspects: &Suspects,
        terms: &SiteRules,
        now: Minute,
    ) -> Result<Survey, Error> {
        let Some((_, followed)) = suspects.0.as_ref().filter(|(plan, _)| *plan == terms.schedule.plan) else {
            return self.survey(snapshot, id, ahead(now), Doors::All).await;
        };
        let site = self.site(snapshot, id).await?.ok_or_else(|| no_facility(id))?;
        let (followed, client) = (&mut *followed.lock().await, self.client());
        while followed.height < header_of(snapshot).height {
            let changes =
                client.changes(&site.resource().folder(), client.vouched_place(followed.height)).await?;
            followed
                .pages
                .extend(changes.rows().iter().filter_map(Entry::parse).map(|(_, entry)| entry.page));
            followed.height = changes.to();
        }
        let pages = followed.pages.iter().map(|page| [*page; 2]).collect();
        Ok(self.surveys(snapshot, &[(site.title.clone(), pages)], Doors::All).await?.remove(0))
    }

    /// The same for an edit that has been saved.
    pub(crate) async fn survey_since(
        &self,
        id: &Name,
        suspects: &Suspects,
        terms: &SiteRules,
        dated: Option<Dated>,
    ) -> Result<Survey, Error> {
        self.survey_ahead(
            &self.snapshot().await?,
            id,
            suspects,
            terms,
            dated.map_or(self.now(), Dated::minute),
        )
        .await
    }

    /// The surveyed pages as they were when an edit committed at `position`, with the claims that have been swept since.
    pub(crate) async fn as_edited(
        &self,
        mut survey: Survey,
        dated: Option<Dated>,
        position: Position,
    ) -> Result<Survey, Error> {
        let moment =
            |sheets: &[PageRows]| dated.map(|dated| dated.moment(position, sheets)).unwrap_or_default();
        let (edit, resource) = (moment(&survey.sheets), survey.site.resource().clone());
        for sheet in &mut survey.sheets {
            self.at_least(survey.header.height).unsweep(&resource, sheet, edit).await?;
        }
        let edit = moment(&survey.sheets);
        Ok(survey.replay(edit))
    }

    /// Gives `sheet` the rows that a bulk eviction has swept `since` some moment, which a read of a page leaves out.
    pub(crate) async fn unsweep(
        &self,
        resource: &Resource,
        sheet: &mut PageRows,
        since: Moment,
    ) -> Result<(), Error> {
        let sweeps = sheet.counted().iter().filter(|it| it.fact == Fact::Eviction && it.moment() > since);
        for holder in BTreeSet::from_iter(sweeps.map(|it| it.holder)) {
            let old = sheet.old().iter().filter(|it| it.holder == holder).count();
            let swept = rows_ever(&self.snapshot().await?, (resource, sheet.page()), holder, old).await?;
            let entries = sheet.counted().iter().cloned().chain(swept);
            *sheet = sheet.retold(entries, sheet.old().to_vec());
        }
        Ok(())
    }

    /// The whole of every appointment that has a claim in `pages`.
    pub(crate) async fn survey_near(
        &self,
        snapshot: &Snapshot,
        site: &Site,
        pages: BTreeSet<Page>,
    ) -> Result<Survey, Error> {
        let near = |page: Page| (page.day().saturating_sub(1)..=page.day() + 1).filter_map(Page::new);
        let pages = BTreeSet::from_iter(pages.into_iter().flat_map(near));
        let wanted = [(site.title.clone(), pages.into_iter().map(|page| [page; 2]).collect())];
        Ok(self.surveys(snapshot, &wanted, Doors::All).await?.remove(0))
    }
}
