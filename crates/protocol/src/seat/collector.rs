//! Collecting votes into certificates. Any member collects the votes that it is sent.

use std::collections::{BTreeMap, BTreeSet};

use proofs::Round;
use proofs::certificate::{Aggregate, Certificate, Evidence, Statement, Vote, VoteKind};
use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::seats::Seats;

use super::{Done, Host};
use crate::consensus::{Sifted, Tally};
use crate::runtime::{Effects, Urgency};

struct Ballot {
    committee: Committee,
    /// Each voter's votes, none of which contradicts another.
    votes: BTreeMap<MemberId, Vec<Vote>>,
    tallies: BTreeMap<VoteKind, Tally>,
}

#[derive(Default)]
pub struct Collector {
    ballots: BTreeMap<Round, Ballot>,
    /// Members that have sent a bad signature in this epoch, as a vote or for a read index.
    pub shunned: BTreeSet<MemberId>,
    /// Members that have contradicted themselves. Their first vote in each round still counts.
    accused: BTreeSet<MemberId>,
}

pub struct Counted {
    pub statement: Statement,
    pub result: Result<Certificate, Sifted>,
}

impl Collector {
    /// Counts a vote. `committee` is that of its round. Returns evidence if the voter has contradicted itself.
    pub fn receive(
        &mut self,
        committee: impl FnOnce() -> Committee,
        voter: MemberId,
        vote: Vote,
        out: &mut Effects<impl Host>,
    ) -> Option<Evidence> {
        let Statement { round, vote_kind, .. } = vote.statement;
        let ballot = self.ballots.entry(round).or_insert_with(|| Ballot {
            committee: committee(),
            votes: BTreeMap::new(),
            tallies: BTreeMap::new(),
        });
        if self.shunned.contains(&voter) || !ballot.committee.has(voter) {
            return None;
        }
        let earlier = ballot.votes.entry(voter).or_default();
        if let Some(other) = earlier.iter().find(|other| other.statement.vote_kind.contradicts(&vote_kind)) {
            let pool = ballot.committee.pool();
            let evidence = Evidence { voter: pool.key(voter), votes: [*other, vote] };
            let is_proved = self.accused.insert(voter).then(|| evidence.check(pool).is_ok())?;
            self.shunned.extend((!is_proved).then_some(voter));
            return is_proved.then_some(evidence);
        }
        if earlier.iter().all(|other| other.statement != vote.statement) {
            earlier.push(vote);
            ballot.tallies.entry(vote_kind).or_default().add(&ballot.committee, voter, vote.signature);
            ballot.count(vote.statement, out);
        }
        None
    }

    pub fn counted(&mut self, counted: &Counted, out: &mut Effects<impl Host>) {
        let Err(sifted) = &counted.result else { return };
        self.shunned.extend(&sifted.spoilers);
        let Some(ballot) = self.ballots.get_mut(&counted.statement.round) else { return };
        ballot.tallies.entry(counted.statement.vote_kind).or_default().note(sifted);
        ballot.votes.retain(|voter, _| !self.shunned.contains(voter));
        ballot.tallies.values_mut().for_each(|tally| tally.remove(&ballot.committee, &self.shunned));
        ballot.count(counted.statement, out);
    }

    pub fn has_ballot(&self, round: Round) -> bool {
        self.ballots.contains_key(&round)
    }

    /// Whether a quorum has voted in `round`, and yet no kind of vote has one.
    pub fn is_split(&self, round: Round) -> bool {
        let Some(Ballot { tallies, .. }) = self.ballots.get(&round) else { return false };
        let mut voted = Seats::default();
        tallies.values().for_each(|tally| voted |= tally.seats());
        voted.is_quorum() && !tallies.values().any(|tally| tally.seats().is_quorum())
    }

    /// The members that have voted in `round` and, as far as we know, have not given up on it.
    pub fn waiting(&self, round: Round) -> impl Iterator<Item = MemberId> {
        let voters = self.ballots.get(&round).into_iter().flat_map(|ballot| &ballot.votes);
        let has_given_up =
            |votes: &[Vote]| votes.iter().any(|vote| vote.statement.vote_kind == VoteKind::Skip);
        voters.filter(move |(_, votes)| !has_given_up(votes)).map(|(voter, _)| *voter)
    }

    pub fn votes_of(&self, voter: MemberId) -> impl Iterator<Item = Vote> {
        self.ballots.values().filter_map(move |ballot| ballot.votes.get(&voter)).flatten().copied()
    }

    pub fn forget_before(&mut self, round: Round) {
        self.ballots = self.ballots.split_off(&round);
    }
}

impl Ballot {
    fn count(&mut self, statement: Statement, out: &mut Effects<impl Host>) {
        let Some(count) = self.tallies.get_mut(&statement.vote_kind).and_then(Tally::next_count) else {
            return;
        };
        let pool = self.committee.pool().clone();
        out.work(Urgency::Now, move || {
            let verify = |seats, signature| Aggregate { statement, seats, signature }.verify(&pool).ok();
            let result = count.run((&pool, statement.digest(pool.federation().id)), verify);
            Done::Counted(Box::new(Counted { statement, result }))
        });
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{found, settings, voting};
    use proofs::Epoch;

    use super::*;
    use crate::Node;
    use crate::consensus::EARLY_SIGNATURES;
    use crate::node::Finished;
    use crate::runtime::Effect;

    #[test]
    fn liars_whose_errors_cancel_in_an_early_check_get_no_honest_seat_shunned() {
        let pool = found(&[(1, 1); 200], settings()).pool().clone();
        let statement = Statement { epoch: Epoch(1), round: Round(1), vote_kind: VoteKind::Skip };
        let committee = pool.committee(statement.round);
        let sign = |id| (id, statement.sign(pool.federation().id, &voting(&pool.member(id).name)));
        let mut votes: Vec<_> = committee.members().into_iter().map(sign).collect();
        (votes[0].1, votes[1].1) = (votes[1].1, votes[0].1);
        let liars = BTreeSet::from([votes[0].0, votes[1].0]);
        // Once both have passed, one gets itself shunned, and leaves the other's error behind.
        let block = proofs::BlockId { height: proofs::Height(1), root: proofs::Hash::ZERO };
        let contradiction = Statement { vote_kind: VoteKind::Certify(block), ..statement };
        votes.insert(EARLY_SIGNATURES, (votes[0].0, Vote { statement: contradiction, ..votes[0].1 }));

        let (mut collector, mut out, mut certificate) =
            (Collector::default(), Effects::<Node>::default(), None);
        for (voter, vote) in votes {
            collector.receive(|| committee.clone(), voter, vote, &mut out);
            while let Some(Effect::Work(job)) = Vec::from_iter(out.drain()).pop() {
                let Finished::Seat(Done::Counted(counted)) = job.run().0 else { unreachable!() };
                certificate = certificate.or(counted.result.as_ref().ok().copied());
                collector.counted(&counted, &mut out);
            }
        }
        assert!(certificate.is_some());
        assert_eq!(collector.shunned, liars);
    }
}
