//! The broker's appointments as an iCalendar feed (RFC 5545), for calendar programs to subscribe to.

use std::collections::HashMap;
use std::time::Duration;

use axum::extract::{Query, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, HeaderName};
use axum::response::{IntoResponse, Response};
use freight::{Appointment, Appointments, Error, Freight, Piece, Search};
use jiff::tz::TimeZone;
use jiff::{SignedDuration, Timestamp, ToSpan};
use proofs::{Rule, Time};
use serde::Deserialize;
use utoipa::IntoParams;

use super::reads::Since;
use super::refusal::Refusal;
use super::{Gateway, Shared, long};

/// The one path that takes a token in its query, since a calendar program cannot send a header.
pub const PATH: &str = "/v1/calendar.ics";
const DAYS_BACK: i64 = 7;
const DAYS_AHEAD: i64 = 60;
/// A longer line is folded. The space that begins the next counts.
const LINE_BYTES_MAX: usize = 75;
const PREFACE: &str = "BEGIN:VCALENDAR
VERSION:2.0
PRODID:-//Harborline//Appointments//EN
X-PUBLISHED-TTL:PT15M";
const TAIL: &str = "END:VCALENDAR";
const MEDIA_TYPE: &str = "text/calendar; charset=utf-8";
const NO_STORE: [(HeaderName, &str); 1] = [(CACHE_CONTROL, "no-store")];
/// A calendar must have a component, even if it has no events.
const ZONE: &str = "BEGIN:VTIMEZONE
TZID:UTC
BEGIN:STANDARD
DTSTART:19700101T000000
TZOFFSETFROM:+0000
TZOFFSETTO:+0000
END:STANDARD
END:VTIMEZONE";

/// The token alone, so that a mistake in another parameter is not taken for a bad token.
#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct UrlToken {
    /// In place of the `Authorization` header. A URL ends up in logs, so only a token of scope `calendar` gets the
    /// appointments.
    pub token: Option<String>,
}

/// What a calendar program is given to subscribe to.
#[derive(Deserialize, IntoParams)]
pub struct Subscriber {
    /// Only this facility's appointments.
    facility: Option<String>,
    /// Every broker's appointments at `facility`, which this broker must own.
    #[serde(default)]
    #[param(required = false)]
    visitors: bool,
}

/// This broker's appointments, from a week ago to 60 days ahead. One that is cancelled leaves the feed, and one that
/// is evicted stays, with a warning.
#[utoipa::path(get, path = "/v1/calendar.ics", params(UrlToken, Subscriber, Since), responses((status = 200, description = "The feed", content_type = "text/calendar", body = String)))]
pub async fn calendar(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(wanted): Query<Subscriber>,
) -> Result<impl IntoResponse, Refusal> {
    let (freight, now) = (gateway.freight_since(since).await?, Timestamp::now());
    let today = TimeZone::UTC.to_datetime(now).date();
    // Days are by each facility's clocks, whose date may be one before or after that of UTC.
    let days = Vec::from_iter((-DAYS_BACK - 1..=DAYS_AHEAD + 1).map(|days| today + days.days()));
    let listing = match (wanted.facility.as_deref(), wanted.visitors) {
        (facility, false) => freight.listing_on(facility, &days, facility.is_none()).await,
        (Some(facility), true) => {
            let [from, to] = [days[0], days[days.len() - 1]].map(|day| Some(day.to_string()));
            async {
                freight.dock(facility)?.listing(&Search { from, to, all: true, ..Search::default() }).await
            }
            .await
        }
        (None, true) => Err(Error::NotFound("a calendar of visitors names their facility".into())),
    };
    let listing = match listing {
        Err(Error::Invalid(why)) => return Err(Error::NotFound(why).into()),
        listing => listing?,
    };
    let mut counts = HashMap::new();
    let spell = move |Piece { listed, is_first, is_last }| {
        // A modified client can give several visits one id.
        let mut count = |whose| {
            *counts.entry(proofs::Hash::of("visit", &whose).number()).and_modify(|it| *it += 1).or_insert(0)
        };
        let mut nth = |it: &Appointment| it.holder.clone().map_or(0, |holder| count((holder, it.id.clone())));
        let nths = Vec::from_iter(listed.appointments.iter().map(&mut nth));
        let (gateway, freight) = (gateway.clone(), freight.clone());
        async move {
            let head = is_first.then(|| head(&format!("{} appointments", freight.broker_name())));
            let events = events(&gateway, &freight, (listed, nths), now).await?;
            Ok(lines(head.into_iter().chain(events).chain(is_last.then(|| TAIL.into()))))
        }
    };
    Ok((NO_STORE, long::answer(listing, MEDIA_TYPE, spell).await?))
}

