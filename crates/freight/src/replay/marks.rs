//! The marks beside one appointment's claims, as a receipt lists them.

use std::collections::BTreeMap;

use proofs::claims::{Claim, Moment, Target};
use proofs::{BrokerId, Time};

use crate::State;
use crate::model::remark::Remark;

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
pub fn marks<'a>(claims: impl Iterator<Item = &'a Claim>, owner: BrokerId) -> Vec<Mark> {
    let (mut rulings, mut times, mut arrivals) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
    for claim in claims {
        for entry in &claim.amendments {
            match Remark::valid_in(entry, owner) {
                Some(Remark::Ruling(state, _)) if state != State::Evicted => {
                    let is_beside_gift = claim.target == Target::Claim(entry.position);
                    let (its, is_carried) = rulings.entry(entry.moment()).or_insert((state, true));
                    (*its, *is_carried) = (state, *is_carried && is_beside_gift);
                }
                Some(Remark::Stated(time)) => _ = times.insert(entry.moment(), time),
                Some(Remark::Arrival(time)) => _ = arrivals.insert(entry.moment(), time),
                _ => {}
            }
        }
    }
    let (mut all, mut last) = (Vec::new(), State::Booked);
    for (saved, (state, is_carried)) in rulings {
        let stated = times.get(&saved).copied();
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
