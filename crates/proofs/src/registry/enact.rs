//! How a block changes the registry: by its actions, in order, and then by the rules for presence and keepers.
//!
//! The right to act comes from the parent block's registry, so a revocation bites in the next block and no
//! sooner. An action that is refused changes nothing.

use std::cell::{OnceCell, RefCell};
use std::collections::{BTreeMap, BTreeSet};

use super::rows::{has_room, is_plain};
use super::{
    Account, Action, Applicant, Approval, BROKERS_MAX, Broker, BrokerOp, Budget, Card, CommittedAction,
    Entry, GovernanceOp, Invitation, Peer, Presence, Refusal, Registry, Resolution, Voter,
};
use crate::codec::List;
use crate::settings::Settings;
use crate::{Address, BrokerId, Epoch, Header, Height, Leaf, PeerId, PeerKey, Rule, Shard, Time};

/// A broker may change its keys this many times running, and earns one change back in this many checkpoints' time.
pub(super) const REKEYS_MAX: u64 = 8;
const REKEY_CHECKPOINTS: u64 = 64;

/// The registry as the block after `parent` has changed it so far.
pub struct NextRegistry<'a> {
    pub(crate) parent: &'a Registry,
    pub(crate) registry: Registry,
    pub(crate) settings: Settings,
    pub(crate) height: Height,
    pub(super) time: Time,
    /// The peers that have become present in this block.
    pub(super) arrivals: Vec<PeerId>,
    /// The brokers whose orders in this block have left them with no voter present.
    pub(super) departures: BTreeSet<BrokerId>,
    /// The parent's stakes, each with the presence of any of its broker's voters that is present, or else the latest. To
    /// find that may take a look at every peer, so a block does it once at most.
    pub(super) stakes: OnceCell<Vec<(BrokerId, u32, Presence)>>,
    /// Each broker's [anchors](Self::anchors), once they have been sought.
    pub(super) anchors: RefCell<BTreeMap<BrokerId, Vec<PeerId>>>,
    /// Likewise, those that are anchors because of a kiosk.
    pub(super) beside_kiosks: RefCell<BTreeMap<BrokerId, Vec<PeerId>>>,
    /// Whether each epoch [can be had](Self::can_be_had), once that has been counted.
    pub(super) counted_epochs: RefCell<BTreeMap<Epoch, bool>>,
    /// The vaults that have had reports in this block.
    pub(super) reported: BTreeSet<Shard>,
    /// Whether a vault may have changed in this block.
    pub(super) has_filed: bool,
    /// The shards whose keepers something has happened to in this block.
    pub(super) touched: Vec<Shard>,
    has_removed_a_broker: bool,
    /// Whether a new root key has voided a great many approvals in this block.
    pub(super) has_voided_many: bool,
}

pub(super) fn unless(holds: bool, otherwise: Refusal) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(otherwise) }
}

fn with<T: Clone, const MAX: usize>(list: &[T], item: T) -> Result<List<T, MAX>, Refusal> {
    List::new([list, &[item]].concat()).map_err(|_| Refusal::NoRoom)
}

