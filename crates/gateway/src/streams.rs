//! What every stream of server-sent events needs in order to pass through proxies and to suit `EventSource`.

use std::convert::Infallible;

use axum::extract::{MatchedPath, Request};
use axum::http::header::{ACCEPT, RETRY_AFTER};
use axum::http::{HeaderValue, Method};
use axum::response::{IntoResponse, Response, Sse};
use futures::stream;

use super::cursor::{self, event};
use super::refusal::Refusal;

/// The routes that answer with a stream, as the OpenAPI document spells them.
pub const PATHS: [&str; 4] = [
    "/v1/watch/{path}",
    "/v1/appointment-changes",
    "/v1/facilities/{id}/changes",
    "/v1/facilities/{id}/appointment-changes",
];

/// An `EventSource` never reconnects after a status other than 200. So when one asks, a trouble that will pass is an
/// `error` event, whether the handler met it or the check of the token did.
pub async fn keep_resumable<F>(request: Request, next: impl FnOnce(Request) -> F) -> Response
where
    F: Future<Output = Response>,
{
    let is_stream = |route: &MatchedPath| PATHS.contains(&route.as_str().replace("{*", "{").as_str());
    if request.method() != Method::GET || !request.extensions().get().is_some_and(is_stream) {
        return next(request).await;
    }
    let headers = request.headers();
    let [last_id, accepted] = ["last-event-id", ACCEPT.as_str()].map(|name| headers.get(name)?.to_str().ok());
    let last_id = last_id.filter(|id| cursor::parse("Last-Event-ID", id).is_ok()).map(str::to_owned);
    let reconnects = last_id.is_some() || accepted.is_some_and(|kinds| kinds.contains("text/event-stream"));

    let mut response = Box::pin(next(request)).await;
    if reconnects
        && response.status().is_server_error()
        && let Some(refusal) = response.extensions_mut().remove::<Refusal>()
    {
        // By the standard, a stream's first event clears the reader's last id unless it has one.
        let ending =
            last_id.into_iter().fold(event("error", refusal.in_stream()), |ending, id| ending.id(id));
        let wait = response.headers_mut().remove(RETRY_AFTER).map(|wait| [(RETRY_AFTER, wait)]);
        response = (wait, Sse::new(stream::iter([Ok::<_, Infallible>(ending)]))).into_response();
    }
    // nginx would otherwise hold events back until they fill a buffer.
    response.headers_mut().insert("x-accel-buffering", HeaderValue::from_static("no"));
    response
}
