//! Slow start, as in TCP. No server can limit requests before they reach it, so a new client begins with a small window, and
//! each receipt widens that. So does a client whose waitlist a long stall has filled, or all would send theirs at once.

use std::time::Duration;

use tokio::time::Instant;

use super::controller::Limit;

const FIRST_WINDOW: usize = 256;
const STEP: usize = 2;
/// This long after a restart the window is a new client's at least, so that a few stuck requests cannot keep it shut.
const RESTART_LASTS: Duration = Duration::from_secs(10);

pub struct SlowStart {
    window: usize,
    restarted_at: Option<Instant>,
}

impl Default for SlowStart {
    fn default() -> Self {
        Self { window: FIRST_WINDOW, restarted_at: None }
    }
}

impl SlowStart {
    pub fn window(&mut self, now: Instant) -> usize {
        if self.restarted_at.take_if(|at| now - *at >= RESTART_LASTS).is_some() {
            self.window = self.window.max(FIRST_WINDOW);
        }
        self.window
    }

    /// Takes one step, and says whether the window still mattered.
    pub fn widen(&mut self) -> bool {
        let is_starting = (self.window as f64) < Limit::NONE.window;
        self.window += STEP * usize::from(is_starting);
        is_starting
    }

    pub fn restart(&mut self, now: Instant) {
        (self.window, self.restarted_at) = (STEP, Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_restart_receipts_widen_the_window_and_in_the_end_so_does_time() {
        let (mut start, now) = (SlowStart::default(), Instant::now());
        start.restart(now);
        assert!((0..3).all(|_| start.widen()));
        assert_eq!([now, now + RESTART_LASTS].map(|at| start.window(at)), [8, FIRST_WINDOW]);
    }
}
