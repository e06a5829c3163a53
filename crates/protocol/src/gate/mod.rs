//! Admission control, as members and keepers do it: from how long each client's work waits, to that client's [`Allowance`].
//!
//! - A client whose own work does not wait is never limited, whatever others do. Queues are fair, so a flood makes only
//!   its own work wait.
//! - A link whose work waits gets a window of its own. When most brokers' work waits, each of those brokers also gets the
//!   same window, which its links divide.
//! - A backlog is first only paced. It is shed once it has lasted longer than a burst or a stall of the log explains.
//!
//! The gate refuses nothing itself. A client that ignores its allowance meets the bounds of the fair queues.
//! See journal/decisions/admission.md.

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use proofs::caller::{Class, Payer};
use proofs::{BrokerId, PeerKey};

use crate::runtime::{Tick, ms};
use crate::wire::{Allowance, Window};

/// The wait that windows are steered to, in seconds.
macro_rules! knob {
    ($n:literal, $d:expr) => {{
        static K: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |v| v.parse().unwrap()));
        *K
    }};
}
const TARGET__WAIT: f64 = 0.2;
const REVIEW_GAP: Duration = ms(200);
/// How long a measured wait is taken to hold.
const SAMPLE_LIFE: Duration = ms(1500);
/// A backlog that lasts this long is no burst.
const BURST: Duration = ms(1200);
/// A limit is lifted once waits have been short for this long. Its window grows meanwhile.
const CALM: Duration = ms(8000);
/// Even an idle log has a block more often than this.
pub const STALL: Duration = ms(1600);
/// Each further second of a stall explains this many of backlog.
const STALL_DRAINS_IN: u32 = 10;
const DRAIN_MAX: Duration = ms(15_000);
/// Rates are averaged over about this many seconds.
const RATE_SPAN: f64 = 4.0;
/// A link's own window is only for links that bring much of the load.
const LINK_WINDOW_MIN: f64 = 2.0;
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
    /// Until when the last stall explains a backlog.
    excused_until: Tick,
}

#[derive(Default)]
struct Link {
    /// All strangers count as one broker.
    broker: Option<BrokerId>,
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

#[derive(Clone, Copy)]
struct Throttle {
    window: f64,
    /// How long waits have been under the target.
    calm: Duration,
    /// When a backlog will count as an overload, unless it already does.
    sheds_at: Option<Tick>,
}

/// The time from one review to the next.
#[derive(Clone, Copy)]
struct Interval {
    end: Tick,
    length: Duration,
    is_stalled: bool,
    is_excused: bool,
}

/// The lower one, so that half of the values cannot raise it.
fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

impl Throttle {
    fn new(now: Tick, window: f64) -> Self {
        Self { window, calm: Duration::ZERO, sheds_at: Some(now + ms(knob!("BURST", 800.0) as u64)) }
    }

    fn sheds(&self) -> bool {
        self.sheds_at.is_none()
    }

    /// What becomes of `throttle` after an interval in which work came at `rate` and waited for `wait`.
    fn steer(throttle: Option<Self>, interval: Interval, rate: f64, wait: f64, least: f64) -> Option<Self> {
        let is_late = wait > knob!("TW", 0.125);
        let Some(Self { window, calm, sheds_at }) = throttle else {
            // An operation takes about a second.
            return is_late.then(|| Self::new(interval.end, (rate * knob!("INIT", 1.0)).max(least)));
        };
        let seconds = interval.length.min(SAMPLE_LIFE).as_secs_f64();
        if is_late {
            // A backlog goes on ageing after its cause has been cut off, which must not close the window for nothing.
            let floor = (rate * knob!("FLOOR", 0.2)).max(least).min(window);
            let halvings = ((wait / knob!("TW", 0.125)).log2() / 2.0).min(1.0) * seconds * knob!("DOWN", 1.0);
            let sheds_at = sheds_at.filter(|at| interval.end < *at || interval.is_excused);
            Some(Self { window: (window / halvings.exp2()).max(floor), calm: Duration::ZERO, sheds_at })
        } else if interval.is_stalled {
            throttle
        } else {
            // A queue shows only a second or two after its cause, so a window that grew any faster would overshoot.
            let growth = rate * knob!("UP", 0.25) + window.min(knob!("ACC", 0.25)) * knob!("MUL", 0.5);
            let window = window + (1.0 - wait / knob!("TW", 0.125)) * growth * seconds;
            let calm = calm + interval.length;
            let is_slack = calm >= CALM / 3 && window >= rate * knob!("SLACK", 4.0);
            (!is_slack && calm < ms(knob!("CALM", 8000.0) as u64)).then_some(Self { window, calm, sheds_at })
        }
    }
}

impl Gate {
    /// Says how long it is since the log's last block, and how long a block usually takes. Waits that are given to
    /// [`Self::hear`] must leave out the time that work has spent waiting for a stalled log.
    pub fn set_silence(&mut self, silence: Duration, usual: Duration) {
        self.is_overdue = silence > (usual * 5 / 2).max(ms(knob!("OVERDUE", 600.0) as u64));
        self.stall = silence.saturating_sub(STALL);
    }

