//! Rehearsing a sheet's changes: each is decided by the rules that will save it, on pages that have the changes before it. A dry
//! run reports that, and a real run follows it.
//!
//! A stop may want the time that another gives up. So one that is refused is tried again when time near its own comes free, and is
//! saved in a later round than the change that it has waited for. Two stops that want each other's only door fit in no order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use client::{Ending, Tx};
use futures::FutureExt;
use futures::future::BoxFuture;
use proofs::claims::{Area, Label};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::fetch::loader::Loader;
use crate::model::ask::{Ask, Decision};
use crate::model::keys;
use crate::model::name::Id;
use crate::model::time::Span;
use crate::ops::batch::{Sites, is_limited, window};
use crate::ops::limited::{AT_ONCE, outwait_overload};
use crate::ops::synced::Synced;
use crate::ops::write::Written;
use crate::rules::attempt::Decide;
use crate::rules::order::Order;
use crate::rules::stop::Intent;
use crate::rules::stop_order::StopOrder;
use crate::rules::turns::limited_reach;
use crate::rules::unsaved::{Unsaved, Unsent};
use crate::state::stop_turns::Arrival;
use crate::{Error, Freight};

/// So many changes are decided on one read, which must not grow too old meanwhile.
const DECIDED_AT_ONCE: usize = 256;

/// A row that needs a write.
pub struct Change {
    /// Its place among the sheet's rows.
    pub nth: usize,
    pub stop: StopOrder,
    pub intent: Intent,
}

/// The round in which a change can be saved and what it then comes to, or else why it cannot be.
pub type Foreseen = Result<(usize, Synced), Error>;

/// One call's share of a handle, which its tasks can own.
#[derive(Clone)]
pub struct Execution {
    pub freight: Freight,
    pub arrival: Arc<Arrival>,
    pub sites: Arc<Sites>,
    pub gives_up_at: Arc<OnceLock<Instant>>,
}

/// How far some changes have got. Each is known by its place among them.
#[derive(Clone, Default)]
struct Rehearsal {
    to_try: BTreeSet<usize>,
    refused: BTreeMap<usize, Error>,
    fitted: BTreeMap<usize, (usize, Synced)>,
    unsaved: Unsaved,
    /// The time that has been given up, and in which round.
    freed: Vec<(Label, Area, usize)>,
}

/// The results of `jobs`, in order. Each is a task of its own, so that all cores share the work. To drop this ends them all.
pub async fn in_parallel<T: Send + 'static>(jobs: Vec<BoxFuture<'static, T>>, at_once: usize) -> Vec<T> {
    let (mut running, mut results, mut jobs) =
        (JoinSet::new(), BTreeMap::new(), jobs.into_iter().enumerate());
    loop {
        for (nth, job) in jobs.by_ref().take(at_once - running.len()) {
            running.spawn(client::on_behalf(client::with_retry_after(job)).map(move |result| (nth, result)));
        }
        let Some(ended) = running.join_next().await else { return results.into_values().collect() };
        let (nth, (result, wait)) = ended.unwrap_or_else(|why| std::panic::resume_unwind(why.into_panic()));
        wait.into_iter().for_each(client::note_retry_after);
        results.insert(nth, result);
    }
}

impl Change {
    /// What it asks for, if it takes any time.
    pub fn order(&self) -> Option<&Order> {
        self.stop.order.as_ref().filter(|_| self.intent.takes_time())
    }

    fn facilities(&self) -> impl Iterator<Item = Label> {
        let amended = self.intent.amended().map(|it| it.site.id().label());
        amended.chain(self.order().map(|it| it.facility.label()))
    }
}

/// Splits `changes` so that no two groups touch one facility. Each keeps their order.
fn by_facilities(changes: Vec<Change>) -> Vec<Vec<Change>> {
    let mut group_of = BTreeMap::new();
    for (nth, change) in changes.iter().enumerate() {
        let groups = BTreeSet::from_iter(change.facilities().map(|it| *group_of.entry(it).or_insert(nth)));
        if let Some(first) = groups.first().filter(|_| groups.len() > 1) {
            group_of.values_mut().filter(|it| groups.contains(it)).for_each(|it| *it = *first);
        }
    }
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for change in changes {
        let group = change.facilities().next().map(|it| group_of[&it]);
        groups.entry(group).or_default().push(change);
    }
    groups.into_values().collect()
}

