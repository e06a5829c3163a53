//! A facility's day: who holds each door, and what is free.

use std::collections::{BTreeMap, BTreeSet};

use async_recursion::async_recursion as boxed;
use client::Snapshot;
use futures::future::try_join;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use proofs::BrokerId;
use proofs::claims::{Tag, View};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::fetch::stories::Sighted;
use crate::fetch::survey::Doors;
use crate::model::day::parse_day;
use crate::model::keys;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::remark::Remark;
use crate::model::site::Published;
use crate::model::time::{DAY_MINUTES, Span};
use crate::replay::judge::Judged;
use crate::replay::story::Story;
use crate::replay::stretch::{Stretch, page_of, sprawlers};
use crate::replay::survey::Survey;
use crate::rules::doors::Wanted;
use crate::{Error, Facility, Freight, Holding, State};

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
    /// All that holds a door for some of the day, in order of start.
    pub holdings: Vec<Holding>,
    /// Claims that have no door, since an earlier claim has some of their time. Only a modified client makes one.
    #[serde(default)]
    pub queued: Vec<Holding>,
    /// Time that was given up only once it had begun. The owner sees all of that, and any other broker its own.
    #[serde(default)]
    pub late_cancellations: Vec<Holding>,
    /// The brokers that have written more rows about this day than readers count, or claims too wide to be shown at every door.
    #[serde(default)]
    pub flooders: Vec<String>,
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
    #[serde(default)]
    pub day: String,
    /// Earliest first, and then in the order of the facility's doors.
    pub free: Vec<DoorSlot>,
    /// Why this broker can book nothing on that day, whatever is vacant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refusal: Option<String>,
}

impl Survey {
    /// Its pages without the claims of expelled brokers that any booking can sweep, and those of an appointment that is `moving`.
    fn views_without(&self, moving: Option<(BrokerId, Tag)>) -> Vec<View> {
        let without = |view: &View| {
            let is_sweepable = view.sweepable(self.header.protocol);
            view.clone().without(|it| {
                is_sweepable(it) && self.expelled.contains(&it.holder) || Some((it.holder, it.tag)) == moving
            })
        };
        self.views.iter().map(without).collect()
    }
}

impl Freight {
    /// The pages that have `day` by any clocks, and so many minutes before and after it. Also the facility's plan.
    async fn survey_day(
        &self,
        snapshot: &Snapshot,
        id: &Name,
        day: Date,
        [before, after]: [u32; 2],
        doors: Doors,
    ) -> Result<(Survey, Published), Error> {
        let utc = Span::of_day(day, &TimeZone::UTC);
        let span = Span { start: utc.start.minus(before + 14 * 60), end: utc.end.plus(after + 12 * 60) };
        let survey = self.survey(snapshot, id, span, doors).await?;
        let published = self.published(&survey.site).await?;
        published.schedule.check_rules(Span::of_day(day, &published.schedule.zone))?;
        Ok((survey, published))
    }

