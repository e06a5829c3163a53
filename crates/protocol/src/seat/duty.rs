//! A member's part in one epoch: it follows the rounds, and in those where it holds seats it leads and votes.
//!
//! [`Agreement`] says which votes are allowed. This file says when to cast them, and whom to tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use proofs::certificate::{Aggregate, BlockId, Certificate, Motion, Statement, Vote};
use proofs::codec::List;
use proofs::committee::Committee;
use proofs::pool::{MemberId, Pool};
use proofs::{PeerKey, Round, Time};

use super::Held;
use super::batch::BatchId;
use super::collector::{Collector, Counted};
use super::leader::Desk;
use super::pace::{BLOCK_GAP, CUT_TO_PROPOSAL_MAX, Pace};
use super::proposal::{Content, Date, Decided, Proposal, Proposed, Stage};
use super::route::{self, COLLECTORS};
use super::turn::Turn;
use crate::agreement::Agreement;
use crate::effect::Disk;
use crate::message::SeatMessage;
use crate::node::Context;
use crate::record::Shelved;
use crate::time::ms;

/// Votes and proposals for rounds further than this from ours are of no use, and are dropped.
const ROUNDS_NEAR: u32 = 4;
/// A notarized closing block is usually certified within this time, and so need not be proposed again.
const CLOSING_WAIT: Duration = ms(300);
/// Soon enough after a partition heals, and seldom enough not to keep a starved network starved.
const RESEND_MAX: Duration = ms(2000);

pub struct Duty {
    pub pool: Arc<Pool>,
    pub me: MemberId,
    pub agreement: Agreement,
    pub turn: Turn,
    pub collector: Collector,
    proposals: BTreeMap<Round, Proposed>,
    /// The newest round's, which a gatherer may be sent though it has no seat.
    newest_proposal: Option<Arc<Proposal>>,
    desks: BTreeMap<Round, Desk>,
    /// Our votes that are on disk, and so may be sent.
    sent: Vec<Vote>,
    /// The last round that we voted to skip.
    gave_up: Round,
    /// Members that have sent a forged certificate.
    forgers: BTreeSet<MemberId>,
}

impl Duty {
    pub fn start(cx: &mut Context, held: &mut Held, pool: Arc<Pool>, me: MemberId) -> Option<Self> {
        let (settings, epoch) = (cx.federation().settings, pool.epoch());
        let opening = cx.chain.header(settings.closing(epoch.previous()))?;
        let mut duty = Self {
            agreement: Agreement::new(opening.id(), settings.closing(epoch)),
            turn: Turn::new(cx.now.tick, &pool, Round(1), me, held),
            collector: Collector::default(),
            proposals: BTreeMap::new(),
            newest_proposal: None,
            desks: BTreeMap::new(),
            sent: Vec::new(),
            gave_up: Round(0),
            forgers: BTreeSet::new(),
            pool,
            me,
        };
        duty.follow_chain(cx);
        let recovered: Vec<_> =
            held.journal.recovered.extract_if(.., |each| each.statement.epoch == epoch).collect();
        duty.hear_certificates(cx, held, me, &recovered);
        for statement in held.journal.votes(epoch).collect::<Vec<_>>() {
            duty.recall(cx, held, statement);
        }
        Some(duty)
    }

    /// Takes in a vote that we cast before a restart. It is synced afresh, since it may have been read from a cache.
    pub fn recall(&mut self, cx: &mut Context, held: &mut Held, statement: Statement) {
        let Statement { epoch, round, motion } = statement;
        self.agreement.recall(round, motion);
        // Our pieces of a block were dropped when another was certified in its place, so we no longer vouch for it.
        let has_lost =
            |block: BlockId| cx.chain.header(block.height).is_some_and(|saved| saved.id() != block);
        // If an old disk has made us contradict ourselves, saying both again would only spread the harm.
        let contradicts = |other: Statement| other.round == round && other.motion.contradicts(&motion);
        if !motion.block().is_some_and(has_lost) && !held.journal.votes(epoch).any(contradicts) {
            held.journal.vote(statement, cx.out);
        }
    }

    pub fn follow_chain(&mut self, cx: &Context) {
        let Statement { epoch, round, motion } = cx.chain.tip().certified_by().statement;
        if epoch == self.pool.epoch() {
            self.agreement.learn(round, motion);
        }
    }

    fn is_near(&self, round: Round) -> bool {
        round.0.abs_diff(self.agreement.round().0) <= ROUNDS_NEAR
    }

