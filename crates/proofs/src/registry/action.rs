//! What a transaction may ask of the registry, in place of writing keys.
//!
//! Each action carries every key that its signatures are checked by. So they are checked as it arrives, like the
//! transaction's own, and deciding the block only compares those keys with the registry's.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    BROKERS_MAX, Broker, Budget, InvitationRights, ListedInvitation, Name, Namespace, Report, Rollout,
    Sharing, Voter,
};
use crate::bls::BlsSignature;
use crate::codec::{List, invalid};
use crate::identity::{Signature, all_signed};
use crate::{
    Address, BrokerId, Epoch, FederationId, Hash, Height, PeerId, PeerKey, Protocol, Rule, SecretKey, Shard,
    Shards, Time,
};

/// A BLS signature takes about as long to check as this many transactions do.
const BLS_CHECKS: usize = 48;
/// The most operations in one proposal, and in all of one broker's together.
pub const PROPOSED_OPS_MAX: usize = 64;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Signed by the broker's root key. Its orders are numbered, so that none can be obeyed twice.
    BrokerOp {
        broker: BrokerId,
        sequence: u64,
        order: BrokerOp,
    },
    /// Signed by the invitation's key.
    Join(Invitation, Card),
    /// Signed by anyone, since the approvals are what counts. They are in order of broker.
    Resolve(Resolution, List<Approval, BROKERS_MAX>),
    /// A heartbeat. This and the rest are signed by the peer that they speak of.
    Present(Epoch),
    Leave,
    Move(Address),
    /// It now holds these of its shards, so the keepers that it replaces can be let go.
    Filled(List<Shard, { Shards::COUNT_MAX }>),
    /// Its broker's signature of the checkpoint at this height.
    Cosign(Height, BlsSignature),
    /// What it has done for this vault.
    Archive(Shard, Report),
    /// Its operator has said that it may run this protocol version. Under version 1 a peer
    /// [marks its address](super::with_ready_mark) instead.
    Ready(Protocol),
    /// Bars a broker from the resources of the signer's broker, or lifts the bar. Signed by any key that may write.
    Bar {
        broker: BrokerId,
        is_barred: bool,
    },
    /// Asks this shard's keepers to show that they are alive. Signed by any enrolled key.
    CallRoll(Shard),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum BrokerOp {
    Enrol {
        card: Card,
        may_write: bool,
    },
    /// No one else can have this refused.
    Revoke(PeerId),
    /// Gives a peer new keys. It keeps its number and its shards, but must say anew that it holds them.
    Rotate(PeerId, Card),
    /// Changes the broker's own keys. A new root key voids the invitations that the old one signed.
    Rekey {
        /// If none is named, the root key stays.
        root: Option<NewRoot>,
        /// If none is named, the peer that signs its checkpoints goes on doing so. Any other key is withdrawn.
        witness: Option<Voter>,
    },
    /// Revokes a peer, unless it is its broker's last voter and the log cannot spare that broker's seats.
    Retire(PeerId),
    /// As [`Self::Enrol`], but the peer is a standby voter if the broker has a regular one.
    EnrolStandby {
        card: Card,
        may_write: bool,
    },
    /// Makes a voter a standby voter, or a regular one.
    SetStandby(PeerId, bool),
    /// Proposes a resolution and approves it. It stays open for that many days.
    Propose {
        governance_ops: List<GovernanceOp, PROPOSED_OPS_MAX>,
        days: u16,
    },
    /// Approves the proposal of this number.
    Approve(u32),
    /// Takes that approval back or, from the proposer, the proposal.
    Withdraw(u32),
    /// Removes the broker as a resolution would, unless the draw cannot spare its stake.
    Resign,
    /// Puts an invitation on the broker's [list](super::Invitations).
    Invite(ListedInvitation),
    /// Cancels the invitation that has this key, or else all of the broker's.
    CancelInvitations(Option<PeerKey>),
    /// As [`Self::Revoke`] if it `is_forced`, and otherwise as [`Self::Retire`]. It also cancels every invitation, so a
    /// thief who sees the revocation is too late to join again.
    RevokeStolen {
        peer: PeerId,
        is_forced: bool,
    },
}

