//! Getting ready for a pool a little at each block, so that its first rounds are not slowed by doing it all at once.
//!
//! A member's voting key must be decoded before any certificate of its can be checked. And each round has a leader
//! and collectors that most seats have never spoken to, so without this a handshake would precede nearly every vote.

use proofs::Epoch;

use super::Context;
use crate::effect::Effect;

/// Members that are dealt with in one block, unless that would take over a quarter of an epoch.
const MEMBERS_A_BLOCK: usize = 8;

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
        let blocks = cx.federation().settings.epoch_blocks.div_ceil(4) as usize;
        let count = MEMBERS_A_BLOCK.max(pool.members().len().div_ceil(blocks));
        // Each starts at its own place, or all would call the same member at once.
        let me = pool.find(&cx.me.key);
        let members = pool.members().cycle().skip(me.map_or(0, |me| me.0.into())).take(pool.members().len());
        for (place, (_, member)) in members.enumerate().skip(self.done).take(count) {
            member.voting.decode_ahead();
            if me.is_some() && (1..=pool.members().len() / 2).contains(&place) {
                cx.out.push(Effect::Dial(member.contact.key));
            }
        }
        self.done += count;
        if self.done >= pool.members().len() {
            *self = Self { epoch: epoch.next(), done: 0 };
        }
    }
}
