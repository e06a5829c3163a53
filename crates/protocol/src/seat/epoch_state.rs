//! A member's part in one epoch: it follows the rounds, and in those where it holds seats it leads and votes.
//!
//! [`Agreement`] says which votes are allowed. This file says when to cast them, and whom to tell.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::certificate::{Aggregate, Certificate, Statement, Vote, VoteKind};
use proofs::codec::List;
use proofs::committee::Committee;
use proofs::pool::{MemberId, Pool};
use proofs::{BlockId, Leaf, PeerKey, Round, Rule, Time};

use super::blocks::send_delta;
use super::collector::{Collector, Counted};
use super::decision::Decided;
use super::deferred::{self, Deferred};
use super::proposal::{Proposed, Stage};
use super::route::{self, COLLECTORS};
use super::speculation::Speculation;
use super::{Held, Host, timings};
use crate::agreement::{Agreement, Notarized};
use crate::consensus::{BLOCK_GAP, PROBE_ROUNDS, Pacemaker, Progress, Schedule, Upload};
use crate::dissemination::{Payloads, Supply};
use crate::fresh::{Gathered, Indexer};
use crate::mempool::Builder;
use crate::runtime::{Context, Disk, Tick};
use crate::storage::BlockStoreItem;
use crate::wire::{Content, Portion, Proposal, SeatMessage};

/// Votes and proposals for rounds further than this from ours are of no use, and are dropped.
const ROUNDS_NEAR: u32 = 4;
/// A question for certificates goes back this far before the first that is lacking, since one of those rounds may have
/// been certified. A round has two certificates at most, so they take up a quarter of an answer.
const ROUNDS_ASKED_AGAIN: u32 = 32;
/// A round is long after this many resends, which take 15 to 20 s.
const LONG_ROUND_RESENDS: u32 = 10;
/// The gap between questions for certificates doubles after every so many in vain, and at most so many times.
const ASKS_TO_DOUBLE: u32 = 3;
const ASK_DOUBLINGS_MAX: u32 = 4;

pub struct EpochState {
    pub pool: Arc<Pool>,
    pub me: MemberId,
    pub agreement: Agreement,
    pub schedule: Schedule,
    pub collector: Collector,
    pub builder: Builder,
    pub payloads: Payloads,
    pub deferred: Deferred,
    pub speculation: Speculation,
    turn: RoundActions,
    proposals: BTreeMap<Round, Proposed>,
    /// What each round's collectors say that they have decided, if we lead the round after.
    announced: BTreeMap<(Round, MemberId), (BlockId, Box<Leaf>)>,
    nonces: Gathered,
    pub indexer: Indexer,
    /// Our votes that are on disk, and so may be sent.
    sent: Vec<Vote>,
    /// The last round that we voted to skip.
    gave_up: Round,
    /// Members that have sent a forged certificate.
    pub forgers: BTreeSet<MemberId>,
}

/// What we have done in the present round.
#[derive(Default)]
struct RoundActions {
    /// The block whose state the schedule has as the parent, and since when.
    parent: Option<(Notarized, Tick)>,
    /// The block by whose date the round is timed, and that date. Both may be known before that state is here.
    dated: Option<(Notarized, Time)>,
    own_proposal: Option<Arc<Proposal>>,
    voted_at: Option<Tick>,
    /// The earlier round that we have last thought of certifying.
    certified: Option<Round>,
    /// When to say again what we have said in this round, and how often we have.
    resend_at: Tick,
    resends: u32,
    /// When to ask for certificates that are missing, and how often we have since we last learned one.
    ask_at: Tick,
    asks_in_vain: u32,
}

fn begin(now: Tick, committee: Committee, me: MemberId, held: &Held) -> (Schedule, RoundActions) {
    let schedule = Schedule::new(committee, me, &held.blocks.tip, held.pacemaker.enter(now));
    let (resend_at, ask_at) = (held.pacemaker.first_resend_at(now), now + BLOCK_GAP * 2 / 5);
    (schedule, RoundActions { resend_at, ask_at, ..RoundActions::default() })
}

impl EpochState {
    pub fn start(
        cx: &mut Context<impl Host>,
        held: &mut Held,
        pool: Arc<Pool>,
        me: MemberId,
    ) -> Option<Self> {
        let (settings, epoch) = (cx.federation().settings, pool.epoch());
        let opening = cx.chain.header(settings.closing(epoch.previous()))?;
        let (schedule, turn) = begin(cx.now.tick, pool.committee(Round(1)), me, held);
        let mut duty = Self {
            agreement: Agreement::new(opening.id(), settings.closing(epoch)),
            schedule,
            turn,
            collector: Collector::default(),
            proposals: BTreeMap::new(),
            announced: BTreeMap::new(),
            nonces: Gathered::default(),
            indexer: Indexer::default(),
            builder: Builder::default(),
            payloads: Payloads::default(),
            deferred: Deferred::default(),
            speculation: Speculation::default(),
            sent: Vec::new(),
            gave_up: Round(0),
            forgers: BTreeSet::new(),
            pool,
            me,
        };
        duty.follow_chain(cx);
        let recovered: Vec<_> =
            held.wal.recovered.extract_if(.., |each| each.statement.epoch == epoch).collect();
        duty.handle_certificates(cx, held, me, &recovered);
        for statement in held.wal.votes(epoch).collect::<Vec<_>>() {
            duty.recall(cx, held, statement);
        }
        Some(duty)
    }

