//! A peer's HTTP gateway, for its own broker's people and programs: on loopback, and over TLS if it is told to.
//!
//! It believes nothing that it serves: every row, block and outcome has been through the client library's
//! checks, and that client's certified height is on disk. The client starts with the first request that needs
//! it, so a gateway that no one uses holds one socket and does no work. The disk may have been lost or rolled
//! back, so after each start nothing is read until a receipt has shown how far the log has got.

mod authors;
mod body;
pub mod calendar;
mod console;
mod credential;
pub mod cursor;
pub mod dates;
pub mod decoders;
mod delivery;
pub mod drain;
pub mod freight;
pub mod governance;
mod guard;
pub mod health;
pub mod history;
mod host;
pub mod https;
mod layers;
mod listener;
mod listeners;
mod long;
mod memory;
mod metrics;
mod once;
mod parameters;
mod raced;
pub mod range;
mod reads;
mod refusal;
pub mod room_left;
mod rules;
pub mod shapes;
mod shares;
pub mod socket;
mod stamp;
mod standing;
mod stored;
mod streams;
pub mod tokens;
mod unread;
mod unsettled;
mod warm_up;
mod watch;
pub mod webhooks;
pub mod workers;
mod writes;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use axum::extract::State;
use axum::routing::{get, post};
use axum::{Json, Router, middleware};
use client::Client;
use futures::future::BoxFuture;
use peer::Peer;
use proofs::{BrokerId, Height, Key, SecretKey};
use tokio::net::TcpListener;
use tokio::sync::OnceCell;
use tokio::time::timeout;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{ContentBuilder, OpenApi, Ref, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::delivery::WebhookProxy;
use self::drain::Drain;
use self::metrics::Metrics;
use self::refusal::Refusal;
use self::tokens::{Tokens, revocations, sessions};
use self::webhooks::Webhooks;
use self::workers::Workers;

const DOCUMENT: &str = "/openapi.json";

#[derive(utoipa::OpenApi)]
#[openapi(
    info(
        title = "Harborline",
        description = "Reads and bookings for one broker's programs, verified by that broker's own peer. A key goes \
            in a path percent-encoded. Its slashes may stay, unless it has `//`, `/./` or `/../`, which clients and \
            proxies rewrite: `%2F` for each slash is always right. A read that names no height reflects every write that was \
            confirmed before it began, or is refused. So does one that asks to be `fresh`, and every read's answer gives \
            its block's date. Status 200 does not mean that a write was saved: \
            its `result` says whether it was. Any other status is a refusal, which has a `kind`. A token of scope `calendar` may ask only for \
            `/v1/calendar.ics`. One of scope `metrics` may ask for `/metrics`, \
            `/v1/health`, `/v1/status` and `/v1/me`. `gate` adds finding and marking appointments at the broker's facilities. \
            `read` may make every read but those of tokens and webhooks, `dispatch` adds the writes that are not an owner's, \
            `book` every write, and `admin` tokens and webhooks."
    ),
    security(("token" = [])),
    components(schemas(shapes::Problem, shapes::Changes, shapes::Displaced, ::freight::AppointmentChanges))
)]
struct Preface;

pub struct Gateway {
    peer: Peer,
    home: home::Home,
    name: String,
    broker: BrokerId,
    secret: SecretKey,
    tokens: Tokens,
    authors: Arc<authors::Authors>,
    /// What all tokens hold.
    connections: shares::Total,
    body_bytes: shares::Total,
    drain: Drain,
    webhooks: Webhooks,
    webhook_proxy: Option<WebhookProxy>,
    listeners: listeners::Listeners,
    forecast: room_left::RoomLeft,
    metrics: Metrics,
    config: client::Config,
    client: OnceCell<Client>,
    /// All writes go through one, so that they can share signatures.
    writer: OnceCell<client::Broker>,
    /// The height that the client proved fresh, if a read came before the peer's heartbeat had a receipt.
    proved: OnceCell<Height>,
    freight: freight::Lazy,
    is_warming_up: AtomicBool,
}

type Shared = State<Arc<Gateway>>;
type Reply<T> = Result<Json<T>, Refusal>;

