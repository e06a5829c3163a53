//! How many large answers a keeper awaits from each fellow, over all of its shards, and for how long.
//!
//! Answers come one after another over one link. So only a fellow that answers quickly is asked for many at once.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::PeerKey;

use crate::runtime::{Tick, ms};
use crate::wire::AskId;

/// A good answer within this time widens its fellow's window.
const QUICK: Duration = ms(1000);
/// A shorter answer does not show that a slow fellow has become quick.
const TELLING_BYTES_MIN: usize = 64 << 10;
const WINDOW_MAX: usize = 16;
const PATIENCE_MAX: Duration = ms(240_000);
const FELLOWS_MAX: usize = 256;

#[derive(Default)]
pub struct Downloads {
    /// Each question that takes up a place in its fellow's window, and until when.
    open: Vec<(PeerKey, AskId, Tick)>,
    /// The window of each fellow whose last answer was good, and how long that took. The others' window is one.
    paces: BTreeMap<PeerKey, (usize, Duration)>,
}

impl Downloads {
    /// When `fellow` will have room for another question at the latest, unless it has now.
    pub fn full_until(&self, now: Tick, fellow: PeerKey) -> Option<Tick> {
        let open = self.open.iter().filter(|(of, _, until)| *of == fellow && *until > now);
        let window = self.paces.get(&fellow).map_or(1, |(window, _)| *window);
        open.clone().map(|(.., until)| *until).min().filter(|_| open.count() >= window)
    }

    /// How long an answer may take. That follows the quickest fellow, so one that dawdles gains nothing beside an honest one.
    pub fn patience(&self) -> Duration {
        let quickest = self.paces.values().map(|(_, took)| *took).min().unwrap_or_default();
        (3 * quickest).min(PATIENCE_MAX)
    }

    pub fn asked(&mut self, now: Tick, fellow: PeerKey, id: AskId, until: Tick) {
        self.open.retain(|(.., until)| *until > now);
        self.open.push((fellow, id, until));
    }

    pub fn answered(&mut self, fellow: PeerKey, id: AskId) {
        self.open.retain(|(of, asked, _)| (*of, *asked) != (fellow, id));
    }

    /// An answer of `bytes` was of use, and `took` that long.
    pub fn helped(&mut self, fellow: PeerKey, bytes: usize, took: Duration) {
        if bytes < TELLING_BYTES_MIN
            && self.paces.get(&fellow).is_some_and(|(_, last)| *last > QUICK)
            && took <= QUICK
        {
            return;
        }
        let window = self.paces.remove(&fellow).map_or(1, |(window, _)| window);
        if self.paces.len() == FELLOWS_MAX {
            self.paces.pop_first();
        }
        let window = if took <= QUICK { window + 1 } else { window / 2 };
        self.paces.insert(fellow, (window.clamp(1, WINDOW_MAX), took));
    }

    pub fn timed_out(&mut self, fellow: PeerKey) {
        self.paces.remove(&fellow);
    }

    pub fn link_down(&mut self, fellow: PeerKey) {
        self.open.retain(|(of, ..)| *of != fellow);
        self.paces.remove(&fellow);
    }
}
