//! Liars that plan, with a tenth of the stake. Each run ends with the oracle's demand for progress.

use harborline_sim::{Character, Fault, Plan, Report, Scheme, Work, run};
use protocol::liar::Habits;

/// Ten equal brokers with a peer each, of which the last has `schemes` and tells no other lie.
fn with_schemer(seed: u64, schemes: &[Scheme]) -> Plan {
    let mut plan = Plan {
        stakes: vec![1000; 10],
        peers: (0..10).map(|broker| Character { broker, ..Character::default() }).collect(),
        faults: Vec::new(),
        work: vec![Work::Book, Work::Read],
        blocks: 60,
        latency_ms: 20,
        slowness_ms: 5,
        rest_ms: 500,
        ..Plan::new(seed)
    };
    // Short epochs make the liar a batcher in some of them.
    (plan.settings.epoch_blocks, plan.settings.keepers_per_shard) = (6, 5);
    let habits = Some(Habits { lies: Vec::new(), percent: 0 });
    plan.peers[9] =
        Character { broker: 9, is_faulty: true, habits, schemes: schemes.into(), ..Character::default() };
    plan
}

fn pass(plan: Plan) -> Report {
    let report = proofs::memo::during(|| run(plan)).unwrap();
    assert_eq!(report.count("steady booking: done"), 3 * 16, "progress was not demanded: {report:?}");
    report
}

#[test]
fn every_scheme_is_pursued_and_honest_bookings_still_commit_in_time() {
    let mut plan = Plan { faults: vec![Fault::Crash], blocks: 120, ..with_schemer(1, Scheme::ALL) };
    plan.peers[9].habits = Some(Habits::default());
    let report = pass(plan);
    for scheme in Scheme::ALL {
        assert!(report.count(&format!("scheme: {scheme:?}")) > 0, "{scheme:?} never made a move: {report:?}");
    }
}

#[test]
fn a_ground_id_wins_no_more_races_than_any_other() {
    let report = pass(Plan { blocks: 400, ..with_schemer(1, &[Scheme::GrindIds]) });
    let [ground, plain] = ["ground", "plain"].map(|id| report.count(&format!("races won by the {id} id")));
    assert!(ground + plain >= 50 && ground < 2 * plain && plain < 2 * ground, "{ground} against {plain}");
}

#[test]
fn a_tenth_that_censors_heartbeats_makes_no_peer_look_absent() {
    let mut plan = Plan { blocks: 300, ..with_schemer(1, &[Scheme::CensorHeartbeats, Scheme::FloodActions]) };
    plan.settings.presence_epochs = 2;
    let report = pass(plan);
    assert!(report.count("scheme: CensorHeartbeats") > 0, "{report:?}");
    assert_eq!(report.count("heartbeats that came late"), 0, "{report:?}");
}

/// The log moves and every other check passes, but a booking needs several trips over these links.
#[test]
fn the_oracle_fails_a_run_whose_bookings_are_too_slow() {
    let plan = Plan { latency_ms: 2000, blocks: 3, rest_ms: 20_000, ..with_schemer(1, &[]) };
    let why = proofs::memo::during(|| run(plan)).unwrap_err();
    assert!(why.contains("with at most a tenth misbehaving, a booking took"), "{why}");
}
