//! Strandings that an owner has not noted, since it lies, it has left the federation, or its gateway died in the middle of an edit.
//!
//! Whichever of the holder's programs first sees one writes the note itself, as read repair does in a replicated store. The
//! stranding is then a revision like any other, with one sequence and one height in every feed.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use client::{Ending, Tx};
use proofs::claims::{Amendment, Claims, Edit, Party};
use tokio::time::timeout;

use crate::model::name::Id;
use crate::model::notice::Notice;
use crate::model::site::Published;
use crate::model::time::Minute;
use crate::ops::holding::page_of;
use crate::ops::story::{Placed, Story};
use crate::ops::taking::{amend, list};
use crate::ops::write::{Ask, BY_CLAIMS, Decision};
use crate::state::known::Occasion;
use crate::{Error, Freight};

/// How many appointments one transaction notes.
const NOTED_AT_ONCE: usize = 128;
/// A holder pays for its own notes, so an owner that keeps changing its plan gets only this many from it for each claim.
const OWN_NOTES_MAX: usize = 8;
/// An owner could make every guarded attempt conflict. A later attempt's note may be out of date, and is then corrected.
const GUARDED_ATTEMPTS: usize = 2;
/// A read waits this long for others' notes, which may be held up.
const TURN_PATIENCE: Duration = Duration::from_secs(5);

impl Placed {
    /// Why the plan in force does not allow this newest revision. The owner's time zone rules decide, so that all of the
    /// holder's programs agree, unless the plan has broken with this program's rules since the booking.
    pub fn stranding(&self, now: Minute) -> Option<String> {
        if self.is_owner_gone {
            return self.lacks_owner();
        }
        self.stranding_by(self.site.published.as_ref(), now)
    }

    /// Whether a former `plan` did not allow it, whatever that admitted of the clocks that it was booked by.
    pub fn was_stranded_by(&self, plan: Option<&Published>, now: Minute) -> bool {
        let Some(plan) = plan else { return true };
        let mut clocks = (*plan.earlier_clocks).clone();
        let booked_under = self.site.published.as_ref().and_then(|it| it.earlier_clocks.proven(self.changed));
        booked_under.into_iter().for_each(|schedule| clocks.prove(schedule, self.changed));
        self.stranding_by(Some(&plan.clone().with_clocks(clocks)), now).is_some()
    }

    fn stranding_by(&self, plan: Option<&Published>, now: Minute) -> Option<String> {
        let Some(published) = plan else { return Some(self.lacks_plan()) };
        if self.state.is_mark() {
            return None;
        }
        // The passing of time restores nothing.
        let now = if self.notice.is_some() { now.min(self.span.start.minus(1)) } else { now };
        let terms = published.terms();
        let accepted = terms.clocks_accepted_since(&self.claims, self.changed);
        terms.strands_by_own_rules(&self.door, self.span, self.claims.first()?.holder, accepted, now)
    }

    /// Whether a plan can still strand this newest revision.
    pub fn is_subject_to_edits(&self, now: Minute) -> bool {
        self.state.holds_door() && self.span.end > now
    }

    /// Whether a note is due. Version 1's edits made no revisions, so feeds tell of those as unsaved.
    pub fn is_untold(&self, now: Minute) -> bool {
        let is_edited =
            self.site.plan.as_ref().is_some_and(|row| Some(row) != self.site.title.old_plan.as_ref());
        (is_edited || self.is_owner_gone) && self.is_outdated(now)
    }

    /// The note that would tell of this newest revision's stranding or of its end, if that is untold.
    pub fn notice_due(&self, now: Minute) -> Option<Edit> {
        let notice = || self.stranding(now).map_or(Notice::Restored, Notice::Stranded);
        self.is_untold(now).then(|| Edit::Note(notice().encode()))
    }

    /// Whether this newest revision and the plan in force disagree on whether the appointment is stranded.
    pub fn is_outdated(&self, now: Minute) -> bool {
        self.is_subject_to_edits(now) && self.stranding(now).is_some() != self.notice.is_some()
    }

    fn occasion(&self) -> Occasion {
        (self.id.tag(), self.sequence, self.site.plan.as_ref().map(|row| row.position.height))
    }
}