    /// Takes in a vote that we cast before a restart. It is synced afresh, since it may have been read from a cache.
    pub fn recall(&mut self, cx: &mut Context<impl Host>, held: &mut Held, statement: Statement) {
        let Statement { epoch, round, vote_kind } = statement;
        self.agreement.recall(round, vote_kind);
        // Our pieces of a block were dropped when another was certified in its place, so we no longer vouch for it.
        let has_lost =
            |block: BlockId| cx.chain.header(block.height).is_some_and(|saved| saved.id() != block);
        // If an old disk has made us contradict ourselves, saying both again would only spread the harm.
        let contradicts = |other: Statement| other.round == round && other.vote_kind.contradicts(&vote_kind);
        if !vote_kind.block().is_some_and(has_lost) && !held.wal.votes(epoch).any(contradicts) {
            held.wal.vote(statement, cx.out);
        }
    }

    pub fn follow_chain(&mut self, cx: &Context<impl Host>) {
        let Statement { epoch, round, vote_kind } = cx.chain.tip().certified_by().statement;
        if epoch == self.pool.epoch() {
            self.agreement.learn(round, vote_kind);
        }
    }

    fn is_near(&self, round: Round) -> bool {
        round.0.abs_diff(self.agreement.round().0) <= ROUNDS_NEAR
    }

    pub fn receive(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        from: MemberId,
        message: SeatMessage,
    ) {
        match message {
            SeatMessage::Part(part) => {
                self.builder.handle_part((&self.schedule, &held.blocks.tip), held.cap.weight(), from, part)
            }
            SeatMessage::NonceRoots(roots) => {
                self.nonces.receive(cx.now.tick, &self.schedule, from, roots, false)
            }
            SeatMessage::SpareRoots(roots) => {
                self.nonces.receive(cx.now.tick, &self.schedule, from, roots, true)
            }
            SeatMessage::IndexSignature(statement, signature) => {
                self.indexer.handle_signature(cx, from, (statement, signature), &self.collector.shunned)
            }
            SeatMessage::FoldCertificate { certificate, .. } => {
                self.builder.handle_certificate(&self.schedule, &held.blocks.tip, from, *certificate)
            }
            SeatMessage::Shred { shred, relay } => {
                self.payloads.handle_shred(cx, &self.schedule, from, (Portion::Last, shred), relay)
            }
            SeatMessage::Instalment { number, shred, relay } => self.payloads.handle_shred(
                cx,
                &self.schedule,
                from,
                (Portion::Instalment(number), shred),
                relay,
            ),
            SeatMessage::WantShreds { round, held, .. } => {
                self.payloads.handle_want(cx, from, (round, Portion::Last), held)
            }
            SeatMessage::WantInstalment { round, number, held, .. } => {
                self.payloads.handle_want(cx, from, (round, Portion::Instalment(number)), held)
            }
            SeatMessage::Proposal(proposal) => self.handle_proposal(cx, held, from, proposal),
            SeatMessage::Decided(leaf) => {
                let round = leaf.header.round;
                if self.is_near(round)
                    && self.schedule.leader_of(round.next()) == Some(self.me)
                    && self.pool.committee(round).collectors(COLLECTORS).contains(&from)
                    && leaf.is_well_formed()
                {
                    self.announced.entry((round, from)).or_insert_with(|| (leaf.id(), leaf));
                }
            }
            SeatMessage::Vote { vote, is_resent } => self.handle_vote(cx, held, from, vote, is_resent),
            SeatMessage::Certificates(all) => self.handle_certificates(cx, held, from, &all),
            SeatMessage::WantCertificates { from: round, .. } => {
                self.share_certificates(cx, held, [self.pool.key(from)], round);
            }
            _ => {}
        }
    }

    fn handle_proposal(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        from: MemberId,
        proposal: Arc<Proposal>,
    ) {
        let (round, committee) = (proposal.round, self.pool.committee(proposal.round));
        let leader = self.schedule.leader_of(round).unwrap_or_else(|| held.blocks.tip.leader(&committee));
        if leader != from || self.proposals.contains_key(&round) || !committee.has(self.me) {
            return;
        }
        self.handle_certificates(cx, held, from, &proposal.certificates);
        self.follow_rounds(cx, held);
        if self.is_near(round) {
            if round == self.gave_up {
                held.pacemaker.was_hasty();
            }
            if let Some(content) = &proposal.content {
                self.payloads.expect(cx, self.me, &committee, from, content.payload);
            }
            self.proposals.insert(round, Proposed::new(cx, proposal, from, committee, self.me));
        }
    }

