//! Takes one operation from its line of the trace, through HTTP, to its line of the history.

use std::borrow::Cow;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use hyper::{Method, StatusCode};
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::Offset;
use serde::Deserialize;
use serde_json::{Map, Value, json};
use tokio::time::{Instant, sleep, timeout_at};

use super::super::record::Clock;
use super::gateway::{Broker, Reply, Request};
use crate::freight::{
    Booking, DAY_SECONDS, OPENS_MINUTE, Op, Record, SLOT_MINUTES, SLOTS_A_DAY, Slots, What, Wish, door_name,
    door_number,
};
use crate::history::{self, Attempt, Ending, Outcome};

/// What all the calls of a run share.
pub struct Caller {
    /// Names this process, and so the clock that its times are by.
    pub name: String,
    pub clock: Clock,
    pub first_day: u32,
    pub patience: Duration,
}

/// Setting up and reading back are not measured, and wait out refusals for this long besides their patience.
pub const REFUSALS_OUTLASTED: Duration = Duration::from_secs(600);

/// The pauses between the calls of one request.
struct Backoff {
    pause: Duration,
    /// The last answer's `Retry-After`.
    asked: Option<Duration>,
    /// By how much more such waits may put off the deadline.
    grace: Duration,
    deadline: Instant,
}

impl Backoff {
    fn until(deadline: Instant, is_measured: bool) -> Self {
        let grace = if is_measured { Duration::ZERO } else { REFUSALS_OUTLASTED };
        Self { pause: Duration::from_millis(50), asked: None, grace, deadline }
    }

    /// Says whether there is time for another call.
    async fn wait(&mut self) -> bool {
        self.pause = (self.pause * 2).min(Duration::from_secs(2));
        let pause = self.pause.max(self.asked.unwrap_or_default());
        let extension = self.asked.take().map_or(Duration::ZERO, |_| pause.min(self.grace));
        (self.deadline, self.grace) = (self.deadline + extension, self.grace - extension);
        let has_time = Instant::now() + pause < self.deadline;
        if has_time {
            sleep(pause).await;
        }
        has_time
    }
}

impl Caller {
    pub fn date(&self, day: u32) -> Result<Date> {
        let midnight = Timestamp::from_second((i64::from(self.first_day) + i64::from(day)) * DAY_SECONDS)?;
        Ok(Offset::UTC.to_datetime(midnight).date())
    }

    /// The record of an operation for which nothing has been sent.
    pub fn unsent(&self, op: &Op, broker: &Broker, due: Instant, result: Ending) -> Record {
        let call = history::Record {
            id: op.id,
            broker: op.broker,
            client: self.name.clone(),
            op: op.ask.what.name().to_owned(),
            due_us: self.clock.us(due),
            end_us: self.clock.us(Instant::now()),
            result,
            choice: None,
            attempts: Vec::new(),
            why: None,
        };
        let (place, holder, first_day) = (op.ask.place.clone(), broker.number, self.first_day);
        Record { call, place, holder, first_day, status: None, booked: None, free: Vec::new() }
    }

    /// Sends the same request until its answer is definite or patience runs out. `id` is the appointment to change.
    pub async fn run(&self, op: &Op, broker: &Broker, due: Instant, id: &str) -> Record {
        let mut record = self.unsent(op, broker, due, Ending::Invalid);
        let Ok(request) = self.request(op, id) else { return record };
        let (is_read, mut backoff) =
            (request.method == Method::GET, Backoff::until(due + self.patience, !op.ask.what.is_setup()));
        loop {
            let start_us = self.clock.us(Instant::now());
            let answer = timeout_at(backoff.deadline, broker.call(&request)).await;
            let end_us = self.clock.us(Instant::now());
            let has_another_gateway = matches!(answer, Ok(Err(_))) && broker.live_gateways() > 0;
            let sent_nothing = matches!(answer, Ok(Ok(Reply { sent_nothing: true, .. })));
            let heard = answer.context("the gateway did not answer in time").flatten().and_then(
                |Reply { status, body, retry_after, .. }| {
                    (record.status, backoff.asked) = (Some(status.as_u16()), retry_after);
                    self.receive(&op.ask.what, status, &body, &mut record)
                },
            );
            let (result, height) = heard.unwrap_or_else(|why| {
                record.call.why = Some(format!("{why:#}"));
                (Ending::Unknown, None)
            });
            let outcome = match result {
                _ if is_read => Outcome::Read,
                Ending::Booked | Ending::Done => Outcome::Committed,
                Ending::Unknown if !sent_nothing => Outcome::Unknown,
                _ => Outcome::Refused,
            };
            record.call.attempts.push(Attempt { start_us, end_us, outcome, height, ..Attempt::default() });
            if result != Ending::Unknown || !has_another_gateway && !backoff.wait().await {
                // No one else has this request's key.
                let may_be_saved = record.call.attempts.iter().any(|each| each.outcome == Outcome::Unknown);
                record.call.result =
                    if !may_be_saved && result == Ending::Unknown { Ending::Failed } else { result };
                record.call.end_us = end_us;
                return record;
            }
        }
    }

