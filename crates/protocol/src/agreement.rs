//! Simplex agreement within one epoch, as one peer sees it: which votes it may cast, given the certificates
//! that it knows. Nothing else decides that, and nothing here knows of clocks, links or signatures.
//!
//! It is safe while fewer than a third of each round's seats are faulty, even though every round has other seats:
//!
//! 1. A seat notarizes one block a round, so a round notarizes at most one.
//! 2. No seat both certifies and skips, so a certified round is never skipped.
//! 3. A block is notarized only if every round since its parent's was skipped. So every block notarized after a
//!    certified round extends the block that was certified.
//!
//! Each step intersects two quorums of one and the same round.

use std::collections::{BTreeMap, BTreeSet};

use proofs::certificate::VoteKind;
use proofs::{BlockId, Height, Round};
use rangemap::RangeSet;

/// How many rounds after the last certified one may have transactions.
const FILLED_ROUNDS_MAX: u32 = 32;

/// A block, and a round that notarized it. Round 0 stands for the epoch before.
pub type Notarized = (Round, BlockId);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Agreement {
    closing: Height,
    /// The last round known to be certified. Nothing before it matters any more.
    certified: Notarized,
    notarized: BTreeMap<Round, BlockId>,
    /// As ranges, so that a long stall makes nothing here slower.
    skipped: RangeSet<Round>,
    cast: BTreeSet<(Round, VoteKind)>,
    /// A restarted peer votes only once it knows that `cast` lacks nothing from this round on.
    voting_from: Option<Round>,
}

impl Agreement {
    /// Starts an epoch that follows the block `opening`, and closes at height `closing`.
    pub fn new(opening: BlockId, closing: Height) -> Self {
        Self {
            closing,
            certified: (Round(0), opening),
            notarized: BTreeMap::new(),
            skipped: RangeSet::new(),
            cast: BTreeSet::new(),
            voting_from: None,
        }
    }

    /// The first round that is not known to be over.
    pub fn round(&self) -> Round {
        self.latest().0.next().max(self.skipped.last().map_or(Round(0), |rounds| rounds.end))
    }

    pub fn certified(&self) -> Notarized {
        self.certified
    }

    pub fn notarized(&self) -> impl DoubleEndedIterator<Item = Notarized> {
        self.notarized.iter().map(|(round, block)| (*round, *block))
    }

    /// Whether a block of `round` may have transactions. A seat must keep every block that it has voted for until a
    /// later round is certified, so while none is, it votes only for blocks that cost little to keep.
    pub fn may_fill(&self, round: Round) -> bool {
        round.since(self.certified.0) <= FILLED_ROUNDS_MAX
    }

    pub fn is_closing(&self, block: BlockId) -> bool {
        block.height == self.closing
    }

    /// Whether a certificate for `vote_kind` would tell us anything.
    pub fn lacks(&self, round: Round, vote_kind: VoteKind) -> bool {
        round > self.certified.0
            && match vote_kind {
                VoteKind::Notarize(_) => !self.notarized.contains_key(&round),
                VoteKind::Skip => !self.skipped.contains(&round),
                VoteKind::Certify(_) => true,
            }
    }

    /// Takes in that a quorum voted for `vote_kind`.
    pub fn learn(&mut self, round: Round, vote_kind: VoteKind) {
        if !self.lacks(round, vote_kind) {
            return;
        }
        match vote_kind {
            VoteKind::Notarize(block) => _ = self.notarized.insert(round, block),
            VoteKind::Skip => self.skipped.insert(round.min(Round(u32::MAX - 1))..round.next()),
            VoteKind::Certify(block) => {
                self.certified = (round, block);
                self.notarized.retain(|other, _| *other > round);
                self.skipped.remove(Round(0)..round.next());
                self.cast.retain(|(other, _)| *other > round);
            }
        }
    }

