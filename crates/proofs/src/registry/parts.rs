//! A registry of any size, sent in messages of a few megabytes.
//!
//! Only its peers and its vaults can be large. Rows are taken only where their hash is the one that hid them, so
//! parts can come from anyone, and from any version of the registry.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{Excerpt, Registry, Rows};
use crate::Hash;

/// Of peers, and as much again of vaults.
const PART_BYTES: usize = 2 << 20;

/// The first peer and the first vault that are still hidden.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap(u32, u32);

impl Registry {
    pub fn all_rows(&self) -> Excerpt {
        Excerpt(self.rows.clone())
    }
}

impl Excerpt {
    pub fn root(&self) -> Hash {
        self.0.root()
    }

    /// Whoever calls this must compare the root with a certified one.
    pub fn into_registry(self) -> Registry {
        Registry::of(self.0)
    }

    /// All but the peers and the vaults, and as many of those as fit.
    pub fn first_part(&self) -> Self {
        let Rows { peers, vaults, .. } = self.part(Gap::default()).0;
        Self(Rows { peers, vaults, ..self.0.clone() })
    }

    pub fn part(&self, Gap(peer, vault): Gap) -> Self {
        let (peers, vaults) = (self.0.peers.part(peer, PART_BYTES), self.0.vaults.part(vault, PART_BYTES));
        Self(Rows { peers, vaults, ..Rows::default() })
    }

    pub fn gap(&self) -> Option<Gap> {
        let (peer, vault) = (self.0.peers.first_hidden(), self.0.vaults.first_hidden());
        peer.or(vault).map(|_| Gap(peer.unwrap_or(u32::MAX), vault.unwrap_or(u32::MAX)))
    }

    /// For one who has `known`.
    pub fn without(&self, Self(known): &Self) -> Self {
        let (peers, vaults) = (self.0.peers.without(&known.peers), self.0.vaults.without(&known.vaults));
        Self(Rows { peers, vaults, ..self.0.clone() })
    }

    pub fn fill(&mut self, Self(other): &Self) {
        let Rows { peers, vaults, .. } = &mut self.0;
        (*peers, *vaults) = (peers.filled_from(&other.peers), vaults.filled_from(&other.vaults));
    }
}