impl Registry {
    /// Starts on the block that is made at `time`, after `last`. This must be the registry that `last` left.
    pub fn draft(&self, settings: Settings, last: &Leaf, time: Time) -> NextRegistry<'_> {
        let Header { height, brokers, .. } = last.header;
        let mut registry = self.clone();
        registry.switch_at(height.next());
        if settings.is_checkpoint(height) {
            registry.rows.checkpoints.open(last.id(), brokers, &self.rows.brokers);
        }
        NextRegistry {
            parent: self,
            registry,
            settings,
            height: height.next(),
            time,
            arrivals: Vec::new(),
            departures: BTreeSet::new(),
            stakes: OnceCell::new(),
            anchors: RefCell::default(),
            beside_kiosks: RefCell::default(),
            counted_epochs: RefCell::default(),
            touched: Vec::new(),
            reported: BTreeSet::new(),
            has_filed: false,
            has_removed_a_broker: false,
            has_voided_many: false,
        }
    }

    /// The registry after a block that committed `actions`. `last` left the `stalled` shards with no room and no folds.
    pub fn next(
        &self,
        settings: Settings,
        last: &Leaf,
        time: Time,
        actions: &[CommittedAction],
        stalled: &[Shard],
    ) -> Self {
        let mut draft = self.draft(settings, last, time);
        if last.header.epoch == Epoch(0) {
            draft.open_archive(&last.header);
        }
        actions.iter().for_each(|committed| _ = draft.enact(committed));
        draft.expire();
        draft.end_roll_calls();
        draft.replace_absent_witness();
        draft.renew_lines();
        draft.reassign();
        draft.tend_archive(last);
        draft.rotate(&last.header, stalled);
        draft.plan_switch();
        draft.registry
    }

    /// The broker that stands behind a transaction, whether or not that will commit.
    pub fn sponsor(&self, signer: &PeerKey, action: Option<&Action>, now: Time) -> Option<BrokerId> {
        match action {
            Some(Action::BrokerOp { broker, .. }) => self.is_root(*broker, signer).then_some(*broker),
            // Anyone can copy an invitation out of the log.
            Some(Action::Join(invitation, _)) if invitation.terms.key == *signer => {
                self.inviter(invitation, now)
            }
            _ => self.index.keys.get(signer).map(|(writer, _)| writer.broker),
        }
    }

    /// The broker that `invitation` can still enrol a peer of. Its signature is not looked at.
    pub fn inviter(&self, invitation: &Invitation, now: Time) -> Option<BrokerId> {
        let Invitation { terms, root, .. } = invitation;
        // Whoever has had a code keeps it.
        let account = self.account(terms.broker)?;
        let is_spent = invitation.is_spent(&account.spent) || account.has_cancelled(&terms.key);
        (!is_spent && now < terms.expires && self.is_root(terms.broker, root)).then_some(terms.broker)
    }

    /// Whether these are of the root keys of over two-thirds of the stake. Their signatures are not looked at.
    pub fn is_approved_by(&self, approvals: &[Approval]) -> bool {
        let stake = |id: BrokerId| self.broker(id).map_or(0, |broker| u64::from(broker.stake));
        let good = approvals.iter().filter(|approval| self.is_root(approval.broker, &approval.root));
        let signed: u64 = good.map(|approval| stake(approval.broker)).sum();
        let total: u64 = self.brokers().map(|(_, broker)| u64::from(broker.stake)).sum();
        approvals.is_sorted_by(|a, b| a.broker < b.broker) && 3 * signed > 2 * total
    }

    /// Whether `action` is a cosignature that its broker has given already. Each of a broker's peers may send one.
    pub fn has_heard(&self, signer: &PeerKey, action: &Action) -> bool {
        let (Action::Cosign(height, _), Some((writer, _))) = (action, self.index.keys.get(signer)) else {
            return false;
        };
        self.rows.checkpoints.is_signed_by(writer.broker, *height)
    }

    pub fn is_root(&self, broker: BrokerId, key: &PeerKey) -> bool {
        self.broker(broker).is_some_and(|broker| broker.root == *key)
            && self.account(broker).is_some_and(|account| !account.is_removed)
    }
}

