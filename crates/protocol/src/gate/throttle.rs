//! One window, which shrinks by a factor while work waits too long, and otherwise grows by steps.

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
/// A limit is lifted once waits have been short for this long. Its window grows meanwhile.
pub const CALM: Duration = ms(8000);
/// A window is never cut to less than this many seconds of the work that has been coming, and is lifted early at this many.
const FLOOR_SECONDS: f64 = 0.2;
const SLACK_SECONDS: f64 = 4.0;
/// A link that is only held back may have this many seconds of its usual work under way.
pub const HOLD_SECONDS: f64 = 3.0;

#[derive(Clone, Copy)]
pub struct Throttle {
    pub window: f64,
    /// How long waits have been under the target. Time that they spend near it counts for little.
    calm: Duration,
    /// When a backlog will count as an overload, unless it already does.
    sheds_at: Option<Tick>,
}

/// The time from one review to the next.
#[derive(Clone, Copy)]
pub struct Interval {
    pub end: Tick,
    pub length: Duration,
    /// Short waits say nothing while a block is overdue.
    pub is_overdue: bool,
    /// Whether something other than an overload explains a backlog.
    pub is_excused: bool,
}

impl Throttle {
    pub fn new(now: Tick, window: f64) -> Self {
        Self { window, calm: Duration::ZERO, sheds_at: Some(now + BURST) }
    }

    pub fn divided_by(self, parts: u32) -> Self {
        Self { window: self.window / f64::from(parts), ..self }
    }

    pub fn sheds(&self) -> bool {
        self.sheds_at.is_none()
    }

    /// What becomes of `throttle` after an interval in which work came at `rate` and waited for `wait`.
    pub fn steer(
        throttle: Option<Self>,
        interval: Interval,
        rate: f64,
        wait: f64,
        least: f64,
    ) -> Option<Self> {
        let is_late = wait > TARGET_WAIT;
        let Some(Self { window, calm, sheds_at }) = throttle else {
            // An operation takes about a second.
            let window = rate * if interval.is_excused { HOLD_SECONDS } else { 1.0 };
            return is_late.then(|| Self::new(interval.end, window.max(least)));
        };
        let seconds = interval.length.min(SAMPLE_LIFE).as_secs_f64();
        let sheds_at =
            sheds_at.filter(|at| interval.end < *at || interval.is_excused || wait <= BACKLOG_WAIT);
        // A backlog that is no overload should drain at full speed.
        let is_draining = interval.is_excused && sheds_at.is_some();
        if is_late {
            // A backlog goes on ageing after its cause has been cut off, which must not close the window for nothing.
            let floor = if is_draining { window } else { (rate * FLOOR_SECONDS).max(least).min(window) };
            let halvings = ((wait / TARGET_WAIT).log2() / 2.0).min(1.0) * seconds;
            Some(Self { window: (window / halvings.exp2()).max(floor), calm: Duration::ZERO, sheds_at })
        } else if interval.is_overdue {
            throttle
        } else {
            // A queue shows only a second or two after its cause, so a window that grew any faster would overshoot.
            let growth = rate / 4.0 + window.min(0.25) / 2.0;
            let haste = if is_draining { 4.0 } else { 1.0 - wait / TARGET_WAIT };
            let window = window + haste * growth * seconds;
            let calm = calm + interval.length.mul_f64((2.0 - 2.0 * wait / TARGET_WAIT).min(1.0));
            let is_slack = calm >= CALM / 3 && window >= rate * SLACK_SECONDS;
            (!is_slack && calm < CALM).then_some(Self { window, calm, sheds_at })
        }
    }
}
