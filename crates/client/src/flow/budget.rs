//! The retry budget. Whatever a client repeats on a mere suspicion is earned by successes, and slowly by time. Thousands of
//! quiet clients would earn more by time than they book, so in an overload time earns only what a lost transaction needs.

use std::time::Duration;

use tokio::time::Instant;

const SUCCESSES_A_RETRY: f64 = 8.0;
/// For most clients, that is all that a dead peer had in hand.
const SAVED_MAX: f64 = 128.0;
/// Time earns one retry in this long, while fewer than [`IDLE_MAX`] are saved.
const REFILL: Duration = Duration::from_secs(2);
const IDLE_MAX: f64 = 4.0;

#[derive(Clone, Copy)]
pub enum Retry {
    /// A hedge against a peer that is no slower than usual, in case another is quicker.
    Exploration,
    Query,
    Transaction,
}

pub struct RetryBudget {
    saved: f64,
    refilled_at: Instant,
    pub overloaded_until: Option<Instant>,
}

impl RetryBudget {
    pub fn new(now: Instant) -> Self {
        Self { saved: IDLE_MAX, refilled_at: now, overloaded_until: None }
    }

    pub fn note_success(&mut self) {
        self.saved = (self.saved + 1.0 / SUCCESSES_A_RETRY).min(SAVED_MAX);
    }

    /// Takes one retry, if there is one. Each kind leaves some for those that matter more.
    pub fn spend(&mut self, now: Instant, retry: Retry) -> bool {
        let earned = (now - std::mem::replace(&mut self.refilled_at, now)).div_duration_f64(REFILL);
        let idle_max = if Some(now) < self.overloaded_until { 1.0 } else { IDLE_MAX };
        self.saved = self.saved.max((self.saved + earned).min(idle_max));
        let needed = match retry {
            Retry::Exploration => IDLE_MAX,
            Retry::Query => 2.0,
            Retry::Transaction => 1.0,
        };
        let is_allowed = self.saved >= needed;
        self.saved -= f64::from(is_allowed);
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn drain(budget: &mut RetryBudget, now: Instant, retry: Retry) -> usize {
        (0..).take_while(|_| budget.spend(now, retry)).count()
    }

    #[test]
    fn in_an_overload_time_earns_a_resend_and_no_hedge() {
        let now = Instant::now();
        let mut budget = RetryBudget { overloaded_until: Some(now + 10 * REFILL), ..RetryBudget::new(now) };
        drain(&mut budget, now, Retry::Transaction);
        assert_eq!(
            [Retry::Query, Retry::Transaction].map(|it| drain(&mut budget, now + 9 * REFILL, it)),
            [0, 1]
        );
        assert_eq!(drain(&mut budget, now + 20 * REFILL, Retry::Query), 3);
    }

    #[test]
    fn retries_are_earned_by_successes_and_only_a_few_by_time() {
        let now = Instant::now();
        let mut budget = RetryBudget::new(now);
        assert_eq!([Retry::Query, Retry::Transaction].map(|it| drain(&mut budget, now, it)), [3, 1]);
        assert_eq!(drain(&mut budget, now + REFILL, Retry::Transaction), 1);
        let later = now + 1000 * REFILL;
        assert_eq!(drain(&mut budget, later, Retry::Transaction), 4);
        for (successes, retries) in [(80, 10), (100_000, 128)] {
            (0..successes).for_each(|_| budget.note_success());
            assert_eq!(drain(&mut budget, later, Retry::Transaction), retries);
        }
    }
}
