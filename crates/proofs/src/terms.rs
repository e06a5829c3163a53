//! Who leads each round under protocol version 2, worked out from the roster and the epoch's certified headers.
//!
//! Every ninth round is in the same *position*. A position's leader keeps its *term*, across epochs too, until one of its rounds
//! is skipped or a review ends it. After a skip, the position's next round goes to that round's drawn leader, and after a
//! review to the *heir* that the review named. That leader's block begins a new term. A failed leader delays every
//! booking in flight, so reviews are rare, end one term each, and keep away from an epoch's edge.
//!
//! Anyone can foresee the drawn leaders, so a liar can time a skip to pass its position to another liar. Positions therefore
//! come up for review in a fixed order, whoever holds them, and who is named heir does not depend on when.
//!
//! A term changes only from nine rounds after the block that decides so. Members whose tips differ by a few blocks
//! therefore agree on the next few leaders. Safety never depends on who leads.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bls::BlsSignature;
use crate::codec::List;
use crate::committee::{Committee, TERM_GAP, TERM_SPAN};
use crate::pool::{Incumbents, LEADERS, MemberId, Pool};
use crate::{Epoch, Header, Height, Round, Rule, Time};

const _: () = assert!(LEADERS == TERM_GAP as usize, "each position has one leader");

/// The oldest position changes hands once in each epoch and at least this often, since headers do not show every kind of censorship.
const TURNOVER_BLOCKS: u64 = 1000;
/// A term may end for its age, and another for poor blocks, this often.
const REVIEW_BLOCKS: u64 = 100;
/// A term is judged by a moving average of about this many of its blocks, once it has the least of them.
const SAMPLES_MAX: u8 = 8;
const SAMPLES_MIN: u8 = 3;
/// No stated delay makes a span shorter than dates could, or liars could have every honest term look slow beside their own.
const SPAN_MIN: Duration = Duration::from_millis(400);
/// While blocks usually weigh less, a thin or late one may be chance.
const TELLING_WEIGHT: u32 = 4 << 10;

/// What a block's header shows of its leader's work.
#[derive(Clone, Copy, Debug)]
pub struct Led {
    pub height: Height,
    pub round: Round,
    /// When it was [proposed](Header::proposed_at).
    pub time: Time,
    pub weight: u32,
}

/// The terms after some block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    epoch: Epoch,
    running: List<Term, LEADERS>,
    /// The trials to come that reviews have fixed, at most one in a position.
    heirs: List<(Round, MemberId), LEADERS>,
    /// How many of the epoch's candidates for heir are used up.
    candidates: u32,
    /// How many positions have changed hands for their age in this epoch. The position of round 1 is the first to.
    turnovers: u32,
    /// How many of the next reviews turn the oldest position over: one for each leader that has failed. Otherwise liars who
    /// can make honest leaders fail for a while would come to hold every term, and keep them all for a turnover.
    early_ends: u8,
    /// The dates of the epoch's last two blocks, the latest first.
    times: [Time; 2],
    /// The last block's round and weight, and how many rounds in a row up to that one have a block.
    latest: Round,
    weight: u32,
    unbroken: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Term {
    leader: MemberId,
    /// Its next round.
    next: Round,
    /// Its blocks' mean weight, and the mean time from a block's parent to its child. A leader's own date would hide a delay.
    weight: u32,
    span_ms: u32,
    samples: u8,
}

impl Term {
    fn new(leader: MemberId, next: Round) -> Self {
        Self { leader, next, weight: 0, span_ms: 0, samples: 0 }
    }

    fn sample(&mut self, weight: u32, span: Duration) {
        self.samples = SAMPLES_MAX.min(self.samples + 1);
        let count = u32::from(self.samples);
        let span_ms = span.as_millis().try_into().unwrap_or(u32::MAX);
        for (mean, sample) in [(&mut self.weight, weight), (&mut self.span_ms, span_ms)] {
            *mean = (*mean - *mean / count).saturating_add(sample / count);
        }
    }
}

/// The term whose blocks have under a third of the usual weight, or else take longest, if that is `slow_percent` of the
/// usual span. A late leader also lengthens a neighbour's spans, so the usual is one of the quicker ones.
fn poorest(terms: &[Term], slow_percent: u64, is_ending: impl Fn(&Term) -> bool) -> Option<Term> {
    let mut judged = Vec::from_iter(terms.iter().copied().filter(|term| term.samples >= SAMPLES_MIN));
    let quantile = |of: fn(&Term) -> u32, parts: usize| {
        let mut all = Vec::from_iter(judged.iter().map(of));
        all.sort_unstable();
        all.get(all.len() / parts).copied()
    };
    let weight = quantile(|term| term.weight, 2).filter(|weight| *weight >= TELLING_WEIGHT)?;
    let span_ms = quantile(|term| term.span_ms, 4)?;
    let is_thin = |term: &Term| term.weight < weight / 3;
    let is_slow = |term: &Term| 100 * u64::from(term.span_ms) > slow_percent * u64::from(span_ms);
    judged.retain(|term| !is_ending(term) && (is_thin(term) || is_slow(term)));
    judged.into_iter().rev().max_by_key(|term| (is_thin(term), term.span_ms))
}

