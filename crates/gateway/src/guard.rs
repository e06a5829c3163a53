//! What stands between a request and its handler: who may ask, and how much of the gateway they may hold.

use std::convert::Infallible;
use std::future::{poll_fn, ready};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;

use axum::body::{Bytes, HttpBody, to_bytes};
use axum::extract::{Query, Request};
use axum::http::header::{CONTENT_LENGTH, CONTENT_TYPE, HOST, ORIGIN};
use axum::http::{HeaderValue, Method, StatusCode, Version};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use client::{Kind, Sending};
use futures::{Stream, StreamExt, stream};

use super::body::Room;
use super::calendar::{self, UrlToken};
use super::credential::{Credential, Scope, bearer};
use super::listener::Caller;
use super::long::{Streamed, cut_short};
use super::memory::{BODIES_BYTES_MAX, PIECE_BYTES, hold, paid_until_sent, paid_while_made};
use super::refusal::Refusal;
use super::shapes::Problem;
use super::shares::Share;
use super::tokens::sessions;
use super::{DOCUMENT, Gateway, console};

/// What an operator must be able to watch while the log is stalled.
pub const WATCHED: [&str; 3] = ["/metrics", "/v1/health", "/v1/status"];

pub const POSTED_READ: &str = "/v1/reads";

pub async fn admit(
    gateway: &Gateway,
    caller: Caller,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let (headers, uri, path) = (request.headers(), request.uri(), request.uri().path());
    let header = |name| headers.get(name).map(|value| value.to_str().unwrap_or_default());
    let forbid = |why: &str| Err(Refusal(Kind::Forbidden, why.into()));

    let find = |secret: &str| gateway.tokens.find(secret, caller.is_loopback);
    let subscriber = || {
        let Query(UrlToken { token }) = Query::try_from_uri(uri).ok()?;
        find(&token?).filter(|grant| matches!(grant.token.scope, Scope::Calendar | Scope::Read))
    };
    let (secret, sessions) = (bearer(headers), &gateway.tokens.sessions);
    let session = secret.and_then(|secret| sessions.find(secret, caller.is_loopback));
    let in_header = secret.and_then(find);
    let is_subscriber = in_header.is_none() && path == calendar::PATH;
    let grant = in_header.or_else(|| match path {
        calendar::PATH => subscriber(),
        sessions::PATH if request.method() == Method::POST => {
            gateway.tokens.with_digest(&sessions.redeem(secret?)?, caller.is_loopback)
        }
        _ => None,
    });
    let has_place = caller.let_in(grant.as_ref(), &gateway.connections).await;

    // Another site can point its own name at loopback, but its pages then send that name. Over TLS, a browser has
    // already held the name to the certificate.
    let host = header(HOST).unwrap_or_default();
    let name =
        host.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(host, |(name, _)| name);
    if caller.is_loopback && !["127.0.0.1", "localhost", "[::1]"].contains(&name) {
        return forbid("this gateway answers only to 127.0.0.1 and localhost: put one of those in the URL");
    }
    let scheme = if caller.is_loopback { "http://" } else { "https://" };
    if header(ORIGIN).is_some_and(|origin| origin.strip_prefix(scheme) != Some(host)) {
        return forbid("another site's page may not use this gateway: send the request from a program");
    }
    if path == DOCUMENT || console::has(path) || path == sessions::PATH && request.method() == Method::DELETE
    {
        return Ok(in_json(next.run(request).await).await);
    }
    let Some(grant) = grant else {
        let advice = "send 'Authorization: Bearer TOKEN', with a token from `harborline token create` that has not expired or been revoked. The token in \
            this peer's secrets.toml also works, but only on loopback. A calendar's URL takes only a token of scope calendar";
        let why = secret.and_then(|secret| sessions.why_refused(secret, caller.is_loopback));
        return Err(Refusal(Kind::Unauthenticated, why.unwrap_or(advice).into()));
    };
    let must_be_checked = grant.is_from_disk && !WATCHED.contains(&path);
    if must_be_checked && !gateway.tokens.revocations.is_checked(gateway.config.patience).await {
        let why = "this peer has not been able to read the log since it started, so it cannot tell whether this token \
            has been revoked: try again, or ask /v1/health why";
        return Err(Refusal(Kind::Unavailable, why.into()));
    }
    if grant.revoked.is_cancelled() || grant.token.has_expired() {
        return Err(Refusal::revoked());
    }
    let (token, needed) = (&grant.token, Scope::needed_for(request.method(), path));
    if !token.scope.allows(request.method(), path) {
        let (name, scope) = (&token.name, token.scope);
        let why = format!("nothing changed: token {name} has scope {scope}. Use one of scope {needed}");
        return Err(Refusal(Kind::OutOfScope, why));
    }
    if gateway.drain.begun.is_cancelled() {
        let why = "nothing changed: this peer is stopping. Try again once it has started, or ask another";
        return Err(Refusal(Kind::Unavailable, why.into()));
    }
    if !has_place {
        return Err(Refusal::too_many("connections"));
    }
    if is_subscriber && token.scope != Scope::Calendar {
        return Ok(calendar::for_read_token());
    }
    // The body stays paid for until the handler has done with it.
    let room = Room::new(gateway.body_bytes.share(&grant.body_bytes).into());
    request.extensions_mut().insert(room.clone());
    request.extensions_mut().insert(grant.clone());
    let (work, can_stream) = (Work::of(&request), request.version() > Version::HTTP_10);
    // The token in secrets.toml is the peer's own, and the log names the peer.
    let (authors, name) = (gateway.authors.clone(), Arc::from(token.name.as_str()));
    let is_named = grant.digest != gateway.tokens.owner.digest;
    let note = move |position| {
        if is_named {
            authors.add(position, &name)
        }
    };
    let share = || gateway.body_bytes.share(&grant.body_bytes);
    let mut response = {
        let answer = pin!(client::with_commits(note, next.run(request)));
        in_json(while_allowed(pin!(paid_while_made(answer, share())), &grant, work).await?).await
    };
    if response.headers().get(CONTENT_TYPE).is_some_and(|kind| kind == "text/event-stream") {
        let signed_out = session.map(|session| session.ended).unwrap_or_default().cancelled_owned();
        // The stream can then be resumed.
        let ending = |refusal: Refusal| {
            Ok(format!("event: error\ndata: {}\n\n", serde_json::json!(refusal.in_stream())).into())
        };
        let until_revoked = |body: axum::body::Body| {
            paid_until_sent(body, share(), ending)
                .into_data_stream()
                .take_until(grant.revoked.cancelled_owned())
                .take_until(signed_out)
                .take_until(gateway.drain.begun.clone().cancelled_owned())
        };
        return Ok(response.map(|body| axum::body::Body::from_stream(until_revoked(body))));
    }
    if response.extensions().get::<Streamed>().is_some() {
        let (parts, body) = response.into_parts();
        let revoked = grant.revoked.clone();
        let refusal =
            stream::once(async move { revoked.is_cancelled().then(|| Err(cut_short(Refusal::revoked()))) });
        let pieces = paid_until_sent(body, share(), |refusal| Err(cut_short(refusal))).into_data_stream();
        let pieces =
            pieces.take_until(grant.revoked.clone().cancelled_owned()).chain(refusal.filter_map(ready));
        if can_stream {
            return Ok(Response::from_parts(parts, axum::body::Body::from_stream(pieces)));
        }
        response = Response::from_parts(parts, Box::pin(gather(pieces, share())).await?.into());
    }
    paid_until_read(response, share(), work == Work::Read).await
}

