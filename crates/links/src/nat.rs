//! Links to and from peers that cannot be dialled, over iroh.
//!
//! Such a peer's address names its relays, as in `via/acme.example:7400,bolt.example:7400`. It waits at all of them,
//! and a call starts at whichever is quickest. The two ends then find a direct path if their NATs allow one. Either
//! way each proves its key to the other, so a relay can drop what it carries but cannot read or change it.
//!
//! Each relay has an endpoint to itself. An endpoint sends to its relays from one queue, so a single relay that
//! was down, or that a liar had made up, would hold up what was meant for all the others.
//!
//! No host is ever contacted but those that an address names, and the machine's own name servers.

use std::collections::HashMap;
use std::io;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::{BoxFuture, OptionFuture, select_ok};
use iroh::endpoint::{
    Connection, Incoming, NetReportConfig, QuicTransportConfig, RecvStream, SendStream, presets,
};
use iroh::{Endpoint, EndpointAddr, EndpointId, RelayConfig, RelayMode, RelayUrl, TransportAddr, Watcher};
use iroh_relay::RelayQuicConfig;
use proofs::{FederationId, PeerKey, SecretKey};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::owner::{Owner, Permits, RelaySlot, RelaySlots};
use crate::relay_address::{Resolved, port_of, relays_of, url_of};
use crate::stream::{HANDSHAKE_TIME_MAX, Stream};
use crate::{Fault, files, relay, tls};

const PROTOCOL: &[u8] = b"harborline";
/// No one refuses a call to a peer that is down, so only this ends it.
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// A link whose relay has vanished is noticed only by its silence, and the log may be waiting for it.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// Bulk that has been taken for sending can no longer be overtaken. This allows 10 MB/s at 50 ms.
const WINDOW_BYTES: u32 = 512 << 10;
/// A relay that has hung up gets this long to take us back, before its links are made again elsewhere.
const ABSENCE_MAX: Duration = Duration::from_millis(500);
/// An endpoint outlasts its last link by up to this, since a second try often follows.
const LINGER: Duration = Duration::from_secs(30);
/// At other peers' relays, of which one broker can name thousands. Each endpoint takes a few files.
const ENDPOINTS_MAX: usize = 256;
/// How many relays are checked at once: of those that were silent when last checked, and of the rest.
const CHECKS_MAX: usize = 64;
/// With this many relays remembered, those that nothing is using are forgotten.
const RELAYS_KEPT: usize = 1 << 16;

/// Holds no socket or task until it is first used.
pub(crate) struct Nat {
    secret: SecretKey,
    federation: FederationId,
    /// The relays that this key's own address names.
    pub homes: Vec<String>,
    /// The relay on this machine, by the name that others give it. The library takes a relay's port from that name.
    own_relay: Option<crate::Neighbour>,
    /// By relay. Whoever holds one's lock is checking that relay, or binding its endpoint.
    relays: parking_lot::Mutex<HashMap<String, Arc<Mutex<Known>>>>,
    /// Relays that never answer wait for each other, and not in front of the rest.
    checks: [Permits; 2],
    abroad: RelaySlots,
    closed: CancellationToken,
}

#[derive(Default)]
struct Known {
    /// It is kept open by whatever waits at it, calls from it or is linked through it.
    endpoint: Weak<Endpoint>,
    place: Weak<RelaySlot>,
    /// Whether its last check was given up on, or was slow to fail.
    is_silent: bool,
}

/// An endpoint, and its place if it is at another peer's relay.
type Opened = (Arc<Endpoint>, Weak<RelaySlot>);

impl Known {
    fn opened(&self) -> Option<Opened> {
        Some((self.endpoint.upgrade()?, self.place.clone()))
    }
}

impl Nat {
    pub fn new(config: &crate::Config, closed: CancellationToken) -> Self {
        let homes = relays_of(config.address.as_deref().unwrap_or_default());
        Self {
            secret: config.secret.clone(),
            federation: config.federation,
            homes: homes.into_iter().map(str::to_owned).collect(),
            own_relay: config
                .neighbour
                .clone()
                .filter(|it| port_of(&it.contact.address) == Some(it.local.port())),
            relays: Default::default(),
            checks: [(); 2].map(|()| Permits::shared(CHECKS_MAX)),
            abroad: RelaySlots::default(),
            closed,
        }
    }

