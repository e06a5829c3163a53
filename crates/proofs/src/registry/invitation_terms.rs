//! What an invitation allows, and the list of a broker's open ones.

use std::num::NonZero;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::List;
use crate::{BrokerId, PeerId, PeerKey, Time};

/// How many invitations one broker may have open.
const OPEN_MAX: usize = 1024;

/// Whoever holds `key` may enrol a peer, with these rights, until then.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InvitationRights {
    pub broker: BrokerId,
    pub key: PeerKey,
    pub expires: Time,
    pub may_write: bool,
    pub may_vote: bool,
}

/// What protocol version 2 adds to an invitation's terms.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rollout {
    /// How many peers the invitation enrols.
    pub peers: NonZero<u16>,
    /// Whether each is a standby voter, if its broker has a regular one.
    pub is_standby: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Invitations {
    /// Oldest first. Those that are used up or have expired are dropped when the list next changes.
    pub(super) listed: List<ListedInvitation, OPEN_MAX>,
    /// The first peer's number that was given out after the broker began its list. With none, any signed invitation works.
    pub listed_since: Option<PeerId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedInvitation {
    pub terms: InvitationRights,
    pub rollout: Option<Rollout>,
}

impl ListedInvitation {
    /// How many peers it enrols in all.
    pub fn peers(&self) -> usize {
        self.rollout.map_or(1, |rollout| rollout.peers.get().into())
    }
}
