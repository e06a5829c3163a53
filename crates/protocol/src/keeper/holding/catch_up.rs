//! Getting what a shard lacks, by the cheapest way that works.
//!
//! First the missed feeds from the seats, then the missing runs from fellow keepers. If they no longer have them, a copy of the tree, chunk by chunk.
//! A keeper that has an older copy is sent only the newer rows of each chunk, and supplies the rest itself.
//! If no keeper answers at all, the archive's snapshot and the blocks since, or else a tree that is pieced together from damaged copies. A copy only overwrites rows with newer ones,
//! so a liar who starts one and falls silent destroys nothing. Nor can fellows keep it from the archive by giving a little
//! now and then: a meagre answer counts as a miss, and copies that never end count against them all.
//!
//! An answer counts however late it is, until another has helped. So no link is too slow.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofs::chunk::{Chunk, ProvenChunk};
use proofs::codec::encoded_len;
use proofs::run::{Link, Run};
use proofs::{Contact, Hash, Height, Key, PeerKey, Rule};

use super::restore::Restoring;
use super::serve::{BULK_BYTES, is_ample};
use super::{Holding, REPLAY_RUNS, Stage, UNWRITTEN_CHUNKS_MAX};
use crate::keeper::Context;
use crate::keeper::chain::AHEAD_MAX;
use crate::keeper::job::Opening;
use crate::runtime::{Tick, ms};
use crate::wire::AskId;
use crate::wire::keeper::{Answer, Query};

/// How many fellows are asked in a round, before trying another way.
const ROUND_MAX: usize = 4;
/// Rebuilding this many blocks is quicker than copying a shard.
const NEAR_BLOCKS: u64 = 32;
/// After this many fruitless rounds a copy is given up, if the blocks can fill the shard instead.
const COPY_ROUNDS_MAX: usize = 6;
/// The fellows are given up likewise if one search has begun more copies than this.
const COPIES_MAX: usize = 3;
/// How long the blocks then get at least, before anyone is asked again. It doubles each time, up to an hour.
const REST: Duration = Duration::from_secs(60);
/// The next fellow takes over after this many chunks, to spread the load.
const CHUNKS_IN_A_ROW: usize = 8;
/// A copy yields to bookings while so many fellows have not been seen to fail. That leaves several if a third lie and some
/// are only filling. A copy that starves makes its fellows seem silent, and so ends by hurrying.
const FELLOWS_TO_SPARE: usize = 8;
const SILENT_FELLOWS_MAX: usize = 64;
const OVERDUE_MAX: usize = 32;
/// Once so many chunks running have failed with this keeper's own rows in them, those may be at fault, and the next is asked for whole.
const MISFITS_MAX: usize = 2;

#[derive(Default)]
pub struct Search {
    asked: Option<Asked>,
    /// The questions that have timed out since the last good answer, oldest first.
    overdue: Vec<Asked>,
    /// Until when it waits for a silent fellow that is being asked about other shards.
    queued_until: Option<Tick>,
    /// Counts up through the fellows.
    fellow: usize,
    chunks: usize,
    /// Since the last good answer.
    misses: usize,
    /// The fellows whose last answer in this search was a refusal, a lie or nothing.
    unhelpful: BTreeSet<PeerKey>,
    misfits: usize,
    quiet_until: Tick,
    /// How many copies have been begun since the last rest, and how many rests there have been.
    copies: usize,
    rests: u32,
    /// When the first of those copies began.
    copying_since: Option<Tick>,
    pub restoring: Restoring,
}

struct Asked {
    id: AskId,
    of: PeerKey,
    sought: Sought,
    at: Tick,
    until: Tick,
}

enum Sought {
    Runs { last: Link },
    Chunk { folded: Link, tree: Hash, after: Option<Key>, since: Option<Height> },
}

impl Holding {
    /// With no one to ask, every round has failed already.
    fn failed_rounds(&self) -> usize {
        self.search.misses.checked_div(self.fellows.len().min(ROUND_MAX)).unwrap_or(usize::MAX)
    }

    pub fn has_asked_in_vain(&self) -> bool {
        self.failed_rounds() >= COPY_ROUNDS_MAX
    }

