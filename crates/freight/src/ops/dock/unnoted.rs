//! What a plan did to the appointments that were too many for its edit to note. No row tells an owner's feed of those.

use std::collections::{BTreeMap, BTreeSet};

use client::At;
use proofs::claims::{Entry, Limits, Page, Resource};
use proofs::{BrokerId, Height};

use crate::model::site::{Published, Site};
use crate::ops::dock::visits::{Dock, by_appointment};
use crate::replay::story::{Placed, Story};
use crate::rules::notes::NOTES_PER_PAGE_MAX;
use crate::state::plans::archive_deadline;
use crate::{AppointmentChange, Error};

/// One step of a feed goes back through this many plans at most.
const FORMER_PLANS_MAX: usize = 16;

impl Dock {
    /// How the appointments on crowded pages stand, if a plan after one height and up to another has changed that with no note.
    /// Also whether those are all, which they need not be if the plan at the first height cannot be read.
    pub(super) async fn unnoted(
        &self,
        resource: &Resource,
        [from, to]: [Height; 2],
    ) -> Result<(Vec<AppointmentChange>, bool), Error> {
        let mut are_all = true;
        let (freight, mut changes, mut seen) = (&self.freight, Vec::new(), BTreeSet::new());
        for (page, holder) in self.crowded(resource, to).await? {
            let snapshot = &freight.at_least(to).snapshot().await?;
            let (survey, mut sightings) = self.sightings(snapshot, vec![[page; 2]]).await?;
            sightings.retain(|it| it.holder == holder && seen.insert((holder, it.id)));
            let stories = self.stories(snapshot, by_appointment(sightings)).await?;
            let ((plans, has_first), now) = (self.former_plans(&survey.site, from).await, freight.now());
            are_all &= has_first;
            let edited = survey.site.plan.as_ref().map(|row| row.position.height);
            let mut found = Vec::from_iter(stories.iter().map(Story::newest));
            found.retain(|it: &Placed| {
                let (revised, is_stranded) =
                    (freight.lineage().height_of(it.moment), it.stranding(now).is_some());
                let differs =
                    |plan: &Option<Published>| it.was_stranded_by(plan.as_ref(), now) != is_stranded;
                it.is_subject_to_edits(now)
                    && revised <= Some(to)
                    && (revised < edited || it.is_outdated(now))
                    && (!has_first && it.is_outdated(now) || plans.iter().any(differs))
            });
            let (name, deadline) = (freight.name_of(holder).await?, archive_deadline());
            for opened in freight.open_all(found, to).await? {
                let change = freight.unsaved_change(opened, now, to, deadline).await;
                let appointment = change.appointment.into_visit_of(name.clone());
                changes.push(AppointmentChange { appointment, ..change });
            }
        }
        Ok((changes, are_all))
    }

    /// The pages to come, each with a holder that has so many rows there that an edit may have left out a note.
    async fn crowded(&self, resource: &Resource, to: Height) -> Result<Vec<(Page, BrokerId)>, Error> {
        let pages = resource.pages(self.freight.now().page()..=Page::LAST);
        let keep = |row| {
            Entry::parse(&row).map(|(_, entry)| ((entry.page, entry.holder), entry.fact.claim().is_some()))
        };
        let (client, at) = (self.freight.client(), At::AtLeast(to));
        let rows = client.sift(&pages.folder, Some((&pages.after, &pages.before)), at, keep).await?.0;
        let mut counts = BTreeMap::<_, (usize, usize)>::new();
        for (whose, is_claim) in rows {
            let (claims, others) = counts.entry(whose).or_default();
            *if is_claim { claims } else { others } += 1;
        }
        let room = Limits::PROTOCOL.counted_rows / 2 - Limits::PROTOCOL.window_rows;
        counts.retain(|_, (claims, others)| *claims > NOTES_PER_PAGE_MAX || *others > room);
        Ok(counts.into_keys().collect())
    }

    /// The plans from the one in force at `since`, without the present one, and whether that first one is among them. The rest
    /// are the newest that can be read.
    async fn former_plans(&self, site: &Site, since: Height) -> (Vec<Option<Published>>, bool) {
        let (deadline, mut plans, mut has_first) = (archive_deadline(), Vec::new(), true);
        let Some(saves) = self.freight.plans_since(site, since, deadline).await else {
            return (plans, false);
        };
        for saved in saves.iter().take(1).chain(saves.iter().skip(1).rev()).take(FORMER_PLANS_MAX) {
            plans.extend(self.freight.former_plan(site, *saved, deadline).await);
            has_first &= !plans.is_empty();
        }
        (plans, has_first)
    }
}
