//! How many operations a client holds for their turn, where it would otherwise refuse them.
//!
//! A limit does not say whether a hiccup or a surge has caused it, but the backlog does. A hiccup's backlog grows no faster
//! than the client's usual load, since at worst nothing is served. A surge's grows much faster. So places open at about the
//! usual rate, from the moment that the backlog began.
//!
//! Only operations that met no overload earn places, and refusals use them up. A client that starts in an overload, or stays
//! in one, therefore has no waitlist, and no standing queue. See journal/decisions/waitlist.md.

use std::time::Duration;

use protocol::knob;
use tokio::time::Instant;

/// The usual load is that of about this long.
const SPAN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Waitlist {
    /// The operations that ended within about the last [`SPAN`] with no overload, less what refusals have used up.
    earned: f64,
    /// How many seconds of that span the client has been at work for.
    seconds: f64,
    ended_at: Option<Instant>,
}

impl Waitlist {
    /// An operation has ended. The clock of the usual load stands still unless things are `calm`.
    pub fn note_end(&mut self, now: Instant, calm: bool) {
        let gap = self.ended_at.replace(now).map_or(Duration::ZERO, |at| now - at);
        if calm {
            let kept = (-gap.div_duration_f64(SPAN)).exp();
            self.earned = self.earned * kept + knob!("W", 1.0);
            self.seconds = self.seconds * kept + SPAN.as_secs_f64() * (1.0 - kept);
        }
    }

    pub fn note_refusal(&mut self, age: Duration) {
        self.earned = (self.earned - if age > SPAN { knob!("ERODE2", 0.5) } else { knob!("ERODE", 0.5) }).max(0.0);
    }

    pub fn seconds_of(&self, operations: usize) -> f64 {
        if self.earned <= 0.0 { return 0.0; }
        ((operations as f64).min(self.places(SPAN)) * self.seconds / self.earned.max(4.0)).min(15.0)
    }

    /// How many may be on the list, once operations have been waiting for so long without a break.
    pub fn places(&self, backlog_age: Duration) -> f64 {
        let spans = knob!("K", 1.5) * backlog_age.as_secs_f64() / self.seconds.max(1.0);
        self.earned * spans.min(knob!("CAP", 1.5)) + knob!("SLACK", 3.0) * self.earned.sqrt()
    }
}
