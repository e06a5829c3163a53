//! The routes for facilities, appointments and trailer space. Each is one call to the freight crate.

mod appointments;
mod dock;
mod facilities;
pub mod index;
pub mod lease;
mod stops;
mod trailers;

use std::sync::Arc;

use axum::Json;
use axum::http::HeaderMap;
use freight::{
    Appointment, ChangeKind, Difference, Error, Freight, Index, Replaces, Saved, Secret, Space, State,
    StopChange,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::stops::Stop;
use super::once::Once;
use super::reads::Since;
use super::refusal::{Refusal, mark_replay};
use super::shapes::Ending;
use super::{Gateway, Reply};

/// The gateway's handle on freight, which is opened by the first request that needs it.
pub struct Lazy {
    secret: Secret,
    opened: client::Fetched<Freight, freight::Error>,
    index: Index,
}

/// What became of a request to book, move, cancel or give back.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct FreightAnswer {
    pub result: Ending,
    /// Whether it was saved, why, and what to do next, in words.
    pub message: String,
    /// The appointment that was booked or moved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub appointment: Option<Appointment>,
    /// For a stop, what was done to make it match.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub change: Option<StopChange>,
    /// For a stop, how that changed the appointment that it had. A repeat has none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub differences: Vec<Difference>,
    /// Whether a stop has just taken an appointment that its load had already.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub adopted: bool,
    /// The appointments of a trip, in the order that they were asked for.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub appointments: Vec<Appointment>,
    /// For a repeated trip, its appointments as they are now, if any part has changed since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub current_appointments: Vec<Appointment>,
    /// With `warn`, each other appointment that the same load has at that time, in words. For a stop, what the facility's owner has done.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
    /// How many of a broker's appointments were evicted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub evicted: Option<usize>,
    /// How many that broker still has that are neither over nor marked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub remaining: Option<usize>,
    /// The trailer space that was booked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub space: Option<Space>,
    /// For a repeat, the appointment as it is now, if it has since been moved, cancelled or stranded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub current: Option<Appointment>,
    /// For a repeat, the space as it is now, if it has since been given back. It then has no pallets.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub current_space: Option<Space>,
    /// For `taken`, the brokers whose bookings were in the way.
    pub holders: Vec<String>,
    /// The certified block that holds the write.
    pub height: Option<u64>,
    /// For `unknown`, what `/v1/outcomes` settles it by. Under an `Idempotency-Key` there is none.
    pub ticket: Option<String>,
    /// Whether an earlier request had done it already: one with the same `Idempotency-Key`, or else an identical booking.
    /// For a refusal, whether it is that key's first answer, which may no longer be true.
    pub repeat: bool,
}

#[derive(Deserialize, IntoParams)]
pub struct OnDay {
    /// By each facility's own clocks.
    #[param(example = "2027-01-04")]
    day: String,
}

#[derive(Deserialize, IntoParams)]
pub struct Over {
    /// The `version` that was read, or `none` to make something new. If that is no longer so, the answer is 409.
    #[serde(default)]
    #[param(required = false, value_type = String, pattern = "^(any|none|[0-9]{1,19})$")]
    replaces: Replaces,
}

impl Lazy {
    pub fn new(secret: Secret, home: &home::Home) -> Self {
        Self { secret, opened: Default::default(), index: Index::in_file(home.index()) }
    }

    pub fn guard(&self, broker: client::Broker) -> client::Broker {
        self.secret.guard_request_keys(broker)
    }
}

impl Gateway {
    /// This broker's freight for a feed, which is begun again and again, and so must put nothing in the log.
    pub(super) async fn known_freight(&self) -> Result<Freight, Refusal> {
        self.freight_since(Since { min_height: Some(1) }).await
    }

    /// The same for a read, whose caller may have named a height.
    pub(super) async fn freight_since(&self, since: Since) -> Result<Freight, Refusal> {
        self.client().await?;
        let (Lazy { secret, opened, .. }, writer) = (&self.freight, self.writer().await?);
        let least = self.least(since.min_height).await?;
        let open = || Box::pin(Freight::open(writer.clone(), secret.clone()));
        Ok(opened.get_or_fetch(open).await?.at_least(least))
    }

    /// The same, for reads that are all proved fresh.
    pub(super) async fn fresh_freight(&self) -> Result<Freight, Refusal> {
        self.freight_since(Since { min_height: None }).await
    }

    /// The same for a write. That freight cannot be opened is no refusal of a request that has a key.
    async fn freight_for(&self, headers: &HeaderMap) -> Result<(Once, Freight), Refusal> {
        match (Once::of(headers)?, self.fresh_freight().await) {
            (Once { key: Some(_) }, Err(Refusal(_, why))) => Err(client::Error::unsettled(why).into()),
            (once, freight) => Ok((once, freight?)),
        }
    }
}