    /// What this round's leader should extend: the last notarized block. Nothing while a certificate is missing.
    pub fn parent(&self) -> Option<Notarized> {
        Some(self.latest()).filter(|parent| self.may_extend(self.round(), *parent))
    }

    /// The last block that is known to be notarized.
    pub fn latest(&self) -> Notarized {
        self.notarized().next_back().unwrap_or(self.certified)
    }

    /// Whether we hold the certificates that let a block of `round` extend `parent`.
    pub fn may_extend(&self, round: Round, parent: Notarized) -> bool {
        let is_notarized = parent == self.certified || self.notarized.get(&parent.0) == Some(&parent.1);
        is_notarized && parent.0 < round && self.first_unskipped(parent.0.next()) >= round
    }

    /// The first round, from `round` on, that is not known to have been skipped.
    fn first_unskipped(&self, round: Round) -> Round {
        self.skipped.get(&round).map_or(round, |rounds| rounds.end)
    }

    /// The first round whose certificate we lack to extend `parent`. That is the present round, if we lack no other.
    pub fn first_lacking(&self, (round, block): Notarized) -> Round {
        if self.lacks(round, VoteKind::Notarize(block)) {
            return round.min(self.round());
        }
        self.first_unskipped(round.max(self.certified.0).next()).min(self.round())
    }

    pub fn start_voting(&mut self, from: Round) {
        self.voting_from.get_or_insert(from);
    }

    pub fn is_voting(&self) -> bool {
        self.voting_from.is_some()
    }

    /// Takes in a vote that we cast before a restart.
    pub fn recall(&mut self, round: Round, vote_kind: VoteKind) {
        if round > self.certified.0 {
            self.cast.insert((round, vote_kind));
        }
    }

    /// The votes that we have cast in rounds that still matter.
    pub fn cast(&self) -> impl Iterator<Item = (Round, VoteKind)> {
        self.cast.iter().copied()
    }

    /// Votes for `block`, which the caller has found to be a valid child of `parent`. A closing block has no
    /// child in its epoch: it stands as its own, and so is notarized again until it is certified.
    pub fn notarize(&mut self, round: Round, parent: Notarized, block: BlockId) -> Option<VoteKind> {
        let follows = if self.is_closing(parent.1) {
            block == parent.1
        } else {
            block.height == parent.1.height.next()
        };
        (round == self.round() && follows && self.may_extend(round, parent))
            .then(|| self.vote(round, VoteKind::Notarize(block)))?
    }

    pub fn certify(&mut self, round: Round) -> Option<VoteKind> {
        self.vote(round, VoteKind::Certify(*self.notarized.get(&round)?))
    }

    /// Gives up on the present round.
    pub fn skip(&mut self) -> Option<VoteKind> {
        self.vote(self.round(), VoteKind::Skip)
    }

    /// Returns the vote kind if it is new and allowed. It must be on disk before anyone hears of it.
    fn vote(&mut self, round: Round, vote_kind: VoteKind) -> Option<VoteKind> {
        let is_eligible = self.voting_from.is_some_and(|from| from <= round);
        let contradicts = self.cast().any(|(other, cast)| other == round && cast.contradicts(&vote_kind));
        (is_eligible && !contradicts && self.cast.insert((round, vote_kind))).then_some(vote_kind)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    #[test]
    fn finding_a_parent_takes_no_longer_after_days_of_skipped_rounds() {
        let cost_after = |rounds| {
            let opening = fixtures::Log::default().genesis.leaf().id();
            let mut agreement = Agreement::new(opening, Height(1000));
            (1..=rounds).for_each(|round| agreement.learn(Round(round), VoteKind::Skip));
            let cost = |_| {
                let began = Instant::now();
                assert_eq!(agreement.parent(), Some((Round(0), opening)));
                began.elapsed()
            };
            (0..8).map(cost).min().unwrap()
        };
        let [early, late] = [100, 50_000].map(cost_after);
        assert!(late < 10 * early, "it has slowed from {early:?} to {late:?}");
    }
}
