//! Blocks that a peer outside the pool has been fed, and has not needed to look at yet.
//!
//! Checking a certificate, and waking the keeper and the disk, are nearly all that a block costs such a peer. So the
//! feeds wait until someone asks the peer something, or for about three seconds. Then only the newest header's
//! certificate is checked, since the log chains the older headers. Nothing is believed of a feed before that.
//!
//! Each block is fed by another seat, so feeds come out of order. A gap is not asked about until the feeds are opened.

use std::collections::BTreeMap;
use std::time::Duration;

use proofs::{ClaimedHeader, Height, PeerKey};

use super::Context;
use super::own_entry::OwnEntry;
use crate::keeper::{self, FEED_BLOCKS};
use crate::runtime::{Effect, ms};
use crate::wire::keeper::ShardUpdate;

/// Feeds wait until the tip has stood still for between three quarters of this and all of it, so that peers which
/// share a machine do not check together. Much longer, and the peer's status would call the log stuck.
const WAIT_MAX: Duration = ms(3200);
/// Feeds are opened before they take more memory than this.
const BYTES_MAX: usize = 32 << 20;

/// What a seat sent for one block.
pub struct Fed {
    pub from: PeerKey,
    pub header: ClaimedHeader,
    /// `None` once the keeper has it.
    pub feed: Option<ShardUpdate>,
    /// When that seat says that our place in the registry last changed.
    pub changed: Height,
}

#[derive(Default)]
pub struct Unopened {
    fed: BTreeMap<Height, Fed>,
    wait: Duration,
}

impl Unopened {
    pub fn is_empty(&self) -> bool {
        self.fed.is_empty()
    }

    /// `is_urgent` says that our seat has a use for the header.
    pub fn receive(&mut self, cx: &mut Context, place: &mut OwnEntry, fed: Fed, is_urgent: bool) {
        let (header, tip) = (&fed.header.leaf.header, cx.chain.tip());
        let (height, ahead) = (header.height, header.height.since(tip.height));
        if ahead == 0 || cx.chain.has_forged(&fed.from) {
            return fed.pass_on(cx, place);
        }
        let bytes: usize =
            self.fed.values().chain([&fed]).flat_map(|each| &each.feed).map(ShardUpdate::bytes).sum();
        let is_routine = ahead <= FEED_BLOCKS
            && bytes <= BYTES_MAX
            && !self.fed.contains_key(&height)
            && height < cx.federation().settings.closing(tip.epoch)
            && header.next_pool == tip.next_pool
            && !cx.chain.is_time_for_pool(height)
            && place.knows_of(fed.changed);
        if !is_routine || !cx.chain.is_member(&fed.from) || is_urgent {
            self.open(cx, place);
            cx.chain.handle_header(cx.now.tick, fed.from, fed.header.clone(), cx.out);
            return fed.pass_on(cx, place);
        }
        if self.fed.is_empty() {
            self.wait = WAIT_MAX * (768 + cx.random() % 256) as u32 / 1024;
        }
        self.fed.insert(height, fed);
    }

    pub fn advance(&mut self, cx: &mut Context, place: &mut OwnEntry) {
        let tip = cx.chain.tip().height;
        for (_, fed) in self.fed.extract_if(..=tip, |_, _| true) {
            fed.pass_on(cx, place);
        }
        let Some(newest) = self.fed.keys().next_back() else { return };
        // A heartbeat must not lapse because its sender was late to see that it is due.
        let blocks_max = FEED_BLOCKS.min(cx.federation().settings.presence_blocks() / 8);
        if newest.since(tip) >= blocks_max || cx.is_time(cx.chain.moved_at + self.wait) {
            self.open(cx, place);
        } else if let Some(oldest) = self.fed.values_mut().next() {
            // By this one the keeper knows that it is behind, and can call for the rest when it is asked something.
            oldest.pass_to_keeper(cx, place);
        }
    }

    /// Extends the chain as far as the feeds follow on from it, and asks one member for the headers after that.
    pub fn open(&mut self, cx: &mut Context, place: &mut OwnEntry) {
        let fed = std::mem::take(&mut self.fed);
        let (mut parent, mut chained) = (cx.chain.tip().id(), Vec::new());
        for Fed { header, .. } in fed.values().filter(|fed| fed.height() > cx.chain.tip().height) {
            if !header.leaf.is_well_formed() || header.leaf.parent() != parent {
                break;
            }
            parent = header.leaf.id();
            chained.push(header.clone());
        }
        while let (Some(newest), Some(pool)) = (chained.last(), cx.chain.pool(cx.chain.epoch())) {
            if let Ok(headers) = ClaimedHeader::verify_newest(chained.clone(), pool) {
                headers.into_iter().for_each(|each| cx.chain.extend(cx.now.tick, each, cx.out));
                break;
            }
            // The older headers are as the newest names them, so only the newest can be to blame.
            cx.chain.note_forger(fed[&newest.leaf.header.height].from);
            chained.pop();
        }
        let ahead = fed.values().filter(|fed| fed.height() > cx.chain.tip().height);
        let senders = Vec::from_iter(ahead.map(|fed| fed.from).filter(|from| !cx.chain.has_forged(from)));
        // By lot, since a liar can claim whichever height would otherwise be chosen.
        if let Some(source) = cx.pick(&senders) {
            cx.catch_up(*source);
        }
        fed.into_values().for_each(|fed| fed.pass_on(cx, place));
    }
}

impl Fed {
    fn height(&self) -> Height {
        self.header.leaf.header.height
    }

    fn pass_to_keeper(&mut self, cx: &mut Context, place: &mut OwnEntry) {
        let (from, height) = (self.from, self.height());
        if let Some(feed) = self.feed.take().filter(|_| place.is_news(cx, from, height)) {
            cx.out.push(Effect::Keeper(keeper::Input::Fed { from, height, feed }));
        }
    }

    /// Hands over all but the header.
    pub fn pass_on(mut self, cx: &mut Context, place: &mut OwnEntry) {
        self.pass_to_keeper(cx, place);
        place.fed(cx, self.from, self.height(), self.changed);
    }
}
