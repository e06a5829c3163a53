//! Whether a plan still allows an appointment. Look-ups, lists, days, feeds and both parties' notes all ask [`SiteRules::verdict`].

use std::borrow::Borrow;

use proofs::claims::{Claim, Edit};
use proofs::{BrokerId, Time};

use crate::model::name::Name;
use crate::model::notice::Notice;
use crate::model::site::{Published, SiteRules};
use crate::model::time::{Minute, Span};
use crate::replay::claim::word_on_clocks;
use crate::replay::story::Placed;
use crate::replay::stretch::{Stretch, last_changed};

/// An appointment that has a door and no mark.
struct Visit<'a> {
    door: &'a Name,
    span: Span,
    holder: BrokerId,
    /// A time with the clocks that its holder went by.
    accepted: Time,
    /// Whether the last note says that it is stranded.
    is_noted: bool,
}

/// Why a plan does not allow an appointment. The default is that it does.
#[derive(Default)]
pub struct Verdict {
    /// What every view says.
    pub shown: Option<String>,
    /// What a note may say. That leaves out a conflict of time zone rules which no edit has brought, since the holder's other
    /// programs may not see it, and would undo the note.
    pub noted: Option<String>,
    /// Why it may be stranded all the same.
    pub doubt: Option<String>,
    /// Whether it rests only on clocks that the plan has dropped, which are left for the holder to judge.
    is_guess: bool,
}

impl SiteRules {
    /// An edit is held to what is left of a visit `now`. But the passing of time restores nothing, so one that is noted as
    /// stranded is held to all of its time until it ends.
    fn verdict(&self, Visit { door, span, holder, accepted, is_noted }: Visit, now: Minute) -> Verdict {
        if span.end <= now {
            return Verdict::default();
        }
        let (Self { schedule, earlier_clocks, owner }, before) = (self, span.start.minus(1));
        let now = if is_noted { now.min(before) } else { now };
        let rest = Span { start: span.start.max(now.floor(schedule.cell_minutes())), ..span };
        let (by_plan, conflict) = (schedule.strands(door, rest), schedule.rules_conflict(rest));
        // An owner that changes its clocks knows what that does to its own appointments.
        let shift =
            (holder != *owner && now <= before).then(|| earlier_clocks.shift(schedule, span.start, accepted));
        let is_new =
            |_: &String| earlier_clocks.proven(accepted).is_some_and(|it| it.rules_conflict(rest).is_none());
        let is_guess = by_plan.is_none() && earlier_clocks.lacks(accepted);
        let noted = by_plan.or(shift.flatten()).or_else(|| conflict.clone().filter(is_new));
        let doubt = (now <= before && earlier_clocks.unproven.contains(&accepted)).then(|| {
            let id = &schedule.id;
            format!("the plan that it was booked under cannot be read, so a change of time zone that {id} has hidden would not show")
        });
        Verdict { shown: conflict.or_else(|| noted.clone()), noted, doubt, is_guess }
    }

    /// A time with the clocks that the holder of `claims` went by when it last `changed` them. Once a plan has dropped those, only
    /// the holder looks them up in the log, and others go by the [last word](word_on_clocks) on them.
    fn clocks_accepted(&self, claims: &[impl Borrow<Claim>], changed: Time) -> Time {
        match self.earlier_clocks.lacks(changed).then(|| word_on_clocks(claims, self.owner)) {
            Some(Some((entry, Notice::Restored))) => changed.max(entry.time),
            _ => changed,
        }
    }

    /// The earliest time whose clocks they must keep, to say whether a later change has moved any of `stretches`.
    pub fn clocks_needed_since(&self, stretches: &[Stretch], now: Minute) -> Option<Time> {
        let visits = stretches.iter().filter(|it| it.holder != self.owner && it.span.start > now);
        let accepted = visits.map(|it| self.clocks_accepted(&it.claims, last_changed(&it.claims)));
        accepted.filter(|time| !self.earlier_clocks.lacks(*time)).min()
    }

