//! Deciding what an owner does to a visitor's time: moving it, freeing it by a mark, and taking it anew when that mark is taken back.
//!
//! Each amends every claim that it bears on, and so conflicts with the holder's own changes. [`judge`](crate::replay::judge) says
//! which gifts readers count.

use proofs::Rule;
use proofs::claims::{Amendment, Area, Change, Claims, Edit, Party};

use crate::error::require;
use crate::model::ask::Decision;
use crate::model::load::Load;
use crate::model::name::Name;
use crate::model::remark::Remark;
use crate::model::time::{Minute, Span};
use crate::replay::judge::{EARLY_MINUTES_MAX, LATE_MINUTES_MAX, LINKS_MAX};
use crate::replay::story::{Placed, Remarks, Story};
use crate::replay::stretch::are_scattered;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::doors::{Placing, Waiver, Wanted};
use crate::rules::room::list;
use crate::rules::taking::amend;
use crate::{Error, State};

/// Every slot starts on a multiple of this, so no shorter time could be booked.
const GRAIN_MINUTES: u32 = 5;

/// Where an owner wants a visit. What is left out stays as it is.
pub struct Destination {
    pub start: Option<Minute>,
    pub minutes: Option<u32>,
    pub door: Option<Name>,
}

impl Destination {
    /// Whether the revision `placed` is an owner's move to it.
    pub fn is_met_by(&self, placed: &Placed) -> bool {
        placed.ruled.is_some()
            && self.start.is_none_or(|start| start == placed.span.start)
            && self.minutes.is_none_or(|minutes| minutes == placed.span.minutes())
            && self.door.as_ref().is_none_or(|door| *door == placed.door)
    }
}

fn refusal(placed: &Placed, why: &str) -> Stop {
    Error::Conflict(format!("appointment {} {why}", placed.id)).into()
}

impl Story {
    /// What makes the takes of `taking` part of this appointment, which then has `span` and `state`.
    fn linking(
        &self,
        placed: &Placed,
        taking: &Claims,
        span: Span,
        state: State,
    ) -> Result<Vec<Amendment>, Stop> {
        if self.judged().links() >= LINKS_MAX {
            let why = format!(
                "has been given time by the facility {LINKS_MAX} times. Have its holder book a new one"
            );
            return Err(refusal(placed, &why));
        }
        let Some((page, origin)) = self.origin(placed.claims[0].target) else {
            return Err(refusal(
                placed,
                "was booked under protocol version 1, so only its holder can move it",
            ));
        };
        let (resource, change) =
            (placed.site.resource().clone(), Change::Give { origin, note: Remark::bare_ruling(state) });
        let gift = Amendment { resource, page, holder: placed.holder, change, is_guarded: false };
        let gift = (!taking.takes.is_empty()).then_some(gift);
        Ok([placed.note(Remark::link(span.pages()))].into_iter().chain(gift).collect())
    }
}

