//! What one small broker can do with messages that are well formed and empty. Each test has its control.

use harborline_sim::rogue::{self, Attack, Seen};
use harborline_sim::{Character, Plan};

/// `honest` brokers of stake 1,000 with a peer each, and then the rogue. There are no faults.
fn plan(honest: usize, (stake, peers): (u32, usize), epoch_blocks: u64) -> Plan {
    let mut plan = Plan::new(1);
    let settings = &mut plan.settings;
    (settings.epoch_blocks, settings.presence_epochs, settings.crew) = (epoch_blocks, 6, 5);
    (settings.fold_period, settings.keepers_per_shard, settings.checkpoint_epochs) = (32, 20, 2);
    settings.shards = proofs::Shards::new(4).unwrap();
    let rogue = Character { broker: honest, is_faulty: true, ..Character::default() };
    let honest_peers = (0..honest).map(|broker| Character { broker, ..Character::default() });
    Plan {
        stakes: [vec![1000; honest], vec![stake]].concat(),
        peers: honest_peers.chain(vec![rogue; peers]).collect(),
        faults: Vec::new(),
        latency_ms: 20,
        slowness_ms: 5,
        ..plan
    }
}

fn run(plan: Plan, attack: Attack, seconds: u64) -> Seen {
    let seen = proofs::memo::during(|| rogue::run(plan, attack, seconds));
    let at = |percent: usize| seen.saved_ms.get(seen.saved_ms.len() * percent / 100);
    println!(
        "{attack:?}, {} s: {} blocks; {} of {} bookings saved, p50 {:?} ms, p99 {:?} ms\n  \
         (epoch, rogue's seats, honest members that may lead): {:?}",
        seen.seconds,
        seen.blocks,
        seen.saved_ms.len(),
        seen.tried,
        at(50),
        at(99),
        seen.pools
    );
    seen
}

#[test]
fn a_broker_with_one_percent_cannot_keep_every_booking_out() {
    let plan = || Plan { latency_ms: 2, ..plan(8, (81, 3), 1000) };
    run(plan(), Attack::None, 30);
    let seen = run(plan(), Attack::Jam, 30);
    assert!(2 * seen.saved_ms.len() > seen.tried, "the log moved, and took no one's bookings");
}

#[test]
fn three_of_100_equal_brokers_cannot_take_the_committee() {
    let plan = || {
        let mut plan = plan(100, (0, 0), 10);
        plan.peers[97..].iter_mut().for_each(|peer| peer.is_faulty = true);
        plan
    };
    run(plan(), Attack::None, 25);
    let seen = run(plan(), Attack::Jam, 60);
    assert!(
        seen.pools.iter().all(|(_, seats, _)| *seats <= 66),
        "3% of the stake has {:?}",
        seen.pools.last()
    );
}

#[test]
fn one_member_cannot_have_honest_leaders_skipped() {
    let plan = || {
        let mut plan = plan(31, (313, 1), 1000);
        plan.settings.whole_payloads_kib = 0;
        plan
    };
    let calm = run(plan(), Attack::None, 60);
    let seen = run(plan(), Attack::Scatter(100), 60);
    assert!(2 * seen.blocks > calm.blocks, "{} blocks, where there were {}", seen.blocks, calm.blocks);
}
