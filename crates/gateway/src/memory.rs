//! Charges a token for what its requests hold: what they have fetched from peers, and what they have reserved for work that expands them.
//! That covers every route, so no handler need know how long its answer may be. The client bounds how many transactions are under way.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use axum::body::{Body, Bytes};
use axum::response::Response;
use client::{Sending, count_held};
use futures::{StreamExt, stream};

use super::refusal::Refusal;
use super::shares::Share;

/// For the requests and the unread answers of all tokens together.
pub const BODIES_BYTES_MAX: usize = 512 << 20;
/// A connection may hold this much of an answer, whatever else its token holds.
pub const PIECE_BYTES: usize = 64 << 10;

/// Makes `share` worth `bytes`. It is refused growth only for what other requests hold, so one answer can be of any length. No one
/// request counts for so much that it keeps other tokens out.
pub fn hold(share: &mut Share, bytes: usize) -> Result<(), Refusal> {
    let bytes = bytes.min(BODIES_BYTES_MAX / 2);
    let is_free = bytes <= share.give_back().max(PIECE_BYTES);
    if is_free {
        share.take(bytes);
    } else if !share.grow(bytes, BODIES_BYTES_MAX) {
        return Err(Refusal::too_many("batches, long reads and watches"));
    }
    Ok(())
}

/// Stops a request that outgrows `share`. One that has sent a transaction goes on, and its token is refused more all the sooner.
pub fn paid_while_made<'a>(
    mut answer: Pin<&'a mut (impl Future<Output = Response> + 'a)>,
    mut share: Share,
) -> impl Future<Output = Result<Response, Refusal>> + 'a {
    let mut held = 0usize;
    poll_fn(move |context| {
        let (polled, bytes) = count_held(|| answer.as_mut().poll(context));
        held = held.saturating_add_signed(bytes);
        if polled.is_pending()
            && bytes != 0
            && let Err(refusal) = hold(&mut share, held)
        {
            if Sending::present().forbid_unless_begun() {
                return Poll::Ready(Err(refusal));
            }
            share.take(held.min(BODIES_BYTES_MAX / 2));
        }
        polled.map(Ok)
    })
}

/// Charges each of `pieces` from its first read until its caller is ready for another. A stream that outgrows `share` ends with what
/// `ending` makes of its refusal.
pub fn paid_until_sent(
    pieces: Body,
    mut share: Share,
    ending: fn(Refusal) -> Result<Bytes, axum::Error>,
) -> Body {
    let (mut pieces, mut held, mut has_sent) = (Some(pieces.into_data_stream()), 0usize, false);
    Body::from_stream(stream::poll_fn(move |context| {
        let Some(stream) = &mut pieces else { return Poll::Ready(None) };
        let (polled, bytes) = count_held(|| stream.poll_next_unpin(context));
        // One read may give many events, which have all been sent only when the stream waits again.
        if std::mem::replace(&mut has_sent, polled.is_ready()) && polled.is_pending() {
            held = 0;
        }
        held = match bytes > 0 && polled.is_ready() {
            true => held.max(bytes.unsigned_abs()),
            false => held.saturating_add_signed(bytes),
        };
        let unsent = if let Poll::Ready(Some(Ok(piece))) = &polled { piece.len() } else { 0 };
        let Err(refusal) = hold(&mut share, held + unsent) else { return polled };
        pieces = None;
        Poll::Ready(Some(ending(refusal)))
    }))
}