    pub fn hear(&mut self, cx: &mut Context, held: &mut Held, from: MemberId, message: SeatMessage) {
        let now = cx.now.tick;
        match message {
            SeatMessage::Promise { round, batches, is_last, .. } => {
                self.desk(held, round)
                    .into_iter()
                    .for_each(|desk| desk.hear_promise(now, from, batches.clone(), is_last));
            }
            SeatMessage::Holding { round, batches, .. } => {
                self.desk(held, round).into_iter().for_each(|desk| desk.hear_holding(now, from, &batches));
            }
            SeatMessage::Proposal(proposal) => self.hear_proposal(cx, held, from, proposal),
            SeatMessage::Vote { vote, is_resent } => self.hear_vote(cx, held, from, vote, is_resent),
            SeatMessage::Certificates(all) => self.hear_certificates(cx, held, from, &all),
            SeatMessage::WantCertificates { from: round, .. } => {
                self.share_certificates(cx, held, [self.pool.key(from)], round);
            }
            _ => {}
        }
    }

    /// A round keeps the leader that it began with, though more may be certified meanwhile.
    pub fn leader(&self, held: &Held, committee: &Committee) -> MemberId {
        let begun =
            (committee.round() == self.turn.round()).then(|| self.pool.find(&self.turn.holder.leader));
        begun.flatten().unwrap_or_else(|| held.blocks.tip.leader(committee))
    }

    fn desk(&mut self, held: &Held, round: Round) -> Option<&mut Desk> {
        if !self.desks.contains_key(&round) && round >= self.agreement.round() && self.is_near(round) {
            let committee = Some(self.pool.committee(round));
            let committee = committee.filter(|committee| self.leader(held, committee) == self.me)?;
            self.desks.insert(round, Desk::new(committee));
        }
        self.desks.get_mut(&round)
    }

    fn hear_proposal(&mut self, cx: &mut Context, held: &mut Held, from: MemberId, proposal: Arc<Proposal>) {
        let (round, committee) = (proposal.round, self.pool.committee(proposal.round));
        if self.leader(held, &committee) != from || self.proposals.contains_key(&round) {
            return;
        }
        if round == self.turn.round() || round == self.turn.round().next() {
            self.newest_proposal = Some(proposal.clone());
        }
        if !committee.has(self.me) {
            return;
        }
        self.hear_certificates(cx, held, from, &proposal.certificates);
        if self.is_near(round) {
            if round == self.gave_up {
                held.pace.was_hasty();
            }
            let seats = committee.seats_of(self.me);
            self.proposals.insert(round, Proposed::new(cx, proposal, from, committee, seats));
        }
    }

    /// The batches that this round's block will take, once its leader has said.
    pub fn named(&self) -> Option<&[BatchId]> {
        let proposal =
            self.newest_proposal.as_ref().filter(|proposal| proposal.round == self.turn.round())?;
        Some(&proposal.content.as_ref()?.batches)
    }

    fn hear_vote(&mut self, cx: &mut Context, held: &mut Held, from: MemberId, vote: Vote, is_resent: bool) {
        let Statement { round, motion, .. } = vote.statement;
        if is_resent && round < self.agreement.round() {
            self.share_certificates(cx, held, [self.pool.key(from)], round);
        }
        if self.is_near(round) && (self.agreement.lacks(round, motion) || self.collector.has_ballot(round)) {
            let evidence = self.collector.hear(|| self.pool.committee(round), from, vote, cx.out);
            evidence.into_iter().for_each(|evidence| held.journal.accuse(evidence, cx.out));
        }
    }

    pub fn hear_certificates(
        &mut self,
        cx: &mut Context,
        held: &mut Held,
        from: MemberId,
        all: &[Aggregate],
    ) {
        for aggregate in all {
            let Statement { round, motion, .. } = aggregate.statement;
            // Agreement has no use for a round before the last certified, but its block may still need sealing.
            let would_seal = motion.block().is_some_and(|block| block.height > cx.chain.tip().height)
                && !held.journal.holds(&aggregate.statement);
            if (self.agreement.lacks(round, motion) || would_seal) && !self.forgers.contains(&from) {
                match aggregate.verify(&self.pool) {
                    Ok(certificate) => self.learn(cx, held, certificate),
                    Err(_) => _ = self.forgers.insert(from),
                }
            }
        }
    }

    fn learn(&mut self, cx: &mut Context, held: &mut Held, certificate: Certificate) {
        held.journal.keep(certificate, cx.out);
        self.agreement.learn(certificate.statement.round, certificate.statement.motion);
    }

