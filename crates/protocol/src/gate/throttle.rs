//! One window, which shrinks by a factor while work waits too long, and otherwise grows.

use std::time::Duration;

use crate::runtime::{Tick, ms};

/// The wait that windows are steered to, in seconds.
pub const TARGET_WAIT: f64 = 0.125;
/// A window that holds waits above this, though under the target, is holding back a backlog.
pub const BACKLOG_WAIT: f64 = 0.105;
/// How long a measured wait is taken to hold.
pub const SAMPLE_LIFE: Duration = ms(1500);
/// A backlog that lasts this long is no burst.
const BURST: Duration = ms(800);
/// How many seconds a booking takes while the log has a backlog, from its admission to its receipt.
const OPERATION_SECONDS: f64 = 2.0;
/// A limit is lifted once waits have been short for this long. Its window grows meanwhile.
pub const CALM: Duration = ms(8000);
/// A window is never cut to less than this many seconds of the work that has been coming, and is lifted early at this many.
const FLOOR_SECONDS: f64 = 0.2;
const SLACK_SECONDS: f64 = 4.0;
/// A wait that falls fast enough to be gone in about this long needs no further cut.
const DRAIN_SECONDS: f64 = 4.0;
/// Halvings a second: for each doubling of the wait over the target, and at most.
const CUT: f64 = 0.1;
const CUT_MAX: f64 = 0.33;
/// The part of itself by which a window first grows in a second.
const GROWTH: f64 = 0.2;

#[derive(Clone, Copy, Default)]
pub enum Throttle {
    #[default]
    Open,
    /// Work waits too long, which may still be a burst. Only a surge is kept out.
    Late {
        since: Tick,
        /// The load's rate at that time, which has little of a surge in it.
        rate_before: f64,
    },
    Limited {
        window: f64,
        /// How long waits have been under the target with nothing refused. Time near the target counts for little.
        calm: Duration,
        /// The longest wait of late. It fades.
        peak: f64,
        /// For how many seconds the window has been growing or, if negative, shrinking. Growth counts at full haste.
        streak: f64,
    },
}

/// The time from one review to the next.
#[derive(Clone, Copy)]
pub struct Interval {
    pub end: Tick,
    pub length: Duration,
    /// Short waits say nothing while a block is overdue.
    pub is_overdue: bool,
}

/// The work of one link, or of the median broker.
#[derive(Clone, Copy)]
pub struct Load {
    /// Operations a second.
    pub rate: f64,
    pub wait: f64,
    /// The part of `wait` that neither a stall nor another's flood explains. Only that sets a limit.
    pub unexcused_wait: f64,
    /// The part of `wait` that is for threads or reads.
    pub besides_log: f64,
    pub is_refused: bool,
}

impl Load {
    /// Work that does not wait.
    pub fn at(rate: f64) -> Self {
        Self { rate, wait: 0.0, unexcused_wait: 0.0, besides_log: 0.0, is_refused: false }
    }

    pub fn beyond(self, other: Self) -> Self {
        let excess = |figure: fn(&Self) -> f64| (figure(&self) - figure(&other)).max(0.0);
        Self {
            wait: excess(|load| load.wait),
            unexcused_wait: excess(|load| load.unexcused_wait),
            besides_log: excess(|load| load.besides_log),
            ..self
        }
    }
}

impl Throttle {
    pub fn window(self) -> Option<f64> {
        if let Self::Limited { window, .. } = self { Some(window) } else { None }
    }

    /// What becomes of the throttle after an interval with that load. No window is cut below `least`.
    pub fn steer(self, interval: Interval, load: Load, least: f64) -> Self {
        let Load { rate, wait, unexcused_wait, besides_log, is_refused } = load;
        let seconds = interval.length.min(SAMPLE_LIFE).as_secs_f64();
        // An operation takes about a second, but a fraction of a window is counted only against a client's short rests.
        let fitting = rate * rate.clamp(0.2, 1.0);
        let limited = |window: f64| Self::Limited {
            window: window.max(least),
            calm: Duration::ZERO,
            peak: wait,
            streak: 0.0,
        };
        match self {
            Self::Open if unexcused_wait > TARGET_WAIT => {
                Self::Late { since: interval.end, rate_before: rate }
            }
            Self::Late { since, .. } if interval.end.since(since) < BURST => self,
            Self::Late { .. } if unexcused_wait <= BACKLOG_WAIT => Self::Open,
            Self::Late { .. } if besides_log > BACKLOG_WAIT => limited(fitting * crate::knob!("G_FIT", 1.0)),
            Self::Late { rate_before, .. } => limited(fitting.max(rate_before.min(rate) * OPERATION_SECONDS)),
            Self::Limited { window, peak, streak, .. } if wait > TARGET_WAIT => {
                // A backlog goes on ageing after its cause has been cut off, which must not close the window for nothing.
                let floor = (fitting * crate::knob!("G_FLOOR", FLOOR_SECONDS)).max(least).min(window);
                let peak = wait.max(peak * (-seconds / DRAIN_SECONDS).exp());
                let streak = if wait < peak { 0.0 } else { streak.min(0.0) - seconds };
                let speed = if wait < peak { 0.0 } else { (wait / TARGET_WAIT).log2() * crate::knob!("G_CUT", CUT) * gain(streak) };
                let window = (window / (speed.min(crate::knob!("G_CUTMAX", CUT_MAX)) * seconds).exp2()).max(floor);
                Self::Limited { window, calm: Duration::ZERO, peak, streak }
            }
            Self::Limited { window, calm, streak, .. } if !interval.is_overdue => {
                let haste = 1.0 - wait / TARGET_WAIT;
                let streak = streak.max(0.0) + haste * seconds;
                let growth = (rate / 4.0 + window.min(0.25) / 2.0).min(window * GROWTH * gain(streak));
                let window = window + haste * growth * seconds;
                let calmness = if is_refused { 0.0 } else { (2.0 * haste).min(1.0) };
                let calm = calm + interval.length.mul_f64(calmness);
                let is_slack = calm >= CALM / 3 && window >= rate * crate::knob!("G_SLACK", SLACK_SECONDS);
                if is_slack || calm >= CALM {
                    Self::Open
                } else {
                    Self::Limited { window, calm, peak: 0.0, streak }
                }
            }
            _ => self,
        }
    }
}

/// A client hears of a window seconds late, and its queue shows later still. So a change starts slowly, and gathers speed.
fn gain(streak: f64) -> f64 {
    1.0 + streak.abs() * 0.3
}
