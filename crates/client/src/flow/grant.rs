//! What each server admits of this client, and what that comes to for the servers that could all do one job.
//!
//! An allowance binds only the server that gave it. So windows add up, a minority limits nothing, and nothing is refused while a
//! working server sets no limit.

use std::time::Duration;

use protocol::gate::ALLOWANCE_LIFE;
use protocol::wire::Allowance;
use tokio::time::Instant;

use super::controller::{Limit, REFUSAL_WAIT};

/// While operations wait, an allowance of this age is asked for again.
const REFRESH: Duration = Duration::from_millis(1400);
/// A server that sets no limit while most do may be swallowing its work. It counts for this many operations, and for twice
/// those that it has completed within about [`REFRESH`].
const UNEARNED_WINDOW: f64 = 1.0;

#[derive(Clone, Copy, Default)]
pub struct Grant {
    heard: Option<(Allowance, Instant)>,
    asked_at: Option<Instant>,
    /// A fading count of the operations that the server has completed, as of some time.
    completed: Option<(f64, Instant)>,
}

impl Grant {
    pub fn receive(&mut self, now: Instant, allowance: Allowance) {
        self.heard = Some((allowance, now));
    }

    pub fn note_success(&mut self, now: Instant) {
        self.completed = Some((self.completed(now) + 1.0, now));
    }

    fn completed(&self, now: Instant) -> f64 {
        self.completed.map_or(0.0, |(count, at)| count * (-(now - at).div_duration_f64(REFRESH)).exp())
    }

    pub fn window(&self, now: Instant) -> Option<f64> {
        self.heard.filter(|(_, at)| now - *at < ALLOWANCE_LIFE)?.0.window()
    }

    /// By how many eighths of its window the server would be overdrawn, were it given one more than it has `in_hand`.
    pub fn excess(&self, now: Instant, in_hand: usize) -> usize {
        self.window(now).map_or(0, |window| (8.0 * ((in_hand + 1) as f64 / window - 1.0)).ceil() as usize)
    }

    /// Says whether the server should be asked for its allowance, and takes it that the server then is.
    pub fn take_refresh(&mut self, now: Instant) -> bool {
        let last = self.asked_at.max(self.heard.map(|(_, at)| at));
        let is_due = last.is_none_or(|at| now - at >= REFRESH);
        self.asked_at = if is_due { Some(now) } else { self.asked_at };
        is_due
    }

    /// The allowance, if it is a limit that is recent enough to refuse an operation on.
    fn recent_limit(&self, now: Instant) -> Option<Allowance> {
        let (allowance, at) = self.heard?;
        (allowance != Allowance::Unlimited && now - at < REFRESH + 2 * REFUSAL_WAIT).then_some(allowance)
    }
}

/// What `servers` admit together. Each comes with whether it has been working.
pub fn combine(now: Instant, servers: &[(Grant, bool)]) -> Limit {
    let is_most = |test: &dyn Fn(&Grant) -> bool| {
        2 * servers.iter().filter(|(grant, _)| test(grant)).count() > servers.len()
    };
    if !is_most(&|grant| grant.window(now).is_some()) {
        return Limit::NONE;
    }
    let window = |(grant, _): &(Grant, bool)| {
        grant.window(now).unwrap_or_else(|| UNEARNED_WINDOW + 2.0 * grant.completed(now))
    };
    let are_all_full = servers.iter().all(|(grant, works)| !works || grant.recent_limit(now).is_some());
    let sheds = |grant: &Grant| matches!(grant.recent_limit(now), Some(Allowance::Shedding(_)));
    Limit { window: servers.iter().map(window).sum(), sheds: are_all_full && is_most(&sheds) }
}

#[cfg(test)]
mod tests {
    use protocol::wire::Window;

    use super::*;

    fn shedding(now: Instant, window: f64) -> (Grant, bool) {
        (Grant { heard: Some((Allowance::Shedding(Window::of(window)), now)), ..Grant::default() }, true)
    }

    #[test]
    fn liars_that_admit_nothing_take_away_only_their_own_part() {
        let now = Instant::now();
        let (liar, mut open) = (shedding(now, 0.0), (Grant::default(), true));
        assert_eq!(combine(now, &[liar, open, open]), Limit::NONE);
        (0..50).for_each(|_| open.0.note_success(now));
        assert_eq!(combine(now, &[liar, liar, open]), Limit { window: 101.0, sheds: false });
        assert_eq!(combine(now, &[liar, liar, shedding(now, 7.0)]), Limit { window: 7.0, sheds: true });
    }

    #[test]
    fn a_server_that_swallows_its_work_does_not_lift_the_others_limits() {
        let now = Instant::now();
        let servers = [shedding(now, 2.0), shedding(now, 3.0), (Grant::default(), false)];
        assert_eq!(combine(now, &servers), Limit { window: 6.0, sheds: true });
    }

    #[test]
    fn an_old_allowance_is_asked_for_again_and_refuses_nothing() {
        let now = Instant::now();
        let (mut server, later) = (shedding(now, 1.0), now + 3 * REFRESH);
        assert_eq!([now, later, later].map(|at| server.0.take_refresh(at)), [false, true, false]);
        assert_eq!(combine(later, &[server]), Limit { window: 1.0, sheds: false });
        assert_eq!(combine(now + ALLOWANCE_LIFE, &[server]), Limit::NONE);
    }
}
