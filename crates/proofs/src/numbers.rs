//! The protocol's numbers, each a type of its own so that one cannot be passed for another.

use std::time::Duration;
use std::{fmt, ops};

use borsh::{BorshDeserialize, BorshSerialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize)]
        pub struct $name(pub $int);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

/// A number that counts up. Its arithmetic saturates, because peers choose some of the operands.
macro_rules! counter {
    ($(#[$doc:meta])* $name:ident($int:ty)) => {
        number!($(#[$doc])* $name($int));

        impl $name {
            pub fn next(self) -> Self {
                self.plus(1)
            }

            pub fn previous(self) -> Self {
                self.minus(1)
            }

            pub fn plus(self, steps: $int) -> Self {
                Self(self.0.saturating_add(steps))
            }

            pub fn minus(self, steps: $int) -> Self {
                Self(self.0.saturating_sub(steps))
            }

            /// How far this is past `earlier`, or 0 if it is not.
            pub fn since(self, earlier: Self) -> $int {
                self.0.saturating_sub(earlier.0)
            }

            /// Every number from this one to `last`, both included.
            pub fn through(self, last: Self) -> impl DoubleEndedIterator<Item = Self> + Clone {
                (self.0..=last.0).map(Self)
            }
        }
    };
}

counter! {
    /// A block's place in the log. Genesis is height 0, so the log at height `h` has `h + 1` leaves.
    Height(u64)
}
counter! {
    /// A run of blocks under one pool and one seed. Genesis closes epoch 0.
    Epoch(u32)
}
counter! {
    /// One committee's attempt at a block, counted from 1 within its epoch.
    Round(u32)
}
counter! {
    /// How many recoveries and restores lie behind a log. Either may use heights again, so it orders before a height.
    Generation(u32)
}
number! {
    /// A broker's place in the registry.
    BrokerId(u32)
}
number! {
    /// A peer's place in the registry.
    PeerId(u32)
}
number! {
    /// The keys whose folder's hash starts with this number.
    Shard(u16)
}
number! {
    /// Unix milliseconds.
    Time(u64)
}

impl Time {
    /// How long after `earlier` this is, or zero if it is not.
    pub fn since(self, earlier: Self) -> Duration {
        Duration::from_millis(self.0.saturating_sub(earlier.0))
    }
}

impl ops::Add<Duration> for Time {
    type Output = Self;

    fn add(self, wait: Duration) -> Self {
        Self(self.0.saturating_add(wait.as_millis() as u64))
    }
}

/// A transaction's place in the serial order.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct Position {
    pub height: Height,
    pub index: u32,
}

/// Who signed a write, and for whom.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Writer {
    pub broker: BrokerId,
    pub peer: PeerId,
}
