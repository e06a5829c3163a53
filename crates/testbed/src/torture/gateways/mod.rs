//! Programs that use Harborline through HTTP gateways, several for each broker, while those gateways lag, are
//! rolled back and are wiped.
//!
//! A gateway's answer does not show what was read for it, so `check` cannot replay these histories. [`judge`] holds
//! them against the writes that a verified watch finds in the log instead.

mod http;
mod judge;
mod program;
mod record;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use client::Client;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use proofs::Height;
use tokio::task::{JoinHandle, spawn_blocking};

use self::http::Gateway;
use self::program::Program;
use self::record::{Ask, Request};
use super::PATIENCE;
use super::traffic::write_lines;
use super::watches::Followed;
use crate::dev::Listed;

/// The brokers whose gateways are called are the first, which are honest. Each is the other's rival.
pub const CALLING_BROKERS: usize = 2;
const TRADERS_A_BROKER: usize = 2;
/// How many requests are repeated at once, when the faults are over.
const REPEATS_AT_ONCE: usize = 32;

/// The running programs. They stop when this is dropped.
pub struct Callers {
    shared: Arc<Shared>,
    programs: Vec<JoinHandle<Vec<Request>>>,
    /// On the one folder that they all use.
    pub watch: Followed,
}

struct Shared {
    /// By broker.
    gateways: Vec<Vec<Gateway>>,
    folder: String,
    origin: Instant,
    has_ended: AtomicBool,
}

impl Callers {
    /// `peers` are of the calling brokers in turn. Nothing has been written to the programs' folder up to `first`.
    pub fn start(peers: &[Listed], seed: u64, first: Height) -> Self {
        let (origin, folder) = (Instant::now(), format!("dock/gateways-s{seed}/"));
        let of_broker = |broker| {
            let peers = peers.iter().skip(broker).step_by(CALLING_BROKERS);
            peers.map(|peer| Gateway::new(peer.clone(), origin)).collect()
        };
        let (gateways, watch) =
            ((0..CALLING_BROKERS).map(of_broker).collect(), Followed::new(folder.clone(), first));
        let shared = Arc::new(Shared { gateways, folder, origin, has_ended: false.into() });
        let (mut programs, mut seeds) = (Vec::new(), seed * 1000..);
        for (broker, gateways) in shared.gateways.iter().enumerate() {
            let mut program = || Program::new(shared.clone(), broker, seeds.next().unwrap_or_default());
            for gateway in 0..gateways.len() {
                let [poller, follower] = [program(), program()];
                programs.push(spawn_blocking(move || poller.poll(gateway)));
                programs.push(spawn_blocking(move || follower.follow_up(gateway)));
            }
            for trader in (0..TRADERS_A_BROKER).map(|_| program()) {
                programs.push(spawn_blocking(move || trader.trade()));
            }
        }
        Self { shared, programs, watch }
    }

    /// Call this once the faults are over. It stops the programs, repeats every request that has a key, and reads
    /// at every gateway. The evidence goes in `dir`, and `answers` gets how many there were of each kind.
    pub async fn violations(
        mut self,
        client: &Client,
        dir: &Path,
        answers: &mut BTreeMap<String, u64>,
    ) -> Result<Vec<String>> {
        self.shared.has_ended.store(true, Ordering::Relaxed);
        let mut requests = try_join_all(self.programs.drain(..)).await?.concat();
        for (broker, gateways) in self.shared.gateways.iter().enumerate() {
            let ask = Ask::List { folder: self.shared.folder.clone() };
            requests.extend(gateways.iter().map(|_| Request {
                broker,
                ask: ask.clone(),
                key: None,
                calls: Vec::new(),
            }));
        }
        let settle = async |(number, mut request): (usize, Request)| {
            let shared = self.shared.clone();
            spawn_blocking(move || shared.settle(&mut request, number).map(|()| request)).await?
        };
        let requests = stream::iter(requests.into_iter().enumerate()).map(settle);
        let requests: Vec<_> = requests.buffered(REPEATS_AT_ONCE).try_collect().await?;
        write_lines(&dir.join("gateways.history"), &requests)?;

        let calls = || requests.iter().flat_map(|request| &request.calls);
        let shown = Height(calls().filter_map(|call| call.reply.height()).max().unwrap_or(0));
        self.watch.follow_to(client, client.latest().await?.height.max(shown)).await?;
        write_lines(&dir.join("gateways.watch"), &self.watch.changes)?;
        for call in calls() {
            *answers.entry(call.reply.kind()).or_default() += 1;
        }
        let mut violations = judge::violations(&requests, &self.watch.changes);
        violations.extend((!answers.contains_key("booked")).then(|| "no gateway ever booked".to_owned()));
        write_lines(&dir.join("gateways.violations"), &violations)?;
        Ok(violations)
    }
}

impl Drop for Callers {
    fn drop(&mut self) {
        self.shared.has_ended.store(true, Ordering::Relaxed);
    }
}

impl Shared {
    fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Relaxed)
    }

    /// Sends a request that has a key, or a listing that was never sent, until it gets a definite answer. Requests
    /// with numbers in a row go to different gateways.
    fn settle(&self, request: &mut Request, number: usize) -> Result<()> {
        let is_due =
            request.key.is_some() || request.calls.is_empty() && matches!(request.ask, Ask::List { .. });
        let (gateways, deadline) = (&self.gateways[request.broker], Instant::now() + PATIENCE);
        let gateway = &gateways[number % gateways.len()];
        while is_due && !gateway.call(request, PATIENCE).is_definite() {
            let last = request.calls.last();
            ensure!(
                Instant::now() < deadline,
                "{} gives no answer to {:?}: {last:?}",
                gateway.listed.name,
                request.ask
            );
            std::thread::sleep(Duration::from_millis(200));
        }
        Ok(())
    }
}