/// The events of `listed`. `nths` has how many earlier visits had the id of each.
async fn events(
    gateway: &Gateway,
    freight: &Freight,
    (listed, nths): (Appointments, Vec<usize>),
    now: Timestamp,
) -> Result<Vec<String>, Refusal> {
    // Version 1's records have no date, and none has changed since the log switched from that version.
    let client = gateway.client().await?;
    let tip = client.tip();
    let has_old = listed.changed.len() < listed.appointments.len() && tip.protocol.has(Rule::Claims);
    let switched = if has_old { client.block_time(tip.v2_since).await.ok() } else { None };
    // A plan can strand an appointment with no revision, and a calendar then goes by the later stamp.
    let plans =
        freight.plan_dates(listed.appointments.iter().map(|it| it.facility.clone()).collect()).await?;
    let events = listed.appointments.iter().zip(nths).filter_map(|(appointment, nth)| {
        let whose = (appointment.holder.clone(), appointment.id.clone());
        let revised = listed.changed.get(&whose).copied().or(switched).unwrap_or(tip.time);
        let (planned, is_abandoned) = plans
            .get(&appointment.facility)
            .filter(|_| appointment.state.holds_door())
            .copied()
            .unwrap_or_default();
        // An owner's leaving strands too, and is neither a revision nor a plan.
        let leaving = Duration::from_secs(is_abandoned.into());
        event(appointment, nth, planned.map_or(revised, |planned| revised.max(planned)) + leaving)
    });
    let gaps = listed.unread.iter().map(|name| {
        let title = format!("APPOINTMENTS AT {name} ARE MISSING FROM THIS CALENDAR");
        notice(&title, "That facility cannot be read now. Its appointments still stand.", now)
    });
    Ok(events.chain(gaps).collect())
}

/// What is shown in place of the appointments, if the URL has a token that can read everything else too. A calendar program
/// would answer a refusal by showing old events for ever.
pub fn for_read_token() -> Response {
    let advice = "This URL has a token of scope read, which gives away all that the firm can read. Ask whoever runs \
        Harborline to revoke that token, and to run: harborline token create NAME --scope calendar --link";
    let notice =
        notice("THIS CALENDAR SHOWS NO APPOINTMENTS: SUBSCRIBE TO A NEW URL", advice, Timestamp::now());
    (NO_STORE, [(CONTENT_TYPE, MEDIA_TYPE)], lines([head("Harborline"), notice, TAIL.into()])).into_response()
}

fn head(name: &str) -> String {
    format!("{PREFACE}\nX-WR-CALNAME:{}\n{ZONE}\n", text(name))
}

fn lines(parts: impl IntoIterator<Item = String>) -> String {
    String::from_iter(parts).lines().map(folded).collect()
}

