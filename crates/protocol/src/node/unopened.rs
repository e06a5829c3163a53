//! Blocks that a peer outside the pool has been fed, and has not needed to look at yet.
//!
//! Checking a certificate, and waking the keeper and the disk, are nearly all that a block costs such a peer. So the
//! feeds wait until someone asks the peer something, or for about three seconds. Then only the newest header's
//! certificate is checked, since the log chains the older headers. Nothing is believed of a feed before that.

use std::time::Duration;

use proofs::{Height, PeerKey, SealedHeader};

use super::Context;
use super::place::Place;
use crate::effect::Effect;
use crate::keeper::{self, Feed};
use crate::time::{Tick, ms};

const BLOCKS_MAX: u64 = 16;
/// Feeds wait until the tip has stood still for between three quarters of this and all of it, so that peers which
/// share a machine do not check together. Much longer, and the peer's status would call the log stuck.
const WAIT_MAX: Duration = ms(3200);

/// What a seat sent for one block.
pub struct Fed {
    pub from: PeerKey,
    pub header: SealedHeader,
    /// `None` once the keeper has it.
    pub feed: Option<Feed>,
    /// When that seat says that our place in the registry last changed.
    pub changed: Height,
}

#[derive(Default)]
pub struct Unopened {
    fed: Vec<Fed>,
    open_at: Tick,
}

impl Unopened {
    pub fn is_empty(&self) -> bool {
        self.fed.is_empty()
    }

    pub fn hear(&mut self, cx: &mut Context, place: &mut Place, mut fed: Fed) {
        let (header, tip) = (&fed.header.leaf.header, cx.chain.tip());
        let is_next = header.height == tip.height.next().plus(self.fed.len() as u64);
        let is_routine = is_next
            && header.height < cx.federation().settings.closing(tip.epoch)
            && header.next_pool == tip.next_pool
            && !cx.chain.is_time_for_pool(header.height)
            && !cx.chain.has_forged(&fed.from)
            && place.knows_of(fed.changed);
        let may_wait = is_routine && cx.chain.is_member(&fed.from) && !cx.chain.is_member(&cx.me.key);
        if !may_wait {
            self.open(cx, place);
            return fed.open(cx, place);
        }
        if self.fed.is_empty() {
            self.open_at = cx.chain.moved_at + WAIT_MAX * (768 + cx.random() % 256) as u32 / 1024;
            // By this one the keeper knows that it is behind, and can call for the rest when it is asked something.
            fed.pass_to_keeper(cx, place);
        }
        self.fed.push(fed);
    }

    pub fn advance(&mut self, cx: &mut Context, place: &mut Place) {
        // A heartbeat must not lapse because its sender was late to see that it is due.
        let blocks_max = BLOCKS_MAX.min(cx.federation().settings.presence_blocks() / 8);
        if self.fed.len() as u64 >= blocks_max || !self.fed.is_empty() && cx.is_time(self.open_at) {
            self.open(cx, place);
        }
    }

    pub fn open(&mut self, cx: &mut Context, place: &mut Place) {
        let fed = std::mem::take(&mut self.fed);
        let sealed = fed.iter().map(|fed| fed.header.clone()).collect();
        let pool = cx.chain.pool(cx.chain.epoch()).filter(|_| fed.len() > 1);
        for header in pool.and_then(|pool| SealedHeader::verify_newest(sealed, pool).ok()).unwrap_or_default()
        {
            cx.chain.extend(cx.now.tick, header, cx.out);
        }
        // If any was bad, this finds the good ones.
        for fed in fed {
            fed.open(cx, place);
        }
    }
}

impl Fed {
    fn pass_to_keeper(&mut self, cx: &mut Context, place: &mut Place) {
        let (from, height) = (self.from, self.header.leaf.header.height);
        if let Some(feed) = self.feed.take().filter(|_| place.is_news(cx, from, height)) {
            cx.out.push(Effect::Keeper(keeper::Input::Fed { from, height, feed }));
        }
    }

    fn open(mut self, cx: &mut Context, place: &mut Place) {
        let height = self.header.leaf.header.height;
        self.pass_to_keeper(cx, place);
        cx.chain.hear_header(cx.now.tick, self.from, self.header, cx.out);
        place.fed(cx, self.from, height, self.changed);
    }
}
