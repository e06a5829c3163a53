//! Keeping a [`Lease`]: reading the machine's clocks, noting receipts, and renewing in the background.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::{Height, Time};
use tokio::time::{Instant, sleep};

use crate::client::Core;
use crate::state::demand::Urgency;
use crate::state::lease::{Clocks, Leases, Recency};
use crate::wait::until;
use crate::{Client, Fate, Lease};

/// Timers stop while a machine sleeps, so the clocks are polled.
const RENEWAL_POLL: Duration = Duration::from_secs(5);

impl Client {
    /// Whether the client has a lease. It renews one in the background for an hour from this call.
    pub fn keep_lease(&self) -> bool {
        let core = &self.core;
        core.recency.leases.lock().note_use(core.clocks());
        core.recency.used.notify_waiters();
        core.lease().is_some()
    }

    /// Has the client hold a lease from now on, so that no booking waits for one. That costs a nonce every 45 seconds,
    /// which wakes no idle log.
    pub fn always_keep_lease(&self) {
        self.core.recency.leases.lock().is_permanent = true;
        self.keep_lease();
    }

    /// The age of a block of this `date` by the log's clock, which the client knows only while it has a lease.
    pub fn age_by_the_log(&self, date: Time) -> Option<Duration> {
        Some(self.core.lease()?.age_of(date, self.core.clocks()))
    }

    /// Whether what was read under `lease`, which is one of this client's, is still recent enough to seal to.
    pub fn holds(&self, lease: &Lease) -> bool {
        self.core.holds(lease)
    }
}

impl Core {
    pub(crate) fn clocks(&self) -> Clocks {
        let since_boot = match self.recency.simulated_boot {
            Some(boot) => boot.elapsed(),
            None => system::since_boot(),
        };
        Clocks { wall: self.transport.time(), since_boot }
    }

    pub fn lease(&self) -> Option<Lease> {
        let tip = self.trust.read().tip().time;
        self.recency.leases.lock().current(self.clocks(), tip)
    }

    /// A fork halts the client, which ends every lease.
    pub fn holds(&self, lease: &Lease) -> bool {
        self.halt.get().is_none() && lease.holds(self.clocks(), self.trust.read().tip().time)
    }

    /// `fate` is that of a transaction whose nonce this client drew after `drawn`.
    pub(crate) fn renew_lease(&self, drawn: Clocks, fate: &Fate) {
        if let Fate::Included(receipt) = fate {
            self.add_lease(drawn, receipt.header().height, receipt.header().time);
        }
    }

    /// A proof of this `date` has shown `height` to be fresh for a nonce that this client drew after `drawn`.
    pub(super) fn add_lease(&self, drawn: Clocks, height: Height, date: Time) {
        let lease = Lease::new(drawn, self.clocks(), height, date);
        self.recency.leases.lock().add(lease);
    }

    #[boxed]
    pub async fn keep_renewing(self: Arc<Self>) {
        let Recency { leases, used, .. } = &self.recency;
        let mut pause = RENEWAL_POLL;
        while self.unhalted().is_ok() {
            until(used, || leases.lock().is_in_use(self.clocks()).then_some(())).await;
            sleep(pause).await;
            let tip = self.tip().time;
            let is_due = leases.lock().is_renewal_due(self.clocks(), tip);
            let renewal = self.await_proof(Urgency::Background, Instant::now() + RENEWAL_POLL);
            // In a stall, tries become as rare as renewals are otherwise.
            let has_failed = is_due && renewal.await.is_err();
            pause =
                if has_failed { (pause + self.up_to(pause)).min(Leases::RENEWAL_AGE) } else { RENEWAL_POLL };
        }
    }
}
