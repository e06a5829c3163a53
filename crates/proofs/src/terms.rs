//! Who leads each round under protocol version 2, worked out from the roster and the epoch's certified headers.
//!
//! Nine leaders take turns. A leader keeps its *term*, across epochs too, until one of its rounds is skipped or a review
//! ends it. The next round of that turn goes to the round's drawn leader, whose block begins a new term. A failed
//! leader delays every booking in flight, so reviews are rare, end one term each, and keep away from an epoch's edge.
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
use crate::pool::{MemberId, Pool};
use crate::{BrokerId, Epoch, Header, Height, Protocol, Round, Time};

pub const LEADERS: usize = TERM_GAP as usize;
/// The oldest term ends once in each epoch and at least this often, since headers do not show every kind of censorship.
const TURNOVER_BLOCKS: u64 = 1000;
/// A term may end for its age, and another for poor blocks, this often.
const REVIEW_BLOCKS: u64 = 100;
/// A term is judged by a moving average of about this many of its blocks, once it has the least of them.
const SAMPLES_MAX: u8 = 8;
const SAMPLES_MIN: u8 = 3;
/// While blocks usually weigh less, a thin or late one may be chance.
const TELLING_WEIGHT: u32 = 4 << 10;

/// The terms that a roster takes over from the epoch before.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incumbents {
    /// The leaders of the epoch's first rounds, from the oldest term to the newest. They need be in no crew.
    pub leaders: List<MemberId, LEADERS>,
    /// See [`Terms::early_ends`].
    pub early_ends: u8,
}

/// What a block's header shows of its leader's work.
#[derive(Clone, Copy, Debug)]
pub struct Led {
    pub height: Height,
    pub round: Round,
    pub time: Time,
    pub weight: u32,
}

/// The terms after some block.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Terms {
    epoch: Epoch,
    /// Oldest first.
    running: List<Term, LEADERS>,
    /// How many of the next reviews end the oldest term: one for each leader that has failed. Otherwise liars who can
    /// make honest leaders fail for a while would come to hold every term, and keep them all for a turnover.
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
    /// Its last round, once a review has ended it.
    last: Option<Round>,
    /// Its blocks' mean weight, and the mean time from a block's parent to its child. A leader's own date would hide a delay.
    weight: u32,
    span_ms: u32,
    samples: u8,
}

impl Term {
    fn new(leader: MemberId, next: Round) -> Self {
        Self { leader, next, last: None, weight: 0, span_ms: 0, samples: 0 }
    }

    fn sample(&mut self, weight: u32, span: Duration) {
        self.samples = SAMPLES_MAX.min(self.samples + 1);
        let count = u32::from(self.samples);
        let span_ms = span.as_millis().try_into().unwrap_or(u32::MAX);
        for (mean, sample) in [(&mut self.weight, weight), (&mut self.span_ms, span_ms)] {
            *mean = (*mean - *mean / count).saturating_add(sample / count);
        }
    }

    fn reaches(&self, round: Round) -> bool {
        self.last.is_none_or(|last| round <= last)
    }
}

/// The term whose blocks have under a third of the usual weight, or else take longest, if that is `slow_percent` of the
/// usual span. A late leader also lengthens a neighbour's spans, so the usual is one of the quicker ones.
fn poorest(terms: &mut [Term], slow_percent: u64) -> Option<&mut Term> {
    let mut judged = Vec::from_iter(terms.iter_mut().filter(|term| term.samples >= SAMPLES_MIN));
    let quantile = |of: fn(&Term) -> u32, parts: usize| {
        let mut all = Vec::from_iter(judged.iter().map(|term| of(term)));
        all.sort_unstable();
        all.get(all.len() / parts).copied()
    };
    let weight = quantile(|term| term.weight, 2).filter(|weight| *weight >= TELLING_WEIGHT)?;
    let span_ms = quantile(|term| term.span_ms, 4)?;
    let is_thin = |term: &Term| term.weight < weight / 3;
    let is_slow = |term: &Term| 100 * u64::from(term.span_ms) > slow_percent * u64::from(span_ms);
    judged.retain(|term| term.last.is_none() && (is_thin(term) || is_slow(term)));
    judged.into_iter().rev().max_by_key(|term| (is_thin(term), term.span_ms))
}

/// Half as many again as `broker`'s stake is due, so that any two-thirds of the stake can hold them all.
fn terms_max(pool: &Pool, broker: BrokerId) -> usize {
    let crews = &pool.roster().crews;
    let places = crews.iter().filter(|id| pool.member(**id).broker == broker).count();
    (3 * LEADERS * places).div_ceil(2 * crews.len())
}

impl Terms {
    fn opening(pool: &Pool) -> Self {
        let Incumbents { leaders, early_ends } = &pool.roster().incumbents;
        let running = List::first_of(leaders.iter().zip(1..).map(|(id, round)| Term::new(*id, Round(round))));
        Self { epoch: pool.epoch(), running, early_ends: *early_ends, ..Self::default() }
    }