impl NextRegistry<'_> {
    /// A cosignature is taken on trust here. [`Self::forged_cosignatures`] finds the bad ones.
    pub fn enact(&mut self, committed: &CommittedAction) -> Result<(), Refusal> {
        self.atomically(|draft| draft.attempt(committed))
    }

    /// Whether an action so far has expelled a broker, or let one leave.
    pub fn has_removed_a_broker(&self) -> bool {
        self.has_removed_a_broker
    }

    pub(super) fn atomically(
        &mut self,
        change: impl FnOnce(&mut Self) -> Result<(), Refusal>,
    ) -> Result<(), Refusal> {
        let (before, touched) = (self.registry.clone(), self.touched.len());
        change(self).inspect_err(|_| {
            self.registry = before;
            self.touched.truncate(touched);
        })
    }

    fn attempt(
        &mut self,
        CommittedAction { signer, read_height, action }: &CommittedAction,
    ) -> Result<(), Refusal> {
        unless(action.protocol() <= self.protocol(), Refusal::NotUpgraded)?;
        self.parent.check_open_to(action)?;
        let own = self.parent.find(signer).filter(|(_, peer)| peer.address.is_some());
        let own = own.map(|(id, peer)| (id, peer.broker)).ok_or(Refusal::NotEnrolled);
        match &**action {
            Action::BrokerOp { broker, sequence, order } => {
                unless(self.parent.is_root(*broker, signer), Refusal::NotRoot)?;
                let account = self.account(*broker)?;
                unless(account.sequence == *sequence, Refusal::OutOfTurn)?;
                self.put_account(*broker, Account { sequence: sequence + 1, ..account });
                self.obey(*broker, order)?;
                self.note_departure(*broker);
                Ok(())
            }
            Action::Join(invitation, card) => self.admit(signer, invitation, card),
            Action::Resolve(resolution, approvals) => self.resolve(resolution, approvals),
            Action::Present(epoch) => self.hear_from(own?.0, *read_height, Presence::Present(*epoch)),
            Action::Leave => self.hear_from(own?.0, *read_height, Presence::Leaving(self.height)),
            Action::Bar { broker, is_barred } => self.bar(signer, *read_height, *broker, *is_barred),
            Action::CallRoll(shard) => self.call_roll(signer, *shard),
            Action::Ready(protocol) => self.handle_ready(own?.0, *protocol),
            Action::Move(address) => self.move_to(own?.0, address),
            Action::Filled(shards) => self.filled(own?.0, shards),
            Action::Archive(vault, report) => self.handle_report(own?.0, *vault, report),
            Action::Cosign(height, signature) => {
                let broker = self.cosigner(signer, *height)?;
                self.registry.rows.checkpoints.cosign(broker, signature)
            }
        }
    }

    /// The broker that `signer` cosigns for, if its key is still the one that the checkpoint's table has.
    pub(crate) fn cosigner(&self, signer: &PeerKey, height: Height) -> Result<BrokerId, Refusal> {
        let broker = self.parent.find(signer).ok_or(Refusal::NotEnrolled)?.1.broker;
        let has_key = self.parent.broker(broker).is_some_and(|broker| broker.witness.is_some());
        let is_wanted = has_key && self.registry.rows.checkpoints.wants(broker, height);
        let is_unchanged = self.parent.account(broker).is_some_and(|account| account.amended <= height);
        unless(is_wanted && is_unchanged, Refusal::Needless).map(|()| broker)
    }

    pub(super) fn account(&self, broker: BrokerId) -> Result<Account, Refusal> {
        self.registry.account(broker).filter(|account| !account.is_removed).cloned().ok_or(Refusal::NoSuch)
    }

    pub(super) fn put_account(&mut self, broker: BrokerId, account: Account) {
        self.registry.rows.accounts.set(broker.0, Some(account));
    }

    pub(super) fn edit(&mut self, id: PeerId, edit: impl FnOnce(&mut Entry)) -> Result<(), Refusal> {
        let mut entry = self.registry.entry(id).ok_or(Refusal::NoSuch)?.clone();
        edit(&mut entry);
        self.registry.put(id, Some(Entry { changed: self.height, ..entry }));
        Ok(())
    }

    /// Changes how a peer is reached, which its fellow keepers must hear of.
    fn readdress(&mut self, id: PeerId, edit: impl FnOnce(&mut Peer)) -> Result<(), Refusal> {
        self.stir(id);
        self.edit(id, |entry| edit(&mut entry.peer))
    }

    /// A move costs its sender little and rewrites the row of every shard that it keeps, so a peer gets one a block.
    fn move_to(&mut self, id: PeerId, address: &Address) -> Result<(), Refusal> {
        let [before, now] =
            [self.parent, &self.registry].map(|it| it.peer(id).and_then(|peer| peer.address.as_ref()));
        unless(now != Some(address), Refusal::Needless)?;
        unless(now == before, Refusal::OutOfTurn)?;
        self.readdress(id, |peer| peer.address = Some(address.clone()))
    }

    fn obey(&mut self, broker: BrokerId, order: &BrokerOp) -> Result<(), Refusal> {
        let own =
            |id: &PeerId| self.registry.peer(*id).filter(|peer| peer.broker == broker).ok_or(Refusal::NoSuch);
        match order {
            BrokerOp::Enrol { card, may_write } => self.enrol(broker, card, *may_write),
            BrokerOp::EnrolStandby { card, may_write } => {
                self.enrol(broker, card, *may_write)?;
                self.stand_newest_by(broker)
            }
            BrokerOp::SetStandby(id, is_standby) => {
                unless(own(id)?.voter.is_some(), Refusal::MayNotVote)?;
                self.set_standby(broker, *id, *is_standby);
                Ok(())
            }
            BrokerOp::Propose { governance_ops, days } => self.propose(broker, governance_ops, *days),
            BrokerOp::Approve(number) => self.approve(broker, *number),
            BrokerOp::Withdraw(number) => self.withdraw(broker, *number),
            BrokerOp::Resign => self.resign(broker),
            BrokerOp::Revoke(id) => {
                own(id)?;
                self.revoke(*id);
                Ok(())
            }
            BrokerOp::Retire(id) => {
                self.check_log_outlives(own(id)?)?;
                self.revoke(*id);
                Ok(())
            }
            BrokerOp::RevokeStolen { peer, is_forced } => {
                self.obey(
                    broker,
                    &if *is_forced { BrokerOp::Revoke(*peer) } else { BrokerOp::Retire(*peer) },
                )?;
                self.cancel_invitations(broker, None)
            }
            BrokerOp::Invite(invitation) => self.list_invitation(broker, *invitation),
            BrokerOp::CancelInvitations(key) => self.cancel_invitations(broker, *key),
            BrokerOp::Rotate(id, Card { name, key, address, voter, .. }) => {
                let old = own(id)?.clone();
                unless(old.key == *key || self.registry.find(key).is_none(), Refusal::Taken)?;
                if voter.is_none() {
                    self.vacate(*id);
                }
                if old.key != *key {
                    self.leave_assignments_behind(*id);
                    self.strand_shards(*id);
                    let height = self.height;
                    if self.protocol().has(Rule::DatedRotations) {
                        self.put_account(broker, Account { rotated: height, ..self.account(broker)? });
                    }
                    self.edit(*id, |entry| {
                        entry.filling = List::first_of(entry.shards.iter().map(|shard| (*shard, height)))
                    })?;
                }
                let (name, voter, address) = (name.clone(), voter.clone(), address.clone().or(old.address));
                self.readdress(*id, |peer| *peer = Peer { name, key: *key, address, voter, ..old })?;
                self.tend_witness(broker, old.voter)
            }
            BrokerOp::Rekey { root, witness } => self.rekey(broker, root.map(|root| root.key), witness),
        }
    }

    /// The keys that are replaced stay on record, since a client that trusts an old header checks checkpoints by that
    /// header's keys. So changes are rationed, and an order that changes nothing leaves no record.
    fn rekey(&mut self, id: BrokerId, root: Option<PeerKey>, witness: &Option<Voter>) -> Result<(), Refusal> {
        let root = root.or(self.registry.broker(id).map(|broker| broker.root)).ok_or(Refusal::NoSuch)?;
        let witness = witness.clone().or_else(|| Some(self.registry.fittest_witness(id)?.1));
        if self.registry.broker(id).is_some_and(|broker| broker.root == root && broker.witness == witness) {
            return Ok(());
        }
        let account = self.account(id)?;
        // Commands know a broker by its root key, so no two may share one.
        unless(self.registry.brokers().all(|(other, it)| other == id || it.root != root), Refusal::Taken)?;
        let rekeys_earned = self.ration(account.rekeys_earned).ok_or(Refusal::TooOften)?;
        self.put_account(id, Account { rekeys_earned, ..account });
        let keeps_root = self.registry.is_root(id, &root);
        self.amend(id, |broker| (broker.root, broker.witness) = (root, witness))?;
        if keeps_root {
            return Ok(());
        }
        if self.protocol().has(Rule::ListedInvitations) {
            self.cancel_invitations(id, None)?;
        }
        self.void_approvals(id)
    }

    /// The height by which one more change would be earned back too, unless that would be one too many.
    pub(super) fn ration(&self, earned: Height) -> Option<Height> {
        let blocks_each = REKEY_CHECKPOINTS * self.settings.checkpoint_blocks();
        Some(earned.max(self.height).plus(blocks_each))
            .filter(|earned| earned.since(self.height) <= REKEYS_MAX * blocks_each)
    }

    fn admit(&mut self, signer: &PeerKey, invitation: &Invitation, card: &Card) -> Result<(), Refusal> {
        let Invitation { terms, root, .. } = invitation;
        unless(self.parent.is_root(terms.broker, root) && terms.key == *signer, Refusal::NotRoot)?;
        unless(self.time < terms.expires, Refusal::Expired)?;
        unless(terms.may_vote || card.voter.is_none(), Refusal::MayNotVote)?;
        let account = self.account(terms.broker)?;
        let spent: Vec<_> =
            account.spent.iter().copied().filter(|(_, expires)| self.time < *expires).collect();
        unless(!invitation.is_spent(&spent), Refusal::Spent)?;
        unless(!account.has_cancelled(&terms.key), Refusal::Cancelled)?;
        self.put_account(
            terms.broker,
            Account { spent: with(&spent, (terms.key, terms.expires))?, ..account },
        );
        self.enrol(terms.broker, card, terms.may_write)?;
        let is_standby = invitation.rollout.is_some_and(|rollout| rollout.is_standby);
        if is_standby { self.stand_newest_by(terms.broker) } else { Ok(()) }
    }

    fn enrol(&mut self, broker: BrokerId, card: &Card, may_write: bool) -> Result<(), Refusal> {
        let (registry, Card { name, key, address, voter, .. }) = (&mut self.registry, card.clone());
        unless(registry.find(&key).is_none(), Refusal::Taken)?;
        let (own, brokers) = (registry.peers_of(broker).count(), registry.rows.brokers.len() as usize);
        let has_room = has_room(own, registry.index.keys.len(), brokers);
        unless(has_room && registry.rows.peers.len() < u32::MAX, Refusal::NoRoom)?;
        let peer = Peer { name, key, broker, address, may_write, voter };
        registry
            .add(Entry { changed: self.height, ..Entry::new(peer, Presence::Never, registry.protocol()) });
        self.return_stranded_shards(PeerId(self.registry.rows.peers.len() - 1));
        self.tend_witness(broker, None)
    }

    pub(super) fn revoke(&mut self, id: PeerId) {
        let Some(entry) = self.registry.entry(id).cloned() else { return };
        self.vacate(id);
        self.strand_shards(id);
        self.registry.put(id, None);
        self.set_standby(entry.peer.broker, id, false);
        self.keep_address(id, &entry);
        _ = self.tend_witness(entry.peer.broker, entry.peer.voter);
        entry.shards.into_iter().for_each(|shard| self.dismiss(id, shard));
    }

    pub(super) fn amend(&mut self, id: BrokerId, edit: impl FnOnce(&mut Broker)) -> Result<(), Refusal> {
        let (account, was) = (self.account(id)?, self.registry.broker(id).ok_or(Refusal::NoSuch)?.clone());
        let mut broker = was.clone();
        edit(&mut broker);
        self.put_account(id, Account { amended: self.height, ..account });
        self.registry.rows.brokers.set(id.0, Some(broker));
        self.registry.rows.checkpoints.amend(self.height, id, Some(was));
        Ok(())
    }

    fn resolve(&mut self, resolution: &Resolution, approvals: &[Approval]) -> Result<(), Refusal> {
        unless(self.registry.resolutions() == resolution.sequence, Refusal::OutOfTurn)?;
        self.check_first_resolution()?;
        unless(self.parent.is_approved_by(approvals), Refusal::TooFewApprovals)?;
        self.carry_out(&resolution.governance_ops)
    }

    /// Refuses whatever is judged by the parent's stakes, if a resolution in this block may have changed them.
    pub(super) fn check_first_resolution(&self) -> Result<(), Refusal> {
        unless(self.parent.resolutions() == self.registry.resolutions(), Refusal::OutOfTurn)
    }

    pub(super) fn carry_out(&mut self, governance_ops: &[GovernanceOp]) -> Result<(), Refusal> {
        let before = self.registry.clone();
        self.registry.rows.head.resolutions += 1;
        self.registry.rows.head.v2.resigned_stake = 0;
        governance_ops.iter().try_for_each(|governance_op| self.governance_op(governance_op))?;
        unless(!self.registry.line().is_empty(), Refusal::NoVoters)?;
        unless(
            !self.protocol().has(Rule::QuorumGuards) || !self.registry.has_lost_quorum_of(&before),
            Refusal::NoQuorum,
        )?;
        self.supersede_proposals(governance_ops);
        self.has_removed_a_broker |= governance_ops.iter().any(|it| matches!(it, GovernanceOp::Remove(_)));
        Ok(())
    }

    pub(super) fn governance_op(&mut self, governance_op: &GovernanceOp) -> Result<(), Refusal> {
        let rows = &mut self.registry.rows;
        match governance_op {
            GovernanceOp::Admit(Applicant { broker, .. }) => {
                let is_new = rows
                    .brokers
                    .iter()
                    .all(|(_, other)| other.name != broker.name && other.root != broker.root);
                unless(is_new && is_plain(&broker.name), Refusal::Taken)?;
                unless((rows.brokers.len() as usize) < BROKERS_MAX, Refusal::NoRoom)?;
                rows.accounts.push(Account { amended: self.height, ..Account::default() });
                rows.checkpoints.amend(self.height, BrokerId(rows.brokers.push(broker.clone())), None);
            }
            GovernanceOp::Remove(id) => {
                self.amend(*id, |broker| (broker.stake, broker.witness) = (0, None))?;
                self.put_account(*id, Account { is_removed: true, ..self.account(*id)? });
                let peers: Vec<_> = self.registry.peers_of(*id).map(|(peer, _)| peer).collect();
                peers.into_iter().for_each(|peer| self.revoke(peer));
            }
            GovernanceOp::Stake(id, stake) => self.amend(*id, |broker| broker.stake = *stake)?,
            GovernanceOp::Budget(budget) => {
                unless(budget.floor_mib >= Budget::FLOOR_MIB_MIN, Refusal::BudgetTooSmall)?;
                rows.head.v2.budget = *budget;
            }
            GovernanceOp::Close => rows.head.v2.closed_at = Some(self.height),
            GovernanceOp::NameSuccessor(successor) => self.name_successor(*successor)?,
            GovernanceOp::ForceSwitch(protocol) => self.steer_switch(*protocol, None)?,
            GovernanceOp::PostponeSwitch(protocol, until) => self.steer_switch(*protocol, Some(*until))?,
            GovernanceOp::Declare(namespace) => {
                let is_new = rows.head.namespaces.iter().all(|other| other.name != namespace.name);
                unless(is_new && is_plain(&namespace.name), Refusal::Taken)?;
                rows.head.namespaces = with(&rows.head.namespaces, namespace.clone())?;
            }
        }
        Ok(())
    }
}
