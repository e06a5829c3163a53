//! The broker's appointments as an iCalendar feed (RFC 5545), for calendar programs to subscribe to.

use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use freight::{Appointment, Error};
use ics::components::Property;
use ics::properties::{Description, DtEnd, DtStart, Location, Sequence, Summary};
use ics::{Event, ICalendar};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ToSpan};
use serde::Deserialize;
use utoipa::IntoParams;

use super::Shared;
use super::guard::Refusal;
use super::reads::Since;

/// The one path that takes a token in its query, since a calendar program cannot send a header.
pub const PATH: &str = "/v1/calendar.ics";
const DAYS_BACK: i64 = 7;
const DAYS_AHEAD: i64 = 60;

/// What a calendar program is given to subscribe to.
#[derive(Deserialize, IntoParams)]
pub struct Subscriber {
    /// In place of the `Authorization` header. A URL ends up in logs, so only a token of scope `read` is taken here.
    pub token: Option<String>,
    /// Only this facility's appointments.
    facility: Option<String>,
}

/// This broker's appointments, from a week ago to 60 days ahead. One that is cancelled leaves the feed, and one that
/// is evicted stays, with a warning.
#[utoipa::path(get, path = "/v1/calendar.ics", params(Subscriber, Since), responses((status = 200, description = "The feed", content_type = "text/calendar", body = String)))]
pub async fn calendar(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(wanted): Query<Subscriber>,
) -> Result<impl IntoResponse, Refusal> {
    let (freight, now) = (gateway.freight_since(since).await?, Timestamp::now());
    let today = TimeZone::UTC.to_datetime(now).date();
    // Days are by each facility's clocks, whose date may be one before or after that of UTC.
    let days = Vec::from_iter((-DAYS_BACK - 1..=DAYS_AHEAD + 1).map(|days| today + days.days()));
    let mut feed = ICalendar::new("2.0", "-//Harborline//Appointments//EN");
    feed.push(Property::new("X-WR-CALNAME", text(&format!("{} appointments", freight.broker_name()))));
    feed.push(Property::new("X-PUBLISHED-TTL", "PT15M"));
    let listed = match freight.appointments_at(wanted.facility.as_deref(), &days).await {
        Err(Error::Invalid(why)) => return Err(Error::NotFound(why).into()),
        listed => listed?,
    };
    listed
        .appointments
        .iter()
        .filter_map(|appointment| event(appointment, now))
        .for_each(|event| feed.add_event(event));
    Ok(([(CONTENT_TYPE, "text/calendar; charset=utf-8"), (CACHE_CONTROL, "no-store")], feed.to_string()))
}

/// Every change keeps the event's id and raises its sequence, so a calendar updates the event instead of adding one.
fn event(appointment: &Appointment, now: Timestamp) -> Option<Event<'static>> {
    let Appointment { id, facility, door, load, details, stranded, sequence, .. } = appointment;
    let utc = |time: Timestamp| time.strftime("%Y%m%dT%H%M%SZ").to_string();
    let start: Timestamp = appointment.start.parse().ok()?;
    let mut event = Event::new(format!("{id}@harborline"), utc(now));
    event.push(Sequence::new(sequence.to_string()));
    event.push(DtStart::new(utc(start)));
    event.push(DtEnd::new(utc(start + SignedDuration::from_mins(appointment.minutes.into()))));
    let warning = match appointment.state {
        freight::State::Evicted => "EVICTED, BOOK AGAIN: ",
        state if !state.holds_door() => "HAS NO DOOR: ",
        _ if stranded.is_some() => "MUST BE MOVED: ",
        _ => "",
    };
    event.push(Summary::new(text(&format!("{warning}{} at {facility}", load.as_deref().unwrap_or(id)))));
    event.push(Location::new(text(&format!("{facility}, door {door}"))));
    let detail = |(name, value): (&String, &serde_json::Value)| {
        format!("{name}: {}", value.as_str().map_or_else(|| value.to_string(), str::to_owned))
    };
    let lines = stranded.iter().cloned().chain(details.iter().flatten().map(detail));
    event
        .push(Description::new(text(&Vec::from_iter(lines.chain([format!("Appointment {id}")])).join("\n"))));
    Some(event)
}

fn text(words: &str) -> String {
    ics::escape_text(words.replace(|each: char| each.is_control() && each != '\n', " ")).into_owned()
}