/// A broker may hold half as many terms again as its stake is due, so that any two-thirds of the stake can hold them all.
fn has_room(pool: &Pool, terms: &[Term], leader: MemberId) -> bool {
    let is_own = |id: &MemberId| pool.member(*id).broker == pool.member(leader).broker;
    let crews = &pool.roster().crews;
    let most = (3 * LEADERS * crews.iter().copied().filter(is_own).count()).div_ceil(2 * crews.len());
    terms.iter().filter(|term| is_own(&term.leader)).count() < most
}

impl Terms {
    fn opening(pool: &Pool) -> Self {
        let Incumbents { leaders, early_ends } = &pool.roster().incumbents;
        let running = List::first_of(leaders.iter().zip(1..).map(|(id, round)| Term::new(*id, Round(round))));
        Self { epoch: pool.epoch(), running, early_ends: *early_ends, ..Self::default() }
    }

    /// Whose term `round` is part of. If it is no one's, its leader is on trial.
    pub fn holder(&self, pool: &Pool, round: Round) -> Option<MemberId> {
        if self.epoch != pool.epoch() {
            return Self::opening(pool).holder(pool, round);
        }
        let has = |term: &&Term| [round, round.plus(TERM_GAP)].contains(&term.next);
        self.running.iter().find(has).map(|term| term.leader).filter(|_| self.heir(round).is_none())
    }

    /// The holder of the round's term, or else the leader on trial.
    pub fn leader(&self, committee: &Committee) -> MemberId {
        let (pool, round) = (committee.pool(), committee.round());
        let heir = self.heir(round).filter(|_| self.epoch == pool.epoch());
        self.holder(pool, round).or(heir).unwrap_or_else(|| committee.drawn_leader())
    }

    fn heir(&self, round: Round) -> Option<MemberId> {
        self.heirs.iter().find(|(first, _)| *first == round).map(|(_, heir)| *heir)
    }

    /// How many positions will change hands for their age before that of `round` does.
    fn place(&self, round: Round) -> u32 {
        (round.0 % TERM_GAP + TERM_GAP - 1 - self.turnovers % TERM_GAP) % TERM_GAP
    }

    fn is_ending(&self, position: Round) -> bool {
        self.heirs.iter().any(|(first, _)| self.place(*first) == self.place(position))
    }

    /// The terms that no review has ended and whose leaders `may_stay`, for the next pool to take over.
    pub fn incumbents(&self, may_stay: impl Fn(MemberId) -> bool) -> Incumbents {
        let mut lasting = Vec::from_iter(
            self.running.iter().filter(|term| !self.is_ending(term.next) && may_stay(term.leader)),
        );
        lasting.sort_by_key(|term| self.place(term.next));
        Incumbents {
            leaders: List::first_of(lasting.iter().map(|term| term.leader)),
            early_ends: self.early_ends,
        }
    }

    /// Takes in the next block, which `pool` made.
    pub fn record(&mut self, pool: &Arc<Pool>, block: Led) {
        self.record_ahead(pool, block);
        self.record_time(pool, block);
    }

    /// The same, but from version 4 not the block's time, since seats do not know its leader's delay while they decide it.
    pub fn record_ahead(&mut self, pool: &Arc<Pool>, block: Led) {
        if self.epoch != pool.epoch() {
            *self = Self::opening(pool);
        }
        let mut terms = std::mem::take(&mut self.running).into_vec();
        let skipped = block.round.since(self.latest.next());
        self.add_early_ends(skipped);
        self.unbroken = if skipped == 0 { self.unbroken.saturating_add(1) } else { 1 };
        let heir = self.heir(block.round);
        self.heirs = List::first_of(self.heirs.iter().copied().filter(|(first, _)| *first > block.round));
        terms.retain(|term| term.next > block.round || term.next == block.round && heir.is_none());
        if !terms.iter().any(|term| term.next == block.round) {
            let tried = heir.unwrap_or_else(|| pool.committee(block.round).drawn_leader());
            terms.extend(has_room(pool, &terms, tried).then(|| Term::new(tried, block.round)));
        }
        if let Some(term) = terms.iter_mut().find(|term| term.next == block.round) {
            term.next = block.round.plus(TERM_GAP);
        }
        self.latest = block.round;
        // There are more terms than positions only after a block whose round is not past its parent's, which gets no vote.
        self.running = List::first_of(terms);
        if !pool.protocol().has(Rule::KeptDates) {
            self.sample_parent(block, Duration::ZERO);
        }
        self.review(pool, block.height);
    }