    /// The certificates that we hold from `round` on, newest last, with the tip's in place of those that it ends.
    pub fn certificates<const MAX: usize>(
        &self,
        cx: &Context,
        held: &Held,
        round: Round,
    ) -> List<Aggregate, MAX> {
        let tip = Some(*cx.chain.tip().certified_by());
        let tip = tip.filter(|tip| tip.statement.epoch == self.pool.epoch() && tip.statement.round >= round);
        let later =
            held.journal.certificates(self.pool.epoch(), tip.map_or(round, |tip| tip.statement.round.next()));
        List::first_of(tip.into_iter().chain(later.map(|certificate| **certificate)))
    }

    fn share_certificates(
        &self,
        cx: &mut Context,
        held: &Held,
        to: impl IntoIterator<Item = PeerKey>,
        round: Round,
    ) {
        let certificates = self.certificates(cx, held, round);
        if !certificates.is_empty() {
            cx.out.send_all(to, SeatMessage::Certificates(certificates));
        }
    }

    pub fn counted(&mut self, cx: &mut Context, held: &mut Held, counted: &Counted) {
        tracing::debug!(
            round = counted.statement.round.0,
            motion = ?counted.statement.motion,
            is_done = counted.certificate.is_some(),
            spoilers = counted.spoilers.len(),
            "votes were counted"
        );
        self.collector.counted(counted, cx.out);
        if let Some(certificate) = counted.certificate {
            let to = route::certificate(&self.pool, self.me, &certificate.statement, &held.blocks.tip);
            cx.out.send_all(to, SeatMessage::Certificates(List::first_of([*certificate])));
            self.learn(cx, held, certificate);
        }
    }

    pub fn decided(&mut self, cx: &mut Context, held: &mut Held, decided: Decided) {
        let stage = decided.block.as_ref().map_or(Stage::Invalid, |(block, _)| Stage::Valid(block.state.id));
        let Some(proposed) = self.proposals.get_mut(&decided.round) else { return };
        (proposed.stage, proposed.decided_at) = (stage, cx.now.tick);
        if let Some((block, share)) = decided.block {
            cx.out.disk(Disk::Shelve(Shelved::Share(Box::new(block.state.leaf.clone()), share)));
            let crewmates = route::step(&proposed.committee, self.me, &block.state, cx.chain);
            cx.out.send_all(crewmates, SeatMessage::Step(block.step.clone()));
            held.blocks.add(cx, block);
        }
    }

    /// Sends a vote that the disk has confirmed.
    pub fn send(&mut self, cx: &mut Context, held: &Held, statement: Statement) {
        let Some(voting) = &cx.me.voting else { return };
        let vote = statement.sign(cx.federation().id, voting);
        self.sent.push(vote);
        let collectors = self.pool.committee(statement.round).collectors(COLLECTORS);
        cx.out.send_all(
            collectors.into_iter().map(|id| self.pool.key(id)),
            SeatMessage::Vote { vote, is_resent: false },
        );
        if statement.round == self.turn.round() {
            self.turn.resend_at = cx.now.tick + held.pace.resend_gap();
        }
    }

    /// Journals a vote, if agreement allowed one.
    fn cast(&mut self, cx: &mut Context, held: &mut Held, round: Round, motion: Option<Motion>) {
        if let Some(motion) = motion {
            held.journal.vote(Statement { epoch: self.pool.epoch(), round, motion }, cx.out);
        }
    }

    /// Does whatever has become possible.
    pub fn advance(&mut self, cx: &mut Context, held: &mut Held) {
        if self.agreement.round() != self.turn.round() {
            self.enter_round(cx, held);
        }
        let parent = self.agreement.parent();
        if self.turn.parent.as_ref().map(|parent| parent.notarized) != parent
            && let Some((parent, state)) =
                parent.and_then(|parent| Some((parent, held.blocks.state(parent.1)?)))
        {
            self.turn.set_parent(cx, &mut held.pace, parent, state.clone());
        }
        for proposed in self.proposals.values_mut() {
            proposed.advance(cx, self.turn.round(), &held.blocks, &held.stock);
        }
        self.certify(cx, held);
        let is_proposed = self.proposals.contains_key(&self.turn.round());
        if !is_proposed && !parent.is_some_and(|parent| self.agreement.is_closing(parent.1)) {
            self.turn.tell_leader(cx, &held.stock);
        }
        self.lead(cx, held);
        if self.turn.holder.is_on_duty() {
            self.vote(cx, held);
        }
        self.fetch_certificates(cx);
        if cx.is_time(self.turn.resend_at) {
            self.resend(cx, held);
        }
    }

