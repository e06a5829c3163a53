//! Collecting votes into certificates. Any member collects the votes that it is sent.
//!
//! Signatures are added up first and checked once. Only if that fails are the spoilers looked for. In a large
//! committee there are always some, so votes are also checked a few dozen at a time while the rest are on their way.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use proofs::Round;
use proofs::bls::{BlsSignature, DecodedSignature};
use proofs::certificate::{Aggregate, Certificate, Evidence, Statement, Vote, VoteKind};
use proofs::committee::Committee;
use proofs::pool::MemberId;
use proofs::seats::{SEATS, Seats};

use super::{Done, Host};
use crate::consensus::{Signed, adds_up, spoilers};
use crate::runtime::{Effects, Urgency};

/// So many votes are checked together, ahead of the count.
const EARLY_VOTES: usize = 24;

/// A vote's signature. The first job that needs its point decodes it for all.
type Signature = Arc<(BlsSignature, OnceLock<DecodedSignature>)>;

fn decode(votes: &[(MemberId, Signature)]) -> Vec<Signed> {
    votes.iter().map(|(voter, shared)| (*voter, *shared.1.get_or_init(|| shared.0.into()))).collect()
}

struct Ballot {
    committee: Committee,
    /// Each voter's votes, none of which contradicts another.
    votes: BTreeMap<MemberId, Vec<Vote>>,
    signatures: BTreeMap<VoteKind, BTreeMap<MemberId, Signature>>,
    seats: BTreeMap<VoteKind, Seats>,
    /// Vote kinds whose votes are being added up, or have been.
    closed: BTreeSet<VoteKind>,
    /// The votes that no job has been given yet, and those that one has found to be good.
    unchecked: BTreeMap<VoteKind, Vec<(MemberId, Signature)>>,
    sound: BTreeSet<(VoteKind, MemberId)>,
}

#[derive(Default)]
pub struct Collector {
    ballots: BTreeMap<Round, Ballot>,
    /// Members that have sent a bad signature in this epoch.
    shunned: BTreeSet<MemberId>,
    /// Members that have contradicted themselves. Their first vote in each round still counts.
    accused: BTreeSet<MemberId>,
}

