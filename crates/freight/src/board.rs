//! A facility's day: who holds each door, and what is free.

use std::collections::HashMap;

use client::{Place, Watched};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::holding::stretches;
use crate::load::Load;
use crate::name::{Id, Name};
use crate::plan::Schedule;
use crate::time::{DAY_MINUTES, Span, parse_day};
use crate::{Error, Facility, Freight, Holding, keys};

/// A facility's doors against time, on one day by its own clocks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FacilityDay {
    /// The certified height at which `holdings` is proved complete.
    pub height: u64,
    pub facility: Facility,
    pub day: String,
    /// The start of each slot within opening hours, past ones included. Clock changes make a day longer or shorter.
    pub slots: Vec<String>,
    /// Each slot of each door that a closure touches.
    pub closed: Vec<DoorSlot>,
    /// All that overlaps the day, in order of start.
    pub holdings: Vec<Holding>,
}

/// A door, and a time at which an appointment may start.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DoorSlot {
    pub door: String,
    pub start: String,
}

/// Every way to book some length of time on one day.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FreeDoors {
    pub height: u64,
    /// Earliest first, and then in the order of the facility's doors.
    pub free: Vec<DoorSlot>,
}

impl Freight {
    /// Who holds the doors of `facility` on `day`, with the loads that this broker may open.
    pub async fn day(&self, facility: &str, day: &str) -> Result<FacilityDay, Error> {
        let date = parse_day(day)?;
        // An appointment that crosses midnight is shown whole.
        let around = |schedule: &Schedule| {
            let whole = Span::of_day(date, &schedule.zone);
            Span { start: whole.start.minus(DAY_MINUTES), end: whole.end.plus(DAY_MINUTES) }
        };
        let (published, cells, height) = self.survey(facility, |schedule| Ok(around(schedule))).await?;
        let (schedule, is_owner) = (&published.schedule, self.wrote(&published.row));
        let (whole, around) = (Span::of_day(date, &schedule.zone), around(schedule));
        schedule.check_rules(whole)?;
        let planned = published.row.position.height;
        let stretches = Box::pin(self.stretches_as_booked(schedule, planned, &cells, height)).await?;

        let (mut holdings, mut places) = (Vec::new(), Vec::new());
        for stretch in stretches.iter().filter(|stretch| stretch.span.overlaps(whole)) {
            if stretch.id.is_some() || schedule.doors.contains(&stretch.door) {
                let holding = self.holding(schedule, stretch).await?;
                let id = stretch.id.filter(|_| is_owner || holding.holder == self.broker_name());
                places.push(id.map(|id| keys::load(&holding.holder, id)));
                holdings.push(holding);
            }
        }
        for (holding, load) in holdings.iter_mut().zip(self.loads(&places, height).await?) {
            (holding.load, holding.details) = Load::split(load);
        }

        let (mut slots, mut closed) = (Vec::new(), Vec::new());
        let slot = |start| schedule.span(start, schedule.plan.slot_minutes, around.start).ok();
        for span in whole.cells(schedule.cell_minutes()).filter_map(slot) {
            let start = span.start.in_zone(&schedule.zone);
            let doors = schedule.doors.iter().filter(|door| schedule.check_no_closure(door, span).is_err());
            closed.extend(doors.map(|door| DoorSlot { door: door.to_string(), start: start.clone() }));
            slots.push(start);
        }
        let facility = Facility::new(
            schedule,
            self.writer_of(&published.row).await?,
            self.version_of(published.row.position.height, &schedule.plan),
        );
        Ok(FacilityDay { height: height.0, facility, day: date.to_string(), slots, closed, holdings })
    }

    /// Follows every change to the plan or the doors of `facility` after `from`.
    pub fn watch_facility(&self, facility: &str, from: impl Into<Place>) -> Result<client::Watch, Error> {
        Ok(self.client().watch(Watched::Folder(keys::facility(&Name::new("facility", facility)?)), from))
    }

    /// Where an appointment of `minutes`, or else of one slot, could start at `facility` on `day`.
    pub async fn free(&self, facility: &str, day: &str, minutes: Option<u32>) -> Result<FreeDoors, Error> {
        self.free_for(facility, day, minutes, None).await
    }

    /// The same, for this broker's appointment `moving`, whose own door and time count as free.
    pub async fn free_for(
        &self,
        facility: &str,
        day: &str,
        minutes: Option<u32>,
        moving: Option<&str>,
    ) -> Result<FreeDoors, Error> {
        let (date, moving) = (parse_day(day)?, moving.and_then(Id::parse));
        let length = |schedule: &Schedule| minutes.unwrap_or(schedule.plan.slot_minutes);
        let reach = |schedule: &Schedule| {
            let whole = Span::of_day(date, &schedule.zone);
            // As for a booking, only the cells to come count. The plan tells their length, so no record is read.
            let start = self.now().plus(1).clamp(whole.start, whole.end);
            schedule
                .check_length(length(schedule))
                .map(|()| Span { start, end: whole.end.plus(length(schedule)) })
        };
        let (published, cells, height) = self.survey(facility, reach).await?;
        let (schedule, now) = (&published.schedule, self.now());
        let (whole, minutes) = (Span::of_day(date, &schedule.zone), length(schedule));
        schedule.check_rules(whole)?;
        let mut held = HashMap::<_, Vec<_>>::new();
        for stretch in stretches(schedule, &cells) {
            if moving.is_none() || stretch.id != moving || stretch.holder != self.broker_id() {
                held.entry(stretch.door.folded().to_owned()).or_default().push(stretch.span);
            }
        }

        let mut free = Vec::new();
        for span in whole.cells(schedule.cell_minutes()).filter_map(|at| schedule.span(at, minutes, now).ok())
        {
            for door in &schedule.doors {
                let is_held = held.get(door.folded()).into_iter().flatten().any(|held| held.overlaps(span));
                if !is_held && schedule.check_no_closure(door, span).is_ok() {
                    free.push(DoorSlot { door: door.to_string(), start: span.start.in_zone(&schedule.zone) });
                }
            }
        }
        Ok(FreeDoors { height: height.0, free })
    }
}
