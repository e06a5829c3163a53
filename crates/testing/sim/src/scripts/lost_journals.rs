//! Every voter's WAL is lost, and the blocks and the rows are sound.

use proofs::Protocol;
use store::Files;

use super::*;

fn resumes_after_losing_every_journal_at(height: u64) {
    resumes_after_losing(&["journal", "ledger-0", "ledger-1"], Protocol::NEWEST, height);
}

fn resumes_after_losing(files: &'static [&str], protocol: Protocol, height: u64) {
    let mut plan = calm(4);
    plan.protocol = protocol;
    plan.settings.epoch_blocks = 100;
    play(plan, async |sim| {
        let office = Office::open(sim, 0, Default::default(), PATIENCE);
        let [first, second]: [Key; 2] = ["dock/1", "dock/2"].map(|key| key.parse().unwrap());
        book(&office, &first).await.unwrap();
        for height in (0..height).step_by(400).chain([height]) {
            reach(sim, height).await;
        }
        (0..4).for_each(|place| kill(sim, place));
        sim.with(|World { hosts, outside, .. }| {
            outside.oracle.may_damage_a_quorum = true;
            for host in hosts {
                files.iter().for_each(|name| host.disks.files.remove(name).unwrap());
                host.trusts_disk = true;
                outside.oracle.damage(host.place, true);
            }
        });
        let saved = sim.oracle().saved;
        (0..4).for_each(|place| start(sim, place));
        assert!(
            within(sim, 90, |world| world.outside.oracle.saved > saved.plus(3)).await,
            "the log has ended"
        );
        book(&office, &second).await.unwrap();
        office.get(&[first]).await.unwrap();
        let are_mended = |world: &mut World| {
            world.pardon_the_mended();
            (0..4).all(|place| !world.outside.oracle.is_faulty(place))
        };
        assert!(within(sim, 300, are_mended).await, "they never count as sound again");
    });
}

#[test]
fn a_young_log_recomputes_its_state_from_genesis() {
    [20, 100, 150].into_iter().for_each(resumes_after_losing_every_journal_at);
}

#[test]
fn a_log_that_has_pruned_its_first_blocks_recomputes_its_state_from_a_spare_snapshot() {
    resumes_after_losing(&["journal"], Protocol::V3, 3350);
}

#[test]
fn a_log_that_has_pruned_its_first_blocks_and_has_no_spare_recomputes_its_state_from_its_blocks() {
    resumes_after_losing_every_journal_at(3350);
}
