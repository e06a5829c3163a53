//! Resolutions that are proposed in the log, and that each broker approves in its own time.
//!
//! Each broker has its own room for proposals, so none can crowd out another's. Only a broker's order changes a proposal:
//! one that has expired stays in the registry until the next is proposed, and a block with no such order does nothing for them.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::enact::unless;
use super::{
    Applicant, BROKERS_MAX, Broker, GovernanceOp, Namespace, NextRegistry, PROPOSED_OPS_MAX, Refusal,
    Registry, is_plain,
};
use crate::codec::{List, encode, encoded_len};
use crate::{BrokerId, Height, Rule, Time};

/// How many proposals of one broker's the registry holds. Together they have at most [`PROPOSED_OPS_MAX`] operations.
const BROKER_PROPOSALS_MAX: usize = 8;
/// Only one new root key in a block may void more approvals than this, since brokers can save them up for months.
const VOIDED_APPROVALS_MAX: usize = 32;
/// A registry proof shows about this much of the proposals.
const PAGE_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct OpenResolution {
    pub proposer: BrokerId,
    pub governance_ops: List<GovernanceOp, PROPOSED_OPS_MAX>,
    pub expires: Time,
    /// A bit for each broker.
    approvers: List<u8, { BROKERS_MAX.div_ceil(8) }>,
    /// The approvers' stake and the stake that passes a resolution, as of the last change of approvers.
    pub approved_stake: u64,
    pub needed_stake: u64,
    pub end: Option<ProposalEnd>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ProposalEnd {
    Passed(Height),
    /// The resolution could no longer be carried out. Nothing changed.
    Failed(Refusal),
    Withdrawn,
}

impl OpenResolution {
    pub const DAYS_MAX: u16 = 180;

    pub fn is_open(&self, now: Time) -> bool {
        self.end.is_none() && now < self.expires
    }

    pub fn is_approved_by(&self, BrokerId(broker): BrokerId) -> bool {
        self.approvers.get(broker as usize / 8).is_some_and(|byte| byte >> (broker % 8) & 1 == 1)
    }

    fn set_approval(&mut self, BrokerId(broker): BrokerId, approves: bool) {
        let (mut bytes, index, bit) = (self.approvers.to_vec(), broker as usize / 8, 1 << (broker % 8));
        bytes.resize(bytes.len().max(index + 1), 0);
        bytes[index] = if approves { bytes[index] | bit } else { bytes[index] & !bit };
        self.approvers = List::new(bytes).expect("there is a bit for every broker");
    }

    /// Counts the approvals by the stakes in `registry`, which must show every broker.
    pub fn recount(&mut self, registry: &Registry) {
        let (mut approved, mut total) = (0, 0);
        for (id, broker) in registry.brokers() {
            total += u64::from(broker.stake);
            approved += u64::from(broker.stake) * u64::from(self.is_approved_by(id));
        }
        (self.approved_stake, self.needed_stake) = (approved, total * 2 / 3 + 1);
    }
}

/// The newest proposals that are numbered below some bound.
pub struct ProposalPage<'a> {
    /// Newest first, with their numbers.
    pub proposals: Vec<(u32, &'a OpenResolution)>,
    /// The page has every proposal from this number on. It is 0 on the last page.
    pub first: u32,
}

impl Registry {
    pub fn proposal(&self, number: u32) -> Option<&OpenResolution> {
        self.rows.governance.proposals.get(number)
    }

    pub fn proposals_before(&self, before: u32) -> ProposalPage<'_> {
        let all =
            Vec::from_iter(self.rows.governance.proposals.iter().take_while(|(number, _)| *number < before));
        let (mut proposals, mut bytes) = (Vec::new(), 0);
        for (number, proposal) in all.into_iter().rev() {
            proposals.push((number, proposal));
            bytes += encoded_len(proposal);
            if bytes >= PAGE_BYTES {
                return ProposalPage { proposals, first: number };
            }
        }
        ProposalPage { proposals, first: 0 }
    }
}

/// Others decide by reading a proposal, so no name in it may pass for more words.
fn has_plain_name(governance_op: &GovernanceOp) -> bool {
    match governance_op {
        GovernanceOp::Admit(Applicant { broker: Broker { name, .. }, .. })
        | GovernanceOp::Declare(Namespace { name, .. }) => is_plain(name),
        _ => true,
    }
}

