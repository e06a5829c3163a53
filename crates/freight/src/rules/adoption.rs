//! Which appointment is a stop's: the one that its row leads to, or else one that its load has already.
//!
//! A stop that has no appointment looks at the same doors as any request that must take no [second door](super::twin), and under
//! the same lock. Where a row would be refused, the stop adopts the appointment.

use std::collections::BTreeSet;

use proofs::claims::{self, Moment};
use proofs::{Key, Value};

use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::stop::{StopName, StopRow};
use crate::model::time::Span;
use crate::replay::story::{Placed, Story};
use crate::rules::attempt::{Attempt, Need, Stop, or_need};
use crate::rules::doors::{Waiver, Wanted};
use crate::rules::lock::Lock;
use crate::rules::order::Order;
use crate::rules::stop_order::StopOrder;
use crate::{ChangeKind, Error};

/// An appointment as it is.
#[derive(Clone)]
pub struct Found {
    pub placed: Placed,
    pub load: Load,
    /// The same as its holder last placed it, and wherever it has been put since.
    earlier: Vec<Placed>,
    /// Each move of its owner's that no one has taken back: from which door and time, and to which.
    owners_moves: Vec<[(Name, Span); 2]>,
    booked: Moment,
}

fn owners_moves(story: &Story) -> Vec<[(Name, Span); 2]> {
    let mut moves = Vec::new();
    let all = story.revisions();
    for (from, to) in all.iter().zip(&all[1..]) {
        let there = Wanted::waiving(Waiver::Owner, &to.door, to.span, Some(to.door.clone()));
        moves.retain(|it| !there.undoes(it));
        if to.change == ChangeKind::Moved && to.remarks.is_moved_by_owner {
            moves.push([from, to].map(|it| (it.door.clone(), it.span)));
        }
    }
    moves
}

impl Found {
    /// Whether it is where `order` asks, or would be if the facility's owner had left it alone.
    pub fn answers(&self, order: &Order) -> bool {
        // An owner that has taken a door back has refused that time, at any door and for any length.
        let is_refused = |placed: &Placed| {
            !self.placed.state.holds_door()
                && *placed.site.id() == order.facility
                && (order.wanted.span().start..=order.wanted.latest).contains(&placed.span.start)
        };
        std::iter::once(&self.placed)
            .chain(&self.earlier)
            .any(|placed| order.describes(placed, &self.load) || is_refused(placed))
    }

    /// Whether `order` asks for what the facility's owner has moved it from, whatever its holder has changed since.
    pub fn is_moved_from(&self, order: &Order) -> bool {
        let wanted = order.wanted.sized(self.placed.site.published.as_ref());
        *self.placed.site.id() == order.facility && self.owners_moves.iter().any(|it| wanted.undoes(it))
    }

    /// Whether it has a start that the facility's owner has given it.
    pub fn has_owners_start(&self) -> bool {
        self.owners_moves.iter().any(|[_, (_, to)]| to.start == self.placed.span.start)
    }
}

