//! Blame. A client turns away from a peer that fails it until the blame fades.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use links::Fault;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Trouble;

/// How many seconds a failing is remembered for.
#[derive(Clone, Copy)]
pub struct Blame(pub u64);

impl Blame {
    /// Honest peers are often a moment behind, or busy.
    pub const SLIGHT: Self = Self(1);
    pub const SLOW: Self = Self(10);
    pub const STALE: Self = Self(60);
    pub const LIED: Self = Self(600);
    const MOST: Self = Self(1200);
    /// Peers within this much of each other rank the same, so that a client does not flit between them.
    pub const STEP: Self = Self(60);

    pub fn of(trouble: &Trouble) -> Self {
        match trouble {
            _ if trouble.is_final() => Self::LIED,
            Trouble::Link(Fault::Idle) => Self(0),
            Trouble::Cannot(_) => Self::SLIGHT,
            _ => Self::SLOW,
        }
    }
}

/// Times are milliseconds after `born`.
pub struct PeerScore {
    born: Instant,
    blamed_until: AtomicU64,
    blamed_at: Mutex<Option<Instant>>,
}

impl PeerScore {
    pub fn new() -> Self {
        let (blamed_until, blamed_at) = Default::default();
        Self { born: Instant::now(), blamed_until, blamed_at }
    }

    pub fn left_ms(&self, now: Instant) -> u64 {
        self.blamed_until.load(Relaxed).saturating_sub(self.ms(now))
    }

    pub fn is_blamed(&self) -> bool {
        self.left_ms(Instant::now()) > 0
    }

    fn ms(&self, now: Instant) -> u64 {
        now.duration_since(self.born).as_millis() as u64
    }

    /// Blames it for something asked at `asked`. One lapse fails many callers at once, and adds up only once.
    pub fn blame(&self, blame: Blame, asked: Instant) -> bool {
        let (now, mut blamed_at) = (Instant::now(), self.blamed_at.lock());
        let (left, more) = (self.left_ms(now), blame.0 * 1000);
        let is_new = blamed_at.is_none_or(|last| last < asked);
        if is_new || left < more / 2 {
            self.blamed_until.store(self.ms(now) + (left + more).min(Blame::MOST.0 * 1000), Relaxed);
            *blamed_at = Some(now);
        }
        is_new || left < more / 2
    }
}
