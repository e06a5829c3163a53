//! A caller's connection to a relay, which pays for each packet that it brings until that has been passed on.
//!
//! The library counts only packets, for each receiver by itself, so receivers that read slowly could fill the memory.
//! A packet cannot be taken back from the library. So receivers that have lately fallen behind may use only half of a
//! budget, and the other half is left for the bursts of those that keep up.

use std::collections::{HashMap, HashSet};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{Sink, SinkExt, Stream, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use iroh_relay::protos::common::FrameType;
use iroh_relay::protos::streams::StreamError;
use iroh_relay::{ExportKeyingMaterial, MAX_PACKET_SIZE};
use parking_lot::Mutex;
use proofs::PeerKey;
use tokio_websockets::{Limits, Message, ServerBuilder, WebSocketStream};

use crate::queue::{Charge, MemoryPool, OVERHEAD_BYTES};
use crate::table::Table;

/// Four links' windows.
const RECEIVER_BYTES_MAX: usize = 2 << 20;
/// Half of it is for keys in the address book, and half for all others.
const RELAYED_BYTES_MAX: usize = 128 << 20;
/// A receiver has fallen behind if a packet waits this long for it, or finds no room.
const WAIT_MAX: Duration = Duration::from_millis(500);
/// That is remembered for one or two generations, each of which ends at this age or this size.
const GENERATION: Duration = Duration::from_secs(10);
const GENERATION_KEYS_MAX: usize = 16 << 10;

/// What a relay holds for those who have yet to read it.
pub struct Backlog {
    by_receiver: Mutex<HashMap<PeerKey, usize>>,
    laggards: Mutex<Laggards>,
    /// For strangers, and for peers.
    budgets: [MemoryPool; 2],
}

/// The receivers that have lately fallen behind, in two generations of which the first is the newer.
struct Laggards {
    keys: [HashSet<PeerKey>; 2],
    since: Instant,
}

impl Laggards {
    fn has(&mut self, receiver: &PeerKey) -> bool {
        if self.since.elapsed() >= GENERATION || self.keys[0].len() >= GENERATION_KEYS_MAX {
            (self.keys[1], self.since) = (std::mem::take(&mut self.keys[0]), Instant::now());
        }
        self.keys.iter().any(|keys| keys.contains(receiver))
    }

    fn note(&mut self, receiver: PeerKey) {
        self.keys[0].insert(receiver);
    }
}

struct Packet {
    frame: Vec<u8>,
    receiver: PeerKey,
    arrived: Instant,
    backlog: Arc<Backlog>,
    _charge: Charge,
}

impl Default for Backlog {
    fn default() -> Self {
        let laggards = Mutex::new(Laggards { keys: Default::default(), since: Instant::now() });
        // A budget lends twice its size.
        Self {
            by_receiver: Mutex::default(),
            laggards,
            budgets: [(); 2].map(|()| MemoryPool::new(RELAYED_BYTES_MAX / 4)),
        }
    }
}

impl Backlog {
    /// A copy of `frame` that is paid for while any part of it is held, unless there is no room.
    pub fn hold(self: &Arc<Self>, frame: &[u8], receiver: PeerKey, is_known: bool) -> Option<Bytes> {
        let (mut by_receiver, bytes) = (self.by_receiver.lock(), frame.len() + OVERHEAD_BYTES);
        let held = by_receiver.get(&receiver).copied().unwrap_or_default();
        let budget = &self.budgets[usize::from(is_known)];
        // Each may hold as much as is still free, so slow readers leave the next receiver as much as each of them has.
        let is_laggard = self.laggards.lock().has(&receiver);
        let free = budget.left().saturating_sub(if is_laggard { RELAYED_BYTES_MAX / 4 } else { 0 });
        let has_room = held + bytes <= MemoryPool::FREE_BYTES || held < free.min(RECEIVER_BYTES_MAX);
        let Some(charge) = budget.charge(held, bytes).filter(|_| has_room) else {
            // A laggard finds no room whenever others lag too, so only its own slowness keeps it one.
            if !is_laggard {
                self.laggards.lock().note(receiver);
            }
            return None;
        };
        by_receiver.insert(receiver, held + bytes);
        drop(by_receiver);
        // The frame itself would keep all of the buffer that it was read into.
        Some(Bytes::from_owner(Packet {
            frame: frame.into(),
            receiver,
            arrived: Instant::now(),
            backlog: self.clone(),
            _charge: charge,
        }))
    }
}

impl AsRef<[u8]> for Packet {
    fn as_ref(&self) -> &[u8] {
        &self.frame
    }
}

impl Drop for Packet {
    fn drop(&mut self) {
        if self.arrived.elapsed() >= WAIT_MAX {
            self.backlog.laggards.lock().note(self.receiver);
        }
        let mut by_receiver = self.backlog.by_receiver.lock();
        let held = by_receiver.remove(&self.receiver).unwrap_or_default();
        let left = held.saturating_sub(self.frame.len() + OVERHEAD_BYTES);
        by_receiver.extend((left > 0).then_some((self.receiver, left)));
    }
}

/// Whom `frame` is for, unless it is for the relay itself. A type that is spelled at length is `Err`.
pub fn receiver_of(frame: &[u8]) -> Result<Option<PeerKey>, ()> {
    const PACKETS: [u8; 2] =
        [FrameType::ClientToRelayDatagram as u8, FrameType::ClientToRelayDatagramBatch as u8];
    match frame.split_first().ok_or(())? {
        (64.., _) => Err(()),
        (kind, rest) if PACKETS.contains(kind) => Ok(Some(PeerKey(*rest.first_chunk().ok_or(())?))),
        _ => Ok(None),
    }
}

/// The frames of one WebSocket. Packets that there is no room for are dropped, as a router would drop them.
pub struct Frames {
    socket: WebSocketStream<TokioIo<Upgraded>>,
    table: Arc<Mutex<Table>>,
    backlog: Arc<Backlog>,
}

impl Frames {
    pub fn new(socket: Upgraded, table: Arc<Mutex<Table>>, backlog: Arc<Backlog>) -> Self {
        let limits = Limits::default().max_payload_len(Some(1 + MAX_PACKET_SIZE));
        Self { socket: ServerBuilder::new().limits(limits).serve(TokioIo::new(socket)), table, backlog }
    }
}

impl Stream for Frames {
    type Item = Result<Bytes, StreamError>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Self::Item>> {
        loop {
            // A WebSocket's own pings end it too, since their answers would queue without a bound.
            let message = ready!(self.socket.poll_next_unpin(cx)).and_then(Result::ok);
            let Some(frame) = message.filter(Message::is_binary).map(Message::into_payload) else {
                return Poll::Ready(None);
            };
            let kept = match receiver_of(&frame) {
                Err(()) => return Poll::Ready(None),
                Ok(None) => Some(frame.into()),
                Ok(Some(receiver)) => {
                    let is_known = self.table.lock().knows(&receiver);
                    self.backlog.hold(&frame, receiver, is_known)
                }
            };
            if kept.is_some() {
                return Poll::Ready(kept.map(Ok));
            }
        }
    }
}

impl Sink<Bytes> for Frames {
    type Error = StreamError;

    fn poll_ready(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.socket.poll_ready_unpin(cx).map_err(StreamError::from_std)
    }

    fn start_send(mut self: Pin<&mut Self>, frame: Bytes) -> Result<(), StreamError> {
        self.socket.start_send_unpin(Message::binary(frame)).map_err(StreamError::from_std)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.socket.poll_flush_unpin(cx).map_err(StreamError::from_std)
    }

    fn poll_close(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<(), StreamError>> {
        self.socket.poll_close_unpin(cx).map_err(StreamError::from_std)
    }
}

/// There is no TLS here, so a caller proves its key by a challenge.
impl ExportKeyingMaterial for Frames {
    fn export_keying_material<T: AsMut<[u8]>>(&self, _: T, _: &[u8], _: Option<&[u8]>) -> Option<T> {
        None
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// How many bytes a relay holds for one more receiver, beside this many that read slowly.
    fn room_beside(readers: u16) -> usize {
        let (backlog, frame) = (Arc::<Backlog>::default(), vec![0; 32 << 10]);
        let fill = |receiver: u16| {
            let key = PeerKey(std::array::from_fn(|at| receiver.to_le_bytes()[at % 2]));
            VecDeque::from_iter(std::iter::from_fn(|| backlog.hold(&frame, key, false)))
        };
        let mut slow = Vec::from_iter((1..=readers).map(fill));
        // The library hangs up on a receiver that reads nothing.
        for _ in 0..64 {
            for (receiver, waiting) in (1..).zip(&mut slow) {
                waiting.pop_front();
                waiting.append(&mut fill(receiver));
            }
        }
        fill(0).len() * frame.len()
    }

    #[test]
    fn slow_readers_leave_another_receiver_as_much_room_as_each_of_them_has() {
        let room = room_beside(64);
        assert!(room >= 256 << 10, "it has room for {room} bytes");
    }

    #[test]
    fn a_thousand_slow_readers_leave_another_receiver_half_of_a_links_window() {
        let room = room_beside(1000);
        assert!(room >= 256 << 10, "it has room for {room} bytes");
    }
}
