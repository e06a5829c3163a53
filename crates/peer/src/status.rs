//! What a running peer reports of itself.

use std::time::Duration;

use protocol::node;

#[derive(Clone, Debug)]
pub struct Status {
    pub node: node::Status,
    /// How long ago its tip last moved.
    pub still_for: Duration,
    /// Whether it can answer for all of its shards.
    pub serving: bool,
    /// Why the peer has stopped its work for now, and what its operator can do.
    pub trouble: Option<String>,
    /// Whether one of its federation's peers has answered as one of another, as they do after a recovery.
    pub has_met_another: bool,
}
