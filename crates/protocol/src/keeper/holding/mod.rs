//! One shard, from opening what the disk has of it to serving it.
//!
//! A shard is served only from a tree whose root the seats have certified, through runs that lead to a certified
//! entry. Whatever does not add up sends it back to the start, with the old copy set aside.

mod catch_up;
mod folds;
mod mend;
mod restore;
mod serve;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::row::Packed;
use proofs::run::{Link, Run};
use proofs::table::EntryProof;
use proofs::tree::BadRows;
use proofs::{Contact, Hash, Height};

use self::catch_up::Search;
use self::folds::FoldDue;
use self::mend::Mending;
use self::serve::Waiting;
pub use self::serve::is_ample;
use super::aside::Aside;
use super::chain::Chain;
use super::disk::{RowsLabel, Save};
use super::guess::Guess;
use super::job::{Errand, Finding, Job, Opening, Spell};
use super::versions::Versions;
use super::{Context, Effect, HEIGHTS_SERVED, Progress};
use crate::runtime::{Tick, ms};

/// Folded runs are kept for watches that fell behind, while they are this small.
const SPARE_ROWS: usize = 512;
/// A shard that is filling writes its runs into its rows once it has this many.
pub const REPLAY_RUNS: usize = 512;
/// Past these, the disk or the processor is not keeping up, and the shard lets go of its memory.
const RUNS_MAX: usize = 4096;
const LAYERS_MAX: usize = 256;

/// Storing rows merges them with older ones, which costs less a row the more go together. So while every flush stores
/// a shard's runs, only one in this many stores its rows, unless they take this much memory.
const FLUSHES_FOR_ROWS: u64 = 4;
const UNSAVED_BYTES_MAX: usize = 256 << 10;
/// A watch that is kept up with never needs a run older than this, so those that the disk has can leave memory.
const WATCHED_BLOCKS: u64 = 32;
/// A run is seldom opened once its fold is this many blocks old.
const OPEN_BLOCKS: u64 = 8;

/// A shard that cannot be read is opened again at these gaps. After so many failures it is fetched, as if damaged.
const UNREADABLE_PAUSE: Duration = ms(1000);
const UNREADABLE_TRIES_MAX: u32 = 30;

pub const UNWRITTEN_CHUNKS_MAX: usize = 2;

pub enum Stage {
    /// The disk is to be read, no sooner than `at`.
    Closed {
        opening: Opening,
        at: Tick,
    },
    Opening,
    /// The stored rows are being brought to a certified tree. These chunks are yet to be written.
    Filling {
        chunks: Vec<Arc<Packed>>,
    },
    /// They are being hashed.
    Loading,
    Serving(Versions),
    /// A fold has come out otherwise than was certified, and a job is finding out why.
    Doubting,
    /// The seats certified a false fold of the runs up to this height. This stage is never left.
    Forged {
        fold: Height,
        /// When to note that on the disk, unless it has been.
        note_at: Option<Tick>,
    },
}

pub struct Holding {
    pub spell: Spell,
    pub stage: Stage,
    /// The shard's other keepers, starting with the one after this.
    pub fellows: Vec<Contact>,
    /// This keeper's place among all of them.
    pub place: usize,
    /// Certified, and only for the heights that are served.
    pub entries: BTreeMap<Height, EntryProof>,
    pub chain: Chain,
    /// Runs whose feeds came before the feed of the block before. That one has the link to check them by.
    unlinked: BTreeMap<Height, Run>,
    /// The disk's, as it will be once all that is waiting has been written.
    pub mark: RowsLabel,
    pub search: Search,
    pub turn: Option<FoldDue>,
    pub waiting: Waiting,
    /// Whether the shard had no rows at genesis, so that an empty disk is merely an old one.
    began_empty: bool,
    /// Whether the rows began from the import, and have yet to match a certified tree.
    is_from_import: bool,
    /// Set if that start has just led to a false tree, so that the fellows get their turn.
    doubts_import: bool,
    /// The root that the rows being loaded must have.
    loading: Option<Hash>,
    flushes: u64,
    /// Whether it has caught up, and since then has lacked no run that seats have dropped.
    has_served: bool,
    /// Runs that were read back from the disk stay until this height, so no one can have that done often.
    recalled_until: Height,
    aside: Aside,
    /// It begins once no fellow has a sound copy to put in place of the one that is aside.
    pub mending: Option<Mending>,
    /// How often the disk has given an error since the shard was last read whole.
    failed_reads: u32,
}

