//! An owner's work: its visitors, its rulings on them, and whom it bars. At another broker's facility, each route gives 403.

use axum::Json;
use axum::extract::{Extension, Path, Query, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use client::Kind;
use freight::State::{Arrived, Completed, NoShow};
use freight::{
    Appointment, Appointments, Barred, Detention, Evicted, EvictionRequest, Report, Ruling, Search,
    VisitMove, Waiting, Whereabouts,
};
use serde::Deserialize;
use utoipa::IntoParams;

use super::FreightAnswer;
use super::appointments::{Telling, follow, placed};
use crate::body::{Body, Room};
use crate::credential::{Credential, Scope};
use crate::cursor::Start;
use crate::once::Once;
use crate::reads::Since;
use crate::refusal::Refusal;
use crate::shapes::Ending;
use crate::{Reply, Shared, long};

#[derive(Deserialize, IntoParams)]
pub struct Days {
    /// The first day, by the facility's clocks.
    #[param(example = "2027-01-04")]
    from: String,
    /// The last day, at most 365 days later. Without it, the first.
    to: Option<String>,
}

/// Every broker's appointments at this broker's facility, on one day or for one load.
///
/// Without a day, a load is looked for from 24 hours ago on.
#[utoipa::path(get, path = "/v1/facilities/{id}/appointments", params(Search, Since), responses((status = 200, description = "Earliest first", body = Appointments)))]
pub async fn list_visits(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(search): Query<Search>,
) -> Result<impl IntoResponse, Refusal> {
    long::json(gateway.freight_since(since).await?.dock(&id)?.listing(&search).await?).await
}

/// One appointment at this broker's facility, in any state.
#[utoipa::path(get, path = "/v1/facilities/{id}/appointments/{appointment}", params(Whereabouts, Since), responses((status = 200, description = "The appointment", body = Appointment)))]
pub async fn get_visit(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path((id, appointment)): Path<(String, String)>,
    Query(whereabouts): Query<Whereabouts>,
) -> Reply<Appointment> {
    Ok(Json(gateway.freight_since(since).await?.dock(&id)?.visit(&appointment, &whereabouts).await?))
}

/// Approve, mark or evict an appointment at this broker's facility. Its holder is told.
///
/// A token of scope `gate` may give only the states `arrived`, `completed` and `no_show`.
#[utoipa::path(post, path = "/v1/facilities/{id}/appointments/{appointment}/state", params(Once), request_body = Ruling, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn set_state(
    State(gateway): Shared,
    Extension(by): Extension<Credential>,
    Path((id, appointment)): Path<(String, String)>,
    headers: HeaderMap,
    Body(ruling): Body<Ruling>,
) -> Reply<FreightAnswer> {
    let (Once { key }, freight) = gateway.freight_for(&headers).await?;
    let ruled = if by.token.scope == Scope::Gate {
        if ![Arrived, Completed, NoShow].contains(&ruling.state) {
            let why = format!(
                "token {} has scope gate, and can only mark arrived, completed or no_show",
                by.token.name
            );
            return Err(Refusal(Kind::OutOfScope, why));
        }
        Box::pin(freight.dock(&id)?.rule_at_gate(&appointment, &ruling, key.as_deref())).await
    } else {
        Box::pin(freight.dock(&id)?.rule(&appointment, &ruling, key.as_deref())).await
    };
    FreightAnswer::done(ruled, format!("Appointment {appointment} was set to {}", ruling.state))
}

/// Give an appointment at this broker's facility another start, door or length. It keeps its id and its holder, who is told.
///
/// Unless the result is `booked` or `unknown`, it stands as it was.
#[utoipa::path(post, path = "/v1/facilities/{id}/appointments/{appointment}/move", params(Once), request_body = VisitMove, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn move_visit(
    State(gateway): Shared,
    Path((id, appointment)): Path<(String, String)>,
    headers: HeaderMap,
    Body(to): Body<VisitMove>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    let moved = freight.dock(&id)?.move_visit(&appointment, &to, once.key.as_deref()).await;
    FreightAnswer::of(moved, |appointment| placed("Moved", appointment))
}

/// How many requests wait for approval at this broker's facility.
#[utoipa::path(get, path = "/v1/facilities/{id}/waiting", params(Since), responses((status = 200, description = "The count", body = Waiting)))]
pub async fn count_waiting(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
) -> Reply<Waiting> {
    Ok(Json(gateway.freight_since(since).await?.dock(&id)?.waiting().await?))
}

/// A line for each visit to this broker's facility on some days, with its lateness and its detention.
#[utoipa::path(get, path = "/v1/facilities/{id}/visits.csv", params(Detention, Since), responses((status = 200, description = "Earliest first", content_type = "text/csv", body = String)))]
pub async fn visits_csv(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(which): Query<Detention>,
) -> Result<impl IntoResponse, Refusal> {
    let freight = gateway.freight_since(since).await?;
    long::csv(freight.dock(&id)?.listing(&which.search()).await?, which, freight.broker_name().into()).await
}

