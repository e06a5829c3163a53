//! How much weight each broker may add to the log in a day. The ledger keeps what each has spent.

use borsh::{BorshDeserialize, BorshSerialize};

use super::Registry;

/// The terms of every broker's budget, in MiB of weight a day. A resolution can change them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Budget {
    /// What a broker has whatever its stake.
    pub floor_mib: u32,
    /// What the brokers share by stake, on top of their floors.
    pub shared_mib: u32,
}

/// The floor lets one key of a broker with no stake fill an eighth of every block for six hours each day. The shared part
/// is more than a day of full blocks.
impl Default for Budget {
    fn default() -> Self {
        Self { floor_mib: 128 << 10, shared_mib: 4 << 20 }
    }
}

impl Budget {
    /// With a lower floor, one key could never afford the heaviest transaction.
    pub const FLOOR_MIB_MIN: u32 = 16;

    /// The weight that a broker with `stake` earns in a day, which is also the most that it can save up.
    pub fn daily(self, stake: u32, total_stake: u64) -> u64 {
        let shared_mib = u64::from(self.shared_mib) * u64::from(stake) / total_stake.max(1);
        (u64::from(self.floor_mib) + shared_mib) << 20
    }
}

impl Registry {
    pub fn budget(&self) -> Budget {
        self.rows.head.v2.budget
    }
}
