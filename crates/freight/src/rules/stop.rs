//! Making a stop match its firm's own record, in one transaction that books, moves, edits, cancels or does nothing.
//!
//! A stop never has two doors. Each request reads the stop's row, and one that gives the stop another appointment writes that row
//! and ends the old one. Any other change amends the appointment's claims. So of two that race, the later conflicts and looks again.
//!
//! An appointment that has ended can still be moved for some hours, so a stop that leaves one behind notes that it is replaced.
//!
//! What the facility's owner has done stays done for as long as the record asks for what it did before.

use proofs::Time;
use proofs::claims::Claims;
use proofs::row::Row;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::json::from_row;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::remark::Remark;
use crate::model::stop::{StopName, StopRow};
use crate::model::time::Minute;
use crate::replay::judge::LATE_MINUTES_MAX;
use crate::replay::story::Placed;
use crate::replay::survey::Survey;
use crate::rules::adoption::Found;
use crate::rules::attempt::{Attempt, Stop};
use crate::rules::doors::{Placing, Spot, Wanted};
use crate::rules::lock::Lock;
use crate::rules::moving::Revising;
use crate::rules::order::{Doubt, DryRunSays, Order};
use crate::rules::room::list;
use crate::rules::stop_order::StopOrder;
use crate::rules::taking::joined;
use crate::{Appointment, Error, State};

/// What was done to make a stop match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StopChange {
    /// It has a new appointment. Any that it had at another facility has been cancelled.
    Booked,
    /// Its appointment has another start, length or door, and perhaps other fields too.
    Moved,
    /// Its appointment has other fields, or has been confirmed.
    Edited,
    Cancelled,
    None,
}

/// What a stop needs. Only whether there is room for that remains to be seen.
#[derive(Clone)]
pub struct Intent {
    pub act: Act,
    row: Option<StopRow>,
    /// The appointment that the stop had, or else the one that it adopts.
    pub before: Option<Found>,
    /// An appointment that is to be cancelled.
    pub ending: Option<Placed>,
    /// An appointment that is over, and must not be moved once its stop has left it.
    replaced: Option<Placed>,
    pub is_adopting: bool,
    /// An appointment that the request describes, and leaves alone since it is not the stop's.
    pub beside: Option<Found>,
}

#[derive(Clone)]
pub enum Act {
    /// A new appointment, with this load.
    Book(Load),
    Keep(Box<Kept>),
    /// The stop is to have no appointment.
    Drop,
}

/// An appointment that stays the stop's.
#[derive(Clone)]
pub struct Kept {
    pub found: Found,
    pub moves: bool,
    pub confirms: bool,
    /// The load that it is to carry, if that is new.
    pub load: Option<Load>,
}

/// The stop's appointment once the transaction has committed.
pub enum After {
    /// A booking or a move.
    Placing(Box<Placing>),
    Standing(Box<Placed>),
    Gone,
}

impl std::fmt::Display for StopChange {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(f)
    }
}

impl Kept {
    pub fn load(&self) -> &Load {
        self.load.as_ref().unwrap_or(&self.found.load)
    }
}

impl Intent {
    fn new(act: Act, row: Option<StopRow>, before: Option<Found>, ending: Option<Placed>) -> Self {
        Self { act, row, before, ending, replaced: None, is_adopting: false, beside: None }
    }

    /// To give an adopted appointment its stop's name is no change to the stop.
    pub fn change(&self) -> StopChange {
        match &self.act {
            Act::Book(_) => StopChange::Booked,
            Act::Keep(it) if it.moves || self.ending.is_some() => StopChange::Moved,
            Act::Keep(it) if it.confirms || !it.load().has_fields_of(&it.found.load) => StopChange::Edited,
            Act::Drop if self.ending.is_some() => StopChange::Cancelled,
            Act::Keep(_) | Act::Drop => StopChange::None,
        }
    }

