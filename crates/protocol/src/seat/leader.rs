//! Leading a round: choosing which batches to name, and when.
//!
//! A leader names only batches that a quorum holds, so no one waits for data. It proposes as soon as the
//! gatherers that promised batches have delivered them, but does not wait long for the slowest.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::PeerKey;
use proofs::body::BLOCK_BATCHES_MAX;
use proofs::codec::List;
use proofs::committee::{Committee, Seats};
use proofs::pool::MemberId;

use super::batch::{BatchId, CheckedBatch};
use super::pace::IDLE_WAIT;
use super::stock::Stock;
use crate::ledger::{BLOCK_WEIGHT_MAX, State};
use crate::message::BatchIds;
use crate::time::{Tick, ms};

/// The least that stragglers are waited for, once half of the gatherers have delivered.
const STRAGGLER_WAIT: Duration = ms(40);
/// How many batches one seat may say that it holds, in one round.
pub const CLAIMS_MAX: usize = 2 * BLOCK_BATCHES_MAX;

pub struct Desk {
    committee: Committee,
    holders: BTreeMap<BatchId, Seats>,
    /// How many batches each seat has said that it holds.
    claims: BTreeMap<MemberId, usize>,
    /// Each gatherer's batches, and whether it has said that they are all.
    promises: BTreeMap<MemberId, (BatchIds, bool)>,
    busy_since: Option<Tick>,
    half_delivered_at: Option<Tick>,
}

impl Desk {
    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            holders: BTreeMap::new(),
            claims: BTreeMap::new(),
            promises: BTreeMap::new(),
            busy_since: None,
            half_delivered_at: None,
        }
    }

    pub fn hear_promise(&mut self, now: Tick, gatherer: MemberId, batches: BatchIds, is_last: bool) {
        self.busy_since.get_or_insert(now);
        self.promises.insert(gatherer, (batches, is_last));
    }

    pub fn hear_holding(&mut self, now: Tick, holder: MemberId, batches: &[BatchId]) {
        let (seats, claims) = (self.committee.seats_of(holder), self.claims.entry(holder).or_default());
        *claims += batches.len();
        if seats.count() > 0 && *claims <= CLAIMS_MAX {
            self.busy_since.get_or_insert(now);
            batches.iter().for_each(|id| *self.holders.entry(*id).or_default() |= seats);
        }
    }

    /// The round before was skipped, so gatherers have more for this one than they said.
    pub fn expect_more(&mut self) {
        self.promises.values_mut().for_each(|(_, is_last)| *is_last = false);
    }

    pub fn is_busy(&self) -> bool {
        self.busy_since.is_some()
    }

    /// Seats that lack a named batch ask the leader, so the leader must have its witnesses.
    fn is_ready(&self, stock: &Stock, id: &BatchId) -> bool {
        self.holders.get(id).is_some_and(Seats::is_quorum)
            && stock.get(id).is_some_and(|each| each.batch.batch().hearsay.is_empty())
    }

    /// When to propose, as things stand, in a round that was `due` then.
    pub fn propose_at(
        &mut self,
        now: Tick,
        due: Tick,
        patience: Duration,
        stock: &Stock,
        parent: &State,
    ) -> Tick {
        let Some(start) = self.busy_since.map(|since| since.max(due)) else { return due + IDLE_WAIT };
        if now < start {
            return start;
        }
        let is_settled = |id: &BatchId| {
            self.is_ready(stock, id) || parent.window.marked(&id.0.0, parent.id.height.minus(4)).is_some()
        };
        let promises = self.promises.values();
        let delivered =
            promises.filter(|(batches, is_last)| *is_last && batches.iter().all(is_settled)).count();
        // Seats skip a little after this, so it is better to propose a thin block than none.
        let latest = start + patience * 3 / 5;
        if !self.holders.keys().any(|id| self.is_ready(stock, id)) || 2 * delivered < self.promises.len() {
            latest
        } else if delivered == self.promises.len() {
            now
        } else {
            let half = *self.half_delivered_at.get_or_insert(now);
            latest.min(half + half.since(start).max(STRAGGLER_WAIT))
        }
    }

    /// The gatherers that promised more than is `named`.
    pub fn left_out(&self, named: &[BatchId]) -> impl Iterator<Item = MemberId> {
        let named = BTreeSet::from_iter(named);
        let promises = self.promises.iter();
        promises
            .filter(move |(_, (batches, is_last))| !is_last || batches.iter().any(|id| !named.contains(id)))
            .map(|(gatherer, _)| *gatherer)
    }

    /// Fills a block with ready batches. If they do not all fit, each gatherer gets an equal part.
    pub fn choose(&self, stock: &Stock, parent: &State) -> BatchIds {
        let mut ready: Vec<_> = stock.all().filter(|each| self.is_ready(stock, &each.batch.id())).collect();
        ready.retain(|each| !each.batch.is_spent(parent));
        ready.sort_by_key(|each| each.batch.batch().expires);
        let mut shares = BTreeMap::<PeerKey, usize>::new();
        let mut ranked: Vec<(usize, &Arc<CheckedBatch>)> = Vec::new();
        for each in ready {
            let share = shares.entry(each.from).or_default();
            *share += each.batch.weight() + 1;
            ranked.push((*share, &each.batch));
        }
        ranked.sort_by_key(|(share, _)| *share);
        let mut room = BLOCK_WEIGHT_MAX;
        let fitting = ranked
            .into_iter()
            .filter(|(_, batch)| room.checked_sub(batch.weight()).map(|left| room = left).is_some());
        List::first_of(fitting.map(|(_, batch)| batch.id()))
    }
}
