//! Headers that a peer outside the pool has been fed, and has not needed to check yet.
//!
//! Checking certificates is most of what such a peer does, and several at once cost half as much each. So they wait
//! until someone asks the peer something, or for a second or so. Nothing is believed of one before it is checked.

use std::time::Duration;

use proofs::{Height, PeerKey, SealedHeader};

use super::Context;
use super::place::Place;
use crate::time::{Tick, ms};

const HEADERS_MAX: usize = 8;
/// Each wait is between half of this and all of it, so that peers which share a machine do not check together.
const WAIT_MAX: Duration = ms(1600);

/// A header, who sent it, and when that member says that our place in the registry last changed.
pub type Fed = (PeerKey, SealedHeader, Height);

#[derive(Default)]
pub struct Unopened {
    fed: Vec<Fed>,
    open_at: Tick,
}

impl Unopened {
    pub fn is_empty(&self) -> bool {
        self.fed.is_empty()
    }

    pub fn hear(&mut self, cx: &mut Context, place: &mut Place, fed: Fed) {
        let ((from, sealed, changed), tip) = (&fed, cx.chain.tip());
        let header = &sealed.leaf.header;
        let is_routine = header.height == tip.height.next().plus(self.fed.len() as u64)
            && header.height < cx.federation().settings.closing(tip.epoch)
            && header.next_pool == tip.next_pool
            && !cx.chain.is_time_for_pool(header.height)
            && !cx.chain.has_forged(from)
            && place.knows_of(*changed);
        let may_wait = is_routine && cx.chain.is_member(from) && !cx.chain.is_member(&cx.me.key);
        if !may_wait {
            self.open(cx, place);
            return open_one(cx, place, fed);
        }
        if self.fed.is_empty() {
            self.open_at = cx.now.tick + WAIT_MAX / 2 + WAIT_MAX * (cx.random() % 512) as u32 / 1024;
        }
        self.fed.push(fed);
    }

    pub fn advance(&mut self, cx: &mut Context, place: &mut Place) {
        if self.fed.len() >= HEADERS_MAX || !self.fed.is_empty() && cx.is_time(self.open_at) {
            self.open(cx, place);
        }
    }

    pub fn open(&mut self, cx: &mut Context, place: &mut Place) {
        let fed = std::mem::take(&mut self.fed);
        let sealed = fed.iter().map(|(_, sealed, _)| sealed.clone()).collect();
        let pool = cx.chain.pool(cx.chain.epoch()).filter(|_| fed.len() > 1);
        for header in pool.and_then(|pool| SealedHeader::verify_all(sealed, pool).ok()).unwrap_or_default() {
            cx.chain.extend(cx.now.tick, header, cx.out);
        }
        // If any was bad, this finds the good ones.
        fed.into_iter().for_each(|fed| open_one(cx, place, fed));
    }
}

fn open_one(cx: &mut Context, place: &mut Place, (from, sealed, changed): Fed) {
    let height = sealed.leaf.header.height;
    cx.chain.hear_header(cx.now.tick, from, sealed, cx.out);
    place.fed(cx, from, height, changed);
}
