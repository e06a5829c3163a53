//! How many seats a round has, how many make a quorum, and sets of seats.

use borsh::{BorshDeserialize, BorshSerialize};

pub const SEATS: usize = 200;

/// Any two quorums share 68 seats, which is more than may be faulty.
pub const QUORUM: usize = 134;

/// Any set of this many seats has an honest one.
pub const ONE_HONEST: usize = SEATS - QUORUM + 1;

/// The `turn`th seat in an order that visits all 200, and skips far along the line of stake at each step.
pub(crate) fn spread(turn: usize) -> usize {
    turn % SEATS * 77 % SEATS
}

/// A set of seats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seats([u8; SEATS / 8]);

impl Seats {
    pub fn contains(&self, seat: usize) -> bool {
        self.0[seat / 8] >> (seat % 8) & 1 == 1
    }

    /// Adds `seat`, and says whether it is new.
    pub fn insert(&mut self, seat: usize) -> bool {
        let is_new = !self.contains(seat);
        self.0[seat / 8] |= 1 << (seat % 8);
        is_new
    }

    pub fn count(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn is_quorum(&self) -> bool {
        self.count() >= QUORUM
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..SEATS).filter(move |seat| self.contains(*seat))
    }
}

impl FromIterator<usize> for Seats {
    fn from_iter<I: IntoIterator<Item = usize>>(seats: I) -> Self {
        let mut set = Self::default();
        seats.into_iter().for_each(|seat| set.0[seat / 8] |= 1 << (seat % 8));
        set
    }
}

impl std::ops::BitAnd for Seats {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl std::ops::BitOrAssign for Seats {
    fn bitor_assign(&mut self, other: Self) {
        self.0.iter_mut().zip(other.0).for_each(|(ours, theirs)| *ours |= theirs);
    }
}
