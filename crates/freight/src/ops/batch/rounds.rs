//! In which order a sheet's stops change, and where each goes. A dry run reports that, and a real run follows it.
//!
//! A stop may want the time that another gives up. So cancellations make the first round, and each later round has the moves and the
//! bookings that fit once the earlier rounds are saved. Two stops that want each other's only door fit in none.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use client::Tx;
use futures::FutureExt;
use futures::future::BoxFuture;
use proofs::claims::{Claim, Label};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::model::ask::{Ask, Decision};
use crate::ops::batch::foresight::{PLACED_AT_ONCE, unstored};
use crate::ops::limited::{AT_ONCE, outwait_overload};
use crate::ops::write::Written;
use crate::replay::story::Placed;
use crate::rules::attempt::Decide;
use crate::rules::doors::{Placing, Spot};
use crate::rules::order::Order;
use crate::rules::stop::{Act, Intent};
use crate::rules::stop_order::StopOrder;
use crate::state::stop_turns::Arrival;
use crate::{Error, Freight};

/// So many stops can each wait for the one before it to move.
const ROUNDS_MAX: usize = 64;

/// A row that needs a write.
pub struct Change {
    /// Its place among the sheet's rows.
    pub nth: usize,
    pub stop: StopOrder,
    pub intent: Intent,
}

/// A change, and where it goes or why it fits nowhere, if it takes any time.
pub type Foreseen = (Arc<Change>, Option<Result<Placing, Error>>);

/// One call's share of a handle, which its tasks can own.
#[derive(Clone)]
pub struct Execution {
    pub freight: Freight,
    pub arrival: Arc<Arrival>,
    pub gives_up_at: Arc<OnceLock<Instant>>,
}

/// What the rounds so far take and give up at one facility.
#[derive(Clone, Default)]
struct Changed {
    planned: Vec<Spot>,
    freed: Vec<Claim>,
}

/// The results of `jobs`, in order. Each is a task of its own, so that all cores share the work. To drop this ends them all.
pub async fn in_parallel<T: Send + 'static>(jobs: Vec<BoxFuture<'static, T>>, at_once: usize) -> Vec<T> {
    let (mut running, mut results, mut jobs) =
        (JoinSet::new(), BTreeMap::new(), jobs.into_iter().enumerate());
    loop {
        for (nth, job) in jobs.by_ref().take(at_once - running.len()) {
            running.spawn(client::on_behalf(job).map(move |result| (nth, result)));
        }
        let Some(ended) = running.join_next().await else { return results.into_values().collect() };
        results.extend([ended.unwrap_or_else(|why| std::panic::resume_unwind(why.into_panic()))]);
    }
}

impl Change {
    /// What it asks for, if it takes any time.
    pub fn order(&self) -> Option<&Order> {
        self.stop.order.as_ref().filter(|_| self.intent.takes_time())
    }

    /// The appointments whose time it gives up.
    fn leaves(&self) -> impl Iterator<Item = &Placed> {
        let moved =
            if let Act::Keep(it) = &self.intent.act { it.moves.then_some(&it.found.placed) } else { None };
        self.intent.ending.iter().chain(moved)
    }
}

impl Execution {
    /// The rounds of `changes`, which are in the order in which they choose. The last has those that fit nowhere.
    pub async fn rounds(&self, changes: Vec<Arc<Change>>) -> Vec<Vec<Foreseen>> {
        let (mut waiting, mut first, mut edits) =
            (BTreeMap::<Label, Vec<Foreseen>>::new(), Vec::new(), Vec::new());
        for change in changes {
            match change.order().map(|order| order.facility.label()) {
                Some(facility) => waiting.entry(facility).or_default().push((change, None)),
                None if change.intent.ending.is_some() => first.push((change, None)),
                None => edits.push((change, None)),
            }
        }
        let (mut rounds, mut changed) = (vec![first], BTreeMap::<Label, Changed>::new());
        let mut to_try = Vec::from_iter(waiting.keys().cloned());
        while rounds.len() <= ROUNDS_MAX {
            for placed in rounds.last().into_iter().flatten().flat_map(|(change, _)| change.leaves()) {
                changed
                    .entry(placed.site.id().label())
                    .or_default()
                    .freed
                    .extend(placed.claims.iter().cloned());
                to_try.push(placed.site.id().label());
            }
            let mut jobs = Vec::new();
            for (facility, here) in to_try.drain(..).filter_map(|facility| waiting.remove_entry(&facility)) {
                let (run, so_far) = (self.clone(), changed.get(&facility).cloned().unwrap_or_default());
                jobs.push(async move { (facility, run.place_in_turn(here, so_far).await) }.boxed());
            }
            let mut round = std::mem::take(&mut edits);
            for (facility, here) in in_parallel(jobs, AT_ONCE).await {
                for foreseen in here {
                    if let Some(Ok(placing)) = &foreseen.1 {
                        changed.entry(facility.clone()).or_default().planned.push(placing.spot());
                        round.push(foreseen);
                    } else {
                        waiting.entry(facility.clone()).or_default().push(foreseen);
                    }
                }
            }
            if round.is_empty() {
                break;
            }
            rounds.push(round);
        }
        rounds.push(waiting.into_values().flatten().collect());
        rounds
    }

    /// Gives each of the changes that wait at one facility its place or its refusal, after those before it.
    async fn place_in_turn(&self, mut waiting: Vec<Foreseen>, mut changed: Changed) -> Vec<Foreseen> {
        for some in waiting.chunks_mut(PLACED_AT_ONCE) {
            let placed =
                outwait_overload(&self.gives_up_at, || self.place_after(some, &changed).boxed()).await;
            let placed = placed.unwrap_or_else(|why| vec![Err(why); some.len()]);
            changed.planned.extend(placed.iter().flatten().map(Placing::spot));
            some.iter_mut().zip(placed).for_each(|((_, place), placed)| *place = Some(placed));
        }
        waiting
    }

    async fn place_after(
        &self,
        some: &[Foreseen],
        changed: &Changed,
    ) -> Result<Vec<Result<Placing, Error>>, Error> {
        let ask = &Ask::of(None, &())?.sealing();
        let body = |tx: Tx| async move {
            let (mut loader, mut planned, mut all) =
                (self.freight.loader(&tx), changed.planned.clone(), Vec::new());
            for (change, _) in some {
                let order = change.order().expect("only a change that takes time waits");
                let rule: Decide<_> =
                    &|it| it.foresee_stop((order, &change.intent), &planned, &changed.freed);
                let placed = unstored(loader.decide(ask, rule).await)?;
                planned.extend(placed.iter().map(Placing::spot));
                all.push(placed);
            }
            Ok(Decision::of(all))
        };
        match self.freight.rehearse(ask, body).await? {
            Written::Now(decided, _) => Ok(decided),
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }
}
