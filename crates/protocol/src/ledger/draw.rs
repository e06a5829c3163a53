//! What an epoch gathers towards drawing the next pool: its leaders' VRF outputs, and whose leaders failed.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::codec::List;
use proofs::committee::{Committee, TERM_SPAN};
use proofs::pool::{MemberId, Pool};
use proofs::registry::Registry;
use proofs::{BrokerId, Hash, Round};

use super::Opening;

/// A skipped round costs its leader's broker this many strikes, and a block takes as many away. One lapses
/// each epoch, so a broker that failed once sits out four epochs, and one that keeps failing sits out sixteen.
const STRIKES_A_ROUND: u8 = 4;
const STRIKES_MAX: u8 = 16;

/// Only this many of the rounds skipped before a block are blamed on anyone. More is a broken network's doing.
const BLAMED_ROUNDS_MAX: usize = 16;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Draw {
    /// A hash of every lot so far. Those since the registry was frozen are what make the seed unforeseeable.
    lots: Hash,
    strikes: BTreeMap<BrokerId, u8>,
    /// This epoch's rounds that have no block, as far back as a term reaches.
    skipped: List<Round, TERM_SPAN>,
}

impl Draw {
    /// `frozen` is the root of the registry that the next pool will be drawn from, if it is not drawn yet.
    pub fn digest(&self, frozen: Option<Hash>) -> Hash {
        match (self.lots, &self.strikes, &self.skipped, frozen) {
            (Hash::ZERO, strikes, skipped, None) if strikes.is_empty() && skipped.is_empty() => Hash::ZERO,
            gathered => Hash::of("draw", &gathered),
        }
    }

    /// Who leads `committee`, if the epoch's latest block so far was proposed in round `latest`.
    pub fn leader(&self, committee: &Committee, latest: Round) -> MemberId {
        committee.leader(|round| round <= latest && self.skipped.binary_search(&round).is_err())
    }

    /// Takes in a block whose parent was proposed in round `after`.
    pub fn record(&mut self, pool: &Arc<Pool>, after: Round, opening: &Opening) {
        let broker = |round| pool.member(self.leader(&pool.committee(round), after)).broker;
        let skipped = after.next().through(opening.round.previous()).take(BLAMED_ROUNDS_MAX);
        let (failed, succeeded) = (Vec::from_iter(skipped.map(broker)), broker(opening.round));
        for broker in failed {
            let strikes = self.strikes.entry(broker).or_default();
            *strikes = strikes.saturating_add(STRIKES_A_ROUND).min(STRIKES_MAX);
        }
        if let Some(strikes) = self.strikes.get_mut(&succeeded) {
            *strikes = strikes.saturating_sub(STRIKES_A_ROUND);
        }
        let oldest = opening.round.minus(TERM_SPAN as u32);
        let earlier = self.skipped.iter().copied().filter(|round| after > Round(0) && *round >= oldest);
        self.skipped =
            List::first_of(earlier.chain(after.next().max(oldest).through(opening.round.previous())));
        self.lots = Hash::of("lots", &(self.lots, opening.lot));
    }

    pub fn next_pool(&mut self, pool: &Pool, frozen: &Registry) -> Arc<Pool> {
        self.strikes.retain(|_, strikes| *strikes > 0);
        let mut benched: Vec<_> = self.strikes.keys().copied().collect();
        benched.sort_by_key(|broker| std::cmp::Reverse(self.strikes[broker]));
        self.strikes.values_mut().for_each(|strikes| *strikes -= 1);
        let seed = Hash::of("seed", &(pool.roster().seed, self.lots));
        Pool::draw(pool.federation(), pool.epoch().next(), seed, frozen, &benched)
            .unwrap_or_else(|| pool.again(seed, frozen))
    }
}