impl Holding {
    pub fn new(spell: Spell, began_empty: bool) -> Self {
        Self {
            spell,
            stage: Stage::Closed { opening: Opening::AsStored, at: Tick::default() },
            fellows: Vec::new(),
            place: 0,
            entries: BTreeMap::new(),
            chain: Chain::default(),
            unlinked: BTreeMap::new(),
            mark: RowsLabel::default(),
            search: Search::default(),
            turn: None,
            waiting: Waiting::default(),
            began_empty,
            is_from_import: false,
            doubts_import: false,
            loading: None,
            // The shards take turns.
            flushes: Hash::of("flushes", &spell.shard).number() % FLUSHES_FOR_ROWS,
            has_served: false,
            recalled_until: Height(0),
            aside: Aside::default(),
            mending: None,
            failed_reads: 0,
        }
    }

    pub fn newest(&self) -> Option<&EntryProof> {
        self.entries.values().next_back()
    }

    pub fn progress(&self, context: &Context) -> Progress {
        match (self.served(context.tip()), &self.mark.copied) {
            (Some(_), _) => Progress::Serving,
            _ if self.is_about_to_serve(context) => Progress::Serving,
            (None, Some((_, key))) => {
                let within_shard = key.folder_hash().number().wrapping_mul(context.shards.count() as u64);
                Progress::Copying { percent: (within_shard / (u64::MAX / 100 + 1)) as u8 }
            }
            (None, None) => Progress::CatchingUp,
        }
    }

    pub fn forged(&self) -> Option<Height> {
        if let Stage::Forged { fold, .. } = self.stage { Some(fold) } else { None }
    }

    /// Drops all that came from the disk or was on its way there, and opens the shard again after `pause`.
    pub fn close(&mut self, opening: Opening, pause: Duration, context: &mut Context) {
        if let Stage::Forged { note_at, .. } = &mut self.stage {
            return *note_at = Some(context.now + pause);
        }
        self.spell = context.spell(self.spell.shard);
        self.stage = Stage::Closed { opening, at: context.now + pause };
        (self.chain, self.mark, self.search, self.turn) = Default::default();
    }

    pub fn failed(&mut self, fault: BadRows, context: &mut Context) {
        let shard = self.spell.shard;
        if fault == BadRows::Unreadable && self.failed_reads < UNREADABLE_TRIES_MAX {
            if self.failed_reads == 0 {
                tracing::warn!(%shard, "{fault}, so they will be read again");
            }
            self.failed_reads += 1;
            return self.close(Opening::AsStored, UNREADABLE_PAUSE, context);
        }
        tracing::warn!(%shard, "{fault}, so they are set aside until the shard has been fetched again");
        self.doubts_import = self.is_from_import;
        self.close(Opening::Afresh, ms(100), context);
    }

    /// Takes a certified entry, and anyone's word for the run at its height.
    /// Only a run that a member `has_fed` is kept unchecked, if the link before it has not come.
    pub fn fed(&mut self, proof: EntryProof, run: Option<Run>, has_fed: bool) {
        let height = proof.height;
        if self.entries.insert(height, proof).is_none() && height < self.chain.through() {
            self.waiting.look_again();
        }
        self.link(height, run, has_fed);
        if let Some(later) = self.unlinked.range(height.next()..).next().map(|(later, _)| *later) {
            let run = self.unlinked.remove(&later);
            self.link(later, run, true);
        }
    }