    pub fn writes(&self) -> bool {
        self.change() != StopChange::None
            || match &self.act {
                Act::Keep(it) => self.is_adopting || it.load.is_some(),
                Act::Book(_) | Act::Drop => self.row.is_some_and(|row| row.appointment.is_some()),
            }
    }

    pub fn takes_time(&self) -> bool {
        matches!(&self.act, Act::Book(_)) || matches!(&self.act, Act::Keep(it) if it.moves)
    }

    /// Whether it only books, and so can share a transaction with others that do.
    pub fn only_books(&self) -> bool {
        matches!(self.act, Act::Book(_)) && self.ending.is_none() && self.replaced.is_none()
    }

    /// The appointment that the stop keeps, or else any that it cancels.
    pub fn subject(&self) -> Option<&Placed> {
        if let Act::Keep(it) = &self.act { Some(&it.found.placed) } else { self.ending.as_ref() }
    }

    /// Its [subject](Self::subject), if that is not the stop's yet.
    pub fn adopted(&self) -> Option<&Placed> {
        self.subject().filter(|it| self.row.and_then(|row| row.appointment) != Some(it.id.tag()))
    }

    /// Each appointment that it may write beside.
    pub fn amended(&self) -> impl Iterator<Item = &Placed> {
        let kept = if let Act::Keep(it) = &self.act { Some(&it.found.placed) } else { None };
        kept.into_iter().chain(&self.ending).chain(&self.replaced)
    }

    /// The appointments whose time it gives up.
    pub fn leaves(&self) -> impl Iterator<Item = &Placed> {
        let moved = if let Act::Keep(it) = &self.act { it.moves.then_some(&it.found.placed) } else { None };
        self.ending.iter().chain(moved)
    }

    /// The stop's appointment, if it [writes](Self::writes) nothing.
    pub fn unchanged(&self) -> After {
        self.subject().map_or(After::Gone, |it| After::Standing(it.clone().into()))
    }

    /// What a cancellation in a block of that `time` leaves of the stop's appointment.
    pub fn cancelled(&self, time: Time) -> Option<Appointment> {
        let before = self.before.as_ref().filter(|_| self.change() == StopChange::Cancelled)?;
        Some(before.placed.cancelled(time).show(Some(before.load.clone())))
    }

    /// What is asked for in place of `order`. A stop that changes its facility trades no firm booking for a hold.
    fn asking(&self, order: &Order) -> Order {
        let mut order = order.clone();
        order.wanted = order.wanted.carrying(self.load().unwrap_or(&order.load));
        order.hold_seconds.take_if(|_| self.ending.as_ref().is_some_and(|it| it.state != State::Held));
        order
    }

    /// The load of the stop's appointment afterwards.
    pub fn load(&self) -> Option<&Load> {
        match &self.act {
            Act::Book(load) => Some(load),
            Act::Keep(it) => Some(it.load()),
            Act::Drop => None,
        }
    }
}

/// The refusal of a request for the time that the facility's owner has taken from `placed`.
fn refused_by_owner(how: &str, placed: &Placed) -> Stop {
    Error::Conflict(format!(
        "the facility's owner has {how} appointment {} from that time. Give the stop another, or ask for this one again \
         (`rebook`, `--rebook`)",
        placed.id
    ))
    .into()
}

impl StopOrder {
    /// The load of a new appointment for `order`. A dispatcher's details, and a type of load, stay at the facility of the `old` one,
    /// since another may have another owner. A type that the plan has dropped can no longer be booked.
    fn load_in_place_of(
        &self,
        Found { placed, load: mut old, .. }: Found,
        order: &Order,
    ) -> Result<Load, Error> {
        let plan = placed.site.published.as_ref().filter(|_| *placed.site.id() == order.facility);
        if plan.is_none() {
            old.details = order.load.details.clone();
        }
        if plan.zip(old.type_name()).is_none_or(|(plan, name)| plan.schedule.load_type(&name).is_err()) {
            old.load_type = None;
        }
        self.load_after(&Load { stop: None, ..old }, &order.load)
    }
}