/// Whether both set the same thing, so that the later would undo the earlier.
fn are_rivals(one: &GovernanceOp, other: &GovernanceOp) -> bool {
    use GovernanceOp::{Budget, ForceSwitch, PostponeSwitch, Stake};
    match (one, other) {
        (Stake(one, _), Stake(other, _)) => one == other,
        (Budget(_), Budget(_)) => true,
        (ForceSwitch(one) | PostponeSwitch(one, _), ForceSwitch(other) | PostponeSwitch(other, _)) => {
            one == other
        }
        _ => false,
    }
}

/// Why `own` can never be carried out after `done`, if so. Names are never freed, and a broker that has gone stays gone.
fn why_precluded(own: &GovernanceOp, done: &GovernanceOp) -> Option<Refusal> {
    use GovernanceOp::{Admit, Declare, NameSuccessor, Remove};
    match (own, done) {
        (Admit(own), Admit(done)) => (own.broker.name == done.broker.name).then_some(Refusal::Taken),
        (Declare(own), Declare(done)) => (own.name == done.name).then_some(Refusal::Taken),
        (NameSuccessor(_), NameSuccessor(_)) => Some(Refusal::HasSuccessor),
        (Remove(own) | GovernanceOp::Stake(own, _), Remove(done)) => (own == done).then_some(Refusal::NoSuch),
        _ => None,
    }
}