/// A key that has agreed to be one broker's root key.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct NewRoot {
    pub key: PeerKey,
    signature: Signature,
}

/// A broker that asks to be admitted. Its root key has signed its name and its sealing key, and its stake is for the
/// others to say.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Applicant {
    pub broker: Broker,
    signature: Signature,
}

/// What a peer says of itself, to join one broker. Signing it shows that the key is the peer's own.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Card {
    pub name: Name,
    pub key: PeerKey,
    pub address: Option<Address>,
    pub voter: Option<Voter>,
    signature: Signature,
}

#[derive(Clone, Copy, Debug)]
pub struct Invitation {
    pub terms: InvitationRights,
    /// With none, it enrols one peer, which is no standby voter.
    pub rollout: Option<Rollout>,
    pub root: PeerKey,
    signature: Signature,
}

/// Version 1 wrote `may_vote` as 0 or 1. That byte's second bit says that a rollout follows.
impl BorshSerialize for Invitation {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let InvitationRights { broker, key, expires, may_write, may_vote } = self.terms;
        let flags = u8::from(may_vote) | u8::from(self.rollout.is_some()) << 1;
        (broker, key, expires, may_write, flags).serialize(writer)?;
        self.rollout.iter().try_for_each(|rollout| rollout.serialize(writer))?;
        (self.root, self.signature).serialize(writer)
    }
}

impl BorshDeserialize for Invitation {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (broker, key, expires, may_write, flags @ 0..=3_u8) =
            BorshDeserialize::deserialize_reader(reader)?
        else {
            return Err(invalid("an invitation has unknown flags"));
        };
        let rollout = (flags & 2 != 0).then(|| Rollout::deserialize_reader(reader)).transpose()?;
        let (root, signature) = BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            terms: InvitationRights { broker, key, expires, may_write, may_vote: flags & 1 != 0 },
            rollout,
            root,
            signature,
        })
    }
}

/// A change that brokers with over two-thirds of the stake must approve. It is made whole or not at all.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Resolution {
    pub sequence: u64,
    pub governance_ops: List<GovernanceOp, 255>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum GovernanceOp {
    Admit(Applicant),
    /// Revokes its peers and takes its stake. Its name and its keys' values stay.
    Remove(BrokerId),
    Stake(BrokerId, u32),
    Declare(Namespace),
    /// Ends all writes for good, so that an export has every one.
    Close,
    Budget(Budget),
    /// Switches to this protocol version as soon as the voters that are ready can carry the log.
    ForceSwitch(Protocol),
    /// Fixes no switch to this version before that time. This and [`Self::ForceSwitch`] each replace any earlier one of either.
    PostponeSwitch(Protocol, Time),
    /// Names the one federation that may be restored from this log, which must be closed. See [`crate::naming`].
    NameSuccessor(FederationId),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Approval {
    pub broker: BrokerId,
    pub root: PeerKey,
    signature: Signature,
}

/// An action as a block commits it: all that it takes to change the registry in the same way.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CommittedAction {
    pub signer: PeerKey,
    pub read_height: Height,
    pub action: Arc<Action>,
}