/// All of a long answer, for a caller in HTTP/1.0, which could not tell a body that was cut short from a whole one.
async fn gather(
    pieces: impl Stream<Item = Result<Bytes, axum::Error>>,
    mut share: Share,
) -> Result<Vec<u8>, Refusal> {
    let (mut pieces, mut whole) = (pin!(pieces), Vec::new());
    while let Some(piece) = pieces.next().await {
        whole.extend(piece.map_err(|why| Refusal(Kind::Unavailable, why.to_string()))?);
        hold(&mut share, whole.len())?;
    }
    Ok(whole)
}

/// Whether a request changes nothing. One read is posted, since its keys may not fit in a URL.
pub fn is_read(method: &Method, path: &str) -> bool {
    method.is_safe() || method == Method::POST && path == POSTED_READ
}

/// How a request's work is ended, if its token is revoked or expires meanwhile.
#[derive(Clone, Copy, PartialEq)]
pub enum Work {
    /// It is ended at once.
    Read,
    /// Its caller hears the end of a transaction that has been sent, and no other is sent.
    Plain,
    /// It sends transactions, thousands of them, for as long as it is let run. It is ended at once.
    Batch,
    /// Its transaction is shared with other callers, so it cannot tell whether that has been sent.
    Addition,
    /// It changes tokens or webhooks at once, perhaps its own token, and then only waits to log that.
    Administration,
}

