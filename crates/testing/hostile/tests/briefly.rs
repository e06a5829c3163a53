//! Every target runs on its seeds and on a few changes to them, so that none can rot between long runs.

use harborline_hostile::TARGETS;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const RUNS: usize = 300;

#[test]
fn every_target_survives_its_seeds_and_changes_to_them() {
    for target in TARGETS {
        let (seeds, mut rng) = ((target.seeds)(), ChaCha8Rng::seed_from_u64(0));
        seeds.iter().for_each(|seed| (target.run)(seed));
        for mut bytes in seeds.iter().cycle().take(RUNS).cloned() {
            let at = rng.random_range(0..bytes.len());
            match rng.random_range(0..4) {
                0 => bytes.truncate(at),
                1 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = u8::MAX),
                _ => bytes[at] ^= 1 << rng.random_range(0..8),
            }
            (target.run)(&bytes);
        }
    }
}

/// The fuzzer found this: an offer whose action has a false signature inside it, which no batcher admits.
#[test]
fn the_target_for_transactions_puts_in_a_block_only_what_a_batcher_admits() {
    let input = "070117000000030000000000000000000000000000000600000000000000000001000668656c642f610100003b310000016b2f3002\
        00054062312f610101000000000000000000000600000000000000000001000668656c642f610100003b310000016b2f300200c3616f8c29\
        f01e000bb369010941b51521cde4f827b1a7d32aa657864bc283638000000000000000000000";
    let target = TARGETS.iter().find(|target| target.name == "transactions").unwrap();
    (target.run)(&hex::decode(input).unwrap());
}