    fn link(&mut self, height: Height, run: Option<Run>, may_wait: bool) -> Option<()> {
        let (run, head) = (run?, self.entries.get(&height)?.entry.head);
        // The newest link that we know of is the one before the run, unless we have missed a run since.
        let earlier = self.entries.range(..height).next_back().map(|(_, earlier)| earlier.entry.head);
        let before = earlier.into_iter().chain([self.chain.head()]).max_by_key(|link| link.height)?;
        let is_taken = self.chain.offer(before, std::slice::from_ref(&run), head);
        if !is_taken && may_wait && !self.entries.contains_key(&height.previous()) {
            self.unlinked.entry(height).or_insert(run);
        }
        Some(())
    }

    /// The heights up to `last` whose feeds would fill the gaps in the chain.
    pub fn unfed(&self, last: Height) -> impl Iterator<Item = Height> {
        let lacks_run = |EntryProof { height, entry, .. }: &EntryProof| {
            entry.head.height == *height
                && !self.chain.is_ahead(*height)
                && !self.unlinked.contains_key(height)
        };
        let heights = self.chain.through().next().through(last);
        heights.filter(move |height| self.entries.get(height).is_none_or(lacks_run))
    }

    pub fn found(&mut self, finding: Finding, context: &mut Context) -> Result<(), BadRows> {
        match (finding, &mut self.stage) {
            (Finding::Opened { marked, has_aside, is_in_place, is_from_import }, _) => {
                self.is_from_import = is_from_import;
                (self.aside.exists, self.aside.is_in_place) = (has_aside, is_in_place);
                let blank = if self.began_empty { RowsLabel::genesis() } else { RowsLabel::default() };
                let (mark, runs) = marked.unwrap_or((blank, Vec::new()));
                self.chain.resume(mark.start(), &runs, mark.head, mark.through);
                self.mark = RowsLabel { head: self.chain.head(), ..mark };
                self.stage = Stage::Filling { chunks: Vec::new() };
            }
            (Finding::Loaded(link, tree), _) if self.loading == Some(tree.root()) => {
                (self.stage, self.failed_reads) = (Stage::Serving(Versions::new(link, tree)), 0);
                self.is_from_import = false;
            }
            (Finding::Loaded(..), _) => return Err(BadRows::Damaged),
            (Finding::Forged(fold), stage) => {
                tracing::error!(
                    shard = %self.spell.shard,
                    "a third of a round's seats have certified a false tree as of height {fold}. This peer keeps the true \
                     rows, and no longer serves the shard"
                );
                *stage = Stage::Forged { fold, note_at: Some(context.now) };
            }
            (Finding::Saved(up_to), Stage::Serving(versions)) => versions.save(up_to),
            (Finding::Folded(link, tree, layer), Stage::Serving(versions)) => {
                versions.folding = None;
                versions.push(link, tree, layer);
            }
            (Finding::Proved(fold), Stage::Serving(versions)) => {
                versions.proving = None;
                self.send_fold(fold, context);
            }
            _ => {}
        }
        Ok(())
    }

    /// Does whatever has become possible or due.
    pub fn settle(&mut self, context: &mut Context) {
        let oldest = context.tip().minus(HEIGHTS_SERVED);
        while self.entries.len() > 1 && self.entries.keys().next().is_some_and(|height| *height < oldest) {
            self.entries.pop_first();
        }
        self.unlinked.retain(|height, _| *height > oldest.max(self.chain.through()));
        if let Err(fault) = self.follow(context) {
            self.failed(fault, context);
        }
        self.mend(context);
        let layers = if let Stage::Serving(versions) = &self.stage { versions.layers() } else { 0 };
        if self.chain.len() > RUNS_MAX || layers > LAYERS_MAX {
            tracing::warn!(shard = %self.spell.shard, "this machine is not keeping up with a shard's writes");
            self.close(Opening::AsStored, Duration::ZERO, context);
        }
        self.has_served = matches!(self.stage, Stage::Serving(_))
            && (self.has_served && self.chain.through() >= context.oldest_fed()
                || self.served(context.tip()).is_some());
        self.answer_waiting(context);
    }

