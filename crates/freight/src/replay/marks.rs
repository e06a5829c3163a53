//! The marks beside one appointment's claims, as a receipt lists them.

use std::collections::BTreeMap;

use proofs::claims::{Moment, Target};
use proofs::{BrokerId, Time};

use crate::State;
use crate::model::remark::Remark;
use crate::replay::judge::Judged;
use crate::replay::timeline::ended;

/// A mark that a facility's owner has signed.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Mark {
    /// `booked` takes a mark back.
    pub state: State,
    /// When the log saved it.
    pub saved: Moment,
    /// The time that the owner stated, if it gave one.
    pub stated: Option<Time>,
}

/// Oldest first. A move repeats the mark that it keeps, and that is no new mark.
pub fn marks(judged: &Judged, owner: BrokerId) -> Vec<Mark> {
    let (mut carried, mut times, mut arrivals) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for claim in judged.claims() {
        let end = ended(claim);
        for entry in claim.amendments.iter().take_while(|it| end.is_none_or(|end| it.moment() <= end)) {
            match Remark::valid_in(entry, owner) {
                Some(Remark::Ruling(..)) => {
                    *carried.entry(entry.moment()).or_insert(true) &=
                        claim.target == Target::Claim(entry.position);
                }
                Some(Remark::Stated(time)) => _ = times.insert(entry.moment(), time),
                Some(Remark::Arrival(time)) => _ = arrivals.insert(entry.moment(), time),
                _ => {}
            }
        }
    }
    let (mut all, mut last) = (Vec::new(), State::Booked);
    for (&saved, &state) in judged.rulings().iter().filter(|(_, state)| **state != State::Evicted) {
        let (stated, is_carried) = (times.get(&saved).copied(), carried.get(&saved) == Some(&true));
        if let Some(arrival) = arrivals.get(&saved).filter(|_| state == State::Completed) {
            all.push(Mark { state: State::Arrived, saved, stated: Some(*arrival) });
            last = State::Arrived;
        }
        // The mark that a gift carries from another page was made at a time that these rows do not show.
        if (state != last || stated.is_some()) && !(is_carried && all.is_empty()) {
            all.push(Mark { state, saved, stated });
        }
        last = state;
    }
    all
}