    fn enter_round(&mut self, cx: &mut Context, held: &mut Held) {
        let (left, round) = (self.turn.round(), self.agreement.round());
        let was_skipped = self.agreement.parent().is_some_and(|(notarized, _)| notarized < left);
        self.adjust_pace(cx, &mut held.pace, was_skipped);
        self.turn.log_end(cx, self.proposals.get(&left), was_skipped);
        self.turn = Turn::new(cx.now.tick, &self.pool, round, self.me, held);
        if was_skipped {
            self.desks.values_mut().for_each(Desk::expect_more);
        }
        let oldest = round.minus(ROUNDS_NEAR);
        self.collector.forget_before(oldest);
        self.sent.retain(|vote| vote.statement.round >= oldest);
        self.desks = self.desks.split_off(&round);
        let tip = held.blocks.tip.id.height;
        self.proposals.retain(|round, proposed| *round >= oldest && proposed.proposal.parent.1.height >= tip);
    }

    /// Learns from the round that has just ended how long to wait in the next.
    fn adjust_pace(&self, cx: &Context, pace: &mut Pace, was_skipped: bool) {
        let left = self.turn.round();
        if was_skipped {
            // A leader that was known to be gone, or whose block was wrong, says nothing about the network.
            let is_explained = self
                .proposals
                .get(&left)
                .map_or(pace.silent.contains(&self.turn.holder.leader), |proposed| {
                    proposed.stage == Stage::Invalid || proposed.date == Date::Wrong
                });
            if !is_explained {
                pace.skipped();
            }
            if self.turn.holder.is_on_duty() && !self.proposals.contains_key(&left) {
                pace.silent.insert(self.turn.holder.leader);
            }
        } else {
            if self.gave_up == left && self.proposals.contains_key(&left) {
                pace.was_hasty();
            }
            if let Some(proposed) = self.proposals.get(&left) {
                self.turn
                    .busy_since()
                    .into_iter()
                    .for_each(|since| pace.proposing.note(proposed.heard_at.since(since)));
                if matches!(proposed.stage, Stage::Valid(_)) {
                    pace.voting.note(cx.now.tick.since(proposed.decided_at));
                }
            }
            // An idle leader waits on purpose, so then only the time since it proposed says anything.
            let proposed_at = self.proposals.get(&left).map(|proposed| proposed.heard_at);
            let since = if self.turn.is_busy() { Some(self.turn.entered_at) } else { proposed_at };
            pace.notarized(since.map(|since| cx.now.tick.since(since)));
        }
    }

    fn certify(&mut self, cx: &mut Context, held: &mut Held) {
        let Some((round, _)) = self.agreement.notarized().next_back() else { return };
        if self.agreement.is_voting() && self.turn.certified != Some(round) {
            self.turn.certified = Some(round);
            if self.pool.committee(round).has(self.me) {
                let motion = self.agreement.certify(round);
                self.cast(cx, held, round, motion);
            }
        }
    }

    fn lead(&mut self, cx: &mut Context, held: &mut Held) {
        if self.turn.holder.leader != cx.me.key || self.turn.own_proposal.is_some() {
            return;
        }
        let Some(parent) = self.agreement.parent() else { return };
        let content = if self.agreement.is_closing(parent.1) {
            if !cx.is_time(self.turn.entered_at + CLOSING_WAIT) {
                return;
            }
            None
        } else {
            let Some(content) = self.content(cx, held) else { return };
            Some(content)
        };
        let (epoch, round) = (self.pool.epoch(), self.turn.round());
        let certificates = self.certificates(cx, held, parent.0.max(round.minus(ROUNDS_NEAR)));
        let proposal = Arc::new(Proposal { epoch, round, parent, certificates, content });
        self.turn.own_proposal = Some(proposal.clone());
        self.turn.send_proposal(cx);
        if let Some((desk, content)) = self.desks.get(&round).zip(proposal.content.as_ref()) {
            let unseated = desk.left_out(&content.batches).filter(|id| !self.turn.committee().has(*id));
            let gatherers = Vec::from_iter(unseated.map(|id| self.pool.key(id)));
            cx.out.send_all(gatherers, SeatMessage::Proposal(proposal));
        }
    }