    fn mend(&mut self, context: &mut Context) {
        let Some(newest) = self.entries.values().next_back() else { return };
        self.mending.take_if(|mending| self.has_served || mending.is_outdated(newest));
        if self.aside.exists && matches!(self.stage, Stage::Filling { .. }) && self.has_asked_in_vain() {
            self.mending.get_or_insert_with(|| Mending::new(context.spell(self.spell.shard), newest));
        }
        if let Some(mending) = &mut self.mending {
            mending.advance(newest, &self.fellows, context);
        }
    }

    /// The tree with this root, if it has been pieced together here.
    fn mended(&self, tree: Hash) -> Option<&Guess> {
        self.mending.as_ref()?.draft(tree).filter(|draft| draft.tree.root() == tree)
    }

    pub fn rebuilt(&mut self, height: Height, run: Option<Run>) {
        self.mending.iter_mut().for_each(|mending| mending.rebuilt(height, run.clone()));
        self.chain.rebuilt(height, run);
    }

    /// Has the chain reach back to height `after`, or else to the oldest tree.
    pub fn recall(&mut self, after: Height, context: &Context) -> Result<(), BadRows> {
        let Stage::Serving(versions) = &self.stage else { return Ok(()) };
        let oldest = versions.oldest().link;
        if self.chain.base().height > after.max(oldest.height) {
            let (_, stored) = context.disk.marked(self.spell.shard)?.ok_or(BadRows::Damaged)?;
            self.chain.recall(oldest, &stored)?;
            self.recalled_until = context.tip().plus(HEIGHTS_SERVED);
        }
        Ok(())
    }

    /// The height up to which runs have been folded for long enough that they are seldom opened.
    fn long_folded(&self) -> Height {
        let lately = self
            .newest()
            .and_then(|newest| self.entries.range(..=newest.height.minus(OPEN_BLOCKS)).next_back());
        lately.map_or(Height(0), |(_, lately)| lately.entry.folded.height)
    }

    fn follow(&mut self, context: &mut Context) -> Result<(), BadRows> {
        let Some((oldest, newest)) = self.entries.values().next().zip(self.entries.values().next_back())
        else {
            return Ok(());
        };
        if matches!(
            self.stage,
            Stage::Closed { .. } | Stage::Opening | Stage::Doubting | Stage::Forged { .. }
        ) {
            return Ok(());
        }
        self.chain.extend(newest)?;
        let long_folded = self.long_folded();
        if let Stage::Serving(versions) = &mut self.stage {
            if let Err((to, own)) = versions.confirm(self.entries.values().rev().map(|proof| &proof.entry)) {
                let from = versions.confirmed().ok_or(BadRows::Damaged)?;
                let runs = self.chain.between(from.link.height, to.height);
                self.spell = context.spell(self.spell.shard);
                context.effects.push(Effect::Work(Job::check_fold(
                    &context.disk,
                    self.spell,
                    from,
                    runs,
                    (to, own),
                )));
                self.stage = Stage::Doubting;
                self.search = Search::default();
                return Ok(());
            }
            versions.forget_before(oldest.entry.folded.height);
            let stored = versions.saved().min(newest.height.minus(WATCHED_BLOCKS));
            let stored = if newest.height < self.recalled_until { Height(0) } else { stored };
            self.chain.forget(stored.max(versions.oldest().link.height.min(versions.saved())), SPARE_ROWS);
            self.chain.shrink(long_folded.min(versions.newest().link.height));
            self.fold(context);
        }
        self.catch_up(context);
        Ok(())
    }

