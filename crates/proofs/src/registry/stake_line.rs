//! The brokers' stake laid end to end, on which keepers and archivists are drawn.
//!
//! Laying a line visits every broker, and nearly every block needs one. So a registry shares its lines with its
//! successors until a broker changes, or a peer arrives or leaves.

use std::sync::{Arc, OnceLock};

use super::{Broker, Draft};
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
    brokers: Option<Hash>,
    /// The line of all brokers, and of those that are present.
    laid: [OnceLock<Line>; 2],
}

impl Draft<'_> {
    /// Forgets outdated lines. A block calls this after its last change to a broker or to who is present.
    pub(super) fn renew_lines(&mut self) {
        let brokers = Some(self.registry.brokers_root());
        if self.registry.index.lines.brokers != brokers {
            self.registry.index.lines = Arc::new(Lines { brokers, ..Lines::default() });
        }
    }

    pub(super) fn stakes(&self, only_present: bool) -> &Line {
        let lines = &self.registry.index.lines;
        assert_eq!(lines.brokers, Some(self.registry.brokers_root()), "the lines of stake are outdated");
        lines.laid[usize::from(only_present)].get_or_init(|| {
            let counts = |id| !only_present || self.registry.present_of(id).next().is_some();
            let brokers = self.registry.brokers().filter(|(id, broker)| broker.stake > 0 && counts(*id));
            let lay = |end: &mut u64, (id, broker): (_, &Broker)| {
                *end += u64::from(broker.stake);
                Some((*end, id))
            };
            brokers.scan(0, lay).collect()
        })
    }
}
