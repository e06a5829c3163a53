//! One panel member's part in an audit: it asks every holder for its pieces of a stripe of its own choosing.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proofs::bundle::Catalog;
use proofs::registry::Assignment;
use proofs::seats::Seats;
use proofs::{Contact, PeerKey};

use super::fill::are_whole;
use super::view::View;
use super::{Host, fetch};
use crate::runtime::{Context, Tick, ms};
use crate::storage::archive::Pieces;
use crate::wire::AskId;
use crate::wire::archive::Query;

/// A holder that is busy or restarting is asked this often, this far apart.
const TRIES: u8 = 3;
const PATIENCE: Duration = ms(3000);

pub struct Audit {
    pub id: AskId,
    catalog: Arc<Catalog>,
    items: Range<u32>,
    /// The assignments that have yet to pass.
    doubted: Vec<(Contact, Assignment)>,
    tries: u8,
    ask_at: Tick,
}

impl Audit {
    pub fn new(cx: &mut Context<impl Host>, id: AskId, view: &View, catalog: Arc<Catalog>) -> Self {
        let items = cx.pick(catalog.stripes()).expect("a bundle has a stripe").clone();
        let holders = view
            .vault
            .assignments
            .iter()
            .filter(|assignment| !assignment.is_draining && view.holds(assignment, catalog.bundle()));
        let doubted = holders
            .filter_map(|assignment| Some((view.present(assignment.peer)?.clone(), assignment.clone())))
            .collect();
        Self { id, catalog, items, doubted, tries: 0, ask_at: cx.now.tick }
    }

    /// The places that have failed, once that is known.
    pub fn advance(&mut self, cx: &mut Context<impl Host>) -> Option<Seats> {
        let is_over = self.doubted.is_empty() || cx.is_time(self.ask_at) && self.tries == TRIES;
        if !is_over && cx.is_time(self.ask_at) {
            (self.tries, self.ask_at) = (self.tries + 1, cx.wake_by(cx.now.tick + PATIENCE));
            let mut peers: Vec<_> = self.doubted.iter().map(|(peer, _)| peer.clone()).collect();
            peers.sort_by_key(|peer| peer.key);
            peers.dedup();
            let (first, count) = (self.items.start, self.items.len() as u8);
            fetch::ask(cx, peers, self.id, Query::Pieces { bundle: self.catalog.bundle(), first, count });
        }
        is_over.then(|| self.doubted.iter().flat_map(|(_, assignment)| assignment.places.iter()).collect())
    }

    pub fn receive(&mut self, from: PeerKey, pieces: &Pieces) {
        self.doubted.retain(|(peer, assignment)| {
            peer.key != from || !are_whole(pieces, &self.catalog, &self.items, assignment.places)
        });
    }
}