/// An event on every day that the feed covers.
fn notice(title: &str, advice: &str, now: Timestamp) -> String {
    let today = TimeZone::UTC.to_datetime(now).date();
    let [start, end] =
        [-DAYS_BACK, DAYS_AHEAD + 1].map(|days| (today + days.days()).strftime("%Y%m%d").to_string());
    let (id, stamp) = (proofs::Hash::of("calendar notice", &title), now.strftime("%Y%m%dT%H%M%SZ"));
    let [title, advice] = [title, advice].map(text);
    format!(
        "BEGIN:VEVENT\nUID:{id}@harborline\nDTSTAMP:{stamp}\nDTSTART;VALUE=DATE:{start}\nDTEND;VALUE=DATE:{end}\n\
         TRANSP:TRANSPARENT\nSUMMARY:{title}\nDESCRIPTION:{advice}\nEND:VEVENT\n"
    )
}

/// Every change keeps the event's id and raises its sequence, so a calendar updates the event instead of adding one.
fn event(appointment: &Appointment, nth_with_id: usize, changed: Time) -> Option<String> {
    let Appointment { id, facility, door, load, details, stranded, sequence, holder, reason, .. } =
        appointment;
    let utc = |time: Timestamp| time.strftime("%Y%m%dT%H%M%SZ").to_string();
    let start: Timestamp = appointment.start.parse().ok()?;
    let end = start + SignedDuration::from_mins(appointment.minutes.into());
    let [stamp, start, end] = [Timestamp::from_millisecond(changed.0 as i64).ok()?, start, end].map(utc);
    let warning = match appointment.state {
        freight::State::Evicted if holder.is_some() => "EVICTED: ",
        freight::State::Evicted => "EVICTED, BOOK AGAIN: ",
        state if !state.holds_door() => "HAS NO DOOR: ",
        _ if stranded.is_some() => "MUST BE MOVED: ",
        freight::State::Held => "HELD: ",
        freight::State::Requested => "NOT APPROVED YET: ",
        freight::State::Arrived => "ARRIVED: ",
        freight::State::Completed => "COMPLETED: ",
        freight::State::NoShow => "NO-SHOW: ",
        _ => "",
    };
    // A firm may have its own appointment in both of its calendars, and only the holder makes an id unique.
    let [whose, visit] =
        [": ", "-"].map(|end| holder.as_ref().map(|name| format!("{name}{end}")).unwrap_or_default());
    let summary = text(&format!("{warning}{whose}{} at {facility}", load.as_deref().unwrap_or(id)));
    let location = text(&format!("{facility}, door {door}"));
    let detail = |(name, value): (&String, &serde_json::Value)| {
        format!("{name}: {}", value.as_str().map_or_else(|| value.to_string(), str::to_owned))
    };
    let details = details.as_ref().map(freight::DetailsText::parse);
    let lines = stranded.iter().chain(reason).cloned().chain(details.iter().flatten().map(detail));
    let description = text(&Vec::from_iter(lines.chain([format!("Appointment {id}")])).join("\n"));
    let nth = if nth_with_id == 0 { String::new() } else { format!("-{nth_with_id}") };
    Some(format!(
        "BEGIN:VEVENT\nUID:{visit}{id}{nth}@harborline\nDTSTAMP:{stamp}\nSEQUENCE:{sequence}\nDTSTART:{start}\nDTEND:{end}\n\
         SUMMARY:{summary}\nLOCATION:{location}\nDESCRIPTION:{description}\nEND:VEVENT\n"
    ))
}

/// A value of type TEXT, by section 3.3.11.
fn text(words: &str) -> String {
    String::from_iter(words.chars().map(|each| match each {
        '\n' => r"\n".into(),
        '\\' | ';' | ',' => format!(r"\{each}"),
        _ if each.is_control() => " ".into(),
        _ => each.to_string(),
    }))
}

/// A content line, by section 3.1.
fn folded(mut line: &str) -> String {
    let mut pieces = Vec::new();
    while !line.is_empty() {
        let room = LINE_BYTES_MAX - usize::from(!pieces.is_empty());
        let (piece, rest) = line.split_at(line.floor_char_boundary(room));
        pieces.push(piece);
        line = rest;
    }
    pieces.join("\r\n ") + "\r\n"
}
