//! Telling a round's leader which batches we hold. It hears this from 200 seats, so each may say it only a few times.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofs::PeerKey;
use proofs::codec::List;
use proofs::committee::{Committee, SEATS, Seats};
use proofs::pool::MemberId;

use super::batch::{BatchId, CheckedBatch};
use super::leader::CLAIMS_MAX;
use super::stock::{Stock, Stocked};
use crate::ledger::State;
use crate::message::SeatMessage;
use crate::node::Context;
use crate::time::Tick;

/// What each member of a committee adds to the time between one word to the leader and the next.
const GAP_A_MEMBER: Duration = Duration::from_micros(300);

/// Our place in one round.
pub struct Holder {
    pub committee: Committee,
    pub leader: PeerKey,
    pub seats: Seats,
    /// When the leader was first and last told of any batch.
    pub told_at: Option<(Tick, Tick)>,
    /// The batches that the leader has been told of.
    told: BTreeSet<BatchId>,
    /// How many of those came from each sender.
    told_from: BTreeMap<PeerKey, usize>,
    /// How many had come to the stock when it was last looked through.
    arrivals: Option<u64>,
}

impl Holder {
    pub fn new(committee: Committee, me: MemberId, tip: &State) -> Self {
        Self {
            leader: committee.pool().key(tip.leader(&committee)),
            seats: committee.seats_of(me),
            committee,
            told_at: None,
            told: BTreeSet::new(),
            told_from: BTreeMap::new(),
            arrivals: None,
        }
    }

    pub fn is_on_duty(&self) -> bool {
        self.seats != Seats::default()
    }

    /// Names the batches that are `wanted`, but not before they are `due`.
    pub fn tell(
        &mut self,
        cx: &mut Context,
        stock: &Stock,
        due: Tick,
        wanted: impl Fn(&CheckedBatch) -> bool,
    ) {
        if self.arrivals == Some(stock.arrivals) || !self.is_on_duty() {
            return;
        }
        let gap = GAP_A_MEMBER * self.committee.pool().members().len().min(SEATS) as u32;
        if !cx.is_time(self.told_at.map_or(due, |(_, last)| due.max(last + gap))) {
            return;
        }
        self.arrivals = Some(stock.arrivals);
        // The leader hears only so many claims from us, so a sender gets no more than a part of those that are left.
        let mut left = CLAIMS_MAX - self.told.len();
        let fresh = stock.all().filter(|Stocked { batch, from, .. }| {
            let told = self.told_from.entry(*from).or_default();
            let is_untold = 32 * *told < left && !self.told.contains(&batch.id());
            let is_fresh = is_untold && batch.suffices_for(self.seats) && wanted(batch);
            (*told, left) = (*told + usize::from(is_fresh), left - usize::from(is_fresh));
            is_fresh
        });
        let batches = List::first_of(fresh.map(|each| each.batch.id()));
        if !batches.is_empty() {
            self.told.extend(&batches);
            self.told_at = Some((self.told_at.map_or(cx.now.tick, |(first, _)| first), cx.now.tick));
            let (epoch, round) = (self.committee.pool().epoch(), self.committee.round());
            cx.out.send(self.leader, SeatMessage::Holding { epoch, round, batches });
        }
    }
}
