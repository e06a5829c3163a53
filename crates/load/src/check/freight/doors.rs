//! Judges one facility.
//!
//! An appointment is a series of stays, one for its booking and one for each move. Stays are held against each other
//! by the heights that confirmed them, which needs no clock. A "taken" or a search is held against the stays by the
//! times of the calls, since it must be true at some moment between its sending and its answer.

use std::collections::{BTreeMap, HashMap};

use jiff::Timestamp;

use super::super::violation::Kind;
use super::place::{Call, Found, Placement};
use crate::freight::{Booking, SLOT_MINUTES, Slots, What, Wish, door_name, door_number};
use crate::history::Ending;
use crate::trace::Follows;

/// Stands for the height of the read-back, which is after every other.
const END: u32 = u32::MAX;

/// A door and a time that an appointment had, or may have had.
struct Stay<'a> {
    /// The id of the appointment's first operation.
    appointment: u64,
    wish: Wish,
    /// `None` if any door would do, and no answer said which it got.
    door: Option<u32>,
    made_by: &'a Call,
    /// The first later change that may have ended it, and the one that certainly had.
    doubted_by: Option<&'a Call>,
    ended_by: Option<&'a Call>,
    is_in_read_back: bool,
}

impl Stay<'_> {
    /// The first and the last height at which it certainly stood.
    fn heights(&self) -> Option<(u32, u32)> {
        let first = self.made_by.height().or(self.is_in_read_back.then_some(END))?;
        let last = match self.doubted_by.filter(|_| !self.is_in_read_back) {
            Some(change) => change.height().map_or(first, |height| height.saturating_sub(1)),
            None => END,
        };
        Some((first, last))
    }

    fn may_stand_during(&self, call: &Call) -> bool {
        !call.precedes(self.made_by) && !self.ended_by.is_some_and(|change| change.precedes(call))
    }

    fn stands_throughout(&self, call: &Call) -> bool {
        let was_made = self.made_by.height().is_some() && self.made_by.precedes(call);
        was_made && self.doubted_by.is_none_or(|change| call.precedes(change))
    }
}

pub fn judge(place: &Placement, found: &Found) {
    let (mut doors, mut appointments) = (None, BTreeMap::<u64, Vec<&Call>>::new());
    for call in &place.calls {
        match call.op.ask.what {
            What::Facility { doors: count } => doors = Some(count),
            What::Appoint { .. } | What::Move { .. } | What::Cancel { .. } => {
                appointments.entry(call.op.ask.follows().unwrap_or(call.op.id)).or_default().push(call);
            }
            _ => {}
        }
    }
    let mut days = HashMap::<u32, Vec<Stay>>::new();
    for (id, calls) in appointments {
        let Some(first) = calls.iter().find(|call| call.op.id == id) else { continue };
        for stay in (Appointment { place, first, doors }).follow(&calls, found) {
            days.entry(stay.made_by.day(stay.wish.day)).or_default().push(stay);
        }
    }
    days.values().for_each(|stays| find_overlaps(place, stays));

    let Some(doors) = doors else { return };
    for call in &place.calls {
        let stays = |day| days.get(&call.day(day)).map_or(&[][..], Vec::as_slice);
        match (&call.op.ask.what, call.result()) {
            (What::Appoint { wish, .. } | What::Move { wish, .. }, Ending::Taken) => {
                judge_taken(place, call, *wish, doors, stays(wish.day));
            }
            (What::Search { day, minutes }, Ending::Done) => {
                judge_search(place, call, *minutes, doors, stays(*day))
            }
            _ => {}
        }
    }
}

struct Appointment<'a> {
    place: &'a Placement<'a>,
    first: &'a Call,
    /// How many the facility has, if its owner's history is here.
    doors: Option<u32>,
}

fn wish_of(call: &Call) -> Option<Wish> {
    match call.op.ask.what {
        What::Appoint { wish, .. } | What::Move { wish, .. } => Some(wish),
        _ => None,
    }
}

fn door_of(booking: &Booking) -> Option<u32> {
    booking.door.as_deref().and_then(door_number)
}

impl<'a> Appointment<'a> {
    /// Whether `booking` is this appointment, standing where `call` asked for it.
    fn fits(&self, call: &Call, booking: &Booking) -> bool {
        let (What::Appoint { load, details, .. }, Some(wish)) = (&self.first.op.ask.what, wish_of(call))
        else {
            return false;
        };
        let start = booking.start.as_ref().and_then(|start| start.parse::<Timestamp>().ok());
        let is_wished =
            |door| wish.door.is_none_or(|named| named == door) && self.doors.is_none_or(|doors| door < doors);
        door_of(booking).is_some_and(is_wished)
            && start.map(Timestamp::as_second) == Some(wish.start(call.record.first_day))
            && booking.minutes == Some(wish.minutes)
            && booking.facility.as_ref() == Some(&call.op.ask.place)
            && (booking.load.as_ref(), &booking.details) == (Some(load), details)
            && booking.state.as_ref().is_none_or(|state| state == "booked")
            && self.first.record.booked.as_ref().is_none_or(|told| told.id == booking.id)
    }

