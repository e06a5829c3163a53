//! Getting ready for a pool a little at each block, so that its first rounds are not slowed by doing it all at once.
//!
//! A member's voting key must be decoded before any certificate of its can be checked. And each round has a leader
//! and collectors that most seats have never spoken to, so without this a handshake would precede nearly every vote.

use proofs::Epoch;

use super::Context;
use crate::effect::Effect;

/// How many members are dealt with in each block, once their epoch is about to begin.
const LATE_MEMBERS_A_BLOCK: usize = 16;

#[derive(Default)]
pub struct Warmer {
    epoch: Epoch,
    done: usize,
}

impl Warmer {
    /// Call this once for each block.
    pub fn advance(&mut self, cx: &mut Context) {
        let epoch = self.epoch.max(cx.chain.epoch());
        let Some(pool) = cx.chain.pool(epoch).cloned() else { return };
        if self.epoch != epoch {
            *self = Self { epoch, done: 0 };
        }
        // A pool of 1,000 has half a million links, so they are spread over the time that there is.
        let settings = cx.federation().settings;
        let ready_by = settings.closing(epoch.previous()).minus(settings.epoch_blocks / 16);
        let count = match ready_by.since(cx.chain.tip().height) as usize {
            0 => LATE_MEMBERS_A_BLOCK,
            blocks => (pool.members().len() - self.done).div_ceil(blocks),
        };
        // Each starts at its own place, or all would call the same member at once.
        let me = pool.find(&cx.me.key);
        let members = pool.members().cycle().skip(me.map_or(0, |me| me.0.into())).take(pool.members().len());
        for (id, member) in members.skip(self.done).take(count) {
            member.voting.decode_ahead();
            // Of each two members, one calls the other.
            if me.is_some_and(|me| me != id && (me.0 + id.0).is_multiple_of(2) == (me < id)) {
                cx.out.push(Effect::Dial(member.contact.key));
            }
        }
        self.done += count;
        if self.done >= pool.members().len() {
            *self = Self { epoch: epoch.next(), done: 0 };
        }
    }
}