    fn handle_vote(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        from: MemberId,
        vote: Vote,
        is_resent: bool,
    ) {
        let Statement { round, vote_kind, .. } = vote.statement;
        if is_resent && round < self.agreement.round() {
            self.share_certificates(cx, held, [self.pool.key(from)], round);
        }
        if matches!(vote_kind, VoteKind::Notarize(_))
            && round < self.agreement.round()
            && self.agreement.latest().0 < round
        {
            held.pacemaker.late_votes.heard();
        }
        if self.is_near(round) && (self.agreement.lacks(round, vote_kind) || self.collector.has_ballot(round))
        {
            let evidence = self.collector.receive(|| self.pool.committee(round), from, vote, cx.out);
            evidence.into_iter().for_each(|evidence| held.wal.accuse(evidence, cx.out));
        }
    }

    pub fn handle_certificates(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        from: MemberId,
        all: &[Aggregate],
    ) {
        for aggregate in all {
            let Statement { round, vote_kind, .. } = aggregate.statement;
            // Agreement has no use for a round before the last certified, but its block may still need sealing.
            let would_seal = vote_kind.block().is_some_and(|block| block.height > cx.chain.tip().height)
                && !held.wal.holds(&aggregate.statement);
            if (self.agreement.lacks(round, vote_kind) || would_seal) && !self.forgers.contains(&from) {
                if self.may_defer(cx, held, from, aggregate.statement) {
                    self.deferred.hold(from, *aggregate);
                } else {
                    self.check(cx, held, from, *aggregate);
                }
            }
        }
    }

    fn check(&mut self, cx: &mut Context<impl Host>, held: &mut Held, from: MemberId, aggregate: Aggregate) {
        match aggregate.verify(&self.pool) {
            Ok(certificate) => self.learn(cx, held, certificate),
            Err(_) => _ = self.forgers.insert(from),
        }
    }

    /// Whether nothing that we are about to do would rely on a certificate for `statement`.
    fn may_defer(&self, cx: &Context<impl Host>, held: &Held, from: MemberId, statement: Statement) -> bool {
        let Statement { epoch, round, vote_kind: VoteKind::Certify(block) } = statement else { return false };
        let is_routine = self.deferred.is_allowed
            && epoch == self.pool.epoch()
            && round.0.abs_diff(self.agreement.certified().0.0) <= deferred::ROUNDS_MAX
            && cx.federation().settings.closing(epoch).since(block.height) >= deferred::CLOSING_BLOCKS;
        if !is_routine {
            return false;
        }
        let committee = self.pool.committee(round);
        let has_seat = |round| self.pool.committee(round).has(self.me);
        let is_met = |block| {
            block == self.agreement.certified().1 || self.deferred.votes_for(block, |_| false).is_some()
        };
        // From anyone else, it is checked. Or one liar could have the whole pool persist false votes for most blocks.
        committee.collectors(COLLECTORS).into_iter().chain([self.schedule.leader()]).any(|id| id == from)
            && !held.feeder.has_subscribers(committee.seats_of(self.me))
            && (round < self.agreement.round() || !self.agreement.round().through(round.next()).any(has_seat))
            // A missing step is asked for only once its block is known to be notarized, and a member must refuse a
            // revoked key from the next block.
            && (is_met(block) || held.blocks.any_step(block).is_some_and(|step| is_met(step.leaf.parent()) && step.keeps_enrolments()))
    }

    /// Checks the newest deferred certificate that is true. Returns whether there was one.
    pub fn check_deferred(&mut self, cx: &mut Context<impl Host>, held: &mut Held) -> bool {
        let before = self.agreement.certified();
        while let Some((from, aggregate)) = self.deferred.take_newest(self.agreement.certified().0) {
            if !self.forgers.contains(&from) {
                self.check(cx, held, from, aggregate);
            }
        }
        self.agreement.certified() != before
    }

    /// Whether we lack a certificate that the present round's proposal relies on.
    fn is_unjustified(&self) -> bool {
        let round = self.schedule.round();
        self.proposals.get(&round).is_some_and(|each| !self.agreement.may_extend(round, each.proposal.parent))
    }

    /// Whether a vote of ours may be waiting for a certificate.
    pub fn lacks_certificates(&self) -> bool {
        self.is_unjustified() || self.agreement.parent().is_none()
    }

    fn learn(&mut self, cx: &mut Context<impl Host>, held: &mut Held, certificate: Certificate) {
        held.wal.compare_seats(&certificate, &self.pool, self.me, cx.out);
        held.wal.keep(certificate, cx.out);
        (self.turn.ask_at, self.turn.asks_in_vain) = (self.turn.ask_at.min(cx.now.tick + BLOCK_GAP), 0);
        if matches!(certificate.statement.vote_kind, VoteKind::Certify(_)) {
            cx.chain.checked = Some(certificate);
        }
        self.agreement.learn(certificate.statement.round, certificate.statement.vote_kind);
    }

