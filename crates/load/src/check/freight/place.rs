//! All that the histories say of one facility or run, and which request each booking in the read-back came from.

use std::collections::{HashMap, HashSet};

use super::super::violation::{Kind, Violations};
use crate::freight::{Booking, Op, ReadBack, Record, What};
use crate::history::Ending;

/// How far apart the clocks of two `bench` processes may be.
const SKEW_US: u64 = 1_000_000;

pub struct Call {
    pub op: Op,
    pub record: Record,
}

impl Call {
    pub fn result(&self) -> Ending {
        self.record.call.result
    }

    pub fn began_us(&self) -> u64 {
        self.record.call.attempts.first().map_or(self.record.call.end_us, |attempt| attempt.start_us)
    }

    /// The height at which it was confirmed.
    pub fn height(&self) -> Option<u32> {
        self.record.call.commit()?.height
    }

    /// Whether its answer had certainly come when `other` was first sent.
    pub fn precedes(&self, other: &Self) -> bool {
        let skew_us = if self.record.call.client == other.record.call.client { 0 } else { SKEW_US };
        self.record.call.end_us + skew_us < other.began_us()
    }

    /// A day of the trace, in days from 1970.
    pub fn day(&self, day: u32) -> u32 {
        self.record.first_day.saturating_add(day)
    }

    /// Whether such an operation can end so, and a confirmation says what was saved and when.
    pub fn result_fits(&self) -> bool {
        let what = &self.op.ask.what;
        let books = matches!(what, What::Appoint { .. } | What::Move { .. } | What::Space { .. });
        match self.result() {
            Ending::Booked => books && self.record.booked.is_some() && self.height().is_some(),
            Ending::Taken => books,
            Ending::Done => !books && (self.height().is_some() || !matches!(what, What::Cancel { .. })),
            Ending::Skipped => matches!(what, What::Move { .. } | What::Cancel { .. }),
            // No trace bars a broker, or asks for what is another's.
            Ending::Refused | Ending::Denied => false,
            Ending::Invalid | Ending::Failed | Ending::Unknown => true,
        }
    }

    fn load(&self) -> Option<&str> {
        match &self.op.ask.what {
            What::Appoint { load, .. } | What::Space { load, .. } => Some(load),
            _ => None,
        }
    }
}

pub struct Placement<'a> {
    /// In the order in which they began.
    pub calls: Vec<Call>,
    pub read_backs: Vec<ReadBack>,
    pub violations: &'a Violations,
}

/// What the read-back shows.
pub struct Found<'a> {
    /// By the id of the operation that booked it.
    pub bookings: HashMap<u64, &'a Booking>,
    /// Each holder and day that was read.
    read: HashSet<(u32, u32)>,
}

impl Placement<'_> {
    /// Reports each booking that no request of its holder asked for, and each request with two bookings.
    pub fn match_read_backs(&self) -> Found<'_> {
        let requests = || self.calls.iter().filter_map(|call| Some((call, call.load()?)));
        let by_load: HashMap<_, _> = requests().map(|(call, load)| (load, call)).collect();
        let by_id: HashMap<_, _> =
            requests().filter_map(|(call, _)| Some((&call.record.booked.as_ref()?.id, call))).collect();
        let mut found = Found { bookings: HashMap::new(), read: HashSet::new() };
        for ReadBack { place, holder, day, bookings } in &self.read_backs {
            found.read.insert((*holder, *day));
            for booking in bookings {
                let call = by_id.get(&booking.id).or_else(|| by_load.get(booking.load.as_deref()?));
                let Some(call) = call.filter(|call| call.record.holder == *holder) else {
                    let words =
                        format!("(none): b{holder} has {} at {place}, which it never asked for", booking.id);
                    self.violations.add(Kind::NotInTrace, 0, words);
                    continue;
                };
                if let Some(other) = found.bookings.get(&call.op.id) {
                    let words = format!("booked both {} and {} under one request key", other.id, booking.id);
                    self.violations.add(Kind::CommittedTwice, call.op.id, words);
                } else {
                    found.bookings.insert(call.op.id, booking);
                }
            }
        }
        found
    }

    /// Says whether the read-back covers what `call` may have booked on `day`, and reports it if not.
    pub fn was_read(&self, found: &Found, call: &Call, day: u32) -> bool {
        let was_read = found.read.contains(&(call.record.holder, call.day(day)));
        if !was_read {
            self.violations.add(Kind::NotReadBack, call.op.id, "was never read back");
        }
        was_read
    }

    /// Reports a booking that is in the read-back, though `call` was told that nothing was saved.
    pub fn refused_yet_there(&self, call: &Call, booking: &Booking) {
        let words = format!("ended as {}, but the read-back has {}", call.result(), show(booking));
        self.violations.add(Kind::AbortedWriteSeen, call.op.id, words);
    }

    /// Reports a booking that `call` was confirmed, and that the read-back lacks or has otherwise.
    pub fn not_as_confirmed(&self, call: &Call, found: Option<&Booking>) {
        let (kind, has) =
            found.map_or((Kind::Lost, "nothing".to_owned()), |found| (Kind::Altered, show(found)));
        let words =
            format!("ended as {} at {}, but the read-back has {has}", call.result(), call.op.ask.place);
        self.violations.add(kind, call.op.id, words);
    }

    pub fn not_as_asked(&self, call: &Call, booking: &Booking) {
        self.violations.add(Kind::WrongResult, call.op.id, format!("did not ask for {}", show(booking)));
    }

    /// How many writes were confirmed, and how many searches and bookings read back were held against them.
    pub fn counts(&self) -> (u64, u64) {
        let is_search =
            |call: &&Call| matches!(call.op.ask.what, What::Search { .. }) && call.result() == Ending::Done;
        let read: usize = self.read_backs.iter().map(|read| read.bookings.len()).sum();
        let committed = self.calls.iter().filter_map(Call::height).count();
        (committed as u64, (read + self.calls.iter().filter(is_search).count()) as u64)
    }
}

fn show(booking: &Booking) -> String {
    serde_json::to_string(booking).expect("a booking is plain JSON")
}
