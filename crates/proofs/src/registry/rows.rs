//! What the registry says of each broker, peer and namespace.

use std::borrow::Cow;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Invitations;
use crate::bls::{BlsSignature, VotingKey, VotingSecret};
use crate::codec::{List, Text};
use crate::settings::Settings;
use crate::version::extended;
use crate::{Address, BrokerId, Contact, Epoch, Height, PeerId, PeerKey, Protocol, Shard, Shards, Time};

pub const BROKERS_MAX: usize = 65_535;
pub const PEERS_MAX: usize = 1_000_000;
/// So that no one broker can fill the registry.
pub const BROKER_PEERS_MAX: usize = 4096;

/// A peer that says that it is leaving counts as present for this many more blocks. If it is only restarting,
/// alone or with all the others, it is back before a draw or a shard has been touched.
const LEAVING_BLOCKS: u64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Presence {
    Never,
    Gone(Height),
    Leaving(Height),
    /// Its last heartbeat named this epoch.
    Present(Epoch),
}

/// A line in a peer's entry, which tells it when to look at a vault again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VaultDuty {
    pub vault: Shard,
    /// Not counting those which it is draining.
    pub places: u8,
    /// The low bits of the height at which the vault last had news for this peer.
    pub(super) called: u32,
}

/// Whether a broker that has `own` of the registry's peers may enrol another. Half of the room goes to whoever comes
/// first. The other half is shared equally among the brokers, so that none can take another's part of it.
pub(super) fn has_room(own: usize, peers: usize, brokers: usize) -> bool {
    let half = PEERS_MAX / 2;
    own < BROKER_PEERS_MAX && peers < PEERS_MAX && (peers < half || own < half / brokers.max(1))
}

pub type Name = Text<64>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Broker {
    pub name: Name,
    pub root: PeerKey,
    /// What secrets are sealed to for it, until its root key announces another key. This never changes.
    pub sealing: PeerKey,
    pub stake: u32,
    /// The key that it cosigns checkpoints with, which is the voting key of one of its peers.
    pub witness: Option<Voter>,
}

/// A key that a broker has enrolled. One that only writes, as a program's does, needs no address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Peer {
    pub name: Name,
    pub key: PeerKey,
    pub broker: BrokerId,
    pub address: Option<Address>,
    pub may_write: bool,
    pub voter: Option<Voter>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Voter {
    pub key: VotingKey,
    pub possession: BlsSignature,
}

/// A namespace that any broker may write.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Namespace {
    pub name: Name,
    pub sharing: Sharing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Sharing {
    Open,
    /// Only a live row's own broker, or the steward, may write over it.
    Held {
        steward: Option<BrokerId>,
    },
}

/// What a broker may do with a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Right {
    Own,
    /// The key is its own, under `.keys/`, where only its root key may write.
    Root,
    Shared(Sharing),
    None,
}

/// A broker's card is seldom changed, since newcomers must be told of each change. The rest is here.
#[derive(Clone, Debug, Default)]
pub struct Account {
    /// The number that its next order must bear.
    pub sequence: u64,
    pub is_removed: bool,
    /// How many peers it has, so that none can be left out of a list of them.
    pub(super) peers: u32,
    /// The block that last changed its card.
    pub(crate) amended: Height,
    /// The latest that any voter that it has given up was present, since the latest genesis.
    pub(super) vacated: Option<Height>,
    /// The height by which it will have earned back all its changes of keys.
    pub(super) rekeys_earned: Height,
    /// Likewise, for the times that another of its peers has become its witness.
    pub(super) witnesses_earned: Height,
    /// Each use of an invitation, until that would have expired anyway.
    pub(super) spent: List<(PeerKey, Time), BROKER_PEERS_MAX>,
    /// Shards that the archive could not rebuild, each with a key that held it when that was revoked or replaced.
    pub(super) stranded: List<(Shard, PeerKey), { Shards::COUNT_MAX }>,
    /// The brokers that it has barred from its resources, in order.
    pub barred: List<BrokerId, 4096>,
    /// The brokers that it has lately barred or lifted a bar from, each with the block that last did so.
    pub(super) recent_bars: List<(BrokerId, Height), 4096>,
    /// Its standby voters, in order.
    pub(super) standby: List<PeerId, BROKER_PEERS_MAX>,
    pub invitations: Invitations,
    /// The height by which it will have earned back all its roll calls.
    pub(super) calls_earned: Height,
    /// The block that last replaced a key of one of its peers, as far as [`crate::Rule::DatedRotations`] has recorded.
    pub(super) rotated: Height,
}

