//! The few members of the pool that this client submits through.
//!
//! - Each is drawn by stake with this client's own randomness, so clients spread over the pool, and a liar cannot choose
//!   its clients or gain any by splitting its stake.
//! - One that fails is tried last at once. It is replaced later, one at a time and at a random moment, so no event that
//!   all clients see makes them dial together.
//! - While all of them say that they are overloaded, only one a minute is replaced for being late or busy. Any other
//!   would be too, unless these are lying.
//! - One that stays in the next pool is kept. The others' successors are greeted ahead of the epoch's edge.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use proofs::pool::{MemberId, Pool};
use proofs::{Contact, Epoch, PeerKey};
use protocol::wire::Service;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha12Rng;
use tokio::time::Instant;

use crate::rpc::ranking::{PeerRanking, Remotes};
use crate::rpc::remote::Remote;

pub const PROXIES: usize = 3;
/// A client that carries the load of many gets one more proxy for each this many bytes that were lately confirmed.
/// Only receipts earn them, so a slow log never makes a client spread out.
const BYTES_A_PROXY: f64 = (64 << 10) as f64;
const PROXIES_MAX: usize = 64;
/// How long a receipt or a "busy" counts for.
const LATELY: Duration = Duration::from_secs(5);
/// A proxy with these bytes of our transactions in hand shares the work with the next.
const BYTES_IN_HAND: usize = 24 << 10;
/// The time from one new link to the next. It starts after a stall would have been noticed.
const DIAL_GAP: std::ops::Range<Duration> = Duration::from_secs(4)..Duration::from_secs(20);
/// The same for a client that has no working proxy. It doubles with each try, until it reaches the usual gap.
const STRANDED_GAP: Duration = Duration::from_millis(250);
/// A failure is remembered for this long, where there is no other member to turn to.
const FAILURE_SPELL: Duration = Duration::from_secs(60);
/// How long proxies that all claim an overload are spared, before another member is tried.
const SPARED_MAX: Duration = Duration::from_secs(60);
/// Links close after ten idle minutes.
const WARM_SPELL: Duration = Duration::from_secs(300);
/// A member that was absent when its pool was drawn is this many times less likely to be chosen.
const ABSENT_ODDS: u32 = 16;
const DRAWS_MAX: usize = 256;

/// The worst is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Failure {
    /// It was late, or refused for a reason that says nothing of the load.
    Unhelpful,
    Busy,
    /// A transaction is overdue, and it has said nothing since.
    Silent,
    /// Its link failed, or it lied.
    Broken,
}

struct Slot {
    remote: Arc<Remote>,
    failure: Option<(Failure, Instant)>,
    used_at: Option<Instant>,
    /// When it last sent receipts.
    answered_at: Option<Instant>,
    /// Who takes its place in that epoch, once that has been drawn.
    successor: Option<(Epoch, Arc<Remote>)>,
}

impl Slot {
    fn new(remote: Arc<Remote>) -> Self {
        Self { remote, failure: None, used_at: None, answered_at: None, successor: None }
    }

    fn has_answered_lately(&self) -> bool {
        self.answered_at.is_some_and(|at| at.elapsed() < LATELY)
    }

    /// In a stall every proxy is blamed for late answers to questions. Its receipts count for more than that.
    fn is_suspect(&self) -> bool {
        self.remote.standing.is_blamed() && !self.has_answered_lately()
    }

    fn failure(&self) -> Option<Failure> {
        self.failure.filter(|(_, at)| at.elapsed() < FAILURE_SPELL).map(|(failure, _)| failure)
    }
}

/// What is to be done about links.
#[derive(Default)]
pub struct Tasks {
    pub greet: Option<Arc<Remote>>,
    pub close: Vec<PeerKey>,
}

pub struct Proxies(Mutex<State>);

struct State {
    /// The pool that `slots` were drawn from.
    pool: Arc<Pool>,
    /// Different members, with the one that has served longest without a failure first.
    slots: Vec<Slot>,
    /// Former proxies, whose links are closed once they owe us nothing.
    retired: Vec<Arc<Remote>>,
    dial_at: Option<Instant>,
    /// When a stranded client may next replace a proxy, and how often it has since its last receipt.
    stranded: (Instant, u32),
    /// With the time of the last receipt of one of this client's own transactions.
    confirmed_bytes: (f64, Instant),
    /// When an overload first spared a proxy, since the last draw.
    spared_since: Option<Instant>,
    /// The batchers that were last asked for, and the same after the proxies.
    order: Option<(Arc<PeerRanking>, Arc<PeerRanking>)>,
    random: ChaCha12Rng,
}

fn stake(pool: &Pool, key: &PeerKey) -> usize {
    pool.find(key).map_or(0, |id| pool.stake(id))
}

