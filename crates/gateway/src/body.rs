//! Reads a request's JSON body, within its token's share of the gateway's memory.

use std::pin::pin;
use std::sync::Arc;

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::StreamExt;
use parking_lot::Mutex;
use proofs::transaction::TRANSACTION_BYTES_MAX;
use serde::de::DeserializeOwned;

use super::DOCUMENT;
use super::grant::Grant;
use super::refusal::Refusal;
use super::shares::Share;

/// JSON may spell one byte with six, so this fits any transaction that is within the limits.
const BODY_BYTES_MAX: usize = 8 * TRANSACTION_BYTES_MAX;
/// For the requests and the unread answers of all tokens together.
pub const BODIES_BYTES_MAX: usize = 512 << 20;
/// A sender hears an answer only once it has finished sending, so a body that is too long is read this far.
const DISCARD_BYTES_MAX: usize = 256 << 20;

/// What a request's body has taken of its token's share.
pub type Room = Arc<Mutex<Share>>;

/// A JSON body, whatever type its sender says that it has.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, _: &S) -> Result<Self, Refusal> {
        let cut_short = match super::once::Once::of(request.headers()) {
            Ok(once) if once.key.is_some() => client::Error::unsettled("the body was cut short").into(),
            _ => Refusal::bad("the body was cut short: send it again"),
        };
        // A sender can hold its body back for as long as it likes, so a token must still be good at the last byte.
        let revoked =
            request.extensions().get::<Grant>().map(|grant| grant.revoked.clone()).unwrap_or_default();
        let room = request.extensions().get::<Room>().cloned();
        let fits = |bytes| room.as_ref().is_none_or(|room| room.lock().grow(bytes, BODIES_BYTES_MAX));
        let mut chunks = pin!(request.into_body().into_data_stream().take_until(revoked.cancelled()));
        let (mut bytes, mut len) = (Vec::new(), 0);
        while len <= DISCARD_BYTES_MAX
            && let Some(chunk) = chunks.next().await
        {
            let chunk = chunk.map_err(|_| cut_short.clone())?;
            let is_whole = bytes.len() == len;
            len += chunk.len();
            if is_whole && len <= BODY_BYTES_MAX && fits(chunk.len()) {
                bytes.extend(chunk);
            }
        }
        if revoked.is_cancelled() {
            return Err(Refusal::revoked());
        }
        if len > BODY_BYTES_MAX {
            let advice = format!("a transaction holds at most {} KiB: split it", TRANSACTION_BYTES_MAX >> 10);
            return Err(Refusal(StatusCode::PAYLOAD_TOO_LARGE, advice));
        }
        if bytes.len() < len {
            return Err(Refusal::too_many("long requests"));
        }
        let malformed = |why| Refusal::bad(format!("the body is not what {DOCUMENT} describes: {why}"));
        super::json::parse(&bytes).map(Self).map_err(malformed)
    }
}