impl Gateway {
    pub fn new(
        peer: Peer,
        (home, settings): (&home::Home, &home::Settings),
        secret: SecretKey,
        (tokens, webhooks, webhook_proxy): (Tokens, Webhooks, Option<WebhookProxy>),
        config: client::Config,
        sealing: ::freight::Secret,
    ) -> Self {
        let (name, broker) = (settings.name.clone(), BrokerId(settings.broker));
        let (connections, body_bytes, metrics, client, writer, proved) = Default::default();
        let freight = freight::Lazy::new(sealing, home);
        let config = client::Config { host: Some(Arc::new(host::OwnPeer(peer.clone()))), ..config };
        // A peer that has no blocks yet has no callers either.
        let has_run = peer.status().node.tip.height > config.genesis.federation().settings.origin;
        Self {
            is_warming_up: has_run.into(),
            peer,
            home: home.clone(),
            name,
            broker,
            secret,
            tokens,
            authors: authors::Authors::new(home, config.genesis.clone()).into(),
            connections,
            body_bytes,
            drain: Drain::default(),
            webhooks,
            webhook_proxy,
            listeners: Default::default(),
            forecast: Default::default(),
            metrics,
            config,
            client,
            writer,
            proved,
            freight,
        }
    }

    pub fn drain(&self) -> Drain {
        self.drain.clone()
    }

    /// Answers on `loopback`, and on the socket and the office's listener if it has those.
    ///
    /// The future is boxed so that it is compiled here, and not in a caller's less optimized crate.
    pub fn serve(self, workers: Workers, loopback: TcpListener) -> BoxFuture<'static, ()> {
        Box::pin(self.run(workers, loopback))
    }

    async fn run(self, workers: Workers, loopback: TcpListener) {
        let (stopped_at, gateway) = (self.peer.status().node.tip.height, Arc::new(self));
        let router = routes().0.route_layer(middleware::from_fn_with_state(gateway.clone(), layers::inner));
        let router = (router.route(DOCUMENT, get(async || Json(document()))).merge(console::routes()))
            .route(sessions::PATH, post(sessions::sign_in).delete(sessions::sign_out))
            .route(sessions::CODES_PATH, post(sessions::make_code))
            .layer(middleware::from_fn_with_state((gateway.clone(), workers.clone()), layers::outer))
            .with_state(gateway.clone());
        workers.within(|| tokens::expiry::arrange_all(&gateway));
        workers.within(|| webhooks::resume(&gateway));
        workers.handle().spawn(gateway.authors.clone().keep());
        let from_disk = [gateway.tokens.digests(), webhooks::digests(&gateway)].concat();
        workers.handle().spawn(revocations::keep_logged(gateway.clone(), from_disk));
        tokio::spawn(room_left::keep(gateway.clone()));
        listeners::open(&gateway, &router).await;
        workers.handle().spawn(freight::lease::hold(gateway.clone()));
        workers.handle().spawn(warm_up::run(gateway.clone(), stopped_at));
        workers.handle().spawn(freight::index::resume(gateway.clone()));
        tokio::spawn(health::log_stalls(gateway.clone()));
        listener::serve(loopback, None, router, gateway.drain()).await;
    }

    /// The client, once [`Self::floor`] is past every height that this gateway can have shown before it started.
    async fn client(&self) -> Result<&Client, Refusal> {
        let client = self.writer().await?.client();
        if self.first_height().is_none() {
            _ = self.proved.set(client.fresh_height().await?);
        }
        Ok(client)
    }

    /// A height that is proved to be at or above every write that was confirmed before this gateway started.
    fn first_height(&self) -> Option<Height> {
        self.proved.get().copied().or_else(|| self.peer.status().node.fresh_height)
    }

    /// Its client may not have caught up. That does not matter to an answer that is a transaction's own verdict.
    async fn writer(&self) -> Result<&client::Broker, Refusal> {
        // Callers take turns at connecting, and none is to wait out the patience of all those before it.
        let client = self.client.get_or_try_init(|| Box::pin(Client::connect_mending(self.config.clone())));
        let client = timeout(self.config.patience, client).await;
        let client = client.map_err(|_| client::Error::Stale { height: self.floor() })??;
        let begin = async || {
            tokio::spawn(client.clone().probe_shards());
            self.freight.guard(client.broker(self.secret.clone()))
        };
        Ok(self.writer.get_or_init(begin).await)
    }

    fn broker_name(&self, broker: BrokerId) -> String {
        let own =
            || Some(self.peer.status().node.enrolled.filter(|_| broker == self.broker)?.broker.name.clone());
        let known = self.client.get().and_then(|client| client.known_name(broker)).or_else(own);
        known.map_or_else(
            || home::broker_name(self.config.genesis.registry(), broker),
            |name| name.to_string(),
        )
    }

    /// Gets the names of any brokers that have been admitted since genesis, for [`Self::row`] to show.
    async fn meet_writers(
        &self,
        rows: impl IntoIterator<Item = &proofs::row::Row>,
    ) -> Result<(), client::Error> {
        let writers: BTreeSet<_> = rows.into_iter().map(|row| row.writer.broker).collect();
        for (client, broker) in self.client.get().into_iter().cycle().zip(writers) {
            client.broker_name(broker).await?;
        }
        Ok(())
    }

    fn row(&self, key: &Key, row: Option<&proofs::row::Row>) -> shapes::Row {
        shapes::Row {
            key: key.to_string(),
            value: row.and_then(|row| row.value.as_ref()).map(Into::into),
            writer: row.map(|row| self.broker_name(row.writer.broker)),
            written_at: row.map(|row| row.position.height.0),
            version: self.client.get().map(|client| client.version(key, row).to_string()).unwrap_or_default(),
        }
    }
}

