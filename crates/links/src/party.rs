//! Whom a handshake or a link is charged to.

use std::net::{IpAddr, Ipv6Addr};

use proofs::caller::{Class, Payer};
use proofs::{BrokerId, PeerKey};

/// The three levels of a fair queue.
pub type Party = (Tier, Group, PeerKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tier {
    /// An unknown caller on whom no cryptography has been spent yet.
    Calling,
    /// An unknown caller that has been answered, and has had no time yet to show who it is.
    Newcomer,
    Known(Class),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Group {
    Broker(Option<BrokerId>),
    /// Where an unknown caller calls from, unless it comes through a relay.
    Network(Option<IpAddr>),
}

/// Stands for all of a group's keys, where keys are free to make.
pub const ANY_KEY: PeerKey = PeerKey([0; 32]);

/// Each class's part of whatever is scarce, while all classes want more.
pub fn class_share(class: &Class) -> u32 {
    match class {
        Class::Member | Class::Enrolled => 16,
        Class::Root => 4,
        Class::Provisional | Class::Stranger => 2,
    }
}

pub fn party_of((class, broker, key): Payer) -> Party {
    (Tier::Known(class), Group::Broker(broker), key)
}

impl Tier {
    /// A handshake that has begun goes ahead of those that have not, so that an overload wastes no work.
    pub fn share(&self) -> u32 {
        match self {
            Self::Calling => 2,
            Self::Newcomer => 8,
            Self::Known(class) => class_share(class),
        }
    }

    /// Whether anyone at all can be in this tier.
    pub fn is_anonymous(&self) -> bool {
        matches!(self, Self::Calling | Self::Newcomer | Self::Known(Class::Stranger))
    }
}

impl Group {
    /// One IPv6 site has a whole /48.
    pub fn of_address(address: IpAddr) -> Self {
        Self::Network(Some(match address.to_canonical() {
            IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 80 << 80).into(),
            address => address,
        }))
    }
}
