//! How much of the stake is ready for the next protocol version, and whose is not.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::BrokerId;
use crate::codec::List;

/// Stake is counted in fractions, since a broker's voters share it.
pub(super) fn fractions(stake: u32) -> u128 {
    u128::from(stake) << 32
}

/// One broker's part of a [`Readiness`].
#[derive(Clone, Copy, Debug)]
pub struct ReadyVoters {
    pub(super) broker: BrokerId,
    pub(super) stake: u32,
    pub(super) ready: usize,
    /// Never zero.
    pub(super) present: usize,
}

/// A count over the brokers that have stake and a voter present.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Readiness {
    pub(super) ready: u128,
    pub(super) present: u128,
    /// How many brokers have a voter that is not ready.
    pub unready_count: u32,
    /// Those that hold back the most stake, largest first.
    pub unready: List<BrokerId, 32>,
}

impl Readiness {
    /// The ready share of the present stake, rounded down.
    pub fn percent(&self) -> u8 {
        (self.ready.saturating_mul(100) / self.present.max(1)).min(100) as u8
    }
}

impl FromIterator<ReadyVoters> for Readiness {
    fn from_iter<I: IntoIterator<Item = ReadyVoters>>(brokers: I) -> Self {
        let (mut sum, mut unready) = (Self::default(), Vec::new());
        for ReadyVoters { broker, stake, ready, present } in brokers {
            let ready_stake = (fractions(stake) * ready as u128).div_ceil(present as u128);
            sum.ready += ready_stake;
            sum.present += fractions(stake);
            unready.extend((ready < present).then_some((Reverse(fractions(stake) - ready_stake), broker)));
        }
        unready.sort_unstable();
        let unready_count = unready.len() as u32;
        Self { unready_count, unready: List::first_of(unready.into_iter().map(|(_, broker)| broker)), ..sum }
    }
}
