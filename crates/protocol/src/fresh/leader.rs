//! A leader's part: it joins the batchers' roots into the one that its proposal carries.

use std::collections::BTreeMap;

use proofs::codec::List;
use proofs::fresh::NonceTree;
use proofs::pool::MemberId;
use proofs::{Hash, Nonces, Round, Rule};

use crate::consensus::Schedule;
use crate::runtime::{Context, RoleHost};
use crate::wire::{NONCE_ROOTS_MAX, NonceRoots, RootsTaken, SeatMessage};

/// The roots for the rounds of one epoch that we are about to lead. Each batcher has room of its own.
#[derive(Default)]
pub struct Gathered(BTreeMap<Round, Open>);

#[derive(Default)]
struct Open {
    roots: BTreeMap<MemberId, Vec<Hash>>,
    is_urgent: bool,
}

impl Gathered {
    pub fn receive(&mut self, schedule: &Schedule, from: MemberId, sent: NonceRoots) {
        let pool = schedule.pool();
        self.0.retain(|round, _| *round >= schedule.round());
        if pool.protocol().has(Rule::SharedFreshness)
            && pool.is_batcher(from)
            && schedule.leader_of(sent.round) == Some(schedule.me)
        {
            let open = self.0.entry(sent.round).or_default();
            open.is_urgent |= sent.is_urgent;
            let held = open.roots.entry(from).or_default();
            held.retain(|root| !sent.roots.contains(root));
            held.extend(sent.roots);
            // An honest batcher has finished with its earlier ones.
            held.drain(..held.len().saturating_sub(NONCE_ROOTS_MAX));
        }
    }

    /// Whether a caller is waiting for the block of `round`.
    pub fn is_urgent(&self, round: Round) -> bool {
        self.0.get(&round).is_some_and(|open| open.is_urgent)
    }

    /// The root for the present round's proposal. Each batcher is told the way to it.
    pub fn seal(&mut self, cx: &mut Context<impl RoleHost>, schedule: &Schedule) -> Option<Nonces> {
        let (pool, round) = (schedule.pool(), schedule.round());
        let Open { roots, is_urgent } = self.0.remove(&round)?;
        let tree = NonceTree::new(roots.values().map(|roots| NonceTree::new(roots.clone()).root()).collect());
        for ((batcher, roots), branch) in roots.into_iter().zip(tree.branches()) {
            let roots = List::new(roots).expect("no more are held");
            let taken = RootsTaken { epoch: pool.epoch(), round, roots, branch };
            cx.out.send(pool.key(batcher), SeatMessage::RootsTaken(taken));
        }
        Some(Nonces { root: tree.root(), is_urgent })
    }
}
