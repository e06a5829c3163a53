//! What a member or a keeper tells a client about how much of its work it admits.

use borsh::{BorshDeserialize, BorshSerialize};

/// A peer admits work for each of its two roles separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Service {
    /// A member's: requests that write.
    Writes,
    /// A keeper's.
    Reads,
}

/// The share of one server that one client is admitted to. It says nothing of any other server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Allowance {
    #[default]
    Unlimited,
    /// The server is overloaded. Work beyond the window should be refused.
    Shedding(Window),
}

/// How many operations may be under way, in thousandths, since a server may have more clients than it has room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Window(u32);

impl Window {
    pub fn of(operations: f64) -> Self {
        Self((operations * 1000.0) as u32)
    }
}

impl Allowance {
    /// How many operations may be under way, if that is limited.
    pub fn window(self) -> Option<f64> {
        match self {
            Self::Unlimited => None,
            Self::Shedding(window) => Some(f64::from(window.0) / 1000.0),
        }
    }
}

/// What only a client can see of an overload. A client that sees nothing sends none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LoadReport {
    /// How much longer than usual its reads take, in its own queues, its proxies' and the keepers'.
    pub read_lag_ms: u16,
    /// Whether it has just refused a request.
    pub is_refusing: bool,
}
