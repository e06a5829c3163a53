//! Deciding an owner's approval, mark or eviction of one appointment.

use std::collections::BTreeSet;

use jiff::civil::Date;
use proofs::claims::{Claims, Edit, Target};
use proofs::{Rule, Time, Value};

use crate::error::require;
use crate::model::load::Load;
use crate::model::name::Name;
use crate::model::notice::Notice;
use crate::model::remark::{Remark, STATED_AHEAD_MS_MAX};
use crate::model::time::DAY_MINUTES;
use crate::replay::judge::CLAIMS_MAX;
use crate::replay::parts;
use crate::replay::story::{Placed, Story};
use crate::replay::stretch::{are_scattered, page_of};
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::room::list;
use crate::{Error, State};

/// A stated time is at most so long before its appointment's start, or before its mark. An earlier one is a slip.
const STATED_DAYS_EARLY_MAX: u32 = 7;

impl Attempt<'_> {
    /// Gives `state` to the visit of `story` at this broker's `facility` that has the version which it `replaces`, or is on `day`.
    /// A mark may have a `stated` time.
    pub fn rule(
        &self,
        (facility, story): (&Name, &Story),
        (state, stated, reason): (State, Option<Time>, Option<&Load>),
        (replaces, day): (Option<u64>, Option<Date>),
    ) -> Result<(), Stop> {
        let placed = self.subject(story, state, replaces, day)?;
        let refuse = |why: &str| Err(Error::Conflict(format!("appointment {} {why}", placed.id)).into());
        if let Some((arrival, left)) = stated.zip(placed.remarks.completed)
            && (placed.state, state) == (State::Completed, State::Arrived)
            && arrival <= left.as_stated()
        {
            if arrival > left.at {
                return refuse(
                    "was completed before `at` by the log's clock, so the clock that gave `at` is fast. Give an earlier time",
                );
            }
            return self.correct_arrival((story, &placed), [arrival, left.at], reason);
        }
        let marked = if state == State::Arrived { placed.remarks.arrived } else { placed.remarks.completed };
        let corrects_time = stated.is_some_and(|stated| marked.is_none_or(|it| !it.is_as_stated(stated)));
        let edit = match (placed.state, state) {
            (old, new) if old == new && !corrects_time => return self.require_fresh(),
            (old, _) if placed.claims.is_empty() => return refuse(&format!("is {old}, and has no door")),
            (old, State::Evicted) if old == State::Completed || placed.span.end <= self.now => {
                return refuse("is over, so it can no longer be evicted");
            }
            (_, State::Evicted)
                if placed.holder != self.broker && placed.claims.iter().any(|it| it.is_inherited) =>
            {
                return refuse(
                    "may have been booked with an earlier owner, so only its holder can give it up",
                );
            }
            (_, State::Evicted) => {
                self.check_no_other_maker(facility, None, format!("facility {facility}"))?;
                Some(Edit::Release(None))
            }
            (State::Requested, State::Booked) => Some(Edit::Confirm),
            (State::Requested, _) => return refuse("has not been approved. Make it booked first"),
            (old @ (State::Held | State::Queued | State::Lapsed), _) => {
                return refuse(&format!("is {old}, so it can only be evicted"));
            }
            (_, State::NoShow) if self.now < placed.span.start => {
                self.require_fresh()?;
                return refuse(&format!(
                    "starts at {}, so it is no no-show yet",
                    placed.span.start.in_zone(&placed.zone())
                ));
            }
            _ => None,
        };
        stated.into_iter().try_for_each(|stated| self.check_stated(&placed, state, stated))?;
        self.check_standing(story, &placed, edit == Some(Edit::Confirm))?;
        let reason = self.sealed_reason(&placed, reason)?;
        // Any one claim may be freed or released later, and the facility's day sees only those that have time left.
        let is_beside_all = edit.is_none() && self.protocol.has(Rule::VisitsInMotion);
        let noting = |note| placed.amend_all(note).take(if is_beside_all { CLAIMS_MAX } else { 1 });
        // No plan strands a marked visit, so a mark may end a stranding, and taking it back may begin one.
        let mut notice = None;
        if state.holds_door() && placed.state.is_mark() != state.is_mark() {
            self.depend_on_key(placed.site.resource().plan_key(None));
            let (ruled, now) = (Placed { state, ..placed.clone() }, self.now);
            let is_ended = placed.notice.is_some() && ruled.verdict(now).noted.is_none();
            let due = match state.is_mark() {
                true => is_ended.then(|| Edit::Note(Notice::Restored.encode())),
                false => ruled.notice_due(now),
            };
            notice = due;
        }
        let notes =
            noting(Remark::ruling(state, reason)).chain(stated.map(|time| placed.note(Remark::stated(time))));
        let time = self.time_of_mark(story, &placed, state)?;
        let edits = edit.into_iter().flat_map(|edit| placed.amend_all(edit));
        // The facility's day takes a link to end every notice before it.
        let amendments = list(
            notes
                .chain(edits)
                .chain(time.amendments.iter().cloned())
                .chain(notice.into_iter().flat_map(noting)),
        )?;
        // It may be held up on its way, and what is over is not evicted.
        let end = (state == State::Evicted).then(|| placed.span.end.time());
        let deadline = placed.hold.map(|hold| hold.lapse).into_iter().chain(end).min();
        let claims = Claims { amendments, deadline, ..time };
        self.claim(story.survey.admit(self.broker, claims)?);
        Ok(())
    }

    /// The visit stays completed at the time when its truck `left`, so this needs none of the time that it has freed.
    fn correct_arrival(
        &self,
        (story, placed): (&Story, &Placed),
        [arrival, left]: [Time; 2],
        reason: Option<&Load>,
    ) -> Result<(), Stop> {
        self.check_stated(placed, State::Arrived, arrival)?;
        if placed.remarks.arrived.is_none_or(|it| !it.is_as_stated(arrival)) {
            self.check_standing(story, placed, false)?;
            let ruling = Remark::ruling(State::Completed, self.sealed_reason(placed, reason)?);
            let notes = [ruling, Remark::stated(left), Remark::arrival(arrival)].map(|it| placed.note(it));
            self.claim(
                story.survey.admit(self.broker, Claims { amendments: list(notes)?, ..Claims::default() })?,
            );
        }
        Ok(())
    }

    fn check_stated(&self, placed: &Placed, state: State, stated: Time) -> Result<(), Stop> {
        self.require_rule(Rule::VisitsInMotion, "a mark's own time")?;
        self.require_fresh()?;
        require!(
            stated.0 <= self.now.time().0 + STATED_AHEAD_MS_MAX,
            "`at` is in the future: a mark tells what has happened"
        );
        require!(
            placed.span.start.min(self.now).minus(STATED_DAYS_EARLY_MAX * DAY_MINUTES).time() <= stated,
            "`at` is over {STATED_DAYS_EARLY_MAX} days before the appointment: check its date"
        );
        let arrived =
            placed.remarks.arrived.or(placed.remarks.hidden.0).filter(|_| state == State::Completed);
        require!(
            arrived.is_none_or(|it| it.at.0 / 1000 <= stated.0 / 1000),
            "`at` is before the truck's arrival: correct that first, by marking it as arrived with its own time"
        );
        Ok(())
    }

    /// Refuses to change a visit that a bulk eviction has left as only a record, or one that `needs_member` and has none.
    pub fn check_standing(&self, story: &Story, placed: &Placed, needs_member: bool) -> Result<(), Error> {
        let was_swept = story.survey.sheets.iter().any(|sheet| {
            let evicted = sheet.evicted(placed.holder).map(Target::Claim);
            placed.claims.iter().any(|claim| {
                page_of(claim) == sheet.page() && Some(claim.target) < evicted && !claim.is_inherited
            })
        });
        let why = match was_swept {
            _ if (was_swept || needs_member) && story.survey.expelled.contains(&placed.holder) => {
                "has no door, since its holder is no longer in the federation"
            }
            true => "is only a record, since all of its holder's claims of that day have been evicted",
            false => return Ok(()),
        };
        Err(Error::Conflict(format!("appointment {} {why}", placed.id)))
    }

    /// `reason`, sealed to the holder of `placed`.
    pub fn sealed_reason(&self, placed: &Placed, reason: Option<&Load>) -> Result<Option<&Value>, Stop> {
        let need =
            |reason: &Load| Need::SealedReason(reason.clone(), placed.holder, placed.site.id().clone());
        reason.map(|reason| or_need(self.facts.sealed.as_ref(), || need(reason))).transpose()
    }

    /// What a ruling that gives `state` acts on. An eviction ends all that an id holds. Any other ruling touches only claims
    /// that lie wholly within the visit which the owner was shown.
    fn subject(
        &self,
        story: &Story,
        state: State,
        replaces: Option<u64>,
        day: Option<Date>,
    ) -> Result<Placed, Stop> {
        let (whole, visit) = (story.newest(), parts::visit(story, replaces, day));
        // A feed shows the whole.
        self.check_revision(if replaces == Some(whole.version) { &whole } else { &visit }, replaces)?;
        if state == State::Evicted {
            return Ok(whole);
        }
        let targets = BTreeSet::from_iter(visit.claims.iter().map(|claim| claim.target));
        let is_other =
            replaces == Some(whole.version) && (&visit.door, visit.span) != (&whole.door, whole.span);
        if is_other || are_scattered(whole.claims.iter().filter(|claim| targets.contains(&claim.target))) {
            return Err(Error::Conflict(format!(
                "appointment {} also holds other doors or times, so it can only be evicted",
                whole.id
            ))
            .into());
        }
        Ok(visit)
    }
}
