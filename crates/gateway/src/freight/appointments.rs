//! This broker's appointments.

use std::convert::Infallible;

use axum::Json;
use axum::extract::{Extension, Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use freight::{
    Appointment, AppointmentChanges, AppointmentHistory, AppointmentRequest, Appointments, MoveRequest,
};
use futures::{Stream, StreamExt, stream};
use proofs::Height;
use serde::Deserialize;
use utoipa::IntoParams;

use super::{FreightAnswer, OnDay};
use crate::body::{Body, Room};
use crate::cursor::{Ids, Start, event};
use crate::memory::hold;
use crate::once::Once;
use crate::reads::Since;
use crate::refusal::Refusal;
use crate::shapes::{Ending, Problem};
use crate::{Reply, Shared};

#[derive(Deserialize, IntoParams)]
pub struct WhichRevision {
    /// The height of a revision in the appointment's history. Without it, the newest.
    height: Option<u64>,
}

fn placed(verb: &str, appointment: Appointment) -> FreightAnswer {
    let Appointment { id, facility, door, start, minutes, .. } = &appointment;
    let message = format!("{verb} {id}: door {door} at {facility}, {start} for {minutes} minutes");
    FreightAnswer { appointment: Some(appointment), ..FreightAnswer::new(Ending::Booked, message) }
}

/// Book a door, or the first that is free.
#[utoipa::path(post, path = "/v1/appointments", params(Once), request_body = AppointmentRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn book_appointment(
    State(gateway): Shared,
    headers: HeaderMap,
    Body(request): Body<AppointmentRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::of(freight.book(&request, once.key.as_deref()).await, |appointment| {
        placed("Booked", appointment)
    })
}

/// Move an appointment. Unless the result is `booked` or `unknown`, it stands as it was.
#[utoipa::path(post, path = "/v1/appointments/{id}/move", params(Once), request_body = MoveRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn move_appointment(
    State(gateway): Shared,
    Path(id): Path<String>,
    headers: HeaderMap,
    Body(to): Body<MoveRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::of(freight.move_to(&id, &to, once.key.as_deref()).await, |appointment| {
        placed("Moved", appointment)
    })
}

#[derive(Deserialize, IntoParams)]
pub struct Cancelling {
    /// The appointment's `version` when it was read. If it has been moved since, the answer is 409. Its `sequence` does as
    /// well, unless the federation began with a recovery or a restore.
    #[param(maximum = 9007199254740991u64)]
    replaces: Option<u64>,
}

/// Cancel an appointment. Its history stays.
#[utoipa::path(delete, path = "/v1/appointments/{id}", params(Cancelling, Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn cancel_appointment(
    State(gateway): Shared,
    Path(id): Path<String>,
    Query(Cancelling { replaces }): Query<Cancelling>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let cancelled = freight.cancel(&id, replaces, once.key.as_deref()).await;
    FreightAnswer::of(cancelled, |()| FreightAnswer::new(Ending::Done, format!("Cancelled {id}")))
}

/// This broker's appointments that start on one day, at every facility.
#[utoipa::path(get, path = "/v1/appointments", params(OnDay, Since), responses((status = 200, description = "Earliest first", body = Appointments)))]
pub async fn list_appointments(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(on): Query<OnDay>,
) -> Reply<Appointments> {
    Ok(Json(gateway.freight_since(since).await?.appointments(&on.day).await?))
}

/// This broker's appointments that have not ended and cannot be kept, on any day. Each one's `stranded` says why.
#[utoipa::path(get, path = "/v1/stranded-appointments", params(Since), responses((status = 200, description = "Earliest first", body = Appointments)))]
pub async fn stranded_appointments(
    State(gateway): Shared,
    Query(since): Query<Since>,
) -> Reply<Appointments> {
    Ok(Json(gateway.freight_since(since).await?.stranded_appointments().await?))
}

/// One of this broker's appointments, which may have been cancelled.
#[utoipa::path(get, path = "/v1/appointments/{id}", params(Since), responses((status = 200, description = "The appointment", body = Appointment)))]
pub async fn get_appointment(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
) -> Reply<Appointment> {
    Ok(Json(gateway.freight_since(since).await?.appointment(&id).await?))
}

/// Every change to an appointment, with nothing left out.
#[utoipa::path(get, path = "/v1/appointments/{id}/history", params(Since), responses((status = 200, description = "Oldest first", body = AppointmentHistory)))]
pub async fn appointment_history(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
) -> Reply<AppointmentHistory> {
    Ok(Json(gateway.freight_since(since).await?.history(&id).await?))
}

/// A file that proves an appointment's door and time to anyone who has the genesis file. `harborline verify` checks it.
#[utoipa::path(get, path = "/v1/appointments/{id}/receipt", params(WhichRevision, Since), responses((status = 200, description = "The file", content_type = "application/octet-stream")))]
pub async fn appointment_receipt(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(which): Query<WhichRevision>,
) -> Result<impl IntoResponse, Refusal> {
    let receipt = gateway.freight_since(since).await?.receipt(&id, which.height.map(Height)).await?;
    Ok(([(CONTENT_TYPE, "application/octet-stream")], receipt.to_file()))
}

/// Follow every change to this broker's appointments.
///
/// A `changes` event holds `AppointmentChanges`, and its id is where to resume. An `error` event holds a `Problem` and
/// ends the stream. A `notice` holds one too, and does not.
#[utoipa::path(
    get,
    path = "/v1/appointment-changes",
    params(Start, ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn appointment_changes(
    State(gateway): Shared,
    Query(start): Query<Start>,
    Extension(room): Extension<Room>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    let (freight, (from, doubt)) = (gateway.known_freight().await?, start.height(&gateway, &headers).await?);
    let feed = freight.changes(gateway.client().await?.vouched_place(from));
    let later = stream::unfold(Some((feed, room)), async |feed| {
        let (mut feed, room) = feed?;
        let next = async {
            let kept = feed.kept_bytes().await.map_err(|error| error.to_string())?;
            hold(&mut room.lock(), kept).map_err(|refusal| refusal.1)?;
            feed.next().await.map_err(|error| error.to_string())
        };
        let next = next.await;
        let feed = next.is_ok().then_some((feed, room));
        Some((next, feed))
    });
    let (ids, first) = (Ids::of(&gateway), AppointmentChanges { height: from.0, changes: Vec::new() });
    let events = stream::iter([Ok(first)]).chain(later).map(move |next| match next {
        Ok(changes) => event("changes", &changes).id(ids.at(Height(changes.height))),
        Err(error) => event("error", Problem { error }),
    });
    Ok(Sse::new(stream::iter(doubt).chain(events).map(Ok)).keep_alive(KeepAlive::default()))
}