    /// It closes once its relay is lost. The library would wait up to 16 s between tries, and keep the links waiting too.
    pub async fn endpoint_at(&self, relay: &str, owner: &Arc<Owner>) -> Result<Opened, Fault> {
        let url = url_of(relay, &self.federation)?;
        let entry = {
            let mut relays = self.relays.lock();
            if relays.len() >= RELAYS_KEPT {
                relays.retain(|_, entry| Arc::strong_count(entry) > 1);
            }
            relays.entry(relay.into()).or_default().clone()
        };
        // A relay that is being checked may turn out to be silent.
        let (opened, is_silent) =
            entry.try_lock().map_or((None, true), |known| (known.opened(), known.is_silent));
        if let Some(opened) = opened {
            return Ok(opened);
        }
        // All that its owner must wait for comes first, so that no one can keep another's relay locked by waiting.
        let own = self.own_relay.as_ref().filter(|it| *it.contact.address == *relay);
        let resolved = match own.map(|it| Resolved::at(it.local)) {
            Some(local) if local.probe(relay).await.is_ok() => local,
            _ => Resolved::look_up(relay, owner).await?,
        };
        let turn = owner.checks.acquire(&self.checks[usize::from(is_silent)]).await;
        let mut known = entry.lock().await;
        if let Some(opened) = known.opened() {
            return Ok(opened);
        }
        let place = if self.homes.iter().any(|home| home == relay) {
            resolved.probe(relay).await.map(|()| None)?
        } else {
            self.check(relay, &resolved, &mut known, owner).await.map(Some)?
        };
        let endpoint = Arc::new(self.bind(relay, url, &resolved).await?);
        known.endpoint = Arc::downgrade(&endpoint);
        known.place = place.as_ref().map_or(Weak::new(), Arc::downgrade);
        drop((known, turn));
        let (open, closed, used) =
            (endpoint.clone(), self.closed.clone(), place.as_ref().map(Arc::downgrade));
        tokio::spawn(async move {
            tokio::select! {
                () = closed.cancelled() => {}
                Some(()) = OptionFuture::from(place.as_ref().map(|place| place.displaced.cancelled())) => {}
                () = until_lost(&open) => {}
                () = until_unused(&open) => {}
            }
            entry.lock().await.endpoint = Weak::new();
            open.close().await;
            drop(place);
        });
        Ok((endpoint, used.unwrap_or_default()))
    }

    /// A place for an endpoint at `relay`, if there is one and that really is a relay.
    async fn check(
        &self,
        relay: &str,
        resolved: &Resolved,
        known: &mut Known,
        owner: &Arc<Owner>,
    ) -> Result<Arc<RelaySlot>, Fault> {
        let (max, full) =
            (files::share(ENDPOINTS_MAX, 32), Fault::Broken("too many relays are in use".into()));
        if !self.abroad.has_one_for(owner, max) {
            return Err(full);
        }
        known.is_silent = true;
        let began = Instant::now();
        let checked = relay::check(relay, &self.federation, resolved).await;
        known.is_silent = checked.is_err() && began.elapsed() > CALL_TIME_MAX / 5;
        checked.and_then(|()| self.abroad.take(owner, max).ok_or(full))
    }

    async fn bind(&self, relay: &str, url: RelayUrl, resolved: &Resolved) -> Result<Endpoint, Fault> {
        let limits = QuicTransportConfig::builder()
            .max_concurrent_bidi_streams(1u8.into())
            .max_concurrent_uni_streams(0u8.into())
            .datagram_receive_buffer_size(None)
            .stream_receive_window(WINDOW_BYTES.into())
            .send_window(WINDOW_BYTES.into())
            .max_idle_timeout(SILENCE_MAX.try_into().ok())
            .keep_alive_interval(SILENCE_MAX / 4);
        let mut probes = NetReportConfig::default();
        probes.captive_portal_check = false;
        let claim = relay::claim(&self.secret, &url);
        // A client is not told its outside address. A direct path that dies takes seconds to miss, and it would wait.
        let mirror = port_of(relay).filter(|_| !self.homes.is_empty()).map(RelayQuicConfig::new);
        let only = RelayConfig::new(url, mirror).with_auth_token(claim);
        let is_home = self.homes.iter().any(|home| home == relay);
        let endpoint = Endpoint::builder(presets::Minimal)
            .crypto_provider(tls::provider())
            .secret_key(iroh::SecretKey::from_bytes(&self.secret.seed()))
            .alpns(if is_home { vec![PROTOCOL.into()] } else { Vec::new() })
            .relay_mode(RelayMode::Custom([only].into_iter().collect()))
            .ca_tls_config(tls::any_relay())
            .dns_resolver(resolved.resolver())
            .net_report_config(probes)
            .transport_config(limits.build());
        endpoint.bind().await.map_err(|why| Fault::Broken(format!("{why:#}")))
    }

    /// Tries all of `relays` at once. The other end takes only the call that is spoken on.
    pub async fn call(&self, key: PeerKey, relays: &[&str], owner: &Arc<Owner>) -> Result<Stream, Fault> {
        let id = EndpointId::from_bytes(&key.0).map_err(|_| Fault::WrongKey)?;
        let calls = relays.iter().map(|relay| self.call_at(relay, id, owner).boxed());
        match timeout(CALL_TIME_MAX, select_ok(calls)).await {
            Ok(Ok((stream, _))) => Ok(stream),
            _ => Err(Fault::NotAtRelay(relays.join(" or "))),
        }
    }

    async fn call_at(&self, relay: &str, id: EndpointId, owner: &Arc<Owner>) -> Result<Stream, Fault> {
        let (opened, path) = (self.endpoint_at(relay, owner).await?, url_of(relay, &self.federation)?);
        let call = opened.0.connect(EndpointAddr::from_parts(id, [TransportAddr::Relay(path)]), PROTOCOL);
        let connection = call.await.map_err(|why| Fault::Broken(format!("{why:#}")))?;
        Ok(Quic::stream(connection.open_bi().await.map_err(io::Error::from)?, connection, opened))
    }

