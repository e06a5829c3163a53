//! Lies of batchers, each of which invites a client to guess at a transaction's fate.

use proofs::PeerKey;
use proofs::codec::List;

use super::{Liar, Lie, remember};
use crate::node::Effects;
use crate::wire::{Allowance, Message, Rejection, Service, Submission, Window};

impl Liar {
    /// Whether the node is to be kept from hearing of these.
    pub(super) fn swallows(&mut self, client: PeerKey, submitted: &[Submission], out: &mut Effects) -> bool {
        if client == self.key {
            return false;
        }
        submitted.iter().for_each(|each| remember(&mut self.submitted, (client, each.transaction.clone())));
        let Some(lie) = self.choose(&[Lie::Swallow, Lie::FalseRefusal]) else { return false };
        self.tally(lie);
        if lie == Lie::FalseRefusal {
            let why = match self.below(2) {
                0 => Rejection::Busy { retry_after_ms: u32::MAX },
                _ => Rejection::Doomed { by: self.height().next() },
            };
            let refusals = submitted.iter().map(|each| (each.transaction.id(self.federation), why));
            out.send(client, Message::Rejection(List::first_of(refusals)));
            out.send(client, Message::Allowance(Service::Writes, Allowance::Shedding(Window::of(0.0))));
        }
        lie == Lie::Swallow
    }

    pub(super) fn send_early_receipts(&mut self, fork: usize, out: &mut Effects) -> Option<()> {
        let outcomes = self.forks[fork].step.changes.outcomes.clone();
        let ids = self.submitted.iter().map(|(client, each)| (*client, each.id(self.federation)));
        let decided: Vec<_> = ids.filter(|(_, id)| outcomes.get(id).is_some()).collect();
        decided.first()?;
        let (lie, advance, tree) = (self.choose(&[Lie::EarlyReceipt])?, self.seal(fork)?, outcomes.tree());
        for (client, id) in decided {
            self.tally(lie);
            out.send(client, Message::Receipts { advance: advance.clone(), outcomes: tree.prove(&[id]) });
        }
        Some(())
    }

    /// Now and then, hands an old transaction to some batcher again.
    pub(super) fn replay(&mut self, out: &mut Effects) -> Option<()> {
        let lie = self.choose(&[Lie::Replay]).filter(|_| self.below(4) == 0)?;
        let (old, member) = (self.below(self.submitted.len()), self.below(self.pool.batchers().len()));
        let again = Submission { transaction: self.submitted.get(old)?.1.clone(), insist: true };
        let submit = Message::Submit { known: self.height(), transactions: List::first_of([again]) };
        out.send(self.pool.key(self.pool.batchers()[member]), submit);
        self.tally(lie);
        Some(())
    }
}
