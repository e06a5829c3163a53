//! The honest gateways in a test federation's `peers.json`, and HTTP calls to them over connections that are kept.
//!
//! A gateway that hangs, or whose connection fails, is left out, as by a load balancer, until its health check passes.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use http_body_util::BodyExt;
use hyper::body::Bytes;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST, HeaderValue, RETRY_AFTER};
use hyper::{Method, StatusCode};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::Part;
use crate::bench::read_in;

/// A machine that loses power closes no connection, so a quiet one is probed this often. So is a gateway that was lost.
const PROBE_GAP: Duration = Duration::from_secs(1);
const PROBES_UNANSWERED_MAX: u32 = 4;
const SILENCE_MAX: Duration = PROBE_GAP.saturating_mul(PROBES_UNANSWERED_MAX);

/// How many calls may be under way at a gateway that has this share of our files. Further calls queue, and their
/// waits say so.
///
/// A gateway gives one token an eighth of its files, up to 8,192. It runs on this machine, so its limit on files is
/// taken to be ours. A tenth is left spare, since the pool may finish a connection that it no longer needs.
fn calls_max(share: f64) -> usize {
    let files = system::process::files_max().unwrap_or(u64::MAX) as f64;
    (((files * share.min(1.0 / 8.0)).min(8192.0) * 0.9) as usize).max(1)
}

pub struct Request<'a> {
    pub method: Method,
    pub path: String,
    pub body: String,
    pub key: Option<&'a str>,
}

impl Request<'_> {
    pub fn get(path: String) -> Self {
        Self { method: Method::GET, path, body: String::new(), key: None }
    }
}

pub struct Reply {
    pub status: StatusCode,
    pub body: Bytes,
    pub retry_after: Option<Duration>,
    /// Whether the gateway refused this call before it had sent anything.
    pub sent_nothing: bool,
}

struct Gateway {
    url: String,
    authorization: HeaderValue,
    client: Client<HttpConnector, String>,
    connections: Semaphore,
    is_lost: AtomicBool,
    answered_at: Mutex<Instant>,
    /// Held while one of its waiting calls asks whether it hangs.
    probing: tokio::sync::Mutex<()>,
    /// When it was lost, when it was back, when it was lost again, and so on.
    changes: Mutex<Vec<Instant>>,
}

pub struct Broker {
    pub number: u32,
    gateways: Vec<Arc<Gateway>>,
    calls: AtomicUsize,
}

impl Broker {
    fn live(&self) -> impl Iterator<Item = &Arc<Gateway>> {
        self.gateways.iter().filter(|gateway| !gateway.is_lost.load(Relaxed))
    }

    pub fn live_gateways(&self) -> usize {
        self.live().count()
    }

    /// Each call goes to the broker's next live gateway, so a repeat tries another if there is one.
    pub async fn call(&self, request: &Request<'_>) -> Result<Reply> {
        let turn = self.calls.fetch_add(1, Relaxed);
        let live = turn.checked_rem(self.live_gateways()).and_then(|nth| self.live().nth(nth));
        let gateway = live.unwrap_or(&self.gateways[turn % self.gateways.len()]);
        let _connection = gateway.connections.acquire().await?;
        let reply = tokio::select! {
            reply = gateway.call(request) => reply,
            () = gateway.hangs(), if self.gateways.len() > 1 => Err(anyhow!("the gateway answers nothing at all")),
        };
        if reply.is_err() && !gateway.is_lost.swap(true, Relaxed) {
            gateway.changes.lock().push(Instant::now());
            tokio::spawn(gateway.clone().await_health());
        }
        reply
    }
}

impl Gateway {
    /// Returns once it has long answered no call, nor a health check. To give up on a call that is only slow would add to an
    /// overload.
    async fn hangs(&self) {
        loop {
            sleep(SILENCE_MAX).await;
            let (_turn, health) = (self.probing.lock().await, Request::get("/v1/health".to_owned()));
            let is_silent = self.answered_at.lock().elapsed() >= SILENCE_MAX;
            if is_silent
                && (self.is_lost.load(Relaxed) || timeout(SILENCE_MAX, self.call(&health)).await.is_err())
            {
                return;
            }
        }
    }

    async fn await_health(self: Arc<Self>) {
        let health = Request::get("/v1/health".to_owned());
        loop {
            sleep(PROBE_GAP).await;
            if let Ok(Ok(reply)) = timeout(SILENCE_MAX, self.call(&health)).await
                && reply.status.is_success()
            {
                self.changes.lock().push(Instant::now());
                return self.is_lost.store(false, Relaxed);
            }
        }
    }

