//! What an epoch gathers towards drawing the next pool: its leaders' VRF outputs, their terms, and whose leaders failed.

use std::collections::BTreeMap;
use std::sync::Arc;

use proofs::bls::BlsSignature;
use proofs::codec::List;
use proofs::committee::{Committee, TERM_SPAN};
use proofs::pool::{MemberId, Pool};
use proofs::registry::Registry;
use proofs::terms::{Led, Terms};
use proofs::{BrokerId, Hash, Round, Rule};

/// A skipped round costs its leader's broker this many strikes, and a block takes as many away. One lapses
/// each epoch, so a broker that failed once sits out four epochs, and one that keeps failing sits out sixteen.
const STRIKES_A_ROUND: u8 = 4;
const STRIKES_MAX: u8 = 16;

/// Only this many of the rounds skipped before a block are blamed on anyone. More is a broken network's doing.
const BLAMED_ROUNDS_MAX: usize = 16;

#[derive(Clone, Debug, Default)]
pub struct Draw {
    /// A hash of every lot so far. Those since the registry was frozen are what make the seed unforeseeable.
    lots: Hash,
    strikes: BTreeMap<BrokerId, u8>,
    /// This epoch's rounds that have no block, as far back as a term reaches. Only version 1 has any.
    skipped: List<Round, TERM_SPAN>,
    terms: Terms,
}

proofs::extended!(Draw { lots, strikes, skipped } + { terms });

impl Draw {
    /// `frozen` is the root of the registry that the next pool will be drawn from, if it is not drawn yet.
    pub fn digest(&self, frozen: Option<Hash>) -> Hash {
        match (self.lots, &self.strikes, &self.skipped, frozen) {
            gathered if self.is_extended() => Hash::of("draw and terms", &(gathered, &self.terms)),
            (Hash::ZERO, strikes, skipped, None) if strikes.is_empty() && skipped.is_empty() => Hash::ZERO,
            gathered => Hash::of("draw", &gathered),
        }
    }

    /// Who leads `committee`, if the epoch's latest block so far was proposed in round `latest`.
    pub fn leader(&self, committee: &Committee, latest: Round) -> MemberId {
        if committee.pool().protocol().has(Rule::Terms) {
            return self.terms.leader(committee);
        }
        committee.leader_v1(|round| round <= latest && self.skipped.binary_search(&round).is_err())
    }

    /// Whether `committee`'s leader has no term yet. Version 1 does not tell.
    pub fn is_trial(&self, committee: &Committee) -> bool {
        let pool = committee.pool();
        pool.protocol().has(Rule::Terms) && self.terms.holder(pool, committee.round()).is_none()
    }

    /// Takes in a block, and its `parent` if that is of the same epoch. A block's time counts only with its child.
    pub fn record(&mut self, pool: &Arc<Pool>, parent: Option<Led>, block: Led, lot: BlsSignature) {
        parent.into_iter().for_each(|parent| self.terms.record_time(pool, parent));
        let after = parent.map_or(Round(0), |parent| parent.round);
        let broker = |round| pool.member(self.leader(&pool.committee(round), after)).broker;
        let skipped = after.next().through(block.round.previous()).take(BLAMED_ROUNDS_MAX);
        let (failed, succeeded) = (Vec::from_iter(skipped.map(broker)), broker(block.round));
        for broker in failed {
            let strikes = self.strikes.entry(broker).or_default();
            *strikes = strikes.saturating_add(STRIKES_A_ROUND).min(STRIKES_MAX);
        }
        if let Some(strikes) = self.strikes.get_mut(&succeeded) {
            *strikes = strikes.saturating_sub(STRIKES_A_ROUND);
        }
        self.lots = Hash::of("lots", &(self.lots, lot));
        if pool.protocol().has(Rule::Terms) {
            self.skipped = List::default();
            return self.terms.record_ahead(pool, block);
        }
        let oldest = block.round.minus(TERM_SPAN as u32);
        let earlier = self.skipped.iter().copied().filter(|round| after > Round(0) && *round >= oldest);
        self.skipped =
            List::first_of(earlier.chain(after.next().max(oldest).through(block.round.previous())));
    }

    /// Draws from the `frozen` registry. The `latest` only shows which leaders have gone since.
    pub fn next_pool(&mut self, pool: &Pool, frozen: &Registry, latest: &Registry) -> Arc<Pool> {
        self.strikes.retain(|_, strikes| *strikes > 0);
        let mut benched: Vec<_> = self.strikes.keys().copied().collect();
        benched.sort_by_key(|broker| std::cmp::Reverse(self.strikes[broker]));
        self.strikes.values_mut().for_each(|strikes| *strikes -= 1);
        let incumbents = self.terms.incumbents(|leader| !benched.contains(&pool.member(leader).broker));
        let seed = Hash::of("seed", &(pool.roster().seed, self.lots));
        Pool::draw(pool.federation(), pool.epoch().next(), seed, frozen, &benched)
            .map(|next| next.with_incumbents((pool, incumbents), frozen, latest))
            .unwrap_or_else(|| pool.again(seed, frozen))
    }
}