extended!(
    Account {
        sequence,
        is_removed,
        peers,
        amended,
        vacated,
        rekeys_earned,
        witnesses_earned,
        spent,
        stranded
    } + { barred, standby, recent_bars } + { invitations, calls_earned, rotated }
);

/// A peer, and what the log has made of it.
#[derive(Clone, Debug)]
pub struct Entry {
    pub peer: Peer,
    pub presence: Presence,
    /// The block in which it was first present.
    pub arrived: Height,
    /// The block that last changed this entry.
    pub changed: Height,
    /// In order.
    pub shards: List<Shard, { Shards::COUNT_MAX }>,
    /// Those of its shards that it has not yet said that it holds, each with the block that assigned it.
    pub filling: List<(Shard, Height), { Shards::COUNT_MAX }>,
    /// The vaults that it has a part in.
    pub duties: List<VaultDuty, { Shards::COUNT_MAX }>,
    /// How many shards it has been given in vain since it last filled one.
    pub(super) lapses: u16,
    /// The read height of its last word on its presence, so that an older word cannot overrule it.
    pub(super) spoke_at: Height,
    /// The newest protocol version that its `Ready` actions have named, or else the one under which it was enrolled.
    pub ready: Protocol,
    /// The shards that it has been let go from, and must hold until the archive has their writes up to then. In order.
    pub leaving: List<Shard, { Shards::COUNT_MAX }>,
}

extended!(
    Entry { peer, presence, arrived, changed, shards, filling, duties, lapses, spoke_at } + { ready } + {
        leaving
    }
);

#[derive(Clone, Debug, Default)]
pub(super) struct Keepers {
    pub peers: List<PeerId, 255>,
    /// Those of them that were drawn by stake, each with the height at which its tenure ends.
    pub tenures: List<(PeerId, Height), 255>,
    pub changed: Height,
    /// Former keepers that still hold the rows, each with the height at which it was let go. Version 2 lists none.
    pub leaving: List<(PeerId, Height), 255>,
    pub roll_call: RollCall,
}

extended!(Keepers { peers, tenures, changed } + { leaving } + { roll_call });

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct RollCall {
    /// The block of the call that is open.
    pub since: Option<Height>,
    pub silent: List<PeerId, 255>,
    /// The keepers that were appointed while some were silent, until the shard is back to its number.
    pub stand_ins: List<PeerId, 255>,
}

impl Peer {
    pub fn contact(&self) -> Option<Contact> {
        Some(Contact { key: self.key, address: self.address.clone()? })
    }
}

impl Voter {
    pub fn of(secret: &VotingSecret) -> Self {
        Self { key: secret.key(), possession: secret.prove_possession() }
    }

    pub fn is_possessed(&self) -> bool {
        self.key.is_possessed(&self.possession)
    }
}

impl Entry {
    pub(super) fn new(peer: Peer, presence: Presence, ready: Protocol) -> Self {
        let (arrived, changed, shards, filling, duties, lapses, spoke_at, leaving) = Default::default();
        Self { peer, presence, arrived, changed, shards, filling, duties, lapses, spoke_at, ready, leaving }
    }

    /// The shards that it keeps, and then those that it is leaving.
    pub fn held(&self) -> Cow<'_, [Shard]> {
        match &self.leaving[..] {
            [] => Cow::Borrowed(&self.shards),
            leaving => Cow::Owned([&self.shards, leaving].concat()),
        }
    }
}

/// Whether a broker or a namespace may have this name.
pub fn is_plain(name: &Name) -> bool {
    !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte))
}

impl Presence {
    pub fn is_present(self) -> bool {
        matches!(self, Self::Present(_) | Self::Leaving(_))
    }

    /// The last height at which this word holds.
    pub(super) fn good_through(self, settings: Settings) -> Height {
        match self {
            Self::Present(epoch) => settings.closing(epoch).plus(settings.presence_blocks()),
            Self::Leaving(since) => since.plus(LEAVING_BLOCKS),
            Self::Never | Self::Gone(_) => Height(0),
        }
    }
}

impl VaultDuty {
    /// When it was last called. `entry` is the one that has it.
    pub fn called(&self, entry: &Entry) -> Height {
        entry.changed.minus((entry.changed.0 as u32).wrapping_sub(self.called).into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn brokers_that_enrol_all_that_they_may_leave_every_other_its_share_of_the_registry() {
        for brokers in [246, 3000, BROKERS_MAX] {
            let mut peers = 0;
            for _ in 0..brokers {
                let own = (0..).find(|own| !has_room(*own, peers + own, brokers)).unwrap();
                assert!(own >= PEERS_MAX / 2 / brokers, "one of {brokers} brokers has room for {own} peers");
                peers += own;
            }
        }
    }
}
