//! Asking seats for the blocks that a keeper was not fed, because a feed was lost or because the keeper rests.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::codec::List;
use proofs::pool::Pool;
use proofs::{Contact, Height, Shard, Shards};

use super::{Context, seat_of};
use crate::keeper::Effect;
use crate::runtime::{Tick, ms};
use crate::wire::Query;

/// How long after a header its feed is asked for, and then asked for again.
pub const FEED_PATIENCE: Duration = ms(200);
/// A peer that no one asks takes in up to this many blocks at a time, and only then finds out which runs it lacks.
pub const FEED_BLOCKS: u64 = 16;
/// A large pool's seats are asked for the runs of this many blocks.
pub const FETCHED_BLOCKS: u64 = FEED_BLOCKS * 7 / 4;
/// How often a keeper that needs every block tells its node so.
pub const REMINDER_GAP: Duration = ms(4000);
/// No one waits for a resting keeper, and turning to others would cost new links just when seats are slow. So it gives
/// the first seat this long, each of the others twice as long as the last, and only then asks its fellows.
const RESTING_PATIENCE: Duration = ms(700);
const RESTING_TRIES: usize = 4;
/// A member's keeper learns of each block, so it must hold back to fetch many at a time.
const RESTING_GAP: Duration = ms(2300);

type ShardList = List<Shard, { Shards::COUNT_MAX }>;

#[derive(Default)]
pub struct Feeds {
    /// Whether the node has stopped having us fed.
    pub is_resting: bool,
    /// The pool before the present one.
    pub last_pool: Option<Arc<Pool>>,
    missed: BTreeMap<Height, Missed>,
    /// When a resting keeper may next ask about new blocks.
    fetch_at: Tick,
    remind_at: Tick,
    /// The greatest height whose feed has been asked for because a reader was waiting, and the greatest that is to be.
    hurried: (Height, Height),
    /// The older heights whose entries a reader has waited for, each with when it was asked for.
    sought: BTreeMap<Height, Option<Tick>>,
}

/// A recent block whose runs are wanted.
#[derive(Default)]
struct Missed {
    /// How long the seat that was last asked is waited for. It is `None` while one is to be asked.
    until: Option<Tick>,
    tries: usize,
}

impl Context {
    /// Has the node bring the newest header, and then every block for a while.
    pub fn open(&mut self) {
        self.feeds.remind_at = self.now + REMINDER_GAP;
        self.effects.push(Effect::Open);
    }

    /// A keeper that wakes has a reader waiting, so it asks anew and does not sit out the patience that it had at rest.
    pub fn set_resting(&mut self, is_resting: bool) {
        self.feeds.is_resting = is_resting;
        self.feeds.missed.clear();
    }

    /// Keeps the node from resting.
    pub fn stay_fed(&mut self) {
        if self.pool.is_large() && self.now >= self.feeds.remind_at {
            self.open();
        }
    }

    fn ask_member(&mut self, member: Contact, query: Query) {
        let (_, message) = self.query(query);
        self.send(member, message);
    }

    /// The seat to turn to at the `nth` try. For a keeper that is fed, it is one that is quick to know a new block.
    fn spare_seat(&self, pool: &Pool, nth: usize) -> usize {
        match (pool.is_large(), self.feeds.is_resting) {
            (true, true) => seat_of(self.id, nth),
            (true, false) => Pool::feeding_seat(self.id, nth + 1),
            (false, _) => seat_of(self.id, nth + 1),
        }
    }

    /// A member that was on duty for the block at `height`, and so has its runs.
    fn holder(&self, height: Height, nth: usize) -> Option<Contact> {
        let header = self.recent.get(height)?;
        let last = self.feeds.last_pool.iter().filter(|pool| pool.is_large());
        let pool = last.chain([&self.pool]).find(|pool| pool.epoch() == header.epoch)?;
        Some(pool.member(pool.committee(header.round).holders()[self.spare_seat(pool, nth)]).contact.clone())
    }

    /// Asks for a recent block's feed. A seat that decided the block has its runs too, which saves asking a fellow for
    /// each shard's. So the first try goes to one who was on duty.
    pub fn ask_for_feed(&mut self, height: Height, tries: usize, shards: ShardList) {
        let (_, query) = self.query(Query::Feed { height, shards });
        match self.holder(height, 0).filter(|_| tries == 0) {
            Some(holder) => self.send(holder, query),
            None => self.send_to_pool(tries.saturating_sub(1), query),
        }
    }

    /// Seats still have the runs of the blocks after this height.
    pub fn oldest_fed(&self) -> Height {
        self.tip().minus(if self.pool.is_large() { FETCHED_BLOCKS } else { FEED_BLOCKS + FEED_BLOCKS / 4 })
    }

    /// Whether a seat may yet send the runs of this block, which was missed. One is asked if it is time to.
    pub fn awaits_feed(&mut self, height: Height) -> bool {
        // In a large pool most fellows rest, and may lack the runs too. So other seats are tried first.
        let tries_max =
            if self.feeds.is_resting { RESTING_TRIES } else { 1 + usize::from(self.pool.is_large()) };
        let missed = self.feeds.missed.entry(height).or_default();
        match missed.until {
            Some(until) if until > self.now => self.wake_by(until),
            Some(_) if missed.tries < tries_max => missed.until = None,
            Some(_) => return false,
            None => {}
        }
        true
    }