pub fn routes() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::new()
        .routes(routes!(facilities::list_facilities))
        .routes(routes!(facilities::get_facility, facilities::put_facility, facilities::change_facility))
        .routes(routes!(facilities::free_doors))
        .routes(routes!(facilities::facility_day))
        .routes(routes!(facilities::facility_changes))
        .routes(routes!(appointments::list_appointments, appointments::book_appointment))
        .routes(routes!(
            appointments::get_appointment,
            appointments::cancel_appointment,
            appointments::edit_appointment
        ))
        .routes(routes!(appointments::stranded_appointments))
        .routes(routes!(appointments::move_appointment))
        .routes(routes!(appointments::appointment_history))
        .routes(routes!(appointments::appointment_receipt))
        .routes(routes!(appointments::appointment_changes))
        .routes(routes!(appointments::confirm_appointment))
        .routes(routes!(appointments::book_trip))
        .routes(routes!(appointments::book_batch))
        .routes(routes!(stops::get_stop, stops::put_stop, stops::cancel_stop))
        .routes(routes!(dock::list_visits))
        .routes(routes!(dock::get_visit))
        .routes(routes!(dock::set_state))
        .routes(routes!(dock::move_visit))
        .routes(routes!(dock::count_waiting))
        .routes(routes!(dock::visits_csv))
        .routes(routes!(appointments::appointments_csv))
        .routes(routes!(dock::evict_broker))
        .routes(routes!(dock::visit_changes))
        .routes(routes!(dock::report))
        .routes(routes!(dock::report_csv))
        .routes(routes!(dock::list_barred))
        .routes(routes!(dock::bar, dock::lift_bar))
        .routes(routes!(trailers::list_trailers))
        .routes(routes!(trailers::get_trailer, trailers::put_trailer))
        .routes(routes!(trailers::book_space))
        .routes(routes!(trailers::release_space))
        .routes(routes!(trailers::evict_space))
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self(error.kind(), error.to_string())
    }
}

impl FreightAnswer {
    /// An answer that says only how the request ended.
    pub fn new(result: Ending, message: String) -> Self {
        let (appointment, space, current, current_space, holders, height, ticket, repeat) =
            Default::default();
        let (appointments, current_appointments, warnings, evicted) = Default::default();
        Self {
            result,
            message,
            appointments,
            current_appointments,
            warnings,
            evicted,
            remaining: None,
            change: None,
            differences: Vec::new(),
            adopted: false,
            appointment,
            space,
            current,
            current_space,
            holders,
            height,
            ticket,
            repeat,
        }
    }

    /// What a repeat is told first, if this answer has the booking as it now is.
    fn what_became_of_it(&self) -> String {
        let of_appointment = |it: &Appointment| match it {
            Appointment { state: State::Cancelled, .. } => "has since been cancelled, and has no door".into(),
            Appointment { state, .. } if !state.holds_door() => "has since lost its door".into(),
            Appointment { stranded: Some(why), door, start, .. } => {
                format!("is now stranded at door {door}, {start}: {why}")
            }
            Appointment { change, door, start, minutes, .. } => {
                let how = match change {
                    ChangeKind::Moved => "has since been moved, and now has",
                    _ if self.appointment.is_some() => "has since been changed, and now has",
                    _ => "has",
                };
                format!("{how} door {door}, {start} for {minutes} minutes")
            }
        };
        let of_space = |it: Option<&Space>| match it {
            Some(Space { stranded: Some(why), pallets: 0, .. }) => {
                format!("has since lost all of its pallets: {why}")
            }
            Some(Space { stranded: Some(why), .. }) => format!("is now stranded: {why}"),
            Some(Space { pallets: pallets @ 1.., .. }) if self.appointments.is_empty() => {
                format!("now has only {pallets} pallets")
            }
            Some(Space { pallets: pallets @ 1.., .. }) => format!("has {pallets} pallets"),
            _ => "has since been cancelled, and has no pallets".into(),
        };
        let since = match &self.appointment {
            _ if !self.appointments.is_empty() => {
                let stops = self.appointments.iter().map(|it| format!("{} {}", it.id, of_appointment(it)));
                let pallets = self.space.iter().map(|it| format!("its trailer space {}", of_space(Some(it))));
                format!("has since been changed: {}", Vec::from_iter(stops.chain(pallets)).join("; "))
            }
            Some(it) => of_appointment(it),
            None => of_space(self.space.as_ref()),
        };
        format!("This booking {since}. The first answer was:")
    }

    /// The answer to a write that has no result.
    fn done(written: Result<Saved<()>, Error>, message: String) -> Reply<Self> {
        Self::of(written, |()| Self::new(Ending::Done, message.clone()))
    }

    /// `tell` says what a saved write did, in a sentence without its full stop.
    fn of<T>(written: Result<Saved<T>, Error>, tell: impl Fn(T) -> Self) -> Reply<Self> {
        let error = match written {
            Ok(Saved { value, height, is_repeat, current }) => {
                let (mut answer, height) = (tell(value), height.map(|height| height.0));
                answer.message += &match height {
                    Some(0) => ". An earlier request did so, before this log began.".into(),
                    Some(height) if is_repeat => {
                        format!(". An earlier request did so, certified at height {height}.")
                    }
                    Some(height) => format!(", certified at height {height}."),
                    None => " already.".into(),
                };
                if let Some(now) = current.map(tell) {
                    answer.message = format!("{} {}", now.what_became_of_it(), answer.message);
                    answer.current_appointments = now.appointments;
                    (answer.current, answer.current_space) = (now.appointment, now.space);
                }
                return Ok(Json(Self { height, repeat: is_repeat, ..answer }));
            }
            Err(error) => error,
        };
        let mut message = error.to_string();
        let repeat = mark_replay(error.kind(), &mut message);
        let says = |result| Self { repeat, ..Self::new(result, message.clone()) };
        Ok(Json(match &error {
            Error::Taken(taken) => Self { holders: taken.holders.clone(), ..says(Ending::Taken) },
            Error::Client(client::Error::Undecided { ticket }) => {
                Self { ticket: Some(ticket.to_string()), ..says(Ending::Unknown) }
            }
            Error::Client(why) => match why.ending() {
                client::Ending::Unknown => says(Ending::Unknown),
                client::Ending::Denied => says(Ending::Denied),
                client::Ending::Failed => says(Ending::Failed),
                client::Ending::Invalid => return Err(error.into()),
            },
            _ => return Err(error.into()),
        }))
    }
}
