//! Writing the [notes](crate::rules::notes) that an edit of a plan could not write in its own transaction.

use std::collections::HashSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use client::Tx;
use proofs::Time;
use proofs::claims::{Amendment, Change};
use proofs::codec::List;

use crate::model::ask::{Ask, Decision};
use crate::ops::write::BY_CLAIMS;
use crate::replay::survey::Survey;
use crate::rules::notes::first_notes;
use crate::{Error, Freight};

/// An honest holder does not overtake so many attempts running.
const FULL_ATTEMPTS: usize = 4;

impl Freight {
    /// For each attempt at a transaction of notes to call. It gives the log's present date to all but the first `full` ones.
    pub(crate) fn retries(&self, full: usize) -> impl Fn() -> Option<Time> + use<> {
        let (began, attempts) = (self.client().tip().time, AtomicUsize::new(0));
        move || (attempts.fetch_add(1, Relaxed) >= full).then_some(began)
    }

    /// Writes the notes that are due under the surveyed plan: those that did not fit in its transaction, and those for
    /// appointments that were booked or moved while it was on its way. Once that plan is replaced, the later edit does so.
    pub(crate) async fn tell_holders(&self, survey: &Survey) -> Result<(), Error> {
        let place = &[survey.site.resource().plan_key(None)];
        let Some(published) = survey.site.published.as_ref().filter(|it| it.row.key == place[0]) else {
            return Ok(());
        };
        let claim_of = |note: &Amendment| match note.change {
            Change::Of(target, _) => Some((note.page, note.holder, target)),
            _ => None,
        };
        let terms = &published.terms();
        let due = survey.notes_due(terms, self.now());
        let mut rest = &due[..];
        while !rest.is_empty() {
            let notes;
            (notes, rest) = rest.split_at(first_notes(rest, List::default()).amendments.len());
            let (claims, retries) =
                (&HashSet::<_>::from_iter(notes.iter().map(claim_of)), &self.retries(FULL_ATTEMPTS));
            let body = |tx: Tx| async move {
                if tx.rows(place).await?[0].as_ref() == Some(&published.row) {
                    // A guard covers only what follows this attempt's reads.
                    let (snapshot, pages) = (&tx.snapshot(), notes.iter().map(|note| note.page).collect());
                    let present = Box::pin(self.survey_near(snapshot, &survey.site, pages)).await?;
                    let mut due = present.notes_due(terms, self.now());
                    due.retain(|note| claims.contains(&claim_of(note)));
                    let due = present.without_overtakers(&due, retries());
                    if !due.is_empty() {
                        tx.claim(first_notes(&due, List::default()));
                    }
                }
                Ok(Decision::of(()))
            };
            Box::pin(self.write(&Ask::new(None, &(), &())?, &BY_CLAIMS, body)).await?;
        }
        Ok(())
    }
}
