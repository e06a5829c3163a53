//! What happens off the clock: making facilities and runs before the load, and reading every booking back after it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::slice;

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::call::Caller;
use super::gateway::Brokers;
use super::reader::{Reader, WINDOW_MAX};
use crate::Part;
use crate::freight::{Booking, Op, ReadBack, ReadBackLine, What};
use crate::history::Ending;
use crate::lines::{self, Lines};

const SETUPS_AT_ONCE: usize = 256;
/// A broker has hundreds of days with a few appointments, and a few days with hundreds. So each of its gateways is given lists
/// of this many facilities at once, and every list counts as a quarter of that at least.
const FACILITIES_AT_ONCE_A_GATEWAY: usize = 256;
const DAYS_AT_ONCE_A_GATEWAY: usize = 4;

/// What one part of a trace touches.
#[derive(Default)]
pub struct Footprint {
    setups: Vec<Op>,
    /// The facilities at which each broker may hold something on each day.
    days: BTreeMap<(u32, u32), BTreeSet<String>>,
    /// Each broker, day and trailer for which space is asked.
    runs: BTreeSet<(u32, u32, String)>,
    facilities: BTreeSet<String>,
}

impl Footprint {
    pub fn of(trace: &Lines, part: Part, brokers: &Brokers) -> Result<Self> {
        let shares = lines::scan(slice::from_ref(trace), |footprint: &mut Self, _, line| {
            let op: Op = lines::parse(line)?;
            if part.holds(op.broker) {
                footprint.note(brokers.acting_for(op.broker).number, op);
            }
            Ok(())
        })?;
        let mut footprint = Self::default();
        for Self { setups, days, runs, facilities } in shares {
            footprint.setups.extend(setups);
            days.into_iter().for_each(|(day, places)| footprint.days.entry(day).or_default().extend(places));
            footprint.runs.extend(runs);
            footprint.facilities.extend(facilities);
        }
        Ok(footprint)
    }

    fn note(&mut self, holder: u32, op: Op) {
        match op.ask.what {
            What::Facility { .. } | What::Run { .. } => self.setups.push(op),
            What::Appoint { wish, .. } | What::Move { wish, .. } => {
                self.days.entry((holder, wish.day)).or_default().insert(op.ask.place.clone());
                self.facilities.insert(op.ask.place);
            }
            What::Space { day, .. } => _ = self.runs.insert((holder, day, op.ask.place)),
            What::Cancel { .. } | What::Search { .. } => _ = self.facilities.insert(op.ask.place),
        }
    }

    /// Makes the facilities and runs that this part's brokers own.
    pub async fn set_up(&self, caller: &Caller, brokers: &Brokers, history: &mut impl Write) -> Result<()> {
        let calls =
            self.setups.iter().map(|op| caller.run(op, brokers.acting_for(op.broker), Instant::now(), ""));
        let mut records = stream::iter(calls).buffer_unordered(SETUPS_AT_ONCE);
        while let Some(record) = records.next().await {
            if record.call.result != Ending::Done {
                let why = record.call.why.unwrap_or_else(|| "its day is out of range".to_owned());
                bail!("no load was sent, since {} could not be set up: {why}", record.place);
            }
            lines::write(history, &record)?;
        }
        Ok(())
    }

    /// Returns once the other parts have made every facility and run that this one uses.
    pub async fn await_others(&self, caller: &Caller, brokers: &Brokers) -> Result<()> {
        let mut paths =
            BTreeSet::from_iter(self.facilities.iter().map(|place| format!("/v1/facilities/{place}")));
        for (_, day, place) in &self.runs {
            paths.insert(format!("/v1/trailers/{place}/{}", caller.date(*day)?));
        }
        let reader = Reader::new(caller.patience, 1);
        let reads =
            paths.into_iter().zip(0..).map(|(path, turn)| reader.read(brokers.acting_for(turn), path, 1));
        stream::iter(reads).buffer_unordered(WINDOW_MAX).try_for_each(async |IgnoredAny| Ok(())).await
    }

    /// Writes what each broker holds wherever it asked for anything. Other traces' facilities are left out. A list that
    /// cannot be read is an error only once all the others have been read.
    pub async fn read_back(
        &self,
        caller: &Caller,
        brokers: &Brokers,
        history: &mut impl Write,
    ) -> Result<()> {
        #[derive(Deserialize)]
        struct Listing {
            #[serde(alias = "appointments")]
            bookings: Vec<Booking>,
        }
        let holders = BTreeSet::from_iter(self.days.keys().map(|(holder, _)| *holder));
        let (reader, mut unread) = (Reader::new(caller.patience, holders.len()), Vec::new());
        let list = async |holder, path, facilities| {
            reader.read::<Listing>(brokers.acting_for(holder), path, facilities).await
        };
        let mut write = |place: &str, holder, day, bookings| {
            let read_back =
                ReadBack { place: place.to_owned(), holder, day: caller.first_day + day, bookings };
            lines::write(history, &ReadBackLine { read_back })
        };

        // Day by day, so that the reads under way are spread over the brokers.
        let mut days = Vec::from_iter(&self.days);
        days.sort_by_key(|((_, day), _)| day);
        let rooms = BTreeMap::from_iter(holders.into_iter().map(|holder| {
            let size = brokers.acting_for(holder).live_gateways().max(1) * FACILITIES_AT_ONCE_A_GATEWAY;
            (holder, (Semaphore::new(size), size))
        }));
        let least = FACILITIES_AT_ONCE_A_GATEWAY / DAYS_AT_ONCE_A_GATEWAY;
        let at_once: usize = rooms.values().map(|(_, size)| size / least).sum();
        let days = days.into_iter().map(async |(&(holder, day), places)| {
            let (room, size) = &rooms[&holder];
            let _room = room.acquire_many(places.len().clamp(least, *size) as u32).await?;
            let path = format!("/v1/appointments?day={}", caller.date(day)?);
            let listing = list(holder, path, places.len() as u32).await?;
            anyhow::Ok((holder, day, places, listing))
        });
        let mut days = stream::iter(days).buffer_unordered(at_once.clamp(1, WINDOW_MAX));
        while let Some(read) = days.next().await {
            let Ok((holder, day, places, listing)) = read.map_err(|why| unread.push(why)) else { continue };
            let mut held = BTreeMap::from_iter(places.iter().map(|place| (place, Vec::new())));
            for booking in listing.bookings {
                if let Some(place) = booking.facility.as_ref().and_then(|place| self.facilities.get(place)) {
                    held.entry(place).or_default().push(booking);
                }
            }
            held.into_iter().try_for_each(|(place, bookings)| write(place, holder, day, bookings))?;
        }

        let runs = self.runs.iter().map(async |(holder, day, place)| {
            let listing = list(*holder, format!("/v1/trailers/{place}/{}", caller.date(*day)?), 1).await?;
            anyhow::Ok((*holder, *day, place, listing))
        });
        let mut runs = stream::iter(runs).buffer_unordered(WINDOW_MAX);
        while let Some(read) = runs.next().await {
            let Ok((holder, day, place, Listing { mut bookings })) = read.map_err(|why| unread.push(why))
            else {
                continue;
            };
            let name = Some(format!("b{holder}"));
            bookings.retain(|booking| booking.holder == name);
            write(place, holder, day, bookings)?;
        }
        let count = unread.len();
        unread
            .into_iter()
            .next()
            .map_or(Ok(()), |first| Err(first.context(format!("{count} lists are unread"))))
    }
}
