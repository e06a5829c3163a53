//! A small federation's year, with as many epochs as an idle log has in that time. Each epoch has only two blocks.
//!
//! Four offices stay on, and two small firms have only a laptop, which sleeps at night, at weekends and for a month. There is a
//! monthly upgrade and a quarterly loss of power, and halfway through every office is replaced by a new peer.

use proofs::Shards;
use proofs::settings::Settings;

use crate::kinds::{Episode, Life};
use crate::{Character, Plan, Work};

/// An idle log has about 100 epochs a day.
const DAY_BLOCKS: u64 = 100 * EPOCH_BLOCKS;
const EPOCH_BLOCKS: u64 = 2;
const OFFICES: usize = 4;
const LAPTOPS: [usize; 2] = [OFFICES, OFFICES + 1];
/// The day, of each year, on which the second laptop is put away for 30 days.
const LEAVE_DAY: u64 = 14;

fn episodes_of(day: u64) -> Vec<(u64, Episode)> {
    let (morning, evening) = (day * DAY_BLOCKS, day * DAY_BLOCKS + DAY_BLOCKS / 3);
    let sleep = |peer| {
        let more_days = match (day % 7, (day % 365).checked_sub(LEAVE_DAY).filter(|_| peer == LAPTOPS[1])) {
            (_, Some(0)) => 30,
            (_, Some(1..=30)) | (5 | 6, _) => return None,
            (4, _) => 2,
            _ => 0,
        };
        // One is shut down, and the other only has its lid closed.
        let (blocks, is_polite) = (DAY_BLOCKS * 2 / 3 + more_days * DAY_BLOCKS, peer == LAPTOPS[0]);
        Some((evening, Episode::Sleep { peer, blocks, is_polite, loses_disk: false }))
    };
    let upgrade = (day % 30 == 1).then_some((morning, Episode::Upgrade { blocks: 2 }));
    let outage = (day % 90 == 2).then_some((morning + DAY_BLOCKS / 6, Episode::Shutdown));
    LAPTOPS.into_iter().filter_map(sleep).chain(upgrade).chain(outage).collect()
}

impl Plan {
    /// So many `days`, from a Monday. Like any run, it ends by reading back every key that was ever written.
    pub fn soak(seed: u64, days: u64) -> Self {
        let founders =
            (0..OFFICES + LAPTOPS.len()).map(|broker| Character { broker, ..Character::default() });
        let heirs =
            (0..OFFICES).map(|old| Character { broker: old, replaces: Some(old), ..Character::default() });
        let (shards, defaults) = (Shards::new(4).expect("a power of two"), Settings::default());
        Self {
            seed,
            settings: Settings { shards, epoch_blocks: EPOCH_BLOCKS, for_tests: true, ..defaults },
            stakes: [&[10_000; OFFICES][..], &[500; LAPTOPS.len()]].concat(),
            peers: founders.chain(heirs).collect(),
            imported: 0,
            faults: Vec::new(),
            work: vec![Work::Book, Work::Move, Work::Read],
            life: Some(Life { episodes: (0..days).flat_map(episodes_of).collect(), ..Life::default() }),
            blocks: days * DAY_BLOCKS,
            churn_from: days * DAY_BLOCKS / 2,
            has_own_peers: true,
            latency_ms: 20,
            slowness_ms: 5,
            rest_ms: 20_000,
            ..Self::lifetime(seed)
        }
    }
}
