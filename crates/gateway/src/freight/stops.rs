//! A load's stops, by its firm's own names for them.

use axum::Json;
use axum::extract::{Path, State};
use axum::http::HeaderMap;
use freight::{Appointment, Error, Saved, StopChange, StopRequest, Synced};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use super::FreightAnswer;
use super::appointments::in_words;
use crate::body::Body;
use crate::once::Once;
use crate::reads::Since;
use crate::shapes::Ending;
use crate::{Reply, Shared};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct Named {
    /// Case, separators and leading zeros do not count.
    #[param(example = "L123", max_length = 200, pattern = r"[^\s\x85]")]
    load: String,
    /// Whatever tells the load's stops apart, as in `1` or `pickup`.
    #[param(example = "1", max_length = 48, pattern = r"[^\s\x85]")]
    stop: String,
}

#[derive(Serialize, Deserialize, ToSchema)]
pub struct Stop {
    pub appointment: Appointment,
}

/// `result` is that of a stop that is as it was asked to be.
fn answer(result: Ending, synced: Result<Saved<Synced>, Error>) -> Reply<FreightAnswer> {
    let tell = |synced: Synced| {
        let result = if synced.has_lost_door() { Ending::Taken } else { result };
        let Synced { change, appointment, differences, adopted, notice, .. } = synced;
        let verb = match change {
            StopChange::Booked => "Booked",
            StopChange::Moved => "Moved",
            StopChange::Edited => "Edited",
            StopChange::Cancelled => "Cancelled",
            StopChange::None if result == Ending::Taken => "Lost",
            StopChange::None if adopted => "Adopted",
            StopChange::None => "In step with",
        };
        let message = appointment
            .as_ref()
            .map_or("The stop has no appointment".into(), |it| format!("{verb} {}", in_words(it)));
        let (change, warnings) = (Some(change), Vec::from_iter(notice));
        FreightAnswer {
            appointment,
            change,
            differences,
            adopted,
            warnings,
            ..FreightAnswer::new(result, message)
        }
    };
    let Json(mut answer) = FreightAnswer::of(synced, tell)?;
    answer.message.extend(answer.warnings.iter().map(|notice| format!(" {notice}")));
    if answer.repeat && answer.appointment.is_some() && answer.result == Ending::Taken {
        answer.message = format!("{} {}", answer.message, client::REPLAY_WORDS);
    }
    Ok(Json(answer))
}

/// Make a stop match: book, move or edit its appointment, or leave it alone.
///
/// Unless the result is `booked` or `unknown`, what stood still stands. A stop whose appointment the facility's owner has evicted is
/// `taken`, with that appointment, until it asks for another time or for `rebook`.
#[utoipa::path(put, path = "/v1/loads/{load}/stops/{stop}", params(Named, Once), request_body = StopRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn put_stop(
    State(gateway): Shared,
    Path(Named { load, stop }): Path<Named>,
    headers: HeaderMap,
    Body(request): Body<StopRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    answer(Ending::Booked, freight.put_stop((&load, &stop), &request, once.key.as_deref()).await)
}

/// Cancel a stop's appointment, if it has one, and forget the stop.
#[utoipa::path(delete, path = "/v1/loads/{load}/stops/{stop}", params(Named, Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn cancel_stop(
    State(gateway): Shared,
    Path(Named { load, stop }): Path<Named>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    answer(Ending::Done, freight.cancel_stop((&load, &stop), once.key.as_deref()).await)
}

/// A stop's appointment, even if that has been evicted. The read is always proved fresh.
#[utoipa::path(get, path = "/v1/loads/{load}/stops/{stop}", params(Named), responses((status = 200, description = "The stop", body = Stop)))]
pub async fn get_stop(State(gateway): Shared, Path(Named { load, stop }): Path<Named>) -> Reply<Stop> {
    let freight = gateway.freight_since(Since { min_height: None }).await?;
    Ok(Json(Stop { appointment: freight.stop((&load, &stop)).await? }))
}
