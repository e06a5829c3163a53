//! Every row of every page, with no index. Each grant must be the one that a scan of them gives.

use proofs::claims::{Area, Cause, Claims, Commit, Entry, Fact, Lane, Resource};
use proofs::outcome::Verdict;
use proofs::{BrokerId, Height};

#[derive(Default)]
pub struct Pages(Vec<(Resource, Entry)>);

impl Pages {
    /// What the takes win in turn, as far as they win anything.
    fn won(&self, claims: &Claims, read_height: Height) -> Vec<Area> {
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
                let free = Vec::from_iter(wish.lanes().iter().filter(is_free).take(wish.count()));
                (free.len() == wish.count()).then_some((wish, free))
            });
            match best {
                Some((wish, free))
                    if Vec::from_iter(wish.lanes().iter()).windows(free.len()).any(|it| it == free) =>
                {
                    taken.push((
                        &take.resource,
                        Area { span: wish.span(), lanes: free.into_iter().collect() },
                    ));
                }
                _ => break,
            }
        }
        taken.into_iter().skip(before).map(|(_, area)| area).collect()
    }

    pub fn check(&self, claims: &Claims, signer: BrokerId, read_height: Height, verdict: Verdict) {
        let won = self.won(claims, read_height);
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