    pub fn verdict_on(&self, stretch: &Stretch, now: Minute) -> Verdict {
        let Stretch { door, span, holder, state, mark, claims, .. } = stretch;
        if !state.holds_door() || mark.is_some() {
            return Verdict::default();
        }
        let (accepted, is_noted) = (self.clocks_accepted(claims, last_changed(claims)), stretch.is_noted());
        self.verdict(Visit { door, span: *span, holder: *holder, accepted, is_noted }, now)
    }

    /// What the owner has yet to tell the holder of `stretch`.
    pub fn notice_due(&self, stretch: &Stretch, now: Minute) -> Option<Notice> {
        let Verdict { noted, is_guess, .. } = self.verdict_on(stretch, now);
        let is_due = noted.is_some() != stretch.is_noted() && stretch.span.end > now;
        (is_due && !(is_guess && noted.is_some())).then(|| noted.map_or(Notice::Restored, Notice::Stranded))
    }
}

impl Placed {
    /// What `plan` says of this newest revision. No usable plan allows nothing.
    fn verdict_by(&self, plan: Option<&Published>, now: Minute) -> Verdict {
        let Some(terms) = plan.map(Published::terms) else {
            return Verdict::of(format!("{} no longer has a usable plan", self.site.id()));
        };
        if self.state.is_mark() || self.claims.is_empty() {
            return Verdict::default();
        }
        let (accepted, is_noted) = (terms.clocks_accepted(&self.claims, self.changed), self.notice.is_some());
        terms.verdict(
            Visit { door: &self.door, span: self.span, holder: self.holder, accepted, is_noted },
            now,
        )
    }

    /// The same by the plan in force. No one keeps an appointment at a facility whose owner is no longer a member.
    pub fn verdict(&self, now: Minute) -> Verdict {
        match self.is_owner_gone {
            true => Verdict::of(self.site.why_abandoned()),
            false => self.verdict_by(self.site.published.as_ref(), now),
        }
    }

    pub fn is_stranded(&self, now: Minute) -> bool {
        self.verdict(now).shown.is_some()
    }

    /// Whether a former `plan` did not allow it, whatever that admitted of the clocks that it was booked by.
    pub fn was_stranded_by(&self, plan: Option<&Published>, now: Minute) -> bool {
        let booked_under = self.site.published.as_ref().and_then(|it| it.earlier_clocks.proven(self.changed));
        let proven = plan.map(|plan| {
            let mut clocks = (*plan.earlier_clocks).clone();
            booked_under.into_iter().for_each(|schedule| clocks.prove(schedule, self.changed));
            plan.clone().with_clocks(clocks)
        });
        self.verdict_by(proven.as_ref(), now).shown.is_some()
    }

    /// Whether a plan can still strand this newest revision.
    pub fn is_subject_to_edits(&self, now: Minute) -> bool {
        self.state.holds_door() && self.span.end > now
    }

    /// Whether this newest revision and the plan in force disagree on whether the appointment is stranded.
    pub fn is_outdated(&self, now: Minute) -> bool {
        self.is_subject_to_edits(now) && self.is_stranded(now) != self.notice.is_some()
    }

    /// The note that would tell of this newest revision's stranding or of its end, if one is due. Version 1's edits made no
    /// revisions, so feeds tell of those as unsaved.
    pub fn notice_due(&self, now: Minute) -> Option<Edit> {
        let is_edited =
            self.site.plan.as_ref().is_some_and(|row| Some(row) != self.site.title.old_plan.as_ref());
        let noted = ((is_edited || self.is_owner_gone) && self.is_subject_to_edits(now))
            .then(|| self.verdict(now).noted)?;
        let is_due = noted.is_some() != self.notice.is_some();
        is_due.then(|| Edit::Note(noted.map_or(Notice::Restored, Notice::Stranded).encode()))
    }
}

impl Verdict {
    fn of(why: String) -> Self {
        Self { shown: Some(why.clone()), noted: Some(why), ..Self::default() }
    }
}
