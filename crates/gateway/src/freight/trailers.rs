//! Trailers' runs, and the space on them.

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use freight::{Capacity, Space, SpaceRequest, TrailerRun, TrailerRuns};

use super::{FreightAnswer, OnDay, Over};
use crate::body::Body;
use crate::once::Once;
use crate::reads::Since;
use crate::shapes::{Ending, Problem};
use crate::{Reply, Shared};

/// Every run on one day, whoever owns it.
#[utoipa::path(get, path = "/v1/trailers", params(OnDay, Since), responses((status = 200, description = "All of them", body = TrailerRuns)))]
pub async fn list_trailers(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Query(on): Query<OnDay>,
) -> Reply<TrailerRuns> {
    Ok(Json(gateway.freight_since(since).await?.trailers(&on.day).await?))
}

/// A trailer's run, and who has space on it.
#[utoipa::path(get, path = "/v1/trailers/{id}/{day}", params(Since), responses((status = 200, description = "The run", body = TrailerRun)))]
pub async fn get_trailer(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path((id, day)): Path<(String, String)>,
) -> Reply<TrailerRun> {
    Ok(Json(gateway.freight_since(since).await?.trailer(&id, &day).await?))
}

/// Offer a trailer's run, or change its size.
///
/// Whoever first makes it owns it, and anyone else gets 403. A size below what is sold gets 409.
#[utoipa::path(
    put,
    path = "/v1/trailers/{id}/{day}",
    params(Over, Once),
    request_body = Capacity,
    responses(
        (status = 200, description = "The run, saved", body = TrailerRun),
        (status = 504, description = "It may still be saved: send it again", body = Problem)
    )
)]
pub async fn put_trailer(
    State(gateway): Shared,
    Path((id, day)): Path<(String, String)>,
    Query(over): Query<Over>,
    headers: HeaderMap,
    Body(Capacity { pallets }): Body<Capacity>,
) -> Reply<TrailerRun> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    Ok(Json(freight.put_trailer(&id, &day, pallets, over.replaces, once.key.as_deref()).await?.value))
}

/// Book pallets on a run, all or none.
#[utoipa::path(post, path = "/v1/trailers/{id}/{day}/space", params(Once), request_body = SpaceRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn book_space(
    State(gateway): Shared,
    Path((id, day)): Path<(String, String)>,
    headers: HeaderMap,
    Body(request): Body<SpaceRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::of(freight.book_space(&id, &day, &request, once.key.as_deref()).await, |space: Space| {
        let (booking, pallets) = (space.id.as_deref().unwrap_or_default(), space.pallets);
        let message = format!("Booked {booking}: {pallets} pallets on {} on {day}", id.trim());
        FreightAnswer { space: Some(space), ..FreightAnswer::new(Ending::Booked, message) }
    })
}

/// Give back the pallets of one of this broker's bookings.
#[utoipa::path(delete, path = "/v1/trailers/{id}/{day}/space/{booking}", params(Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn release_space(
    State(gateway): Shared,
    Path((id, day, booking)): Path<(String, String, String)>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let released = freight.release_space(&id, &day, &booking, once.key.as_deref()).await;
    FreightAnswer::of(released, |()| {
        FreightAnswer::new(Ending::Done, format!("Gave back {booking} on {} on {day}", id.trim()))
    })
}

/// Take back all that one broker has claimed of this broker's trailer on one day.
///
/// Bar the broker first, or it can book again.
#[utoipa::path(delete, path = "/v1/trailers/{id}/{day}/holders/{broker}", params(Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn evict_space(
    State(gateway): Shared,
    Path((id, day, broker)): Path<(String, String, String)>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let evicted = freight.evict_space(&id, &day, &broker, once.key.as_deref()).await;
    FreightAnswer::done(evicted, format!("Evicted {} from {} on {day}", broker.trim(), id.trim()))
}
