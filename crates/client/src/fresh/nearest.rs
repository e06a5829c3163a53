//! Turning to the nearest of a client's proxies, since a booking crosses that link six times.
//!
//! Each proxy is timed once, when the client has had a proof and so the log is known to work. It must first prove a nonce
//! that no caller waits for, so a proxy that fails everything costs no booking any time. Proxies are still drawn by stake,
//! and one that fails is still left, so being near wins a liar one try.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::future::join_all;
use proofs::{PeerKey, Rule};
use protocol::wire::Query;
use tokio::time::{Instant, timeout};

use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::state::demand::Urgency;
use crate::state::proxies::PROXIES;

/// A smaller difference may be chance, and to follow it would only bring all of a site's clients to its idlest member.
const MARGIN: Duration = Duration::from_millis(8);
/// A round trip is the least of so many, since a member's thread is often busy for a moment.
const PINGS: usize = 3;
const TRIAL_TIME_MAX: Duration = Duration::from_secs(3);

impl Core {
    #[boxed]
    pub async fn keep_near(self: Arc<Self>) {
        // There is no time for a proxy that failed its trial.
        let mut timed = BTreeMap::<PeerKey, Option<Duration>>::new();
        loop {
            self.freshness.ended.notified().await;
            let proxies = Vec::from_iter(self.members().all().iter().take(PROXIES).cloned());
            let untimed = Vec::from_iter(proxies.iter().filter(|proxy| !timed.contains_key(&proxy.key)));
            if untimed.is_empty() || !self.is_calm() {
                continue;
            }
            let trials = untimed.iter().map(|proxy| timeout(TRIAL_TIME_MAX, self.try_out(proxy)));
            let times = join_all(trials).await.into_iter().map(|time| time.ok().flatten());
            timed.extend(untimed.iter().map(|proxy| proxy.key).zip(times));
            timed.retain(|key, _| proxies.iter().any(|proxy| proxy.key == *key));

            let time_of = |key: &PeerKey| timed.get(key).copied().flatten();
            let present = *self.freshness.member.lock();
            // Any other that is nearer than the present one has been left for a reason.
            let newcomers = untimed.iter().filter(|proxy| !proxy.standing.is_blamed());
            if let Some((time, nearest)) = newcomers.filter_map(|it| Some((time_of(&it.key)?, it.key))).min()
                && present.and_then(|key| time_of(&key)).is_none_or(|usual| time + MARGIN < usual)
            {
                *self.freshness.member.lock() = Some(nearest);
                self.forwarding.prefer(nearest);
                self.proxies.prefer(&nearest);
            }
        }
    }

    /// Whether a trial would add to no trouble.
    fn is_calm(&self) -> bool {
        self.tip().protocol.has(Rule::SharedFreshness)
            && self.freshness.is_prompt()
            && !self.proxies.are_overloaded()
    }

    /// The round trip to `proxy`, if it can prove a nonce. The present member has just done that.
    async fn try_out(&self, proxy: &Remote) -> Option<Duration> {
        if *self.freshness.member.lock() != Some(proxy.key) {
            self.prove_by_nonce(proxy, Urgency::Background).await.ok()?;
        }
        let mut least = Duration::MAX;
        for _ in 0..PINGS {
            let asked = Instant::now();
            self.ask(proxy, Query::Fitness).await.ok()?;
            least = least.min(asked.elapsed());
        }
        Some(least)
    }
}