    /// A link has brought this many `operations`, which will have waited for `wait` since the socket had them. Returns
    /// its allowance, if that is of another kind than the link was last told.
    pub fn hear(
        &mut self,
        now: Tick,
        (key, (class, broker, _)): (PeerKey, Payer),
        operations: usize,
        wait: Duration,
    ) -> Option<Allowance> {
        // Members carry others' work, and a root key may be ending a flood.
        let links_max = match class {
            Class::Member | Class::Root => return None,
            Class::Enrolled => LINKS_MAX,
            Class::Provisional | Class::Stranger => LINKS_MAX / 4,
        };
        if now.since(self.reviewed_at) >= REVIEW_GAP {
            self.review(now);
        }
        if self.links.len() >= links_max && !self.links.contains_key(&key) {
            return None;
        }
        let link = self.links.entry(key).or_default();
        (link.broker, link.heard_at) = (broker.filter(|_| class == Class::Enrolled), now);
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
        let link = self.links.get_mut(link)?;
        let allowance = link.allowance(self.common);
        (discriminant(&allowance) != discriminant(&link.told.0) || is_due(allowance, link.told.1)).then(
            || {
                link.told = (allowance, now);
                allowance
            },
        )
    }

    fn review(&mut self, now: Tick) {
        let length = now.since(std::mem::replace(&mut self.reviewed_at, now));
        let is_stalled = !self.stall.is_zero();
        self.excused_until = self.excused_until.max(now + (STALL_DRAINS_IN * self.stall).min(DRAIN_MAX));
        // Work that waits during a stall waits for this peer, which may well be the stall's cause.
        let is_excused = !is_stalled && now < self.excused_until;
        let interval = Interval { end: now, length, is_stalled: self.is_overdue, is_excused };
        let (fading, mut brokers) = ((-length.as_secs_f64() / RATE_SPAN).exp(), BTreeMap::<_, Tally>::new());
        self.links.retain(|_, link| now.since(link.heard_at) < ALLOWANCE_LIFE);
        for link in self.links.values_mut() {
            link.rate *= fading;
            let wait = link.take_wait(now);
            link.own =
                Throttle::steer(link.own, interval, link.rate, wait.unwrap_or(0.0), knob!("LMIN", 1.0));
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

        self.common = Throttle::steer(self.common, interval, rate, wait, BROKER_WINDOW_MIN);
        let sheds = self.common.is_some_and(|common| common.sheds());
        if knob!("DBG", 0.0) > 0.0 {
            eprintln!(
                "G {:p} t={} n={} rate={rate:.2} wait={wait:.2} w={:.2?} shed={:?} own={} stall={:?}",
                self,
                now.0.as_millis(),
                brokers.len(),
                self.common.map(|c| c.window),
                self.common.map(|c| c.sheds_at.is_none()),
                self.links.values().filter(|l| l.own.is_some()).count(),
                self.stall
            );
        }
        for link in self.links.values_mut() {
            if self.common.is_none() {
                link.has_waited = None;
            } else if link.wait > knob!("TW", 0.125) / 2.0 {
                link.has_waited = Some(true);
            } else if wait > knob!("TW", 0.125) && now.since(link.heard_at) <= length {
                link.has_waited.get_or_insert(false);
            }
            // Until a backlog is known to be an overload, each link is only kept from bringing much more than it has.
            if !sheds && (self.is_overdue || wait > knob!("TW", 0.125) && link.has_waited != Some(false)) {
                link.own.get_or_insert(Throttle::new(
                    now,
                    (link.rate * knob!("HOLD", 3.0)).max(knob!("LMIN", 1.0)),
                ));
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
        let part = |all: Throttle| Throttle { window: all.window / f64::from(1 + self.siblings), ..all };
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
