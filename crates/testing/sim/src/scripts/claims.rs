//! Brokers book and cancel at a dock whose owner lies, as a client and in its seats, while every kind of fault strikes.

use protocol::liar::Habits;

use super::*;
use crate::Fault;

#[test]
fn honest_claims_stand_through_faults_and_a_lying_owner() {
    let mut unseen = vec!["verdict: claimed", "verdict: contested", "verdict: claims denied"];
    unseen.extend([
        "claims seen: Queued",
        "claims seen: Evicted",
        "claims seen: Released",
        "scans of a page",
    ]);
    for seed in 1..=3 {
        let mut plan = Plan { seed, stakes: vec![6499, 4500, 4500, 4500], blocks: 150, ..with_liar(4, 0) };
        (plan.faults, plan.peers[0].habits, plan.settings.epoch_blocks) =
            (Fault::ALL.into(), Some(Habits::default()), 8);
        plan.work = vec![crate::Work::Book, crate::Work::Read];
        plan.has_claims = true;
        let report = proofs::memo::during(|| crate::run(plan)).unwrap();
        unseen.retain(|sight| report.count(sight) == 0);
    }
    assert!(unseen.is_empty(), "these never came about: {unseen:?}");
}
