//! A relay for peers behind NAT, on the port that this peer listens on anyway.
//!
//! Over TCP it passes packets between keys, and over UDP it tells a caller how its NAT shows it to the world. It
//! serves whoever names its federation, since clients are in no registry. Of keys outside the address book it
//! holds a bounded number, and one more displaces the oldest. No one can take the place of a peer that waits here.

use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{fmt, future};

use futures::FutureExt;
use hyper::body::Incoming;
use hyper::header::SEC_WEBSOCKET_PROTOCOL;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper::{Request, Response};
use hyper_util::rt::TokioIo;
use iroh::{EndpointId, RelayUrl};
use iroh_relay::KeyCache;
use iroh_relay::client::ClientBuilder;
use iroh_relay::http::{ProtocolVersion, RELAY_PROBE_PATH};
use iroh_relay::protos::handshake;
use iroh_relay::server::http_server::{BytesBody, RelayService, RelayServiceWithNotify};
use iroh_relay::server::streams::RelayedStream;
use iroh_relay::server::{
    Access, AccessControl, ClientRequest, ConnectionId, DynAccessControl, Metrics, QuicConfig, Server,
    ServerConfig, client,
};
use parking_lot::Mutex;
use proofs::{FederationId, Hash, PeerKey, SecretKey, codec};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::owner::Owner;
use crate::packets::{Backlog, Frames};
use crate::relay_address::{Resolved, url_of};
use crate::stream::in_time;
use crate::table::Table;
use crate::{Config, Fault, files, tls};

/// The first byte of a TLS handshake, which no HTTP request starts with.
const TLS_HANDSHAKE: u8 = 22;
/// A port that is not free by then may be another program's.
const DRAIN_TIME_MAX: Duration = Duration::from_secs(5);

/// Whether a peer of this federation could wait for calls at `relay`.
pub async fn check_relay(relay: &str, federation: &FederationId) -> Result<(), Fault> {
    url_of(relay, federation)?;
    check(relay, federation, &Resolved::look_up(relay, &Owner::default()).await?).await
}

pub(crate) async fn check(relay: &str, federation: &FederationId, resolved: &Resolved) -> Result<(), Fault> {
    let (url, seed) = (url_of(relay, federation)?, crate::entropy());
    let client = ClientBuilder::new(url.clone(), iroh::SecretKey::from_bytes(&seed), resolved.resolver())
        .auth_token(claim(&SecretKey::from_seed(seed), &url))
        .tls_client_config(tls::any_relay().client_config(tls::provider())?);
    resolved.probe(relay).await?;
    in_time(async { client.connect().await.map(drop).map_err(|_| Fault::NoRelay) }).await
}

/// A key's word that it waits at this very relay.
///
/// The library's challenge does not name the relay. So a lying relay could hand another's challenge to whoever calls
/// it, take that caller's place at the other, and drop its calls.
pub(crate) fn claim(secret: &SecretKey, relay: &RelayUrl) -> String {
    hex::encode(codec::encode(&secret.sign(&claimed(relay))))
}

fn claimed(relay: &RelayUrl) -> Hash {
    Hash::of("relay", relay.as_str().as_bytes())
}

pub(crate) fn is_claim(claim: &str, key: &PeerKey, relay: &RelayUrl) -> bool {
    let signature = hex::decode(claim).ok().and_then(|bytes| codec::decode(&bytes).ok());
    signature.is_some_and(|signature| key.signed(&claimed(relay), &signature))
}

pub(crate) struct Relay {
    service: RelayService,
    door: Arc<dyn DynAccessControl>,
    keys: KeyCache,
    metrics: Arc<Metrics>,
    backlog: Arc<Backlog>,
    secret: SecretKey,
    table: Arc<Mutex<Table>>,
}

impl Relay {
    /// `None` unless `config` asks for one, and has an address that can be dialled.
    pub fn new(config: &Config, table: Arc<Mutex<Table>>) -> Option<Arc<Self>> {
        let url = url_of(config.address.as_ref().filter(|_| config.relay)?, &config.federation).ok()?;
        Some(Arc::new_cyclic(|relay| {
            let door = Door {
                relay: relay.clone(),
                url,
                callers: Mutex::default(),
                strangers_max: config.strangers_max,
            };
            let (handlers, headers, backlog) = Default::default();
            let (door, keys, metrics) =
                (Arc::new(door), KeyCache::new(config.strangers_max), Arc::<Metrics>::default());
            let service =
                RelayService::new(handlers, headers, None, keys.clone(), door.clone(), metrics.clone());
            Self { service, door, keys, metrics, backlog, secret: config.secret.clone(), table }
        }))
    }