    pub fn catch_up(&mut self, context: &mut Context) {
        if let Some(asked) = self.search.asked.take_if(|asked| asked.until <= context.now) {
            context.silent.truncate(SILENT_FELLOWS_MAX - 1);
            context.silent.push_front(asked.of);
            context.downloads.timed_out(asked.of);
            self.search.overdue.push(asked);
            self.search.overdue.drain(..self.search.overdue.len().saturating_sub(OVERDUE_MAX));
            self.missed(context);
        }
        if self.search.copies > COPIES_MAX {
            self.rest(context);
        }
        let Some(entry) = self.newest().map(|newest| newest.entry.clone()) else { return };
        let (missing, rounds) = (self.chain.missing(entry.head), self.failed_rounds());
        let has_start = self.mark.whole.is_some() || self.mark.copied.is_some();
        let gap = missing.map_or(0, |last| last.height.since(self.chain.through()));
        let is_stuck = matches!(self.stage, Stage::Filling { .. })
            && rounds >= 3
            && self.mark.copied.is_none()
            && (!has_start || missing.is_some());
        if self.aside.is_due(context.now, is_stuck.then_some(self.chain.through())) {
            return self.close(Opening::Aside, Duration::ZERO, context);
        }
        if self.restore(rounds >= 3, gap, context) {
            self.search.overdue.clear();
            return self.search.asked = None;
        }
        // One feed mends all of a peer's shards, and wakes no fellow that nobody else is asking.
        if let Some(last) = missing.filter(|_| has_start && self.chain.through() >= context.oldest_fed())
            && self.unfed(last.height).filter(|height| context.awaits_feed(*height)).count() > 0
        {
            return;
        }
        if let Some(last) = missing
            && has_start
            && rounds >= if gap > NEAR_BLOCKS { 3 } else { 2 }
            // A block costs 75 seats a link and a piece each, and a few fellows lack a run whenever feeds are late.
            && self.search.misses >= self.fellows.len()
            && self.chain.len() < 2 * REPLAY_RUNS + AHEAD_MAX
        {
            context.rebuild(self.chain.to_rebuild(last.height));
        }
        if let Some(whole) = self.mark.whole
            && rounds >= COPY_ROUNDS_MAX
            && self.mark.copied.take().is_some()
        {
            self.start_at(whole);
            self.rest(context);
        }

        let since = self.copy_since(context).filter(|_| self.mended(entry.tree).is_none());
        let chunk = |after| Sought::Chunk { folded: entry.folded, tree: entry.tree, after, since };
        // Even a few blocks may be too old for anyone to have their pieces at hand.
        let is_far = gap > NEAR_BLOCKS || (gap > 0 && rounds > 2);
        let is_too_far = if gap > AHEAD_MAX as u64 { rounds % 3 != 2 } else { is_far && rounds % 3 == 2 };
        // A tree that is no newer than ours would be copied with ease, and the search would start over for ever.
        let is_newer = entry.folded.height > self.chain.through();
        let sought = match (missing, &self.mark.copied) {
            _ if !has_start || is_too_far && is_newer => chunk(None),
            (Some(last), _) => Sought::Runs { last },
            (None, Some((_, after))) => chunk(Some(after.clone())),
            (None, None) => {
                self.search = Search { fellow: self.search.fellow, ..Search::default() };
                return;
            }
        };
        self.ask(sought, context);
    }

    /// The height up to which the disk has every row, if a copy is to leave those out.
    fn copy_since(&self, context: &Context) -> Option<Height> {
        let is_usable = context.recent.tip().protocol.has(Rule::ChunksSince)
            && !self.aside.is_in_place
            && self.search.misfits < MISFITS_MAX;
        self.mark
            .whole
            .map(|whole| whole.height)
            .filter(|whole| is_usable && (*whole > Height(0) || !self.began_empty))
    }

    /// The rows of `chunk` that were sent, if all of it is of `tree`. Those that were written up to `since` come from the disk.
    fn check_chunk(
        &mut self,
        chunk: Chunk,
        (tree, after, since): (Hash, Option<&Key>, Option<Height>),
        context: &Context,
    ) -> Option<ProvenChunk> {
        let check = |chunk: Chunk| chunk.check(tree, after).ok().filter(is_ample);
        if since.is_none() {
            return check(chunk);
        }
        let (own, given) =
            (context.disk.rows(self.spell.shard).ok(), BTreeSet::from_iter(chunk.keys().cloned()));
        let mut proven = own.and_then(|own| check(chunk.filled(&*own, after, BULK_BYTES)?));
        match &mut proven {
            Some(proven) => proven.rows.retain(|kept| given.contains(&kept.row.key)),
            None => self.search.misfits += 1,
        }
        proven
    }

