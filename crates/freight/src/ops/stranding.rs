//! Writing the [notes](crate::rules::notes) that an edit of a plan could not write in its own transaction.

use std::collections::{BTreeMap, BTreeSet};

use client::{Snapshot, Tx};
use proofs::Height;
use proofs::claims::{Amendment, Change, Edit, Page};
use proofs::codec::List;

use crate::model::ask::{Ask, Decision};
use crate::model::notice::Notice;
use crate::model::site::Site;
use crate::ops::write::{BY_CLAIMS, Written};
use crate::replay::stretch::page_of;
use crate::replay::survey::Survey;
use crate::rules::notes::{first_notes, says_stranded};
use crate::{Error, Freight};

impl Freight {
    /// Writes the notes that are due under the surveyed plan: those that did not fit in its transaction, and those for
    /// appointments that were booked while it was on its way. Once that plan is replaced, the later edit does so.
    pub(crate) async fn tell_holders(&self, survey: &Survey) -> Result<(), Error> {
        let told = self.write_notes(survey, |_| true).await?;
        // A note may have landed on a claim that its holder had just moved to an allowed time.
        if let Some(height) = told.values().max().copied() {
            let snapshot = &self.at_least(height).snapshot().await?;
            let later = self.survey_near(snapshot, &survey.site, told.keys().copied().collect()).await?;
            let restored = Edit::Note(Notice::Restored.encode());
            let retracts = |note: &Amendment| {
                told.contains_key(&note.page)
                    && matches!(&note.change, Change::Of(_, edit) if *edit == restored)
            };
            self.write_notes(&later, retracts).await?;
        }
        Ok(())
    }

    /// `notes`, but for those that would strand a visit which is marked at `snapshot`.
    async fn without_marked(
        &self,
        snapshot: &Snapshot,
        site: &Site,
        notes: &[Amendment],
    ) -> Result<Vec<Amendment>, Error> {
        let pages =
            BTreeSet::from_iter(notes.iter().filter(|note| says_stranded(note)).map(|note| note.page));
        if pages.is_empty() {
            return Ok(notes.to_vec());
        }
        let mut visits = Box::pin(self.survey_near(snapshot, site, pages)).await?.stretches();
        visits.retain(|visit| visit.is_marked_by(self.broker_id()));
        let claims = visits.iter().flat_map(|visit| &visit.claims);
        let marked = BTreeSet::from_iter(claims.map(|claim| (page_of(claim), claim.holder, claim.target)));
        let is_marked = |it: &Amendment| matches!(it.change, Change::Of(target, _) if marked.contains(&(it.page, it.holder, target)));
        Ok(notes.iter().filter(|note| !says_stranded(note) || !is_marked(note)).cloned().collect())
    }

    /// Writes those of the notes due that are wanted. Returns their pages, each with the height of its last note.
    async fn write_notes(
        &self,
        survey: &Survey,
        is_wanted: impl Fn(&Amendment) -> bool,
    ) -> Result<BTreeMap<Page, Height>, Error> {
        let (place, mut told) = (&[survey.site.resource().plan_key(None)], BTreeMap::new());
        let Some(published) = survey.site.published.as_ref().filter(|it| it.row.key == place[0]) else {
            return Ok(told);
        };
        let mut due = survey.notes_due(&published.terms(), self.now());
        due.retain(is_wanted);
        let mut rest = &due[..];
        while !rest.is_empty() {
            let notes;
            (notes, rest) = rest.split_at(first_notes(rest, List::default()).amendments.len());
            let body = |tx: Tx| async move {
                if tx.rows(place).await?[0].as_ref() == Some(&published.row) {
                    let notes = self.without_marked(&tx.snapshot(), &survey.site, notes).await?;
                    if !notes.is_empty() {
                        tx.claim(first_notes(&notes, List::default()));
                    }
                }
                Ok(Decision::of(()))
            };
            let written = Box::pin(self.write(&Ask::new(None, &(), &())?, &BY_CLAIMS, body)).await?;
            if let Written::Now((), Some(receipt)) = written {
                told.extend(notes.iter().map(|note| (note.page, receipt.position().height)));
            }
        }
        Ok(told)
    }
}
