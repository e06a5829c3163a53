//! This broker's appointments.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Extension, Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::response::sse::{Event, KeepAlive, Sse};
use freight::{
    Appointment, AppointmentChanges, AppointmentHistory, AppointmentRequest, Appointments, Batch,
    BatchRequest, Detention, LoadChanges, MoveRequest, Search, Trip, TripRequest,
};
use futures::{Stream, StreamExt, stream};
use proofs::Height;
use serde::Deserialize;
use utoipa::IntoParams;

use super::FreightAnswer;
use crate::body::{Body, Room};
use crate::cursor::{Ids, Start, event};
use crate::memory::hold;
use crate::metrics::DryRun;
use crate::once::Once;
use crate::reads::Since;
use crate::refusal::Refusal;
use crate::shapes::{Ending, Problem};
use crate::{Gateway, Reply, Shared, long};

#[derive(Deserialize, IntoParams)]
pub struct WhichRevision {
    /// The height of a revision in the appointment's history. Without it, the newest.
    height: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
pub struct Checks {
    /// Also look for other appointments of the same load at that time, at any facility. The answer then takes longer.
    #[serde(default)]
    #[param(required = false)]
    warn: bool,
}

pub fn in_words(
    appointment @ Appointment { id, facility, door, start, minutes, .. }: &Appointment,
) -> String {
    let condition = appointment.condition().map(|words| format!(", {words}")).unwrap_or_default();
    format!("{id}: door {door} at {facility}, {start} for {minutes} minutes{condition}")
}

pub fn placed(verb: &str, appointment: Appointment) -> FreightAnswer {
    let message = format!("{verb} {}", in_words(&appointment));
    FreightAnswer { appointment: Some(appointment), ..FreightAnswer::new(Ending::Booked, message) }
}

/// Book a door, or the first that is free.
#[utoipa::path(post, path = "/v1/appointments", params(Checks, Once), request_body = AppointmentRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn book_appointment(
    State(gateway): Shared,
    Query(Checks { warn }): Query<Checks>,
    headers: HeaderMap,
    Body(request): Body<AppointmentRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let booked = freight.book(&request, once.key.as_deref()).await;
    let mut answer = FreightAnswer::of(booked, |appointment| placed("Booked", appointment))?.0;
    if let Some(booked) = answer.current.as_ref().or(answer.appointment.as_ref()).filter(|_| warn) {
        answer.warnings = Box::pin(freight.warnings(booked)).await;
        answer.message.extend(answer.warnings.iter().map(|warning| format!(" Warning: {warning}")));
    }
    Ok(Json(answer))
}

/// Book several appointments, and perhaps trailer space, all or nothing.
#[utoipa::path(post, path = "/v1/trips", params(Once), request_body = TripRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn book_trip(
    State(gateway): Shared,
    headers: HeaderMap,
    Body(request): Body<TripRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::of(
        freight.book_trip(&request, once.key.as_deref()).await,
        |Trip { appointments, space }| {
            let pallets = space
                .iter()
                .map(|it| format!("{}: {} pallets", it.id.as_deref().unwrap_or_default(), it.pallets));
            let message = format!(
                "Booked {}",
                Vec::from_iter(appointments.iter().map(in_words).chain(pallets)).join("; ")
            );
            FreightAnswer { appointments, space, ..FreightAnswer::new(Ending::Booked, message) }
        },
    )
}

/// Book each row of a list or a spreadsheet, once or in several weeks, or make each row's stop match.
///
/// Sent again with no `Idempotency-Key`, it books only what is missing. Under a key, each row keeps its first result.
#[utoipa::path(
    post,
    path = "/v1/appointment-batches",
    params(Once),
    request_body = BatchRequest,
    responses(
        (status = 200, description = "What became of each row", body = Batch),
        (status = 504, description = "Some rows may be booked: send it again", body = Problem)
    )
)]
pub async fn book_batch(
    State(gateway): Shared,
    headers: HeaderMap,
    Body(batch): Body<BatchRequest>,
) -> Result<impl IntoResponse, Refusal> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let ended: Reply<Batch> =
        freight.book_batch(&batch, once.key.as_deref()).await.map(Json).map_err(Into::into);
    Ok((batch.dry_run.then_some(Extension(DryRun)), ended))
}

/// Make a held appointment permanent. One that has lapsed gets 409.
#[utoipa::path(post, path = "/v1/appointments/{id}/confirm", params(Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn confirm_appointment(
    State(gateway): Shared,
    Path(id): Path<String>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::done(freight.confirm(&id, once.key.as_deref()).await, format!("Confirmed {id}"))
}

/// Change an appointment's load or its details.
#[utoipa::path(patch, path = "/v1/appointments/{id}", params(Once), request_body = LoadChanges, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn edit_appointment(
    State(gateway): Shared,
    Path(id): Path<String>,
    headers: HeaderMap,
    Body(changes): Body<LoadChanges>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::done(freight.edit_load(&id, &changes, once.key.as_deref()).await, format!("Edited {id}"))
}

