//! Judges one trailer's run. No trace gives pallets back, so what is sold only grows.

use super::super::violation::Kind;
use super::place::{Call, Found, Placement};
use crate::freight::{Booking, What};
use crate::history::Ending;

pub fn judge(place: &Placement, found: &Found) {
    let (mut capacity, mut sold) = (None, 0);
    let (mut may_hold, mut refused) = (Vec::<(&Call, u64)>::new(), Vec::new());
    for call in &place.calls {
        let (day, pallets, load) = match &call.op.ask.what {
            What::Space { day, pallets, load } => (*day, *pallets, load),
            What::Run { pallets, .. } => {
                capacity = Some((call, u64::from(*pallets)));
                continue;
            }
            _ => continue,
        };
        let is_asked =
            |booking: &Booking| booking.pallets == Some(pallets) && booking.load.as_ref() == Some(load);
        let (told, has) = (call.record.booked.as_ref(), found.bookings.get(&call.op.id).copied());
        told.filter(|told| !is_asked(told)).inspect(|told| place.not_as_asked(call, told));
        let was_read = place.was_read(found, call, day);
        let may_be_in = matches!(call.result(), Ending::Booked | Ending::Unknown);
        match has {
            Some(has) if !may_be_in => place.refused_yet_there(call, has),
            Some(has) if is_asked(has) && told.is_none_or(|told| told.id == has.id) => {}
            None if told.is_none() || !was_read => {}
            _ => place.not_as_confirmed(call, has),
        }
        sold += told.or(has).map_or(0, |_| u64::from(pallets));
        may_hold.extend(may_be_in.then_some((call, pallets.into())));
        refused.extend((call.result() == Ending::Taken).then_some((call, u64::from(pallets))));
    }

    let Some((run, capacity)) = capacity else { return };
    if sold > capacity {
        let words = format!("offered {capacity} pallets on {}, and {sold} were sold", run.op.ask.place);
        place.violations.add(Kind::Oversold, run.op.id, words);
    }
    for (call, pallets) in refused {
        let gone: u64 = may_hold.iter().filter(|(rival, _)| !call.precedes(rival)).map(|rival| rival.1).sum();
        if gone + pallets <= capacity {
            let words =
                format!("was refused {pallets} pallets, though {} were free all along", capacity - gone);
            place.violations.add(Kind::FreeChoicePassed, call.op.id, words);
        }
    }
}
