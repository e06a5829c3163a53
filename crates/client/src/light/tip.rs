//! Looking for a newer tip, and for the next pool.
//!
//! A stall and an epoch's edge reach every client at the same moment. So a client asks only the few members that it has
//! links to, asks ever less often while the tip stands still, and fetches the next pool at a height of its own.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use proofs::{CertifiedHeader, Height};
use tokio::time::{Instant, sleep, timeout};

use crate::Error;
use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::state::canvass::Canvass;
use crate::wait::{RESPITE, STEP_TIME_MAX, persist, until};

/// Even an idle log has a newer block than this, unless it has stalled.
pub const FRESH: Duration = Duration::from_secs(2);
const WARM_MEMBERS: usize = 3;
const CANVASS_TIME_MAX: Duration = Duration::from_millis(500);
/// While the tip stands still, the gap between two polls doubles from the first of these to the second.
const POLL_GAPS: [Duration; 2] = [Duration::from_secs(1), Duration::from_secs(8)];
/// A host that has the same tip polls for both. Its client only guards against a host that is stuck.
const HOSTED_POLL_GAPS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(32)];
/// Every client that is in use has the next pool this many blocks before the epoch ends.
const POOL_MARGIN_BLOCKS: u64 = 64;

impl Core {
    /// The members that this client keeps links to, best first.
    pub fn warm_members(&self) -> Vec<Arc<Remote>> {
        let members = self.members();
        // In a stall every proxy is blamed, and would otherwise rank after members that need a new link.
        let others = members.all().iter().skip(WARM_MEMBERS).map(|member| member.key);
        let mut passed = Vec::from_iter(others.filter(|key| !self.transport.is_up(key)));
        let next = || members.pick(&passed).inspect(|member| passed.push(member.key));
        std::iter::from_fn(next).take(WARM_MEMBERS).collect()
    }

    #[boxed]
    pub async fn latest(&self, deadline: Instant) -> Result<CertifiedHeader, Error> {
        let ask = |from: Arc<Remote>| async move { self.tip_of(&from).await };
        persist(deadline, || self.ask_members(Pace::Prompt, deadline, ask)).await?;
        self.canvass().await;
        Ok(self.tip())
    }

    /// If the tip is old, asks a few members for a newer one: the log may have stalled, or only one peer.
    ///
    /// All the warm members may be behind. A host finds that out by itself, and any other client asks one more in turn.
    async fn canvass(&self) {
        if self.age(&self.tip()) <= FRESH {
            return;
        }
        let mut last = self.canvassed.lock().await;
        let is_with_host = self.follow_host();
        let fruitless = last.as_ref().filter(|last| last.height == self.height());
        let [gap_min, gap_max] = if is_with_host { HOSTED_POLL_GAPS } else { POLL_GAPS };
        let gap = fruitless.map_or(gap_min, |last| last.gap);
        if self.age(&self.tip()) <= FRESH.max(gap_min)
            || last.as_ref().is_some_and(|last| last.ended.elapsed() <= gap)
        {
            return;
        }
        let gap = fruitless.map_or(gap, |_| gap_max.min(2 * gap));
        let (mut asked, members) = (self.warm_members(), self.members());
        let count = last.as_ref().map_or(0, |last| last.count + 1);
        let is_cold = |member: &&Arc<Remote>| asked.iter().all(|warm| warm.key != member.key);
        let cold = Vec::from_iter(members.all().iter().filter(is_cold));
        asked.extend(cold.get(count % cold.len().max(1)).filter(|_| !is_with_host).map(|&one| one.clone()));
        self.ask_for_tips(&asked).await;
        *last = Some(Canvass { ended: Instant::now(), height: self.height(), gap, count });
    }

    async fn ask_for_tips(&self, members: &[Arc<Remote>]) {
        let height = self.height();
        let has_moved = || self.height() > height && self.age(&self.tip()) <= FRESH;
        let mut tips = FuturesUnordered::from_iter(members.iter().map(|member| self.tip_of(member)));
        _ = timeout(CANVASS_TIME_MAX, async { while !has_moved() && tips.next().await.is_some() {} }).await;
    }

    /// Whether the members left `header` behind a good while ago, besides the time that it spent in `transit`.
    #[boxed]
    pub async fn is_outdated(&self, header: &CertifiedHeader, transit: Duration) -> bool {
        if self.age(header) <= FRESH + transit {
            return false;
        }
        self.canvass().await;
        self.tip().time.since(header.time) > FRESH / 2 + transit
    }

    /// Overdue transactions wait for this, so it polls twice as often as a canvass does.
    #[boxed]
    pub async fn keep_up(self: Arc<Self>) {
        let (mut gap, mut polled) = (Duration::ZERO, None::<(Height, Instant)>);
        loop {
            self.tip_doubted.notified().await;
            let is_with_host = self.follow_host();
            let [gap_min, gap_max] = if is_with_host { HOSTED_POLL_GAPS } else { POLL_GAPS };
            if polled.is_none_or(|(height, at)| height < self.height() || at.elapsed() >= gap / 2) {
                if is_with_host && polled.is_some_and(|(height, _)| height == self.height()) {
                    // The host looks further afield for both.
                    self.ask_for_tips(&self.warm_members()).await;
                } else {
                    _ = self.latest(Instant::now() + STEP_TIME_MAX).await;
                }
                let tip = self.tip();
                let is_still =
                    polled.is_some_and(|(height, _)| height == tip.height) && self.age(&tip) > FRESH;
                gap = if is_still { (2 * gap).clamp(gap_min, gap_max) } else { Duration::ZERO };
                polled = Some((tip.height, Instant::now()));
            }
            sleep(RESPITE).await;
        }
    }

    /// Fetches each pool before its epoch begins, so that no booking waits for that. A host has it sooner.
    #[boxed]
    pub async fn keep_pools(self: Arc<Self>) {
        let (settings, mut seen) = (self.settings(), self.height());
        let spread = (settings.epoch_blocks / 2).saturating_sub(POOL_MARGIN_BLOCKS);
        let delay = match self.config.host {
            None if spread > 0 => (u128::from_le_bytes(self.nonce()) % u128::from(spread)) as u64,
            _ => spread,
        };
        loop {
            let tip = until(&self.tip_moved, || Some(self.tip()).filter(|tip| tip.height > seen)).await;
            seen = tip.height;
            let lacks_next = || self.trust.read().pool(tip.epoch.next()).is_none();
            let is_due = tip.next_pool.is_some() && tip.height >= settings.drawing(tip.epoch).plus(delay);
            if is_due && lacks_next() && self.age(&tip) <= FRESH {
                _ = self.pool(tip.epoch.next(), Instant::now() + STEP_TIME_MAX).await;
            }
        }
    }
}