    /// Follows the appointment through its calls, and holds the read-back against where they left it.
    fn follow(&self, calls: &[&'a Call], found: &Found) -> Vec<Stay<'a>> {
        let (place, mut stays) = (self.place, Vec::<Stay>::new());
        let (mut last_confirmed, mut may_be_cancelled, mut was_read) = (None, false, true);
        for &call in calls {
            let (wish, told) = (wish_of(call), call.record.booked.as_ref());
            was_read &= wish.is_none_or(|wish| place.was_read(found, call, wish.day));
            told.filter(|told| !self.fits(call, told)).inspect(|told| place.not_as_asked(call, told));
            let was_not_found = call.record.status == Some(404) || call.result() == Ending::Skipped;
            if was_not_found && last_confirmed.is_some() && !may_be_cancelled {
                place.violations.add(
                    Kind::Lost,
                    call.op.id,
                    "did not find the confirmed appointment to change",
                );
            }
            let is_confirmed = matches!(call.result(), Ending::Booked | Ending::Done);
            if !is_confirmed && call.result() != Ending::Unknown {
                continue;
            }
            for stay in &mut stays {
                stay.doubted_by.get_or_insert(call);
                // A move whose fate is unknown may yet commit after a later one, but not after a cancellation.
                if is_confirmed && (stay.made_by.height().is_some() || wish.is_none()) {
                    stay.ended_by.get_or_insert(call);
                }
            }
            last_confirmed = is_confirmed.then_some(call).or(last_confirmed);
            may_be_cancelled |= wish.is_none();
            stays.extend(wish.map(|wish| Stay {
                appointment: self.first.op.id,
                wish,
                door: told.and_then(door_of).or(wish.door),
                made_by: call,
                doubted_by: None,
                ended_by: None,
                is_in_read_back: false,
            }));
        }

        let Some(&has) = found.bookings.get(&self.first.op.id) else {
            last_confirmed
                .filter(|_| was_read && !may_be_cancelled)
                .inspect(|call| place.not_as_confirmed(call, None));
            return stays;
        };
        let is_it = |stay: &&mut Stay| {
            let has_door = stay.door.is_none_or(|door| door_of(has) == Some(door));
            stay.ended_by.is_none() && has_door && self.fits(stay.made_by, has)
        };
        // The latest that fits, since an appointment may have left a door and come back.
        if let Some(stay) = stays.iter_mut().rfind(is_it) {
            (stay.door, stay.is_in_read_back) = (door_of(has), true);
        } else {
            let is_refused =
                |call: &&&Call| !matches!(call.result(), Ending::Booked | Ending::Done | Ending::Unknown);
            match calls.iter().filter(is_refused).find(|call| stays.is_empty() || self.fits(call, has)) {
                Some(call) => place.refused_yet_there(call, has),
                None => place.not_as_confirmed(last_confirmed.unwrap_or(self.first), Some(has)),
            }
        }
        stays
    }
}

fn find_overlaps(place: &Placement, stays: &[Stay]) {
    let mut certain =
        Vec::from_iter(stays.iter().filter_map(|stay| Some((stay.door?, stay.heights()?, stay))));
    certain.sort_by_key(|&(door, heights, _)| (door, heights));
    for (index, &(door, (_, last), stay)) in certain.iter().enumerate() {
        let meanwhile =
            certain[index + 1..].iter().take_while(|(other, (first, _), _)| *other == door && *first <= last);
        for (.., later) in meanwhile {
            if later.appointment != stay.appointment && later.wish.slots() & stay.wish.slots() != 0 {
                let (door, rival) = (door_name(door), &stay.made_by.op);
                let words = format!("got door {door} at {} while op {} had it", rival.ask.place, rival.id);
                place.violations.add(Kind::TwoWinners, later.made_by.op.id, words);
            }
        }
    }
}

fn judge_taken(place: &Placement, call: &Call, wish: Wish, doors: u32, stays: &[Stay]) {
    let is_in_the_way = |stay: &&Stay| {
        let is_own = Some(stay.appointment) == call.op.ask.follows();
        !is_own && stay.wish.slots() & wish.slots() != 0 && stay.may_stand_during(call)
    };
    let held = Vec::from_iter(stays.iter().filter(is_in_the_way).map(|stay| stay.door));
    let fitting = wish.door.map_or(0..doors, |door| door..door + 1);
    let free = fitting.filter(|&door| !held.contains(&Some(door))).count();
    // A stay at an unknown door can account for any one door.
    let free = free.saturating_sub(held.iter().filter(|door| door.is_none()).count());
    if free > 0 {
        let words = format!(
            "was told \"taken\" at {}, where {free} fitting doors were free all along",
            call.op.ask.place
        );
        place.violations.add(Kind::FreeChoicePassed, call.op.id, words);
    }
}

fn judge_search(place: &Placement, call: &Call, minutes: u32, doors: u32, stays: &[Stay]) {
    let starts_around = |held: &dyn Fn(&Stay) -> bool| {
        let free =
            stays.iter().filter(|stay| held(stay)).fold(Slots::MAX, |free, stay| free & !stay.wish.slots());
        (0..minutes.div_ceil(SLOT_MINUTES)).fold(free, |starts, slot| starts & free.unbounded_shr(slot))
    };
    let wrong = (0..doors.max(call.record.free.len() as u32)).find_map(|door| {
        let offered = call.record.free.get(door as usize).copied().unwrap_or(0);
        let most = starts_around(&|stay| stay.door == Some(door) && stay.stands_throughout(call));
        let least =
            starts_around(&|stay| stay.door.is_none_or(|held| held == door) && stay.may_stand_during(call));
        let (most, least) = if door < doors { (most, least) } else { (0, 0) };
        let extra = (offered & !most != 0).then_some((door, "offered a start that was never free"));
        extra.or((least & !offered != 0).then_some((door, "left out a start that was free all along")))
    });
    if let Some((door, words)) = wrong {
        let words = format!("{words}, at door {} of {}", door_name(door), call.op.ask.place);
        place.violations.add(Kind::WrongRead, call.op.id, words);
    }
}