    /// The certificates that we hold from `round` on, newest last, with the tip's in place of those that it ends.
    pub fn certificates<const MAX: usize>(
        &self,
        cx: &Context<impl Host>,
        held: &Held,
        round: Round,
    ) -> List<Aggregate, MAX> {
        let tip = Some(*cx.chain.tip().certified_by());
        let tip = tip.filter(|tip| tip.statement.epoch == self.pool.epoch() && tip.statement.round >= round);
        let later =
            held.wal.certificates(self.pool.epoch(), tip.map_or(round, |tip| tip.statement.round.next()));
        List::first_of(tip.into_iter().chain(later.map(|certificate| **certificate)))
    }

    fn share_certificates(
        &self,
        cx: &mut Context<impl Host>,
        held: &Held,
        to: impl IntoIterator<Item = PeerKey>,
        round: Round,
    ) {
        let certificates = self.certificates(cx, held, round);
        if !certificates.is_empty() {
            cx.out.send_all(to, SeatMessage::Certificates(certificates));
        }
    }

    pub fn counted(&mut self, cx: &mut Context<impl Host>, held: &mut Held, counted: &Counted) {
        tracing::debug!(
            round = counted.statement.round.0,
            vote_kind = ?counted.statement.vote_kind,
            is_done = counted.result.is_ok(),
            spoilers = counted.result.as_ref().err().map_or(0, |sifted| sifted.spoilers.len()),
            "votes were counted"
        );
        self.collector.counted(counted, cx.out);
        if let Ok(certificate) = counted.result {
            let to = route::certificate(&self.pool, self.me, &certificate.statement, &held.blocks.tip);
            cx.out.send_all(to, SeatMessage::Certificates(List::first_of([*certificate])));
            self.learn(cx, held, certificate);
        }
    }

    pub fn decided(&mut self, cx: &mut Context<impl Host>, held: &mut Held, decided: Decided) {
        let stage = decided.block.as_ref().map_or(Stage::Invalid, |(block, _)| Stage::Valid(block.state.id));
        let Some(proposed) = self.proposals.get_mut(&decided.round) else { return };
        (proposed.stage, proposed.decided_at) = (stage, cx.now.tick);
        if let Some((block, share)) = decided.block {
            cx.out.disk(Disk::Persist(BlockStoreItem::Share(Box::new(block.state.leaf.clone()), share)));
            let crewmates = route::step(&proposed.committee, self.me, &block.state, cx.chain);
            send_delta(cx, crewmates, block.step.clone());
            let leader = route::header(&proposed.committee, self.me, &block.state);
            let leader = leader.filter(|_| self.pool.protocol().has(Rule::KeptDates));
            leader
                .into_iter()
                .for_each(|to| cx.out.send(to, SeatMessage::Decided(Box::new(block.state.leaf.clone()))));
            timings::report(cx, &held.pacemaker, (&proposed.committee, self.me), &block.state);
            held.blocks.add(cx, block);
        }
    }

    /// Sends a vote that the disk has confirmed.
    pub fn send(&mut self, cx: &mut Context<impl Host>, held: &Held, statement: Statement) {
        let Some(voting) = &cx.me.voting else { return };
        let vote = statement.sign(cx.federation().id, voting);
        self.sent.push(vote);
        let mut collectors = Vec::from_iter(self.pool.committee(statement.round).collectors(COLLECTORS));
        // If this vote is late, all the seats that are next to wait for late votes must know.
        if matches!(statement.vote_kind, VoteKind::Notarize(_))
            && held.pacemaker.late_votes.is_probe(statement.round)
        {
            let next = self.pool.committee(statement.round.plus(PROBE_ROUNDS)).members().into_iter();
            collectors.extend(Vec::from_iter(next.filter(|member| !collectors.contains(member))));
        }
        cx.out.send_all(
            collectors.into_iter().map(|id| self.pool.key(id)),
            SeatMessage::Vote { vote, is_resent: false },
        );
        if statement.round == self.schedule.round() {
            self.turn.voted_at.get_or_insert(cx.now.tick);
            self.turn.resend_at = cx.now.tick + held.pacemaker.resend_gap(1);
        }
    }

    /// Logs a vote, if agreement allowed one.
    fn cast(
        &mut self,
        cx: &mut Context<impl Host>,
        held: &mut Held,
        round: Round,
        vote_kind: Option<VoteKind>,
    ) {
        if let Some(vote_kind) = vote_kind {
            held.wal.vote(Statement { epoch: self.pool.epoch(), round, vote_kind }, cx.out);
        }
    }

