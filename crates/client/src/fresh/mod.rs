//! Freshness. An answer that names no height reflects every write that was confirmed before it was asked for.
//!
//! An old header is as well signed as a new one, and its date is only its leader's word. But a block that holds a
//! random nonce was made after that nonce was drawn, and so comes after every block that was certified by then. So
//! the proof is a receipt, with any verdict, of an empty transaction. It rests on no clock and on no one peer.

pub mod lease;
pub mod renewal;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::transaction::Offer;
use proofs::{Hash, Height, SecretKey, Time};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};

use crate::client::{Core, RESPITE, until};
use crate::txn::fate::Doubt;
use crate::{Client, Error, Fate, Ticket};

/// How long peers get to show a height that a caller has seen elsewhere, before the log itself is asked.
const REACH_TIME_MAX: Duration = Duration::from_secs(2);

/// A client's proofs, numbered from 1. One at a time is on its way, and serves all who asked before it was begun.
#[derive(Default)]
pub struct Freshness {
    numbers: Mutex<Numbers>,
    asked: Notify,
    ended: Notify,
}

#[derive(Default)]
struct Numbers {
    wanted: u64,
    begun: u64,
    last: Option<(u64, Result<Height, Error>)>,
}

impl Client {
    /// A height that is above every write that was confirmed before this call, to anyone. It takes a block, so it fails
    /// while the log is stalled or out of reach. Reads that are given it as their `min_height` need no proof of their own.
    pub async fn fresh_height(&self) -> Result<Height, Error> {
        let height = self.core.fresh_height(self.core.deadline()).await?;
        self.core.report(self.tip()).await.map(|_| height)
    }

    /// The `min_height` for a read that must be proved fresh, and also be no lower than a height seen elsewhere.
    pub async fn fresh_from(&self, min_height: Height) -> Result<Height, Error> {
        let fresh = self.fresh_height().await?;
        self.reach(min_height).await.map(|()| fresh.max(min_height))
    }

    /// The date of the block at an answer's `height`. A read that names a `min_height` may be of any age.
    pub async fn block_time(&self, height: Height) -> Result<Time, Error> {
        Ok(self.core.header(height, self.core.deadline()).await?.time)
    }

    /// Brings the client up to a height that the caller has seen elsewhere. The client may only be cut off, so it says
    /// [`Error::TooNew`] only with a proof that the log had not got there.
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
    /// The lowest height that a read may be of. A `min_height` of 0 names none, so that read must be fresh.
    pub async fn floor(&self, min_height: Height, deadline: Instant) -> Result<Height, Error> {
        if min_height == Height(0) {
            self.fresh_height(deadline).await?;
        }
        Ok(min_height.max(self.height()))
    }

    pub async fn fresh_height(&self, deadline: Instant) -> Result<Height, Error> {
        let Freshness { numbers, asked, ended } = &self.freshness;
        loop {
            let wanted = {
                let numbers = &mut *numbers.lock();
                numbers.wanted = numbers.begun + 1;
                numbers.wanted
            };
            asked.notify_waiters();
            let proof = || numbers.lock().last.clone().filter(|(number, _)| *number >= wanted);
            match timeout_at(deadline, until(ended, proof)).await {
                Ok((_, Err(error))) if error.may_pass() && Instant::now() < deadline => {}
                Ok((_, proved)) => return proved,
                Err(_) => return self.unhalted().and(Err(Error::Stale { height: self.height() })),
            }
        }
    }

    /// Waits for a lease, which a proof that is already on its way gives sooner than a new one. Returns whether it also has a
    /// proof that was begun after this call.
    pub async fn obtain_lease(&self, deadline: Instant) -> Result<bool, Error> {
        tokio::select! {
            biased;
            proved = self.fresh_height(deadline) => proved.map(|_| true),
            _ = until(&self.freshness.ended, || self.lease()) => Ok(false),
        }
    }

    /// The proofs are made here and not by those who wait, so that a caller who gives up strands no other.
    pub async fn keep_proving(self: Arc<Self>) {
        let Freshness { numbers, asked, ended } = &self.freshness;
        loop {
            let begin = || {
                let numbers = &mut *numbers.lock();
                let is_wanted = numbers.wanted > numbers.begun;
                numbers.begun = numbers.wanted;
                is_wanted.then_some(numbers.begun)
            };
            let number = until(asked, begin).await;
            let proved = self.prove_fresh().await;
            let has_failed = proved.is_err();
            numbers.lock().last = Some((number, proved));
            ended.notify_waiters();
            if has_failed {
                sleep(RESPITE).await;
            }
        }
    }

    async fn prove_fresh(&self) -> Result<Height, Error> {
        let deadline = self.deadline();
        // A transaction that is too old gets a receipt too, but must find room among strangers'.
        let read_height = self.recent(deadline).await?.height;
        let drawn = self.clocks();
        let (nonce, (common, choices, holders)) = (self.nonce(), Default::default());
        let stranger = || SecretKey::from_seed(Hash::of("stranger", &nonce).0);
        let secret = self.reader.secret().cloned().unwrap_or_else(stranger);
        let offer = Offer { nonce, read_height, common, choices, holders, action: None, claims: None };
        let signed = offer.sign(self.config.genesis.id(), &secret)?;
        let doubt = Doubt::none(Ticket::new(self.config.genesis.id(), signed.id(), read_height));
        let (fate, _) = self.see_through(&signed, doubt, true, deadline).await;
        self.renew_lease(drawn, &fate);
        match fate {
            Fate::Included(receipt) => Ok(receipt.header().height),
            _ => self.unhalted().and(Err(Error::Stale { height: self.height() })),
        }
    }
}