    pub async fn answer(endpoint: Arc<Endpoint>, caller: Incoming) -> Result<(PeerKey, Stream), Fault> {
        let connection = caller.await.map_err(|why| Fault::Broken(format!("{why:#}")))?;
        let (key, halves) = (PeerKey(*connection.remote_id().as_bytes()), connection.accept_bi().await);
        Ok((key, Quic::stream(halves.map_err(io::Error::from)?, connection, (endpoint, Weak::new()))))
    }
}

async fn until_lost(endpoint: &Endpoint) {
    let mut status = endpoint.home_relay_status();
    let mut until_connected = async |wanted: bool| {
        while status.get().iter().any(|relay| relay.is_connected()) != wanted {
            status.updated().await.ok()?;
        }
        Some(())
    };
    let mut patience = HANDSHAKE_TIME_MAX;
    while let Ok(Some(())) = timeout(patience, until_connected(true)).await {
        until_connected(false).await;
        patience = ABSENCE_MAX;
    }
}

async fn until_unused(endpoint: &Arc<Endpoint>) {
    loop {
        sleep(LINGER).await;
        if Arc::strong_count(endpoint) == 1 {
            return;
        }
    }
}

/// A connection's only stream.
struct Quic {
    connection: Connection,
    send: SendStream,
    receive: RecvStream,
    delivered: Option<BoxFuture<'static, ()>>,
    _endpoint: Arc<Endpoint>,
    place: Weak<RelaySlot>,
}

impl Quic {
    fn stream(
        (send, receive): (SendStream, RecvStream),
        connection: Connection,
        (endpoint, place): Opened,
    ) -> Stream {
        Box::new(Self { connection, send, receive, delivered: None, _endpoint: endpoint, place })
    }
}

impl AsyncRead for Quic {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        AsyncRead::poll_read(Pin::new(&mut self.receive), cx, into)
    }
}

impl AsyncWrite for Quic {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.place.upgrade().inspect(|place| *place.used.lock() = Instant::now());
        AsyncWrite::poll_write(Pin::new(&mut self.send), cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// No kernel goes on sending once a connection is dropped, so this waits until all has arrived.
    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let Self { send, delivered, .. } = &mut *self;
        let finish = || {
            _ = send.finish();
            send.stopped().map(drop).fuse().boxed()
        };
        delivered.get_or_insert_with(finish).poll_unpin(cx).map(Ok)
    }
}

impl Drop for Quic {
    /// A dropped stream would read as a goodbye.
    fn drop(&mut self) {
        self.connection.close(0u8.into(), b"");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn four_owners_silent_relays_hold_up_no_one_elses() {
        let config = crate::Config::new(SecretKey::from_seed([1; 32]), FederationId(proofs::Hash::ZERO));
        let nat = Nat::new(&config, CancellationToken::new());
        let listen = || std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let silent = [(); CHECKS_MAX].map(|()| listen());
        let relays = silent.each_ref().map(|relay| relay.local_addr().unwrap().to_string());
        let (owners, mut stuck) = ([(); 4].map(|()| Arc::<Owner>::default()), Vec::new());
        for (relay, owner) in relays.iter().zip(owners.iter().cycle()) {
            let mut checking = Box::pin(tokio::task::unconstrained(nat.endpoint_at(relay, owner)));
            assert!(checking.as_mut().now_or_never().is_none());
            stuck.push(checking);
        }
        // Its port is closed, so a check would end at once.
        let (relay, owner) = (listen().local_addr().unwrap().to_string(), Arc::default());
        let checked = timeout(Duration::from_secs(1), nat.endpoint_at(&relay, &owner)).await;
        assert!(checked.is_ok(), "its relay is never checked");
    }

    #[tokio::test]
    async fn an_owner_with_slow_names_does_not_keep_another_from_a_relay_that_both_name() {
        let config = crate::Config::new(SecretKey::from_seed([1; 32]), FederationId(proofs::Hash::ZERO));
        let nat = Nat::new(&config, CancellationToken::new());
        let ([rival, honest], mut stuck) = ([(); 2].map(|()| Arc::<Owner>::default()), Vec::new());
        for (sender, receiver) in (0..CHECKS_MAX).map(|_| std::sync::mpsc::channel::<()>()) {
            let mut asking = Box::pin(tokio::task::unconstrained(rival.look_up(move || receiver.recv())));
            assert!(asking.as_mut().now_or_never().is_none());
            stuck.push((sender, asking));
        }
        let mut checking = Box::pin(tokio::task::unconstrained(nat.endpoint_at("localhost:1", &rival)));
        assert!(checking.as_mut().now_or_never().is_none());
        let checked = timeout(Duration::from_secs(1), nat.endpoint_at("localhost:1", &honest)).await;
        assert!(checked.is_ok(), "the relay stays locked");
    }
}
