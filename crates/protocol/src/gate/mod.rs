//! Admission control, as members and keepers do it: from how long each client's work waits, to that client's [`Allowance`].
//!
//! - A client whose own work does not wait is never limited, whatever others do. Queues are fair, so a flood makes only
//!   its own work wait.
//! - When most brokers' work waits, each of those brokers gets the same window, which its links divide. A link whose work
//!   waits longer than theirs gets a window of its own.
//! - A wait is the longest of three, so that it shows whichever stage is the bottleneck: this server's queues, the lag that
//!   the client reports of its reads, and rounds that load has lengthened.
//! - A backlog that a stall or another's flood explains sets no limit.
//! - Work that waits for threads or reads delays the log too, so that backlog is cut at once. Work that only waits for the log
//!   harms nothing, so its first window still carries the load that came before the backlog.
//!
//! The gate refuses nothing itself. A client that ignores its allowance meets the bounds of the fair queues.
//! See journal/decisions/admission.md.

mod rounds;
mod throttle;

use std::collections::BTreeMap;
use std::mem::discriminant;
use std::time::Duration;

use proofs::caller::{Class, Payer};
use proofs::{BrokerId, PeerKey};

use self::rounds::Rounds;
use self::throttle::{Interval, Load, SAMPLE_LIFE, TARGET_WAIT, Throttle};
use crate::runtime::{Tick, ms};
use crate::wire::{Allowance, LoadReport, Window};

/// A throwaway switch, read from the environment.
#[macro_export]
macro_rules! knob {
    ($name:literal, $default:expr) => {{
        static VALUE: std::sync::LazyLock<f64> =
            std::sync::LazyLock::new(|| std::env::var($name).map_or($default, |it| it.parse().unwrap()));
        *VALUE
    }};
}

const REVIEW_GAP: Duration = ms(200);
const OVERDUE_MIN: Duration = ms(600);
/// Even an idle log has a block more often than this.
pub const STALL: Duration = ms(1600);
/// Each further second of a stall explains this many of backlog.
const STALL_DRAINS_IN: u32 = 10;
const DRAIN_MAX: Duration = ms(15_000);
/// After a stall this long, clients refuse requests by themselves, and earlier windows no longer fit the load.
pub const LONG_STALL: Duration = ms(6000);
/// A read passes several queues, so this part of its lag is held against the target for one.
const READ_LAG_PART: f64 = 0.5;
/// Rates are averaged over about this many seconds.
const RATE_SPAN: f64 = 4.0;
/// A link's own window is only for links that bring much of the load.
const LINK_WINDOW_MIN: f64 = 1.0;
/// Until a backlog is known to be an overload, a link may have this many seconds of its usual work under way.
const SURGE_SECONDS: f64 = 3.0;
const BROKER_WINDOW_MIN: f64 = 0.005;
/// One or two brokers are never "most brokers".
const BROKERS_MIN: usize = 3;
/// A link that has been silent for this long is forgotten. Clients forget an allowance as soon.
pub const ALLOWANCE_LIFE: Duration = ms(30_000);
const LINKS_MAX: usize = 16_384;

/// How long some work waits.
#[derive(Clone, Copy, Default)]
pub struct Wait {
    /// For this server's threads, since the socket had it.
    pub here: Duration,
    /// For a place in a block. Only this can be a stall's doing.
    pub for_log: Duration,
}

/// What a wait may be the longest of: this server's threads, a place in a block, the client's reads, and heavy rounds.
pub const SIGNALS: [&str; 4] = ["threads", "log", "reads", "rounds"];

/// How often each of the [`SIGNALS`] has set a limit where there was none.
pub type Closings = [u64; SIGNALS.len()];

#[derive(Default)]
pub struct Gate {
    links: BTreeMap<PeerKey, Link>,
    /// The limit on each broker, while most brokers' work waits.
    common: Throttle,
    reviewed_at: Tick,
    /// Whether the next block is late, and by how much it is later than [`STALL`].
    is_overdue: bool,
    stall: Duration,
    /// The most that that has been since the last review.
    longest_stall: Duration,
    rounds: Rounds,
    /// The wait that recent stalls explain, and until when.
    excuse: (Duration, Tick),
    /// The sum of each signal's waits since the last review.
    waits: [f64; SIGNALS.len()],
    pub closings: Closings,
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
    /// The sums of the waits since the last review, whole and less the part for the log, and their count.
    sums: ([f64; 2], u32),
    /// Their last means.
    means: [f64; 2],
    report: (LoadReport, Tick),
    own: Throttle,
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
    /// Of those with a recent sample.
    loads: Vec<Load>,
}