    /// Whose term `round` is part of. If it is no one's, its drawn leader is on trial.
    pub fn holder(&self, pool: &Pool, round: Round) -> Option<MemberId> {
        if self.epoch != pool.epoch() {
            return Self::opening(pool).holder(pool, round);
        }
        let has = |term: &&Term| [round, round.plus(TERM_GAP)].contains(&term.next) && term.reaches(round);
        self.running.iter().find(has).map(|term| term.leader)
    }

    /// The terms that no review has ended and whose leaders `may_stay`, for the next pool to take over.
    pub fn incumbents(&self, may_stay: impl Fn(MemberId) -> bool) -> Incumbents {
        let lasting = self.running.iter().filter(|term| term.last.is_none() && may_stay(term.leader));
        Incumbents { leaders: List::first_of(lasting.map(|term| term.leader)), early_ends: self.early_ends }
    }

    /// Takes in the next block, which `pool` made.
    pub fn record(&mut self, pool: &Arc<Pool>, block: Led) {
        if self.epoch != pool.epoch() {
            *self = Self::opening(pool);
        }
        let mut terms = std::mem::take(&mut self.running).into_vec();
        let skipped = block.round.since(self.latest.next());
        self.add_early_ends(skipped);
        self.unbroken = if skipped == 0 { self.unbroken.saturating_add(1) } else { 1 };
        let parents = terms.iter_mut().find(|term| term.next == self.latest.plus(TERM_GAP));
        if let Some(term) = parents.filter(|_| self.unbroken >= 3) {
            term.sample(self.weight, block.time.since(self.times[1]));
        }
        terms.retain(|term| term.next > block.round || term.next == block.round && term.reaches(block.round));
        if !terms.iter().any(|term| term.next == block.round) {
            let drawn = pool.committee(block.round).drawn_leader();
            let broker = pool.member(drawn).broker;
            let held = terms.iter().filter(|term| pool.member(term.leader).broker == broker).count();
            terms.extend((held < terms_max(pool, broker)).then(|| Term::new(drawn, block.round)));
        }
        if let Some(term) = terms.iter_mut().find(|term| term.next == block.round) {
            term.next = block.round.plus(TERM_GAP);
        }
        self.review(pool, &mut terms, block.height);
        (self.latest, self.weight, self.times) = (block.round, block.weight, [block.time, self.times[0]]);
        self.running = List::new(terms).expect("each term has its own one of the next nine rounds");
    }

    fn add_early_ends(&mut self, failures: u32) {
        self.early_ends = failures.saturating_add(self.early_ends.into()).min(TERM_GAP) as u8;
    }

    /// Reviews are timed from the epoch's draw, so that the turnover's new leader is proven by then.
    fn review(&mut self, pool: &Pool, terms: &mut [Term], height: Height) {
        let settings = pool.federation().settings;
        let is_near_edge = settings.closing(self.epoch).since(height) < REVIEW_BLOCKS;
        let is_due = |before_draw: u64, period: u64| {
            let distance = height.0.abs_diff(settings.drawing(self.epoch).minus(before_draw).0);
            distance == 0 || distance.is_multiple_of(period) && !is_near_edge
        };
        let (for_age, for_poor_blocks) = (settings.epoch_blocks / 3, settings.epoch_blocks / 7);
        if is_due(for_age, if self.early_ends > 0 { REVIEW_BLOCKS } else { TURNOVER_BLOCKS })
            && let Some(oldest) = terms.iter_mut().find(|term| term.last.is_none())
        {
            oldest.last = Some(oldest.next);
            self.early_ends = self.early_ends.saturating_sub(1);
        }
        // On busy machines some leader always seems half a round late, so only one review in a turnover is that strict.
        let slow_percent = if is_due(for_poor_blocks, TURNOVER_BLOCKS) { 125 } else { 150 };
        if is_due(for_poor_blocks, REVIEW_BLOCKS)
            && let Some(poorest) = poorest(terms, slow_percent)
        {
            poorest.last = Some(poorest.next);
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
    fn from(&Header { height, round, time, weight, .. }: &Header) -> Self {
        Self { height, round, time, weight }
    }
}

impl Leaders {
    pub fn record(&mut self, pool: &Arc<Pool>, block: Led) {
        if pool.protocol() >= Protocol::V2 {
            return self.terms.record(pool, block);
        }
        self.rounds = self.rounds.split_off(&(pool.epoch(), block.round.minus(TERM_SPAN as u32)));
        self.rounds.insert((pool.epoch(), block.round));
    }

    pub fn leader(&self, committee: &Committee) -> MemberId {
        let pool = committee.pool();
        if pool.protocol() >= Protocol::V2 {
            return self.terms.holder(pool, committee.round()).unwrap_or_else(|| committee.drawn_leader());
        }
        committee.leader_v1(|round| self.rounds.contains(&(pool.epoch(), round)))
    }

    /// Whether `lot` is by one of the two whom seats allow: the holder of the term, and the round's drawn leader. Seats
    /// follow the drawn leader if they have yet to see the term's last block certified.
    pub fn allow(&self, committee: &Committee, lot: &BlsSignature) -> bool {
        let is_by = |id| lot.is_by([&committee.pool().member(id).voting], &committee.vrf_digest());
        is_by(self.leader(committee)) || is_by(committee.drawn_leader())
    }
}