    /// A feed has come for `height`. If it lacks a run, there is no point in waiting for another, unless many blocks
    /// were asked for together: then the run that is lacking may be in another seat's answer.
    pub fn was_fed(&mut self, height: Height) {
        if let Some(missed) = self.feeds.missed.get_mut(&height).filter(|_| !self.pool.is_large()) {
            missed.until = Some(self.now);
        }
    }

    /// A reader waits for the entry at `height`. If that block is new, our feed is late, since a receipt takes a hop more.
    pub fn is_awaited(&mut self, height: Height) {
        if (self.tip()..=self.tip().next()).contains(&height) {
            self.feeds.hurried.1 = self.feeds.hurried.1.max(height);
        } else if self.may_fetch_entry(height) {
            let asked = self.feeds.sought.entry(height).or_default();
            asked.take_if(|at| self.now.since(*at) >= RESTING_PATIENCE);
        }
    }

    /// Whether we may have rested through `height`, and members still have its table.
    pub fn may_fetch_entry(&self, height: Height) -> bool {
        self.pool.is_large()
            && (self.tip().minus(crate::keeper::HEIGHTS_SERVED)..self.tip()).contains(&height)
    }

    /// Asks two other seats for each feed that a reader waits for, unless we are deciding that block ourselves.
    pub fn hurry(&mut self, shards: impl Iterator<Item = Shard> + Clone) {
        let query = |height| Query::Feed { height, shards: List::first_of(shards.clone()) };
        let unasked = self.feeds.sought.iter().filter(|(_, asked)| asked.is_none());
        for height in Vec::from_iter(unasked.map(|(height, _)| *height)) {
            self.feeds.sought.insert(height, Some(self.now));
            for holder in [0, 1].map(|nth| self.holder(height, nth)).into_iter().flatten() {
                self.ask_member(holder, query(height));
            }
        }
        let (height, tip) = (self.feeds.hurried.1, self.recent.tip());
        if std::mem::replace(&mut self.feeds.hurried.0, height) == height || tip.epoch != self.pool.epoch() {
            return;
        }
        let committee = self.pool.committee(tip.round.plus(height.since(tip.height) as u32));
        if self.pool.find(&self.key).is_none_or(|me| !committee.has(me)) {
            for holder in committee.holders_of([0, 1].map(|nth| self.spare_seat(&self.pool, nth))) {
                self.ask_member(self.pool.member(holder).contact.clone(), query(height));
            }
        }
    }

    /// Asks for the missed blocks that are due. Each of `shards` comes with the height up to which it has every run.
    pub fn ask_for_missed_feeds(&mut self, shards: impl Iterator<Item = (Shard, Height)> + Clone) {
        let all = shards.clone().map(|(shard, _)| shard);
        self.hurry(all.clone());
        self.feeds.sought = self.feeds.sought.split_off(&self.tip().minus(crate::keeper::HEIGHTS_SERVED));
        self.feeds.missed = self.feeds.missed.split_off(&self.oldest_fed());
        let mut spans = BTreeMap::new();
        for height in self.take_due() {
            let tries = self.feeds.missed[&height].tries;
            let until = self.now
                + if self.feeds.is_resting { RESTING_PATIENCE * (1 << tries) } else { FEED_PATIENCE };
            self.feeds.missed.insert(height, Missed { until: Some(until), tries: tries + 1 });
            self.wake_by(until);
            match self.holder(height, tries).filter(|_| self.pool.is_large()) {
                Some(holder) => {
                    spans.entry(holder.key).or_insert((holder, height.previous(), height)).2 = height
                }
                None => self.ask_for_feed(height, 0, List::first_of(all.clone())),
            }
        }
        for (holder, after, height) in spans.into_values() {
            let lacking = shards.clone().filter(|(_, through)| *through < height).map(|(shard, _)| shard);
            let shards = List::first_of(lacking);
            if !shards.is_empty() {
                self.ask_member(holder, Query::Segments { after, height, shards });
            }
        }
    }

    /// The missed blocks to ask for now. A resting keeper lets new ones gather, but not until seats have dropped them.
    fn take_due(&mut self) -> BTreeSet<Height> {
        let oldest_new = self.feeds.missed.iter().find(|(_, missed)| missed.tries == 0);
        let age = oldest_new.filter(|_| self.feeds.is_resting).map(|(height, _)| self.tip().since(*height));
        let holds_back = age.is_some_and(|age| age < FEED_BLOCKS * 3 / 4 && self.now < self.feeds.fetch_at);
        if holds_back {
            self.wake_by(self.feeds.fetch_at);
        } else if age.is_some() && self.pool.find(&self.key).is_some() {
            self.feeds.fetch_at = self.now + RESTING_GAP;
        }
        let is_due = |missed: &Missed| missed.until.is_none() && (missed.tries > 0 || !holds_back);
        self.feeds.missed.iter().filter(|(_, missed)| is_due(missed)).map(|(height, _)| *height).collect()
    }
}
