//! Pages as they would be after some transactions that have only been decided. The rules then decide a sheet's next row on those,
//! just as they will once the earlier rows are saved.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::claims::{Award, Awards, Claims, Commit, Label, Page, Refusal, Replayed, Stamp};
use proofs::{BrokerId, Height, Position};

use crate::model::name::{Id, Name};
use crate::model::time::Span;
use crate::replay::survey::Survey;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::room::list;
use crate::rules::stop::{After, Intent};
use crate::rules::stop_order::StopOrder;

#[derive(Clone, Default)]
pub struct Unsaved {
    pages: BTreeMap<Label, BTreeMap<Page, Replayed>>,
    transactions: u32,
}

/// A stop's transaction that is not to be sent.
pub struct Unsent {
    pub decided: (Intent, After),
    pub claims: Arc<Claims>,
    /// Those of the pages that it writes to.
    surveys: Vec<Survey>,
    signer: BrokerId,
    pub stamp: Stamp,
}

impl Unsent {
    /// With no rival, each take gets its best wish.
    pub fn grants(&self) -> Awards {
        self.claims.takes.iter().map(|_| Award::new(0, 0)).collect()
    }
}

impl Unsaved {
    /// Puts its own pages in the place of those that `survey` has read.
    pub fn show_in(&self, survey: &mut Survey) {
        let Some(pages) = self.pages.get(&survey.site.resource().name.label) else { return };
        for (sheet, view) in survey.sheets.iter_mut().zip(&mut survey.views) {
            if let Some(page) = pages.get(&sheet.page()) {
                (*sheet, *view, survey.by_tag) = (page.sheet().clone(), page.view().clone(), Vec::new());
            }
        }
    }

    /// Adds the rows that the seats would write for `unsent`.
    pub fn add(&mut self, unsent @ Unsent { claims, surveys, signer, stamp, .. }: &Unsent) {
        self.transactions += 1;
        let position = Position { height: Height(u64::MAX), index: self.transactions };
        let commit = Commit { claims, grants: unsent.grants(), signer: *signer, position, stamp: *stamp };
        let mut added = BTreeMap::<_, Vec<_>>::new();
        commit.entries().for_each(|(at, entry)| added.entry((at, entry.page)).or_default().push(entry));
        for ((resource, page), entries) in added {
            let mut here = surveys.iter().filter(|it| it.site.resource() == resource);
            let Some((sheet, time)) = here.find_map(|it| Some((it.page(page)?.0, it.time))) else { continue };
            let pages = self.pages.entry(resource.name.label.clone()).or_default();
            let before = pages.remove(&page).unwrap_or_else(|| Replayed::new(sheet.clone(), time));
            pages.extend(before.with(entries, time).map(|after| (page, after)));
        }
    }
}

impl Attempt<'_> {
    /// What [`Self::sync`] would send for `stop`, which was found to have this `intent`. A new appointment stands under `id`.
    pub fn rehearse(&self, stop: &StopOrder, intent: &Intent, id: Id) -> Result<Unsent, Stop> {
        let mut intent = intent.clone();
        for placed in Vec::from_iter(intent.amended().map(|it| (it.id, it.sequence))) {
            if self.story(placed.0)?.newest().sequence != placed.1 {
                intent = self.intend(stop)?;
            }
        }
        let after =
            self.carry_out(stop, &intent, &|survey, order| self.place(survey, (id, order), &[], Vec::new()))?;
        let claims = std::mem::take(&mut *self.draft.borrow_mut()).claims.unwrap_or_default();
        let taken = claims
            .takes
            .iter()
            .flat_map(|take| take.wishes[0].span().pages().map(|(page, _)| (&take.resource, page)));
        let mut written =
            Vec::from_iter(taken.chain(claims.amendments.iter().map(|it| (&it.resource, it.page))));
        written.sort();
        written.dedup();
        let mut surveys = Vec::new();
        for (resource, page) in written {
            if self.is_barred_by(resource.owner)? {
                return Err(client::Error::ClaimDenied(Refusal::Barred).into());
            }
            let facility = Name::of_label(&resource.name.label).expect("a facility has a name");
            let survey = self.survey(&facility, Span::of_claim(page.span()))?;
            // An appointment's story has its pages as they were read, without the rows that are not saved.
            let amendments = list(claims.amendments.iter().filter(|it| it.resource == *resource).cloned())?;
            survey.admit(self.broker, Claims { amendments, ..Claims::default() })?;
            surveys.push(survey.clone());
        }
        let stamp =
            Stamp { generation: self.lineage.generation, time: self.log_time, protocol: self.protocol };
        Ok(Unsent { decided: (intent, after), claims, surveys, signer: self.broker, stamp })
    }
}
