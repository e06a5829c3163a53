//! Freshness. An answer that names no height reflects every write that was confirmed before it was asked for.
//!
//! An old header is as well signed as a new one, and its date is only its leader's word. So the proof is a
//! [path](proofs::fresh) from a random nonce to something that a quorum signed after the nonce was drawn: a certified header,
//! or a [read index](proofs::read_index), which is quicker. It rests on no clock and on no one peer.

mod nearest;
pub mod nonces;
pub mod renewal;

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::{Height, Rule, Time};
use tokio::time::{Instant, timeout_at};

use crate::client::Core;
use crate::state::demand::{Freshness, Urgency};
use crate::wait::until;
use crate::{Client, Error};

/// How long peers get to show a height that a caller has seen elsewhere, before the log itself is asked.
const REACH_TIME_MAX: Duration = Duration::from_secs(2);

/// A proof that takes longer than a block and a half is late, and an operation that can do without it goes ahead.
const PROMPT: Duration = Duration::from_millis(300);
/// The same where a read index spares a proof its block. A slower one shows that rounds are late, and a booking is slow enough then.
const PROMPT_WITH_INDEX: Duration = Duration::from_millis(200);
/// A busy client has a dozen proofs a second, and under load some of them are prompt by luck.
const LATE_SPELL: Duration = Duration::from_secs(1);

/// A client's proof of freshness. It serves each request that its caller had been asked for before it was begun.
#[derive(Clone, Copy, Debug)]
pub struct Fresh(pub(crate) Height);

impl Freshness {
    fn note_round_trip(&self, took: Duration, prompt: Duration) {
        *self.round_trip.lock() = took;
        if took > prompt {
            *self.late_at.lock() = Some(Instant::now());
        }
    }

    /// Whether the last nonce was proved, and there has been an urgent one, of which the last took no longer than a member is first waited for.
    fn is_prompt(&self) -> bool {
        let took = *self.round_trip.lock();
        self.has_proof() && !took.is_zero() && took <= nonces::PATIENCE_FIRST
    }

    fn are_proofs_late(&self, prompt: Duration) -> bool {
        *self.round_trip.lock() > prompt || self.late_at.lock().is_some_and(|at| at.elapsed() < LATE_SPELL)
    }
}

impl Client {
    /// A height that is at or above every write that was confirmed before this call, to anyone. It takes a quorum, so it fails
    /// while the log is stalled or out of reach. Reads that are given it as their `min_height` need no proof of their own.
    #[boxed]
    pub async fn fresh_height(&self) -> Result<Height, Error> {
        let height = self.core.fresh_height(self.core.deadline()).await?;
        self.core.report(self.tip()).await.map(|_| height)
    }

    /// The latest time that this client has seen a quorum sign: the date of its tip, or of its last proof of freshness.
    pub fn log_time(&self) -> Time {
        self.core.log_time()
    }

    /// As [`Self::fresh_height`], for [requests](crate::Request::fresh_by) to share.
    #[boxed]
    pub async fn fresh(&self) -> Result<Fresh, Error> {
        self.fresh_height().await.map(Fresh)
    }

    /// The `min_height` for a read that must be proved fresh, and also be no lower than a height seen elsewhere.
    #[boxed]
    pub async fn fresh_from(&self, min_height: Height) -> Result<Height, Error> {
        let fresh = self.fresh_height().await?;
        self.reach(min_height).await.map(|()| fresh.max(min_height))
    }

    /// The date of the block at an answer's `height`. A read that names a `min_height` may be of any age.
    #[boxed]
    pub async fn block_time(&self, height: Height) -> Result<Time, Error> {
        Ok(self.core.header(height, self.core.deadline()).await?.time)
    }

    /// Brings the client up to a height that the caller has seen elsewhere. The client may only be cut off, so it says
    /// [`Error::TooNew`] only with a proof that the log had not got there.
    #[boxed]
    pub async fn reach(&self, height: Height) -> Result<(), Error> {
        let core = &self.core;
        if height <= core.height() {
            return Ok(());
        }
        let soon = Instant::now() + REACH_TIME_MAX;
        if !matches!(timeout_at(soon, core.header(height, soon)).await, Ok(Ok(_))) {
            core.fresh_height(core.deadline()).await?;
        }
        if height <= core.height() { Ok(()) } else { Err(Error::TooNew { read_height: height }) }
    }
}

impl Core {
    pub fn log_time(&self) -> Time {
        self.tip().time.max(Time(self.freshness.date_ms.load(Relaxed)))
    }

    /// The lowest height that a read may be of. A `min_height` of 0 names none, so that read must be fresh.
    #[boxed]
    pub async fn floor(&self, min_height: Height, deadline: Instant) -> Result<Height, Error> {
        if min_height == Height(0) {
            self.fresh_height(deadline).await?;
        }
        Ok(min_height.max(self.height()))
    }

    #[boxed]
    pub async fn fresh_height(&self, deadline: Instant) -> Result<Height, Error> {
        self.await_proof(Urgency::Urgent, deadline).await
    }

    /// How long a proof may take before it is late.
    fn prompt_time(&self) -> Duration {
        if self.tip().protocol.has(Rule::ReadIndex) { PROMPT_WITH_INDEX } else { PROMPT }
    }

    /// Whether a proof has come promptly. While proofs are late, this does not wait, and only has the next one timed.
    #[boxed]
    pub async fn prove_promptly(&self) -> bool {
        let (now, prompt) = (Instant::now(), self.prompt_time());
        let until = if self.freshness.are_proofs_late(prompt) { now } else { now + prompt };
        matches!(timeout_at(until, self.fresh_height(now + prompt)).await, Ok(Ok(_)))
    }

    async fn await_proof(&self, urgency: Urgency, deadline: Instant) -> Result<Height, Error> {
        loop {
            match timeout_at(deadline, self.freshness.wait(urgency, deadline)).await {
                Ok(Err(error)) if error.may_pass() && Instant::now() < deadline => {}
                Ok(proved) => return proved,
                Err(_) => return self.unhalted().and(Err(Error::Stale { height: self.height() })),
            }
        }
    }

    /// Waits for a lease, which a proof that is already on its way gives sooner than a new one. Returns whether it also has a
    /// proof that was begun after this call.
    #[boxed]
    pub async fn obtain_lease(&self, deadline: Instant) -> Result<bool, Error> {
        tokio::select! {
            biased;
            proved = self.fresh_height(deadline) => proved.map(|_| true),
            _ = until(&self.freshness.ended, || self.lease()) => Ok(false),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn one_prompt_proof_among_late_ones_does_not_make_bookings_wait() {
        let freshness = Freshness::default();
        freshness.note_round_trip(2 * PROMPT, PROMPT);
        freshness.note_round_trip(PROMPT / 2, PROMPT);
        assert!(freshness.are_proofs_late(PROMPT));
        tokio::time::sleep(LATE_SPELL).await;
        assert!(!freshness.are_proofs_late(PROMPT));
    }
}
