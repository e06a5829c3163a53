//! An owner's request that other brokers' bookings and changes cannot starve.
//!
//! The request keeps all of its guards, so a pause bears only on how soon it commits. A pause ends by itself if its owner dies.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use client::{Evidence, Tx};
use proofs::Time;
use proofs::claims::{Claims, Resource};

use crate::model::ask::{Ask, Decision};
use crate::ops::write::Written;
use crate::{Error, Freight};

/// So many attempts fail before each pause.
const ATTEMPTS_UNAIDED: usize = 3;
/// Together they are well within the deadline of a booking that waits for them.
const PAUSES: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(8)];

impl Freight {
    /// The same as [`Self::write`], but it pauses this broker's `resource` once it has lost several races.
    pub(crate) async fn write_as_owner<T, F>(
        &self,
        resource: &Resource,
        ask: &Ask<'_>,
        evidence: &Evidence<'_, Vec<u8>>,
        body: impl Fn(Tx) -> F + Sync,
    ) -> Result<Written<T>, Error>
    where
        T: Send,
        F: Future<Output = Result<Decision<T>, Error>> + Send,
    {
        let (body, attempts, has_paused) = (&body, &AtomicUsize::new(0), &AtomicBool::new(false));
        let attempt = |tx: Tx| async move {
            let (nth, period) = (attempts.fetch_add(1, Relaxed), ATTEMPTS_UNAIDED + 1);
            let is_due = nth % period == ATTEMPTS_UNAIDED;
            let Some(length) = PAUSES.get(nth / period).filter(|_| is_due) else {
                return body(tx).await;
            };
            has_paused.store(true, Relaxed);
            let until = Time(self.client().log_time().0 + length.as_millis() as u64);
            Box::pin(self.pause(resource, until)).await;
            // This attempt has already read below the pause.
            let (name, changed_at) = (resource.name.to_string(), self.client().tip().height);
            Err(client::Error::Conflict { name, changed_at }.into())
        };
        let written = self.write(ask, evidence, attempt).await;
        if has_paused.load(Relaxed) {
            Box::pin(self.pause(resource, Time(0))).await;
        }
        written
    }

    /// A failure costs only time, so it is no part of the request's answer.
    async fn pause(&self, resource: &Resource, until: Time) {
        let body = |tx: Tx| async move {
            tx.claim(Claims::pausing(resource.clone(), until));
            Ok(())
        };
        _ = tokio::time::timeout(PAUSES[0], self.broker().request().transact(body)).await;
    }
}
