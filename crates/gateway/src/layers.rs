//! What stands around the handlers, outermost first.
//!
//! Each of the router's layers copies all the layers within it for each request, and is one more chain of boxes to pass through
//! whenever that request is woken. So there are only two, and the steps within each are plain calls.

use std::sync::Arc;

use axum::extract::{Extension, MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

use super::listener::Caller;
use super::workers::Workers;
use super::{Gateway, Shared, dates, metrics, parameters, streams, unsettled, workers};

/// Around every route, and requests that match none.
pub async fn outer(
    State((gateway, workers)): State<(Arc<Gateway>, Workers)>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Response {
    let admit = |request| unsettled::admit(gateway, caller, request, next);
    workers::answer(workers, request, |request| streams::keep_resumable(request, admit)).await
}

/// Around the routes of the OpenAPI document.
pub async fn inner(State(gateway): Shared, route: MatchedPath, request: Request, next: Next) -> Response {
    let (gateway, route) = (&*gateway, route.as_str());
    let date =
        |request| async move { dates::prove_and_date(gateway, route, request, next).await.into_response() };
    let check = |request| async move {
        match parameters::check(gateway, route, request).await {
            Ok(request) => date(request).await,
            Err(refusal) => refusal,
        }
    };
    metrics::measure(gateway, route, request, check).await
}
