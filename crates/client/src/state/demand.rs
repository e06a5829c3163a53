//! Who is waiting for a proof of freshness. Nonces are numbered from 1, and the proof of any one serves all the callers
//! who came before it was drawn.

use std::sync::atomic::AtomicU64;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use parking_lot::Mutex;
use proofs::{Height, PeerKey};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::Error;
use crate::wait::until;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Urgency {
    /// A lease is being renewed, for which an idle log's next block will do.
    Background,
    Urgent,
}

#[derive(Default)]
pub struct Freshness {
    numbers: Mutex<Numbers>,
    asked: Notify,
    pub ended: Notify,
    /// The member that gets the nonces. It is kept from one spell of demand to the next.
    pub member: Mutex<Option<PeerKey>>,
    /// How long the last urgent nonce to be proved took.
    pub round_trip: Mutex<Duration>,
    /// When an urgent nonce was last proved late.
    pub late_at: Mutex<Option<Instant>>,
    /// The latest date of any proof.
    pub date_ms: AtomicU64,
}

#[derive(Default)]
struct Numbers {
    drawn: u64,
    /// By urgency: the first nonce that would serve every caller, and when the last of them gives up.
    wanted: [Option<(u64, Instant)>; 2],
    last: Option<(u64, Result<Height, Error>)>,
}

/// What the waiting callers need.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Demand {
    pub urgency: Urgency,
    /// Whether one of them came after the last nonce was drawn.
    pub needs_nonce: bool,
}

impl Freshness {
    /// Waits for the result of a nonce that is drawn after this call. None is sought after `deadline`.
    #[boxed]
    pub async fn wait(&self, urgency: Urgency, deadline: Instant) -> Result<Height, Error> {
        let first = {
            let Numbers { drawn, wanted, .. } = &mut *self.numbers.lock();
            let wanted = &mut wanted[urgency as usize];
            wanted.insert((*drawn + 1, wanted.map_or(deadline, |(_, other)| other.max(deadline)))).0
        };
        self.asked.notify_waiters();
        until(&self.ended, || self.numbers.lock().last.clone().filter(|(number, _)| *number >= first)).await.1
    }

    pub fn demand(&self) -> Option<Demand> {
        let Numbers { drawn, wanted, .. } = *self.numbers.lock();
        let [background, urgent] = wanted.map(|each| each.filter(|(_, deadline)| Instant::now() < *deadline));
        let urgency = if urgent.is_some() { Urgency::Urgent } else { Urgency::Background };
        Some(Demand { urgency, needs_nonce: background.max(urgent)?.0 > drawn })
    }

    /// Waits until the demand is no longer what was `seen`.
    #[boxed]
    pub async fn change_from(&self, seen: Option<Demand>) {
        until(&self.asked, || (self.demand() != seen).then_some(())).await
    }

    pub fn has_proof(&self) -> bool {
        matches!(self.numbers.lock().last, Some((_, Ok(_))))
    }

    /// The number of a nonce that the caller has yet to draw.
    pub fn number_next(&self) -> u64 {
        let numbers = &mut *self.numbers.lock();
        numbers.drawn += 1;
        numbers.drawn
    }

    pub fn publish(&self, number: u64, result: Result<Height, Error>) {
        let Numbers { wanted, last, .. } = &mut *self.numbers.lock();
        if last.as_ref().is_none_or(|(newest, _)| *newest < number) {
            wanted.iter_mut().for_each(|each| _ = each.take_if(|(first, _)| *first <= number));
            *last = Some((number, result));
            self.ended.notify_waiters();
        }
    }
}