impl Proxies {
    pub fn new(pool: Arc<Pool>, seed: [u8; 32]) -> Self {
        Self(Mutex::new(State {
            pool,
            slots: Vec::new(),
            retired: Vec::new(),
            dial_at: None,
            stranded: (Instant::now(), 0),
            confirmed_bytes: (0.0, Instant::now()),
            spared_since: None,
            order: None,
            random: ChaCha12Rng::from_seed(seed),
        }))
    }

    /// The proxies and then the `batchers`, so that questions about the log go over warm links.
    pub fn before(
        &self,
        remotes: &Remotes,
        pool: &Arc<Pool>,
        batchers: Arc<PeerRanking>,
    ) -> Arc<PeerRanking> {
        let state = &mut *self.0.lock();
        state.follow(remotes, pool);
        state.order.take_if(|(known, _)| !Arc::ptr_eq(known, &batchers));
        let proxies = state.slots.iter().take(PROXIES).map(|slot| slot.remote.clone());
        state.order.get_or_insert_with(|| (batchers.clone(), Arc::new(batchers.after(proxies)))).1.clone()
    }

    /// Call this before each submission. It opens one link at most, and only if that is due.
    pub fn tend(&self, remotes: &Remotes, pool: &Arc<Pool>, next: Option<&Pool>) -> Tasks {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.follow(remotes, pool);
        // A new client's first questions may have shown already that none of its proxies answers.
        let is_new = state.dial_at.is_none();
        if is_new && state.slots.iter().all(|slot| slot.remote.standing.is_blamed()) {
            state.slots.iter_mut().for_each(|slot| slot.failure = Some((Failure::Unhelpful, now)));
            state.replace_worst(remotes, false);
        }
        let is_due = state.dial_at.take_if(|at| *at <= now).is_some();
        state.dial_at.get_or_insert_with(|| now + state.random.random_range(DIAL_GAP));
        if !is_due {
            return Tasks::default();
        }
        let greet = state.next_link(remotes, next);
        let State { retired, slots, .. } = state;
        let in_use =
            || slots.iter().flat_map(|slot| slot.successor.iter().map(|it| &it.1).chain([&slot.remote]));
        retired.retain(|old| in_use().all(|remote| remote.key != old.key));
        let idle = retired.extract_if(.., |old| old.queries.count() + old.transactions.count() == 0);
        Tasks { greet, close: idle.map(|old| old.key).collect() }
    }

    /// The best proxy for a transaction of this many bytes, other than those that it has been `tried` at.
    pub fn pick(&self, bytes: usize, tried: &[PeerKey]) -> Option<Arc<Remote>> {
        let state = &mut *self.0.lock();
        // A refusal counts for only so much, or in an overload one that swallows in silence would be handed everything.
        let rank = |slot: &&mut Slot| {
            let (failure, in_hand) =
                (slot.failure(), slot.remote.transactions.count() * bytes / BYTES_IN_HAND);
            let excess =
                slot.remote.grant(Service::Writes).excess(Instant::now(), slot.remote.transactions.count());
            // One skipped round makes a working proxy seem silent. What is late already goes there, and not to a newcomer.
            let works = slot.has_answered_lately() && failure < Some(Failure::Broken) && excess == 0;
            (
                !tried.is_empty() && !works,
                failure.filter(|failure| *failure >= Failure::Silent),
                slot.is_suspect(),
                excess,
                in_hand + 2 * usize::from(failure.is_some()),
            )
        };
        let slot =
            state.slots.iter_mut().filter(|slot| !tried.contains(&slot.remote.key)).min_by_key(rank)?;
        slot.used_at = Some(Instant::now());
        Some(slot.remote.clone())
    }

