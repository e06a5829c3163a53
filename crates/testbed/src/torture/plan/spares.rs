//! The faults of the spare peers, which are there for their gateways. A spare holds no seat, so it can lag or lose its
//! disk again and again, and every promise must still hold.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::{Fault, Step};
use crate::torture::gateways::CALLING_BROKERS;

/// How long one spare's fault lasts, and the calm before it.
const FAULT_MS: Range<u64> = 500..4000;
/// From the end of one stale restart to the start of the next.
const STALE_RESTART_GAP_MS: Range<u64> = 4000..10_000;
/// A client takes a block that is over 2 s old for a sign that it is behind, so a shorter lag is harder to notice.
const LAG_MS: Range<u64> = 700..1500;
const STRANDED_MS: u64 = 3000;

/// Every step is over by the end of `during_ms`.
pub fn steps(spares: Range<usize>, during_ms: Range<u64>, random: &mut ChaCha8Rng) -> Vec<Step> {
    let mut steps = Vec::new();
    for spare in spares.clone() {
        let mut faults = [Fault::Deafen, Fault::Deafen, Fault::Pause, Fault::RollBack, Fault::Wipe];
        faults.shuffle(random);
        let mut end_ms = during_ms.start;
        for fault in faults.into_iter().cycle() {
            let at_ms = end_ms + random.random_range(FAULT_MS);
            end_ms = at_ms + random.random_range(FAULT_MS);
            if end_ms > during_ms.end {
                break;
            }
            steps.push(step(fault, &[spare], at_ms..end_ms));
        }
    }
    steps.extend(stale_restarts(spares, during_ms, random));
    steps
}

/// A spare restarts without its newest data, at a time when clients can reach only peers that lag: the spares, and a
/// quarter of the founders. If its gateway answers then, it answers from a lower height than it has shown.
fn stale_restarts(spares: Range<usize>, during_ms: Range<u64>, random: &mut ChaCha8Rng) -> Vec<Step> {
    let (mut steps, mut end_ms) = (Vec::new(), during_ms.start);
    for (broker, loss) in [(0, Fault::RollBack), (1, Fault::Wipe)].into_iter().cycle() {
        let at_ms = end_ms + random.random_range(STALE_RESTART_GAP_MS);
        let restart_ms = at_ms + random.random_range(LAG_MS);
        end_ms = restart_ms + STRANDED_MS;
        if spares.is_empty() || end_ms > during_ms.end {
            break;
        }
        let laggers: Vec<_> = spares.clone().chain((broker..).take(spares.start / 4)).collect();
        let losers: Vec<_> = spares.clone().skip(broker).step_by(CALLING_BROKERS).collect();
        steps.extend([
            step(Fault::Deafen, &laggers, at_ms..end_ms),
            // Steps that fall together are carried out in this order.
            step(Fault::Strand, &laggers, restart_ms..end_ms),
            step(loss, &losers, at_ms..restart_ms),
        ]);
    }
    steps
}

fn step(fault: Fault, victims: &[usize], ms: Range<u64>) -> Step {
    let [begins, ends] = [ms.start, ms.end].map(Duration::from_millis);
    Step { fault, victims: victims.into(), begins, ends, seed: 0 }
}
