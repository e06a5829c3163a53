//! Operators who tell their peers to be ready for the newest protocol version, at no agreed time, while faults strike.

use proofs::Protocol;

use crate::Plan;
use crate::world::{Sim, World};

impl Plan {
    /// What the command line and the sweeps run for `seed`. One in four has a switch, and four in seven have claims.
    /// Neither takes a draw, so [`Self::new`] keeps the stories of the seeds that tests name.
    pub fn random(seed: u64) -> Self {
        let plan = Self { has_claims: (seed % 7).is_multiple_of(2), ..Self::new(seed) };
        if seed % 4 == 1 { plan.with_switch() } else { plan }
    }

    /// Has it start on version 1, and go on for long enough to switch.
    pub fn with_switch(self) -> Self {
        let blocks = self.blocks.max(3 * self.settings.epoch_blocks + 30);
        Self { protocol: Protocol::V1, has_switch: true, blocks, ..self }
    }
}

/// All consent within about five seconds. A peer that is down then, or yet to join, tells the log when it starts.
pub async fn consent(sim: Sim) {
    let count = sim.with(|world| world.hosts.len());
    for place in 0..count {
        sim.rest_ms(0..=10_000 / count as u64).await;
        sim.with(|World { hosts, outside, .. }| hosts[place].consent(outside));
    }
}
