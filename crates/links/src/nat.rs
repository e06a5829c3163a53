//! Links to and from peers that cannot be dialled, over iroh.
//!
//! Such a peer's address names its relays, as in `via/acme.example:7400,bolt.example:7400`. It stays connected to
//! one of them, and a call starts there. The two ends then find a direct path if their NATs allow one. Either
//! way each proves its key to the other, so a relay can drop what it carries but cannot read or change it.
//!
//! No host is ever contacted but those that an address names, and the machine's own name servers.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use iroh::dns::DnsResolver;
use iroh::endpoint::{
    Connection, Incoming, NetReportConfig, QuicTransportConfig, RecvStream, SendStream, presets,
};
use iroh::{Endpoint, EndpointAddr, EndpointId, RelayConfig, RelayMode, RelayUrl, TransportAddr, Watcher};
use iroh_relay::RelayQuicConfig;
use proofs::{Address, FederationId, PeerKey, SecretKey};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::OnceCell;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::connection::Stream;
use crate::{Fault, relay, tls};

const PREFIX: &str = "via/";
pub const RELAYS_MAX: usize = 4;

const PROTOCOL: &[u8] = b"harborline";
/// No one refuses a call to a peer that is down, so only this ends it.
const CALL_TIME_MAX: Duration = Duration::from_secs(5);
/// A link whose relay has died is noticed only by its silence, and the log may be waiting for it.
const SILENCE_MAX: Duration = Duration::from_secs(4);
/// Bulk that has been taken for sending can no longer be overtaken. This allows 10 MB/s at 50 ms.
const WINDOW_BYTES: u32 = 512 << 10;
const HOMELESS_PAUSE: Duration = Duration::from_secs(1);

/// The relays that `address` names, each as `host:port`, or none if it can be dialled.
pub fn relays_of(address: &str) -> Vec<&str> {
    address.strip_prefix(PREFIX).map_or(Vec::new(), |relays| relays.split(',').take(RELAYS_MAX).collect())
}

/// The address of a peer that is reached through `relays`, if they are well formed and few enough.
pub fn via(relays: &[impl AsRef<str>]) -> Option<Address> {
    let relays: Vec<_> = relays.iter().map(AsRef::as_ref).collect();
    let address = format!("{PREFIX}{}", relays.join(","));
    let is_sound = relays_of(&address) == relays && relays.iter().all(|relay| port_of(relay).is_some());
    address.parse().ok().filter(|_| is_sound)
}

/// Addresses are a rival's words, so nothing but a host and a port may get into a URL.
fn port_of(relay: &str) -> Option<u16> {
    let (host, port) = relay.rsplit_once(':')?;
    let is_plain =
        !host.is_empty() && host.chars().all(|c| c.is_ascii_alphanumeric() || ".-_[:]".contains(c));
    port.parse().ok().filter(|_| is_plain)
}

pub(crate) fn url_of(relay: &str, federation: &FederationId) -> Result<RelayUrl, Fault> {
    let url = port_of(relay).and_then(|_| format!("http://{relay}/?federation={federation}").parse().ok());
    url.ok_or(Fault::Misbehaved("its relay is not a host and a port"))
}

/// Left to itself, the library falls back on public name servers.
pub(crate) fn own_name_servers() -> DnsResolver {
    DnsResolver::builder().with_system_defaults().disable_fallback().build()
}

/// Holds no socket or task until it is first used.
pub(crate) struct Nat {
    secret: SecretKey,
    federation: FederationId,
    /// Those that this key's own address names.
    relays: Vec<RelayConfig>,
    endpoint: OnceCell<Endpoint>,
    closed: CancellationToken,
}

impl Nat {
    pub fn new(config: &crate::Config, closed: CancellationToken) -> Self {
        let relays = relays_of(config.address.as_deref().unwrap_or_default());
        let home = |relay| {
            let url = url_of(relay, &config.federation).ok()?;
            let claim = relay::claim(&config.secret, &url);
            Some(RelayConfig::new(url, port_of(relay).map(RelayQuicConfig::new)).with_auth_token(claim))
        };
        Self {
            secret: config.secret.clone(),
            federation: config.federation,
            relays: relays.into_iter().filter_map(home).collect(),
            endpoint: OnceCell::new(),
            closed,
        }
    }

    pub fn is_behind(&self) -> bool {
        !self.relays.is_empty()
    }

    async fn endpoint(&self) -> Result<&Endpoint, Fault> {
        self.endpoint.get_or_try_init(|| self.bind().boxed()).await
    }