    /// Counts every fellow as having failed, and asks none for a while, so that the archive and the blocks get their turn.
    fn rest(&mut self, context: &Context) {
        let rests = self.search.rests;
        // Fellows can draw out a copy for hours, and must not have most of the time.
        let wasted = self.search.copying_since.map_or(Duration::ZERO, |since| context.now.since(since));
        self.search = Search {
            fellow: self.search.fellow,
            misses: self.fellows.len().max(COPY_ROUNDS_MAX * ROUND_MAX),
            quiet_until: self
                .search
                .quiet_until
                .max(context.now + (REST * (1 << rests.min(6))).max(3 * wasted)),
            rests: rests.saturating_add(1),
            restoring: std::mem::take(&mut self.search.restoring),
            ..Search::default()
        };
    }

    /// Sets aside what the fellows gave, to start again from the archive's snapshot.
    pub fn start_afresh(&mut self, context: &mut Context) {
        let Search { rests, copying_since, quiet_until, .. } = self.search;
        self.close(Opening::Afresh, Duration::ZERO, context);
        self.search = Search { rests, copying_since, quiet_until, ..Search::default() };
        self.rest(context);
    }

    fn ask(&mut self, sought: Sought, context: &mut Context) {
        if let Some(asked) = &self.search.asked {
            return context.wake_by(asked.until);
        }
        if context.now < self.search.quiet_until {
            return context.wake_by(self.search.quiet_until);
        }
        let (shard, rounds) = (self.spell.shard, self.failed_rounds());
        let (query, patience) = match &sought {
            Sought::Runs { last } => {
                (Query::Runs { shard, after: self.chain.through(), last: *last }, ms(1000))
            }
            &Sought::Chunk { folded, tree, ref after, since } => {
                let is_disk_behind = match &self.stage {
                    Stage::Filling { chunks } => chunks.len() >= UNWRITTEN_CHUNKS_MAX,
                    stage => matches!(stage, Stage::Loading),
                };
                // A long chain is replayed between chunks, which takes a moment with none to write.
                let must_replay = after.is_some()
                    && self.chain.between(self.mark.start().height, folded.height).len() >= REPLAY_RUNS;
                if is_disk_behind || must_replay || folded.height < self.mark.newest {
                    return;
                }
                let query = match (after.clone(), since) {
                    (after, Some(since)) => Query::ChunkSince { shard, tree, after, since },
                    (after, None) => Query::Chunk { shard, tree, after },
                };
                (query, ms(4000))
            }
        };
        if matches!(sought, Sought::Chunk { tree, .. } if self.mended(tree).is_some()) {
            let (id, at, until) = (context.ask_itself(query), context.now, context.now + patience);
            self.search.asked = Some(Asked { id, of: context.key, sought, at, until });
            return context.wake_by(until);
        }
        let is_large = match sought {
            Sought::Runs { last } => last.height.since(self.chain.through()) > NEAR_BLOCKS,
            Sought::Chunk { .. } => true,
        };
        let full_until =
            |fellow: &Contact| context.downloads.full_until(context.now, fellow.key).filter(|_| is_large);
        if self.search.misses == 0 {
            // Otherwise each new shard would wait for the same silent fellow again. After a miss, all are asked in turn.
            let fellows = self
                .fellows
                .iter()
                .cycle()
                .skip(self.search.fellow % self.fellows.len().max(1))
                .take(self.fellows.len());
            let hindrance =
                |fellow: &Contact| (context.silent.contains(&fellow.key), full_until(fellow).is_some());
            self.search.fellow +=
                fellows.enumerate().min_by_key(|(_, fellow)| hindrance(fellow)).map_or(0, |(nth, _)| nth);
        }
        let Some(index) = self.search.fellow.checked_rem(self.fellows.len()) else { return };
        let (fellow, at) = (&self.fellows[index], context.now);
        let learned = if is_large { context.downloads.patience() } else { Duration::ZERO };
        let until = at + learned.max(patience * (1 << (rounds / 2).min(3)));
        let queued_until = self.search.queued_until.take().unwrap_or(until);
        if let Some(free_at) = full_until(fellow) {
            context.wake_by(free_at);
            // Its silence about other shards counts for this one, or each would wait its turn to find all the fellows gone.
            if context.silent.contains(&fellow.key) {
                if queued_until <= at {
                    self.missed(context);
                    return context.wake_by(at);
                }
                self.search.queued_until = Some(queued_until);
                context.wake_by(queued_until);
            }
            return;
        }
        let has_failed = |key| context.silent.contains(key) || self.search.unhelpful.contains(key);
        let live = self.fellows.iter().filter(|fellow| !has_failed(&fellow.key)).count();
        let can_wait = query.is_for_chunk() && self.search.misses == 0 && live >= FELLOWS_TO_SPARE;
        let id = if can_wait { context.ask_unhurried(fellow, query) } else { context.ask(fellow, query) };
        if is_large {
            context.downloads.asked(at, fellow.key, id, until);
        }
        self.search.asked = Some(Asked { id, of: fellow.key, sought, at, until });
        context.wake_by(until);
    }

