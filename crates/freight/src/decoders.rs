//! Freight's decoders, as the fuzzer calls them. Each takes anything, and says whether it accepted it.

use proofs::row::Row;
use serde_json::from_slice;

use crate::model::ask::Parsing;
use crate::model::booked::{Booked, MovedTo};
use crate::model::day::parse_day;
use crate::model::load::Load;
use crate::model::name::{Id, Name};
use crate::model::pair::PairKeys;
use crate::model::plan::Schedule;
use crate::model::site::Published;
use crate::model::time::{Minute, Span};
use crate::model::{old_keys, sealing};
use crate::ops::batch::WEEKS_MAX;
use crate::replay::frozen::{self, Recorded};
use crate::replay::run::CheckedTrailerRun;
use crate::rules::order::Order;
use crate::sheet::reader::{Cells, read_sheet};
use crate::sheet::row::weeks_later;
use crate::sheet::workbook::Opened;
use crate::{
    AppointmentRequest, BatchRequest, Capacity, EvictionRequest, LoadChanges, MoveRequest, Replaces, Ruling,
    SealingKey, SpaceRequest, TripRequest, WholePlan,
};

fn facility() -> Name {
    Name::new("facility", "ord").expect("it is a name")
}

fn schedule_of(plan: &[u8]) -> Option<Schedule> {
    Schedule::new(facility(), from_slice::<crate::Plan>(plan).ok()?.tidied(&[]).ok()?).ok()
}

/// Does with a plan what a booking does.
fn try_to_book(schedule: &Schedule, start: &str, minutes: u32) -> bool {
    let (Ok(start), door) = (Minute::parse(start), &schedule.doors[0]) else { return false };
    _ = (schedule.cell_minutes_at(start), schedule.may_narrow(schedule));
    _ = Span::of_day(start.wall_clock(&schedule.zone).date(), &schedule.zone).minutes();
    let span = schedule.span(start, minutes, Minute::of_block(proofs::Time(0)));
    span.is_ok_and(|span| {
        _ = (schedule.check_notice(start, start), schedule.can_replace(door, door));
        assert!(span.in_claim().is_some());
        schedule.strands(door, span).is_none() && schedule.drops_closure(schedule, start).is_none()
    })
}

/// A row that any broker may have written, as every kind of row. An appointment is tried at `start`.
pub fn row(row: &Row, start: &str) -> bool {
    let Some(value) = &row.value else { return false };
    let (key, text) = (SealingKey::from_seed([1; 32]), String::from_utf8_lossy(value.as_bytes()));
    _ = crate::confers_ownership(&row.key);
    _ = crate::appointments_in(std::slice::from_ref(row), proofs::Time(0), None);
    _ = crate::model::notice::Notice::parse(value.as_bytes());
    _ = crate::model::remark::Remark::parse(value.as_bytes());
    let seal = |to| {
        (sealing::seal(&row.key, b"grant", &[to]), PairKeys::default().seal(&row.key, b"load", &key, to))
    };
    let plan = Published::parse(&facility(), row.clone());
    let at = Minute::stored(start).unwrap_or(Minute::HORIZON);
    _ = plan.as_ref().map(|plan| plan.earlier_clocks.shift(&plan.schedule, at, proofs::Time(0)));
    plan.is_some_and(|plan| try_to_book(&plan.schedule, start, plan.schedule.plan.slot_minutes))
        | Recorded::parse(row).map(|old| old.cells()).is_some()
        | CheckedTrailerRun::parse(row).is_some()
        | frozen::parse_cell(&facility(), row).is_some()
        | Booked::parse(row).is_some()
        | MovedTo::parse(row).is_some()
        | crate::model::stop::StopRow::parse(row).is_some()
        | Id::held_in(value).is_some()
        | crate::parse_recipient(&text).map(seal).is_some()
        | key.open(&row.key, value).is_some()
        | PairKeys::default().open(&row.key, value, std::slice::from_ref(&key)).is_some()
        | Load::open(value.as_bytes(), &row.key, &PairKeys::default(), std::slice::from_ref(&key)).is_some()
}

