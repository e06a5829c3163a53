//! How far load has lengthened the log's rounds. Leaders absorb an excess in ever larger payloads, so bookings can wait
//! for seconds in an overload while no member has a queue.

use std::time::Duration;

use crate::consensus::BLOCK_GAP;

/// A lighter payload does not make a round long, so long rounds alone never limit the load to less.
const LIGHT_WEIGHT_MAX: u64 = 128 << 10;
const BLOCKS: usize = 5;

#[derive(Default)]
pub struct Rounds {
    /// By how much a light block's round exceeds [`BLOCK_GAP`].
    slowness: Duration,
    /// Of the last blocks, newest first.
    strains: [f64; BLOCKS],
}

impl Rounds {
    /// A block of this `weight` has come `gap` after its parent. There is no gap after a skipped round or in an idle log.
    pub fn note(&mut self, weight: u64, gap: Option<Duration>) {
        let (is_light, light_round) = (weight <= LIGHT_WEIGHT_MAX, BLOCK_GAP + self.slowness);
        let excess = gap.filter(|_| !is_light).unwrap_or_default().saturating_sub(light_round);
        self.strains.rotate_right(1);
        self.strains[0] = excess.div_duration_f64(light_round);
        if let Some(slowness) = gap.map(|gap| gap.saturating_sub(BLOCK_GAP)) {
            // Rounds that stay long whatever is refused come to count as usual.
            let blocks = if excess.is_zero() { 16 } else { 1024 };
            self.slowness = (self.slowness * (blocks - 1) + slowness.min(2 * light_round)) / blocks;
        }
    }

    /// 0 if rounds are as quick as light ones, and 1 if they take twice as long. It takes most of the last
    /// blocks to raise this, and two to lower it.
    pub fn strain(&self) -> f64 {
        let mut sorted = self.strains;
        sorted.sort_by(f64::total_cmp);
        sorted[BLOCKS / 2].min(self.strains[0].max(self.strains[1]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::runtime::ms;

    #[test]
    fn only_rounds_that_are_mostly_long_and_heavy_are_strained() {
        let strain = |weight, gaps: &[u64]| {
            let mut rounds = Rounds::default();
            gaps.iter().cycle().take(15).for_each(|gap| rounds.note(weight, Some(ms(*gap))));
            rounds.strain()
        };
        assert!(strain(1 << 20, &[700]) > 1.0);
        assert_eq!([strain(1 << 10, &[700]), strain(1 << 20, &[200, 200, 3000])], [0.0; 2]);
    }
}
