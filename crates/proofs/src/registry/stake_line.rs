//! The brokers' stake laid end to end, on which keepers and archivists are drawn.
//!
//! Laying a line visits every broker, and nearly every block needs one. So a registry shares its lines with its
//! successors until a broker changes, or a peer arrives or leaves.

use std::sync::OnceLock;

use crate::{BrokerId, Hash};

/// The brokers on a line, each with where its stake ends.
pub(super) type Line = Vec<(u64, BrokerId)>;

/// The broker whose stake covers `point`, which must be on the line.
pub(super) fn owner_of(line: &Line, point: u64) -> BrokerId {
    line[line.partition_point(|(end, _)| *end <= point)].1
}

#[derive(Debug, Default)]
pub(super) struct Lines {
    /// The root of the broker table that these lines are of.
    pub brokers: Option<Hash>,
    /// The line of all brokers, and of those that are present.
    pub laid: [OnceLock<Line>; 2],
}
