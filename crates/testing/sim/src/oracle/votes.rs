//! Every vote that was sent, whether or not it arrived.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use proofs::certificate::{Statement, VoteKind};
use proofs::pool::Pool;
use proofs::{Epoch, Header, PeerKey, Round};

use crate::network::MachineId;

#[derive(Default)]
pub struct Votes {
    honest: BTreeMap<(MachineId, Epoch, Round), BTreeSet<Statement>>,
    /// Who voted for each statement, and how many seats they hold.
    tallies: BTreeMap<Statement, (BTreeSet<PeerKey>, usize)>,
    notarized: BTreeMap<(Epoch, Round), VoteKind>,
}

pub fn conflict(first: Statement, second: Statement) -> bool {
    let is_notarize = |statement: Statement| matches!(statement.vote_kind, VoteKind::Notarize(_));
    (first.epoch, first.round) == (second.epoch, second.round)
        && is_notarize(first) == is_notarize(second)
        && first != second
}

impl Votes {
    pub fn has_sent(&self, place: MachineId, statement: Statement) -> bool {
        let cast = self.honest.get(&(place, statement.epoch, statement.round));
        cast.is_some_and(|cast| cast.contains(&statement))
    }

    /// Whether `voter` has ever sent a vote of that round, even one that it has since forgotten.
    pub fn has_voted(&self, voter: PeerKey, epoch: Epoch, round: Round) -> bool {
        let up_to_skip = self.tallies.range(..=Statement { epoch, round, vote_kind: VoteKind::Skip }).rev();
        let mut of_round = up_to_skip.take_while(|(each, _)| (each.epoch, each.round) == (epoch, round));
        of_round.any(|(_, (voters, _))| voters.contains(&voter))
    }

    pub fn check_honest(&mut self, place: MachineId, statement: Statement) {
        let cast = self.honest.entry((place, statement.epoch, statement.round)).or_default();
        if let Some(earlier) = cast.iter().find(|earlier| conflict(**earlier, statement)) {
            panic!("honest peer {place} voted for both {earlier:?} and {statement:?}");
        }
        cast.insert(statement);
        if let VoteKind::Certify(block) = statement.vote_kind {
            let notarized = self.notarized.get(&(statement.epoch, statement.round));
            assert_eq!(
                notarized,
                Some(&VoteKind::Notarize(block)),
                "peer {place} certifies what is not notarized"
            );
        }
    }

    /// Returns the seats that have now voted for `statement`.
    pub fn count(&mut self, pool: &Arc<Pool>, voter: PeerKey, statement: Statement) -> usize {
        let (voters, seats) = self.tallies.entry(statement).or_default();
        if voters.insert(voter) {
            let member = pool.find(&voter);
            *seats +=
                pool.committee(statement.round).holders().iter().filter(|id| Some(**id) == member).count();
        }
        if *seats >= super::QUORUM && matches!(statement.vote_kind, VoteKind::Notarize(_)) {
            let first =
                *self.notarized.entry((statement.epoch, statement.round)).or_insert(statement.vote_kind);
            assert_eq!(first, statement.vote_kind, "round {} notarized two blocks", statement.round);
        }
        *seats
    }

    /// Whether a quorum has voted to skip each round between `parent`'s and `header`'s.
    pub fn has_skipped_between(&self, parent: Option<&Header>, header: &Header) -> bool {
        let after =
            parent.filter(|parent| parent.epoch == header.epoch).map_or(Round(0), |parent| parent.round);
        after.next().through(header.round.previous()).all(|round| {
            let skip = Statement { epoch: header.epoch, round, vote_kind: VoteKind::Skip };
            self.tallies.get(&skip).is_some_and(|(_, seats)| *seats >= super::QUORUM)
        })
    }

    pub fn skipped_rounds(&self) -> u64 {
        let passed = self.tallies.iter().filter(|(_, (_, seats))| *seats >= super::QUORUM);
        passed.filter(|(statement, _)| statement.vote_kind == VoteKind::Skip).count() as u64
    }

    pub fn cast_by(&self, place: MachineId) -> Vec<Statement> {
        self.honest
            .iter()
            .filter(|((voter, ..), _)| *voter == place)
            .flat_map(|(_, cast)| cast)
            .copied()
            .collect()
    }

    pub fn excuse(&mut self, place: MachineId, statements: &[Statement]) {
        for statement in statements {
            self.honest.entry((place, statement.epoch, statement.round)).or_default().remove(statement);
        }
    }
}