    /// Brings the schedule up to the round that agreement has reached, and gives it the parent once that is here.
    pub fn follow_rounds(&mut self, cx: &mut Context<impl Host>, held: &mut Held) {
        if self.agreement.round() != self.schedule.round() {
            self.enter_round(cx, held);
        }
        let parent = self.agreement.parent();
        if self.turn.parent.map(|(parent, _)| parent) != parent {
            self.schedule.parent = parent.and_then(|(_, block)| held.blocks.state(block)).cloned();
            self.turn.parent = parent.zip(self.schedule.parent.as_ref().map(|_| cx.now.tick));
        }
        if self.turn.dated.map(|(parent, _)| parent) != parent {
            let announced = |block| Some(&self.announced.values().find(|(id, _)| *id == block)?.1.header);
            let ahead = parent.and_then(|(_, block)| {
                held.blocks.any_step(block).map(|step| &step.leaf.header).or_else(|| announced(block))
            });
            let header = self.schedule.parent.as_ref().map(|state| state.header());
            let header = header.or(ahead.filter(|header| route::is_slow_to_decide(header)));
            self.turn.dated = parent.zip(header.map(|header| header.time));
            if let Some(((round, _), header)) = parent.zip(header) {
                let (entered_at, follows_skip) =
                    (self.schedule.timing.entered_at, round.next() < self.schedule.round());
                self.schedule.timing = held.pacemaker.time(cx.now, entered_at, header, follows_skip);
            }
        }
    }

    /// Does whatever has become possible.
    pub fn advance(&mut self, cx: &mut Context<impl Host>, held: &mut Held) {
        for (round, proposed) in &mut self.proposals {
            proposed.advance(
                cx,
                &held.blocks,
                &self.payloads,
                &mut self.speculation,
                self.agreement.may_fill(*round),
            );
        }
        while let Some(decided) = self.speculation.poll_decided() {
            self.decided(cx, held, decided);
            cx.wake_by(cx.now.tick);
        }
        self.speculation.advance(cx, &self.schedule, &held.blocks, &self.payloads);
        self.certify(cx, held);
        // Transactions that are notarized but not certified are saved only by another block.
        let is_awaited = self.agreement.parent() != Some(self.agreement.certified())
            && self.schedule.parent.as_ref().is_some_and(|parent| parent.header().transactions > 0);
        if self.nonces.is_urgent(self.schedule.round()) {
            self.builder.wake(&self.schedule);
        }
        self.builder.advance(
            cx,
            (&self.schedule, &held.pacemaker, &self.payloads),
            (&held.blocks.tip, is_awaited),
            held.cap.limits(),
            |round| self.agreement.may_fill(round),
        );
        // Seats sign no index once they have voted, so the request goes ahead of the proposal.
        if self.schedule.leader() == self.me && self.turn.own_proposal.is_none() {
            self.indexer.advance(cx, &self.schedule, &mut self.nonces, &self.collector.shunned);
            self.lead(cx, held);
        }
        if self.schedule.is_on_duty() {
            self.payloads.advance(cx, &self.schedule, &held.pacemaker);
            self.vote(cx, held);
        }
        self.fetch_certificates(cx);
        if cx.is_time(self.turn.resend_at) {
            self.resend(cx, held);
        }
    }

    fn enter_round(&mut self, cx: &mut Context<impl Host>, held: &mut Held) {
        let (left, round) = (self.schedule.round(), self.agreement.round());
        let was_skipped = self.agreement.parent().is_some_and(|(notarized, _)| notarized < left);
        self.note_waits(cx.now.tick, &mut held.pacemaker, was_skipped);
        if was_skipped {
            self.note_skip(held)
        } else if self.agreement.is_voting() && held.voting_since < self.schedule.timing.entered_at {
            // A round that waited for its seats to start says nothing of how long rounds take.
            self.note_block(cx, &mut held.pacemaker);
            if self.schedule.is_on_duty() {
                self.note_duty(cx.now.tick, held);
            }
            // The next leader hears of both ends of the round as soon as its seats do, and may never hold a seat.
            let is_timed =
                self.schedule.is_on_duty() || self.schedule.leader_of(left.next()) == Some(self.me);
            if self.schedule.timing.is_busy && is_timed {
                held.cap.note_voting(cx.now.tick.since(self.schedule.timing.due));
            }
        }
        self.log_end(cx, was_skipped);
        // A root that came this early is most likely in the last round's block, and otherwise its batcher sends it again.
        self.nonces.forgo_index(round, self.schedule.timing.due.minus(2 * held.pacemaker.hop()));
        (self.schedule, self.turn) = begin(cx.now.tick, self.pool.committee(round), self.me, held);
        self.payloads.enter_round(round);
        self.speculation.enter_round(round);
        let oldest = round.minus(ROUNDS_NEAR);
        self.collector.forget_before(oldest);
        self.announced.retain(|(round, _), _| *round >= oldest);
        self.sent.retain(|vote| vote.statement.round >= oldest);
        let tip = held.blocks.tip.id.height;
        self.proposals.retain(|round, proposed| *round >= oldest && proposed.proposal.parent.1.height >= tip);
    }

