//! The settings of one key's links.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use proofs::{Address, Contact, FederationId, SecretKey};

use crate::{Limit, Listener, STRANGER_MESSAGE_BYTES_MAX};

pub struct Config {
    pub secret: SecretKey,
    pub federation: FederationId,
    /// A client has none: its replies come back over the connections that it opens.
    pub listener: Option<Listener>,
    /// What others are told to dial. If that names relays, it waits for calls there.
    pub address: Option<Address>,
    /// Where the operator says that some peers are. Each is dialled there whenever the address book's address fails.
    pub contacts: Vec<Contact>,
    /// The peer on this machine, which is dialled there first.
    pub neighbour: Option<Neighbour>,
    /// Whether its listener also relays for peers behind NAT, who must name it by that address.
    pub relay: bool,
    /// How many keys outside the address book may be connected, if the limit on files allows. One more displaces the
    /// quietest link of whoever has most. A client, which no one can call, keeps no more links than this in all.
    pub strangers_max: usize,
    /// The most that a message may hold from a stranger who has been [introduced](Links::introduce).
    pub introduced_bytes_max: usize,
    /// How long a link rests after a short write, so that a busy sender's messages share the next.
    pub rest: Duration,
    /// The most to send, over all connections together.
    pub limit: Option<Limit>,
    /// Whether a long message is dropped while the same bytes have yet to be written to the same peer of the address book. Only the link can tell
    /// slow from lost, so this keeps those who ask again from filling a slow link with copies.
    pub drops_repeats: bool,
}

/// A peer on this machine. Calling it there needs no name server, no relay, and no router that loops calls back.
#[derive(Clone, Debug)]
pub struct Neighbour {
    /// What others dial.
    pub(crate) contact: Contact,
    pub(crate) local: SocketAddr,
}

impl Neighbour {
    /// The peer of `contact`, which listens on `listen`.
    pub fn new(contact: Contact, mut listen: SocketAddr) -> Self {
        if listen.ip().is_unspecified() {
            listen.set_ip(if listen.is_ipv4() {
                Ipv4Addr::LOCALHOST.into()
            } else {
                Ipv6Addr::LOCALHOST.into()
            });
        }
        Self { contact, local: listen }
    }
}

impl Config {
    pub fn new(secret: SecretKey, federation: FederationId) -> Self {
        Self {
            secret,
            federation,
            listener: None,
            address: None,
            contacts: Vec::new(),
            neighbour: None,
            relay: false,
            strangers_max: 4096,
            introduced_bytes_max: STRANGER_MESSAGE_BYTES_MAX,
            rest: Duration::ZERO,
            limit: None,
            drops_repeats: false,
        }
    }

    /// Whether no one can call this key.
    pub(crate) fn is_client(&self) -> bool {
        self.listener.is_none() && self.address.is_none()
    }
}