/// Why an action was not taken. Nothing changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("it needs the broker's present root key")]
    NotRoot,
    #[error("its signer is not an enrolled peer that can be reached")]
    NotEnrolled,
    #[error("another change came first: make it again")]
    OutOfTurn,
    #[error("the invitation has expired: ask for a new one")]
    Expired,
    #[error("the invitation has been used: ask for a new one")]
    Spent,
    #[error("the invitation does not allow voting")]
    MayNotVote,
    #[error("that key or name is taken, or the name has more than letters, digits, '-', '_' and '.'")]
    Taken,
    #[error("there is no such broker, or it has no such peer")]
    NoSuch,
    #[error("the registry has no room for more of those")]
    NoRoom,
    #[error("brokers with over two-thirds of the stake must sign it")]
    TooFewApprovals,
    #[error("it would leave no broker with both stake and a peer that votes")]
    NoVoters,
    #[error("it is no longer needed")]
    Needless,
    #[error("its cosignature is wrong")]
    BadCosignature,
    #[error("the broker has changed its keys too often: wait for some hours, and try again")]
    TooOften,
    #[error("that is this broker's last voter, and its empty seats would stop the log within two epochs")]
    LastVoter,
    #[error(
        "it needs a newer protocol version than the log runs: finish the upgrade with `harborline upgrade ready`"
    )]
    NotUpgraded,
    #[error("the log is closed, so its brokers and their keys can no longer change")]
    Closed,
    #[error("a budget's floor must be at least {} MiB a day", Budget::FLOOR_MIB_MIN)]
    BudgetTooSmall,
    #[error("the switch to that protocol version is fixed or made already")]
    SwitchFixed,
    #[error("no resolution of that number is open: it has passed, expired or been withdrawn")]
    NotOpen,
    #[error("this broker has too many proposals open, or too many changes in them: withdraw one first")]
    TooManyProposals,
    #[error(
        "the other brokers cannot spare this one's stake: it takes a resolution, by `harborline resolution propose --remove`"
    )]
    BelowFloor,
    #[error("another resolution has set the same stake, budget or switch meanwhile")]
    Superseded,
    #[error(
        "brokers that are absent would then have so many seats that the log would stop: wait until they are back, or \
         lower their stake in the same resolution"
    )]
    NoQuorum,
    #[error("the invitation has been cancelled: ask for a new one")]
    Cancelled,
    #[error("only a closed log can name its successor: pass `harborline resolution propose --close` first")]
    NotClosed,
    #[error("this log has named its successor already, and that cannot be changed")]
    HasSuccessor,
}

impl Card {
    pub fn sign(
        (federation, broker): (FederationId, BrokerId),
        secret: &SecretKey,
        name: Name,
        address: Option<Address>,
        voter: Option<Voter>,
    ) -> Self {
        let card = Self { name, key: secret.peer_key(), address, voter, signature: Signature([0; 64]) };
        Self { signature: secret.sign(&card.digest(federation, broker)), ..card }
    }

    /// Whether its key signed it to join this broker.
    pub fn is_for(&self, federation: FederationId, broker: BrokerId) -> bool {
        all_signed(&[(self.key, self.digest(federation, broker), self.signature)])
    }

    fn digest(&self, federation: FederationId, broker: BrokerId) -> Hash {
        Hash::of("card", &(federation, broker, &self.name, self.key, &self.address, &self.voter))
    }
}

impl NewRoot {
    pub fn sign((federation, broker): (FederationId, BrokerId), root: &SecretKey) -> Self {
        Self { key: root.peer_key(), signature: root.sign(&Self::digest(federation, broker)) }
    }

    fn digest(federation: FederationId, broker: BrokerId) -> Hash {
        Hash::of("new root", &(federation, broker))
    }
}

impl Applicant {
    pub fn sign(broker: Broker, root: &SecretKey) -> Self {
        Self { signature: root.sign(&Self::digest(&broker)), broker }
    }

    /// Whether the root key that it names has signed it.
    pub fn is_signed(&self) -> bool {
        all_signed(&[(self.broker.root, Self::digest(&self.broker), self.signature)])
    }

    fn digest(broker: &Broker) -> Hash {
        Hash::of("applicant", &(&broker.name, broker.sealing))
    }
}

impl InvitationRights {
    pub fn sign(self, federation: FederationId, root: &SecretKey) -> Invitation {
        self.sign_for(None, federation, root)
    }

