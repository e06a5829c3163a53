//! Every row of every page, with no index. Each grant must be the one that a scan of them gives.

use proofs::claims::{Amendment, Area, Cause, Change, Claims, Commit, Entry, Fact, Lane, Refusal, Resource};
use proofs::outcome::Verdict;
use proofs::{BrokerId, Height, Protocol, Time};

use super::roll::Roll;

/// Whether `why` is true of the claims that `signer` makes in a block of the time `now`.
pub fn justifies(claims: &Claims, why: Refusal, signer: BrokerId, now: Time, roll: &Roll) -> bool {
    let may_sign = |Amendment { resource, holder, change, .. }: &Amendment| {
        let is_party = signer == resource.owner || signer == *holder && *change != Change::Evict;
        is_party && roll.has_broker(resource.owner) && roll.has_broker(*holder)
    };
    let lapses = claims.takes.iter().filter_map(|take| Some(take.hold?.lapse));
    match why {
        Refusal::NotParty => !claims.amendments.iter().all(may_sign),
        Refusal::Lapsed => lapses.chain(claims.deadline).any(|deadline| deadline <= now),
        Refusal::OwnerExpelled => claims.takes.iter().any(|take| !roll.has_broker(take.resource.owner)),
        // No one in the simulation bars a broker, or asks for a deed.
        Refusal::Barred | Refusal::NameTaken => false,
    }
}

#[derive(Default)]
pub struct Pages(Vec<(Resource, Entry)>);

impl Pages {
    /// What the takes win in turn, as far as they win anything.
    fn won(&self, claims: &Claims, read_height: Height, protocol: Protocol) -> Vec<Area> {
        let since = self.0.iter().rev().take_while(|(_, entry)| entry.position.height > read_height);
        let mut taken = Vec::from_iter(since.filter_map(|(resource, entry)| match &entry.fact {
            Fact::Claim { area, .. } => Some((resource, area.clone())),
            _ => None,
        }));
        let before = taken.len();
        for take in &claims.takes {
            let best = take.wishes.iter().find_map(|wish| {
                let near = taken
                    .iter()
                    .filter(|(at, it)| **at == take.resource && it.span.intersection(wish.span()).is_some());
                let is_free = |lane: &Lane| !near.clone().any(|(_, area)| area.lanes.contains(*lane));
                let mut free = Vec::from_iter(wish.lanes().iter().filter(is_free));
                if protocol < Protocol::V3 {
                    free.truncate(wish.count());
                }
                (free.len() >= wish.count()).then_some((wish, free))
            });
            let Some((wish, free)) = best else { break };
            let listed = Vec::from_iter(wish.lanes().iter());
            let is_free = |lanes: &&[Lane]| lanes.iter().all(|lane| free.contains(lane));
            let Some(lanes) = listed.windows(wish.count()).find(is_free) else { break };
            taken.push((&take.resource, Area { span: wish.span(), lanes: lanes.iter().copied().collect() }));
        }
        taken.into_iter().skip(before).map(|(_, area)| area).collect()
    }

    pub fn check(
        &self,
        claims: &Claims,
        signer: BrokerId,
        read_height: Height,
        protocol: Protocol,
        verdict: Verdict,
    ) {
        let won = self.won(claims, read_height, protocol);
        match verdict {
            Verdict::Claimed(grants) => {
                assert_eq!(Vec::from_iter(claims.granted(grants).map(|it| it.area)), won, "a grant is wrong");
                let are_parties =
                    claims.amendments.iter().all(|it| [it.holder, it.resource.owner].contains(&signer));
                assert!(are_parties, "a stranger amended a claim");
            }
            Verdict::Contested(Cause::Take(nth)) => {
                assert_eq!(won.len(), usize::from(nth), "a take lost to nothing")
            }
            Verdict::Contested(Cause::Amendment(_) | Cause::Guard(_)) => {
                assert!(
                    self.0.last().is_some_and(|(_, it)| it.position.height > read_height),
                    "nothing has changed"
                );
            }
            _ => {}
        }
    }

    pub fn add(&mut self, commit: Commit) {
        self.0.extend(commit.entries().map(|(resource, entry)| (resource.clone(), entry)));
    }
}
