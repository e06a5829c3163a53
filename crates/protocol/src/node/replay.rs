//! Recomputing the ledger's state from certified blocks, when the log stands still and no member gives it.
//!
//! That is so once every member has lost its WAL. The replay starts from the newest state that this peer's disk has,
//! rebuilds each later block from its seats' pieces, and decides it again. Every state must match its certified header.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofs::Height;
use proofs::body::Body;

use super::rebuild::Rebuilder;
use super::{Context, Done, Finished};
use crate::Stored;
use crate::ledger::State;
use crate::runtime::{Tick, Urgency, ms};
use crate::seat::Seat;

/// How long the other members get to give the state, which is far cheaper. A replay that fails waits as long.
const PATIENCE: Duration = ms(5000);
/// How many blocks are sought, or wait in memory, at once.
const BLOCKS_AHEAD_MAX: u64 = 8;

#[derive(Default)]
pub struct Replayer {
    /// The newest state that the replay has reached.
    state: Option<Arc<State>>,
    /// The blocks after that state which have been asked for, with the body of each that has come.
    bodies: BTreeMap<Height, Option<Body>>,
    is_working: bool,
    rest_until: Tick,
}

impl Replayer {
    pub fn advance(&mut self, cx: &mut Context, seat: &mut Seat, rebuilder: &mut Rebuilder) {
        let (tip, held) = (cx.chain.tip().height, seat.state().id.height);
        let is_needed = held < tip
            && seat.follows_at(cx, tip)
            && cx.is_time(self.rest_until.max(cx.chain.moved_at + PATIENCE));
        if self.is_working {
            return;
        }
        self.state.take_if(|state| !is_needed || state.id.height < held);
        match self.state.clone() {
            None => {
                if !std::mem::take(&mut self.bodies).is_empty() {
                    rebuilder.stop_replaying();
                }
                if is_needed {
                    let own = seat.fresh_state(held).cloned();
                    self.work(cx, move |stored| newest_spare(stored, held, tip).or(own).map(Arc::new));
                }
            }
            Some(state) if state.id.height == tip => {
                tracing::warn!(%tip, "no member gave the ledger's state, so this peer has recomputed it from the blocks");
                seat.adopt(&state);
                (self.state, self.rest_until) = (None, cx.now.tick + PATIENCE);
            }
            Some(state) => self.step(cx, rebuilder, state),
        }
    }

    fn step(&mut self, cx: &mut Context, rebuilder: &mut Rebuilder, state: Arc<State>) {
        let (next, last) = (state.id.height.next(), state.id.height.plus(BLOCKS_AHEAD_MAX));
        for height in next.through(last.min(cx.chain.tip().height)) {
            self.bodies.entry(height).or_insert_with(|| {
                rebuilder.want(height).to_replay = true;
                None
            });
        }
        if let Some(body) = self.bodies.get_mut(&next).and_then(Option::take) {
            self.bodies.remove(&next);
            self.work(cx, move |stored| {
                let header = stored.header(next)?;
                state.replay(&stored.pool(header.epoch)?, &header, &body).ok()
            });
        }
    }

    fn work(&mut self, cx: &mut Context, work: impl FnOnce(&Stored) -> Option<Arc<State>> + Send + 'static) {
        let stored = cx.chain.stored.clone();
        self.is_working = true;
        cx.out.work(Urgency::Later, move || Done(Finished::Replayed(work(&stored))));
    }

    pub fn rebuilt(&mut self, height: Height, body: Option<Body>) {
        if let Some(awaited @ None) = self.bodies.get_mut(&height) {
            *awaited = body;
        }
    }

    pub fn done(&mut self, now: Tick, state: Option<Arc<State>>) {
        if state.is_none() {
            self.rest_until = now + PATIENCE;
        }
        (self.state, self.is_working) = (state, false);
    }
}

/// The newest state after height `held` and up to `tip` that the disk has outside the WAL.
fn newest_spare(stored: &Stored, held: Height, tip: Height) -> Option<State> {
    let mut spares = stored.block_store.spare_snapshots();
    spares.retain(|spare| held < spare.height() && spare.height() <= tip);
    spares.sort_by_key(|spare| Reverse(spare.height()));
    spares.into_iter().find_map(|spare| {
        let header = stored.header(spare.height())?;
        spare.verify(stored.federation, &header).ok()
    })
}
