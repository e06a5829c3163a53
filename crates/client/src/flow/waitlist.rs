//! How many operations a client holds for their turn, where it would otherwise refuse them.
//!
//! A limit does not say whether a hiccup or a surge has caused it, but the backlog does. A hiccup's backlog grows no faster
//! than the client's usual load, since at worst nothing is served. A surge's grows much faster. So places open at a little over
//! the usual rate, from the moment that the backlog began, and a backlog that overflows them early closes the list.
//!
//! Only operations that met no overload earn places, and refusals use them up. A client that starts in an overload, or stays
//! in one, therefore has no waitlist, and no standing queue. See journal/decisions/waitlist.md.

use std::time::Duration;

use tokio::time::Instant;

/// The usual load is that of about this many seconds.
const SPAN: f64 = 20.0;
/// Places open at this many times the usual rate.
const HEADROOM: f64 = 1.5;
/// The list holds this many seconds of the usual load at most, and no more than the client has worked for.
const SECONDS_MAX: f64 = 15.0;
/// Calls come at random, so there are places for this many standard deviations besides.
const DEVIATIONS: f64 = 3.0;
/// A quiet client knows its usual rate only roughly, which adds this much variance.
const DOUBT: f64 = 3.0;
/// How many earned operations a refusal uses up.
const REFUSAL_COST: f64 = 0.5;
/// With this many seconds of the usual load on the list, the window is doubled.
const STRETCH_SECONDS: f64 = 5.0;
/// A backlog that overflows the list within this time is a surge's.
const SURGE_SHOWS_IN: Duration = Duration::from_secs(3);
/// A stall explains a backlog for this long after its end.
const STALL_DRAINS_IN: Duration = Duration::from_secs(20);

#[derive(Default)]
pub struct Waitlist {
    /// The operations that ended within about the last [`SPAN`] with no overload, less what refusals have used up.
    earned: f64,
    /// How many seconds of that span the client has been at work for.
    seconds: f64,
    noted_at: Option<Instant>,
    stalled_at: Option<Instant>,
}

impl Waitlist {
    /// An operation has ended. The clock of the usual load stands still unless things are `calm`.
    pub fn note_end(&mut self, now: Instant, calm: bool) {
        if calm {
            self.fade_until(now);
            self.earned += 1.0;
        }
        self.noted_at = Some(now);
    }

    /// Lets the usual load fade over a time with no overload.
    pub fn fade_until(&mut self, now: Instant) {
        let Some(at) = &mut self.noted_at else { return };
        let kept = (-(now - std::mem::replace(at, now)).as_secs_f64() / SPAN).exp();
        (self.earned, self.seconds) = (self.earned * kept, self.seconds * kept + SPAN * (1.0 - kept));
    }

    pub fn close(&mut self) {
        self.earned = 0.0;
    }

    pub fn note_stall(&mut self, now: Instant) {
        self.stalled_at = Some(now);
    }

    /// A stall's backlog overflows only by chance. That costs no places, or each refusal would bring about the next.
    pub fn note_refusal(&mut self, now: Instant, backlog_age: Duration) {
        if backlog_age <= SURGE_SHOWS_IN {
            self.close();
        } else if self.stalled_at.is_none_or(|at| now - at >= STALL_DRAINS_IN) {
            self.earned = (self.earned - REFUSAL_COST).max(0.0);
        }
    }

    /// How many may be on the list, once operations have been waiting for so long without a break.
    pub fn places(&self, backlog_age: Duration) -> f64 {
        let seconds = (HEADROOM * backlog_age.as_secs_f64()).min(SECONDS_MAX);
        let expected = self.earned * (seconds / self.seconds.max(1.0)).min(1.0);
        expected + DEVIATIONS * (expected + self.earned.min(DOUBT)).sqrt()
    }

    /// By what factor the window grows, with so many `waiting`. Servers give every broker the same window, so without this
    /// an unlucky client would stay far behind the others. Servers see the further load, and lower their windows to match.
    pub fn stretch(&self, backlog_age: Duration, waiting: usize) -> f64 {
        let ramp = backlog_age.saturating_sub(SURGE_SHOWS_IN).as_secs_f64().min(SECONDS_MAX);
        // A handful of operations says little of the usual rate.
        let spans = (waiting as f64).min(self.places(backlog_age)) / self.earned.max(4.0);
        1.0 + (spans * self.seconds).min(ramp) / STRETCH_SECONDS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// A hundred operations a second have ended for two minutes.
    fn after_two_minutes(calm: bool) -> Waitlist {
        let (mut list, start) = (Waitlist::default(), Instant::now());
        (0..12_000).for_each(|nth| list.note_end(start + nth * SECOND / 100, calm));
        list
    }

    #[test]
    fn places_open_faster_than_a_stall_fills_them_and_slower_than_a_surge_up_to_a_bound() {
        let list = after_two_minutes(true);
        for seconds in 1..=10 {
            let places_a_second = list.places(seconds * SECOND) / f64::from(seconds);
            assert!((120.0..200.0).contains(&places_a_second), "{places_a_second}");
        }
        assert!(list.places(1000 * SECOND) < 2000.0);
    }

    #[test]
    fn what_ends_in_an_overload_earns_no_place() {
        assert_eq!(after_two_minutes(false).places(10 * SECOND), 0.0);
    }

    #[test]
    fn last_nights_load_earns_no_place_this_morning() {
        let mut list = after_two_minutes(true);
        list.fade_until(Instant::now() + 30_000 * SECOND);
        assert!(list.places(10 * SECOND) < 1.0);
    }

    #[test]
    fn one_early_refusal_closes_the_list_and_late_ones_wear_it_down() {
        let places_after = |age, refusals| {
            let mut list = after_two_minutes(true);
            (0..refusals).for_each(|_| list.note_refusal(Instant::now(), age));
            list.places(10 * SECOND)
        };
        assert_eq!([places_after(SECOND, 1), places_after(10 * SECOND, 5000)], [0.0; 2]);
        assert!(places_after(10 * SECOND, 100) > 1400.0);
    }

    #[test]
    fn refusals_cost_no_place_while_a_stall_explains_the_backlog() {
        let (mut list, now) = (after_two_minutes(true), Instant::now());
        list.note_stall(now);
        let places = [now + SECOND, now + STALL_DRAINS_IN].map(|at| {
            (0..5000).for_each(|_| list.note_refusal(at, 10 * SECOND));
            list.places(10 * SECOND)
        });
        assert!(places[0] > 1400.0 && places[1] == 0.0, "{places:?}");
    }

    #[test]
    fn only_a_lasting_backlog_stretches_the_window_and_at_most_four_times() {
        let list = after_two_minutes(true);
        assert_eq!(list.stretch(SECOND, 500), 1.0);
        assert!((1.9..2.1).contains(&list.stretch(10 * SECOND, 500)));
        assert!(list.stretch(100 * SECOND, 100_000) <= 4.0);
        assert_eq!(Waitlist::default().stretch(100 * SECOND, 100_000), 1.0);
    }
}