fn routes() -> (Router<Arc<Gateway>>, OpenApi) {
    OpenApiRouter::with_openapi(<Preface as utoipa::OpenApi>::openapi())
        .routes(routes!(reads::status))
        .routes(routes!(health::health))
        .routes(routes!(governance::governance))
        .routes(routes!(reads::key))
        .routes(routes!(reads::keys))
        .routes(routes!(reads::folder))
        .routes(routes!(reads::block))
        .routes(routes!(history::proofs))
        .routes(routes!(history::history))
        .routes(routes!(history::receipt))
        .routes(routes!(metrics::metrics))
        .routes(routes!(tokens::me))
        .routes(routes!(tokens::list_tokens, tokens::create_token))
        .routes(routes!(tokens::revoke_token))
        .routes(routes!(webhooks::list_webhooks, webhooks::add_webhook))
        .routes(routes!(webhooks::remove_webhook))
        .routes(routes!(webhooks::rotate_webhook))
        .routes(routes!(webhooks::resume_webhook))
        .routes(routes!(calendar::calendar))
        .routes(routes!(writes::transact))
        .routes(routes!(writes::add))
        .routes(routes!(writes::book))
        .routes(routes!(writes::move_booking))
        .routes(routes!(writes::release))
        .routes(routes!(writes::outcome))
        .routes(routes!(watch::watch))
        .merge(freight::routes())
        .split_for_parts()
}

fn document() -> serde_json::Value {
    let mut document = outline();
    rules::add_to(&mut document);
    document
}

/// What the handlers say of themselves, and what is true of them all. Requests are checked against this, since the
/// whole document's patterns take over 100 ms to work out.
fn outline() -> serde_json::Value {
    let (_, mut document) = routes();
    let token = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", token);
    let problem = ContentBuilder::new().schema(Some(Ref::from_schema_name("Problem"))).build();
    let refusals = [
        ("409", "Nothing changed: the request is well formed, but does not fit what the log holds"),
        (
            "4XX",
            "Nothing changed: the request is wrong. If its token is, and it has an Idempotency-Key, `result` is `unknown`. \
             So it is if its head cannot be read",
        ),
        ("503", "Nothing changed: try again"),
    ];
    for (path, mut item) in std::mem::take(&mut document.paths.paths) {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.patch, &mut item.delete]
            .into_iter()
            .flatten()
        {
            for (status, meaning) in refusals {
                let response =
                    ResponseBuilder::new().description(meaning).content("application/json", problem.clone());
                operation.responses.responses.entry(status.into()).or_insert(response.into());
            }
        }
        // The star is how the router is told that a key has slashes in it.
        document.paths.paths.insert(path.replace("{*", "{"), item);
    }
    let mut document = serde_json::json!(document);
    dates::add_to(&mut document);
    document
}
