//! Time, which reaches a state machine only as an argument.

use std::ops::Add;
use std::time::Duration;

use proofs::Time;

/// A reading of a clock that never goes back, for timers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tick(pub Duration);

#[derive(Clone, Copy, Debug)]
pub struct Now {
    pub tick: Tick,
    /// The wall clock, which may be wrong, and may jump.
    pub wall: Time,
}

impl Tick {
    pub fn minus(self, time: Duration) -> Self {
        Self(self.0.saturating_sub(time))
    }

    pub fn since(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl Add<Duration> for Tick {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait))
    }
}

impl Now {
    /// When the wall clock reads `time`, held to within `reach` of now in case either clock is wrong.
    pub fn tick_of(self, time: Time, reach: Duration) -> Tick {
        let ahead = self.tick + time.since(self.wall).min(reach);
        Tick(ahead.0.saturating_sub(self.wall.since(time).min(reach)))
    }
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
