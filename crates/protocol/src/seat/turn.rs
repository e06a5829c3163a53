//! One round, as a member of the pool lives through it: when it is due, and when to give up on it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use proofs::codec::List;
use proofs::committee::{Committee, Seats};
use proofs::pool::MemberId;
use proofs::{PeerKey, Round};

use super::batch::{BatchId, Stock};
use super::pace::{BLOCK_GAP, IDLE_WAIT, Pace};
use super::proposal::{Proposed, Stage};
use crate::agreement::Notarized;
use crate::ledger::State;
use crate::message::SeatMessage;
use crate::node::Context;
use crate::time::{Tick, ms};

/// All the time that a leader gets, if it has been silent since it last failed.
const SILENT_PATIENCE: Duration = ms(60);

pub struct Turn {
    pub committee: Committee,
    pub leader: PeerKey,
    pub is_on_duty: bool,
    pub seats: Seats,
    pub entered_at: Tick,
    /// The block that this round should extend, once we have its state.
    pub parent: Option<Parent>,
    pub has_proposed: bool,
    /// The earlier round that we have last thought of certifying.
    pub certified: Option<Round>,
    /// When to say again what we have said in this round, and how often we have.
    pub resend_at: Tick,
    pub resends: u32,
    pub ask_at: Tick,
    /// The batches that the leader has been told of, or need not be.
    told: BTreeSet<BatchId>,
    arrivals_told: Option<u64>,
    tell_at: Option<Tick>,
    /// When the leader was first and last told of any.
    told_at: Option<(Tick, Tick)>,
}

pub struct Parent {
    pub notarized: Notarized,
    pub state: Arc<State>,
    /// When the round's batches are cut, which may be before the round began.
    pub due: Tick,
}

impl Turn {
    pub fn new(now: Tick, committee: Committee, me: MemberId, pace: &Pace) -> Self {
        Self {
            leader: committee.pool().key(committee.leader()),
            is_on_duty: committee.has(me),
            seats: committee.seats_of(me),
            committee,
            entered_at: now,
            parent: None,
            has_proposed: false,
            certified: None,
            resend_at: now + BLOCK_GAP + IDLE_WAIT + 2 * pace.patience(),
            resends: 0,
            ask_at: now + ms(80),
            told: BTreeSet::new(),
            arrivals_told: None,
            tell_at: None,
            told_at: None,
        }
    }

    pub fn round(&self) -> Round {
        self.committee.round()
    }

    /// When the proposal is due.
    pub fn due(&self) -> Tick {
        self.parent.as_ref().map_or(self.entered_at + BLOCK_GAP, |parent| parent.due.max(self.entered_at))
    }

    pub fn is_busy(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.state.header().transactions > 0)
    }

    pub fn set_parent(&mut self, cx: &Context, pace: &mut Pace, notarized: Notarized, state: Arc<State>) {
        let due = pace.due(cx.now, self.entered_at, state.header());
        self.parent = Some(Parent { notarized, state, due });
    }

    /// Tells the leader which batches we hold. A large committee does so less often, to spare the leader.
    pub fn tell_leader(&mut self, cx: &mut Context, stock: &Stock) {
        if self.arrivals_told == Some(stock.arrivals) {
            return;
        }
        let gap = Duration::from_micros(100) * self.committee.pool().members().len().min(200) as u32;
        let first = if self.arrivals_told.is_none() { cx.now.tick } else { cx.now.tick + gap };
        let due = self.parent.as_ref().map_or(self.entered_at, |parent| parent.due);
        if !cx.is_time(due.max(*self.tell_at.get_or_insert(first))) {
            return;
        }
        (self.arrivals_told, self.tell_at) = (Some(stock.arrivals), None);
        let untold = stock
            .all()
            .map(|each| &each.batch)
            .filter(|batch| batch.suffices_for(self.seats) && self.told.insert(batch.id()));
        let fresh =
            untold.filter(|batch| self.parent.as_ref().is_none_or(|parent| !batch.is_in(&parent.state)));
        let batches = List::first_of(fresh.map(|batch| batch.id()));
        if !batches.is_empty() {
            self.told_at = Some((self.told_at.map_or(cx.now.tick, |(first, _)| first), cx.now.tick));
            let epoch = self.committee.pool().epoch();
            cx.out.send(self.leader, SeatMessage::Holding { epoch, round: self.round(), batches });
        }
    }

    /// When to vote to skip, as things stand.
    pub fn skip_at(&self, proposed: Option<&Proposed>, pace: &Pace) -> Tick {
        let patience = pace.patience();
        match (proposed, self.told_at) {
            (Some(proposed), _) => match proposed.stage {
                Stage::Invalid => proposed.heard_at,
                _ if !proposed.is_timely => proposed.heard_at,
                Stage::Deciding => proposed.heard_at + 6 * patience,
                Stage::Waiting { .. } | Stage::Valid(_) => proposed.decided_at + patience,
            },
            (None, None) => self.due() + IDLE_WAIT + patience,
            (None, Some((first, last))) => {
                let busy_since = first.max(self.due());
                if pace.silent.contains(&self.leader) {
                    busy_since + SILENT_PATIENCE
                } else {
                    // Batches that are still arriving show a slow network more than a dead leader.
                    last.clamp(busy_since, busy_since + patience / 2) + patience
                }
            }
        }
    }
}
