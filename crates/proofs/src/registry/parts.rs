//! A registry of any size, sent in messages of a few megabytes.
//!
//! Rows are taken only where their hash is the one that hid them, so parts can come from anyone, and from any
//! version of the registry.

use borsh::{BorshDeserialize, BorshSerialize};

use super::cosigned::Checkpoints;
use super::{Governance, Registry, RegistryProof, Rows};
use crate::Hash;

/// Of each column's rows.
const PART_BYTES: usize = 2 << 20;
const COLUMNS: usize = 9;

/// The first row of each column that is still hidden.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap([u32; COLUMNS]);

/// `$rows` with each column replaced by `$make`, in which `$ours` is that column and `$theirs` is the same one of
/// `$other`. The columns have different types, so a closure cannot do this.
macro_rules! by_column {
    ($rows:expr, $other:expr, |$ours:ident, $theirs:pat_param| $make:expr) => {{
        macro_rules! column {
            ($path:tt) => {{
                let ($ours, $theirs) = (&$rows.$path, &$other.$path);
                $make
            }};
            ($group:tt $path:tt) => {{
                let ($ours, $theirs) = (&$rows.$group.$path, &$other.$group.$path);
                $make
            }};
        }
        Rows {
            head: $rows.head.clone(),
            brokers: column!(brokers),
            accounts: column!(accounts),
            peers: column!(peers),
            keepers: column!(keepers),
            checkpoints: Checkpoints { kept: column!(checkpoints kept), amendments: column!(checkpoints amendments) },
            vaults: column!(vaults),
            governance: Governance { readiness: column!(governance readiness), proposals: column!(governance proposals) },
        }
    }};
}

impl Registry {
    pub fn all_rows(&self) -> RegistryProof {
        RegistryProof(self.rows.clone())
    }
}

impl RegistryProof {
    pub fn root(&self) -> Hash {
        self.0.root()
    }

    /// Whoever calls this must compare the root with a certified one.
    pub fn into_registry(self) -> Registry {
        Registry::of(self.0)
    }

    /// As many of each column's first rows as fit.
    pub fn first_part(&self) -> Self {
        self.part(Gap::default())
    }

    /// As many of each column's rows as fit, from `gap` on.
    pub fn part(&self, Gap(firsts): Gap) -> Self {
        let mut firsts = firsts.into_iter();
        Self(by_column!(self.0, self.0, |ours, _| ours.part(firsts.next().expect("one each"), PART_BYTES)))
    }

    pub fn gap(&self) -> Option<Gap> {
        let Rows { head: _, brokers, accounts, peers, keepers, checkpoints, vaults, governance } = &self.0;
        let firsts = [
            brokers.first_hidden(),
            accounts.first_hidden(),
            peers.first_hidden(),
            keepers.first_hidden(),
            checkpoints.kept.first_hidden(),
            checkpoints.amendments.first_hidden(),
            vaults.first_hidden(),
            governance.readiness.first_hidden(),
            governance.proposals.first_hidden(),
        ];
        firsts.iter().any(Option::is_some).then(|| Gap(firsts.map(|first| first.unwrap_or(u32::MAX))))
    }

    /// For one who has `known`.
    pub fn without(&self, Self(known): &Self) -> Self {
        Self(by_column!(self.0, known, |ours, theirs| ours.without(theirs)))
    }

    pub fn fill(&mut self, Self(other): &Self) {
        self.0 = by_column!(self.0, other, |ours, theirs| ours.filled_from(theirs));
    }
}
