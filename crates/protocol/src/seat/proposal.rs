//! Proposals, and deciding the block that each one names.
//!
//! A proposal holds only a block's inputs. Every seat works out the outcomes, the pieces and the header for
//! itself, at the same time as the leader does, so a leader has no result to lie about.

use std::sync::Arc;

use proofs::BlockId;
use proofs::committee::Committee;
use proofs::pool::MemberId;

use super::blocks::Blocks;
use super::decision::{Inputs, may_follow};
use super::speculation::Speculation;
use super::{Done, Host};
use crate::consensus::{BLOCK_GAP, CLOCK_SKEW_MAX, Pacemaker, Progress, Timing};
use crate::dissemination::{Payloads, Supply};
use crate::ledger::Late;
use crate::runtime::{Context, Tick, Urgency};
use crate::wire::{Content, Proposal};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// The payload or the parent is missing.
    Waiting,
    /// Both are here, and the payload is being checked.
    Checking,
    Deciding,
    Valid(BlockId),
    Invalid,
}

/// How a block's time compares with our clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Date {
    Timely,
    /// Too far ahead, but perhaps as early as its parent allows. Clocks that were fast have since been put right,
    /// and to refuse it would stop the log until that time came. It gets a late vote, so that our clock gains on it.
    Ahead,
    Wrong,
}

/// The first proposal that a round's leader sent us.
pub struct Proposed {
    pub proposal: Arc<Proposal>,
    pub heard_at: Tick,
    /// When its payload had been checked.
    pub supplied_at: Option<Tick>,
    /// When its block was decided or, until then, when it was heard.
    pub decided_at: Tick,
    /// When we first had the votes of a quorum in its round, and they notarized nothing.
    pub split_at: Option<Tick>,
    pub stage: Stage,
    /// Whether the block was being decided before the proposal came.
    pub was_foreseen: bool,
    /// A block with a wrong time is still decided, since others may notarize it, but gets no vote of ours.
    pub date: Date,
    pub committee: Committee,
    leader: MemberId,
    me: MemberId,
}

impl Proposed {
    pub fn new(
        cx: &Context<impl Host>,
        proposal: Arc<Proposal>,
        leader: MemberId,
        committee: Committee,
        me: MemberId,
    ) -> Self {
        let closing = cx.federation().settings.closing(proposal.epoch);
        let stage = match (&proposal.content, proposal.parent.1) {
            (None, parent) if parent.height == closing => Stage::Valid(parent),
            (Some(_), parent) if parent.height < closing => Stage::Waiting,
            _ => Stage::Invalid,
        };
        let date = match proposal.content.as_ref().map(|content| content.time) {
            Some(time) if time.since(cx.now.wall) > CLOCK_SKEW_MAX => Date::Ahead,
            Some(time) if cx.now.wall.since(time) > CLOCK_SKEW_MAX => Date::Wrong,
            _ => Date::Timely,
        };
        Self {
            proposal,
            heard_at: cx.now.tick,
            supplied_at: None,
            decided_at: cx.now.tick,
            split_at: None,
            stage,
            was_foreseen: false,
            date,
            committee,
            leader,
            me,
        }
    }

    /// How far this has got, unless it will never have our vote.
    pub fn progress(&self, round: Timing) -> Option<Progress> {
        let decided = |at| Some(Progress::Decided { at, split_at: self.split_at });
        match (self.stage, self.date) {
            (Stage::Invalid, _) | (_, Date::Wrong) => None,
            (Stage::Waiting, _) => Some(Progress::Waiting(self.heard_at)),
            (Stage::Checking | Stage::Deciding, _) => Some(Progress::Working(self.heard_at)),
            (Stage::Valid(_), Date::Timely) => decided(self.decided_at),
            (Stage::Valid(_), Date::Ahead) => decided(self.decided_at.max(Pacemaker::late_vote_at(round))),
        }
    }

    /// Starts deciding the block once its parent's state and its payload are here.
    pub fn advance(
        &mut self,
        cx: &mut Context<impl Host>,
        blocks: &Blocks,
        payloads: &Payloads,
        speculation: &mut Speculation,
        may_fill: bool,
    ) {
        let (Stage::Waiting | Stage::Checking, Some(content)) = (self.stage, &self.proposal.content) else {
            return;
        };
        let (supply, parent) = (payloads.supply(self.proposal.round), blocks.state(self.proposal.parent.1));
        if matches!(supply, Supply::Ready(_)) {
            self.supplied_at.get_or_insert(cx.now.tick);
        }
        let (payload, parent) = match (supply, parent) {
            (Supply::Ready(payload), Some(parent)) => (payload, parent.clone()),
            (Supply::Invalid, _) => return self.stage = Stage::Invalid,
            (Supply::Checking, Some(_)) => return self.stage = Stage::Checking,
            (Supply::Short, _) | (_, None) => return self.stage = Stage::Waiting,
        };
        if self.date == Date::Ahead && content.time != parent.header().time + BLOCK_GAP {
            self.date = Date::Wrong;
        }
        let Content { time, lot, payload: id, nonces, delay_ms } = *content;
        let (round, late) = (self.proposal.round, Late { nonces, delay_ms });
        let is_valid = may_follow(&parent, self.committee.pool(), round, time)
            && (may_fill || !payload.has_transactions());
        self.stage = if is_valid { Stage::Deciding } else { Stage::Invalid };
        let inputs = Inputs { parent: parent.id, payload: id, leader: self.leader, time, lot };
        self.was_foreseen = is_valid && speculation.confirm(round, inputs, late);
        if is_valid && !self.was_foreseen {
            let (committee, me) = (self.committee.clone(), self.me);
            cx.out.work(Urgency::Now, move || {
                Done::Decided(Box::new(inputs.decide(&parent, &payload, &committee, me).with_late(late)))
            });
        }
    }
}