/// Takes the lower median of each figure, so that half of the `loads` cannot raise it.
fn median(loads: &[Load]) -> Option<Load> {
    let middle = loads.len().checked_sub(1)? / 2;
    let of = |figure: fn(&Load) -> f64| {
        *Vec::from_iter(loads.iter().map(figure)).select_nth_unstable_by(middle, f64::total_cmp).1
    };
    Some(Load {
        rate: of(|load| load.rate),
        wait: of(|load| load.wait),
        unexcused_wait: of(|load| load.unexcused_wait),
        besides_log: of(|load| load.besides_log),
        is_refused: of(|load| load.is_refused.into()) > 0.0,
    })
}

impl Gate {
    /// Says how long it is since the log's last block, and how long a block usually takes. Waits that are given to
    /// [`Self::receive`] must leave out the time that work has spent waiting for a stalled log.
    pub fn set_silence(&mut self, silence: Duration, usual: Duration) {
        self.is_overdue = silence > (usual * 5 / 2).max(OVERDUE_MIN);
        self.stall = silence.saturating_sub(STALL);
        self.longest_stall = self.longest_stall.max(self.stall);
    }

    /// See [`Rounds::note`].
    pub fn note_block(&mut self, weight: u64, gap: Option<Duration>) {
        self.rounds.note(weight, gap);
    }

    /// A link has brought this many `operations`, which will have had that `wait`. Returns
    /// its allowance, if that is of another kind than the link was last told.
    pub fn receive(
        &mut self,
        now: Tick,
        (key, (class, broker, _)): (PeerKey, Payer),
        operations: usize,
        Wait { here, for_log }: Wait,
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
        let read_lag = f64::from(link.report(now, REVIEW_GAP).read_lag_ms) / 1000.0;
        let besides_log = here.as_secs_f64().max(read_lag * crate::knob!("G_LAG", READ_LAG_PART));
        let whole = (here + for_log).as_secs_f64().max(besides_log).max(self.rounds.strain() * TARGET_WAIT);
        let waits = [
            here.as_secs_f64(),
            for_log.as_secs_f64(),
            read_lag * crate::knob!("G_LAG", READ_LAG_PART),
            self.rounds.strain() * TARGET_WAIT,
        ];
        self.waits.iter_mut().zip(waits).for_each(|(sum, wait)| *sum += wait);
        let (sums, count) = link.sums;
        link.sums = ([sums[0] + whole, sums[1] + besides_log], count + 1);
        self.tell(now, &key, |_, _| false)
    }

