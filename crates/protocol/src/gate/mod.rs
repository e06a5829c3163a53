//! Admission control, as members and keepers do it: from how long each client's work waits, to that client's [`Allowance`].
//!
//! - A client whose own work does not wait is never limited, whatever others do. Queues are fair, so a flood makes only
//!   its own work wait.
//! - A link whose work waits gets a window of its own. When most brokers' work waits, each of those brokers also gets the
//!   same window, which its links divide.
//! - A backlog is first only paced. It is shed once it has lasted longer than a burst, a stall or another's flood explains.
//!
//! The gate refuses nothing itself. A client that ignores its allowance meets the bounds of the fair queues.
//! See journal/decisions/admission.md.

mod throttle;

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use proofs::caller::{Class, Payer};
use proofs::{BrokerId, PeerKey};

use self::throttle::{BACKLOG_WAIT, HOLD_SECONDS, Interval, SAMPLE_LIFE, TARGET_WAIT, Throttle};
use crate::runtime::{Tick, ms};
use crate::wire::{Allowance, Window};

const REVIEW_GAP: Duration = ms(200);
const OVERDUE_MIN: Duration = ms(600);
/// Even an idle log has a block more often than this.
pub const STALL: Duration = ms(1600);
/// Each further second of a stall explains this many of backlog.
const STALL_DRAINS_IN: u32 = 10;
const DRAIN_MAX: Duration = ms(15_000);
/// Rates are averaged over about this many seconds.
const RATE_SPAN: f64 = 4.0;
/// A link's own window is only for links that bring much of the load.
const LINK_WINDOW_MIN: f64 = 1.0;
const BROKER_WINDOW_MIN: f64 = 0.01;
/// One or two brokers are never "most brokers".
const BROKERS_MIN: usize = 3;
/// A link that has been silent for this long is forgotten. Clients forget an allowance as soon.
pub const ALLOWANCE_LIFE: Duration = ms(30_000);
const LINKS_MAX: usize = 16_384;

#[derive(Default)]
pub struct Gate {
    links: BTreeMap<PeerKey, Link>,
    /// The limit on each broker, while most brokers' work waits.
    common: Option<Throttle>,
    reviewed_at: Tick,
    /// Whether the next block is late, and by how much it is later than [`STALL`].
    is_overdue: bool,
    stall: Duration,
    /// The most that that has been since the last review.
    longest_stall: Duration,
    /// How long a block usually takes, and how long it took before the common limit.
    usual_gap: Duration,
    unloaded_gap: Duration,
    busy_gap: Duration,
    /// Until when the last stall explains a backlog.
    excused_until: Tick,
}

#[derive(Default)]
struct Link {
    /// All strangers count as one broker.
    broker: Option<BrokerId>,
    /// A member carries others' work, and is never limited.
    is_member: bool,
    heard_at: Tick,
    /// Operations a second.
    rate: f64,
    /// The sum and the count of the waits since the last review.
    waits: (f64, u32),
    /// Their last mean.
    wait: f64,
    own: Option<Throttle>,
    /// Whether its own work has waited since the common limit was set, if it has been heard from since.
    has_waited: Option<bool>,
    /// How many other links divide its broker's window.
    siblings: u32,
    told: (Allowance, Tick),
}

/// The links of one broker that have lately brought work.
#[derive(Default)]
struct Tally {
    links: u32,
    rate: f64,
    waits: Vec<f64>,
}

/// The lower one, so that half of the values cannot raise it.
fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

impl Gate {
    /// Says how long it is since the log's last block, and how long a block usually takes. Waits that are given to
    /// [`Self::receive`] must leave out the time that work has spent waiting for a stalled log.
    pub fn set_silence(&mut self, silence: Duration, usual: Duration) {
        self.is_overdue = silence > (usual * 5 / 2).max(OVERDUE_MIN);
        (self.stall, self.usual_gap) = (silence.saturating_sub(STALL), usual);
        self.longest_stall = self.longest_stall.max(self.stall);
    }

