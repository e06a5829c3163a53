//! Proposals, and deciding the block that each one names.
//!
//! A proposal holds only a block's inputs. Every seat works out the outcomes, the pieces and the header for
//! itself, at the same time as the leader does, so a leader has no result to lie about.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::bls::BlsSignature;
use proofs::certificate::{Aggregate, BlockId};
use proofs::codec::List;
use proofs::committee::{Committee, SEATS, Seats};
use proofs::pieces::Share;
use proofs::pool::MemberId;
use proofs::{Epoch, Round, Time};

use super::Done;
use super::blocks::Blocks;
use super::pace::{BLOCK_GAP, CLOCK_SKEW_MAX};
use super::stock::Stock;
use crate::agreement::Notarized;
use crate::effect::Urgency;
use crate::ledger::{BLOCK_WEIGHT_MAX, Block, Opening};
use crate::message::{BatchIds, SeatMessage};
use crate::node::Context;
use crate::time::{Tick, ms};

/// A batch that a proposal names is probably just behind it, so it is not asked for at once.
const BATCH_GRACE: Duration = ms(60);
/// The more seats there are, the longer it takes to reach the last, and the more would all ask the leader.
const GRACE_A_MEMBER: Duration = Duration::from_micros(500);
const ASK_AGAIN: Duration = ms(300);

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub epoch: Epoch,
    pub round: Round,
    pub parent: Notarized,
    /// The latest of the certificates that justify the parent. A seat asks for any others that it lacks.
    pub certificates: List<Aggregate, 8>,
    /// Nothing, if the parent is the closing block and is only being proposed again.
    pub content: Option<Content>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Content {
    pub time: Time,
    pub lot: BlsSignature,
    pub batches: BatchIds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Waiting { ask_at: Tick },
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
    /// When all of its batches were here.
    pub supplied_at: Option<Tick>,
    /// The same, until its block has been decided.
    pub decided_at: Tick,
    pub stage: Stage,
    /// A block with a wrong time is still decided, since others may notarize it, but gets no vote of ours.
    pub date: Date,
    pub committee: Committee,
    leader: MemberId,
    seats: Seats,
}

pub struct Decided {
    pub epoch: Epoch,
    pub round: Round,
    /// The block and our pieces of it, unless the proposal was invalid.
    pub block: Option<(Block, Share)>,
}

fn grace(committee: &Committee) -> Duration {
    BATCH_GRACE + GRACE_A_MEMBER * committee.pool().members().len().min(SEATS) as u32
}

impl Proposed {
    pub fn new(
        cx: &Context,
        proposal: Arc<Proposal>,
        leader: MemberId,
        committee: Committee,
        seats: Seats,
    ) -> Self {
        let closing = cx.federation().settings.closing(proposal.epoch);
        let stage = match (&proposal.content, proposal.parent.1) {
            (None, parent) if parent.height == closing => Stage::Valid(parent),
            (Some(_), parent) if parent.height < closing => {
                Stage::Waiting { ask_at: cx.now.tick + grace(&committee) }
            }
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
            stage,
            date,
            committee,
            leader,
            seats,
        }
    }

    /// Starts deciding the block once its parent's state and all of its batches are here, as of `round`.
    pub fn advance(&mut self, cx: &mut Context, round: Round, blocks: &Blocks, stock: &Stock) {
        let (Stage::Waiting { ask_at }, Some(content)) = (self.stage, &self.proposal.content) else { return };
        // Witnesses are checked for the sake of a vote, and a round that is over gets none.
        let checkers = if round > self.proposal.round { Seats::default() } else { self.seats };
        let batches = content.batches.iter().map(|id| stock.checked_for(id, checkers).cloned());
        let batches = batches.collect::<Option<Vec<_>>>();
        let (pool, leader) = (self.committee.pool().clone(), self.leader);
        let Some(batches) = batches else {
            if cx.is_time(ask_at) && !stock.has_unchecked_before(ask_at) {
                // The leader first, and then whoever else may have told it that they hold them.
                let is_first = ask_at == self.heard_at + grace(&self.committee);
                let holder = cx.pick(self.committee.holders()).filter(|_| !is_first).unwrap_or(&leader);
                cx.out.send(
                    pool.key(*holder),
                    SeatMessage::WantBatches(stock.lacking(&content.batches, checkers)),
                );
                self.stage = Stage::Waiting { ask_at: cx.wake_by(cx.now.tick + ASK_AGAIN) };
            }
            return;
        };
        self.supplied_at.get_or_insert(cx.now.tick);
        let Some(parent) = blocks.state(self.proposal.parent.1).cloned() else { return };

        if self.date == Date::Ahead && content.time != parent.header().time + BLOCK_GAP {
            self.date = Date::Wrong;
        }
        let is_valid = content.time >= parent.header().time + BLOCK_GAP
            && cx.federation().settings.epoch_of(parent.id.height.next()) == pool.epoch()
            && content.batches.iter().collect::<BTreeSet<_>>().len() == batches.len()
            && batches.iter().map(|batch| batch.weight()).sum::<usize>() <= BLOCK_WEIGHT_MAX;
        self.stage = if is_valid { Stage::Deciding } else { Stage::Invalid };
        if is_valid {
            let opening = Opening { round: self.proposal.round, time: content.time, lot: content.lot };
            let (digest, seats) = (self.committee.lot_digest(), self.seats);
            cx.out.work(Urgency::Now, move || {
                let is_leaders_lot = opening.lot.is_by([&pool.member(leader).voting], &digest);
                let ran = is_leaders_lot.then(|| parent.decide(&pool, &opening, &batches));
                let block = ran.map(|ran| (ran.block, ran.coded.share(seats)));
                Done::Decided(Box::new(Decided { epoch: pool.epoch(), round: opening.round, block }))
            });
        }
    }
}
