//! Admits a request by what this client's proxies allow, and a first read by what its shard's keepers allow.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use proofs::{Hash, PeerKey, Shard};
use protocol::gate::{ALLOWANCE_LIFE, LONG_STALL};
use protocol::wire::{Allowance, LoadReport, Message, Service};
use tokio::time::Instant;

use crate::Error;
use crate::client::Core;
use crate::flow::admission::{Admission, Permit, Servers};
use crate::flow::controller::{Limit, RETRY_AFTER_MIN};
use crate::flow::grant::combine;
use crate::rpc::allowances::{Allowances, ReadKind, ReadPermit};
use crate::rpc::meter::note_refusal;
use crate::rpc::remote::Remote;

/// No server sees a queue on the client's own cores, so first reads have a bound too. A shard may have as many as are still
/// free, and always a few, so that silent shards cannot shut out the others.
const READS_MAX: usize = 4096;
const SHARD_READS_MIN: usize = 16;
/// A shorter lag is not worth a message.
const LAG_REPORTED_MIN: Duration = Duration::from_millis(100);
const STALL_RETRY_AFTER_MAX: Duration = Duration::from_secs(20);

/// The keepers of a shard or, with none, the client's proxies.
struct Group<'a>(&'a Core, Option<Shard>);

impl Group<'_> {
    fn service(&self) -> Service {
        self.1.map_or(Service::Writes, |_| Service::Reads)
    }

    fn stall_limit(&self) -> Option<Limit> {
        self.1.is_none().then(|| Limit::of_stall(self.0.stalled_for()))?
    }

    /// A proxy that has had no work of ours does not know to tell us of a limit. Such a keeper is not worth a new link.
    fn worth_asking(&self) -> Vec<Arc<Remote>> {
        let limits = |server: &Arc<Remote>| server.grant(self.service()).window(Instant::now()).is_some();
        let mut servers = Vec::from_iter(self.servers().into_iter().map(|(server, _)| server));
        let is_limited = servers.iter().any(limits) && self.stall_limit().is_none();
        servers.retain(|server| is_limited && (self.1.is_none() || limits(server)));
        servers
    }

    /// Asks `server` for its allowance, unless that is recent.
    fn ask(&self, server: &Remote) {
        if server.grant(self.service()).take_refresh(Instant::now()) {
            if self.1.is_none() {
                self.0.report_load(server);
            }
            self.0.transport.send(&server.contact(), Message::WantAllowance(self.1));
        }
    }

    /// Each with whether it has been working. There is no need for any while no server sets a limit.
    fn servers(&self) -> Vec<(Arc<Remote>, bool)> {
        let Self(core, shard) = *self;
        if core.allowances.limited_at.lock().is_none_or(|at| at.elapsed() >= ALLOWANCE_LIFE) {
            return Vec::new();
        }
        let Some(shard) = shard else { return core.proxies.all() };
        core.keepers_of(shard)
            .all()
            .iter()
            .map(|keeper| (keeper.clone(), !keeper.standing.is_blamed()))
            .collect()
    }
}