    pub fn report(&mut self, now: Tick, link: &PeerKey, report: LoadReport) {
        self.links.get_mut(link).into_iter().for_each(|link| link.report = (report, now));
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
        let stall = std::mem::take(&mut self.longest_stall);
        if !stall.is_zero() && length < DRAIN_MAX {
            let (wait, until) = if now < self.excuse.1 { self.excuse } else { Default::default() };
            self.excuse =
                (wait.max(STALL + stall), until.max(now + (STALL_DRAINS_IN * stall).min(DRAIN_MAX)));
        }
        if STALL + stall > LONG_STALL && crate::knob!("G_REOPEN", 1.0) > 0.0 {
            self.common = Throttle::Open;
            self.links.values_mut().for_each(|link| link.own = Throttle::Open);
        }
        // Work that waits during a stall waits for this peer, which may well be the stall's cause.
        let is_excused = self.stall.is_zero() && now < self.excuse.1;
        let excused = if is_excused { self.excuse.0.min(LONG_STALL).as_secs_f64() } else { 0.0 };
        let interval = Interval { end: now, length, is_overdue: self.is_overdue };
        let fading = (-length.as_secs_f64() / RATE_SPAN).exp();
        self.links.retain(|_, link| now.since(link.heard_at) < ALLOWANCE_LIFE);
        self.links.values_mut().for_each(|link| link.rate *= fading);
        let mut own_loads = Vec::new();
        let (flooder, mut brokers) = (self.flooder(), BTreeMap::<_, Tally>::new());
        for link in self.links.values_mut().filter(|link| !link.is_member) {
            let is_beside_flood = flooder.is_some_and(|flooder| flooder != link.broker);
            let mut load = link.take_load(now, excused);
            load.iter_mut().filter(|_| is_beside_flood).for_each(|load| load.unexcused_wait = 0.0);
            own_loads.push(load.unwrap_or(Load::at(link.rate)));
            if link.is_active() {
                let tally = brokers.entry(link.broker).or_default();
                (tally.links, tally.rate) = (tally.links + 1, tally.rate + link.rate);
                tally.loads.extend(load);
            }
        }
        let loads = Vec::from_iter(brokers.values().filter_map(|tally| median(&tally.loads)));
        let rate = brokers.values().map(|tally| tally.rate).sum::<f64>() / brokers.len().max(1) as f64;
        let load = median(&loads).filter(|_| loads.len() >= BROKERS_MIN).unwrap_or(Load::at(rate));
        let waits = std::mem::take(&mut self.waits);
        let longest = (0..waits.len()).max_by(|one, other| waits[*one].total_cmp(&waits[*other]));
        let mut steer = |throttle: &mut Throttle, load, least| {
            let before = std::mem::replace(throttle, throttle.steer(interval, load, least));
            self.closings[longest.unwrap_or(0)] +=
                u64::from(before.window().is_none() && throttle.window().is_some());
        };
        steer(&mut self.common, Load { rate, ..load }, BROKER_WINDOW_MIN);
        let is_open = matches!(self.common, Throttle::Open);
        for (link, own) in self.links.values_mut().filter(|link| !link.is_member).zip(own_loads) {
            // The common window answers for the wait that most brokers have, and spares the quiet ones.
            steer(&mut link.own, if is_open { own } else { own.beyond(load) }, LINK_WINDOW_MIN);
            if is_open {
                link.has_waited = None;
            } else if link.means[0] > TARGET_WAIT / 2.0 {
                link.has_waited = Some(true);
            } else if load.wait > TARGET_WAIT && now.since(link.heard_at) <= length {
                link.has_waited.get_or_insert(false);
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

    /// What the client has reported within `life`.
    fn report(&self, now: Tick, life: Duration) -> LoadReport {
        if now.since(self.report.1) < life { self.report.0 } else { LoadReport::default() }
    }

    /// There is none without a recent sample. `excused` is how many seconds of waiting for the log a stall explains.
    fn take_load(&mut self, now: Tick, excused: f64) -> Option<Load> {
        let (is_recent, (sums, count)) =
            (now.since(self.heard_at) < SAMPLE_LIFE, std::mem::take(&mut self.sums));
        self.means = match count {
            _ if !is_recent => [0.0; 2],
            0 => self.means,
            _ => sums.map(|sum| sum / f64::from(count)),
        };
        let ([wait, besides_log], is_refused) = (self.means, self.report(now, SAMPLE_LIFE).is_refusing);
        is_recent.then_some(Load {
            rate: self.rate,
            wait,
            unexcused_wait: besides_log.max(wait - excused),
            besides_log,
            is_refused,
        })
    }

    fn allowance(&self, common: Throttle) -> Allowance {
        let is_late = [self.own, common].iter().any(|throttle| matches!(throttle, Throttle::Late { .. }));
        let surge = is_late.then(|| (self.rate * crate::knob!("G_SURGE", SURGE_SECONDS)).max(LINK_WINDOW_MIN));
        let common = common.window().filter(|_| self.has_waited != Some(false));
        let part = common.map(|all| all / f64::from(1 + self.siblings));
        let window = [self.own.window(), part, surge].into_iter().flatten().reduce(f64::min);
        window.map_or(Allowance::Unlimited, |window| Allowance::Shedding(Window::of(window)))
    }
}

#[cfg(test)]
mod tests;