    /// Takes in the rest of the block that was last [recorded ahead](Self::record_ahead).
    pub fn record_time(&mut self, pool: &Arc<Pool>, block: Led) {
        if pool.protocol().has(Rule::KeptDates) {
            self.sample_parent(block, SPAN_MIN);
        }
    }

    /// Times the parent of `block`, which is the latest.
    fn sample_parent(&mut self, block: Led, span_min: Duration) {
        let mut terms = std::mem::take(&mut self.running).into_vec();
        let parents = terms.iter_mut().find(|term| term.next == block.round.previous().plus(TERM_GAP));
        if let Some(term) = parents.filter(|_| self.unbroken >= 3) {
            term.sample(self.weight, block.time.since(self.times[1]).max(span_min));
        }
        (self.running, self.weight, self.times) =
            (List::first_of(terms), block.weight, [block.time, self.times[0]]);
    }

    fn add_early_ends(&mut self, failures: u32) {
        self.early_ends = failures.saturating_add(self.early_ends.into()).min(TERM_GAP) as u8;
    }

    /// Gives the round nine after `last` to the epoch's next candidate whose broker has room, unless that position has an heir.
    fn name_heir(&mut self, pool: &Arc<Pool>, last: Round) {
        if self.is_ending(last) {
            return;
        }
        let others = Vec::from_iter(self.running.iter().copied().filter(|term| term.next != last));
        // The candidates are the drawn leaders of rounds that never come.
        let candidate = |nth| pool.committee(Round(u32::MAX - nth)).drawn_leader();
        let mut next = (self.candidates..).take(LEADERS);
        let nth = next.find(|nth| has_room(pool, &others, candidate(*nth))).unwrap_or(self.candidates);
        self.candidates = nth + 1;
        self.heirs =
            List::first_of(self.heirs.iter().copied().chain([(last.plus(TERM_GAP), candidate(nth))]));
    }

    /// Reviews are timed from the epoch's draw, so that the turnover's new leader is proven by then.
    fn review(&mut self, pool: &Arc<Pool>, height: Height) {
        let settings = pool.federation().settings;
        let is_near_edge = settings.closing(self.epoch).since(height) < REVIEW_BLOCKS;
        let is_due = |before_draw: u64, period: u64| {
            let distance = height.0.abs_diff(settings.drawing(pool.epoch()).minus(before_draw).0);
            distance == 0 || distance.is_multiple_of(period) && !is_near_edge
        };
        let (for_age, for_poor_blocks) = (settings.epoch_blocks / 3, settings.epoch_blocks / 7);
        if is_due(for_age, if self.early_ends > 0 { REVIEW_BLOCKS } else { TURNOVER_BLOCKS }) {
            self.name_heir(pool, self.latest.plus(TERM_GAP - self.place(self.latest)));
            self.turnovers += 1;
            self.early_ends = self.early_ends.saturating_sub(1);
        }
        // On busy machines some leader always seems half a round late, so only one review in a turnover is that strict.
        let slow_percent = if is_due(for_poor_blocks, TURNOVER_BLOCKS) { 125 } else { 150 };
        if is_due(for_poor_blocks, REVIEW_BLOCKS)
            && let Some(poorest) = poorest(&self.running, slow_percent, |term| self.is_ending(term.next))
        {
            self.name_heir(pool, poorest.next);
            // A liar can make its neighbour's blocks look poor.
            self.add_early_ends(1);
        }
    }
}

/// Who leads, under any protocol version, for a verifier that has only headers. It needs every header from the first of
/// an epoch, in order.
#[derive(Clone, Debug, Default)]
pub struct Leaders {
    /// The recent rounds that have a block, by which version 1 decides.
    rounds: BTreeSet<(Epoch, Round)>,
    terms: Terms,
}

impl From<&Header> for Led {
    fn from(header: &Header) -> Self {
        Self { height: header.height, round: header.round, time: header.proposed_at(), weight: header.weight }
    }
}

impl Leaders {
    pub fn record(&mut self, pool: &Arc<Pool>, block: Led) {
        if pool.protocol().has(Rule::Terms) {
            return self.terms.record(pool, block);
        }
        self.rounds = self.rounds.split_off(&(pool.epoch(), block.round.minus(TERM_SPAN as u32)));
        self.rounds.insert((pool.epoch(), block.round));
    }

    pub fn leader(&self, committee: &Committee) -> MemberId {
        let pool = committee.pool();
        if pool.protocol().has(Rule::Terms) {
            return self.terms.leader(committee);
        }
        committee.leader_v1(|round| self.rounds.contains(&(pool.epoch(), round)))
    }

    /// Whether `lot` is by one of the two whom seats allow: the term's holder or heir, and the round's drawn leader.
    /// Seats follow the drawn leader if they have yet to see the term's last block certified.
    pub fn allow(&self, committee: &Committee, lot: &BlsSignature) -> bool {
        let is_by = |id| lot.is_by([&committee.pool().member(id).voting], &committee.vrf_digest());
        is_by(self.leader(committee)) || is_by(committee.drawn_leader())
    }
}