impl Attempt<'_> {
    /// The newest row of the stop `name`, on which the transaction depends.
    pub fn stop_row(&self, name: &StopName) -> Result<Option<StopRow>, Stop> {
        self.depend_on_key(keys::fence(self.name));
        let mut rows = vec![self.row(self.stop_key(name)?)?];
        if self.keyring.keys().len() > 1 {
            let former = or_need(self.facts.former_names.get(name), || Need::FormerNames(name.clone()))?;
            rows.extend(self.rows(&Vec::from_iter(former.iter().map(|it| keys::stop(self.name, *it))))?);
        }
        Ok(rows.into_iter().flatten().filter_map(StopRow::parse).max_by_key(|row| row.serial))
    }

    fn stop_key(&self, name: &StopName) -> Result<Key, Stop> {
        Ok(keys::stop(self.name, name.hidden_by(self.secret()?)))
    }

    /// Has the stop `name`, whose newest row is `old`, lead to the appointment `id`.
    pub fn point_stop(&self, name: &StopName, old: Option<StopRow>, id: Option<Id>) -> Result<(), Stop> {
        let serial = old.map_or(0, |row| row.serial.saturating_add(1));
        self.put(self.stop_key(name)?, StopRow { serial, appointment: id.map(Id::tag) }.to_value());
        Ok(())
    }

    /// Writes the row of each of `stops` as it is, and fences its appointment. An empty value stands for no row.
    pub fn fence_stops(&self, stops: &[StopName]) -> Result<(), Stop> {
        self.require_fresh()?;
        let keys = stops.iter().map(|name| self.stop_key(name)).collect::<Result<Vec<_>, _>>()?;
        for (key, row) in keys.iter().zip(self.rows(&keys)?) {
            self.depend_on_key(key.clone());
            self.put(key.clone(), row.and_then(|it| it.value.clone()).unwrap_or_default());
        }
        let rows = stops.iter().map(|name| self.stop_row(name)).collect::<Result<Vec<_>, _>>()?;
        self.fence_appointments(rows.into_iter().filter_map(|row| row?.appointment).map(Id::of_tag))
    }

    /// Lets a later request for a stop abort a change that names its appointment by `id`.
    pub fn heed_fences(&self, id: Id) {
        self.depend_on_key(keys::fence(self.name));
        self.depend_on_key(keys::fence_of(self.name, id));
    }

    pub fn fence_appointments(&self, ids: impl Iterator<Item = Id>) -> Result<(), Stop> {
        self.require_fresh()?;
        ids.for_each(|id| self.put(keys::fence_of(self.name, id), Value::default()));
        Ok(())
    }

    pub fn fence_all_stops(&self) -> Result<(), Stop> {
        self.require_fresh()?;
        self.put(keys::fence(self.name), Value::default());
        Ok(())
    }

    /// The appointments of `ids`. One whose load cannot be opened may be anyone's, so nothing is decided beside it.
    fn found(&self, ids: &BTreeSet<Id>) -> Result<Vec<Found>, Stop> {
        let stories = self.stories(ids)?;
        let opened = self.opened(&Vec::from_iter(stories.iter().map(|story| (*story, story.last()))))?;
        let mut found = Vec::new();
        for (story, (placed, load)) in stories.into_iter().zip(opened) {
            match load.clone() {
                Some(load) => found.push(Found {
                    placed: placed.clone(),
                    load,
                    earlier: story.places_since_holder(),
                    owners_moves: if story.judged().links() > 0 { owners_moves(story) } else { Vec::new() },
                    booked: story.moments().next().unwrap_or_default(),
                }),
                None if placed.claims.is_empty() => {}
                None => {
                    let why = format!(
                        "the load of appointment {} cannot be read. Edit that, or cancel it",
                        placed.id
                    );
                    return Err(Error::Conflict(why).into());
                }
            }
        }
        Ok(found)
    }

    /// The appointment that `row` leads to, in whatever state, unless its holder has given it to another load.
    pub fn last_of(&self, stop: &StopOrder, row: Option<StopRow>) -> Result<Option<Found>, Stop> {
        let id = row.and_then(|row| row.appointment).map(Id::of_tag);
        Ok(self.found(&id.into_iter().collect())?.pop().filter(|it| stop.may_have(&it.load)))
    }

    /// The appointments with a door that the load of `order` has at its facility, but for one that the stop `had`.
    fn doors_beside(&self, order: &Order, had: Option<Id>) -> Result<Vec<Found>, Stop> {
        let resource = self.survey(&order.facility, order.wanted.span())?.site.resource();
        let doors = self.doors_of_load(&Lock { attempt: self, resource, load: &order.load })?;
        // The search may be older than this transaction, and another stop may have adopted some of these since.
        let mut all =
            self.found(&doors.ends.iter().map(|[(it, _), _]| it.id).filter(|id| Some(*id) != had).collect())?;
        all.retain(|it| it.placed.state.holds_door() && it.load.is_same(&order.load));
        Ok(all)
    }

    /// An appointment as `order` asks, of another of the load's stops that no row of the sheet names. `stop` may be that one's new name.
    pub fn under_another_name(&self, stop: &StopOrder, order: &Order) -> Result<Option<Found>, Stop> {
        let has_row = |Load { load, stop: name, .. }: &Load| {
            let name = StopName::new(load, name.as_deref().unwrap_or_default());
            stop.sheet.as_ref().zip(name.ok()).is_some_and(|(sheet, name)| sheet.stops.contains(&name))
        };
        Ok(self.doors_beside(order, None)?.into_iter().find(|it| {
            stop.name.has_load(&it.load)
                && stop.name.is_other_than(&it.load)
                && it.placed.is_awaited(self.now)
                && it.answers(order)
                && !has_row(&it.load)
        }))
    }

    /// The appointment with a door that `stop`, which asks for `order`, takes for its own in place of any that it `had`. Refuses if
    /// the load has a door at that facility that may be the stop's, and is not surely so.
    pub fn adoptable(&self, stop: &StopOrder, order: &Order, had: Option<Id>) -> Result<Option<Found>, Stop> {
        let mut all = self.doors_beside(order, had)?;
        let is_spoken_for = |id| stop.sheet.as_ref().is_some_and(|it| it.spoken_for.contains(&id));
        all.retain(|it| !stop.name.is_other_than(&it.load) && !is_spoken_for(it.placed.id));
        if let Some(id) = stop.adopt {
            let named = all.into_iter().find(|it| it.placed.id == id && stop.may_have(&it.load));
            let why = || {
                format!("{id} is not an appointment of this load at {} that a stop can adopt", order.facility)
            };
            return Ok(Some(named.ok_or_else(|| Error::Conflict(why()))?));
        }
        let is_named = |it: &Found| it.load.stop.is_some() && stop.may_have(&it.load);
        let (rows, own) = order.parts();
        let is_for_another_row =
            |it: &Found| rows.iter().enumerate().any(|(nth, other)| nth != own && it.answers(other));
        all.retain(|it| match it.placed.is_awaited(self.now) {
            _ if it.answers(order) && stop.may_have(&it.load) => true,
            true => is_named(it) || !stop.consent.second_door && !is_for_another_row(it),
            false => false,
        });
        let rank = |it: &Found| {
            let is_alike = it.answers(order) && it.load.likeness() == order.likeness();
            (
                is_named(it) && it.placed.is_awaited(self.now),
                stop.may_have(&it.load),
                it.answers(order),
                is_alike,
            )
        };
        all.sort_by_key(rank);
        let Some(best) = all.pop() else { return Ok(None) };
        let doubt = match all.last().filter(|next| rank(next) == rank(&best)) {
            _ if !stop.may_have(&best.load) => {
                "whose load is spelled almost alike. If that is another load, ask for a second door (`second_door`, `--second-door`)".into()
            }
            Some(next) => format!(
                "and appointment {} too, and either may be this stop's. Name the right one (`adopt`, `--adopt`), or cancel the other",
                next.placed.id
            ),
            None if best.answers(order) || is_named(&best) => return Ok(Some(best)),
            None if stop.is_cancelled => {
                "which may be this stop's, though the row has another start, length or door. If it is, cancel it by its id".into()
            }
            None if stop.sheet.as_ref().is_some_and(|it| it.is_beside_unread) => {
                "which may be for another of its rows, that is refused. Correct that row, or sync this one by itself".into()
            }
            None => return Ok(Some(best)),
        };
        Err(best.placed.is_in_the_way(&doubt).into())
    }

    /// An appointment that was booked as `order` asks, and that the facility's owner evicted before any stop had adopted it. An
    /// eviction from before the stop's `last` appointment was booked has been answered already.
    pub fn evicted_for(
        &self,
        stop: &StopOrder,
        order: &Order,
        last: Option<&Found>,
    ) -> Result<Option<Found>, Stop> {
        let window = order.wanted.window();
        let survey = self.widened(self.survey(&order.facility, order.wanted.span())?, window)?;
        let mut lost = self.own_claims(survey, None)?;
        lost.retain(|it| it.state == claims::State::Evicted && Span::of_claim(it.area.span).overlaps(window));
        let found = self.found(&lost.iter().filter_map(|it| Id::in_tag(it.tag)).collect())?;
        let is_news =
            |it: &Placed| last.is_none_or(|last| last.placed.id != it.id && last.booked < it.moment);
        Ok(found.into_iter().find(|it @ Found { placed, load, .. }| {
            let is_lost =
                placed.is_listed() && !placed.state.holds_door() && *placed.site.id() == order.facility;
            is_lost && load.stop.is_none() && is_news(placed) && stop.may_have(load) && it.answers(order)
        }))
    }
}