    /// Says how long the last block took, or no time if the log is idle.
    pub fn set_busy_gap(&mut self, gap: Duration) {
        self.busy_gap = gap;
    }

    /// A link has brought this many `operations`, which will have waited for `wait` since the socket had them. Returns
    /// its allowance, if that is of another kind than the link was last told.
    pub fn receive(
        &mut self,
        now: Tick,
        (key, (class, broker, _)): (PeerKey, Payer),
        operations: usize,
        wait: Duration,
    ) -> Option<Allowance> {
        let links_max = match class {
            // It may be ending a flood.
            Class::Root => return None,
            Class::Member if operations == 0 => return None,
            Class::Member | Class::Enrolled => LINKS_MAX,
            Class::Provisional | Class::Stranger => LINKS_MAX / 4,
        };
        if now.since(self.reviewed_at) >= REVIEW_GAP {
            self.review(now);
        }
        if self.links.len() >= links_max && !self.links.contains_key(&key) {
            return None;
        }
        let link = self.links.entry(key).or_default();
        (link.broker, link.heard_at) = (broker.filter(|_| class <= Class::Enrolled), now);
        link.is_member = class == Class::Member;
        link.rate += operations as f64 / RATE_SPAN;
        link.waits = (link.waits.0 + wait.as_secs_f64(), link.waits.1 + 1);
        self.tell(now, &key, |_, _| false)
    }

    /// The allowance that goes with an answer to `link`, unless the link knows it well enough.
    pub fn with_answer(&mut self, now: Tick, link: &PeerKey) -> Option<Allowance> {
        self.tell(now, link, |allowance, told_at| {
            allowance != Allowance::Unlimited && now.since(told_at) >= REVIEW_GAP
        })
    }

    /// The answer to a link that has asked for its allowance.
    pub fn when_asked(&mut self, now: Tick, link: &PeerKey) -> Allowance {
        self.tell(now, link, |_, _| true).unwrap_or_default()
    }

    fn tell(
        &mut self,
        now: Tick,
        link: &PeerKey,
        is_due: impl Fn(Allowance, Tick) -> bool,
    ) -> Option<Allowance> {
        let link = self.links.get_mut(link).filter(|link| !link.is_member)?;
        let allowance = link.allowance(self.common);
        (discriminant(&allowance) != discriminant(&link.told.0) || is_due(allowance, link.told.1)).then(
            || {
                link.told = (allowance, now);
                allowance
            },
        )
    }

    /// The broker that brings over two-thirds of the work, if one does. The others' backlog is then no overload of theirs.
    fn flooder(&self) -> Option<Option<BrokerId>> {
        let mut rates = BTreeMap::<_, f64>::new();
        self.links.values().for_each(|link| *rates.entry(link.broker).or_default() += link.rate);
        let total: f64 = rates.values().sum();
        rates.into_iter().find(|(_, rate)| 3.0 * rate > 2.0 * total).map(|(broker, _)| broker)
    }