impl Servers for Group<'_> {
    fn limit(&self) -> Limit {
        if let Some(limit) = self.stall_limit() {
            return limit;
        }
        let grant = |(server, works): (Arc<Remote>, _)| (*server.grant(self.service()), works);
        let limit = combine(Instant::now(), &Vec::from_iter(self.servers().into_iter().map(grant)));
        let Allowances { writes, slow_start, reading, .. } = &self.0.allowances;
        let (limit, own) = match self.1 {
            None => (writes.stretch(limit), slow_start.lock().window(Instant::now())),
            Some(_) => (limit, READS_MAX.saturating_sub(reading.load(Relaxed)).max(SHARD_READS_MIN)),
        };
        Limit { window: limit.window.min(own as f64), ..limit }
    }

    /// Most allowances come with answers. A question costs about a tenth of a booking, so only the oldest limit is asked for.
    /// A server with no known limit may have room, and is always asked.
    fn refresh(&self) {
        let (service, now) = (self.service(), Instant::now());
        let (limiting, others): (Vec<_>, Vec<_>) =
            self.worth_asking().into_iter().partition(|server| server.grant(service).window(now).is_some());
        others.iter().for_each(|server| self.ask(server));
        if !limiting.iter().any(|server| server.grant(service).was_asked_lately(now)) {
            let oldest = limiting.iter().min_by_key(|server| server.grant(service).updated_at());
            oldest.inspect(|oldest| self.ask(oldest));
        }
    }

    /// Only a request's own admission has a waitlist, so that no request waits on two.
    fn allow_waitlist(&self) -> bool {
        self.1.is_none() && Limit::stall_allows_waitlist(self.0.stalled_for())
    }

    fn are_stalled(&self) -> bool {
        self.stall_limit().is_some()
    }

    /// A stall may well last as long again. Its callers come back spread over that time.
    fn retry_after(&self) -> Option<Duration> {
        self.stall_limit()?;
        Some(RETRY_AFTER_MIN + self.0.up_to(self.0.stalled_for().min(STALL_RETRY_AFTER_MAX)))
    }
}

impl Core {
    /// A request that is admitted here, and at its first read, is never refused by this client afterwards.
    pub async fn admit_write(&self, broker: PeerKey) -> Result<Permit<'_, PeerKey>, Error> {
        if self.stalled_for() > LONG_STALL {
            self.allowances.slow_start.lock().restart(Instant::now());
        }
        self.allowances
            .writes
            .enter(broker, Duration::ZERO, Group(self, None))
            .await
            .inspect_err(note_refusal)
    }

    pub async fn admit_read(
        &self,
        folder: &Hash,
        kind: ReadKind,
        waited: Duration,
    ) -> Result<ReadPermit<'_>, Error> {
        let (shard, Allowances { reads, reading, .. }) = (self.shard(folder), &self.allowances);
        let admission =
            reads[usize::from(shard.0)].get_or_init(|| Admission::new(|kind| *kind as u32).into());
        let _permit =
            admission.enter(kind, waited, Group(self, Some(shard))).await.inspect_err(note_refusal)?;
        reading.fetch_add(1, Relaxed);
        Ok(ReadPermit { _permit, reading })
    }

    /// One step of slow start.
    pub fn widen_start(&self) {
        if self.allowances.slow_start.lock().widen() {
            self.review_writes();
        }
    }

    /// Call this just before sending `proxy` anything that its gate counts.
    pub fn report_load(&self, proxy: &Remote) {
        let lag = self.allowances.read_lag.lock().at(Instant::now());
        let is_refusing = self.allowances.writes.is_refusing();
        if is_refusing || lag >= LAG_REPORTED_MIN {
            let report =
                LoadReport { read_lag_ms: lag.as_millis().try_into().unwrap_or(u16::MAX), is_refusing };
            self.transport.send(&proxy.contact(), Message::LoadReport(report));
        }
    }

    /// Starts the requests that a change of allowances, or the end of a stall, has made room for.
    pub fn review_writes(&self) {
        self.allowances.writes.set_limit(Group(self, None).limit());
        let overloaded_until = self.proxies.are_overloaded().then(|| Instant::now() + ALLOWANCE_LIFE);
        self.retries.lock().overloaded_until = overloaded_until;
    }

    pub fn handle_allowance(&self, from: &Remote, service: Service, allowance: Allowance) {
        let is_new_kind =
            from.grant(service).window(Instant::now()).is_some() != allowance.window().is_some();
        from.grant(service).receive(Instant::now(), allowance);
        if allowance != Allowance::Unlimited {
            *self.allowances.limited_at.lock() = Some(Instant::now());
        }
        if service == Service::Writes {
            self.review_writes();
            if is_new_kind {
                let proxies = Group(self, None);
                proxies.worth_asking().iter().for_each(|proxy| proxies.ask(proxy));
            }
        }
    }
}