impl NextRegistry<'_> {
    /// The proposer's approval is the first.
    pub(super) fn propose(
        &mut self,
        proposer: BrokerId,
        governance_ops: &List<GovernanceOp, PROPOSED_OPS_MAX>,
        days: u16,
    ) -> Result<(), Refusal> {
        self.check_root_stands(proposer)?;
        unless(!governance_ops.is_empty(), Refusal::Needless)?;
        unless(governance_ops.iter().all(has_plain_name), Refusal::Taken)?;
        // An approval that was given before the export existed could not be of the federation that is restored from it.
        let names_successor = governance_ops.iter().any(|it| matches!(it, GovernanceOp::NameSuccessor(_)));
        if names_successor {
            self.parent.check_may_name_successor()?;
        }
        let mut named = governance_ops.iter().filter_map(GovernanceOp::broker);
        unless(named.all(|broker| self.registry.broker(broker).is_some()), Refusal::NoSuch)?;
        self.make_room(proposer, governance_ops)?;
        let lasts = Duration::from_secs(24 * 60 * 60) * days.clamp(1, OpenResolution::DAYS_MAX).into();
        let number = self.registry.rows.governance.proposals.push(OpenResolution {
            proposer,
            governance_ops: governance_ops.clone(),
            expires: self.time + lasts,
            approvers: List::default(),
            approved_stake: 0,
            needed_stake: 0,
            end: None,
        });
        self.approve(proposer, number)
    }

    /// Drops every proposal that has expired, and as many of `proposer`'s that have ended as a new one needs.
    fn make_room(
        &mut self,
        proposer: BrokerId,
        new: &List<GovernanceOp, PROPOSED_OPS_MAX>,
    ) -> Result<(), Refusal> {
        let (all, kept) =
            (self.registry.rows.governance.proposals.clone(), &mut self.registry.rows.governance.proposals);
        unless(all.len() < u32::MAX, Refusal::NoRoom)?;
        let mut own =
            Vec::from_iter(all.iter().filter(|(_, it)| it.proposer == proposer && self.time < it.expires));
        own.sort_by_key(|(number, proposal)| (proposal.end.is_none(), *number));
        let (mut count, mut ops) = (1, new.len());
        for (number, proposal) in own.into_iter().rev() {
            (count, ops) = (count + 1, ops + proposal.governance_ops.len());
            let fits = count <= BROKER_PROPOSALS_MAX && ops <= PROPOSED_OPS_MAX;
            if proposal.end.is_none() {
                unless(encode(&proposal.governance_ops) != encode(new), Refusal::Needless)?;
                unless(fits, Refusal::TooManyProposals)?;
            } else if !fits {
                kept.set(number, None);
            }
        }
        all.iter().filter(|(_, it)| it.expires <= self.time).for_each(|(number, _)| kept.set(number, None));
        Ok(())
    }

    fn open_proposal(&self, number: u32) -> Result<OpenResolution, Refusal> {
        self.registry.proposal(number).filter(|it| it.is_open(self.time)).cloned().ok_or(Refusal::NotOpen)
    }

    /// The parent's root key has signed, and an order earlier in this block may have replaced it.
    pub(super) fn check_root_stands(&self, broker: BrokerId) -> Result<(), Refusal> {
        let [old, new] = [self.parent, &self.registry].map(|it| it.broker(broker).map(|broker| broker.root));
        unless(old == new, Refusal::NotRoot)
    }

    /// The approval that brings over two-thirds of the stake carries the resolution out. To approve again counts again.
    pub(super) fn approve(&mut self, broker: BrokerId, number: u32) -> Result<(), Refusal> {
        self.check_root_stands(broker)?;
        let mut proposal = self.open_proposal(number)?;
        proposal.set_approval(broker, true);
        proposal.recount(&self.registry);
        if proposal.approved_stake >= proposal.needed_stake {
            self.check_first_resolution()?;
            let done = self.atomically(|draft| draft.carry_out(&proposal.governance_ops));
            proposal.end = Some(done.map_or_else(ProposalEnd::Failed, |()| ProposalEnd::Passed(self.height)));
        }
        self.registry.rows.governance.proposals.set(number, Some(proposal));
        Ok(())
    }

    /// Takes `broker`'s approval back. If it is the proposer, that ends the proposal.
    pub(super) fn withdraw(&mut self, broker: BrokerId, number: u32) -> Result<(), Refusal> {
        self.check_root_stands(broker)?;
        let mut proposal = self.open_proposal(number)?;
        proposal.set_approval(broker, false);
        proposal.recount(&self.registry);
        proposal.end = (proposal.proposer == broker).then_some(ProposalEnd::Withdrawn);
        self.registry.rows.governance.proposals.set(number, Some(proposal));
        Ok(())
    }

    /// Ends the proposals that would set anything that `done` has set. Their approvals were given before that, and
    /// whoever adds the last could otherwise undo a newer resolution, at a time of its own choosing. From version 3, it
    /// also ends those that `done` has made impossible.
    pub(super) fn supersede_proposals(&mut self, done: &[GovernanceOp]) {
        let ends_impossible = self.protocol().has(Rule::ImpossibleProposalsEnd);
        let why_ended = |own: &GovernanceOp, done: &GovernanceOp| match are_rivals(own, done) {
            true => Some(Refusal::Superseded),
            false => why_precluded(own, done).filter(|_| ends_impossible),
        };
        let done = Vec::from_iter(done.iter().filter(|it| why_ended(it, it).is_some()));
        if done.is_empty() {
            return;
        }
        let all = self.registry.rows.governance.proposals.clone();
        for (number, proposal) in all.iter().filter(|(_, it)| it.is_open(self.time)) {
            let mut own = proposal.governance_ops.iter();
            if let Some(why) = own.find_map(|own| done.iter().find_map(|done| why_ended(own, done))) {
                let ended = OpenResolution { end: Some(ProposalEnd::Failed(why)), ..proposal.clone() };
                self.registry.rows.governance.proposals.set(number, Some(ended));
            }
        }
    }

    /// A root key may be replaced because it was stolen, so nothing that it approved counts any more.
    pub(super) fn void_approvals(&mut self, broker: BrokerId) -> Result<(), Refusal> {
        let (all, stake) = (
            self.registry.rows.governance.proposals.clone(),
            self.registry.broker(broker).map_or(0, |it| it.stake),
        );
        let approved =
            Vec::from_iter(all.iter().filter(|(_, it)| it.is_open(self.time) && it.is_approved_by(broker)));
        if approved.len() > VOIDED_APPROVALS_MAX {
            unless(!std::mem::replace(&mut self.has_voided_many, true), Refusal::OutOfTurn)?;
        }
        for (number, proposal) in approved {
            let mut proposal = proposal.clone();
            proposal.set_approval(broker, false);
            // A recount of each would cost a look at every broker.
            proposal.approved_stake = proposal.approved_stake.saturating_sub(stake.into());
            self.registry.rows.governance.proposals.set(number, Some(proposal));
        }
        Ok(())
    }
}
