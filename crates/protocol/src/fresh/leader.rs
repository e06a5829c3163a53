//! A leader's part: it joins the batchers' roots into the one that its proposal carries, or that an index does.

use std::collections::BTreeMap;

use proofs::codec::List;
use proofs::fresh::NonceTree;
use proofs::pool::MemberId;
use proofs::{Epoch, Hash, Nonces, Round, Rule};

use crate::consensus::Schedule;
use crate::runtime::{Context, RoleHost, Tick};
use crate::wire::{NONCE_ROOTS_MAX, NonceRoots, RootsTaken, SeatMessage};

/// The roots for the rounds of one epoch that we are about to lead. Each batcher has room of its own.
#[derive(Default)]
pub struct Gathered(BTreeMap<Round, Open>);

#[derive(Default)]
struct Open {
    roots: BTreeMap<MemberId, Vec<(Hash, Index)>>,
    is_urgent: bool,
}

/// Whether a root is to be in an index.
#[derive(Clone, Copy, PartialEq)]
enum Index {
    Unwanted,
    WantedSince(Tick),
    Asked,
}

/// One root over some batchers' roots, and each batcher's way to it.
pub struct Joined {
    pub root: Hash,
    pub parts: Vec<(MemberId, RootsTaken)>,
}

impl Joined {
    fn new(epoch: Epoch, round: Round, roots: Vec<(MemberId, Vec<Hash>)>) -> Self {
        let tree =
            NonceTree::new(roots.iter().map(|(_, roots)| NonceTree::new(roots.clone()).root()).collect());
        let part = |((batcher, roots), branch)| {
            (batcher, RootsTaken { epoch, round, roots: List::new(roots).expect("no more are held"), branch })
        };
        Self { root: tree.root(), parts: roots.into_iter().zip(tree.branches()).map(part).collect() }
    }
}

impl Gathered {
    /// A copy that `is_spare` wakes no idle leader.
    pub fn receive(
        &mut self,
        now: Tick,
        schedule: &Schedule,
        from: MemberId,
        sent: NonceRoots,
        is_spare: bool,
    ) {
        let pool = schedule.pool();
        self.0.retain(|round, _| *round >= schedule.round());
        if pool.protocol().has(Rule::SharedFreshness)
            && pool.is_batcher(from)
            && schedule.leader_of(sent.round) == Some(schedule.me)
        {
            let open = self.0.entry(sent.round).or_default();
            open.is_urgent |= sent.is_urgent && !is_spare;
            let wants_index = sent.is_urgent && pool.protocol().has(Rule::ReadIndex);
            let held = open.roots.entry(from).or_default();
            for root in sent.roots {
                let before =
                    held.iter().position(|(each, _)| *each == root).map(|place| held.remove(place).1);
                let index = if wants_index { Index::WantedSince(now) } else { Index::Unwanted };
                held.push((root, before.filter(|before| *before == Index::Asked).unwrap_or(index)));
            }
            // An honest batcher has finished with its earlier ones.
            held.drain(..held.len().saturating_sub(NONCE_ROOTS_MAX));
        }
    }

    /// Whether a caller is waiting for the block of `round`.
    pub fn is_urgent(&self, round: Round) -> bool {
        self.0.get(&round).is_some_and(|open| open.is_urgent)
    }

    pub(super) fn wants_index(&self, round: Round) -> bool {
        let mut roots = self.0.get(&round).into_iter().flat_map(|open| open.roots.values().flatten());
        roots.any(|(_, index)| matches!(index, Index::WantedSince(_)))
    }

    /// Leaves the roots that came before `cut` out of any index, unless they come again.
    pub fn forgo_index(&mut self, round: Round, cut: Tick) {
        let roots = self.0.get_mut(&round).into_iter().flat_map(|open| open.roots.values_mut().flatten());
        let early = roots.filter(|(_, index)| matches!(index, Index::WantedSince(since) if *since < cut));
        early.for_each(|(_, index)| *index = Index::Unwanted);
    }

    pub(super) fn take_for_index(&mut self, epoch: Epoch, round: Round) -> Joined {
        let take = |(root, index): &mut (Hash, Index)| {
            matches!(index, Index::WantedSince(_)).then(|| *index = Index::Asked).map(|()| *root)
        };
        let batchers = self.0.get_mut(&round).into_iter().flat_map(|open| &mut open.roots);
        let roots =
            batchers.map(|(batcher, held)| (*batcher, Vec::from_iter(held.iter_mut().filter_map(take))));
        Joined::new(epoch, round, roots.filter(|(_, roots)| !roots.is_empty()).collect())
    }

    /// The root for the present round's proposal. Each batcher is told the way to it.
    pub fn seal(&mut self, cx: &mut Context<impl RoleHost>, schedule: &Schedule) -> Option<Nonces> {
        let (pool, round) = (schedule.pool(), schedule.round());
        let Open { roots, is_urgent } = self.0.remove(&round)?;
        let bare =
            |(batcher, held): (_, Vec<(Hash, Index)>)| (batcher, held.into_iter().map(|it| it.0).collect());
        let Joined { root, parts } = Joined::new(pool.epoch(), round, roots.into_iter().map(bare).collect());
        parts.into_iter().for_each(|(to, taken)| cx.out.send(pool.key(to), SeatMessage::RootsTaken(taken)));
        Some(Nonces { root, is_urgent })
    }
}