    /// The block to propose, once it is time.
    fn content(&mut self, cx: &mut Context, held: &mut Held) -> Option<Content> {
        let parent =
            self.turn.parent.as_ref().filter(|parent| Some(parent.notarized) == self.agreement.parent())?;
        let (state, due) = (parent.state.clone(), self.turn.due());
        // Transactions that are notarized but not certified are saved only by another block.
        let is_awaited = parent.notarized.0.next() < self.turn.round()
            || (parent.notarized != self.agreement.certified() && state.header().transactions > 0);
        let desk = self.desk(held, self.turn.round())?;
        let at = desk.propose_at(cx.now.tick, due, held.pace.patience(), &held.stock, &state);
        if !cx.is_time(if is_awaited && !desk.is_busy() { due + BLOCK_GAP } else { at }) {
            return None;
        }
        let batches = desk.choose(&held.stock, &state);
        tracing::debug!(
            round = self.turn.round().0,
            named = batches.len(),
            held = held.stock.all().count(),
            "proposing"
        );
        held.stock.vouch_for(&batches);
        let cut = Time(cx.now.wall.0.saturating_sub(CUT_TO_PROPOSAL_MAX.as_millis() as u64));
        let lot = cx.me.voting.as_ref()?.sign(&self.turn.committee().lot_digest());
        Some(Content { time: cut.max(state.header().time + BLOCK_GAP), lot, batches })
    }

    fn vote(&mut self, cx: &mut Context, held: &mut Held) {
        let round = self.turn.round();
        let proposed = self.proposals.get(&round);
        let skip_at = self.turn.skip_at(proposed, &held.pace);
        if let Some(Proposed { proposal, stage: Stage::Valid(block), date, .. }) = proposed
            && (*date == Date::Timely || *date == Date::Ahead && cx.is_time(self.turn.late_vote_at()))
        {
            let motion = self.agreement.notarize(round, proposal.parent, *block);
            self.cast(cx, held, round, motion);
        }
        if self.gave_up < round
            && self.agreement.is_voting()
            && cx.is_time(skip_at.max(held.voting_since + held.pace.patience()))
        {
            self.gave_up = round;
            let motion = self.agreement.skip();
            self.cast(cx, held, round, motion);
        }
    }

    /// A missing certificate is fetched. It never makes a block invalid.
    fn fetch_certificates(&mut self, cx: &mut Context) {
        let round = self.turn.round();
        let proposal = self.proposals.get(&round).map(|proposed| &proposed.proposal);
        let is_unjustified =
            proposal.is_some_and(|proposal| !self.agreement.may_extend(round, proposal.parent));
        if (is_unjustified || self.agreement.parent().is_none()) && cx.is_time(self.turn.ask_at) {
            self.turn.ask_at = cx.wake_by(cx.now.tick + BLOCK_GAP);
            let anyone = cx.pick(self.turn.committee().holders()).map(|id| self.pool.key(*id));
            self.want_certificates(
                cx,
                anyone.into_iter().chain(is_unjustified.then_some(self.turn.holder.leader)),
            );
        }
    }

    fn want_certificates(&self, cx: &mut Context, from: impl IntoIterator<Item = PeerKey>) {
        let (epoch, round) = (self.pool.epoch(), self.agreement.certified().0.next());
        cx.out.send_all(from, SeatMessage::WantCertificates { epoch, from: round });
    }

    /// Says everything again, each time to more members, until the round ends.
    fn resend(&mut self, cx: &mut Context, held: &Held) {
        self.turn.resends += 1;
        self.turn.resend_at =
            cx.wake_by(cx.now.tick + (held.pace.resend_gap() * self.turn.resends).min(RESEND_MAX));
        // With a third of the seats gone, the round fails if even one of the rest has missed this.
        self.turn.send_proposal(cx);
        let round = self.turn.round();
        let votes: Vec<_> = self.sent.iter().filter(|vote| vote.statement.round == round).collect();
        if votes.is_empty() {
            let anyone = cx.pick(self.turn.committee().holders()).map(|id| self.pool.key(*id));
            return self.want_certificates(cx, anyone);
        }
        let to = route::resent_vote(self.turn.committee(), self.turn.resends);
        self.share_certificates(cx, held, to.iter().copied(), round.previous());
        for vote in votes {
            cx.out.send_all(to.iter().copied(), SeatMessage::Vote { vote: *vote, is_resent: true });
        }
    }

    /// The notarized blocks whose state this member needs.
    pub fn targets(&self) -> impl Iterator<Item = BlockId> {
        let round = self.turn.round();
        let proposed = self.proposals.get(&round).map(|proposed| proposed.proposal.parent);
        let proposed = proposed.filter(|parent| self.agreement.may_extend(round, *parent));
        let latest = self.agreement.notarized().next_back();
        [Some(self.agreement.certified()), latest, proposed].into_iter().flatten().map(|(_, block)| block)
    }

    /// Whether we are still working on a block whose round has ended without waiting for us.
    pub fn is_deciding_late(&self) -> bool {
        let mut ended = self.proposals.range(..self.turn.round());
        ended.any(|(_, proposed)| matches!(proposed.stage, Stage::Waiting { .. } | Stage::Deciding))
    }
}
