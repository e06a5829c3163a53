//! Strandings that an owner has not noted, since it lies or its gateway died in the middle of an edit.
//!
//! Whichever of the holder's programs first sees one writes the note itself, as read repair does in a replicated store. The
//! stranding is then a revision like any other, with one sequence and one height in every feed.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use client::{Ending, Tx};
use proofs::Height;
use proofs::claims::{Amendment, Claims, Edit, Party};

use crate::model::name::Id;
use crate::model::notice::Notice;
use crate::model::time::Minute;
use crate::ops::holding::page_of;
use crate::ops::repeat::BY_CLAIMS;
use crate::ops::story::{Placed, Story};
use crate::ops::taking::{amend, list};
use crate::ops::write::{Ask, Decision, Written};
use crate::{Error, Freight};

/// How many appointments one transaction notes.
const NOTED_AT_ONCE: usize = 128;
/// A holder pays for its own notes, so an owner that keeps changing its plan gets only this many from it for each claim.
const OWN_NOTES_MAX: usize = 8;
/// An owner could make every guarded attempt conflict. A later attempt's note may be out of date, and is then corrected.
const GUARDED_ATTEMPTS: usize = 2;

impl Placed {
    /// Why the plan in force does not allow this newest revision. The owner's time zone rules decide, so that all of the
    /// holder's programs agree.
    pub fn stranding(&self, now: Minute) -> Option<String> {
        let Some(published) = &self.site.published else { return Some(self.lacks_plan()) };
        // The passing of time restores nothing.
        let now = if self.notice.is_some() { now.min(self.span.start.minus(1)) } else { now };
        published.terms().strands_by_own_rules(
            &self.door,
            self.span,
            self.claims.first()?.holder,
            self.changed,
            now,
        )
    }

    /// Whether an edit can still strand this newest revision. Version 1's edits made no revisions.
    pub fn is_subject_to_edits(&self, now: Minute) -> bool {
        let is_edited =
            self.site.plan.as_ref().is_some_and(|row| Some(row) != self.site.title.old_plan.as_ref());
        is_edited && self.state.holds_door() && self.span.end > now
    }

    /// Whether this newest revision and the plan in force disagree on whether the appointment is stranded.
    pub fn is_untold(&self, now: Minute) -> bool {
        self.is_subject_to_edits(now) && self.stranding(now).is_some() != self.notice.is_some()
    }
}

impl Story {
    /// The note that its holder is to write, if one is due and may be written.
    fn own_note(&self, now: Minute) -> Option<Amendment> {
        let placed = Some(self.newest()).filter(|placed| placed.is_untold(now))?;
        let claim = placed.claims.iter().rfind(|claim| !claim.live.is_empty())?;
        let own = claim.amendments.iter().filter(|entry| entry.party() == Party::Holder);
        let has_room = own.filter_map(Notice::in_entry).count() < OWN_NOTES_MAX
            && self.survey.page(page_of(claim))?.0.has_room(claim.holder, Party::Holder);
        let notice = placed.stranding(now).map_or(Notice::Restored, Notice::Stranded);
        has_room.then(|| amend(placed.site.resource(), claim, Edit::Note(notice.encode())))
    }
}

impl Freight {
    /// Notes those of the newest revisions `found` that are untold, as far as this program may write. Returns a height at
    /// which to read them again, if they may have changed. Nothing fails, since every view shows a stranding anyway.
    pub(crate) async fn note_untold(&self, found: &[Placed]) -> Option<Height> {
        let (now, refused, mut height) = (self.now(), &self.known().refused_notes, None);
        let state =
            |it: &Placed| (it.id.tag(), it.sequence, it.site.plan.as_ref().map(|row| row.position.height));
        // Each facility has its own transactions, since an owner's bar denies a whole one.
        let mut untold = BTreeMap::<_, Vec<_>>::new();
        for placed in found.iter().filter(|it| it.is_untold(now) && refused.get(&state(it)).is_none()) {
            untold.entry(placed.site.resource()).or_default().push(state(placed));
        }
        let batches = Vec::from_iter(untold.values().flat_map(|all| all.chunks(NOTED_AT_ONCE)));
        for some in batches {
            let ids = Vec::from_iter(some.iter().map(|(tag, ..)| Id::of_tag(*tag)));
            match Box::pin(self.at_tip().write_own_notes(&ids)).await {
                Ok(reached) => height = Some(reached),
                Err(Error::Client(trouble)) if trouble.ending() == Ending::Denied => {
                    some.iter().for_each(|state| refused.put(*state, ()));
                }
                Err(_) => break,
            }
        }
        height
    }

    async fn write_own_notes(&self, ids: &[Id]) -> Result<Height, Error> {
        let attempts = &AtomicUsize::new(0);
        let body = |tx: Tx| async move {
            let (stories, now) = (Box::pin(self.stories(&tx.snapshot(), ids)).await?, self.now());
            let is_guarded = attempts.fetch_add(1, Relaxed) < GUARDED_ATTEMPTS;
            let notes = stories.iter().filter_map(|story| story.own_note(now));
            let amendments = list(notes.map(|note| Amendment { is_guarded, ..note }))?;
            if let Some(Amendment { resource, .. }) = amendments.first() {
                if is_guarded {
                    tx.depend_on_key(&resource.plan_key(None));
                }
                tx.claim(Claims { amendments, ..Claims::default() });
            }
            Ok(Decision::storing((), &()))
        };
        Ok(match self.write(&Ask::new(None, &(), &())?, &BY_CLAIMS, body).await? {
            Written::Now((), Some(receipt)) => receipt.position().height,
            _ => self.client().tip().height,
        })
    }
}