/// The body of any request, or a day or a version from its URL. An appointment is tried at a facility with `plan`.
pub fn request(bytes: &[u8], plan: &[u8]) -> bool {
    let schedule = schedule_of(plan);
    let book = |start: &str, minutes| schedule.as_ref().is_some_and(|it| try_to_book(it, start, minutes));
    let (place, own) = (old_keys::plan_key(&facility()), SealingKey::from_seed([1; 32]));
    let seal = |load: &str, details| {
        Load::new(load, details)
            .map(|load| load.seal(&place, &PairKeys::default(), &own, own.public()))
            .is_ok()
    };
    let (appointment, space) = (from_slice::<AppointmentRequest>(bytes), from_slice::<SpaceRequest>(bytes));
    let text = String::from_utf8_lossy(bytes);
    _ = (
        from_slice::<crate::TripRequest>(bytes),
        from_slice::<crate::BatchRequest>(bytes),
        read_sheet(Cells::Text(&text), crate::typed::Reading::Present, Default::default()),
    );
    _ = from_slice(bytes).map(|stop| crate::rules::stop_order::StopOrder::parse(("L", "1"), &stop).is_ok());
    _ = Opened::new(bytes, None).map(|it| {
        (it.to_csv(), read_sheet(Cells::Typed(&it.grid), crate::typed::Reading::Present, Default::default()))
    });
    _ = (crate::sheet::format::Format::parse(&text).show(-1234.5), crate::DateOrder::Mdy.rewrite(&text));
    _ = (from_slice::<crate::LoadChanges>(bytes), from_slice::<crate::EvictionRequest>(bytes));
    _ = from_slice(bytes).map(|ruling: crate::Ruling| Load::of_reason(ruling.reason.as_deref()));
    appointment.as_ref().is_ok_and(|it| book(&it.start, it.minutes) & seal(&it.load, it.details.as_ref()))
        | space.as_ref().is_ok_and(|it| seal(&it.load, it.details.as_ref()))
        | from_slice(bytes).is_ok_and(|to: MoveRequest| book(&to.start, to.minutes.unwrap_or(60)))
        | from_slice::<crate::PlanChanges>(bytes)
            .is_ok_and(|it| it.tidied("ord", schedule.as_ref().map(|old| &old.plan)).is_ok())
        | from_slice::<Capacity>(bytes).is_ok()
        | parse_day(&text).map(|day| schedule.as_ref().map(|it| Span::of_day(day, &it.zone))).is_ok()
        | crate::Hours::default().add(&text).is_ok()
        | client::RequestKey::parse(&text).is_ok_and(|key| key.as_str() != text.trim())
        | text.parse::<Replaces>().is_ok()
}

/// The body of an owner's or a dispatcher's request, or a spreadsheet. Its times are read by the clocks of `plan`.
pub fn dock_request(bytes: &[u8], plan: &[u8]) -> bool {
    let Some(schedule) = schedule_of(plan) else { return false };
    let batch = from_slice::<BatchRequest>(bytes).unwrap_or_default();
    let rows = read_sheet(
        Cells::Text(&String::from_utf8_lossy(bytes)),
        crate::typed::Reading::Present,
        Default::default(),
    )
    .into_iter()
    .flat_map(|sheet| sheet.rows)
    .flat_map(|row| row.typed);
    let rows = rows
        .flat_map(|row| {
            row.order(batch.weeks.unwrap_or(0).min(WEEKS_MAX), &schedule.zone)
                .map(|it| (it.ask(None).is_ok(), row.digest()))
        })
        .count();
    let stops = from_slice::<TripRequest>(bytes).into_iter().flat_map(|trip| trip.appointments);
    let is_order = |mut request: AppointmentRequest| {
        for time in [&mut request.start].into_iter().chain(&mut request.latest_start) {
            let weeks = batch.weeks.unwrap_or(0).min(WEEKS_MAX);
            *time = weeks_later(time, weeks, &schedule.zone).unwrap_or_else(|_| time.clone());
        }
        let parse = |may_be_repeat| Order::parse(&request, &mut Parsing { may_be_repeat, refusal: None });
        [false, true].map(|may_be_repeat| parse(may_be_repeat).map(|order| order.ask(None).is_ok()))[0]
            .is_ok()
    };
    let requests = batch.appointments.iter().cloned().chain(stops).chain(from_slice(bytes));
    requests.fold(rows > 0, |found, request| found | is_order(request))
        | from_slice::<LoadChanges>(bytes).is_ok()
        | from_slice::<EvictionRequest>(bytes).is_ok()
        | from_slice(bytes).is_ok_and(|ruling: Ruling| Load::of_reason(ruling.reason.as_deref()).is_ok())
        | from_slice(bytes).is_ok_and(|it: WholePlan| it.over(Some(&schedule.plan)).tidied(&[]).is_ok())
}
