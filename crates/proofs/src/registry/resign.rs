//! A broker's leaving by its own act.
//!
//! That takes stake out of the draw with no one else's consent, so it is held to the floor that an absent broker is held to.
//! Whatever the floor forbids takes a resolution.

use super::enact::unless;
use super::presence::has_quorum;
use super::{GovernanceOp, NextRegistry, Refusal};
use crate::BrokerId;

impl NextRegistry<'_> {
    pub(super) fn resign(&mut self, broker: BrokerId) -> Result<(), Refusal> {
        self.check_root_stands(broker)?;
        self.check_first_resolution()?;
        let mut resigned = self.registry.rows.head.v2.resigned_stake;
        if let Some(own) = self.registry.stake_of(broker) {
            resigned += u64::from(own.stake);
            self.registry.rows.head.v2.resigned_stake = resigned;
            let (line, attendance) = self.line_with(broker, None);
            let stakes = line.iter().map(|each| u64::from(each.stake));
            let is_spread = stakes.clone().sum::<u64>() >= 4 * stakes.max().unwrap_or(1);
            unless(is_spread && attendance.total >= 2 * resigned && has_quorum(&line), Refusal::BelowFloor)?;
        }
        self.carry_out(&[GovernanceOp::Remove(broker)])?;
        self.registry.rows.head.v2.resigned_stake = resigned;
        Ok(())
    }
}
