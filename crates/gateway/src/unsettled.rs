//! When a call with a request key does not reach the client library, nothing is known of its request, and this says so.

use std::sync::Arc;

use axum::Json;
use axum::extract::Request;
use axum::http::header::RETRY_AFTER;
use axum::http::{HeaderName, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use client::{Ending, Kind};
use serde_json::json;

use super::credential::Scope;
use super::listener::Caller;
use super::once::HEADER;
use super::refusal::Refusal;
use super::shapes::Answer;
use super::{Gateway, guard};

/// Speaks of one refused call, and not of its request. Only the caller knows whether it has made others under that key.
const SENT: &str = "harborline-sent";

/// Stands around all else, so that no route can tell a request that has a key that nothing changed because of some
/// trouble of this gateway's, or of the caller's token.
pub async fn admit(gateway: Arc<Gateway>, caller: Caller, request: Request, next: Next) -> Response {
    // Tokens and webhooks are not in the log, and take no key.
    let (method, path) = (request.method(), request.uri().path());
    let writes_log = !method.is_safe()
        && matches!(Scope::needed_for(method, path), Scope::Gate | Scope::Dispatch | Scope::Book);
    let key = request.headers().get(HEADER).filter(|_| writes_log).cloned();
    // These answer with what they saved, and so have no `result` to look at.
    let saves_plan = [Method::PUT, Method::PATCH].contains(method)
        && !path.starts_with("/v1/barred/")
        && !path.starts_with("/v1/loads/")
        && !path.starts_with("/v1/appointments/");
    let status = if saves_plan || path == "/v1/appointment-batches" {
        StatusCode::GATEWAY_TIMEOUT
    } else {
        StatusCode::OK
    };
    let work = client::with_retry_after(client::with_replay(guard::admit(&gateway, caller, request, next)));
    let (((admitted, _), retry_after), has_sent) = client::with_has_sent(work).await;
    let refuses_token = |response: &Response| response.extensions().get().is_some_and(Refusal::is_of_token);
    let was_admitted = admitted.as_ref().is_ok_and(|response| !refuses_token(response));
    let mut response = admitted.into_response();
    if let Some(wait) = retry_after {
        response.headers_mut().insert(RETRY_AFTER, (wait.as_secs_f64().round() as u64).into());
        if !has_sent {
            response.headers_mut().insert(SENT, HeaderValue::from_static("nothing"));
        }
    }
    let refusal = response.extensions().get::<Refusal>().cloned();
    let doubt = match refusal.clone().filter(|_| key.is_some()) {
        Some(Refusal(Kind::Unknown, words)) => Some(words),
        Some(Refusal(kind, why)) if kind.ending() == Ending::Failed || !was_admitted => {
            Some(client::Error::unsettled(why).to_string())
        }
        _ => None,
    };
    if writes_log {
        // Anyone can send a bad token, and must not set off an alert by that.
        let told = |Refusal(kind, _)| {
            if doubt.is_some() && kind.ending() != Ending::Denied { Kind::Unknown } else { kind }
        };
        gateway.metrics.count_write(&response, refusal.map(told));
    }
    response.headers_mut().extend(key.map(|key| (HeaderName::from_static(HEADER), key)));
    let Some(words) = doubt else { return response };
    let mut body = json!(Answer::unknown(words.clone()));
    if was_admitted {
        *response.status_mut() = status;
    }
    if !response.status().is_success() {
        (body["error"], body["kind"]) = (words.into(), json!(Kind::Unknown));
    }
    response.map(|_| Json(body).into_response().into_body())
}
