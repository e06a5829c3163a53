//! Messages between keys, over mutually authenticated TLS 1.3: on TCP, or through iroh to a peer behind NAT.
//!
//! A message arrives whole, at most once and from the key that it claims, or not at all. Sending never waits:
//! what does not fit a queue, or outlives its link, is dropped and counted, and the protocol asks again.
//! Within a channel, messages keep their order for as long as one connection lasts.
//!
//! One key is one process. A second process with the same key displaces the first, so a client that may run
//! beside others makes a key of its own for its links.

mod config;
mod curve;
#[doc(hidden)]
pub mod decoders;
mod fault;
pub mod files;
mod frame;
mod greeting;
mod handshakes;
mod knock;
mod limit;
mod links;
mod names;
mod nat;
mod owner;
mod packets;
mod party;
mod queue;
mod read_ahead;
mod relay;
mod relay_address;
mod scheduler;
mod sites;
pub mod spare;
mod stream;
mod table;
mod tcp;
mod tls;

use std::time::Instant;

use bytes::Bytes;
use proofs::PeerKey;
use rand::TryRng;
use rand::rngs::SysRng;

pub use config::{Config, Neighbour};
pub use fault::Fault;
pub use frame::{Incoming, TURN_BYTES, shares};
pub use limit::Limit;
pub use links::{Links, federation_of};
pub use queue::{REPEAT_BYTES_MIN, REPEATS_COMPARED_MAX};
pub use relay::check_relay;
pub use relay_address::{RELAYS_MAX, relays_of, via};
pub use sites::Sites;
pub use table::Counters;
pub use tcp::{CannotListen, Listener, race};

/// The most that a message from a key in the address book may hold.
pub const MESSAGE_BYTES_MAX: usize = 64 << 20;
/// The most that a message from any other key may hold, unless [`Config`] allows more to those who are introduced.
pub const STRANGER_MESSAGE_BYTES_MAX: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Channel {
    /// Votes, requests and replies. They overtake whatever is in the other channels.
    Urgent,
    /// Batches and chunks.
    Bulk,
    /// What no round waits for, though the log needs it soon. It has a smaller share of the link.
    Background,
    /// The same, for messages that are so long that the others must not wait behind them.
    LongBackground,
    /// What can take as long as it must. It gets only [what the line has left](spare).
    Spare,
}

pub const CHANNELS: usize = 5;

impl Channel {
    const ALL: [Self; CHANNELS] =
        [Self::Urgent, Self::Bulk, Self::Background, Self::LongBackground, Self::Spare];

    pub fn background(bytes: usize) -> Self {
        if bytes > 256 << 10 { Self::LongBackground } else { Self::Background }
    }
}

#[derive(Clone, Debug)]
pub enum Event {
    /// All the messages that one read completed. That link reads no more until the handler is done.
    /// `arrived` is when the socket was seen to have them, which is before the link waited for its turn.
    Received { from: PeerKey, messages: Vec<Bytes>, arrived: Instant },
    /// There is a new connection. What was sent over an earlier one may have been lost.
    Up(PeerKey),
    /// The connection ended, or an attempt to make one failed. The next message sent tries again.
    Down(PeerKey, Fault),
}

/// Random bytes for a key, a nonce or an id, straight from the system. A fork would copy any generator in memory.
pub fn entropy<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SysRng.try_fill_bytes(&mut bytes).expect("the system has random numbers");
    bytes
}
