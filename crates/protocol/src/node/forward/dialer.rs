//! A member of a large, busy pool opens links to every shard's front keepers before it has a read for them.
//!
//! Each member forwards a shard's reads so seldom that most would otherwise wait for a handshake, and a new pool would
//! make all of those handshakes in its first seconds. Most keepers [have called](crate::node::warm) by then, and a dial
//! costs nothing where there is a link. This makes the rest: to release 0.2.0, to new keepers, and after a restart.

use std::collections::BTreeSet;

use proofs::registry::Registry;
use proofs::{Epoch, PeerKey, Shard};

use crate::node::Context;
use crate::runtime::Effect;
use crate::wire::keeper::FRONT_KEEPERS;

/// About 3% of a core, and under a minute for two keepers of each of 1,024 shards.
const DIALS_A_BLOCK: usize = 8;
/// Bounds the work of a block in which most keepers turn out to have been dialled for other shards.
const LOOKS_A_BLOCK: usize = 32;
/// Blocks of this size hold about 50 appointments a second. With fewer, most of the links would never be used.
const BUSY_BLOCK_BYTES: u32 = 4 << 10;

/// Whether there are enough reads to pay for a link between each member and each front keeper.
pub fn is_busy(cx: &Context) -> bool {
    cx.chain.tip().load >= BUSY_BLOCK_BYTES
}

#[derive(Default)]
pub struct KeeperDialer {
    /// The last epoch that has this peer in its pool, and how many places in the keepers' lists have been looked at for it.
    epoch: Epoch,
    looked_at: usize,
    dialled: BTreeSet<PeerKey>,
}

impl KeeperDialer {
    /// Call this when the tip has moved by so many `blocks`. `registry` is this peer's, if it holds a recent one.
    pub fn advance(&mut self, cx: &mut Context, blocks: usize, registry: Option<&Registry>) {
        let pools =
            [cx.chain.epoch().next(), cx.chain.epoch()].into_iter().filter_map(|it| cx.chain.pool(it));
        let mut ours = pools.filter(|pool| pool.is_large() && pool.find(&cx.me.key).is_some());
        let Some(epoch) = ours.next().map(|pool| pool.epoch()) else { return self.hang_up(cx, blocks) };
        let Some(registry) = registry.filter(|_| is_busy(cx)) else { return };
        if std::mem::replace(&mut self.epoch, epoch) != epoch {
            self.looked_at = 0;
            self.dialled.clear();
        }
        let shards = cx.federation().settings.shards.count();
        // Each member starts at its own shard, or all would call one keeper at once.
        let start = cx.chain.own_place();
        // Every shard's first keeper is to have a link when the epoch begins.
        let blocks_left = cx.federation().settings.closing(epoch.previous()).since(cx.chain.tip().height);
        let hurried = shards.saturating_sub(self.looked_at).checked_div(blocks_left as usize).unwrap_or(0);
        let enough = self.dialled.len() + DIALS_A_BLOCK.max(hurried) * blocks;
        for place in (self.looked_at..FRONT_KEEPERS * shards).take(LOOKS_A_BLOCK * blocks) {
            if self.dialled.len() == enough {
                break;
            }
            self.looked_at += 1;
            let keeper = registry.keepers(Shard(((start + place) % shards) as u16)).nth(place / shards);
            if let Some(keeper) = keeper.filter(|it| it.key != cx.me.key && self.dialled.insert(it.key)) {
                cx.out.push(Effect::Dial(keeper.key));
            }
        }
    }

    /// A peer that has left the pool lets the links go, once its clients have had time to leave too.
    fn hang_up(&mut self, cx: &mut Context, blocks: usize) {
        let left_at = cx.federation().settings.closing(self.epoch);
        if cx.chain.tip().height.since(left_at) > proofs::transaction::WINDOW_BLOCKS {
            for keeper in std::iter::from_fn(|| self.dialled.pop_first()).take(DIALS_A_BLOCK * blocks) {
                if !cx.chain.is_member(&keeper) {
                    cx.out.push(Effect::HangUp(keeper));
                }
            }
        }
    }
}
