//! The end of a log, and what a federation that is restored from its export takes over.
//!
//! A closed log goes on making blocks, so that reads stay fresh and history stays served, but none of them changes what a
//! restore would carry. So every export of a closed log has every confirmed write. There is no way to open it again.

use super::enact::unless;
use super::{Account, Action, BrokerOp, GovernanceOp, NextRegistry, Refusal, Registry};
use crate::{BrokerId, FederationId, Height};

impl NextRegistry<'_> {
    pub(super) fn name_successor(&mut self, successor: FederationId) -> Result<(), Refusal> {
        self.parent.check_may_name_successor()?;
        unless(self.registry.rows.head.v2.successor.replace(successor).is_none(), Refusal::HasSuccessor)
    }
}

impl Registry {
    /// The block that closed the log. Its own transactions are the last that could write.
    pub fn closed_at(&self) -> Option<Height> {
        self.rows.head.v2.closed_at
    }

    /// The federation that this closed log has named as the only one to be restored from it.
    pub fn successor(&self) -> Option<FederationId> {
        self.rows.head.v2.successor
    }

    pub fn check_may_name_successor(&self) -> Result<(), Refusal> {
        unless(self.closed_at().is_some(), Refusal::NotClosed)?;
        unless(self.successor().is_none(), Refusal::HasSuccessor)
    }

    /// A closed log takes only the actions that keep its peers running, and those that name its successor.
    pub(super) fn check_open_to(&self, action: &Action) -> Result<(), Refusal> {
        let only_names = |ops: &[GovernanceOp]| matches!(ops, [GovernanceOp::NameSuccessor(_)]);
        let is_upkeep = match action {
            Action::Resolve(..) | Action::BrokerOp { order: BrokerOp::Propose { .. }, .. } => {
                only_names(action.governance_ops())
            }
            Action::BrokerOp { order: BrokerOp::Approve(number) | BrokerOp::Withdraw(number), .. } => {
                self.proposal(*number).is_some_and(|proposal| only_names(&proposal.governance_ops))
            }
            Action::BrokerOp { order, .. } => {
                matches!(
                    order,
                    BrokerOp::Enrol { .. }
                        | BrokerOp::EnrolStandby { .. }
                        | BrokerOp::SetStandby(..)
                        | BrokerOp::Revoke(_)
                        | BrokerOp::Rotate(..)
                        | BrokerOp::Retire(_)
                        | BrokerOp::RevokeStolen { .. }
                        | BrokerOp::Invite(_)
                        | BrokerOp::CancelInvitations(_)
                )
            }
            Action::Join(..) | Action::Present(_) | Action::Leave | Action::Move(_) | Action::Ready(_) => {
                true
            }
            other => matches!(
                other,
                Action::Filled(_) | Action::Cosign(..) | Action::Archive(..) | Action::CallRoll(_)
            ),
        };
        if is_upkeep || self.closed_at().is_none() { Ok(()) } else { Err(Refusal::Closed) }
    }

    /// Whether `broker`'s account is shown, and says that it has been removed.
    pub fn has_removed(&self, broker: BrokerId) -> bool {
        self.account(broker).is_some_and(|account| account.is_removed)
    }

    /// The block that removed `broker`, if its account is shown. That is 0 if it had gone when this log was restored.
    pub fn removed_at(&self, broker: BrokerId) -> Option<Height> {
        // A removal changes the broker's card, and nothing changes that card again.
        self.account(broker).filter(|account| account.is_removed).map(|account| account.amended)
    }

    /// The removed brokers whose accounts are shown.
    pub fn expelled(&self) -> impl Iterator<Item = BrokerId> {
        self.rows.accounts.iter().filter(|(_, account)| account.is_removed).map(|(id, _)| BrokerId(id))
    }

    /// How many brokers have been removed. Most blocks change no account, and keep the `count` of the registry `before`.
    pub fn count_expelled(&self, before: &Self, count: Option<u32>) -> u32 {
        let is_same = self.rows.accounts.root() == before.rows.accounts.root();
        count.filter(|_| is_same).unwrap_or_else(|| self.expelled().count() as u32)
    }

    /// Gives a first registry what the accounts of `old` say of brokers, such as who is expelled or barred, and removes
    /// those that are `left_out`. Brokers must have the same numbers in both. The terms of budgets carry over too.
    pub fn inherit(&mut self, old: &Self, left_out: &[BrokerId]) {
        self.rows.head.v2.budget = old.budget();
        for (id, new) in self.rows.accounts.clone().iter() {
            let old = old.account(BrokerId(id)).unwrap_or(new).clone();
            // These are about one log's peers, keys and heights.
            let Account {
                sequence,
                peers,
                amended,
                vacated,
                rekeys_earned,
                witnesses_earned,
                spent,
                stranded,
                standby,
                recent_bars,
                invitations,
                calls_earned,
                rotated,
                ..
            } = new.clone();
            let is_removed = old.is_removed || new.is_removed || left_out.contains(&BrokerId(id));
            #[allow(clippy::needless_update, reason = "whatever else an account holds is inherited")]
            let account = Account {
                sequence,
                is_removed,
                peers,
                amended,
                vacated,
                rekeys_earned,
                witnesses_earned,
                spent,
                stranded,
                standby,
                recent_bars,
                invitations,
                calls_earned,
                rotated,
                ..old
            };
            self.rows.accounts.set(id, Some(account));
        }
    }
}
