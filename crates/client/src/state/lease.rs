//! A lease: a proof of freshness that lasts a minute. It only bounds how old the sealing keys may be when a load is
//! sealed. No answer rests on a lease, and so none rests on a clock.
//!
//! A proof's block is at or after every write that was confirmed before its nonce was drawn. So while a lease holds, a
//! read at its height reflects every write that was confirmed more than [`Lease::TERM`] ago.

use std::time::Duration;

use parking_lot::Mutex;
use proofs::{Height, Time};
use tokio::sync::Notify;
use tokio::time::Instant;

/// A machine's clocks at one moment.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Clocks {
    pub wall: Time,
    /// Monotonic, and runs while the machine sleeps.
    pub since_boot: Duration,
}

/// What a client's proof of freshness shows, or the receipt of one of its transactions.
/// It lives only in that client's memory, so a restart or a recovery ends it.
#[derive(Clone, Copy, Debug)]
pub struct Lease {
    drawn: Clocks,
    pub(crate) height: Height,
    /// The date of the receipt's block.
    dated: Time,
    /// How long the receipt took to come. The nonce was drawn at most this long before its block was made.
    round_trip: Duration,
}

/// A client's newest lease, and when a lease was last wanted.
#[derive(Default)]
pub(crate) struct Leases {
    newest: Option<Lease>,
    used: Option<Clocks>,
    /// Whether one is wanted however long ago that was.
    pub is_permanent: bool,
}

pub struct Recency {
    pub leases: Mutex<Leases>,
    pub used: Notify,
    /// A simulated client's machine boots when the client starts, by Tokio's clock.
    pub simulated_boot: Option<Instant>,
}

impl Clocks {
    /// By whichever clock has moved further. A wall clock that was set back has moved too.
    fn since(self, earlier: Self) -> Duration {
        let by_wall = Duration::from_millis(self.wall.0.abs_diff(earlier.wall.0));
        by_wall.max(self.since_boot.abs_diff(earlier.since_boot))
    }
}

impl Lease {
    /// Whoever replaces a sealing key waits this long, so no release may lengthen it.
    pub const TERM: Duration = Duration::from_secs(60);
    /// A nonce may wait this long for an idle log's next block.
    const BLOCK_WAIT: Duration = Duration::from_secs(3);

    /// For a nonce that was drawn no earlier than `drawn`, and whose receipt has come by `now`.
    pub(crate) fn new(drawn: Clocks, now: Clocks, height: Height, dated: Time) -> Self {
        Self { drawn, height, dated, round_trip: now.since(drawn) }
    }

    /// `tip` is the date of the newest header. Dates are compared only with dates, since a wall clock may be set wrong.
    fn age(&self, now: Clocks, tip: Time) -> Duration {
        now.since(self.drawn).max(tip.since(self.dated) + self.round_trip)
    }

    /// How old a block of this `date` is by the log's clock, however this machine's is set. A receipt that was held back
    /// makes blocks seem older, and not newer.
    pub(crate) fn age_of(&self, date: Time, now: Clocks) -> Duration {
        let since_block = now.since(self.drawn).saturating_sub(self.round_trip.min(Self::BLOCK_WAIT));
        Time(self.dated.0.saturating_add(since_block.as_millis() as u64)).since(date)
    }

    pub(crate) fn holds(&self, now: Clocks, tip: Time) -> bool {
        self.age(now, tip) < Self::TERM
    }
}

impl Leases {
    pub const RENEWAL_AGE: Duration = Duration::from_secs(45);
    const RENEWED_AFTER_USE: Duration = Duration::from_secs(3600);

    pub fn add(&mut self, lease: Lease) {
        if self.newest.is_none_or(|newest| newest.drawn.since_boot <= lease.drawn.since_boot) {
            self.newest = Some(lease);
        }
    }