    fn review(&mut self, now: Tick) {
        let length = now.since(std::mem::replace(&mut self.reviewed_at, now));
        let is_stalled = !self.stall.is_zero();
        let drain = (STALL_DRAINS_IN * std::mem::take(&mut self.longest_stall)).min(DRAIN_MAX);
        if length < DRAIN_MAX {
            self.excused_until = self.excused_until.max(now + drain);
        }
        // Work that waits during a stall waits for this peer, which may well be the stall's cause.
        let is_excused = !is_stalled && now < self.excused_until;
        let interval = Interval { end: now, length, is_overdue: self.is_overdue, is_excused };
        let fading = (-length.as_secs_f64() / RATE_SPAN).exp();
        self.links.retain(|_, link| now.since(link.heard_at) < ALLOWANCE_LIFE);
        self.links.values_mut().for_each(|link| link.rate *= fading);
        let (flooder, mut brokers) = (self.flooder(), BTreeMap::<_, Tally>::new());
        let beside_flooder = Interval { is_excused: is_excused || flooder.is_some(), ..interval };
        for link in self.links.values_mut().filter(|link| !link.is_member) {
            let (wait, interval) =
                (link.take_wait(now), if flooder == Some(link.broker) { interval } else { beside_flooder });
            link.own = Throttle::steer(link.own, interval, link.rate, wait.unwrap_or(0.0), LINK_WINDOW_MIN);
            if link.is_active() {
                let tally = brokers.entry(link.broker).or_default();
                (tally.links, tally.rate) = (tally.links + 1, tally.rate + link.rate);
                tally.waits.extend(wait);
            }
        }
        let waits =
            Vec::from_iter(brokers.values_mut().filter_map(|it| median(std::mem::take(&mut it.waits))));
        let wait = Some(waits).filter(|waits| waits.len() >= BROKERS_MIN).and_then(median).unwrap_or(0.0);
        let rate = brokers.values().map(|tally| tally.rate).sum::<f64>() / brokers.len().max(1) as f64;

        // Leaders absorb much of an excess in longer rounds, which every booking waits for. That only slows the window's growth.
        self.unloaded_gap =
            if self.common.is_none() { self.usual_gap } else { self.unloaded_gap.min(self.usual_gap) };
        let strain = self
            .busy_gap
            .min(self.usual_gap)
            .saturating_sub(self.unloaded_gap)
            .div_duration_f64(self.unloaded_gap.max(REVIEW_GAP));
        let strained_wait = wait.max((wait + strain * TARGET_WAIT).min(BACKLOG_WAIT));
        self.common = Throttle::steer(self.common, beside_flooder, rate, strained_wait, BROKER_WINDOW_MIN);
        let sheds = self.common.is_some_and(|common| common.sheds());
        for link in self.links.values_mut().filter(|link| !link.is_member) {
            if self.common.is_none() {
                link.has_waited = None;
            } else if link.wait > TARGET_WAIT / 2.0 {
                link.has_waited = Some(true);
            } else if wait > TARGET_WAIT && now.since(link.heard_at) <= length {
                link.has_waited.get_or_insert(false);
            }
            // Until a backlog is known to be an overload, each link is only kept from bringing much more than it has.
            if !sheds && (self.is_overdue || wait > TARGET_WAIT && link.has_waited != Some(false)) {
                link.own.get_or_insert(Throttle::new(now, (link.rate * HOLD_SECONDS).max(LINK_WINDOW_MIN)));
            }
            link.siblings = brokers.get(&link.broker).map_or(0, |tally| tally.links - 1);
        }
    }
}

impl Link {
    /// Whether it has brought an operation within about two spans.
    fn is_active(&self) -> bool {
        self.rate * RATE_SPAN > 0.125
    }

    fn take_wait(&mut self, now: Tick) -> Option<f64> {
        let (is_recent, (sum, count)) =
            (now.since(self.heard_at) < SAMPLE_LIFE, std::mem::take(&mut self.waits));
        self.wait = match count {
            _ if !is_recent => 0.0,
            0 => self.wait,
            _ => sum / f64::from(count),
        };
        is_recent.then_some(self.wait)
    }

    fn allowance(&self, common: Option<Throttle>) -> Allowance {
        let part = |all: Throttle| all.divided_by(1 + self.siblings);
        let common = common.filter(|all| all.sheds() && self.has_waited != Some(false)).map(part);
        let limits = [self.own, common].into_iter().flatten();
        match limits.clone().map(|limit| limit.window).reduce(f64::min) {
            None => Allowance::Unlimited,
            Some(window) if limits.clone().any(|it| it.sheds()) => Allowance::Shedding(Window::of(window)),
            Some(window) => Allowance::Paced(Window::of(window.max(1.0))),
        }
    }
}

#[cfg(test)]
mod tests;
