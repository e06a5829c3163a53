//! Reads a request's JSON body, within its token's share of the gateway's memory.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::{FromRequest, Request};
use client::Kind;
use freight::BatchRequest;
use freight::typed::json;
use futures::StreamExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use proofs::transaction::TRANSACTION_BYTES_MAX;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

use super::credential::Credential;
use super::memory::{BODIES_BYTES_MAX, PIECE_BYTES};
use super::once::Once;
use super::refusal::Refusal;
use super::shares::Share;
use super::{DOCUMENT, Gateway};

/// JSON may spell one byte with six, so this fits any transaction that is within the limits.
const BODY_BYTES_MAX: usize = 8 * TRANSACTION_BYTES_MAX;
/// A sender that is silent for this long within a body has gone, and what it has sent is freed.
const SILENCE_MAX: Duration = Duration::from_secs(120);
/// A sender hears an answer only once it has finished sending, so a body that is too long is read this far.
const DISCARD_BYTES_MAX: usize = 256 << 20;

/// What a request's body has taken of its token's share.
pub type Room = Arc<Mutex<Share>>;

/// A JSON body, whatever type its sender says that it has.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned + Send> FromRequest<Arc<Gateway>> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, gateway: &Arc<Gateway>) -> Result<Self, Refusal> {
        let (once, bytes) = (Once::of(request.headers()), read(request).await?);
        let malformed = |why| Refusal::bad(format!("the body is not what {DOCUMENT} describes: {why}"));
        let (value, loss) = json::parse_lossy(&bytes).map_err(malformed)?;
        if let Some(loss) = loss {
            refuse_unless_repeat(gateway, once?, &bytes, malformed(loss)).await?;
        }
        Ok(Self(value))
    }
}

/// For a `body` that release 9647447a took. A request whose key has been used saves nothing more, and is owed its first answer.
pub fn refuse_unless_repeat<'a>(
    gateway: &'a Gateway,
    once: Once,
    body: &'a [u8],
    refusal: Refusal,
) -> BoxFuture<'a, Result<(), Refusal>> {
    Box::pin(async move {
        let Some(key) = &once.key else { return Err(refusal) };
        let freight = gateway.fresh_freight().await;
        let freight = freight.map_err(|Refusal(_, why)| client::Error::unsettled(why))?;
        let is_repeat = match json::parse_lossy::<BatchRequest>(body) {
            Ok((batch, _)) if !batch.appointments.is_empty() => freight.has_begun(&batch, key).await?,
            _ => freight.has_used(key).await?,
        };
        if is_repeat { Ok(()) } else { Err(refusal) }
    })
}

pub async fn read(request: Request) -> Result<Vec<u8>, Refusal> {
    let has_key = Once::of(request.headers()).is_ok_and(|once| once.key.is_some());
    let cut_short = || match has_key {
        true => client::Error::unsettled("the body was cut short").into(),
        false => Refusal::bad("the body was cut short: send it again"),
    };
    // A sender can hold its body back for as long as it likes, so a token must still be good at the last byte.
    let revoked =
        request.extensions().get::<Credential>().map(|grant| grant.revoked.clone()).unwrap_or_default();
    let room = request.extensions().get::<Room>().cloned();
    let fits = |more, len| match room.as_ref().map(|room| room.lock()) {
        Some(mut room) if len > PIECE_BYTES => room.grow(more, BODIES_BYTES_MAX),
        room => {
            room.into_iter().for_each(|mut room| room.take(more));
            true
        }
    };
    let mut chunks = pin!(request.into_body().into_data_stream().take_until(revoked.cancelled()));
    let (mut bytes, mut len) = (Vec::new(), 0);
    while len <= DISCARD_BYTES_MAX
        && let Some(chunk) = timeout(SILENCE_MAX, chunks.next()).await.map_err(|_| cut_short())?
    {
        let chunk = chunk.map_err(|_| cut_short())?;
        let is_whole = bytes.len() == len;
        len += chunk.len();
        if is_whole && len <= BODY_BYTES_MAX && fits(chunk.len(), len) {
            bytes.extend_from_slice(&chunk);
        }
    }
    if revoked.is_cancelled() {
        return Err(Refusal::revoked());
    }
    if len > BODY_BYTES_MAX {
        let advice = format!(
            "a request's body has at most {} MiB: split it. A workbook is smaller without its pictures, or as CSV",
            BODY_BYTES_MAX >> 20
        );
        return Err(Refusal(Kind::TooLarge, advice));
    }
    if bytes.len() < len {
        return Err(Refusal::too_many("long requests"));
    }
    Ok(bytes)
}
