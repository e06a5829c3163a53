//! How fast a new snapshot is inspected.
//!
//! Every archivist of the vault fetches and checks the whole snapshot, so a federation pays for each byte up to 200 times.
//! The archivists therefore share one pace. See journal/bugs/archive/snapshots-at-full-pace.md.

use std::time::Duration;

use proofs::settings::Settings;

use crate::consensus::BLOCK_GAP;

/// What all of a vault's archivists inspect together. With 12 or fewer, each peer's own pace is the lower limit.
const VAULT_BYTES_A_SECOND: f64 = (96 << 20) as f64;
/// The registry asks for more snapshots after about this many blocks, finished or not, so slower ones would pile up.
const INSPECTION_BLOCKS_MAX: u64 = 512;

/// One archivist's inspection, as it is about to fetch a stripe.
pub struct Inspection {
    pub archivists: usize,
    /// The blocks since the registry asked for the snapshot.
    pub age: u64,
    /// Counting this one.
    pub stripes_left: usize,
}

impl Inspection {
    /// The time from the start of this stripe, which has `bytes`, to the start of the next.
    pub fn gap(&self, settings: Settings, bytes: usize) -> Duration {
        let shared = Duration::from_secs_f64((bytes * self.archivists) as f64 / VAULT_BYTES_A_SECOND);
        let blocks_left = INSPECTION_BLOCKS_MAX.min(settings.archive_patience() / 2).saturating_sub(self.age);
        shared.min(BLOCK_GAP * blocks_left as u32 / self.stripes_left as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds that a snapshot of `megabytes` takes, in a log that makes blocks at full pace.
    fn seconds(archivists: usize, megabytes: usize) -> u64 {
        let after = |spent: Duration, stripes_left| {
            let age = spent.div_duration_f64(BLOCK_GAP) as u64;
            spent + Inspection { archivists, age, stripes_left }.gap(Settings::default(), 256 << 10)
        };
        (1..=4 * megabytes).rev().fold(Duration::ZERO, after).as_secs()
    }

    #[test]
    fn more_archivists_each_go_slower_but_never_fall_behind_the_registry() {
        assert_eq!([seconds(4, 25), seconds(200, 25), seconds(200, 2500)], [1, 52, 102]);
    }
}
