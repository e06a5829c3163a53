//! Putting one question to every peer, a few at a time, and knowing when each has had its chance to answer.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use proofs::{Contact, PeerKey};

use super::pre_recovery::ASKED_AT_ONCE;
use crate::runtime::{Tick, ms};

/// How long a few that are silent keep the next few from being asked.
pub const PACE: Duration = ms(1000);

#[derive(Default)]
pub struct Canvass {
    met: BTreeSet<PeerKey>,
    unasked: VecDeque<Contact>,
    /// Those who have been asked and have not answered, and those of them who were asked last.
    silent: BTreeSet<PeerKey>,
    awaited: BTreeSet<PeerKey>,
    asked_at: Tick,
    /// It keeps to the pace, however soon it is answered.
    is_slow: bool,
}

impl Canvass {
    /// One that follows another which came to nothing.
    pub fn slow(now: Tick) -> Self {
        Self { asked_at: now, is_slow: true, ..Self::default() }
    }

    /// Adds those of `peers` that are new to it.
    pub fn add(&mut self, peers: impl IntoIterator<Item = Contact>) {
        self.unasked.extend(peers.into_iter().filter(|peer| self.met.insert(peer.key)));
    }

    pub fn has_begun(&self) -> bool {
        !self.met.is_empty()
    }

    pub fn has_asked_all(&self) -> bool {
        self.unasked.is_empty()
    }

    /// When the next few may be asked.
    pub fn next_at(&self) -> Tick {
        if self.awaited.is_empty() && !self.is_slow { self.asked_at } else { self.asked_at + PACE }
    }

    /// Whom to ask now.
    pub fn next(&mut self, now: Tick) -> Vec<Contact> {
        let count = if now >= self.next_at() { ASKED_AT_ONCE.min(self.unasked.len()) } else { 0 };
        let peers = Vec::from_iter(self.unasked.drain(..count));
        if count > 0 {
            (self.awaited, self.asked_at) = (peers.iter().map(|peer| peer.key).collect(), now);
            self.silent.extend(&self.awaited);
        }
        peers
    }

    /// Returns whether `from` had been asked, and had yet to answer.
    pub fn receive(&mut self, from: PeerKey) -> bool {
        self.awaited.remove(&from);
        self.silent.remove(&from)
    }

    /// When each will have answered, or have had `patience` in which to. That is known once all have been asked.
    pub fn ends_at(&self, patience: Duration) -> Option<Tick> {
        let wait = if self.silent.is_empty() { Duration::ZERO } else { patience };
        self.has_asked_all().then(|| self.asked_at + wait)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn peers(numbers: std::ops::Range<u8>) -> impl Iterator<Item = Contact> {
        numbers.map(|nth| Contact { key: PeerKey([nth; 32]), address: "127.0.0.1:1".parse().unwrap() })
    }

    #[test]
    fn a_liar_that_refuses_again_and_again_does_not_answer_for_the_others() {
        let (mut canvass, now) = (Canvass::default(), Tick::default());
        canvass.add(peers(0..9));
        let mut asked = canvass.next(now);
        (0..20).for_each(|_| _ = canvass.receive(asked[0].key));
        assert_eq!((canvass.next(now), canvass.ends_at(PACE)), (vec![], None));
        asked.extend(canvass.next(now + PACE));
        for honest in asked[1..].iter().rev() {
            assert_eq!(canvass.ends_at(4 * PACE), Some(now + 5 * PACE));
            canvass.receive(honest.key);
        }
        assert_eq!(canvass.ends_at(4 * PACE), Some(now + PACE));
    }

    #[test]
    fn it_does_not_end_before_the_last_archivist_is_asked_however_many_members_are_silent() {
        let (mut canvass, mut now, mut asked) = (Canvass::default(), Tick::default(), Vec::new());
        canvass.add(peers(0..200));
        canvass.add(peers(150..250));
        while canvass.ends_at(PACE).is_none() {
            now = canvass.next_at().max(now);
            for peer in canvass.next(now) {
                if peer.key.0[0] % 10 != 0 {
                    canvass.receive(peer.key);
                }
                asked.push(peer);
            }
        }
        assert!(asked.into_iter().eq(peers(0..250)) && now > Tick(20 * PACE));
    }
}