    /// Forgets a lease that has ended, so that no clock can bring it back.
    pub fn current(&mut self, now: Clocks, tip: Time) -> Option<Lease> {
        self.newest.take_if(|lease| !lease.holds(now, tip));
        self.newest
    }

    pub fn note_use(&mut self, now: Clocks) {
        self.used = Some(now);
    }

    pub fn is_in_use(&self, now: Clocks) -> bool {
        self.is_permanent || self.used.is_some_and(|used| now.since(used) < Self::RENEWED_AFTER_USE)
    }

    pub fn is_renewal_due(&self, now: Clocks, tip: Time) -> bool {
        self.is_in_use(now) && self.newest.is_none_or(|lease| lease.age(now, tip) >= Self::RENEWAL_AGE)
    }
}

impl Recency {
    pub fn new(is_simulated: bool) -> Self {
        Self {
            leases: Mutex::default(),
            used: Notify::new(),
            simulated_boot: is_simulated.then(Instant::now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn clocks(wall: u64, since_boot: u64) -> Clocks {
        Clocks { wall: date(wall), since_boot: Duration::from_secs(since_boot) }
    }

    fn date(seconds: u64) -> Time {
        Time(seconds * 1000)
    }

    /// Its receipt took two seconds, and the wall clock is far from the log's.
    fn lease() -> Lease {
        Lease::new(clocks(1000, 0), clocks(1002, 2), Height(7), date(5002))
    }

    #[test]
    fn each_clock_alone_ends_the_minute_which_counts_from_the_nonce() {
        assert!(lease().holds(clocks(1059, 59), date(5059)));
        assert!(!lease().holds(clocks(1060, 2), date(5002)), "by the wall clock");
        assert!(!lease().holds(clocks(940, 2), date(5002)), "by a wall clock that was set back");
        assert!(!lease().holds(clocks(1002, 60), date(5002)), "by the clock that runs in sleep");
        assert!(!lease().holds(clocks(1002, 2), date(5060)), "by a header's date");
    }

    #[test]
    fn a_receipt_that_was_held_back_gives_no_lease_and_displaces_none() {
        let (mut leases, now, tip) = (Leases::default(), clocks(1060, 60), date(5060));
        let late = Lease::new(clocks(1000, 0), now, Height(9), tip);
        assert!(!late.holds(now, tip));
        leases.add(Lease::new(clocks(1059, 59), now, Height(8), tip));
        leases.add(late);
        assert_eq!(leases.current(now, tip).unwrap().height, Height(8));
    }

    #[test]
    fn a_blocks_age_is_by_the_logs_clock_and_a_receipt_that_was_held_back_hides_none_of_it() {
        let now = clocks(1030, 30);
        assert_eq!([5029, 5002].map(|at| lease().age_of(date(at), now).as_secs()), [1, 28]);
        assert_eq!(
            Lease::new(clocks(1000, 0), now, Height(7), date(5002)).age_of(date(5002), now).as_secs(),
            27
        );
    }

    #[test]
    fn a_lease_that_has_ended_does_not_come_back_with_the_wall_clock() {
        let mut leases = Leases::default();
        leases.add(lease());
        let held = [1003, 1060, 1003].map(|wall| leases.current(clocks(wall, 3), date(5003)).is_some());
        assert_eq!(held, [true, false, false]);
    }

    #[test]
    fn a_lease_is_renewed_before_it_ends_but_only_for_an_hour_after_use() {
        let mut leases = Leases::default();
        leases.add(lease());
        let is_due = |leases: &Leases, at| leases.is_renewal_due(clocks(1000 + at, at), date(5000 + at));
        assert!(!is_due(&leases, 45));
        leases.note_use(clocks(1000, 0));
        assert_eq!([44, 45, 3599, 3600].map(|at| is_due(&leases, at)), [false, true, true, false]);
        leases.is_permanent = true;
        assert_eq!([44, 3600].map(|at| is_due(&leases, at)), [false, true]);
    }
}
