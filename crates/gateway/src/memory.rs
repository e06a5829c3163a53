//! Charges a token for the answers and events that are being made for it, by what their handlers have fetched from peers.
//! That covers every read, so no handler need know how long its answer may be. The client bounds how many writes are under way.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use axum::body::{Body, Bytes};
use axum::response::Response;
use client::count_fetched;
use futures::{StreamExt, stream};

use super::body::BODIES_BYTES_MAX;
use super::refusal::Refusal;
use super::shares::Share;

/// A connection may hold this much of an answer, whatever else its token holds.
pub const PIECE_BYTES: usize = 64 << 10;

/// Makes `share` worth `bytes`. It is refused growth only for what other requests hold, so one answer can be of any length.
pub fn hold(share: &mut Share, bytes: usize) -> Result<(), Refusal> {
    let is_free = bytes <= share.give_back().max(PIECE_BYTES);
    if is_free {
        share.take(bytes);
    } else if !share.grow(bytes, BODIES_BYTES_MAX) {
        return Err(Refusal::too_many("long reads and watches"));
    }
    Ok(())
}

/// Stops a read that outgrows `share`.
pub async fn paid_while_made(
    answer: impl Future<Output = Response>,
    mut share: Share,
) -> Result<Response, Refusal> {
    let (mut answer, mut fetched) = (pin!(answer), 0);
    poll_fn(|context| {
        let (polled, bytes) = count_fetched(|| answer.as_mut().poll(context));
        fetched += bytes;
        if polled.is_pending() {
            hold(&mut share, fetched)?;
        }
        polled.map(Ok)
    })
    .await
}

/// Charges each of `events` from its first read until its caller is ready for another. A stream that outgrows `share` ends
/// with an `error` event, and can be resumed.
pub fn paid_until_sent(events: Body, mut share: Share) -> Body {
    let (mut events, mut fetched, mut has_sent) = (Some(events.into_data_stream()), 0, false);
    Body::from_stream(stream::poll_fn(move |context| {
        let Some(stream) = &mut events else { return Poll::Ready(None) };
        let (polled, bytes) = count_fetched(|| stream.poll_next_unpin(context));
        // One read may give many events, which have all been sent only when the stream waits again.
        if std::mem::replace(&mut has_sent, polled.is_ready()) && polled.is_pending() {
            fetched = 0;
        }
        fetched = if bytes > 0 && polled.is_ready() { bytes.max(fetched) } else { fetched + bytes };
        let unsent = if let Poll::Ready(Some(Ok(event))) = &polled { event.len() } else { 0 };
        let Err(refusal) = hold(&mut share, fetched + unsent) else { return polled };
        events = None;
        Poll::Ready(Some(Ok(Bytes::from(format!(
            "event: error\ndata: {}\n\n",
            serde_json::json!(refusal.in_stream())
        )))))
    }))
}