pub struct Counted {
    pub statement: Statement,
    pub certificate: Option<Certificate>,
    /// Whether it was a try at a certificate, and not only a check of some votes.
    was_whole: bool,
    checked: Vec<Signed>,
    pub spoilers: Vec<MemberId>,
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
            signatures: BTreeMap::new(),
            seats: BTreeMap::new(),
            closed: BTreeSet::new(),
            unchecked: BTreeMap::new(),
            sound: BTreeSet::new(),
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
            *ballot.seats.entry(vote_kind).or_default() |= ballot.committee.seats_of(voter);
            let signature = Arc::new((vote.signature, OnceLock::new()));
            ballot.signatures.entry(vote_kind).or_default().insert(voter, signature.clone());
            ballot.unchecked.entry(vote_kind).or_default().push((voter, signature));
            ballot.count(vote.statement, out);
        }
        None
    }

    pub fn counted(&mut self, counted: &Counted, out: &mut Effects<impl Host>) {
        self.shunned.extend(&counted.spoilers);
        let Some(ballot) = self.ballots.get_mut(&counted.statement.round) else { return };
        let vote_kind = counted.statement.vote_kind;
        if counted.certificate.is_none() {
            ballot.sound.extend(counted.checked.iter().map(|(voter, _)| (vote_kind, *voter)));
            for (voter, _) in ballot.votes.extract_if(.., |voter, _| self.shunned.contains(voter)) {
                let others =
                    Seats::from_iter((0..SEATS).filter(|seat| ballot.committee.holders()[*seat] != voter));
                ballot.seats.values_mut().for_each(|seats| *seats = *seats & others);
                ballot.signatures.values_mut().for_each(|signatures| _ = signatures.remove(&voter));
            }
            ballot.closed.retain(|closed| *closed != vote_kind || !counted.was_whole);
            ballot.count(counted.statement, out);
        }
    }

    pub fn has_ballot(&self, round: Round) -> bool {
        self.ballots.contains_key(&round)
    }

    /// Whether a quorum has voted in `round`, and yet no kind of vote has one.
    pub fn is_split(&self, round: Round) -> bool {
        let Some(Ballot { seats, .. }) = self.ballots.get(&round) else { return false };
        let mut voted = Seats::default();
        seats.values().for_each(|seats| voted |= *seats);
        voted.is_quorum() && !seats.values().any(Seats::is_quorum)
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
        let vote_kind = statement.vote_kind;
        if self.closed.contains(&vote_kind) {
            return;
        }
        if self.seats.get(&vote_kind).is_some_and(Seats::is_quorum) {
            self.add_up(statement, out);
        } else if self.unchecked.get(&vote_kind).is_some_and(|votes| votes.len() >= EARLY_VOTES) {
            self.check_early(statement, out);
        }
    }

    fn check_early(&mut self, statement: Statement, out: &mut Effects<impl Host>) {
        let checked = self.unchecked.remove(&statement.vote_kind).unwrap_or_default();
        let committee = self.committee.clone();
        out.work(Urgency::Now, move || {
            let (pool, digest) = (committee.pool(), statement.digest(committee.pool().federation().id));
            let checked = decode(&checked);
            let spoilers = match adds_up(pool, digest, &checked) {
                true => Vec::new(),
                false => spoilers(pool, digest, &checked),
            };
            Done::Counted(Box::new(Counted {
                statement,
                certificate: None,
                was_whole: false,
                checked,
                spoilers,
            }))
        });
    }

    /// Tries for a certificate, and otherwise finds who spoiled it.
    fn add_up(&mut self, statement: Statement, out: &mut Effects<impl Host>) {
        let (vote_kind, committee) = (statement.vote_kind, self.committee.clone());
        self.unchecked.remove(&vote_kind);
        self.closed.insert(vote_kind);
        let signed = Vec::from_iter(self.signatures.get(&vote_kind).cloned().unwrap_or_default());
        let checked: Vec<_> =
            signed.iter().filter(|(voter, _)| !self.sound.contains(&(vote_kind, *voter))).cloned().collect();
        out.work(Urgency::Now, move || {
            let (pool, digest) = (committee.pool(), statement.digest(committee.pool().federation().id));
            let (signed, checked) = (decode(&signed), decode(&checked));
            let aggregate = Aggregate::of(statement, &committee, &signed);
            let certificate = aggregate.and_then(|aggregate| aggregate.verify(pool).ok());
            let spoilers = match certificate {
                Some(_) => Vec::new(),
                // Two liars' errors can cancel out, so even votes that passed together may be to blame.
                None if checked.is_empty() || adds_up(pool, digest, &checked) => {
                    spoilers(pool, digest, &signed)
                }
                None => spoilers(pool, digest, &checked),
            };
            Done::Counted(Box::new(Counted { statement, certificate, was_whole: true, checked, spoilers }))
        });
    }
}

#[cfg(test)]
mod tests {
    use fixtures::{found, settings, voting};
    use proofs::Epoch;

    use super::*;
    use crate::Node;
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
        votes.insert(EARLY_VOTES, (votes[0].0, Vote { statement: contradiction, ..votes[0].1 }));

        let (mut collector, mut out, mut certificate) =
            (Collector::default(), Effects::<Node>::default(), None);
        for (voter, vote) in votes {
            collector.receive(|| committee.clone(), voter, vote, &mut out);
            while let Some(Effect::Work(job)) = Vec::from_iter(out.drain()).pop() {
                let Finished::Seat(Done::Counted(counted)) = job.run().0 else { unreachable!() };
                certificate = certificate.or(counted.certificate);
                collector.counted(&counted, &mut out);
            }
        }
        assert!(certificate.is_some());
        assert_eq!(collector.shunned, liars);
    }
}