    pub fn sign_for(
        self,
        rollout: Option<Rollout>,
        federation: FederationId,
        root: &SecretKey,
    ) -> Invitation {
        let unsigned =
            Invitation { terms: self, rollout, root: root.peer_key(), signature: Signature([0; 64]) };
        Invitation { signature: root.sign(&unsigned.digest(federation)), ..unsigned }
    }
}

impl Invitation {
    pub fn is_signed(&self, federation: FederationId) -> bool {
        self.root.signed(&self.digest(federation), &self.signature)
    }

    /// Whether its broker's account, which has these uses of invitations, allows it no more.
    pub(super) fn is_spent(&self, uses: &[(PeerKey, Time)]) -> bool {
        let allowed = self.rollout.map_or(1, |rollout| rollout.peers.get());
        uses.iter().filter(|(key, _)| *key == self.terms.key).count() >= allowed.into()
    }

    fn digest(&self, federation: FederationId) -> Hash {
        match self.rollout {
            None => Hash::of("invitation", &(federation, self.terms)),
            Some(rollout) => Hash::of("rollout", &(federation, self.terms, rollout)),
        }
    }
}

impl GovernanceOp {
    /// The existing broker that it names.
    pub fn broker(&self) -> Option<BrokerId> {
        match self {
            Self::Remove(broker) | Self::Stake(broker, _) => Some(*broker),
            Self::Declare(Namespace { sharing: Sharing::Held { steward }, .. }) => *steward,
            _ => None,
        }
    }
}

impl Resolution {
    pub fn approve(&self, federation: FederationId, broker: BrokerId, root: &SecretKey) -> Approval {
        Approval { broker, root: root.peer_key(), signature: root.sign(&self.digest(federation)) }
    }

    /// Whether the key that `approval` names has signed this very resolution.
    pub fn has(&self, federation: FederationId, approval: &Approval) -> bool {
        all_signed(&[(approval.root, self.digest(federation), approval.signature)])
    }

    fn digest(&self, federation: FederationId) -> Hash {
        Hash::of("resolution", &(federation, self))
    }
}

impl Action {
    /// The oldest protocol version whose blocks may carry it.
    pub fn protocol(&self) -> Protocol {
        let of_governance_op = |governance_op: &GovernanceOp| match governance_op {
            GovernanceOp::Admit(_)
            | GovernanceOp::Remove(_)
            | GovernanceOp::Stake(..)
            | GovernanceOp::Declare(_) => Protocol::V1,
            GovernanceOp::Close | GovernanceOp::Budget(_) => Protocol::V2,
            GovernanceOp::ForceSwitch(_) | GovernanceOp::PostponeSwitch(..) => Protocol::V2,
            GovernanceOp::NameSuccessor(_) => Rule::NamedSuccessors.since(),
        };
        match self {
            Self::BrokerOp { order, .. } => match order {
                BrokerOp::Enrol { .. } | BrokerOp::Rotate(..) | BrokerOp::Rekey { .. } => Protocol::V1,
                BrokerOp::Revoke(_) | BrokerOp::Retire(_) => Protocol::V1,
                BrokerOp::EnrolStandby { .. } | BrokerOp::SetStandby(..) | BrokerOp::Resign => Protocol::V2,
                BrokerOp::Approve(_) | BrokerOp::Withdraw(_) => Protocol::V2,
                BrokerOp::Invite(_) | BrokerOp::CancelInvitations(_) | BrokerOp::RevokeStolen { .. } => {
                    Rule::ListedInvitations.since()
                }
                BrokerOp::Propose { governance_ops, .. } => {
                    governance_ops.iter().map(of_governance_op).fold(Protocol::V2, Ord::max)
                }
            },
            Self::Resolve(resolution, _) => {
                resolution.governance_ops.iter().map(of_governance_op).max().unwrap_or_default()
            }
            Self::Join(Invitation { rollout: Some(_), .. }, _) => Protocol::V2,
            Self::Join(..) | Self::Present(_) | Self::Leave | Self::Move(_) => Protocol::V1,
            Self::Filled(_) | Self::Cosign(..) | Self::Archive(..) => Protocol::V1,
            Self::Ready(_) | Self::Bar { .. } => Protocol::V2,
            Self::CallRoll(_) => Rule::RollCalls.since(),
        }
    }