impl Attempt<'_> {
    /// What it would take to make `stop` match. This drafts no write.
    pub fn intend(&self, stop: &StopOrder) -> Result<Intent, Stop> {
        self.require_fresh()?;
        let doubt = stop.order.as_ref().and_then(|order| order.doubt.as_ref()).filter(|_| !stop.is_cancelled);
        if let Some(Doubt::Wrong(why)) = doubt {
            return Err(Error::Invalid(why.clone()).into());
        }
        let row = self.stop_row(&stop.name)?;
        let last = self.last_of(stop, row)?;
        let left = last.as_ref().map(|it| &it.placed).filter(|it| self.may_come_back(it)).cloned();
        let mut intent = match &stop.order {
            Some(order) if !stop.is_cancelled => self.intend_door(stop, order, row, last)?,
            _ => self.intend_none(stop, row, last.filter(|it| it.placed.is_listed()))?,
        };
        // Seats deny a barred broker the note, and that owner's bar must not keep the stop from another facility.
        if let Some(left) = left.filter(|it| intent.subject().is_none_or(|kept| kept.id != it.id)) {
            intent.replaced = (!self.is_barred_by(left.site.resource().owner)?).then_some(left);
        }
        if let Some(order) = stop.order.as_ref().filter(|_| intent.takes_time() && !stop.consent.second_door)
        {
            intent.beside = self.under_another_name(stop, order)?;
            if let Some(other) = intent.beside.as_ref().filter(|_| stop.sheet.is_some()) {
                let why = "which is for a stop that this sheet lacks. If that stop has been renamed, give its old name a row that is \
                    Cancelled. Otherwise give it a row, or ask for a second door (`second_door`, `--second-door`)";
                return Err(other.placed.is_in_the_way(why).into());
            }
        }
        intent
            .load()
            .filter(|_| intent.writes())
            .into_iter()
            .try_for_each(|load| self.check_storable(load))?;
        let commits = intent.takes_time()
            || intent.ending.is_some()
            || matches!(&intent.act, Act::Keep(it) if it.confirms);
        if let Some(Doubt::Unsure(why)) = doubt.filter(|_| commits) {
            return Err(Error::Invalid(why.clone()).into());
        }
        intent.ending.iter().try_for_each(|it| self.check_changeable(it, None))?;
        Ok(intent)
    }

    /// Whether the block that was read is dated so many `minutes` after the end of `placed`, or later.
    fn is_past(&self, placed: &Placed, minutes: u32) -> bool {
        let story = self.facts.stories.get(&placed.id).and_then(Option::as_ref);
        story.is_some_and(|story| placed.span.end.plus(minutes) <= Minute::of_block(story.survey.header.time))
    }

    fn is_over(&self, placed: &Placed) -> bool {
        self.is_past(placed, 0)
    }

    /// Whether it is over, and seats would still let a move of it commit.
    fn may_come_back(&self, placed: &Placed) -> bool {
        !placed.claims.is_empty()
            && !placed.is_replaced
            && self.is_over(placed)
            && !self.is_past(placed, LATE_MINUTES_MAX)
    }

    /// A stop is cancelled once. Whatever its load has after that is another truck's, so a repeat cancels nothing more.
    fn intend_none(
        &self,
        stop: &StopOrder,
        row: Option<StopRow>,
        had: Option<Found>,
    ) -> Result<Intent, Stop> {
        let has_none = had.as_ref().is_none_or(|it| it.placed.claims.is_empty() || self.is_over(&it.placed));
        let was_cancelled = row.is_some_and(|row| row.appointment.is_none());
        let described = match (&stop.order, stop.sheet.as_ref().and_then(|it| it.slip.as_ref())) {
            (Some(order), _) if has_none => {
                match self.adoptable(stop, order, had.as_ref().map(|it| it.placed.id)) {
                    Err(doubt) if doubt.is_refusal() && was_cancelled => None,
                    described => described?,
                }
            }
            (None, Some(slip)) if has_none && !was_cancelled => return Err(slip.clone().into()),
            _ => None,
        };
        if was_cancelled {
            return Ok(Intent { beside: described, ..Intent::new(Act::Drop, row, None, None) });
        }
        let before = described.or(had);
        let ending = before.as_ref().map(|it| it.placed.clone());
        let ending = ending.filter(|it| !it.claims.is_empty() && !self.is_over(it));
        Ok(Intent::new(Act::Drop, row, before, ending))
    }

    fn intend_door(
        &self,
        stop: &StopOrder,
        order: &Order,
        row: Option<StopRow>,
        last: Option<Found>,
    ) -> Result<Intent, Stop> {
        let (had, mut ending) = (last.clone().filter(|it| it.placed.is_listed()), None);
        if let Some(found @ Found { placed, .. }) = &had {
            if let Some(kept) = self.keeping(stop, order, found)?
                && !self.is_rebooked(stop, order, placed)?
            {
                return Ok(Intent::new(Act::Keep(kept.into()), row, had, None));
            }
            if !placed.claims.is_empty() && !placed.state.is_mark() && !self.is_over(placed) {
                self.check_approval(stop, order, placed)?;
                ending = Some(placed.clone());
            }
        }
        let mut other = self.adoptable(stop, order, had.as_ref().map(|it| it.placed.id))?;
        let is_doubtful = |it: &&Found| {
            ending.is_some() && stop.adopt.is_none() && it.load.stop.is_none() && !it.answers(order)
        };
        if let Some(other) = other.as_ref().filter(is_doubtful) {
            let why = "which may be for another of its stops. Adopt that one (`adopt`, `--adopt`), or ask for a second door \
                (`second_door`, `--second-door`)";
            return Err(other.placed.is_in_the_way(why).into());
        }
        if other.is_none() {
            other = self.evicted_for(stop, order, last.as_ref())?;
        }
        if let Some(kept) = other.as_ref().map(|it| self.keeping(stop, order, it)).transpose()?.flatten() {
            if ending.is_some() && !kept.found.placed.state.holds_door() {
                return Err(refused_by_owner("evicted", &kept.found.placed));
            }
            return Ok(Intent {
                is_adopting: true,
                ..Intent::new(Act::Keep(kept.into()), row, had.or(other), ending)
            });
        }
        if let Some(last) = last.as_ref().filter(|it| it.is_moved_from(order) && !self.insists(stop, order)) {
            return Err(refused_by_owner("moved", &last.placed));
        }
        let load = last.map_or_else(|| Ok(order.load.clone()), |old| stop.load_in_place_of(old, order))?;
        Ok(Intent::new(Act::Book(load), row, had, ending))
    }

    fn insists(&self, stop: &StopOrder, order: &Order) -> bool {
        stop.consent.rebook && self.now < order.wanted.latest
    }

    /// Whether `placed` has lost its door, and a dispatcher has booked the load another, just as `order` asks.
    fn is_rebooked(&self, stop: &StopOrder, order: &Order, placed: &Placed) -> Result<bool, Stop> {
        if !placed.claims.is_empty() {
            return Ok(false);
        }
        match self.adoptable(stop, order, None) {
            Err(doubt) if doubt.is_refusal() => Ok(false),
            other => Ok(other?.is_some_and(|it| it.answers(order))),
        }
    }

    fn check_approval(&self, stop: &StopOrder, order: &Order, placed: &Placed) -> Result<(), Stop> {
        if !stop.consent.give_up_approval {
            self.check_keeps_approval(placed, &self.survey(&order.facility, order.wanted.span())?.site)?;
        }
        Ok(())
    }

    /// What becomes of `found`, unless the stop needs another appointment in its place.
    fn keeping(&self, stop: &StopOrder, order: &Order, found: &Found) -> Result<Option<Kept>, Stop> {
        let Found { placed: placed @ Placed { id, state, .. }, load: old, .. } = found;
        let (insists, answers) = (self.insists(stop, order), found.answers(order));
        let is_overruled = !answers && !insists && found.is_moved_from(order);
        if is_overruled && !found.has_owners_start() {
            return Err(refused_by_owner("moved", placed));
        }
        let is_wanting = || {
            !order.describes(placed, old)
                || *state == State::NoShow && self.is_over(placed)
                || placed.check(None, self.now).stranded.is_some()
        };
        let moves = !answers && !is_overruled || insists && is_wanting();
        if !state.holds_door() {
            return Ok((!moves).then(|| Kept { found: found.clone(), moves, confirms: false, load: None }));
        }
        if moves {
            let is_over = self.is_over(placed);
            match state {
                // Until then its owner can take the mark back.
                State::NoShow if is_over => return Ok(None),
                State::Arrived | State::Completed if is_over && insists => return Ok(None),
                _ if state.is_mark() => {
                    let advice = match state {
                        State::NoShow => ". The stop can have another once that has ended",
                        _ if is_over => {
                            ". To book the stop another visit, ask for that (`rebook`, `--rebook`)"
                        }
                        _ => "",
                    };
                    let why = format!(
                        "the facility has marked appointment {id} as {state}, so it stays as it is{advice}"
                    );
                    return Err(Error::Conflict(why).into());
                }
                _ if is_over || *placed.site.id() != order.facility => return Ok(None),
                _ => {}
            }
            self.check_changeable(placed, None)?;
            self.check_approval(stop, order, placed)?;
        }
        let new = stop.load_after(old, &order.load)?;
        let load = Some(new).filter(|new| old.stop.is_none() || !new.has_fields_of(old));
        let confirms = *state == State::Held && order.hold_seconds.is_none();
        if load.is_some() || confirms {
            placed.check_owner_is_member()?;
        }
        Ok(Some(Kept { found: found.clone(), moves, confirms, load }))
    }

    /// Makes `stop` match. The bookings that are `planned` count as made. The caller must store the record of a new appointment.
    pub fn sync(&self, stop: &StopOrder, planned: &[Spot]) -> Result<(Intent, After), Stop> {
        let intent = self.intend(stop)?;
        let after = self.carry_out(stop, &intent, &|survey, order| self.book_stop(survey, order, planned))?;
        let id = match &after {
            After::Placing(it) => Some(it.id),
            After::Standing(it) => Some(it.id),
            After::Gone => None,
        };
        if id.map(Id::tag) != intent.row.and_then(|row| row.appointment) || intent.ending.is_some() {
            self.point_stop(&stop.name, intent.row, id)?;
        }
        Ok((intent, after))
    }

    /// Drafts the claims of `intent`, where `book` places any new appointment.
    pub fn carry_out(
        &self,
        stop: &StopOrder,
        intent: &Intent,
        book: &dyn Fn(&Survey, &Order) -> Result<Placing, Stop>,
    ) -> Result<After, Stop> {
        let mut claims = Vec::new();
        if let Some(old) = &intent.ending {
            self.cancel(old.id, None)?;
            claims.extend(self.draft.borrow_mut().claims.take());
        }
        if let Some(old) = &intent.replaced {
            let replaced = Claims { amendments: list([old.note(Remark::replaced())])?, ..Claims::default() };
            claims.push(self.story(old.id)?.survey.admit(self.broker, replaced)?.into());
        }
        let after = match (&intent.act, &stop.order) {
            (Act::Book(_), Some(order)) => {
                let placing =
                    book(self.survey(&order.facility, order.wanted.span())?, &intent.asking(order))?;
                self.claim(placing.claims.clone());
                After::Placing(placing.into())
            }
            (Act::Keep(kept), Some(order)) => self.change_stop(stop, order, kept)?,
            (Act::Drop, _) | (_, None) => After::Gone,
        };
        if !claims.is_empty() {
            claims.extend(self.draft.borrow_mut().claims.take());
            self.claim(joined(&claims)?);
        }
        Ok(after)
    }

    fn book_stop(&self, survey: &Survey, order: &Order, planned: &[Spot]) -> Result<Placing, Stop> {
        let id = self.unused_id(survey, self.ask, &Vec::from_iter(planned.iter().map(|it| it.id)))?;
        let placing = self.place_as_forecast(survey, (id, order), planned)?;
        let lock = &Lock { attempt: self, resource: survey.site.resource(), load: &order.load };
        lock.take(order.reach(&survey.site), Some(&self.doors_of_load(lock)?.search))?;
        Ok(placing)
    }

    fn change_stop(&self, stop: &StopOrder, order: &Order, kept: &Kept) -> Result<After, Stop> {
        let Kept { found: Found { placed, .. }, moves, confirms, load } = kept;
        let (story, revising) =
            (self.story(placed.id)?, Revising { load: load.as_ref(), confirms: *confirms });
        if *moves {
            let to = |wanted| self.relocate(story, (wanted, stop.consent.give_up_approval), revising);
            let aimed = match &order.forecast {
                Some(DryRunSays::Gets(place)) => {
                    Some(to(place)).filter(|it| !it.as_ref().is_err_and(Stop::is_refusal))
                }
                _ => None,
            };
            let placing = aimed.unwrap_or_else(|| to(&order.wanted))?;
            self.check_type(kept, placing.start_and_door().1)?;
            return Ok(After::Placing(placing.into()));
        }
        self.check_type(kept, placed.door.clone())?;
        let revised = (load.is_some() || *confirms).then(|| self.revise(story, revising)).transpose()?;
        // Only `placed` has had the owner's reason opened.
        Ok(After::Standing(
            Placed { reason: placed.reason.clone(), ..revised.unwrap_or_else(|| placed.clone()) }.into(),
        ))
    }

    /// Holds a new type of load to the plan, and to the `door` that its appointment will have.
    fn check_type(&self, kept: &Kept, door: Name) -> Result<(), Stop> {
        let (Found { placed, load: old, .. }, new) = (&kept.found, kept.load());
        if let Some(name) = new.type_name().filter(|_| new.load_type != old.load_type) {
            self.depend_on_key(placed.site.resource().plan_key(None));
            let there = Wanted::at_any_time(None, Some(name)).exactly(placed.span.start, Some(door));
            there.fitted(&self.published(&placed.site)?.schedule)?;
        }
        Ok(())
    }

    /// Refuses its holder's move of `old`, which is over, if the stop of its `load` has left it. A barred broker could not note that.
    pub fn check_still_its_stops(&self, old: &Placed, load: Option<&Load>) -> Result<(), Stop> {
        let Some((load, stop)) =
            load.and_then(|it| Some((&it.load, it.stop.as_ref()?))).filter(|_| old.span.end <= self.now)
        else {
            return Ok(());
        };
        self.require_fresh()?;
        let present = self.stop_row(&StopName::new(load, stop)?)?.and_then(|row| row.appointment);
        Ok(Placed { is_replaced: present != Some(old.id.tag()), ..old.clone() }
            .check_not_too_late(self.now)?)
    }

    /// The same for the owner's move. Only the holder can read its stops, so this refuses if the holder may have been barred since
    /// the visit last changed.
    pub fn check_holder_could_note(&self, old: &Placed) -> Result<(), Stop> {
        let bar = if old.span.end <= self.now { self.row(keys::bar(self.name, old.holder))? } else { None };
        let is_since =
            |row: &&Row| from_row(row) == Some(true) || Some(row.position.height) >= old.height(self.lineage);
        let why = "has ended, and its holder has been barred, so it may have been replaced. Have its holder book a new one";
        bar.filter(is_since)
            .map_or(Ok(()), |_| Err(Error::Conflict(format!("appointment {} {why}", old.id)).into()))
    }
}
