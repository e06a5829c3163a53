//! One round, as a member of the pool lives through it: when it is due, and when to give up on it.

use std::sync::Arc;
use std::time::Duration;

use proofs::Round;
use proofs::committee::Committee;
use proofs::pool::{MemberId, Pool};

use super::Held;
use super::holding::Holder;
use super::pace::{BLOCK_GAP, IDLE_WAIT, Pace};
use super::proposal::{Date, Proposal, Proposed, Stage};
use super::stock::Stock;
use crate::agreement::Notarized;
use crate::ledger::State;
use crate::message::SeatMessage;
use crate::node::Context;
use crate::time::{Tick, ms};

/// All the time that a leader gets, if it has been silent since it last failed.
const SILENT_PATIENCE: Duration = ms(60);
/// After a block of so many, more will be waiting when the next is due.
const STEADY_TRANSACTIONS: u32 = 16;

pub struct Turn {
    pub holder: Holder,
    pub entered_at: Tick,
    /// The block that this round should extend, once we have its state.
    pub parent: Option<Parent>,
    pub own_proposal: Option<Arc<Proposal>>,
    /// When the leader was last told of batches that were cut for this round.
    supplied_at: Tick,
    /// The earlier round that we have last thought of certifying.
    pub certified: Option<Round>,
    /// When to say again what we have said in this round, and how often we have.
    pub resend_at: Tick,
    pub resends: u32,
    pub ask_at: Tick,
}

pub struct Parent {
    pub notarized: Notarized,
    pub state: Arc<State>,
    pub held_at: Tick,
    /// When the round's batches are cut, which may be before the round began.
    pub due: Tick,
}

impl Turn {
    pub fn new(now: Tick, pool: &Arc<Pool>, round: Round, me: MemberId, held: &Held) -> Self {
        Self {
            holder: Holder::new(pool.committee(round), me, &held.blocks.tip),
            entered_at: now,
            parent: None,
            own_proposal: None,
            supplied_at: now,
            certified: None,
            resend_at: now + BLOCK_GAP + IDLE_WAIT + 2 * held.pace.resend_gap(),
            resends: 0,
            ask_at: now + ms(80),
        }
    }

    pub fn committee(&self) -> &Committee {
        &self.holder.committee
    }

    pub fn round(&self) -> Round {
        self.committee().round()
    }

    /// When the proposal is due.
    pub fn due(&self) -> Tick {
        self.parent.as_ref().map_or(self.entered_at + BLOCK_GAP, |parent| parent.due.max(self.entered_at))
    }

    pub fn is_busy(&self) -> bool {
        self.parent.as_ref().is_some_and(|parent| parent.state.header().transactions > 0)
    }

    /// Since when the leader has had something to propose. Under a steady load that is at once, however long our own
    /// checks took. If those did not count, busy cores would never earn leaders the time to fill a block.
    pub fn busy_since(&self) -> Option<Tick> {
        let is_steady = self
            .parent
            .as_ref()
            .is_some_and(|parent| parent.state.header().transactions >= STEADY_TRANSACTIONS);
        self.holder.told_at.map(|(first, _)| if is_steady { self.due() } else { first.max(self.due()) })
    }

    pub fn set_parent(&mut self, cx: &Context, pace: &mut Pace, notarized: Notarized, state: Arc<State>) {
        let due = pace.due(cx.now, self.entered_at, state.header());
        self.parent = Some(Parent { notarized, state, held_at: cx.now.tick, due });
    }

    pub fn tell_leader(&mut self, cx: &mut Context, stock: &Stock) {
        let parent = self.parent.as_ref();
        let due = parent.map_or(self.entered_at, |parent| parent.due);
        self.holder.tell(cx, stock, due, |batch| parent.is_none_or(|parent| !batch.is_in(&parent.state)));
    }

    pub fn send_proposal(&self, cx: &mut Context) {
        if let Some(proposal) = self.own_proposal.clone() {
            let seats = self.committee().members().into_iter().map(|id| self.committee().pool().key(id));
            cx.out.send_all(seats, SeatMessage::Proposal(proposal));
        }
    }

    pub fn log_end(&self, cx: &Context, proposed: Option<&Proposed>, was_skipped: bool) {
        let after = |tick: Tick| tick.since(self.entered_at).as_millis();
        tracing::debug!(
            round = self.round().0,
            was_skipped,
            is_leader = self.holder.leader == cx.me.key,
            is_on_duty = self.holder.is_on_duty(),
            due_ms = after(self.due()),
            parent_ms = self.parent.as_ref().map(|parent| after(parent.held_at)),
            proposed_ms = proposed.map(|proposed| after(proposed.heard_at)),
            supplied_ms = proposed.and_then(|proposed| proposed.supplied_at).map(after),
            decided_ms = proposed
                .filter(|proposed| matches!(proposed.stage, Stage::Valid(_)))
                .map(|proposed| after(proposed.decided_at)),
            ended_ms = after(cx.now.tick),
            "a round ended"
        );
    }

    /// When a block that is dated ahead gets our vote. It adds one gap to the log's time, and takes longer than that.
    pub fn late_vote_at(&self) -> Tick {
        self.entered_at + BLOCK_GAP * 3 / 2
    }

    /// When to vote to skip, as things stand.
    pub fn skip_at(&mut self, proposed: Option<&Proposed>, pace: &Pace) -> Tick {
        let patience = pace.patience();
        match (proposed, self.holder.told_at) {
            (Some(proposed), _) => match proposed.stage {
                Stage::Invalid => proposed.heard_at,
                _ if proposed.date == Date::Wrong => proposed.heard_at,
                Stage::Valid(_) if proposed.date == Date::Ahead => {
                    proposed.decided_at.max(self.late_vote_at()) + patience
                }
                Stage::Deciding => proposed.heard_at + 6 * patience,
                Stage::Waiting { .. } | Stage::Valid(_) => proposed.decided_at + patience,
            },
            (None, None) => self.due() + IDLE_WAIT + patience,
            (None, Some((first, last))) => {
                let busy_since = first.max(self.due());
                if pace.silent.contains(&self.holder.leader) {
                    busy_since + SILENT_PATIENCE
                } else {
                    // Batches that are still arriving show a slow network more than a dead leader. Those that
                    // come after a lull were cut for the next round, and show nothing.
                    let latest = busy_since + patience / 2;
                    if last <= latest {
                        self.supplied_at = last;
                    }
                    self.supplied_at.clamp(busy_since, latest) + patience
                }
            }
        }
    }
}