impl Story {
    /// The note that its holder is to write, if one is due and may be written.
    fn own_note(&self, now: Minute) -> Option<Amendment> {
        let placed = self.newest();
        let note = placed.notice_due(now)?;
        let claim = placed.claims.iter().rfind(|claim| !claim.live.is_empty())?;
        let own = claim.amendments.iter().filter(|entry| entry.party() == Party::Holder);
        let has_room = own.filter_map(Notice::in_entry).count() < OWN_NOTES_MAX
            && self.survey.page(page_of(claim))?.0.has_room(claim.holder, Party::Holder);
        has_room.then(|| amend(placed.site.resource(), claim, note))
    }
}

impl Freight {
    /// Whether the newest revision `placed` is untold, and this program has yet to find out whether it can note that.
    pub(crate) fn owes_note(&self, placed: &Placed) -> bool {
        placed.is_untold(self.now()) && self.known().settled_notes.get(&placed.occasion()).is_none()
    }

    /// Notes those of the newest revisions `found` that are untold, as far as this program may write. They are all at one
    /// facility. Nothing fails, since every view shows a stranding anyway.
    ///
    /// Any number of callers that may only read can get here, so a facility has one such transaction on its way at most.
    pub(crate) async fn note_untold(&self, found: &[Placed]) {
        let Some(first) = found.iter().find(|placed| self.owes_note(placed)) else { return };
        let turn = self.known().turn_to_note(first.site.resource());
        let Ok(turn) = timeout(TURN_PATIENCE, turn.lock_owned()).await else { return };
        let owed = Vec::from_iter(found.iter().filter(|placed| self.owes_note(placed)).map(Placed::occasion));
        let freight = self.clone();
        // The task keeps the turn, or a caller could have another transaction signed by hanging up.
        let noting = tokio::spawn(async move {
            for some in owed.chunks(NOTED_AT_ONCE) {
                let ids = Vec::from_iter(some.iter().map(|(tag, ..)| Id::of_tag(*tag)));
                match Box::pin(freight.at_tip().write_own_notes(&ids)).await {
                    Ok(()) => {}
                    Err(Error::Client(trouble)) if trouble.ending() == Ending::Denied => {}
                    Err(_) => break,
                }
                some.iter().for_each(|occasion| freight.known().settled_notes.put(*occasion, ()));
            }
            drop(turn);
        });
        if let Some(panic) = noting.await.err().and_then(|error| error.try_into_panic().ok()) {
            std::panic::resume_unwind(panic);
        }
    }

    /// Whether the plan in force allows `placed`, though one of its holder's programs has noted by other rules that it does not.
    /// That program would answer each `restored` with another `stranded`.
    fn would_be_contradicted(&self, placed: &Placed, now: Minute) -> bool {
        Notice::last_in(placed.claims.iter().flat_map(|claim| &claim.amendments)).is_some_and(|(last, _)| {
            last.party() == Party::Holder
                && Notice::is_by_other_rules(last)
                && self.height_of(last.moment()) > placed.site.saved_at()
                && placed.stranding(now).is_none()
        })
    }

    async fn write_own_notes(&self, ids: &[Id]) -> Result<(), Error> {
        let attempts = &AtomicUsize::new(0);
        let body = |tx: Tx| async move {
            let (stories, now) = (Box::pin(self.stories(&tx.snapshot(), ids)).await?, self.now());
            let is_guarded = attempts.fetch_add(1, Relaxed) < GUARDED_ATTEMPTS;
            let open = stories.iter().filter(|story| !self.would_be_contradicted(&story.newest(), now));
            let notes = open.filter_map(|story| story.own_note(now));
            let amendments = list(notes.map(|note| Amendment { is_guarded, ..note }))?;
            if let Some(Amendment { resource, .. }) = amendments.first() {
                if is_guarded {
                    tx.depend_on_key(&resource.plan_key(None));
                }
                tx.claim(Claims { amendments, ..Claims::default() });
            }
            Ok(Decision::storing((), &()))
        };
        self.write(&Ask::new(None, &(), &())?, &BY_CLAIMS, body).await.map(drop)
    }
}