    fn missed(&mut self, context: &Context) {
        let rounds = self.failed_rounds();
        let asked = self.search.fellow.checked_rem(self.fellows.len()).map(|nth| self.fellows[nth].key);
        self.search.unhelpful.retain(|key| self.fellows.iter().any(|fellow| fellow.key == *key));
        self.search.unhelpful.extend(asked);
        self.search.fellow += 1;
        self.search.misses += 1;
        if self.failed_rounds() > rounds {
            self.search.quiet_until = context.now + ms(100 << rounds.min(6));
        }
    }

    pub fn link_down(&mut self, peer: PeerKey, context: &Context) {
        if self.search.asked.take_if(|asked| asked.of == peer).is_some() {
            self.missed(context);
        }
    }

    pub fn awaits(&self, from: PeerKey, id: AskId) -> bool {
        self.search.asked.iter().chain(&self.search.overdue).any(|asked| (asked.of, asked.id) == (from, id))
            || self.mending.as_ref().is_some_and(|mending| mending.awaits(from, id))
    }

    /// Takes the answer that it awaits, or `None` for a refusal.
    pub fn answered(&mut self, id: AskId, answer: Option<Answer>, context: &mut Context) {
        let timely = self.search.asked.take_if(|asked| asked.id == id);
        let is_timely = timely.is_some();
        let overdue = || self.search.overdue.extract_if(.., |asked| asked.id == id).next();
        let Some(Asked { of, sought, at, .. }) = timely.or_else(overdue) else { return };
        let bytes = encoded_len(&answer);
        let is_good = match (sought, answer) {
            (Sought::Runs { last }, Some(Answer::Runs { before, runs })) => {
                let through = self.chain.through();
                let is_full = runs.len() == usize::from(u8::MAX)
                    || runs.iter().map(Run::bytes).sum::<usize>() >= BULK_BYTES;
                // The chain keeps only so many runs beyond a gap, so the same ones could be given for ever.
                let is_ample =
                    before.height <= through || is_full && last.height.since(through) <= AHEAD_MAX as u64;
                self.chain.offer(before, &runs, last) && is_ample
            }
            (Sought::Chunk { folded, tree, after, since }, Some(Answer::Chunk(chunk))) => {
                let chunk = self.check_chunk(chunk, (tree, after.as_ref(), since), context);
                let is_taken = chunk.is_some_and(|chunk| self.copy(folded, after.is_none(), chunk, context));
                if is_taken && after.is_none() {
                    self.search.copies += 1;
                    self.search.copying_since.get_or_insert(context.now);
                }
                is_taken
            }
            _ => false,
        };
        if !is_good {
            self.mending.take_if(|_| of == context.key);
            // One that is overdue has been counted already.
            return if is_timely {
                self.missed(context)
            };
        }
        (self.search.misses, self.search.asked, self.search.overdue) = Default::default();
        context.silent.retain(|fellow| *fellow != of);
        self.search.unhelpful.remove(&of);
        context.downloads.helped(of, bytes, context.now.since(at));
    }

    /// Takes a chunk of the tree as of `folded`, unless the shard has moved on since it was asked for.
    pub fn copy(&mut self, folded: Link, is_first: bool, chunk: ProvenChunk, context: &mut Context) -> bool {
        if is_first && matches!(self.stage, Stage::Serving(_)) {
            // Its trees stand on the stored rows, which are about to change.
            self.spell = context.spell(self.spell.shard);
            self.stage = Stage::Filling { chunks: Vec::new() };
        }
        let start = if is_first { Some(folded) } else { self.mark.copied.as_ref().map(|(start, _)| *start) };
        let (Stage::Filling { chunks }, Some(start)) = (&mut self.stage, start) else { return false };
        if folded.height < self.mark.newest {
            return false;
        }
        chunks.push(Arc::new(chunk.rows.into_iter().collect()));
        self.mark.newest = folded.height;
        self.mark.copied = chunk.next.map(|after| (start, after));
        if self.mark.copied.is_none() {
            self.mark.whole = Some(start);
        }
        if is_first {
            self.start_at(start);
        }
        (self.search.chunks, self.search.misfits) = (self.search.chunks + 1, 0);
        self.search.fellow += usize::from(self.search.chunks.is_multiple_of(CHUNKS_IN_A_ROW));
        true
    }

    fn start_at(&mut self, start: Link) {
        self.chain.restart(start);
        self.mark.head = start;
    }
}