/// Evict each of one broker's appointments here that has not ended or been marked.
///
/// Bar the broker first, or it can book again.
#[utoipa::path(post, path = "/v1/facilities/{id}/evictions", params(Once), request_body = EvictionRequest, responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn evict_broker(
    State(gateway): Shared,
    Path(id): Path<String>,
    headers: HeaderMap,
    Body(request): Body<EvictionRequest>,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::of(
        freight.dock(&id)?.evict_all(&request, once.key.as_deref()).await,
        |Evicted { evicted, remaining }| {
            let broker = request.broker.trim();
            let message = match (evicted, remaining) {
                (0, 0) => format!("{broker} has nothing left to evict"),
                (_, 0) => format!("Evicted {evicted} of {broker}'s appointments"),
                _ => format!(
                    "Evicted {evicted} of {broker}'s appointments (it still has {remaining}: bar it, and evict again)"
                ),
            };
            FreightAnswer {
                evicted: Some(evicted),
                remaining: Some(remaining),
                ..FreightAnswer::new(if remaining > 0 { Ending::Partial } else { Ending::Done }, message)
            }
        },
    )
}

/// Follow every change to the appointments at this broker's facility.
///
/// The events are those of `/v1/appointment-changes`, and each appointment names its `holder`.
#[utoipa::path(
    get,
    path = "/v1/facilities/{id}/appointment-changes",
    params(Start, Telling, ("Last-Event-ID" = Option<String>, Header, description = "Takes the place of `from`", pattern = "^[0-9]{1,18}(@[0-9a-f]{16})?$")),
    responses((status = 200, description = "Events", content_type = "text/event-stream", body = String))
)]
pub async fn visit_changes(
    State(gateway): Shared,
    Path(id): Path<String>,
    Query(start): Query<Start>,
    Query(telling): Query<Telling>,
    Extension(room): Extension<Room>,
    headers: HeaderMap,
) -> impl IntoResponse {
    follow(gateway, Some(id), (start, telling), room, headers).await
}

/// Each broker's dwell, late cancellations and no-shows at this broker's facility.
#[utoipa::path(get, path = "/v1/facilities/{id}/report", params(Days, Since), responses((status = 200, description = "A line for each broker", body = Report)))]
pub async fn report(
    State(gateway): Shared,
    Query(since): Query<Since>,
    Path(id): Path<String>,
    Query(Days { from, to }): Query<Days>,
) -> Reply<Report> {
    Ok(Json(
        gateway.freight_since(since).await?.dock(&id)?.report(&from, to.as_ref().unwrap_or(&from)).await?,
    ))
}

/// The same report, for a spreadsheet.
#[utoipa::path(get, path = "/v1/facilities/{id}/report.csv", params(Days, Since), responses((status = 200, description = "A row for each broker", content_type = "text/csv", body = String)))]
pub async fn report_csv(
    gateway: Shared,
    since: Query<Since>,
    id: Path<String>,
    days: Query<Days>,
) -> Result<impl IntoResponse, Refusal> {
    Ok(([(CONTENT_TYPE, "text/csv; charset=utf-8")], report(gateway, since, id, days).await?.to_csv()))
}

/// The brokers that this one has barred.
#[utoipa::path(get, path = "/v1/barred", params(Since), responses((status = 200, description = "Their names", body = Barred)))]
pub async fn list_barred(State(gateway): Shared, Query(since): Query<Since>) -> Reply<Barred> {
    Ok(Json(gateway.freight_since(since).await?.barred().await?))
}

/// Bar a broker from all of this broker's facilities and trailers.
///
/// Its bookings, moves and cancellations there are then `denied`. What it has booked stands until that is evicted.
#[utoipa::path(put, path = "/v1/barred/{broker}", params(Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn bar(
    State(gateway): Shared,
    Path(broker): Path<String>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::done(
        freight.set_barred(&broker, true, once.key.as_deref()).await,
        format!("Barred {broker}"),
    )
}

/// Lift a bar.
#[utoipa::path(delete, path = "/v1/barred/{broker}", params(Once), responses((status = 200, description = "What became of it", body = FreightAnswer)))]
pub async fn lift_bar(
    State(gateway): Shared,
    Path(broker): Path<String>,
    headers: HeaderMap,
) -> Reply<FreightAnswer> {
    let (once, freight) = gateway.freight_for(&headers).await?;
    FreightAnswer::done(
        freight.set_barred(&broker, false, once.key.as_deref()).await,
        format!("Lifted the bar on {broker}"),
    )
}