    /// Replaces a proxy out of turn if all are silent or broken. The caller must know that the log has not stalled.
    pub fn escape(&self, remotes: &Remotes) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        let (at, tries) = state.stranded;
        if now >= at && state.slots.iter().all(|slot| slot.failure() >= Some(Failure::Silent)) {
            let gap = DIAL_GAP.start.min(STRANDED_GAP * (1 << tries.min(8)));
            state.stranded = (now + state.random.random_range(gap / 2..gap * 3 / 2), tries + 1);
            state.replace_worst(remotes, false);
        }
    }

    pub fn note_failure(&self, proxy: &PeerKey, failure: Failure) {
        let slots = &mut self.0.lock().slots;
        if let Some(place) = slots.iter().position(|slot| slot.remote.key == *proxy) {
            slots[place].failure = Some((failure, Instant::now()));
            slots[place..].rotate_left(1);
        }
    }

    /// Puts `proxy` first among those that have not failed.
    pub fn prefer(&self, proxy: &PeerKey) {
        self.0.lock().slots.sort_by_key(|slot| slot.remote.key != *proxy);
    }

    /// `proxy` has sent receipts. It can have them for what another got into the log, so that is no full pardon.
    pub fn note_answer(&self, proxy: &PeerKey) {
        for slot in self.0.lock().slots.iter_mut().filter(|slot| slot.remote.key == *proxy) {
            slot.answered_at = Some(Instant::now());
            if let Some((failure @ Failure::Silent, _)) = &mut slot.failure {
                *failure = Failure::Unhelpful;
            }
        }
    }

    /// A transaction of this many bytes has its receipt, from a `prompt` proxy or else from a late one.
    pub fn note_receipt(&self, prompt: Option<&PeerKey>, bytes: usize) {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        (state.confirmed_bytes, state.stranded) = ((state.confirmed_lately() + bytes as f64, now), (now, 0));
        state
            .slots
            .iter_mut()
            .filter(|slot| Some(&slot.remote.key) == prompt)
            .for_each(|slot| slot.failure = None);
    }

    /// Whether `proxy` is still one of ours, and has sent receipts since then.
    pub fn has_answered_since(&self, proxy: &PeerKey, since: Instant) -> bool {
        self.0.lock().slots.iter().any(|slot| slot.remote.key == *proxy && slot.answered_at > Some(since))
    }

    /// The log has stalled, so silence is no proxy's fault.
    pub fn excuse_silence(&self) {
        for slot in &mut self.0.lock().slots {
            slot.failure.take_if(|(failure, _)| *failure == Failure::Silent);
        }
    }

    /// Each proxy, and whether it has been answering.
    pub fn all(&self) -> Vec<(Arc<Remote>, bool)> {
        let works = |slot: &Slot| slot.failure() < Some(Failure::Silent) && !slot.is_suspect();
        self.0.lock().slots.iter().map(|slot| (slot.remote.clone(), works(slot))).collect()
    }

    /// Whether most proxies set a limit, and the rest are silent or broken. Lateness is then no sign of a fault.
    pub fn are_overloaded(&self) -> bool {
        self.0.lock().are_overloaded()
    }

    /// Whether any proxy has fewer of our transactions than it allows.
    pub fn has_room(&self) -> bool {
        self.0.lock().slots.iter().any(|Slot { remote, .. }| {
            let window = remote.grant(Service::Writes).window(Instant::now());
            window.is_none_or(|window| (remote.transactions.count() as f64) < window)
        })
    }
}

impl State {
    fn are_overloaded(&self) -> bool {
        let limits = |slot: &Slot| slot.remote.grant(Service::Writes).window(Instant::now()).is_some();
        self.slots.iter().all(|slot| limits(slot) || slot.failure() >= Some(Failure::Silent))
            && 2 * self.slots.iter().filter(|slot| limits(slot)).count() > self.slots.len()
    }

    fn confirmed_lately(&self) -> f64 {
        let (bytes, at) = self.confirmed_bytes;
        bytes * (1.0 - at.elapsed().div_duration_f64(LATELY)).max(0.0)
    }

    /// Draws a member of `pool` by stake, other than those `taken`. While there are any, it prefers the places in crews that
    /// members have gained since the `earlier` pool.
    fn draw(&mut self, pool: &Pool, earlier: Option<&Pool>, taken: &[PeerKey]) -> Option<Contact> {
        let is_free = |id: &MemberId| !pool.member(*id).is_empty() && !taken.contains(&pool.key(*id));
        let drawn = (0..2 * DRAWS_MAX).find_map(|tries| {
            let id = Some(pool.by_stake(self.random.random::<u32>() as usize)).filter(is_free)?;
            let had =
                earlier.filter(|_| tries < DRAWS_MAX).map_or(0, |earlier| stake(earlier, &pool.key(id)));
            let is_awake = pool.member(id).is_present || self.random.random_ratio(1, ABSENT_ODDS);
            (is_awake && self.random.random_range(0..pool.stake(id)) >= had).then_some(id)
        });
        let id = drawn.or_else(|| pool.members().map(|(id, _)| id).find(is_free))?;
        Some(pool.member(id).contact.clone())
    }

    fn keys(&self) -> Vec<PeerKey> {
        let successors = self.slots.iter().flat_map(|slot| &slot.successor).map(|(_, remote)| remote.key);
        self.slots.iter().map(|slot| slot.remote.key).chain(successors).collect()
    }

    /// Who takes a slot in the `next` pool. A member is kept as far as it has kept its stake, and only stake that is new
    /// gets the clients that move. That moves the fewest clients that leaves every member with its stake's share of them.
    fn successor(&mut self, remotes: &Remotes, place: usize, next: &Pool) -> Option<Arc<Remote>> {
        let Slot { remote, successor, .. } = &self.slots[place];
        if let Some((_, known)) = successor.as_ref().filter(|(epoch, _)| *epoch == next.epoch()) {
            return Some(known.clone());
        }
        let (own, pool) = (remote.clone(), self.pool.clone());
        let kept = stake(next, &own.key);
        let moves = self.random.random_range(0..stake(&pool, &own.key).max(1)) >= kept;
        let drawn = if moves { self.draw(next, Some(&pool), &self.keys()) } else { None };
        let successor = drawn.map(|contact| remotes.meet(contact)).or((kept > 0).then_some(own))?;
        self.slots[place].successor = Some((next.epoch(), successor.clone()));
        Some(successor)
    }