    /// Who holds the doors of `facility` on `day`, with the loads that this broker may open.
    #[boxed]
    pub async fn day(&self, facility: &str, day: &str) -> Result<FacilityDay, Error> {
        let (day, facility) = (parse_day(day)?, &Name::new("facility", facility)?);
        let snapshot = &self.snapshot().await?;
        // An appointment that crosses midnight is shown whole.
        let (survey, published) =
            self.survey_day(snapshot, facility, day, [DAY_MINUTES; 2], Doors::All).await?;
        let (schedule, owner, height) =
            (&published.schedule, survey.site.resource().owner, survey.header.height);
        let whole = Span::of_day(day, &schedule.zone);

        let sighted = Box::pin(self.beyond_the_day(snapshot, &survey, whole)).await?;
        let (stories, none) =
            (Box::pin(self.stories_at(snapshot, facility, sighted.clone())).await?, Judged::default());
        // A gift whose id has no story belongs to no appointment.
        let told = sighted.keys().map(|(holder, id)| ((*holder, id.tag()), &none));
        let told = told.chain(stories.iter().map(Story::as_told));
        let mut stretches = survey.stretches_in(&survey.views_without(None), |_| true, told);
        let is_shown = |it: &Stretch| {
            [owner, it.holder].contains(&self.broker_id()) && !survey.expelled.contains(&it.holder)
        };
        stretches.extend(survey.late_cancellations().into_iter().filter(is_shown));
        stretches
            .retain(|it| it.span.overlaps(whole) && (it.id.is_some() || schedule.doors.contains(&it.door)));
        let place =
            |it: &Stretch| self.may_open(owner, it.holder, it.id).filter(|_| it.state != State::Queued);
        let (places, [mut holdings, mut queued, mut late_cancellations]) =
            (Vec::from_iter(stretches.iter().map(place)), [const { Vec::new() }; 3]);
        let shown = BTreeSet::from_iter(places.iter().flatten());
        let edited = stories.iter().filter(|it| shown.contains(&it.whose())).map(Story::newest);
        let edited = self.open_all(edited.filter(|it| it.remarks.load.is_some()).collect(), height);
        let (loads, edited) = try_join(self.loads(&places, height), Box::pin(edited)).await?;
        let edited = BTreeMap::from_iter(edited.into_iter().map(|(it, load)| ((it.holder, it.id), load)));
        let mut breaches = self.lineage().breaches(&survey, &published, whole, &stretches).into_iter();
        for ((load, place), stretch) in loads.into_iter().zip(&places).zip(&stretches) {
            let load = place.and_then(|whose| edited.get(&whose).cloned()).unwrap_or(load);
            let breaks = breaches.next().flatten();
            let (load, details) = Load::split(load);
            let list = match stretch.state {
                State::Queued => &mut queued,
                State::Cancelled => &mut late_cancellations,
                _ => &mut holdings,
            };
            let mut holding = stretch.show(
                self.name_of(stretch.holder).await?,
                self.broker_id(),
                &published.terms(),
                self.now(),
            );
            if survey.expelled.contains(&owner) && stretch.state.holds_door() && stretch.span.end > self.now()
            {
                holding.stranded = Some(survey.site.why_abandoned());
            }
            list.push(Holding { load, details, breaks, ..holding });
        }
        let sheets = whole.pages().into_iter().filter_map(|page| survey.page(page));
        let mut flooders = Vec::new();
        for flooder in
            BTreeSet::from_iter(sheets.flat_map(|(sheet, view)| &sheet.flooders() | &sprawlers(view)))
        {
            flooders.push(self.name_of(flooder).await?);
        }

        let (mut slots, mut closed) = (Vec::new(), Vec::new());
        let slot = |start| schedule.span(start, schedule.plan.slot_minutes, whole.start.minus(1)).ok();
        for span in whole.cells(schedule.cell_minutes()).filter_map(slot) {
            let start = span.start.in_zone(&schedule.zone);
            let doors = schedule.doors.iter().filter(|door| schedule.check_no_closure(door, span).is_err());
            closed.extend(doors.map(|door| DoorSlot { door: door.to_string(), start: start.clone() }));
            slots.push(start);
        }
        let (height, facility, day) = (height.0, self.show_facility(&survey.site).await?, day.to_string());
        Ok(FacilityDay {
            height,
            facility,
            day,
            slots,
            closed,
            holdings,
            queued,
            late_cancellations,
            flooders,
        })
    }

    /// The appointments on `day` that `survey` cannot judge or show by itself: those that have a gift, and those
    /// whose loads and marks this broker is shown, and that have been edited, or have been moved to another page.
    async fn beyond_the_day(
        &self,
        snapshot: &Snapshot,
        survey: &Survey,
        day: Span,
    ) -> Result<Sighted, Error> {
        let (owner, claims) = (survey.site.resource().owner, survey.views.iter().flat_map(View::claims));
        let near = claims.clone().filter(|it| Span::of_claim(it.area.span).overlaps(day));
        let present =
            BTreeSet::from_iter(near.clone().filter(|it| it.is_live()).map(|it| (it.holder, it.tag)));
        let open = near.filter_map(|it| self.may_open(owner, it.holder, Id::of_claim(it.tag, it.target)));
        let (open, mut moves) = (BTreeSet::from_iter(open), Vec::new());
        for (holder, id) in &open {
            moves.push(keys::pages(&self.name_of(*holder).await?, *id));
        }
        let was_moved = BTreeMap::from_iter(
            open.into_iter().zip(snapshot.rows(&moves).await?.iter().map(Option::is_some)),
        );
        let mut sighted = Sighted::new();
        for claim in claims {
            let whose = (claim.holder, Id::of_tag(claim.tag));
            let has_edit =
                || claim.amendments.iter().any(|it| matches!(Remark::in_entry(it), Some(Remark::Load(_))));
            let is_open_and_changed = |was_moved: &bool| *was_moved || claim.origin.is_some() || has_edit();
            let is_given = claim.origin.is_some() && present.contains(&(claim.holder, claim.tag));
            if is_given || was_moved.get(&whose).is_some_and(is_open_and_changed) {
                sighted.entry(whose).or_default().insert(page_of(claim));
            }
        }
        Ok(sighted)
    }

