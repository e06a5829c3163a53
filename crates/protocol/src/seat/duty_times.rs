//! Where the time of a member's rounds on duty has gone, for its operator's metrics.

use std::time::Duration;

use crate::runtime::Tick;

/// Sums over the notarized rounds in which this peer held a seat.
#[derive(Clone, Copy, Debug, Default)]
pub struct DutyTimes {
    pub rounds: u64,
    /// Those in which it began to decide the block before the proposal came.
    pub foreseen: u64,
    /// From the payload's first shred until there were enough, and from then until it was checked.
    pub receiving: Duration,
    pub checking: Duration,
    /// From the round's start until it had the parent's state, had the checked payload, had the proposal, had decided,
    /// and had sent its vote. A stage that the quorum did not wait for counts until the round's end.
    pub until: [Duration; 5],
    pub whole: Duration,
}

impl DutyTimes {
    /// `payload` has the times of the first shred, of the last that was needed, and of the check's end.
    pub(super) fn note(
        &mut self,
        (start, end): (Tick, Tick),
        payload: [Option<Tick>; 3],
        [parent, proposal, decided, voted]: [Option<Tick>; 4],
        was_foreseen: bool,
    ) {
        let [first, enough, checked] = payload.map(|at| at.unwrap_or(end));
        self.rounds += 1;
        self.foreseen += u64::from(was_foreseen);
        self.receiving += enough.since(first);
        self.checking += checked.since(enough);
        self.whole += end.since(start);
        for (sum, at) in self.until.iter_mut().zip([parent, payload[2], proposal, decided, voted]) {
            *sum += at.unwrap_or(end).since(start);
        }
    }
}