impl Attempt<'_> {
    /// Moves the visit of `story`, which is at this broker's facility. That approves a request, and takes back a no-show.
    pub fn move_visit(
        &self,
        story: &Story,
        to: &Destination,
        (replaces, reason): (Option<u64>, Option<&Load>),
    ) -> Result<Decision<Placing>, Stop> {
        self.require_rule(Rule::VisitsInMotion, "an owner's move")?;
        self.require_fresh()?;
        let old = &story.newest();
        self.check_revision(old, replaces)?;
        match old.state {
            state if !state.holds_door() => {
                return Err(refusal(old, &format!("is {state}, and has no door")));
            }
            State::Completed => return Err(refusal(old, "is completed. Take that mark back first")),
            _ if are_scattered(&old.claims) => {
                return Err(refusal(old, "also holds other doors or times, so it can only be evicted"));
            }
            _ if old.claims.iter().any(|it| it.is_inherited) => {
                return Err(refusal(
                    old,
                    "may have been booked with an earlier owner, so only its holder can move it",
                ));
            }
            _ => old.check_not_too_late(self.now)?,
        }
        self.check_holder_could_note(old)?;
        self.check_standing(story, old, true)?;
        self.check_no_other_maker(old.site.id(), None, format!("facility {}", old.site.id()))?;

        let wanted = &self.destination(old, to)?;
        let (survey, candidates) =
            self.candidates_for(self.survey(old.site.id(), wanted.span())?, (old.id, wanted), &[])?;
        let mut space = self.free_space(survey.pages_read(), candidates.reach(), &old.claims)?;
        space.rest_on(old.grounds());
        let ((span, lane), hold) =
            (candidates.best(), old.hold.filter(|hold| hold.confirmer == Party::Holder));
        let keeps_door = survey.lane(&old.door) == Some(lane);
        if old.freed.is_some() && keeps_door && Span::of_claim(span) == old.span {
            return Err(refusal(
                old,
                "has that door and time already. To take its mark back, set it to booked",
            ));
        }
        let keeps_claims = keeps_door && hold == old.hold;
        let (taking, kept) = match old.lacks(&space, lane, span).filter(|_| keeps_claims) {
            Some(parts) => (space.take_each(old.id, parts)?, Some(span)),
            None => (self.take_door(survey, space, &candidates, old.id)?, None),
        };

        let (state, remarks) = match old.state {
            // A truck that is sent away for longer must arrive again.
            State::Arrived
                if Span::of_claim(span).start <= old.span.start.max(self.now.plus(LATE_MINUTES_MAX)) =>
            {
                let due = Some(old.remarks.due.unwrap_or(old.span.start))
                    .filter(|it| *it != Span::of_claim(span).start);
                (State::Arrived, Remarks { due, ..old.remarks.clone() })
            }
            _ => (
                State::Booked,
                Remarks { mark: None, arrived: None, completed: None, due: None, ..old.remarks.clone() },
            ),
        };
        // Whichever claims are kept, the mark is beside them.
        let rulings = old.amend_all(Remark::ruling(state, self.sealed_reason(old, reason)?));
        let links = story.linking(old, &taking, Span::of_claim(span), state)?;
        let amendments =
            list(taking.amendments.iter().cloned().chain(rulings).chain(links).chain(old.giving_up(kept)))?;
        let last = old.span.end.plus(LATE_MINUTES_MAX).min(Span::of_claim(span).end);
        let deadline = old.hold.map(|hold| hold.lapse).into_iter().chain([last.time()]).min();
        let claims = survey.admit(self.broker, Claims { amendments, deadline, ..taking })?;
        let mut placing = Placing::new(
            old.id,
            candidates,
            story.survey.admit(self.broker, claims)?,
            hold,
            old.next_sequence,
        )?;
        placing.remarks = Remarks { is_moved_by_owner: true, ..remarks };
        self.claim(placing.claims.clone());
        Ok(Decision::storing(placing, &story.moments().count()))
    }

    /// A new start is that of the present slot or a later one. A truck that may be at its door leaves it only if it is told to.
    fn destination(&self, old: &Placed, to: &Destination) -> Result<Wanted, Stop> {
        let schedule = &self.published(&old.site)?.schedule;
        let (start, minutes) = (to.start.unwrap_or(old.span.start), to.minutes.unwrap_or(old.span.minutes()));
        schedule.check_length(minutes)?;
        let (span, keeps_start) = (Span::new(start, minutes), start == old.span.start);
        require!(
            keeps_start || start.plus(schedule.plan.slot_minutes) > self.now,
            "{} is in the past",
            start.in_zone(&schedule.zone)
        );
        require!(
            span.end > self.now,
            "it would end at {}, which is in the past: give a later start, or more minutes",
            span.end.in_zone(&schedule.zone)
        );
        let is_at_door = keeps_start && (old.state == State::Arrived || start <= self.now);
        let door = to.door.clone().or_else(|| is_at_door.then(|| old.door.clone()));
        Ok(Wanted::waiving(Waiver::Owner, &old.door, span, door))
    }

    /// What giving `state` to the visit `placed` of `story` frees, or takes anew. An id that is in pieces keeps its time.
    pub fn time_of_mark(&self, story: &Story, placed: &Placed, state: State) -> Result<Claims, Stop> {
        if !self.protocol.has(Rule::VisitsInMotion)
            || !state.holds_door()
            || are_scattered(&story.newest().claims)
        {
            return Ok(Claims::default());
        }
        match placed.freed {
            Some(from) if !state.frees_time() => {
                self.take_anew(story, placed, Span { start: from, ..placed.span }, state)
            }
            None if self.now.plus(EARLY_MINUTES_MAX) < placed.span.start => Ok(Claims::default()),
            // Version 1's cells cannot be vacated.
            None if state.frees_time() && placed.claims.iter().all(|claim| claim.time.is_some()) => {
                self.vacate(placed)
            }
            _ => Ok(Claims::default()),
        }
    }

    fn vacate(&self, placed: &Placed) -> Result<Claims, Stop> {
        self.require_fresh()?;
        let (from, mut amendments) = (self.now.floor(GRAIN_MINUTES).plus(GRAIN_MINUTES), Vec::new());
        for claim in &placed.claims {
            for Area { span, lanes } in &claim.live {
                let whole = Span::of_claim(*span);
                let rest = Span { start: whole.start.max(from), ..whole }.in_claim();
                let edit = rest.map(|span| Edit::Vacate(Area { span, lanes: lanes.clone() }));
                amendments.extend(edit.map(|edit| amend(placed.site.resource(), claim, edit)));
            }
        }
        Ok(Claims { amendments: list(amendments)?, ..Claims::default() })
    }

    /// Takes the `freed` time, and a plan that does not allow it strands the visit as before. But a visit that has freed all of
    /// its time has no claim left to show what its holder accepted, so the plan must allow that one.
    fn take_anew(&self, story: &Story, placed: &Placed, freed: Span, state: State) -> Result<Claims, Stop> {
        self.require_fresh()?;
        self.check_standing(story, placed, true)?;
        if freed.start <= placed.span.start {
            self.depend_on_key(placed.site.resource().plan_key(None));
            if let Some(why) = (Placed { state: State::Booked, ..placed.clone() }).verdict(self.now).noted {
                let why = format!(
                    "stays {}, since that freed its time, which the plan no longer allows: {why}",
                    placed.state
                );
                return Err(refusal(placed, &why));
            }
        }
        let survey = self.survey(placed.site.id(), freed)?;
        let Some((span, lane)) = freed.in_claim().zip(survey.lane(&placed.door)) else {
            return Ok(Claims::default());
        };
        let space = self.free_space(survey.pages_read(), freed, &placed.claims)?;
        let Some(wish) =
            proofs::claims::Wish::new(span, lane.into(), 1).filter(|_| space.is_free(span, lane))
        else {
            let (door, from, mark) = (&placed.door, freed.start.in_zone(&placed.zone()), placed.state);
            let why = format!(
                "stays {mark}, since that freed door {door} from {from}, and some of that time has been booked since. A no-show can \
                 be moved to another door or time"
            );
            return Err(refusal(placed, &why));
        };
        let taking = space.take_each(placed.id, vec![wish])?;
        let emptied = placed.claims.iter().filter(|claim| claim.area.span.intersection(span).is_some());
        let release = Edit::Release(Some(Area { span, lanes: lane.into() }));
        let releases = emptied.map(|claim| amend(placed.site.resource(), claim, release.clone()));
        let links = story.linking(placed, &taking, freed, state)?;
        Ok(Claims {
            amendments: list(taking.amendments.iter().cloned().chain(links).chain(releases))?,
            ..taking
        })
    }
}
