//! Getting ready for a pool a little at each block, so that its first rounds are not slowed by doing it all at once.
//!
//! A member's voting key must be decoded before any certificate of its can be checked. And each round has a leader
//! and collectors that most seats have never spoken to, so without this a handshake would precede nearly every vote.
//!
//! Every member also forwards reads to every shard's front keepers. A new member learns who those are only shortly before
//! its epoch, while a keeper has the roster soon after the draw. So the keepers call.

use proofs::registry::VIA;
use proofs::{Epoch, Hash};

use super::Context;
use super::forward::is_busy;
use crate::ledger::State;
use crate::runtime::Effect;

/// How many members are dealt with in each block, once their epoch is about to begin.
const LATE_MEMBERS_A_BLOCK: usize = 16;

#[derive(Default)]
pub struct Warmer {
    epoch: Epoch,
    done: usize,
    /// The last epoch before which the log was seen to be busy. One light block must not leave some members uncalled.
    busy_before: Epoch,
    /// The last epoch for which we have called the peers that our seats feed.
    feeding: Epoch,
}

impl Warmer {
    /// Call this when the tip has moved by so many `blocks`. `state` is the seat's, if it has one that is fresh.
    pub fn advance(&mut self, cx: &mut Context, blocks: usize, state: Option<&State>, is_front_keeper: bool) {
        self.call_members(cx, blocks, is_front_keeper);
        state.and_then(|state| self.call_fed_peers(cx, state));
    }

    /// Otherwise a new pool's first feeds would each wait for a handshake, and so would the reads that need them.
    /// A large pool feeds only its subscribers, and they call it themselves.
    fn call_fed_peers(&mut self, cx: &mut Context, state: &State) -> Option<()> {
        let pool = state.next_pool.as_ref().filter(|pool| pool.epoch() > self.feeding && !pool.is_large())?;
        self.feeding = pool.epoch();
        let seats = pool.seats_open_to(pool.find(&cx.me.key)?);
        let fed = seats.iter().flat_map(|seat| state.registry.fed_by(seat));
        // Members call each other by their own rule.
        let outsiders = fed.filter(|(_, entry)| pool.find(&entry.peer.key).is_none());
        for contact in outsiders.filter_map(|(_, entry)| entry.peer.contact()) {
            let dial = Effect::Dial(contact.key);
            cx.out.push(Effect::Learn(contact));
            cx.out.push(dial);
        }
        Some(())
    }

    fn call_members(&mut self, cx: &mut Context, blocks: usize, is_front_keeper: bool) {
        let epoch = self.epoch.max(cx.chain.epoch());
        let Some(pool) = cx.chain.pool(epoch).cloned() else { return };
        if self.epoch != epoch {
            (self.epoch, self.done) = (epoch, 0);
        }
        // A pool of 1,000 has half a million links, so they are spread over the time that there is.
        let settings = cx.federation().settings;
        let ready_by = settings.closing(epoch.previous()).minus(settings.epoch_blocks / 16);
        let count = match ready_by.since(cx.chain.tip().height) as usize {
            0 => LATE_MEMBERS_A_BLOCK * blocks,
            // Rounding up would crowd the calls into the first blocks. Rounding by lot keeps a large pool's even.
            left if pool.is_large() => {
                let lot = Hash::of("calls", &(cx.me.key, cx.chain.tip().height)).number() as usize;
                ((pool.members().len() - self.done) * blocks + lot % left) / left
            }
            left => ((pool.members().len() - self.done) * blocks).div_ceil(left),
        };
        if epoch > cx.chain.epoch() && is_busy(cx) {
            self.busy_before = epoch;
        }
        let keeps_for_all = is_front_keeper && pool.is_large() && self.busy_before == epoch;
        // Each starts at its own place, or all would call the same member at once.
        let me = pool.find(&cx.me.key);
        let first = me.map_or(cx.chain.own_place() % pool.members().len(), |me| me.0.into());
        let members = pool.members().cycle().skip(first).take(pool.members().len());
        for (id, member) in members.skip(self.done).take(count) {
            member.voting.decode_ahead();
            // A member behind NAT calls the keepers itself, or all of those links would go through its relay.
            let is_called = keeps_for_all && !member.contact.address.starts_with(VIA);
            // Of each two members, one calls the other.
            if me.map_or(is_called, |me| me != id && (me.0 + id.0).is_multiple_of(2) == (me < id)) {
                cx.out.push(Effect::Dial(member.contact.key));
            }
        }
        self.done += count;
        if self.done >= pool.members().len() {
            (self.epoch, self.done) = (epoch.next(), 0);
        }
    }
}