    /// Moves on to `pool` if that is newer, and fills the slots that are empty.
    fn follow(&mut self, remotes: &Remotes, pool: &Arc<Pool>) {
        if pool.epoch() > self.pool.epoch() {
            let successors =
                Vec::from_iter((0..self.slots.len()).map(|at| self.successor(remotes, at, pool)));
            for (slot, successor) in std::mem::take(&mut self.slots).into_iter().zip(successors) {
                if successor.as_ref().is_some_and(|successor| successor.key == slot.remote.key) {
                    // Its address may have changed.
                    _ = pool.find(&slot.remote.key).map(|id| remotes.meet(pool.member(id).contact.clone()));
                    self.slots.push(Slot { successor: None, ..slot });
                } else {
                    self.retire(slot);
                    self.slots.extend(successor.map(Slot::new));
                }
            }
            (self.pool, self.order) = (pool.clone(), None);
        }
        let earned = PROXIES + (self.confirmed_lately() / BYTES_A_PROXY) as usize;
        while self.slots.len() < earned.min(PROXIES_MAX).min(self.pool.members().len())
            && let Some(contact) = self.draw(&self.pool.clone(), None, &self.keys())
        {
            self.slots.push(Slot::new(remotes.meet(contact)));
        }
    }

    /// In a pool whose members are all batchers, the same few links serve for everything else too, and so stay open.
    fn retire(&mut self, slot: Slot) {
        self.retired.extend((self.pool.members().len() > self.pool.batchers().len()).then_some(slot.remote));
        self.retired.drain(..self.retired.len().saturating_sub(PROXIES_MAX));
        self.order = None;
    }

    /// Draws again for the slot that has failed worst, and returns that slot if its member has changed. One that `may_stay`
    /// takes part in the draw, or one lapse of an honest member with most of the stake would hand its slot to a liar.
    fn replace_worst(&mut self, remotes: &Remotes, may_stay: bool) -> Option<&mut Slot> {
        let failed = self.slots.iter().enumerate().filter_map(|(at, slot)| Some((at, slot.failure?.0)));
        let (place, failure) = failed.min_by_key(|(_, failure)| std::cmp::Reverse(*failure))?;
        // A liar can send receipts of anyone's transactions, so only this client's own count.
        let is_served = self.confirmed_bytes.1.elapsed() < DIAL_GAP.end;
        if failure < Failure::Silent
            && is_served
            && self.are_overloaded()
            && self.spared_since.get_or_insert_with(Instant::now).elapsed() < SPARED_MAX
        {
            return None;
        }
        self.spared_since = None;
        let (old, mut taken) = (self.slots[place].remote.key, self.keys());
        taken.retain(|key| !may_stay || *key != old);
        let contact = self.draw(&self.pool.clone(), None, &taken)?;
        if contact.key == old {
            self.slots[place]
                .failure
                .take_if(|(failure, at)| *failure < Failure::Silent || at.elapsed() > FAILURE_SPELL);
            return None;
        }
        let old = std::mem::replace(&mut self.slots[place], Slot::new(remotes.meet(contact)));
        self.retire(old);
        self.slots.get_mut(place)
    }

    /// The member to which a link is most needed.
    fn next_link(&mut self, remotes: &Remotes, next: Option<&Pool>) -> Option<Arc<Remote>> {
        let greet = |slot: &mut Slot| {
            slot.used_at = Some(Instant::now());
            slot.remote.clone()
        };
        let earned = PROXIES + (2.0 * self.confirmed_lately() / BYTES_A_PROXY) as usize;
        self.slots.split_off(earned.min(self.slots.len())).into_iter().for_each(|spare| self.retire(spare));
        if let Some(new) = self.replace_worst(remotes, true) {
            return Some(greet(new));
        }
        for (place, next) in (0..self.slots.len()).zip(next.into_iter().cycle()) {
            if self.slots[place].successor.is_none()
                && let Some(successor) = self.successor(remotes, place, next)
                && successor.key != self.slots[place].remote.key
            {
                return Some(successor);
            }
        }
        let is_cold = |slot: &&mut Slot| slot.used_at.is_none_or(|at| at.elapsed() > WARM_SPELL);
        self.slots.iter_mut().take(PROXIES).find(is_cold).map(greet)
    }
}

#[cfg(test)]
mod tests;