impl Work {
    pub fn of(request: &Request) -> Self {
        let mut parts = request.uri().path().split('/').skip(2);
        match [(); 4].map(|()| parts.next()) {
            _ if is_read(request.method(), request.uri().path()) => Self::Read,
            [Some("appointment-batches"), None, ..]
            | [Some("facilities"), Some(_), Some("evictions"), None] => Self::Batch,
            [Some("additions"), None, ..] => Self::Addition,
            [Some("tokens" | "webhooks"), ..] => Self::Administration,
            _ => Self::Plain,
        }
    }
}

/// Runs `answer` for as long as `grant` allows.
async fn while_allowed(
    mut answer: Pin<&mut impl Future<Output = Result<Response, Refusal>>>,
    grant: &Credential,
    work: Work,
) -> Result<Response, Refusal> {
    let (mut revoked, sending) = (pin!(grant.revoked.cancelled()), Sending::present());
    poll_fn(|context| {
        let is_over = revoked.as_mut().poll(context).is_ready() || grant.token.has_expired();
        if !is_over || work == Work::Administration {
            return answer.as_mut().poll(context);
        }
        if sending.forbid() && work == Work::Plain {
            let polled = answer.as_mut().poll(context);
            if polled.is_ready() || sending.forbid() {
                return polled;
            }
        }
        let why = "this token was revoked while its request ran, so part of the request may have been saved. To finish it, \
            send it again with another token";
        // A read may have noted a stranding, which is no change of its caller's.
        let is_unsure = sending.has_sent() && work != Work::Read || work == Work::Addition;
        Poll::Ready(Err(if is_unsure { Refusal(Kind::Unknown, why.into()) } else { Refusal::revoked() }))
    })
    .await
}

/// Charges a long answer to `share` until its caller has taken it. A writer must hear what became of its write, so its
/// answer is dropped only once its token holds twice what would have a read refused.
async fn paid_until_read(response: Response, mut share: Share, is_read: bool) -> Result<Response, Refusal> {
    let length = response.body().size_hint().exact().map(|length| length as usize);
    let Some(length) = length.filter(|length| *length > PIECE_BYTES) else { return Ok(response) };
    if !is_read {
        if share.is_overdrawn(BODIES_BYTES_MAX) {
            let why = "this write may have been saved, but its answer was dropped, since this token has left too many long \
                answers unread. Read those, and then look at what the write would have changed";
            return Err(Refusal(Kind::Unknown, why.into()));
        }
        share.take(length);
    } else if !share.grow(length, BODIES_BYTES_MAX) {
        return Err(Refusal::too_many("unread answers"));
    }
    let (mut parts, body) = response.into_parts();
    parts.headers.insert(CONTENT_LENGTH, length.into());
    let whole = to_bytes(body, length).await;
    let whole = whole.map_err(|why| Refusal(Kind::Unknown, why.to_string()))?;
    // Each piece is a copy, since a slice would keep all of the answer after it had ceased to be paid for.
    let pieces = (0..length).step_by(PIECE_BYTES).map(move |start| {
        let _paid = &share;
        Ok::<_, Infallible>(Bytes::copy_from_slice(&whole[start..length.min(start + PIECE_BYTES)]))
    });
    Ok(Response::from_parts(parts, axum::body::Body::from_stream(stream::iter(pieces))))
}