/// Move an appointment, or extend one that is running. Unless the result is `booked` or `unknown`, it stands as it was.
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
    FreightAnswer::of(freight.end(&id, replaces, once.key.as_deref()).await, |state| {
        let message = match state {
            freight::State::Cancelled => format!("Cancelled {id}"),
            _ => format!("Nothing to cancel: {id} is {state}, and had lost its door"),
        };
        FreightAnswer::new(Ending::Done, message)
    })
}

/// Search this broker's appointments, at every facility.
#[utoipa::path(get, path = "/v1/appointments", params(Search, Since), responses((status = 200, description = "Earliest first", body = Appointments)))]
pub async fn list_appointments(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(search): Query<Search>,
) -> Result<impl IntoResponse, Refusal> {
    let freight = gateway.freight_since(since).await?;
    long::json(gateway.freight.index.listing(&freight, &search).await?).await
}

/// A line for each of this broker's appointments on some days, with its lateness and its detention.
#[utoipa::path(get, path = "/v1/visits.csv", params(Detention, Since), responses((status = 200, description = "Earliest first", content_type = "text/csv", body = String)))]
pub async fn appointments_csv(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(which): Query<Detention>,
) -> Result<impl IntoResponse, Refusal> {
    let freight = gateway.freight_since(since).await?;
    long::csv(freight.listing(&which.search()).await?, which, freight.broker_name().into()).await
}

#[derive(Deserialize, IntoParams)]
pub struct Completeness {
    /// Name the facilities that cannot be read in `unread`, and list the rest. Without it, such a list fails.
    #[serde(default)]
    #[param(required = false)]
    partial: bool,
    /// Also list what else has changed unasked: an owner's moves, no-shows, and holds that have lapsed.
    #[serde(default)]
    #[param(required = false)]
    unasked: bool,
}

/// This broker's appointments that have not ended and cannot be kept, on any day. Each one's `stranded` says why.
#[utoipa::path(get, path = "/v1/stranded-appointments", params(Completeness, Since), responses((status = 200, description = "Earliest first", body = Appointments)))]
pub async fn stranded_appointments(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(Completeness { partial, unasked }): Query<Completeness>,
) -> Reply<Appointments> {
    Ok(Json(gateway.freight_since(since).await?.search_upsets(partial, unasked).await?))
}

/// One of this broker's appointments, in any state.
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
    let mut history = gateway.freight_since(since).await?.history(&id).await?;
    gateway.authors.complete(history.revisions.iter_mut().filter_map(|it| it.by.as_mut()).collect()).await;
    Ok(Json(history))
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

#[derive(Deserialize, IntoParams)]
pub struct Telling {
    /// Also send an event with no changes, and with `caught_up`, once every change that was saved before this request has been
    /// sent, and every 15 s from then on. Its id is a newer place to resume from.
    #[serde(default)]
    #[param(required = false)]
    progress: bool,
}

/// Follow every change to this broker's appointments.
///
/// A `changes` event holds `AppointmentChanges`, and its id is where to resume. An `error` event holds a `Problem` and
/// ends the stream. A `notice` holds one too, and does not.
#[utoipa::path(
    get,
    path = "/v1/appointment-changes",
    params(Start, Telling, ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn appointment_changes(
    State(gateway): Shared,
    Query(start): Query<Start>,
    Query(telling): Query<Telling>,
    Extension(room): Extension<Room>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    follow(gateway, None, (start, telling), room, headers).await
}

/// The events of this broker's own feed, or else of its facility `visitors_at`.
pub async fn follow(
    gateway: Arc<Gateway>,
    visitors_at: Option<String>,
    (start, Telling { progress }): (Start, Telling),
    room: Room,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    let (freight, (from, doubt)) = (gateway.known_freight().await?, start.height(&gateway, &headers).await?);
    let feed = freight.feed(visitors_at.as_deref(), gateway.client().await?.vouched_place(from)).await?;
    let progress = if progress { Some(freight.progress().await?) } else { None };
    let later = stream::unfold(Some((feed, progress, room)), async |feed| {
        let (mut feed, mut progress, room) = feed?;
        let next = async {
            let kept = feed.kept_bytes().await?;
            hold(&mut room.lock(), kept)?;
            feed.next_or_progress(progress.as_mut()).await.map_err(Refusal::from)
        };
        let next = next.await;
        let feed = next.is_ok().then_some((feed, progress, room));
        Some((next, feed))
    });
    let (ids, first) = (Ids::of(&gateway), AppointmentChanges { height: from.0, ..Default::default() });
    let events = stream::iter([Ok(first)]).chain(later).map(move |next| match next {
        Ok(changes) => event("changes", &changes).id(ids.at(Height(changes.height))),
        Err(refusal) => event("error", refusal.in_stream()),
    });
    Ok(Sse::new(stream::iter(doubt).chain(events).map(Ok)).keep_alive(KeepAlive::default()))
}