    fn request<'a>(&self, op: &'a Op, id: &str) -> Result<Request<'a>> {
        let place = &op.ask.place;
        let with_wish = |mut body: Value, wish: &Wish| {
            body["start"] = Timestamp::from_second(wish.start(self.first_day))?.to_string().into();
            body["minutes"] = wish.minutes.into();
            wish.door.inspect(|&door| body["door"] = door_name(door).into());
            anyhow::Ok(body)
        };
        let (method, path, body) = match &op.ask.what {
            What::Facility { doors } => (Method::PUT, format!("/v1/facilities/{place}"), plan(place, *doors)),
            What::Run { day, pallets } => (
                Method::PUT,
                format!("/v1/trailers/{place}/{}", self.date(*day)?),
                json!({"pallets": pallets}),
            ),
            What::Appoint { wish, load, details } => {
                let body = json!({"facility": place, "load": load, "details": details});
                (Method::POST, "/v1/appointments".to_owned(), with_wish(body, wish)?)
            }
            What::Move { wish, .. } => {
                (Method::POST, format!("/v1/appointments/{id}/move"), with_wish(json!({}), wish)?)
            }
            What::Cancel { .. } => (Method::DELETE, format!("/v1/appointments/{id}"), Value::Null),
            What::Search { day, minutes } => {
                let path = format!("/v1/facilities/{place}/free?day={}&minutes={minutes}", self.date(*day)?);
                (Method::GET, path, Value::Null)
            }
            What::Space { day, pallets, load } => {
                let path = format!("/v1/trailers/{place}/{}/space", self.date(*day)?);
                (Method::POST, path, json!({"pallets": pallets, "load": load}))
            }
        };
        let body = if body.is_null() { String::new() } else { serde_json::to_string(&body)? };
        Ok(Request { method, path, body, key: op.ask.request_key.as_deref() })
    }

    /// Notes an answer in `record`, and returns its result and height. An error leaves the result unknown.
    fn receive(
        &self,
        what: &What,
        status: StatusCode,
        body: &[u8],
        record: &mut Record,
    ) -> Result<(Ending, Option<u32>)> {
        #[derive(Deserialize)]
        struct Answer {
            result: Option<Ending>,
            height: Option<u32>,
            #[serde(alias = "space")]
            appointment: Option<Booking>,
        }
        record.call.why = None;
        match what {
            What::Search { day, .. } if status.is_success() => record.free = self.free_starts(*day, body)?,
            _ if status.is_success() && what.is_setup() => {}
            _ => {
                let words = || format!("{status}: {}", String::from_utf8_lossy(body));
                let answer: Answer = serde_json::from_slice(body).with_context(words)?;
                let result = match answer.result {
                    // A plan or a run can be put again whatever became of the last try.
                    Some(result) if !what.is_setup() => result,
                    _ if status.is_client_error() && status != StatusCode::TOO_MANY_REQUESTS => {
                        Ending::Failed
                    }
                    _ => bail!(words()),
                };
                record.call.why =
                    (!matches!(result, Ending::Booked | Ending::Done | Ending::Taken)).then(words);
                record.booked = answer.appointment.filter(|_| result == Ending::Booked);
                return Ok((result, answer.height));
            }
        }
        Ok((Ending::Done, None))
    }

    fn free_starts(&self, day: u32, body: &[u8]) -> Result<Vec<Slots>> {
        #[derive(Deserialize)]
        struct Opening<'a> {
            #[serde(borrow)]
            door: Cow<'a, str>,
            #[serde(borrow)]
            start: Cow<'a, str>,
        }
        #[derive(Deserialize)]
        struct Openings<'a> {
            #[serde(borrow)]
            free: Vec<Opening<'a>>,
        }
        let opens = Wish { day, minute: OPENS_MINUTE, minutes: 0, door: None }.start(self.first_day);
        let (slot_seconds, mut doors) = (i64::from(SLOT_MINUTES) * 60, Vec::<Slots>::new());
        for Opening { door, start } in serde_json::from_slice::<Openings>(body)?.free {
            let seconds = start.parse::<Timestamp>()?.as_second() - opens;
            let slot = seconds / slot_seconds;
            let is_slot = seconds % slot_seconds == 0 && (0..SLOTS_A_DAY.into()).contains(&slot);
            let number = door_number(&door).filter(|_| is_slot);
            let number =
                number.with_context(|| format!("the plan has no slot at door {door} at {start}"))? as usize;
            doors.resize(doors.len().max(number + 1), 0);
            doors[number] |= 1 << slot;
        }
        Ok(doors)
    }
}

fn plan(name: &str, doors: u32) -> Value {
    let open = [OPENS_MINUTE, OPENS_MINUTE + SLOTS_A_DAY * SLOT_MINUTES];
    let open = open.map(|minute| format!("{:02}:{:02}", minute / 60, minute % 60));
    let hours = ["mon", "tue", "wed", "thu", "fri", "sat", "sun"].map(|day| (day.to_owned(), json!(open)));
    json!({
        "name": name, "time_zone": "UTC", "slot_minutes": SLOT_MINUTES,
        "doors": Vec::from_iter((0..doors).map(door_name)), "hours": Map::from_iter(hours),
    })
}