    /// What the disk should do for this shard now. Unless `is_flush`, only what cannot wait.
    pub fn errand(&mut self, now: Tick, is_flush: bool) -> Option<Errand> {
        let long_folded = if is_flush { self.long_folded() } else { Height(0) };
        match &mut self.stage {
            &mut Stage::Closed { opening, at } if at <= now => {
                self.stage = Stage::Opening;
                Some(Errand::Open { opening, may_import: !self.doubts_import })
            }
            Stage::Filling { chunks } if !chunks.is_empty() => {
                let chunks = std::mem::take(chunks);
                Some(Errand::Save {
                    save: self.save(chunks, self.mark.start()),
                    replay: Vec::new(),
                    load: false,
                    moves_aside: std::mem::take(&mut self.aside.is_in_place),
                })
            }
            Stage::Filling { .. } => self.replay(is_flush),
            Stage::Forged { fold, note_at } => {
                note_at.take_if(|at| *at <= now).map(|_| Errand::NoteForgery(*fold))
            }
            Stage::Serving(_) if self.has_served && self.aside.exists => {
                self.aside = Aside::default();
                Some(Errand::Discard)
            }
            Stage::Serving(versions) if is_flush => {
                self.flushes += 1;
                let has_runs = self.chain.up_to(self.mark.head).is_some();
                let is_turn = self.flushes.is_multiple_of(FLUSHES_FOR_ROWS) || !has_runs;
                let is_heavy = |rows: &[Arc<Packed>]| {
                    rows.iter().map(|rows| rows.bytes()).sum::<usize>() > UNSAVED_BYTES_MAX
                };
                let unsaved = versions.unsaved(long_folded).filter(|(_, rows)| is_turn || is_heavy(rows));
                // Noting a quiet stretch now saves rebuilding all of its blocks to find the run after it.
                let is_stale = self.chain.through().since(self.mark.through) > HEIGHTS_SERVED;
                if unsaved.is_none() && self.chain.head() == self.mark.head && !is_stale {
                    return None;
                }
                let (oldest, mut rows) = (versions.oldest().link, Vec::new());
                if let Some((link, unsaved)) = unsaved {
                    (self.mark.whole, self.mark.newest, rows) = (Some(link), link.height, unsaved);
                }
                Some(Errand::Save {
                    save: self.save(rows, oldest),
                    replay: Vec::new(),
                    load: false,
                    moves_aside: false,
                })
            }
            _ => None,
        }
    }

    /// Brings the stored rows towards the certified tree, and has them hashed if that gets them there.
    fn replay(&mut self, is_flush: bool) -> Option<Errand> {
        let entry = &self.entries.values().next_back()?.entry;
        let start = self.mark.start();
        let replay = self.chain.between(start.height, entry.folded.height);
        let end = replay.iter().fold(start, |link: Link, run| run.link(link));
        let is_long = replay.len() >= REPLAY_RUNS / 2;
        let mut load = false;
        match (&mut self.mark.copied, &mut self.mark.whole) {
            (Some((link, _)), _) if is_long => *link = end,
            (None, Some(whole)) => {
                load = end == entry.folded && end.height >= self.mark.newest;
                if !(load || is_long || is_flush && end != start) {
                    return None;
                }
                *whole = end;
            }
            _ => return None,
        }
        if load {
            (self.stage, self.loading) = (Stage::Loading, Some(entry.tree));
        }
        self.mark.newest = self.mark.newest.max(end.height);
        let save = self.save(Vec::new(), self.mark.start());
        self.chain.forget(end.height.min(self.chain.through().minus(2 * HEIGHTS_SERVED)), SPARE_ROWS);
        Some(Errand::Save { save, replay, load, moves_aside: std::mem::take(&mut self.aside.is_in_place) })
    }

    /// The disk is to keep the runs after `oldest`, and all that it would have to replay.
    fn save(&mut self, rows: Vec<Arc<Packed>>, oldest: Link) -> Box<Save> {
        let forgotten = oldest.height.min(self.mark.start().height);
        let stored = self.mark.head.height.max(forgotten);
        (self.mark.head, self.mark.through) = (self.chain.head(), self.chain.through());
        let runs = self.chain.between(stored, self.mark.through);
        Box::new(Save { shard: self.spell.shard, rows, runs, forgotten, mark: self.mark.clone() })
    }
}
