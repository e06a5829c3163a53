//! Getting enough pieces of a stripe out of peers of which most may be gone or lying, and asking no more than it takes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use proofs::bundle::{BLANK, Catalog};
use proofs::pieces::{Coding, Gathered, PIECES_NEEDED};
use proofs::{Contact, PeerKey};

use super::view::Source;
use crate::runtime::{Tick, ms};
use crate::storage::archive::Pieces;
use crate::wire::archive::Query;

/// What a holder gets besides the time for its bytes.
const TRIP_MS: u64 = 700;
/// The pace that the archivist's timeouts suit, if links are not slow.
const BYTES_A_MS: u64 = 2000;

pub struct Gathering {
    pub query: Query,
    /// When each source was first asked, if the caller notes that.
    pub asked_at: BTreeMap<PeerKey, Tick>,
    bytes: u64,
    pub items: Vec<Gathered>,
    /// Those who have given nothing yet, the next to ask first.
    sources: VecDeque<Source>,
    awaited: BTreeSet<PeerKey>,
    /// How many more may be asked before patience runs out, so that refusals cannot keep it asking.
    unasked: usize,
    /// How many have been asked since any of them last helped.
    in_vain: usize,
}

impl Gathering {
    pub fn new(catalog: &Catalog, items: &Range<u32>, sources: Vec<Source>) -> Self {
        let codings = catalog.codings(items);
        let bytes: u64 = codings.iter().map(|coding| u64::from(coding.len)).sum();
        let begin = |coding: &Coding| {
            let mut item = Gathered::new(*coding);
            if *coding == BLANK.coding() {
                _ = item.add(BLANK.share((0..PIECES_NEEDED).collect()));
            }
            item
        };
        Self {
            query: Query::Pieces { bundle: catalog.bundle(), first: items.start, count: items.len() as u8 },
            asked_at: BTreeMap::new(),
            bytes,
            items: codings.iter().map(begin).collect(),
            unasked: sources.len(),
            in_vain: 0,
            sources: sources.into(),
            awaited: BTreeSet::new(),
        }
    }

    /// How long those who are asked get, before others are asked as well. Slow links lengthen only the time for the bytes.
    pub fn patience(&self, slowness: u32) -> Duration {
        ms(TRIP_MS + self.bytes * u64::from(slowness) / BYTES_A_MS)
    }

    /// The slowness at which `source`, which has answered `now`, would have had twice the time that it took. Few bytes say
    /// nothing of a link.
    pub(super) fn slowness_of(&self, source: PeerKey, now: Tick) -> Option<u64> {
        let took_ms = now.since(*self.asked_at.get(&source)?).as_millis() as u64;
        (self.bytes >= 32 << 10).then(|| (2 * took_ms).saturating_sub(TRIP_MS) * BYTES_A_MS / self.bytes)
    }

    /// Those who have been asked, and have not answered.
    pub fn awaited(&self) -> &BTreeSet<PeerKey> {
        &self.awaited
    }

    pub fn missing(&self) -> usize {
        self.items.iter().map(Gathered::missing).sum()
    }

    /// Whether it has gone round them all for nothing.
    pub(super) fn is_in_vain(&self) -> bool {
        self.in_vain >= self.sources.len() + self.awaited.len() && self.missing() > 0
    }

    pub fn lose_patience(&mut self) {
        (self.awaited, self.unasked) = (BTreeSet::new(), self.sources.len());
    }

    /// From now on it asks these `sources`. Those that are new come first, and the others keep their turns.
    pub(super) fn turn_to(&mut self, mut sources: Vec<Source>) {
        let turns = BTreeMap::from_iter(self.sources.iter().map(|(peer, _)| peer.key).zip(0usize..));
        sources.sort_by_key(|(peer, _)| turns.get(&peer.key));
        self.sources = sources.into();
    }

    /// Whom to ask now. Where it takes many, a quarter more are asked, since some are sure to be silent.
    pub fn to_ask(&mut self) -> Vec<Contact> {
        let (mut asked, mut expected) = (Vec::new(), 0);
        let scarcest = self.items.iter().map(Gathered::missing).max().filter(|_| self.awaited.is_empty());
        let wanted = scarcest.unwrap_or(0) * self.items.len();
        while expected < if asked.len() > 4 { wanted + wanted / 4 } else { wanted }
            && asked.len() < self.unasked.min(self.sources.len())
        {
            let (peer, pieces) = &self.sources[0];
            expected += pieces;
            asked.push(peer.clone());
            self.sources.rotate_left(1);
        }
        self.unasked -= asked.len();
        self.in_vain += asked.len();
        self.awaited.extend(asked.iter().map(|peer| peer.key));
        asked
    }

    /// Takes an answer, or `None` for a refusal.
    pub fn receive(&mut self, from: PeerKey, pieces: Option<Pieces>) {
        self.awaited.remove(&from);
        let Some(place) = self.sources.iter().position(|(peer, _)| peer.key == from) else { return };
        let before = self.missing();
        for (nth, share) in pieces.into_iter().flatten() {
            let item = self.items.get_mut(usize::from(nth)).filter(|item| item.missing() > 0);
            if item.is_some_and(|item| item.add(share).is_err()) {
                break;
            }
        }
        // One that had some of them may have been filling, and have more by the time that all have been asked.
        if self.missing() < before {
            let source = self.sources.remove(place);
            self.sources.extend(source);
            self.in_vain = 0;
        }
    }
}
