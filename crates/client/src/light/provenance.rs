//! Showing that a block is saved, to one who has only the genesis file.

use std::sync::Arc;
use std::time::Duration;

use async_recursion::async_recursion as boxed;
use proofs::checkpoint::Route;
use proofs::codec::{List, encoded_len};
use proofs::naming::Naming;
use proofs::pool::Pool;
use proofs::provenance::Provenance;
use proofs::{CertifiedHeader, Epoch, Leaf, Rule};
use protocol::wire::{Answer, Cannot, Query};
use tokio::time::Instant;

use crate::ask::Pace;
use crate::client::Core;
use crate::rpc::remote::Remote;
use crate::{Client, Error, Trouble};

/// The most that is spent on showing the votes since genesis. Each epoch may have to be fetched from the archive.
const EPOCHS_MAX: usize = 256;
const ROSTERS_BYTES_MAX: usize = 4 << 20;
const EPOCHS_TIME_MAX: Duration = Duration::from_secs(10);
/// If more than one place in this many is new in each pool, hardly any votes are by members of an earlier one alone.
const NEW_PLACES_RARITY: usize = 100;
/// A federation may have no checkpoint, and no one can prove that.
const CHECKPOINT_TIME_MAX: Duration = Duration::from_secs(3);

/// The block that a later epoch starts from, that epoch's pool, and its first block.
struct Leap {
    opening: CertifiedHeader,
    pool: Arc<Pool>,
    first: CertifiedHeader,
}

/// Which epochs a provenance shows.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Gait {
    Walk,
    Leap,
}

impl Client {
    /// Proves what this log has said of its successor, to one who knows only its identity.
    pub async fn naming(&self) -> Result<Naming, Error> {
        let (registry, block) =
            Box::pin(self.core.registry_and_header(Naming::TOPIC, self.core.deadline())).await?;
        let provenance = Box::pin(self.provenance(&block)).await?;
        Ok(Naming::new(self.genesis(), provenance, registry.registry_proof(Naming::TOPIC)))
    }

    /// What shows that `block` is saved, to one who has only the genesis file. That is the votes of every epoch up to
    /// its own or, where those are too many, of the epochs in which the voters changed. Failing that it begins at a
    /// checkpoint, and so does not prove it alone.
    #[boxed]
    pub async fn provenance(&self, block: &CertifiedHeader) -> Result<Provenance, Error> {
        let first = CertifiedHeader::genesis(self.genesis());
        let epochs_max = EPOCHS_MAX.min(ROSTERS_BYTES_MAX / encoded_len(self.genesis().pool().roster()));
        let deadline = self.core.deadline().min(Instant::now() + EPOCHS_TIME_MAX);
        // A recovery's genesis vouches for every block before it.
        if block.height < first.height {
            return self
                .provenance_from((first, None), block, (Gait::Walk, usize::MAX), self.core.deadline())
                .await;
        }
        let gait = if block.epoch.0 as usize <= epochs_max { Gait::Walk } else { Gait::Leap };
        // The programs that know only earlier versions of the protocol would take a leap for a forgery.
        let may_leap = async {
            block.protocol.has(Rule::Leaps) && self.core.do_pools_overlap(block, deadline).await == Ok(true)
        };
        if (gait == Gait::Walk || Box::pin(may_leap).await)
            && let Ok(whole) =
                self.provenance_from((first.clone(), None), block, (gait, ROSTERS_BYTES_MAX), deadline).await
        {
            return Ok(whole);
        }
        let (core, deadline, first) = (&self.core, self.core.deadline(), &first);
        let ask = |from: Arc<Remote>| async move {
            let answer = core.ask(&from, Query::Checkpoint { from: first.height }).await?.answer;
            let Answer::Checkpoint { route, .. } = answer else { return Err(Trouble::OFF_THE_POINT) };
            let found = route.ok_or(Trouble::Cannot(Cannot::NotHeld))?;
            Ok((found.0.verify(self.genesis(), first, found.1.clone())?, Some(found)))
        };
        let found =
            core.ask_members(Pace::Prompt, deadline.min(Instant::now() + CHECKPOINT_TIME_MAX), ask).await;
        self.provenance_from(
            found.unwrap_or((first.clone(), None)),
            block,
            (Gait::Walk, usize::MAX),
            deadline,
        )
        .await
    }

    async fn provenance_from(
        &self,
        (mut last, checkpoint): (CertifiedHeader, Option<Box<(Route, Leaf)>>),
        block: &CertifiedHeader,
        (gait, mut roster_bytes_left): (Gait, usize),
        deadline: Instant,
    ) -> Result<Provenance, Error> {
        let (core, mut epochs) = (&self.core, Vec::new());
        while last.height < block.height {
            let pool = core.pool(last.epoch.next(), deadline).await?;
            let leap = match gait {
                Gait::Walk => None,
                Gait::Leap => Box::pin(core.longest_leap(&pool, block.epoch, deadline)).await?,
            };
            let shown = if let Some(Leap { opening, pool: later, first }) = leap {
                last = opening;
                vec![(pool, last.clone()), (later, first)]
            } else {
                last = core.header(block.height.min(core.settings().closing(pool.epoch())), deadline).await?;
                last = core.with_votes(last, deadline).await?;
                vec![(pool, last.clone())]
            };
            for (pool, header) in shown {
                // The pool may have grown a thousandfold since genesis.
                let bytes = encoded_len(pool.roster());
                roster_bytes_left = roster_bytes_left.checked_sub(bytes).ok_or(Error::NotHeld)?;
                epochs.push((pool.roster().clone(), header.sealed().clone()));
            }
        }

        let (_, tie) = self.prove(block, &last).await?;
        let epochs = List::new(epochs).map_err(|_| Error::NotHeld)?;
        Ok(Provenance { checkpoint, epochs, leaf: block.leaf().clone(), tie })
    }
}

impl Core {
    /// Whether a search for leaps is worth making. It is not where each pool is a small sample of the voters.
    async fn do_pools_overlap(&self, block: &CertifiedHeader, deadline: Instant) -> Result<bool, Error> {
        let [pool, last] = [block.epoch, block.epoch.previous()].map(|epoch| self.pool(epoch, deadline));
        let (pool, last) = (pool.await?, last.await?);
        let crews = &pool.roster().crews;
        let new_places = crews.iter().filter(|id| last.find(&pool.key(**id)).is_none()).count();
        Ok(!pool.is_large() || new_places * NEW_PLACES_RARITY <= crews.len())
    }

    /// The longest leap from `pool` that a bisection finds, into `limit` at the furthest.
    async fn longest_leap(
        &self,
        pool: &Arc<Pool>,
        limit: Epoch,
        deadline: Instant,
    ) -> Result<Option<Leap>, Error> {
        // A leap takes two rosters, so one that passes no more epochs than that saves nothing.
        let (mut reached, mut missed, mut epoch, mut longest) =
            (pool.epoch().plus(2), limit.next(), limit, None);
        while epoch > reached {
            let height = self.settings().closing(epoch.previous());
            let (opening, first, later) = futures::try_join!(
                self.header(height, deadline),
                async { self.with_votes(self.header(height.next(), deadline).await?, deadline).await },
                self.pool(epoch, deadline),
            )?;
            match pool.leap_to(opening.leaf().clone(), &later, [first.sealed().clone()]) {
                Ok(opening) => (reached, longest) = (epoch, Some(Leap { opening, pool: later, first })),
                Err(_) => missed = epoch,
            }
            epoch = reached.plus(missed.since(reached) / 2);
        }
        Ok(longest)
    }
}