impl Rehearsal {
    /// Takes in what change number `at` would send.
    fn add(&mut self, (changes, at): (&[Change], usize), unsent: Unsent, sites: &Sites) {
        // Under a daily limit, any time that is given up may make room on its day.
        let is_near = |order: &Order, (facility, area, _): &(Label, Area, _)| {
            let reach = if is_limited(sites, order) { limited_reach(order) } else { window(sites, order) };
            facility.as_str() == order.facility.folded() && reach.overlaps(Span::of_claim(area.span))
        };
        let (change, taken) =
            (&changes[at], Vec::from_iter(unsent.claims.granted(unsent.grants()).map(|it| it.area)));
        let is_taken = |freed: &Area| {
            let overlaps = |it: &&Area| it.span.intersection(freed.span).is_some();
            taken.iter().filter(overlaps).any(|it| it.lanes.iter().any(|lane| freed.lanes.contains(lane)))
        };
        let round = change.order().map_or(0, |order| {
            let is_limited = is_limited(sites, order);
            let awaited =
                self.freed.iter().filter(|it| (is_limited || is_taken(&it.1)) && is_near(order, it));
            1 + awaited.map(|(.., round)| *round).max().unwrap_or(0)
        });
        for placed in unsent.decided.0.leaves() {
            for area in placed.claims.iter().flat_map(|claim| &claim.live) {
                let freed = (placed.site.id().label(), area.clone(), round);
                let may_fit =
                    |at: &usize, _: &mut _| changes[*at].order().is_some_and(|it| is_near(it, &freed));
                self.to_try.extend(self.refused.extract_if(.., may_fit).map(|(at, _)| at));
                self.freed.push(freed);
            }
        }
        self.unsaved.add(&unsent);
        let block = (unsent.stamp.time, unsent.stamp.protocol);
        self.fitted
            .insert(at, (round, Synced::new(&change.stop, &unsent.decided, (unsent.grants(), 0), block)));
    }

    /// Decides `change` on pages that have all the changes so far. A page that it has just had fetched lacks those.
    async fn decide(&self, loader: &mut Loader<'_>, ask: &Ask<'_>, change: &Change) -> Result<Unsent, Error> {
        let rule: Decide<_> = &|it| it.rehearse(&change.stop, &change.intent, Id::stand_in(change.nth));
        loader.facts.sealed = None;
        loop {
            loader.facts.surveys.iter_mut().for_each(|(.., survey)| self.unsaved.show_in(survey));
            let (read, decided) = (loader.facts.surveys.len(), loader.decide(ask, rule).await);
            if loader.facts.surveys.len() == read {
                return decided;
            }
        }
    }
}

impl Execution {
    /// What will become of each of `changes`, which are in the order in which they choose, if nothing else changes meanwhile.
    pub async fn rehearse(&self, changes: Vec<Change>) -> Vec<(Change, Foreseen)> {
        let jobs =
            by_facilities(changes).into_iter().map(|group| self.clone().rehearse_in_turn(group).boxed());
        in_parallel(jobs.collect(), AT_ONCE).await.into_iter().flatten().collect()
    }

    async fn rehearse_in_turn(self, changes: Vec<Change>) -> Vec<(Change, Foreseen)> {
        let mut so_far = Rehearsal { to_try: (0..changes.len()).collect(), ..Rehearsal::default() };
        while !so_far.to_try.is_empty() {
            match outwait_overload(&self.gives_up_at, || self.rehearse_more(&changes, &so_far).boxed()).await
            {
                Ok(further) => so_far = further,
                // Each of the other rows would wait as long for the same trouble.
                Err(trouble) => so_far
                    .refused
                    .extend(so_far.to_try.split_off(&0).into_iter().map(|at| (at, trouble.clone()))),
            }
        }
        let mut foreseen = |at| so_far.fitted.remove(&at).ok_or_else(|| so_far.refused[&at].clone());
        changes.into_iter().enumerate().map(|(at, change)| (change, foreseen(at))).collect()
    }

    async fn rehearse_more(&self, changes: &[Change], so_far: &Rehearsal) -> Result<Rehearsal, Error> {
        let ask = &Ask::of(None, &())?.sealing();
        self.freight.denial_of_any_write().await?.map_or(Ok(()), Err)?;
        let next = so_far.to_try.iter().take(DECIDED_AT_ONCE);
        let ids = &BTreeSet::from_iter(next.flat_map(|at| changes[*at].intent.amended()).map(|it| it.id));
        // What each would otherwise fetch in its turn.
        let prefetch: Decide<_> = &|it| {
            it.require_fresh()?;
            it.opened(&Vec::from_iter(it.stories(ids)?.into_iter().map(|story| (story, story.last()))))?;
            it.rows(&Vec::from_iter(ids.iter().map(|id| keys::pages(it.name, *id)))).map(drop)
        };
        let body = |tx: Tx| async move {
            let (mut loader, mut further) = (self.freight.loader(&tx), so_far.clone());
            loader.decide(ask, prefetch).await?;
            for _ in 0..DECIDED_AT_ONCE {
                let Some(at) = further.to_try.pop_first() else { break };
                match further.decide(&mut loader, ask, &changes[at]).await {
                    Ok(unsent) => further.add((changes, at), unsent, &self.sites),
                    Err(Error::Client(trouble)) if trouble.ending() == Ending::Failed => {
                        return Err(trouble.into());
                    }
                    Err(refusal) => _ = further.refused.insert(at, refusal),
                }
                tokio::task::coop::consume_budget().await;
            }
            Ok(Decision::of(further))
        };
        match self.freight.rehearse(ask, body).await? {
            Written::Now(decided, _) => Ok(decided),
            Written::Earlier(..) => unreachable!("a request with no key has no marker"),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn the_caller_of_a_job_that_is_refused_is_told_when_to_come_back() {
        let wait = Duration::from_secs(7);
        let jobs = vec![async move { client::note_retry_after(wait) }.boxed(), async {}.boxed()];
        assert_eq!(client::with_retry_after(in_parallel(jobs, 1)).await.1, Some(wait));
    }
}