    /// Learns from the round that has just ended whether large payloads or late votes need more time.
    fn note_waits(&self, now: Tick, pacemaker: &mut Pacemaker, was_skipped: bool) {
        let (round, took) = (self.schedule.round(), now.since(self.schedule.timing.entered_at));
        let (proposed, upload) =
            (self.proposals.get(&round), self.payloads.upload(&self.schedule, pacemaker));
        if was_skipped {
            let is_missed =
                matches!(self.payloads.supply(round), Supply::Short) || self.turn.own_proposal.is_some();
            pacemaker.uploads.missed(if is_missed { upload } else { Upload::default() }, took);
            // A member with no seat cannot tell whether there was a block to wait for.
            let has_waited =
                !self.schedule.is_on_duty() || proposed.is_some_and(|it| matches!(it.stage, Stage::Valid(_)));
            pacemaker.late_votes.skipped(self.agreement.round(), has_waited.then_some(took));
        } else {
            pacemaker.uploads.came(upload, took);
            pacemaker.late_votes.notarized(took);
        }
        pacemaker.uploads.weigh(self.pool.roster().crews.iter().map(|id| self.pool.member(*id).broker));
    }

    /// Learns from the round that has just been skipped.
    fn note_skip(&self, held: &mut Held) {
        let (proposed, leader) =
            (self.proposals.get(&self.schedule.round()), self.pool.key(self.schedule.leader()));
        // A leader that was known to be gone, or whose block was wrong, says nothing about the network.
        let is_explained = proposed.map_or(held.pacemaker.silent.contains(&leader), |proposed| {
            proposed.progress(self.schedule.timing).is_none()
        });
        let are_many = !is_explained && held.pacemaker.skipped();
        // Our own link may be too slow for what others can send.
        if are_many || self.turn.own_proposal.is_some() {
            held.cap.halve();
        }
        if self.schedule.is_on_duty() && proposed.is_none() {
            held.pacemaker.silent.insert(leader);
        }
    }

    /// Learns from the round that has just been notarized how long its steps took.
    fn note_block(&self, cx: &Context<impl Host>, pacemaker: &mut Pacemaker) {
        let (timing, proposed) = (self.schedule.timing, self.proposals.get(&self.schedule.round()));
        let had_given_up = self.gave_up == self.schedule.round();
        if let Some(proposed) = proposed {
            if had_given_up {
                pacemaker.was_hasty();
            }
            if timing.is_busy {
                pacemaker.proposing.note(proposed.heard_at.since(timing.due));
            }
            if matches!(proposed.stage, Stage::Valid(_)) {
                pacemaker.voting.note(cx.now.tick.since(proposed.decided_at));
            }
        }
        // An idle leader waits on purpose, so then only the time since it proposed says anything.
        let since =
            if timing.is_busy { Some(timing.due) } else { proposed.map(|proposed| proposed.heard_at) };
        let since =
            since.filter(|_| self.schedule.is_on_duty() || !self.deferred.has_delayed(self.schedule.round()));
        pacemaker.notarized(since.map(|since| cx.now.tick.since(since)), had_given_up);
    }

    fn note_duty(&self, now: Tick, held: &mut Held) {
        let (round, start) = (self.schedule.round(), self.schedule.timing.entered_at);
        let proposed = self.proposals.get(&round);
        let decided = proposed.filter(|it| matches!(it.stage, Stage::Valid(_))).map(|it| it.decided_at);
        let stages =
            [self.turn.parent.map(|(_, at)| at), proposed.map(|it| it.heard_at), decided, self.turn.voted_at];
        held.duty_times.note(
            (start, now),
            self.payloads.times(round),
            stages,
            proposed.is_some_and(|it| it.was_foreseen),
        );
    }

    fn log_end(&self, cx: &Context<impl Host>, was_skipped: bool) {
        let (schedule, proposed) = (&self.schedule, self.proposals.get(&self.schedule.round()));
        let after = |tick: Tick| tick.since(schedule.timing.entered_at).as_millis();
        if was_skipped && schedule.leader() == self.me {
            tracing::info!(
                round = schedule.round().0,
                parent_ms = self.turn.parent.map(|(_, held_at)| after(held_at)),
                proposed_ms = proposed.map(|proposed| after(proposed.heard_at)),
                ended_ms = after(cx.now.tick),
                "a round that this peer led was skipped, so its machine or its link may be too slow"
            );
        }
        tracing::debug!(
            round = schedule.round().0,
            was_skipped,
            is_leader = schedule.leader() == self.me,
            is_on_duty = schedule.is_on_duty(),
            due_ms = after(schedule.timing.due),
            was_foreseen = proposed.map(|proposed| proposed.was_foreseen),
            parent_ms = self.turn.parent.map(|(_, held_at)| after(held_at)),
            proposed_ms = proposed.map(|proposed| after(proposed.heard_at)),
            supplied_ms = proposed.and_then(|proposed| proposed.supplied_at).map(after),
            decided_ms = proposed
                .filter(|proposed| matches!(proposed.stage, Stage::Valid(_)))
                .map(|proposed| after(proposed.decided_at)),
            ended_ms = after(cx.now.tick),
            "a round ended"
        );
    }