    async fn call(&self, request: &Request<'_>) -> Result<Reply> {
        let mut head = hyper::Request::builder()
            .method(&request.method)
            .uri(format!("{}{}", self.url, request.path))
            // It listens on loopback, even if `dev` passes the call on from another machine.
            .header(HOST, HeaderValue::from_static("localhost"))
            .header(AUTHORIZATION, &self.authorization)
            .header(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if let Some(key) = request.key {
            head = head.header("idempotency-key", key);
        }
        let answer = self.client.request(head.body(request.body.clone())?).await?;
        *self.answered_at.lock() = Instant::now();
        let seconds =
            answer.headers().get(RETRY_AFTER).and_then(|text| text.to_str().ok()?.parse::<u32>().ok());
        let retry_after = seconds.map(|seconds| Duration::from_secs(seconds.into()));
        let sent_nothing = answer.headers().get("harborline-sent").is_some_and(|sent| sent == "nothing");
        let (status, body) = (answer.status(), answer.into_body().collect().await?.to_bytes());
        Ok(Reply { status, body, retry_after, sent_nothing })
    }
}

/// The brokers of one part that have an honest gateway, by number. No two parts share one, so a part's read-back
/// never meets another part's calls.
pub struct Brokers(Vec<Arc<Broker>>);

impl Brokers {
    /// `ops` says how many operations each broker has in the trace.
    pub fn of(dir: &Path, part: Part, ops: &BTreeMap<u32, u64>) -> Result<Self> {
        #[derive(Deserialize)]
        struct Peer {
            broker: String,
            liar: bool,
            http: String,
            token: String,
        }
        let peers: Vec<Peer> =
            serde_json::from_slice(&read_in(dir, "peers.json")?).context("peers.json is damaged")?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_keepalive(Some(PROBE_GAP));
        connector.set_keepalive_interval(Some(PROBE_GAP));
        connector.set_keepalive_retries(Some(PROBES_UNANSWERED_MAX));
        let mut gateways = BTreeMap::<u32, Vec<Arc<Gateway>>>::new();
        for peer in peers.into_iter().filter(|peer| !peer.liar) {
            let number = peer.broker.strip_prefix('b').and_then(|number| number.parse().ok());
            let number: u32 = number.with_context(|| format!("{} is no test broker's name", peer.broker))?;
            if part.holds(number) {
                gateways.entry(number).or_default().push(Arc::new(Gateway {
                    url: peer.http,
                    authorization: format!("Bearer {}", peer.token).try_into()?,
                    client: Client::builder(TokioExecutor::new()).build(connector.clone()),
                    connections: Semaphore::new(0),
                    is_lost: false.into(),
                    answered_at: Instant::now().into(),
                    probing: Default::default(),
                    changes: Mutex::default(),
                }));
            }
        }
        ensure!(!gateways.is_empty(), "no broker of this part has an honest gateway in peers.json");
        let broker = |(number, gateways)| Arc::new(Broker { number, gateways, calls: AtomicUsize::new(0) });
        let brokers = Self(gateways.into_iter().map(broker).collect());
        brokers.share_files(ops);
        Ok(brokers)
    }

    /// Half are shared evenly and half by load, so one busy broker among thousands is not held back by the driver.
    fn share_files(&self, ops: &BTreeMap<u32, u64>) {
        let (mut loads, all_ops) = (BTreeMap::<u32, f64>::new(), ops.values().sum::<u64>() as f64);
        for (&number, &count) in ops {
            *loads.entry(self.acting_for(number).number).or_default() += count as f64 / all_ops;
        }
        let even = 1.0 / self.0.iter().map(|broker| broker.gateways.len()).sum::<usize>() as f64;
        for broker in &self.0 {
            let load = loads.get(&broker.number).unwrap_or(&0.0) / broker.gateways.len() as f64;
            let calls_max = calls_max(even.midpoint(load));
            broker.gateways.iter().for_each(|gateway| gateway.connections.add_permits(calls_max));
        }
    }

    /// Each moment at which a gateway was lost or was back, and whether it was lost.
    pub fn changes(&self) -> Vec<(Instant, bool)> {
        let gateways = self.0.iter().flat_map(|broker| &broker.gateways);
        let of_one = |gateway: &Arc<Gateway>| {
            gateway.changes.lock().clone().into_iter().zip([true, false].into_iter().cycle())
        };
        gateways.flat_map(of_one).collect()
    }

    /// That broker or, if it has no honest gateway, the one that always stands in for it.
    pub fn acting_for(&self, number: u32) -> &Arc<Broker> {
        // Fibonacci hashing, since a part's numbers are all alike modulo the count of parts.
        let stand_in = (number.wrapping_mul(0x9e37_79b9) as usize * self.0.len()) >> u32::BITS;
        &self.0[self.0.binary_search_by_key(&number, |broker| broker.number).unwrap_or(stand_in)]
    }
}