    async fn bind(&self) -> Result<Endpoint, Fault> {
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
        let endpoint = Endpoint::builder(presets::Minimal)
            .crypto_provider(tls::provider())
            .secret_key(iroh::SecretKey::from_bytes(&self.secret.seed()))
            .alpns(if self.is_behind() { vec![PROTOCOL.into()] } else { Vec::new() })
            .relay_mode(RelayMode::Custom(self.relays.iter().cloned().collect()))
            .ca_tls_config(tls::any_relay())
            .dns_resolver(own_name_servers())
            .net_report_config(probes)
            .transport_config(limits.build());
        let endpoint = endpoint.bind().await.map_err(|why| Fault::Broken(format!("{why:#}")))?;
        let (open, closed) = (endpoint.clone(), self.closed.clone());
        tokio::spawn(async move {
            closed.cancelled().await;
            open.close().await;
        });
        Ok(endpoint)
    }

    /// Tries all of `relays` at once.
    pub async fn call(&self, key: PeerKey, relays: &[&str]) -> Result<Stream, Fault> {
        let path = |relay: &&str| url_of(relay, &self.federation).map(TransportAddr::Relay);
        let paths = relays.iter().map(path).collect::<Result<Vec<_>, Fault>>()?;
        let id = EndpointId::from_bytes(&key.0).map_err(|_| Fault::WrongKey)?;
        let call = self.endpoint().await?.connect(EndpointAddr::from_parts(id, paths), PROTOCOL);
        let Ok(Ok(connection)) = timeout(CALL_TIME_MAX, call).await else {
            return Err(Fault::NotAtRelay(relays.join(" or ")));
        };
        Ok(Quic::stream(connection.open_bi().await.map_err(io::Error::from)?, connection))
    }

    /// `None` once it has closed.
    pub async fn next_caller(&self) -> Result<Option<Incoming>, Fault> {
        Ok(self.endpoint().await?.accept().await)
    }

    pub async fn answer(caller: Incoming) -> Result<(PeerKey, Stream), Fault> {
        let connection = caller.await.map_err(|why| Fault::Broken(format!("{why:#}")))?;
        let (key, halves) = (PeerKey(*connection.remote_id().as_bytes()), connection.accept_bi().await);
        Ok((key, Quic::stream(halves.map_err(io::Error::from)?, connection)))
    }

    /// Left to itself, the library looks for a relay that works only every 20 s or more.
    pub async fn stay_at_a_relay(&self) {
        let mut told = None;
        loop {
            sleep(HOMELESS_PAUSE).await;
            let Some(endpoint) = self.endpoint.get() else { continue };
            let homes = endpoint.home_relay_status().get();
            let home =
                homes.iter().find(|home| home.is_connected()).map(|home| home.url().authority().to_owned());
            if told.replace(home.clone()).as_ref() != Some(&home) {
                match &home {
                    Some(relay) => tracing::info!(relay, "waiting for calls at a relay"),
                    None => tracing::warn!("no relay answers, so no one can call this peer for now"),
                }
            }
            if home.is_none() {
                let first = &self.relays[0];
                endpoint.insert_relay(first.url.clone(), Arc::new(first.clone())).await;
            }
        }
    }
}

/// A connection's only stream.
struct Quic {
    connection: Connection,
    send: SendStream,
    receive: RecvStream,
    delivered: Option<BoxFuture<'static, ()>>,
}

impl Quic {
    fn stream((send, receive): (SendStream, RecvStream), connection: Connection) -> Stream {
        Box::new(Self { connection, send, receive, delivered: None })
    }
}

impl AsyncRead for Quic {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        AsyncRead::poll_read(Pin::new(&mut self.receive), cx, into)
    }
}

impl AsyncWrite for Quic {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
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

    #[test]
    fn an_address_names_a_few_relays_and_nothing_else() {
        let address = via(&["acme.example:7400", "[::1]:80"]).unwrap();
        assert_eq!(&*address, "via/acme.example:7400,[::1]:80");
        assert_eq!(relays_of(&address), ["acme.example:7400", "[::1]:80"]);
        assert!(relays_of("via:7400").is_empty());
        for bad in [&[][..], &["a:1"; 5], &["a"], &[":1"], &["a:1,b:2"], &["a/admin?:1"], &["user@a:1"]] {
            assert_eq!(via(bad), None, "{bad:?}");
        }
    }
}