    fn certify(&mut self, cx: &mut Context<impl Host>, held: &mut Held) {
        let Some((round, _)) = self.agreement.notarized().next_back() else { return };
        if self.agreement.is_voting() && self.turn.certified != Some(round) {
            self.turn.certified = Some(round);
            if self.pool.committee(round).has(self.me) {
                let vote_kind = self.agreement.certify(round);
                self.cast(cx, held, round, vote_kind);
            }
        }
    }

    /// Proposes, once the parent is notarized, the payload is sealed and the time has come. No seat is waited for, and nor is
    /// the parent's state.
    fn lead(&mut self, cx: &mut Context<impl Host>, held: &Held) -> Option<()> {
        let (parent, timing) = (self.agreement.parent()?, self.schedule.timing);
        let (epoch, round) = (self.pool.epoch(), self.schedule.round());
        let content = if self.agreement.is_closing(parent.1) {
            cx.is_time(Pacemaker::propose_again_at(timing)).then_some(None)?
        } else {
            let (_, parents_date) = self.turn.dated.filter(|(dated, _)| *dated == parent)?;
            let (payload, forecast) = self.payloads.own(round)?;
            cx.is_time(timing.due).then_some(())?;
            let voting = cx.me.voting.as_ref()?;
            let lot =
                forecast.map_or_else(|| voting.sign(&self.schedule.committee.vrf_digest()), |it| it.lot);
            let (protocol, earliest) = (self.pool.protocol(), forecast.map(|it| it.earliest));
            let (time, delay_ms) = held.pacemaker.date(cx.now, protocol, parents_date, earliest);
            let nonces = self.nonces.seal(cx, &self.schedule);
            Some(Content { time, lot, payload, nonces, delay_ms })
        };
        let recent: List<_, 8> = self.certificates(cx, held, parent.0.max(round.minus(ROUNDS_NEAR)));
        // A seat that has missed the last round to be certified might think that the payload should be empty.
        let (certified, block) = self.agreement.certified();
        let is_last = |each: &Aggregate| each.statement.vote_kind == VoteKind::Certify(block);
        let known = held.wal.certificates(epoch, certified).map(|each| **each);
        let last = known.chain([*cx.chain.tip().certified_by()]).find(is_last);
        let last = last.filter(|_| round.since(certified) > ROUNDS_NEAR && certified > Round(0));
        let certificates = List::first_of(last.into_iter().chain(recent));
        self.turn.own_proposal = Some(Arc::new(Proposal { epoch, round, parent, certificates, content }));
        self.turn.resend_at = cx.now.tick + held.pacemaker.resend_gap(1);
        self.payloads.proposed(round);
        self.send_proposal(cx);
        Some(())
    }

    fn send_proposal(&self, cx: &mut Context<impl Host>) {
        if let Some(proposal) = self.turn.own_proposal.clone() {
            let seats = self.schedule.committee.members().into_iter().map(|id| self.pool.key(id));
            cx.out.send_all(seats, SeatMessage::Proposal(proposal));
        }
    }

    fn vote(&mut self, cx: &mut Context<impl Host>, held: &mut Held) {
        let (round, timing) = (self.schedule.round(), self.schedule.timing);
        if let Some(proposed) = self.proposals.get_mut(&round).filter(|_| self.collector.is_split(round)) {
            proposed.split_at.get_or_insert(cx.now.tick);
        }
        let proposed = self.proposals.get(&round);
        let upload =
            proposed.map(|_| self.payloads.upload(&self.schedule, &held.pacemaker)).unwrap_or_default();
        let leader = self.pool.key(self.schedule.leader());
        // A leader whose payload has come is most likely still deciding the parent, and a skip would send that
        // payload round again. It gets as long as one who has proposed and whose payload is missing.
        let has_sealed = timing.is_busy
            && matches!(self.payloads.supply(round), Supply::Checking | Supply::Ready(_))
            && !held.pacemaker.silent.contains(&leader);
        let unproposed =
            if has_sealed { Progress::Waiting(timing.due) } else { Progress::Unproposed(leader) };
        let progress = proposed.map_or(Some(unproposed), |proposed| proposed.progress(timing));
        if let Some(Progress::Decided { at, .. }) = progress
            && let Some(Proposed { proposal, stage: Stage::Valid(block), .. }) = proposed
            && cx.is_time(at)
        {
            let vote_kind = self.agreement.notarize(round, proposal.parent, *block);
            self.cast(cx, held, round, vote_kind);
        }
        // If we may not vote for the block, it may be that no one can, and then no quorum's votes will end our wait.
        let has_voted = || self.agreement.cast().any(|(cast_in, _)| cast_in == round);
        let progress = progress.map(|progress| match progress {
            Progress::Decided { at, .. } if !has_voted() => Progress::Decided { at, split_at: Some(at) },
            progress => progress,
        });
        let skip_at = progress.map_or(cx.now.tick, |progress| {
            let usual = match self.schedule.is_trial {
                true => held.pacemaker.end_trial_at(timing, progress, !self.payloads.has_nothing(round)),
                false => held.pacemaker.skip_at(timing, progress),
            };
            held.pacemaker.put_off(usual, progress, upload, has_voted())
        });
        if self.gave_up < round
            && self.agreement.is_voting()
            && cx.is_time(skip_at.max(held.voting_since + held.pacemaker.timeout()))
        {
            self.gave_up = round;
            let vote_kind = self.agreement.skip();
            self.cast(cx, held, round, vote_kind);
        }
    }