    /// The operations of the resolution that it carries or proposes.
    pub fn governance_ops(&self) -> &[GovernanceOp] {
        match self {
            Self::Resolve(resolution, _) => &resolution.governance_ops,
            Self::BrokerOp { order: BrokerOp::Propose { governance_ops, .. }, .. } => governance_ops,
            _ => &[],
        }
    }

    fn applicants(&self) -> impl Iterator<Item = &Applicant> {
        self.governance_ops().iter().filter_map(|governance_op| {
            if let GovernanceOp::Admit(applicant) = governance_op { Some(applicant) } else { None }
        })
    }

    fn card(&self) -> Option<(BrokerId, &Card)> {
        match self {
            Self::BrokerOp {
                broker,
                order:
                    BrokerOp::Enrol { card, .. } | BrokerOp::EnrolStandby { card, .. } | BrokerOp::Rotate(_, card),
                ..
            } => Some((*broker, card)),
            Self::Join(invitation, card) => Some((invitation.terms.broker, card)),
            _ => None,
        }
    }

    /// The BLS keys that it would bring into the registry.
    fn new_keys(&self) -> Vec<&Voter> {
        match self {
            Self::BrokerOp { order: BrokerOp::Rekey { witness, .. }, .. } => witness.iter().collect(),
            Self::Resolve(..) | Self::BrokerOp { order: BrokerOp::Propose { .. }, .. } => {
                self.applicants().flat_map(|each| &each.broker.witness).collect()
            }
            _ => self.card().into_iter().flat_map(|(_, card)| &card.voter).collect(),
        }
    }

    /// Whether every signature in it is good, but for a cosignature: a block's are checked together.
    pub(crate) fn is_sound(&self, federation: FederationId) -> bool {
        let card = |(broker, card): (_, &Card)| (card.key, card.digest(federation, broker), card.signature);
        let applicant =
            |Applicant { broker, signature }: &_| (broker.root, Applicant::digest(broker), *signature);
        let mut claims =
            Vec::from_iter(self.card().map(card).into_iter().chain(self.applicants().map(applicant)));
        match self {
            Self::Join(invitation, _) => {
                claims.push((invitation.root, invitation.digest(federation), invitation.signature));
            }
            Self::Resolve(resolution, approvals) => {
                let digest = resolution.digest(federation);
                claims.extend(approvals.iter().map(|approval| (approval.root, digest, approval.signature)));
            }
            Self::BrokerOp { broker, order: BrokerOp::Rekey { root: Some(root), .. }, .. } => {
                claims.push((root.key, NewRoot::digest(federation, *broker), root.signature));
            }
            _ => {}
        }
        (claims.is_empty() || all_signed(&claims)) && self.new_keys().into_iter().all(Voter::is_possessed)
    }

    /// The most that it can cost a seat, counted in ordinary transactions.
    pub fn checks(&self) -> usize {
        let besides_keys = match self {
            Self::Cosign(..) => BLS_CHECKS,
            Self::Resolve(_, approvals) => BLS_CHECKS + approvals.len(),
            // A revocation changes the keepers of each of a peer's shards, and the rest look through a broker's peers.
            Self::BrokerOp { .. } | Self::Join(..) | Self::Bar { .. } => BLS_CHECKS,
            Self::Filled(shards) => 2 + shards.len() / 8,
            Self::Archive(..) | Self::CallRoll(_) => 8,
            Self::Present(_) | Self::Leave | Self::Move(_) | Self::Ready(_) => 2,
        };
        besides_keys + self.applicants().count() + BLS_CHECKS * self.new_keys().len()
    }
}
