//! How long the gateway's requests take and how its writes end, beside the peer's own counters.

use std::sync::atomic::AtomicU64;
use std::time::Instant;

use axum::body::to_bytes;
use axum::extract::{Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use client::Kind;
use freight::{RowResult, StopChange};
use prometheus_client::encoding::text::encode_registry;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::registry::Registry;
use serde::Deserialize;

use super::governance::Upgrade;
use super::shapes::{Ending, Status};
use super::{Gateway, Shared};

/// In seconds. A read takes milliseconds, a booking a block or two, and a write that is undecided half a minute.
const BUCKETS: [f64; 12] = [0.005, 0.025, 0.1, 0.2, 0.3, 0.5, 0.75, 1.0, 2.0, 5.0, 15.0, 60.0];

type Labels = [(&'static str, String); 2];

/// What a gateway counts. Labels come from its own routes and answers, so their number is bounded.
pub struct Metrics {
    registry: Registry,
    latency: Family<Labels, Histogram, fn() -> Histogram>,
    block_age: Gauge<f64, AtomicU64>,
    healthy: Gauge,
    writes: Family<[(&'static str, String); 1], Counter>,
    /// Deliveries that a receiver took, and attempts that failed.
    pub webhooks: Family<[(&'static str, &'static str); 1], Counter>,
}

/// What a write's answer says of its ending. A batch has one for each row, and a plan that was saved has none.
#[derive(Clone, Default, Deserialize)]
#[serde(default)]
struct Ended {
    result: Option<Ending>,
    rows: Option<Vec<Row>>,
    change: Option<StopChange>,
    adopted: bool,
}

#[derive(Clone, Deserialize)]
struct Row {
    result: RowResult,
    #[serde(default)]
    adopted: bool,
}

/// Marks the answer to a request that was never meant to write.
#[derive(Clone)]
pub struct DryRun;

/// The label of a write that was refused for a mistake in it.
const INVALID: &str = "invalid";

fn label(result: Ending) -> &'static str {
    match result {
        Ending::Booked => "booked",
        Ending::Done => "done",
        Ending::Partial => "partial",
        Ending::Taken => "taken",
        Ending::Skipped => "skipped",
        Ending::Denied => "denied",
        Ending::Failed => "failed",
        Ending::Unknown => "unknown",
    }
}

impl Metrics {
    /// Counts a write by its final `response`, or by the kind of refusal that its caller is told of. A row or a stop that needed no
    /// change is no write, and a sync has so many of those that they would hide its failures.
    pub fn count_write(&self, response: &Response, refused: Option<Kind>) {
        let count = |result: Option<Ending>| {
            self.writes.get_or_create(&[("result", result.map_or(INVALID, label).into())]).inc();
        };
        let count_row = |Row { result, adopted }: &Row| match result {
            RowResult::Booked => count(Some(Ending::Booked)),
            RowResult::Already | RowResult::Free if !adopted => {}
            RowResult::Done | RowResult::Already | RowResult::Free => count(Some(Ending::Done)),
            RowResult::Taken => count(Some(Ending::Taken)),
            RowResult::Denied => count(Some(Ending::Denied)),
            RowResult::Invalid => count(None),
            RowResult::Failed => count(Some(Ending::Failed)),
            RowResult::Unknown => count(Some(Ending::Unknown)),
        };
        match (refused.map(Kind::ending), response.extensions().get()) {
            _ if response.extensions().get::<DryRun>().is_some() => {}
            (Some(client::Ending::Unknown), _) => count(Some(Ending::Unknown)),
            (Some(client::Ending::Failed), _) => count(Some(Ending::Failed)),
            (Some(client::Ending::Denied), _) => count(Some(Ending::Denied)),
            (Some(client::Ending::Invalid), _) | (None, None) => count(None),
            (None, Some(Ended { rows: Some(rows), .. })) => rows.iter().for_each(count_row),
            (None, Some(Ended { change: Some(StopChange::None), adopted: false, result, .. }))
                if *result != Some(Ending::Taken) => {}
            (None, Some(Ended { result, .. })) => count(result.or(Some(Ending::Done))),
        }
    }
}

impl Default for Metrics {
    fn default() -> Self {
        let latency = Family::<_, _, fn() -> _>::new_with_constructor(|| Histogram::new(BUCKETS));
        let (block_age, healthy, writes, webhooks) = Default::default();
        let registry = Registry::with_prefix("harborline");
        let mut all = Self { registry, latency, block_age, healthy, writes, webhooks };
        let Self { registry, latency, block_age, healthy, writes, webhooks } = &mut all;
        registry.register("block_age_seconds", "The age of this peer's newest block", block_age.clone());
        registry.register("healthy", "1 if /v1/health succeeds", healthy.clone());
        registry.register("request_seconds", "How long the gateway took to answer", latency.clone());
        registry.register("writes", "The gateway's writes, by how they ended", writes.clone());
        registry.register("webhook_attempts", "Calls to webhooks, by how they ended", webhooks.clone());
        // A rate of a counter that appears with its first event would miss that event.
        for result in
            ["booked", "done", "partial", "taken", "skipped", "denied", INVALID, "failed", "unknown"]
        {
            drop(writes.get_or_create(&[("result", result.into())]));
        }
        all
    }
}

/// Times a request that has matched a route, and notes how it has [`Ended`] if it is a write.
pub async fn measure<F>(
    gateway: &Gateway,
    route: &str,
    request: Request,
    next: impl FnOnce(Request) -> F,
) -> Response
where
    F: Future<Output = Response>,
{
    let (began, method) = (Instant::now(), request.method().clone());
    let mut response = next(request).await;
    // A caller can make up any number of methods.
    if response.status() == axum::http::StatusCode::METHOD_NOT_ALLOWED {
        return response;
    }
    let mut result = response.status().as_str().to_owned();
    if !super::guard::is_read(&method, route) && response.status().is_success() {
        let (mut head, body) = response.into_parts();
        let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
        let ended: Ended = serde_json::from_slice(&body).unwrap_or_default();
        result = ended.result.map_or(result, |it| label(it).into());
        head.extensions.insert(ended);
        response = (head, body).into_response();
    }
    let labels = [("route", format!("{method} {}", route.replace("{*", "{"))), ("result", result)];
    gateway.metrics.latency.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    response
}

/// This peer's counters.
#[utoipa::path(get, path = "/metrics", responses((status = 200, description = "Prometheus text", body = String)))]
pub async fn metrics(State(gateway): Shared) -> impl IntoResponse {
    let (status, own, mut text) =
        (super::health::probed_status(&gateway), &gateway.metrics, gateway.peer.metrics());
    own.block_age.set(status.age_ms as f64 / 1000.0);
    own.healthy.set(super::health::why_unhealthy(&gateway, &status).is_none().into());
    text += &in_prometheus_text(&own.registry);
    text += &in_prometheus_text(&traffic_of(gateway.client.get()));
    text.extend(gateway.client.get().map(|client| client.stages().prometheus_text()));
    text += &in_prometheus_text(&stalls_of(&gateway));
    text += &in_prometheus_text(&upkeep_of(&gateway));
    let upgrade = gateway.upgrade_for_metrics().await;
    text += &in_prometheus_text(&versions_of(&status, upgrade));
    text.extend(proofs::next_release::metrics());
    ([(CONTENT_TYPE, "text/plain; version=0.0.4")], text)
}

/// A gauge whose value this peer does not know is left out.
fn versions_of(status: &Status, upgrade: Option<Upgrade>) -> Registry {
    let (switch, count) = upgrade.map_or((None, None), |upgrade| (upgrade.switch_height, upgrade.readiness));
    let (percent, unready) =
        count.map(|count| (count.ready_percent.into(), count.not_ready_count.into())).unzip();
    let mut registry = Registry::with_prefix("harborline");
    for (name, help, value) in [
        ("protocol", "The protocol version that the log runs", Some(status.protocol.into())),
        ("newest_protocol", "The newest version that this program runs", Some(status.newest_protocol.into())),
        (
            "ready_for_protocol",
            "The version that this peer is ready for",
            status.ready_for_protocol.map(i64::from),
        ),
        ("upgrade_ready_percent", "The share of the present stake that is ready to switch", percent),
        ("upgrade_not_ready_brokers", "Brokers with a present voter that is not ready", unready),
        (
            "upgrade_switch_height",
            "The first height under the next version",
            switch.map(|height| height as i64),
        ),
    ] {
        value.into_iter().for_each(|value| registry.register(name, help, ConstGauge::new(value)));
    }
    registry
}

/// A webhook that is stopped, or was told to wait, makes no attempts that could be counted.
fn stalls_of(gateway: &super::Gateway) -> Registry {
    let (mut registry, stalled) = (Registry::with_prefix("harborline"), super::webhooks::stalled(gateway));
    registry.register("stalled_webhooks", "Webhooks that show an error", ConstGauge::new(stalled as i64));
    registry
}

/// What has no end in sight is infinite, so that every peer has every series.
fn upkeep_of(gateway: &super::Gateway) -> Registry {
    let mut registry = Registry::with_prefix("harborline");
    let days = Family::<[(&str, &str); 1], Gauge<f64, AtomicU64>>::default();
    for (room, left) in gateway.forecast.days_left().by_name() {
        days.get_or_create(&[("room", room)]).set(left.map_or(f64::INFINITY, f64::from));
    }
    registry.register("days_left", "How long each kind of room lasts at the past week's rate", days);
    let failing = ConstGauge::new(gateway.listeners.failing() as i64);
    registry.register("failing_listeners", "Optional listeners that cannot be opened", failing);
    let left = gateway.listeners.certificate_end().map(|end| jiff::Timestamp::now().duration_until(end));
    let left = ConstGauge::new(left.map_or(f64::INFINITY, |left| left.as_secs_f64()));
    registry.register("certificate_seconds_left", "The time until the TLS certificate expires", left);
    registry
}

/// The gateway's client has links of its own, which the peer's counters leave out.
fn traffic_of(client: Option<&client::Client>) -> Registry {
    let traffic = client.map(client::Client::traffic).unwrap_or_default();
    let mut registry = Registry::with_prefix("harborline_client");
    for (name, help, count) in [
        ("handshakes", "Connections that the gateway has made", traffic.handshakes),
        ("sent_messages", "Messages that the gateway has sent", traffic.sent_messages),
        ("sent_bytes", "Bytes that the gateway has sent, before encryption", traffic.sent_bytes),
    ] {
        registry.register(name, help, ConstCounter::new(count));
    }
    registry
}

/// The library writes OpenMetrics, where a counter's `HELP` and `TYPE` lack the `_total` that its samples have.
fn in_prometheus_text(registry: &Registry) -> String {
    let mut text = String::new();
    encode_registry(&mut text, registry).expect("a string takes any text");
    let counters = text.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    counters.fold(text.clone(), |text, name| text.replace(&format!(" {name} "), &format!(" {name}_total ")))
}
