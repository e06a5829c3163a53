//! Request keys over HTTP. The client library decides how a request that has one ends. When a call does not get
//! that far, nothing is known of its request, and this says so.

use axum::Json;
use axum::extract::{Extension, Request};
use axum::http::{HeaderMap, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use serde_json::json;
use utoipa::IntoParams;

use super::Shared;
use super::door::Caller;
use super::guard::{self, Refusal};
use super::shapes::Answer;
use super::tokens::Scope;

const HEADER: &str = "idempotency-key";

#[derive(IntoParams)]
#[into_params(parameter_in = Header)]
pub struct Once {
    /// Names the request. Sent again with the same body, to any of this broker's peers and at any time, it does
    /// nothing more and gives the first result or refusal. With another body it is refused. A gateway that cannot learn
    /// how the request ends says `unknown`, with no ticket: send it again with the same key. The gateway's answer
    /// repeats this header. One that lacks it, as a proxy's does, says nothing of the request. The key may be bare or in
    /// double quotes, and cannot be empty.
    #[param(rename = "Idempotency-Key", pattern = r#"[^\s"\x85]|^\s*"\s*$|"\s*"\s*""#)]
    pub key: Option<String>,
}

impl Once {
    pub fn of(headers: &HeaderMap) -> Result<Self, Refusal> {
        let mut keys = headers.get_all(HEADER).into_iter().map(|key| str::from_utf8(key.as_bytes()));
        let key = keys
            .next()
            .transpose()
            .map_err(|_| Refusal::bad("an Idempotency-Key is UTF-8 text: choose another"))?;
        if keys.any(|other| other.ok() != key) {
            return Err(Refusal::bad("the request has two Idempotency-Key headers that differ: send one"));
        }
        // The client library is given the key as it was typed, which is how the first release stored it.
        key.map(client::RequestKey::parse).transpose()?;
        let key = key.map(str::to_owned);
        Ok(Self { key })
    }
}

/// Stands around all else, so that no route can tell a request that has a key that nothing changed because of some
/// trouble of this gateway's, or of the caller's token.
pub async fn admit(gateway: Shared, caller: Extension<Caller>, request: Request, next: Next) -> Response {
    // Tokens and webhooks are not in the log, and take no key.
    let writes_log = Scope::needed_for(request.method(), request.uri().path()) == Scope::Book;
    let key = request.headers().get(HEADER).filter(|_| writes_log).cloned();
    // A `PUT` answers with what it saved, and so has no `result` to look at.
    let status = if [Method::PUT, Method::PATCH].contains(request.method()) {
        StatusCode::GATEWAY_TIMEOUT
    } else {
        StatusCode::OK
    };
    let admitted = guard::admit(gateway, caller, request, next).await;
    let refuses_token = |response: &Response| response.extensions().get().is_some_and(Refusal::is_of_token);
    let was_admitted = admitted.as_ref().is_ok_and(|response| !refuses_token(response));
    let mut response = admitted.into_response();
    let Some(key) = key else { return response };
    response.headers_mut().insert(HEADER, key);
    let words = match response.extensions_mut().remove::<Refusal>() {
        Some(Refusal(StatusCode::GATEWAY_TIMEOUT, words)) => words,
        Some(Refusal(status, why)) if status.is_server_error() || !was_admitted => {
            client::Error::unsettled(why).to_string()
        }
        _ => return response,
    };
    let mut body = json!(Answer::unknown(words.clone()));
    if was_admitted {
        *response.status_mut() = status;
    }
    if !response.status().is_success() {
        body["error"] = words.into();
    }
    response.map(|_| Json(body).into_response().into_body())
}