    /// Where an appointment of `minutes`, or else of one slot, could start at `facility` on `day`.
    #[boxed]
    pub async fn free(&self, facility: &str, day: &str, minutes: Option<u32>) -> Result<FreeDoors, Error> {
        self.free_for(facility, day, minutes, None).await
    }

    /// The same, for this broker's appointment `moving`, whose own door and time count as free.
    #[boxed]
    pub async fn free_for(
        &self,
        facility: &str,
        day: &str,
        minutes: Option<u32>,
        moving: Option<&str>,
    ) -> Result<FreeDoors, Error> {
        self.free_of_type(facility, day, minutes, moving, None).await
    }

    /// The same, at the doors and for the length of a `load_type`. An appointment that is `moving` keeps its own type.
    #[boxed]
    pub async fn free_of_type(
        &self,
        facility: &str,
        day: &str,
        minutes: Option<u32>,
        moving: Option<&str>,
        load_type: Option<&str>,
    ) -> Result<FreeDoors, Error> {
        let (day, id) = (parse_day(day)?, moving.and_then(Id::parse));
        let mut wanted =
            Wanted::at_any_time(minutes, load_type.map(|name| Name::new("load type", name)).transpose()?);
        let (reach, moving) =
            (minutes.unwrap_or(DAY_MINUTES).min(DAY_MINUTES), id.map(|id| (self.broker_id(), id.tag())));
        let (facility, snapshot) = (&Name::new("facility", facility)?, &self.snapshot().await?);
        let (survey, published) = self.survey_day(snapshot, facility, day, [1, reach], Doors::Named).await?;
        let (schedule, plan) = (&published.schedule, &published.schedule.plan);
        if let Some(id) = id.filter(|_| !plan.door_types.is_empty() || !plan.load_types.is_empty()) {
            let (old, load) =
                Box::pin(async { self.open_one(self.find(snapshot, id).await?, snapshot).await }).await?;
            wanted = wanted.moving((&old.door, plan.slot_minutes), load.as_ref(), Some(&published));
        }
        let (whole, (minutes, doors)) = (Span::of_day(day, &schedule.zone), wanted.fitted(schedule)?);
        let minutes = minutes.unwrap_or(plan.slot_minutes);
        schedule.check_length(minutes)?;
        if survey.expelled.contains(&survey.site.resource().owner) {
            let (id, owner) = (&schedule.id, self.name_of(survey.site.resource().owner).await?);
            return Err(Error::Conflict(format!(
                "{id} takes no bookings, since its owner {owner} has been expelled"
            )));
        }
        let nothing = FreeDoors {
            height: survey.header.height.0,
            day: day.to_string(),
            free: Vec::new(),
            refusal: None,
        };
        if Box::pin(self.is_barred_by(survey.site.resource().owner)).await? {
            return Ok(FreeDoors { refusal: Some(proofs::claims::Refusal::Barred.to_string()), ..nothing });
        }
        if survey.full_days(self.broker_id(), id, []).contains(&day) {
            return Ok(FreeDoors {
                refusal: Some("your broker has reached the limit for that day".into()),
                ..nothing
            });
        }
        let views = survey.views_without(moving);
        let lanes = Vec::from_iter(
            doors.into_iter().filter_map(|door| Some((&schedule.doors[door], survey.site.door_lanes[door]?))),
        );

        let (mut free, now) = (Vec::new(), self.now());
        let starts =
            whole.cells(schedule.cell_minutes()).filter(|at| schedule.check_notice(*at, now).is_ok());
        for span in starts.filter_map(|at| schedule.span(at, minutes, now).ok()) {
            let (Some(claimed), start) = (span.in_claim(), span.start.in_zone(&schedule.zone)) else {
                continue;
            };
            for (door, lane) in &lanes {
                if views.iter().all(|view| view.is_free(claimed, *lane))
                    && schedule.check_no_closure(door, span).is_ok()
                {
                    free.push(DoorSlot { door: door.to_string(), start: start.clone() });
                }
            }
        }
        Ok(FreeDoors { free, ..nothing })
    }
}
