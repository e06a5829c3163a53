//! One panel member's part in an audit: it asks every holder for its pieces of a stripe of its own choosing.
//!
//! A holder fails if it lacks them, shows wrong ones, or answers nothing at all. No time is long enough for a stripe on every
//! link, so a holder that is late is asked a question with a short answer. If it answers that, it is not accused.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::registry::{Assignment, Bundle};
use proofs::seats::Seats;
use proofs::{Contact, Height, PeerKey, Shard};

use super::fill::are_whole;
use super::view::View;
use super::{Host, fetch};
use crate::runtime::{Context, Tick, ms};
use crate::wire::archive::Query;
use crate::wire::{Answer, AskId, Cannot};

/// A holder that is busy or restarting is asked this often, this far apart.
const TRIES: u8 = 3;
const PATIENCE: Duration = ms(3000);

/// No peer has this bundle. Its refusal comes by way of the same disk jobs as pieces do, and in no background channel.
const PING: Query =
    Query::Pieces { bundle: Bundle::Snapshot(Shard(0), Height(u64::MAX)), first: 0, count: 0 };

/// What a holder that has yet to pass has shown. The greater outweighs the lesser.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shown {
    Nothing,
    /// It has answered a ping, so its pieces may be on their way.
    Life,
    /// It has turned the question away for now.
    Excuse,
    Lack,
}

pub struct Audit {
    stripe_id: AskId,
    ping_id: AskId,
    catalog: Arc<Catalog>,
    items: Range<u32>,
    /// The assignments that have yet to pass.
    doubted: Vec<(Contact, Assignment, Shown)>,
    tries: u8,
    ask_at: Tick,
}

impl Audit {
    pub fn new(
        cx: &mut Context<impl Host>,
        [stripe_id, ping_id]: [AskId; 2],
        view: &View,
        catalog: Arc<Catalog>,
    ) -> Self {
        let items = cx.pick(catalog.stripes()).expect("a bundle has a stripe").clone();
        let holders = view
            .vault
            .assignments
            .iter()
            .filter(|assignment| !assignment.is_draining && view.holds(assignment, catalog.bundle()));
        let doubted = holders
            .filter_map(|assignment| {
                Some((view.present(assignment.peer)?.clone(), assignment.clone(), Shown::Nothing))
            })
            .collect();
        Self { stripe_id, ping_id, catalog, items, doubted, tries: 0, ask_at: cx.now.tick }
    }

    /// The places that have failed, once that is known.
    pub fn advance(&mut self, cx: &mut Context<impl Host>) -> Option<Seats> {
        let is_over = self.doubted.is_empty() || cx.is_time(self.ask_at) && self.tries == TRIES;
        if !is_over && cx.is_time(self.ask_at) {
            (self.tries, self.ask_at) = (self.tries + 1, cx.wake_by(cx.now.tick + PATIENCE));
            let (first, count) = (self.items.start, self.items.len() as u8);
            let stripe = Query::Pieces { bundle: self.catalog.bundle(), first, count };
            fetch::ask(cx, self.holders(|shown| shown != Shown::Life), self.stripe_id, stripe);
            let late = self.holders(|shown| shown == Shown::Nothing);
            if self.tries > 1 && !late.is_empty() {
                fetch::ask(cx, late, self.ping_id, PING);
            }
        }
        let failed = self.doubted.iter().filter(|(.., shown)| matches!(shown, Shown::Nothing | Shown::Lack));
        is_over.then(|| failed.flat_map(|(_, assignment, _)| assignment.places.iter()).collect())
    }

    fn holders(&self, is_wanted: impl Fn(Shown) -> bool) -> Vec<Contact> {
        let wanted = self.doubted.iter().filter(|(.., shown)| is_wanted(*shown));
        let mut peers = Vec::from_iter(wanted.map(|(peer, ..)| peer.clone()));
        peers.sort_by_key(|peer| peer.key);
        peers.dedup();
        peers
    }

    pub fn asked(&self, id: AskId) -> bool {
        id == self.stripe_id || id == self.ping_id
    }

    pub fn receive(&mut self, from: PeerKey, id: AskId, answer: &Answer) {
        self.doubted.retain_mut(|(peer, assignment, shown)| {
            *shown = (*shown).max(match answer {
                _ if peer.key != from => Shown::Nothing,
                _ if id == self.ping_id => Shown::Life,
                Answer::Pieces(pieces)
                    if are_whole(pieces, &self.catalog, &self.items, assignment.places) =>
                {
                    return false;
                }
                Answer::Cannot(why) if *why != Cannot::NotHeld => Shown::Excuse,
                _ => Shown::Lack,
            });
            true
        });
    }
}