/// The router refuses some requests by itself, in plain text or with no words at all.
async fn in_json(response: Response) -> Response {
    let json = HeaderValue::from_static("application/json");
    if !response.status().is_client_error() || response.headers().get(CONTENT_TYPE) == Some(&json) {
        return response;
    }
    let (mut parts, body) = response.into_parts();
    let words = to_bytes(body, 4096).await.unwrap_or_default();
    let words =
        if words.is_empty() { "there is no such request".into() } else { String::from_utf8_lossy(&words) };
    parts.headers.remove(CONTENT_LENGTH);
    parts.headers.insert(CONTENT_TYPE, json);
    let kind = if parts.status == StatusCode::NOT_FOUND { Kind::NotFound } else { Kind::Malformed };
    (parts, axum::Json(Problem::new(Some(kind), format!("{words}: see {DOCUMENT}")))).into_response()
}

impl Scope {
    fn allows(self, method: &Method, path: &str) -> bool {
        match Self::needed_for(method, path) {
            Self::Gate if !method.is_safe() => self == Self::Gate || self >= Self::Book,
            needed => self.includes(needed),
        }
    }

    /// The least scope that may make this request. A route that is not named here needs `Read` or `Dispatch`.
    pub fn needed_for(method: &Method, path: &str) -> Self {
        match path {
            "/metrics" | "/v1/health" | "/v1/status" | "/v1/me" | sessions::PATH => Self::Metrics,
            sessions::CODES_PATH => Self::Admin,
            calendar::PATH if method.is_safe() => Self::Calendar,
            _ if path.starts_with("/v1/tokens") || path.starts_with("/v1/webhooks") => Self::Admin,
            _ => match Vec::from_iter(path.split('/').skip(2))[..] {
                ["facilities", _, "appointments", _, "move"] => Self::Book,
                ["facilities", _, "appointments", ..] => Self::Gate,
                ["facilities"] if method.is_safe() => Self::Gate,
                _ if is_read(method, path) => Self::Read,
                ["facilities" | "barred", ..] | ["trailers", _, _] | ["trailers", _, _, "holders", _] => {
                    Self::Book
                }
                _ => Self::Dispatch,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::shares::Total;
    use super::*;

    #[tokio::test]
    async fn a_long_answer_is_paid_for_until_it_is_read_and_only_a_reads_is_refused() {
        let (all, own) = (Total::default(), Total::default());
        let long = Vec::from_iter((0..3 * PIECE_BYTES + 1).map(|at| (at % 251) as u8));
        let answer = |is_read| paid_until_read(long.clone().into_response(), all.share(&own), is_read);
        let mut held = all.share(&own);
        held.take(BODIES_BYTES_MAX / 2 - 1);
        let (read, written) = (answer(true).await.unwrap(), answer(false).await.unwrap());
        for unread in [read, written] {
            assert_eq!(answer(true).await.unwrap_err().0, Kind::Unavailable);
            assert_eq!(unread.headers()[CONTENT_LENGTH], long.len().to_string());
            assert!(to_bytes(unread.into_body(), usize::MAX).await.unwrap() == long);
        }
        assert!(answer(true).await.is_ok());
    }

    #[tokio::test]
    async fn the_answers_to_writes_that_came_together_are_bounded() {
        let (all, own) = (Total::default(), Total::default());
        let answer = || paid_until_read(vec![0; 2 * PIECE_BYTES].into_response(), all.share(&own), false);
        let mut held = all.share(&own);
        held.take(BODIES_BYTES_MAX - 1);
        let _unread = answer().await.unwrap();
        assert_eq!(answer().await.unwrap_err().0, Kind::Unknown);
    }
}
