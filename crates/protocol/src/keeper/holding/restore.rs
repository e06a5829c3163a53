//! A shard's snapshot in the archive: making one, and filling the shard from one when no keeper has it.

use std::sync::Arc;
use std::time::Duration;

use super::{Holding, Stage, UNWRITTEN_CHUNKS_MAX};
use crate::keeper::job::Job;
use crate::keeper::snapshot::{Commission, Restored};
use crate::keeper::{Context, Effect};
use crate::runtime::{Tick, ms};
use crate::wire::Message;
use crate::wire::archive::Bookmark;

/// A shard that is no further behind than this is better filled from the blocks.
const NEAR_BLOCKS: u64 = 256;
const PATIENCE: Duration = ms(10_000);
/// A snapshot that has been begun is given up after this many askings in vain.
const TRIES_MAX: u32 = 6;

#[derive(Default)]
pub struct Restoring {
    next: Bookmark,
    ask_at: Tick,
    tries: u32,
}

impl Restoring {
    fn is_begun(&self) -> bool {
        self.next != Bookmark::default()
    }
}

impl Holding {
    pub fn take_snapshot(&self, commission: Arc<Commission>, context: &mut Context) -> Option<()> {
        let (Stage::Serving(versions), newest) = (&self.stage, self.newest()?) else { return None };
        // The archive must be able to do without the blocks from before a recovery, so their runs are folded first.
        (newest.folded_through() >= context.origin).then_some(())?;
        let job =
            Job::snapshot(&context.disk, self.spell, versions.of(&newest.entry)?, newest.clone(), commission);
        context.effects.push(Effect::Work(job));
        Some(())
    }

    /// Asks for the next chunk when that is due. Returns whether a snapshot is being copied, which nothing else
    /// may disturb. `gap` is how many blocks the shard is behind.
    pub fn restore(&mut self, is_deserted: bool, gap: u64, context: &mut Context) -> bool {
        let restoring = &mut self.search.restoring;
        // The blocks from before a recovery may be lost, however few they are.
        let is_far = gap > NEAR_BLOCKS || gap > 0 && self.chain.through() < context.origin;
        let is_needed = is_deserted && (self.mark.whole.is_none() || is_far);
        let is_disk_behind =
            matches!(&self.stage, Stage::Filling { chunks } if chunks.len() >= UNWRITTEN_CHUNKS_MAX);
        if (is_needed || restoring.is_begun()) && !is_disk_behind {
            if context.now >= restoring.ask_at {
                if restoring.tries == TRIES_MAX {
                    *restoring = Restoring::default();
                }
                (restoring.ask_at, restoring.tries) = (context.now + PATIENCE, restoring.tries + 1);
                let restore = Message::Restore(self.spell.shard, restoring.next.clone());
                context.effects.push(Effect::Send(context.key, restore));
            }
            context.wake_by(restoring.ask_at);
        }
        restoring.is_begun()
    }

    pub fn restored(
        &mut self,
        Restored { asked, folded, through, chunk, next, .. }: &Restored,
        context: &mut Context,
    ) {
        let restoring = &self.search.restoring;
        let is_first = !restoring.is_begun();
        let is_no_help = is_first && self.mark.whole.is_some() && *through <= self.chain.through();
        if restoring.tries == 0 || restoring.next != *asked || is_no_help {
            return;
        }
        if folded.height < self.mark.newest {
            // The keepers went in the middle of a copy, and what they gave is newer than the snapshot.
            return self.start_afresh(context);
        }
        if self.copy(*folded, is_first, chunk.clone(), context) {
            if is_first {
                self.chain.pass(*through);
            }
            self.search.restoring = match chunk.next {
                Some(_) => Restoring { next: next.clone(), ..Restoring::default() },
                None => Restoring { ask_at: context.now + TRIES_MAX * PATIENCE, ..Restoring::default() },
            };
        }
    }
}
