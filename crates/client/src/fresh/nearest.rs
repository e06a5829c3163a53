//! Turning to the nearest of a client's proxies, since a booking crosses that link six times.
//!
//! Each proxy is timed once, when a caller has just had a proof and the present one is not near. It must first prove a nonce
//! that no caller waits for, so a proxy that fails everything costs no booking any time. Proxies are still drawn by stake,
//! and one that fails is still left, so a liar that is near can have at most three times its share of the clients.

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

/// A proxy whose round trip is this short is in the client's own region, and no other is tried.
const NEAR: Duration = Duration::from_millis(15);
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
            if self.is_calm() {
                self.time_proxies(&mut timed).await;
            }
        }
    }

    async fn time_proxies(&self, timed: &mut BTreeMap<PeerKey, Option<Duration>>) -> Option<()> {
        let (members, present) = (self.members(), (*self.freshness.member.lock())?);
        let proxies = &members.all()[..PROXIES.min(members.all().len())];
        timed.retain(|key, _| *key == present || proxies.iter().any(|proxy| proxy.key == *key));
        let usual = match timed.get(&present) {
            Some(time) => *time,
            None => within_time(self.round_trip(&*self.remotes.get(&present)?)).await,
        };
        timed.insert(present, usual);
        let usual = usual.filter(|usual| *usual > NEAR)?;

        // Any other that has been timed is no nearer, or has been left for a reason.
        let mut untimed = proxies.to_vec();
        untimed.retain(|proxy| !timed.contains_key(&proxy.key) && !proxy.standing.is_blamed());
        let trials = Vec::from_iter(untimed.iter().map(|proxy| within_time(self.try_out(proxy))));
        let times = join_all(trials).await;
        let times = Vec::from_iter(untimed.iter().map(|proxy| proxy.key).zip(times));
        timed.extend(times.iter().copied());
        let (time, nearest) = times.into_iter().filter_map(|(key, time)| Some((time?, key))).min()?;
        (time + MARGIN < usual).then(|| {
            *self.freshness.member.lock() = Some(nearest);
            self.forwarding.prefer(nearest);
            self.proxies.prefer(&nearest);
        })
    }

    /// Whether a trial would add to no trouble.
    fn is_calm(&self) -> bool {
        self.tip().protocol.has(Rule::SharedFreshness)
            && self.freshness.is_prompt()
            && !self.proxies.are_overloaded()
    }

    /// The round trip to `proxy`, if it can prove a nonce.
    async fn try_out(&self, proxy: &Remote) -> Option<Duration> {
        self.prove_by_nonce(proxy, Urgency::Background).await.ok()?;
        self.round_trip(proxy).await
    }

    async fn round_trip(&self, proxy: &Remote) -> Option<Duration> {
        let mut least = Duration::MAX;
        for _ in 0..PINGS {
            let asked = Instant::now();
            self.ask(proxy, Query::Tip).await.ok()?;
            least = least.min(asked.elapsed());
            if least <= MARGIN {
                break;
            }
        }
        Some(least)
    }
}

async fn within_time(trial: impl Future<Output = Option<Duration>>) -> Option<Duration> {
    timeout(TRIAL_TIME_MAX, trial).await.ok()?
}