    /// Answers over UDP until `closed`, and then lets every caller go. It ends once the port is free.
    pub fn run(&self, port: SocketAddr, closed: CancellationToken) -> impl Future<Output = ()> + use<> {
        let (mut mirror, mut config) = (QuicConfig::new(port), ServerConfig::default());
        mirror.server_config = Some(tls::open_server(&self.secret));
        config.quic = Some(mirror);
        let service = self.service.clone();
        async move {
            let mirror = Server::spawn(config).await;
            if let Err(error) = &mirror {
                tracing::warn!(%error, "cannot use UDP at {port}, so peers behind NAT find fewer direct paths");
            }
            closed.cancelled().await;
            // The library keeps the socket until its connections have drained, and does not say when that is.
            let was_held = mirror.map(drop).is_ok();
            let freed = async {
                while was_held && UdpSocket::bind(port).is_err() {
                    sleep(DRAIN_TIME_MAX / 500).await;
                }
            };
            _ = timeout(DRAIN_TIME_MAX, futures::future::join(service.shutdown(), freed)).await;
        }
    }

    pub fn is_wanted_by(first_bytes: &[u8]) -> bool {
        first_bytes.first().is_some_and(|first| *first != TLS_HANDSHAKE)
    }

    /// Ends once the caller has proved its key and has its place, or has had its answer. Until then, the socket is this
    /// future's alone. The library would hand it to a task that waits for the proof for ever.
    pub async fn serve(&self, socket: TcpStream) -> Result<(), Fault> {
        let (library, upgraded) =
            (RelayServiceWithNotify::new(self.service.clone(), Arc::default()), Mutex::new(None));
        let route = service_fn(|mut request: Request<Incoming>| {
            if request.uri().path() == RELAY_PROBE_PATH {
                return future::ready(Ok(Response::new(Box::new(String::new()) as BytesBody)));
            }
            // With its upgrade taken, the library only checks the request and answers it.
            let (upgrade, (head, body)) = (hyper::upgrade::on(&mut request), request.into_parts());
            let response = library.call(Request::from_parts(head.clone(), body)).into_inner();
            let version = response.as_ref().ok().and_then(|response| {
                ProtocolVersion::match_from_str(
                    response.headers().get(SEC_WEBSOCKET_PROTOCOL)?.to_str().ok()?,
                )
            });
            *upgraded.lock() = version.map(|version| (upgrade, head, version));
            future::ready(response)
        });
        let served =
            http1::Builder::new().max_buf_size(8 << 10).serve_connection(TokioIo::new(socket), route);
        served.with_upgrades().boxed().await.map_err(broken)?;
        let Some((upgrade, head, version)) = upgraded.into_inner() else { return Ok(()) };

        let mut frames =
            Frames::new(upgrade.await.map_err(broken)?, self.table.clone(), self.backlog.clone());
        let proof = handshake::serverside(&mut frames, None).await.map_err(broken)?;
        let request = ClientRequest::new(proof.client_key, version, head);
        let place = proof.authorize_with(&request, &self.door, &mut frames).await.map_err(broken)?;
        let caller = client::Config::new(place, RelayedStream::new(frames, self.keys.clone()), version);
        self.service.clients().register(caller, self.metrics.clone());
        Ok(())
    }
}

fn broken(why: impl ToString) -> Fault {
    Fault::Broken(why.to_string())
}

struct Door {
    relay: Weak<Relay>,
    url: RelayUrl,
    /// Oldest first, and one for each key.
    callers: Mutex<Vec<Caller>>,
    strangers_max: usize,
}

struct Caller {
    id: EndpointId,
    connection: ConnectionId,
    has_claim: bool,
    is_stranger: bool,
}

impl Door {
    fn admit(&self, request: &ClientRequest) -> Option<()> {
        let (relay, id) = (self.relay.upgrade()?, request.endpoint_id());
        let (key, claim) = (PeerKey(*id.as_bytes()), request.auth_token());
        let is_signed = |claim: &String| is_claim(claim, &key, &self.url);
        if request.uri().query() != self.url.query() || !claim.iter().all(is_signed) {
            return None;
        }
        let (has_claim, is_stranger) = (claim.is_some(), !relay.table.lock().knows(&key));

        let mut callers = self.callers.lock();
        let earlier = callers.iter().position(|caller| caller.id == id);
        if !has_claim && earlier.is_some_and(|earlier| callers[earlier].has_claim) {
            return None;
        }
        callers.push(Caller { id, connection: request.connection_id(), has_claim, is_stranger });
        let mut strangers = (0..callers.len()).filter(|at| callers[*at].is_stranger);
        let is_crowded = strangers.clone().count() > files::share(self.strangers_max, 8);
        let displaced = earlier.or(strangers.next().filter(|_| is_crowded)).map(|at| callers.remove(at));
        drop(callers);
        if let Some(Caller { id, connection, .. }) = displaced {
            relay.service.clients().disconnect(id, Some(connection));
        }
        Some(())
    }
}

impl AccessControl for Door {
    async fn on_connect(&self, request: &ClientRequest) -> Access {
        self.admit(request).map_or(Access::Deny { reason: None }, |()| Access::Allow)
    }

    fn on_disconnect(&self, _: EndpointId, ended: ConnectionId) {
        self.callers.lock().retain(|caller| caller.connection != ended);
    }
}

impl fmt::Debug for Door {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.url.fmt(f)
    }
}