    /// A missing certificate is fetched. It never makes a block invalid.
    fn fetch_certificates(&mut self, cx: &mut Context<impl Host>) {
        if self.lacks_certificates() && cx.is_time(self.turn.ask_at) {
            let is_unjustified = self.is_unjustified();
            let doublings = (self.turn.asks_in_vain / ASKS_TO_DOUBLE).min(ASK_DOUBLINGS_MAX);
            self.turn.ask_at = cx.wake_by(cx.now.tick + BLOCK_GAP * (1 << doublings));
            self.turn.asks_in_vain += 1;
            let anyone = cx.pick(self.schedule.committee.holders()).map(|id| self.pool.key(*id));
            self.want_certificates(
                cx,
                anyone.into_iter().chain(is_unjustified.then_some(self.pool.key(self.schedule.leader()))),
            );
        }
    }

    /// Asks for what we lack to extend the last notarized block, and the parent that was proposed. An answer is cut
    /// short, so each question starts near the first round that we lack, however long ago the last was certified.
    fn want_certificates(&self, cx: &mut Context<impl Host>, from: impl IntoIterator<Item = PeerKey>) {
        let (epoch, agreement, asked) = (self.pool.epoch(), &self.agreement, Vec::from_iter(from));
        let proposed = self.proposals.get(&self.schedule.round()).map(|proposed| proposed.proposal.parent);
        let start = |parent| {
            agreement.first_lacking(parent).minus(ROUNDS_ASKED_AGAIN).max(agreement.certified().0.next())
        };
        for from in BTreeSet::from_iter(proposed.into_iter().chain([agreement.latest()]).map(start)) {
            cx.out.send_all(asked.iter().copied(), SeatMessage::WantCertificates { epoch, from });
        }
    }

    /// Says everything again, each time to more members, until the round ends.
    fn resend(&mut self, cx: &mut Context<impl Host>, held: &Held) {
        self.turn.resends += 1;
        self.turn.resend_at = cx.wake_by(cx.now.tick + held.pacemaker.resend_gap(self.turn.resends));
        // With a third of the seats gone, the round fails if even one of the rest has missed this.
        self.send_proposal(cx);
        let round = self.schedule.round();
        self.payloads.resend(cx, round);
        let votes: Vec<_> = self.sent.iter().filter(|vote| vote.statement.round == round).collect();
        if votes.is_empty() {
            let anyone = cx.pick(self.schedule.committee.holders()).map(|id| self.pool.key(*id));
            return self.want_certificates(cx, anyone);
        }
        let mut to = route::resent_vote(&self.schedule.committee, self.turn.resends);
        self.share_certificates(cx, held, to.iter().copied(), round.previous());
        let others = self.long_round_hearers().into_iter().map(|id| self.pool.key(id));
        to.extend(Vec::from_iter(others.filter(|key| !to.contains(key))));
        for vote in votes {
            cx.out.send_all(to.iter().copied(), SeatMessage::Vote { vote: *vote, is_resent: true });
        }
    }

    /// Who else our votes go to in a long round. A seat that waits for slow votes must hear a quorum's to learn that
    /// they are split. So now and then it tells the whole committee, and those who have given up tell those who wait.
    fn long_round_hearers(&self) -> Vec<MemberId> {
        match self.turn.resends {
            ..LONG_ROUND_RESENDS => Vec::new(),
            _ if self.gave_up == self.schedule.round() => self.collector.waiting(self.gave_up).collect(),
            resends if resends.is_multiple_of(LONG_ROUND_RESENDS) => self.schedule.committee.members(),
            _ => Vec::new(),
        }
    }

    /// The notarized blocks whose state this member needs.
    pub fn targets(&self) -> impl Iterator<Item = BlockId> {
        let round = self.schedule.round();
        let proposed = self.proposals.get(&round).map(|proposed| proposed.proposal.parent);
        let proposed = proposed.filter(|parent| self.agreement.may_extend(round, *parent));
        let latest = self.agreement.notarized().next_back();
        [Some(self.agreement.certified()), latest, proposed].into_iter().flatten().map(|(_, block)| block)
    }

    /// Whether a round or a client will soon wait for our state, and we are not about to have it by our own work.
    pub fn is_state_awaited(&self) -> bool {
        let mut ended = self.proposals.range(..self.schedule.round());
        let is_deciding =
            ended.any(|(_, proposed)| matches!(proposed.stage, Stage::Checking | Stage::Deciding));
        !is_deciding && (self.schedule.is_needed_soon || self.pool.is_batcher(self.me))
    }
}
