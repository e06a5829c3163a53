//! The routes for facilities, appointments and trailer space. Each is one call to the freight crate.

mod appointments;
mod facilities;
mod trailers;

use std::sync::Arc;

use axum::Json;
use axum::http::{HeaderMap, StatusCode};
use client::Ending as Kind;
use freight::{Appointment, Error, Freight, Replaces, Saved, Secret, Space};
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::guard::Refusal;
use super::once::Once;
use super::reads::Since;
use super::shapes::Ending;
use super::{Gateway, Reply};

/// The gateway's handle on freight, which is opened by the first request that needs it.
pub struct Lazy {
    secret: Secret,
    opened: OnceCell<Freight>,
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
    /// The trailer space that was booked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub space: Option<Space>,
    /// For `taken`, the brokers whose bookings were in the way.
    pub holders: Vec<String>,
    /// The certified block that holds the write.
    pub height: Option<u64>,
    /// For `unknown`, what `/v1/outcomes` settles it by. Under an `Idempotency-Key` there is none.
    pub ticket: Option<String>,
    /// Whether an earlier request with the same `Idempotency-Key` had done it already.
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
    pub fn new(secret: Secret) -> Self {
        Self { secret, opened: OnceCell::new() }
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
        let (Lazy { secret, opened }, writer) = (&self.freight, self.writer().await?);
        let least = self.least(since.min_height).await?;
        let open = || Freight::open_at_least(writer.clone(), secret.clone(), least);
        Ok(opened.get_or_try_init(open).await?.at_least(least))
    }

    /// The same for a write. That freight cannot be opened is no refusal of a request that has a key.
    async fn freight_for(&self, headers: &HeaderMap) -> Result<(Once, Freight), Refusal> {
        match (Once::of(headers)?, self.freight_since(Since { min_height: None }).await) {
            (Once { key: Some(_) }, Err(Refusal(_, why))) => Err(client::Error::unsettled(why).into()),
            (once, freight) => Ok((once, freight?)),
        }
    }
}

pub fn routes() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::new()
        .routes(routes!(facilities::list_facilities))
        .routes(routes!(facilities::get_facility, facilities::put_facility))
        .routes(routes!(facilities::free_doors))
        .routes(routes!(facilities::facility_day))
        .routes(routes!(facilities::facility_changes))
        .routes(routes!(appointments::list_appointments, appointments::book_appointment))
        .routes(routes!(appointments::get_appointment, appointments::cancel_appointment))
        .routes(routes!(appointments::move_appointment))
        .routes(routes!(appointments::appointment_history))
        .routes(routes!(appointments::appointment_receipt))
        .routes(routes!(appointments::appointment_changes))
        .routes(routes!(trailers::list_trailers))
        .routes(routes!(trailers::get_trailer, trailers::put_trailer))
        .routes(routes!(trailers::book_space))
        .routes(routes!(trailers::release_space))
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        let status = match &error {
            Error::Client(error) => return error.clone().into(),
            Error::Invalid(_) => StatusCode::UNPROCESSABLE_ENTITY,
            Error::NotFound(_) => StatusCode::NOT_FOUND,
            Error::NotOwner { .. } => StatusCode::FORBIDDEN,
            Error::Taken(_) | Error::Conflict(_) | Error::Strands(_) | Error::NotMoved(_) => {
                StatusCode::CONFLICT
            }
        };
        Self(status, error.to_string())
    }
}

impl FreightAnswer {
    /// An answer that says only how the request ended.
    pub fn new(result: Ending, message: String) -> Self {
        let (appointment, space, holders, height, ticket, repeat) = Default::default();
        Self { result, message, appointment, space, holders, height, ticket, repeat }
    }

    /// `tell` says what a saved write did, in a sentence without its full stop.
    fn of<T>(written: Result<Saved<T>, Error>, tell: impl FnOnce(T) -> Self) -> Reply<Self> {
        let error = match written {
            Ok(Saved { value, height, is_repeat }) => {
                let (mut answer, height) = (tell(value), height.map(|height| height.0));
                answer.message += &match height {
                    Some(height) if is_repeat => {
                        format!(". An earlier request did so, certified at height {height}.")
                    }
                    Some(height) => format!(", certified at height {height}."),
                    None => " already.".into(),
                };
                return Ok(Json(Self { height, repeat: is_repeat, ..answer }));
            }
            Err(error) => error,
        };
        let says = |result| Self::new(result, error.to_string());
        Ok(Json(match &error {
            Error::Taken(taken) => Self { holders: taken.holders.clone(), ..says(Ending::Taken) },
            Error::NotMoved(_) => says(Ending::Failed),
            Error::Client(client::Error::Undecided { ticket }) => {
                Self { ticket: Some(ticket.to_string()), ..says(Ending::Unknown) }
            }
            Error::Client(why) if why.ending() == Kind::Unknown => says(Ending::Unknown),
            Error::Client(why) if why.ending() == Kind::Denied => says(Ending::Denied),
            Error::Client(why) if why.ending() == Kind::Failed => says(Ending::Failed),
            _ => return Err(error.into()),
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_move_that_may_have_written_cells_has_failed_and_gets_no_status_that_says_it_wrote_nothing() {
        let answer = |error| FreightAnswer::of(Err(error), |()| unreachable!());
        let conflict = Error::Conflict("it has been moved".into());
        assert!(matches!(answer(conflict.clone()), Err(Refusal(StatusCode::CONFLICT, _))));
        let failed = answer(Error::NotMoved(conflict.into()));
        assert!(matches!(failed, Ok(Json(FreightAnswer { result: Ending::Failed, .. }))));
    }
}
