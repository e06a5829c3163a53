//! What a plan has done to appointments with no note. No row tells an owner's feed of those.
//!
//! An edit leaves out a note if the holder overtakes it, if a page has too many, or if the owner's gateway stops halfway.

use std::collections::BTreeSet;
use std::time::Duration;

use client::At;
use proofs::Height;
use proofs::claims::{Entry, Page, Resource};
use tokio::time::{Instant, sleep};

use crate::fetch::stories::Sighted;
use crate::model::site::{Published, Site};
use crate::ops::dock::visits::Dock;
use crate::replay::story::{Placed, Story};
use crate::replay::stretch::{Stretch, page_of};
use crate::state::plans::archive_deadline;
use crate::{AppointmentChange, Error};

/// One step of a feed goes back through this many plans at most.
const FORMER_PLANS_MAX: usize = 16;
const PAGES_AT_ONCE: usize = 8;
/// An edit's later notes may be on their way. A feed looks again after this long, while they keep coming and up to the limit.
const NOTES_PAUSE: Duration = Duration::from_secs(2);
const NOTES_PATIENCE: Duration = Duration::from_secs(8);

/// A former plan, which may not have been usable, and the height at which the next was saved.
type Former = (Option<Published>, Height);

impl Dock {
    /// How the appointments stand that a plan after one height and up to another has changed with no note. Also whether those are
    /// all, which they need not be if the plan at the first height cannot be read.
    pub(super) async fn unnoted(
        &self,
        resource: &Resource,
        heights @ [_, to]: [Height; 2],
    ) -> Result<(Vec<AppointmentChange>, bool), Error> {
        let (deadline, mut pages, mut count) =
            (Instant::now() + NOTES_PATIENCE, self.pages_to_come(resource, to).await?, 0);
        loop {
            let (mut found, mut are_all) = (Vec::new(), true);
            for some in pages.chunks(PAGES_AT_ONCE) {
                are_all &= Box::pin(self.find_unnoted(some, heights, &mut found)).await?;
            }
            let due = found.iter().filter(|it| it.notice_due(self.freight.now()).is_some()).count();
            if due == 0 || std::mem::replace(&mut count, due) == due || deadline <= Instant::now() {
                return Ok((self.unsaved(found, to).await?, are_all));
            }
            pages = Vec::from_iter(BTreeSet::from_iter(found.iter().flat_map(|it| it.span.pages())));
            sleep(NOTES_PAUSE).await;
        }
    }

    /// How the plans in force have left the newest revisions `found`, for a feed that has got to `to`.
    pub(super) async fn unsaved(
        &self,
        mut found: Vec<Placed>,
        to: Height,
    ) -> Result<Vec<AppointmentChange>, Error> {
        found.sort_by_key(|it| (it.holder, it.id));
        found.dedup_by_key(|it| (it.holder, it.id));
        let (freight, deadline, mut changes) = (&self.freight, archive_deadline(), Vec::new());
        for opened in freight.open_all(found, to).await? {
            let name = freight.name_of(opened.0.holder).await?;
            let change = freight.unsaved_change(opened, freight.now(), to, deadline).await;
            changes.push(AppointmentChange { appointment: change.appointment.into_visit_of(name), ..change });
        }
        Ok(changes)
    }

    async fn pages_to_come(&self, resource: &Resource, to: Height) -> Result<Vec<Page>, Error> {
        let (all, pages) = (
            resource.pages(self.freight.now().page()..=Page::LAST),
            parking_lot::Mutex::new(BTreeSet::new()),
        );
        let note = |row| Entry::parse(&row).map(|(_, entry)| pages.lock().insert(entry.page)).and(None::<()>);
        self.freight
            .client()
            .sift(&all.folder, Some((&all.after, &all.before)), At::AtLeast(to), note)
            .await?;
        Ok(Vec::from_iter(pages.into_inner()))
    }

    /// Adds those in `pages` to the newest revisions `found`. Returns whether it had the plan at the first height, or needed none.
    async fn find_unnoted(
        &self,
        pages: &[Page],
        [from, to]: [Height; 2],
        found: &mut Vec<Placed>,
    ) -> Result<bool, Error> {
        let (freight, now) = (&self.freight, self.freight.now());
        let snapshot = &freight.at_least(to).at_tip().snapshot().await?;
        let site = freight.sites(snapshot, &[self.owned(snapshot).await?]).await?.remove(0);
        let survey = freight.survey_near(snapshot, &site, pages.iter().copied().collect()).await?;
        let mut stretches = survey.members_stretches();
        stretches.retain(|it| it.span.end > now && it.span.pages().iter().any(|page| pages.contains(page)));
        if stretches.is_empty() {
            return Ok(true);
        }
        let (plans, has_first) = self.former_plans(&site, from).await;
        // The pages show which few appointments are worth their stories.
        let strands = |plan: &Option<Published>, it: &Stretch| {
            plan.as_ref().is_none_or(|plan| plan.terms().verdict_on(it, now).shown.is_some())
        };
        let mut sighted = Sighted::new();
        for it in stretches {
            let all = plans.iter().map(|(plan, _)| plan).chain([&site.published]);
            if let Some(id) = it.id.filter(|_| { all }.any(|plan| strands(plan, &it) != it.is_noted())) {
                sighted
                    .entry((it.holder, id))
                    .or_default()
                    .extend(it.claims.iter().map(|claim| page_of(claim)));
            }
        }
        let edited = site.plan.as_ref().map(|row| row.position.height);
        let is_news = |it: &Placed| {
            let (revised, is_stranded) = (freight.lineage().height_of(it.moment), it.is_stranded(now));
            let differs = |(plan, until): &Former| {
                revised < Some(*until) && it.was_stranded_by(plan.as_ref(), now) != is_stranded
            };
            it.is_subject_to_edits(now)
                && revised <= Some(to)
                && match it.is_outdated(now) {
                    true => !has_first || Some(from) < revised || plans.iter().any(differs),
                    false => revised < edited && plans.iter().any(differs),
                }
        };
        found.extend(self.stories(snapshot, sighted).await?.iter().map(Story::newest).filter(is_news));
        Ok(has_first)
    }

    /// The plans from the one in force at `since`, without the present one, and whether that first one is among them. The rest
    /// are the newest that can be read.
    async fn former_plans(&self, site: &Site, since: Height) -> (Vec<Former>, bool) {
        let (deadline, mut plans, mut has_first) = (archive_deadline(), Vec::new(), true);
        let Some(saves) = self.freight.plans_since(site, since, deadline).await else {
            return (plans, false);
        };
        for nth in (0..saves.len()).take(1).chain((1..saves.len()).rev()).take(FORMER_PLANS_MAX) {
            let until = saves.get(nth + 1).copied().unwrap_or(site.saved_at()).unwrap_or_default();
            plans
                .extend(self.freight.former_plan(site, saves[nth], deadline).await.map(|plan| (plan, until)));
            has_first &= !plans.is_empty();
        }
        (plans, has_first)
    }
}
