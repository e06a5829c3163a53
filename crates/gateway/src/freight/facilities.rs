//! Facilities: their plans, their days and their free doors.

use std::convert::Infallible;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::HeaderMap;
use axum::response::sse::{Event, KeepAlive, Sse};
use freight::{Error, Facilities, Facility, FacilityDay, FreeDoors, Plan, PlanChanges, Stranding, WholePlan};
use futures::{Stream, StreamExt, stream};
use serde::Deserialize;
use utoipa::IntoParams;

use super::{OnDay, Over};
use crate::body::Body;
use crate::cursor::{Ids, Start, event};
use crate::once::Once;
use crate::reads::Since;
use crate::refusal::Refusal;
use crate::shapes::Problem;
use crate::{Reply, Shared};

#[derive(Deserialize, IntoParams)]
pub struct Edit {
    /// Save the plan even if it does not allow some appointments that are booked. The answer lists them.
    #[serde(default)]
    #[param(required = false)]
    strand: bool,
}

impl Edit {
    fn stranding(&self) -> Stranding {
        if self.strand { Stranding::Allow } else { Stranding::Refuse }
    }
}

#[derive(Deserialize, IntoParams)]
pub struct Wanted {
    /// By the facility's clocks.
    #[param(example = "2027-01-04")]
    day: String,
    /// Without it, one slot.
    #[param(minimum = 1, maximum = 1440)]
    minutes: Option<u32>,
    /// The id of an appointment that is to be moved. Its own door and time then count as free.
    moving: Option<String>,
    /// Only the doors that suit this type of load, for its length.
    load_type: Option<String>,
}

/// Every facility, whoever owns it.
#[utoipa::path(get, path = "/v1/facilities", params(Since), responses((status = 200, description = "All of them", body = Facilities)))]
pub async fn list_facilities(State(gateway): Shared, Query(since): Query<Since>) -> Reply<Facilities> {
    Ok(Json(gateway.freight_since(since).await?.facilities().await?))
}

/// A facility's plan.
#[utoipa::path(get, path = "/v1/facilities/{id}", params(Since), responses((status = 200, description = "The facility", body = Facility)))]
pub async fn get_facility(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
) -> Reply<Facility> {
    Ok(Json(gateway.freight_since(since).await?.facility(&id).await?))
}

/// Make a facility, or replace its plan.
///
/// Whoever first makes it owns it, and anyone else gets 403. An edit that would strand an appointment gets 409. So does
/// one that names no version and would drop a closure that is still to come.
#[utoipa::path(
    put,
    path = "/v1/facilities/{id}",
    params(Edit, Over, Once),
    request_body = Plan,
    responses(
        (status = 200, description = "The facility, saved", body = Facility),
        (status = 504, description = "It may still be saved: send it again", body = Problem)
    )
)]
pub async fn put_facility(
    State(gateway): Shared,
    Path(id): Path<String>,
    Query(edit): Query<Edit>,
    Query(over): Query<Over>,
    headers: HeaderMap,
    Body(plan): Body<WholePlan>,
) -> Reply<Facility> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    Ok(Json(
        freight.put_facility(&id, plan, over.replaces, edit.stranding(), once.key.as_deref()).await?.value,
    ))
}

/// Change only some of a facility's plan, or make the facility.
///
/// The changes are made to the plan that is in force when they are saved, so they undo no one else's.
#[utoipa::path(
    patch,
    path = "/v1/facilities/{id}",
    params(Edit, Over, Once),
    request_body = PlanChanges,
    responses(
        (status = 200, description = "The facility, saved", body = Facility),
        (status = 504, description = "It may still be saved: send it again", body = Problem)
    )
)]
pub async fn change_facility(
    State(gateway): Shared,
    Path(id): Path<String>,
    Query(edit): Query<Edit>,
    Query(Over { replaces }): Query<Over>,
    headers: HeaderMap,
    Body(changes): Body<PlanChanges>,
) -> Reply<Facility> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    Ok(Json(
        freight.change_facility(&id, &changes, replaces, edit.stranding(), once.key.as_deref()).await?.value,
    ))
}

/// Each door and time at which an appointment could start on one day.
#[utoipa::path(get, path = "/v1/facilities/{id}/free", params(Wanted, Since), responses((status = 200, description = "Earliest first", body = FreeDoors)))]
pub async fn free_doors(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(wanted): Query<Wanted>,
) -> Reply<FreeDoors> {
    Ok(Json(
        gateway
            .freight_since(since)
            .await?
            .free_of_type(
                &id,
                &wanted.day,
                wanted.minutes,
                wanted.moving.as_deref(),
                wanted.load_type.as_deref(),
            )
            .await?,
    ))
}

/// Who holds a facility's doors on one day.
#[utoipa::path(get, path = "/v1/facilities/{id}/day", params(OnDay, Since), responses((status = 200, description = "Doors against time", body = FacilityDay)))]
pub async fn facility_day(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(on): Query<OnDay>,
) -> Reply<FacilityDay> {
    Ok(Json(gateway.freight_since(since).await?.day(&id, &on.day).await?))
}

/// Hear whenever a facility's plan or doors change.
///
/// A `changes` event holds only `{"height"}`: read the day again. Its id is where to resume. An `error` event holds a
/// `Problem` and ends the stream. A `notice` holds one too, and does not.
#[utoipa::path(
    get,
    path = "/v1/facilities/{id}/changes",
    params(Start, ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn facility_changes(
    State(gateway): Shared,
    Path(id): Path<String>,
    Query(start): Query<Start>,
    headers: HeaderMap,
) -> Result<Sse<impl Stream<Item = Result<Event, Infallible>>>, Refusal> {
    let ((from, doubt), ids) = (start.height(&gateway, &headers).await?, Ids::of(&gateway));
    let freight = gateway.known_freight().await?;
    // Only a fresh read shows that there is no such facility, and only a facility that seems not to exist needs one.
    if let Err(Error::NotFound(_)) = freight.facility(&id).await {
        gateway.freight_since(Since { min_height: None }).await?.facility(&id).await?;
    }
    let place = gateway.client().await?.vouched_place(from);
    let later = stream::unfold(Some(freight.watch_facility(&id, place)?), async |watch| {
        let mut watch = watch?;
        let next = watch.next().await.map(|changes| changes.to.height());
        let watch = next.is_ok().then_some(watch);
        Some((next, watch))
    });
    let events = stream::iter([Ok(from)]).chain(later).map(move |next| match next {
        Ok(height) => event("changes", serde_json::json!({"height": height.0})).id(ids.at(height)),
        Err(error) => event("error", Refusal::from(error).in_stream()),
    });
    Ok(Sse::new(stream::iter(doubt).chain(events).map(Ok)).keep_alive(KeepAlive::default()))
}
