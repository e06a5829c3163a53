//! Guessing an empty block's header from the headers before it, so that the archive need store only what was not foreseen.
//!
//! Three of a header's hashes change in every block, though nothing has happened: the table's, the window's and the draw's.
//! Each follows from earlier headers and a few preimages, which a member notes while the log is quiet.
//!
//! A wrong guess costs only bytes. But stored epochs are read back by making the same guesses, so for a released protocol
//! version these guesses are as frozen as its rules.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::pool::Pool;
use proofs::settings::{Settings, WINDOW_BLOCKS};
use proofs::table::table_root;
use proofs::terms::Led;
use proofs::{Epoch, Hash, Header, Height, Nonces, Round, Time};

use super::State;
use super::draw::Draw;
use super::fingerprints::Fingerprints;
use super::window::Summary;

/// A log that has been quiet for this many blocks is likely to stay so.
const QUIET_BLOCKS: u8 = 2;

/// Something that a header has only the hash of, as its block left it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Preimage {
    /// The root of the shard table's entries.
    Entries(Hash),
    /// The digest of the block's own fingerprints.
    Fingerprints(Hash),
    Draw(Box<Draw>),
}

/// What a member has noted of this epoch and the one before. A restart loses it.
#[derive(Default)]
pub struct Preimages {
    by_height: BTreeMap<Height, Vec<Preimage>>,
    through: Height,
    /// The half of an epoch that was last noted, since the draw between the halves changes what no header shows.
    half: Option<(Epoch, bool)>,
    entries: Hash,
}

impl Preimages {
    /// Takes what is new in `state`, which must be certified.
    pub fn note(&mut self, settings: Settings, state: &State) {
        let Header { height, epoch, quiet, next_pool, .. } = *state.header();
        if height <= self.through || quiet < QUIET_BLOCKS {
            return;
        }
        self.by_height = self.by_height.split_off(&settings.closing(epoch.previous().previous()));
        let mut note = |height, preimage| self.by_height.entry(height).or_default().push(preimage);
        for block in state.window.iter().filter(|block| block.height > self.through) {
            if block.fingerprints.digest() != no_fingerprints() {
                note(block.height, Preimage::Fingerprints(block.fingerprints.digest()));
            }
        }
        let (half, entries) = ((epoch, next_pool.is_some()), state.table.entries_root());
        let is_new_half = self.half.replace(half) != Some(half);
        if is_new_half {
            note(height, Preimage::Draw(state.draw.clone().into()));
        }
        if std::mem::replace(&mut self.entries, entries) != entries || is_new_half {
            note(height, Preimage::Entries(entries));
        }
        self.through = height;
    }

    /// Those of `epoch`'s blocks, oldest first.
    pub fn of(&self, settings: Settings, epoch: Epoch) -> Vec<(Height, Preimage)> {
        let heights = (Excluded(settings.closing(epoch.previous())), Included(settings.closing(epoch)));
        let each =
            self.by_height.range(heights).map(|(height, all)| all.iter().map(|it| (*height, it.clone())));
        each.flatten().collect()
    }
}

fn no_fingerprints() -> Hash {
    Fingerprints::new(Vec::new()).digest()
}

/// Follows one epoch's headers.
pub(crate) struct Foresight {
    pool: Arc<Pool>,
    /// The root of the registry that the next pool is drawn from.
    frozen: Hash,
    last: Header,
    last_empty: Header,
    entries: Hash,
    window: VecDeque<Summary>,
    draw: Option<Draw>,
    /// The root that last followed each root of the registry, whose turns over the shards come round again.
    registries: BTreeMap<Hash, Hash>,
}

impl Foresight {
    /// `opening` is the header before the first of `pool`'s.
    pub fn new(pool: Arc<Pool>, opening: &Header) -> Self {
        let (entries, window, draw, registries) = Default::default();
        let (last, last_empty) = (opening.clone(), opening.clone());
        Self { pool, frozen: opening.registry, last, last_empty, entries, window, draw, registries }
    }

    pub fn last(&self) -> &Header {
        &self.last
    }

    /// The next header, if its block is empty and no round is skipped.
    pub fn guess(&self, time: Time, lot: BlsSignature, nonces: Option<Nonces>) -> Header {
        let (last, height) = (&self.last, self.last.height.next());
        let is_same_epoch = last.epoch == self.pool.epoch();
        let Header { outcomes, delta, body, transactions, weight, .. } = self.last_empty;
        let mut header = Header {
            height,
            epoch: self.pool.epoch(),
            round: if is_same_epoch { last.round.next() } else { Round(1) },
            time,
            lot,
            table: table_root(height, self.pool.federation().settings.shards, self.entries),
            outcomes,
            window: Summary::digest_all(self.next_window().make_contiguous()),
            delta,
            registry: self.registries.get(&last.registry).copied().unwrap_or(last.registry),
            next_pool: last.next_pool.filter(|_| is_same_epoch),
            body,
            transactions,
            load: (last.load - last.load / 8).saturating_add(body.len / 8).max(body.len / 2),
            weight,
            quiet: if nonces.is_some_and(|it| it.is_urgent) { 0 } else { last.quiet.saturating_add(1) },
            nonces,
            delay_ms: 0,
            ..last.clone()
        };
        if let Some(draw) = self.next_draw(&header) {
            header.draw = draw.digest(header.next_pool.is_none().then_some(self.frozen));
        }
        header
    }

    /// Moves on to the true next `header`.
    pub fn follow(&mut self, header: &Header) {
        (self.window, self.draw) = (self.next_window(), self.next_draw(header));
        self.registries.insert(self.last.registry, header.registry);
        if header.transactions == 0 {
            self.last_empty = header.clone();
        }
        self.last = header.clone();
    }

    /// Takes a preimage of the last header.
    pub fn learn(&mut self, preimage: &Preimage) {
        match preimage {
            Preimage::Entries(entries) => self.entries = *entries,
            Preimage::Fingerprints(digest) => _ = self.window.back_mut().map(|it| it.fingerprints = *digest),
            Preimage::Draw(draw) => self.draw = Some((**draw).clone()),
        }
    }

    fn next_window(&self) -> VecDeque<Summary> {
        let (height, table_before) = (self.last.height.next(), self.last.table);
        let kept = self.window.iter().skip((self.window.len() + 1).saturating_sub(WINDOW_BLOCKS as usize));
        kept.copied().chain([Summary { height, table_before, fingerprints: no_fingerprints() }]).collect()
    }

    /// A draw is learned only within the epoch, so the last header is `header`'s parent there.
    fn next_draw(&self, header: &Header) -> Option<Draw> {
        let (mut draw, &Header { height, round, time, weight, lot, .. }) = (self.draw.clone()?, header);
        draw.record(&self.pool, Some((&self.last).into()), Led { height, round, time, weight }, lot);
        Some(draw)
    }
}
