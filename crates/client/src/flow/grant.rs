//! What each server admits of this client, and what that comes to for the servers that could all do one job.
//!
//! An allowance binds only the server that gave it. So windows add up, a minority of those that answer limits nothing, and a working server that
//! sets no limit counts for more than it has been given. While there is such a server, the excess waits and is not refused.

use std::time::Duration;

use protocol::gate::ALLOWANCE_LIFE;
use protocol::wire::Allowance;
use tokio::time::Instant;

use super::controller::Limit;
use super::fading::Fading;

/// While operations wait, an allowance of this age is asked for again.
const REFRESH: Duration = Duration::from_millis(1400);
/// A server that sets no limit while most do may be swallowing its work. It counts for twice the operations that it has
/// completed within about [`REFRESH`], and for this many more: if it fails or has not lately said that it sets none,
/// and otherwise.
const UNEARNED_WINDOWS: [f64; 2] = [1.0, 8.0];

#[derive(Clone, Copy, Default)]
pub struct GrantedWindow {
    heard: Option<(Allowance, Instant)>,
    asked_at: Option<Instant>,
    /// When the server last sent an allowance or completed an operation. Either would have brought any new limit.
    answered_at: Option<Instant>,
    completed: Fading,
}

impl GrantedWindow {
    pub fn receive(&mut self, now: Instant, allowance: Allowance) {
        (self.heard, self.answered_at) = (Some((allowance, now)), Some(now));
    }

    pub fn note_success(&mut self, now: Instant) {
        self.completed.add(now, REFRESH, 1.0);
        self.answered_at = Some(now);
    }

    pub fn window(&self, now: Instant) -> Option<f64> {
        self.heard.filter(|(_, at)| now - *at < ALLOWANCE_LIFE)?.0.window()
    }

    /// Whether the server is known to set no limit. In an overload its word may be seconds away.
    fn is_open(&self, now: Instant) -> bool {
        self.window(now).is_none() && self.answered_at.is_some_and(|at| now - at < 4 * REFRESH)
    }

    /// By how many eighths of its window the server would be overdrawn, were it given one more than it has `in_hand`.
    pub fn excess(&self, now: Instant, in_hand: usize) -> usize {
        self.window(now).map_or(0, |window| (8.0 * ((in_hand + 1) as f64 / window - 1.0)).ceil() as usize)
    }

    /// Says whether the server should be asked for its allowance, and takes it that the server then is.
    pub fn take_refresh(&mut self, now: Instant) -> bool {
        let is_due = self.updated_at().is_none_or(|at| now - at >= REFRESH);
        self.asked_at = if is_due { Some(now) } else { self.asked_at };
        is_due
    }

    /// When the allowance last came, or was asked for.
    pub fn updated_at(&self) -> Option<Instant> {
        self.asked_at.max(self.heard.map(|(_, at)| at))
    }

    pub fn was_asked_lately(&self, now: Instant) -> bool {
        self.asked_at.is_some_and(|at| now - at < REFRESH)
    }
}

/// What `servers` admit together. Each comes with whether it has been working.
pub fn combine(now: Instant, servers: &[(GrantedWindow, bool)]) -> Limit {
    let windows = || servers.iter().filter_map(|(grant, _)| grant.window(now));
    if windows().count() <= servers.iter().filter(|(grant, _)| grant.is_open(now)).count() {
        return Limit::NONE;
    }
    let [mut failing, working] = UNEARNED_WINDOWS;
    if 2 * windows().count() > servers.len() {
        failing = failing.min(windows().fold(0.0, f64::max));
    }
    let has_room = |(grant, works): &(GrantedWindow, bool)| *works && grant.is_open(now);
    let window = |server @ (grant, _): &(GrantedWindow, bool)| {
        let unearned = if has_room(server) { working } else { failing };
        grant.window(now).unwrap_or_else(|| unearned + 2.0 * grant.completed.at(now, REFRESH))
    };
    Limit { window: servers.iter().map(window).sum(), sheds: !servers.iter().any(has_room) }
}

#[cfg(test)]
mod tests {
    use protocol::wire::Window;

    use super::*;

    fn shedding(now: Instant, window: f64) -> (GrantedWindow, bool) {
        (
            GrantedWindow {
                heard: Some((Allowance::Shedding(Window::of(window)), now)),
                ..GrantedWindow::default()
            },
            true,
        )
    }

    #[test]
    fn liars_that_admit_nothing_take_away_only_their_own_part() {
        let now = Instant::now();
        let (liar, mut open) = (shedding(now, 0.0), (GrantedWindow::default(), true));
        assert_eq!(combine(now, &[liar, open, open]).window, 2.0);
        open.0.receive(now, Allowance::Unlimited);
        assert_eq!(combine(now, &[liar, open, open]), Limit::NONE);
        (0..50).for_each(|_| open.0.note_success(now));
        assert_eq!(combine(now, &[liar, liar, open]), Limit { window: 108.0, sheds: false });
        assert_eq!(combine(now, &[liar, liar, shedding(now, 7.0)]), Limit { window: 7.0, sheds: true });
    }

    #[test]
    fn half_of_the_servers_limit_nothing_once_the_others_have_answered() {
        let (now, mut open) = (Instant::now(), (GrantedWindow::default(), true));
        open.0.note_success(now);
        assert_eq!(combine(now, &[shedding(now, 0.0), shedding(now, 0.0), open, open]), Limit::NONE);
    }

    #[test]
    fn a_server_that_swallows_its_work_does_not_lift_the_others_limits() {
        let now = Instant::now();
        let servers = [shedding(now, 2.0), shedding(now, 3.0), (GrantedWindow::default(), false)];
        assert_eq!(combine(now, &servers), Limit { window: 6.0, sheds: true });
    }

    #[test]
    fn a_server_that_does_not_say_what_it_admits_does_not_lift_the_others_limits() {
        let (now, silent) = (Instant::now(), GrantedWindow::default());
        let servers = [shedding(now, 0.25), shedding(now, 0.25), (silent, true)];
        assert_eq!(combine(now, &servers).window, 0.75);
    }

    #[test]
    fn an_old_allowance_is_asked_for_again_and_in_the_end_forgotten() {
        let now = Instant::now();
        let (mut server, later) = (shedding(now, 1.0), now + 3 * REFRESH);
        assert_eq!([now, later, later].map(|at| server.0.take_refresh(at)), [false, true, false]);
        assert_eq!(combine(later, &[server]), Limit { window: 1.0, sheds: true });
        assert_eq!(combine(now + ALLOWANCE_LIFE, &[server]), Limit::NONE);
    }
}
