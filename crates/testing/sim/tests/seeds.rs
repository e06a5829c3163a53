//! Fixed seeds, and plans that aim at one thing. Each run also checks every promise, all the way through.

mod lifetime;

use std::thread;

use fixtures::may_fail;
use harborline_sim::{Character, Fault, Ordeal, Plan, Report, Work, run, run_plans, run_until};
use proofs::{Protocol, memo};
use protocol::liar::{Habits, Lie};

fn pass(plan: Plan) -> Report {
    let name = plan.to_string();
    memo::during(|| run(plan)).unwrap_or_else(|why| panic!("{name}: {why}"))
}

/// A seed that once found a fault. The genesis decides every draw, so only version 1 has the run that found it.
fn replay(plan: Plan) {
    pass(Plan { protocol: Protocol::V1, ..plan.clone() });
    pass(plan);
}

/// Returns the report unless the run ended early with the known `miss`. It must keep every other promise either way.
fn pass_until(plan: Plan, miss: &str) -> Option<Report> {
    let name = plan.to_string();
    let (has_ended, report) =
        memo::during(|| run_until(plan, miss)).unwrap_or_else(|why| panic!("{name}: {why}"));
    has_ended.then_some(report)
}

/// Four equal, honest peers that each keep every shard, with brokers that do all but overload them, and no faults.
fn calm(seed: u64) -> Plan {
    let mut plan = Plan::new(seed);
    (plan.settings.epoch_blocks, plan.settings.fold_period, plan.settings.keepers_per_shard) = (8, 4, 20);
    plan.settings.fold_periods_max = 1;
    Plan {
        stakes: vec![1000; 4],
        peers: (0..4).map(|broker| Character { broker, ..Character::default() }).collect(),
        faults: Vec::new(),
        work: Work::ALL.iter().copied().filter(|work| *work != Work::Overload).collect(),
        blocks: 40,
        latency_ms: 20,
        slowness_ms: 5,
        rest_ms: 300,
        ..plan
    }
}

/// The last peer has 65 or 66 seats.
fn with_liar(seed: u64, lies: &[Lie]) -> Plan {
    let mut plan = Plan { stakes: vec![4500, 4500, 4500, 6499], ..calm(seed) };
    (plan.peers[3].is_faulty, plan.peers[3].habits) = (true, Some(Habits { lies: lies.into(), percent: 80 }));
    plan
}

fn with_lying_keepers(seed: u64, count: usize) -> Plan {
    let mut plan = Plan { work: vec![Work::Book, Work::Read], awaits_first_block: true, ..calm(seed) };
    let lies = vec![Lie::OldValue, Lie::FalseAbsence, Lie::StaleFork];
    plan.peers[..count]
        .iter_mut()
        .for_each(|peer| peer.habits = Some(Habits { lies: lies.clone(), percent: 100 }));
    plan
}

/// Three of these seeds have 300 peers.
#[test]
fn the_first_seeds_keep_every_promise() {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let (_, failures) = run_plans((1..=300).map(Plan::random).collect(), cores, |_, _, _| {});
    assert!(
        failures.is_empty(),
        "replay one with `cargo run -p harborline-sim -- SEED --log debug`: {failures:#?}"
    );
}

#[test]
fn a_seed_replays_exactly_with_or_without_the_memo() {
    let plan = |seed| Plan { faults: Fault::ALL.into(), ..with_liar(seed, &Habits::default().lies) };
    let first = pass(plan(1));
    assert_eq!(run(plan(1)), Ok(first.clone()));
    assert_ne!(pass(plan(2)).digest, first.digest);
}

/// Half of the stake is with peers that never vote.
#[test]
fn a_known_miss_excuses_no_other_failure() {
    let mut plan = calm(1);
    for peer in &mut plan.peers[2..] {
        peer.habits = Some(Habits { lies: vec![Lie::NoVote], percent: 100 });
    }
    let miss = "in vain for the log to move";
    assert!(run_until(plan.clone(), "no new client catches up").is_err_and(|why| why.contains(miss)));
    assert_eq!(pass_until(plan, miss), None);
}

#[test]
fn with_no_faults_the_log_moves_through_epochs() {
    let report = pass(calm(1));
    assert!(report.count("epochs") >= 5 && report.count("folds") > 0, "{report:?}");
}

/// The dead are due 60 seats. When each of a broker's seats went by lot, one round in seven gave them 67.
#[test]
fn luck_gives_no_third_of_the_seats_to_dead_peers_whose_brokers_have_others() {
    let peers = (0..20).map(|peer| Character { broker: peer % 4, ..Character::default() }).collect();
    let mut plan = Plan { peers, work: vec![Work::Book], ordeal: Some(Ordeal::Desertion), ..calm(1) };
    plan.settings.epoch_blocks = 4;
    pass(plan);
}

/// With a quick network a block is certified before a seat that lacks one of its batches has even asked for it.
#[test]
fn a_seat_that_the_quorum_outruns_still_decides_the_block() {
    let peers = (0..16).map(|broker| Character { broker, ..Character::default() }).collect();
    let (stakes, work) = (vec![1000; 16], vec![Work::Book]);
    let mut plan = Plan { stakes, peers, work, blocks: 100, latency_ms: 2, slowness_ms: 1, ..calm(1) };
    (plan.settings.epoch_blocks, plan.settings.crew, plan.rest_ms) = (100, 5, 100);
    (plan.settings.shards, plan.settings.fold_period) = (proofs::Shards::new(32).unwrap(), 1);
    let report = pass(plan);
    assert!(report.count("folds") > 20 && report.count("sent: a call for steps") == 0, "{report:?}");
}

/// Each run takes its chances, so `plan` is run with one seed after another until all of `sights` have been seen.
fn expect_to_see(sights: &[String], plan: impl Fn(u64) -> Plan) {
    let mut unseen = sights.to_vec();
    for seed in 1..=20 {
        let report = pass(plan(seed));
        unseen.retain(|sight| report.count(sight) == 0);
        if unseen.is_empty() {
            return;
        }
    }
    panic!("these never came about: {unseen:?}");
}

#[test]
fn every_lie_is_told_and_does_no_harm() {
    for lies in Lie::OF_MEMBERS.chunks(4).chain(Lie::OF_KEEPERS.chunks(4)).chain([&[Lie::LateIndex][..]]) {
        expect_to_see(&Vec::from_iter(lies.iter().map(|lie| format!("lie: {lie:?}"))), |seed| {
            // A keeper that restarts asks its fellows for what it missed.
            let mut plan = Plan { faults: vec![Fault::Crash, Fault::LostRow], ..with_liar(seed, lies) };
            if Lie::OF_KEEPERS.contains(&lies[0]) {
                let habits = plan.peers[3].habits.clone();
                plan.peers[1..].iter_mut().for_each(|peer| peer.habits = habits.clone());
            }
            plan
        });
    }
}

#[test]
fn a_leader_that_sends_each_seat_its_own_payload_gets_no_false_fold_into_a_block() {
    for seed in 1..=3 {
        let report = pass(Plan { blocks: 150, ..equals(seed, 4, &[Lie::PayloadForEachSeat]) });
        assert!(report.count("lie: PayloadForEachSeat") > 0, "{report:?}");
    }
}

#[test]
fn seats_agree_on_the_blocks_that_they_trim() {
    let plan = |seed| with_liar(seed, &[Lie::UnpaidPayload, Lie::TwoPayloads]);
    expect_to_see(&["lie: UnpaidPayload".into()], plan);
}

#[test]
fn every_fault_strikes_and_does_no_harm() {
    for fault in Fault::ALL {
        let report = pass(Plan { faults: vec![*fault], rest_ms: 1000, blocks: 25, ..calm(1) });
        assert!(report.count(&format!("fault: {fault:?}")) > 0, "{fault:?} never struck");
    }
}

#[test]
fn a_shard_that_every_keeper_loses_comes_back_from_the_archive() {
    let faults = vec![Fault::LostShard, Fault::Crash];
    let mut plan =
        Plan { faults, work: vec![Work::Book, Work::Read], blocks: 500, ..with_liar(1, &[Lie::Garbled]) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(2).unwrap(), 8);
    let report = pass(plan);
    assert!(report.count("fault: LostShard") > 0 && report.count("snapshots") == 2, "{report:?}");
}

/// Eight equal peers, of which two keep the only shard until they go bad.
fn with_bad_keepers(seed: u64, lies: &'static [Lie]) -> Plan {
    let work = vec![Work::Book, Work::Read, Work::Overwrite];
    let mut plan = Plan { ordeal: Some(Ordeal::BadKeepers(lies)), work, rest_ms: 1000, ..calm(seed) };
    plan.stakes = vec![1000; 8];
    plan.peers = (0..8).map(|broker| Character { broker, ..Character::default() }).collect();
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(1).unwrap(), 20);
    (plan.settings.keepers_per_shard, plan.settings.keeper_term_blocks) = (2, 300);
    plan.with_rows(300)
}

#[test]
fn a_shard_whose_keepers_all_fall_silent_fills_up_and_then_gets_new_ones() {
    let report = pass(with_bad_keepers(1, &[Lie::Silence]));
    assert!(report.count("reads that bad keepers failed") > 0, "{report:?}");
    assert!(report.count("verdict: full") > 0, "{report:?}");
}

#[test]
fn a_shard_whose_keepers_all_fold_but_lie_to_readers_gets_new_ones() {
    let report = pass(with_bad_keepers(1, &[Lie::FalseAbsence, Lie::WrongCopy, Lie::NoRefusal]));
    assert!(report.count("reads that bad keepers failed") > 0, "{report:?}");
}

#[test]
fn three_bad_keepers_among_twelve_peers_all_lose_their_places() {
    for lies in [&[Lie::Silence][..], &[Lie::FalseAbsence, Lie::WrongCopy]] {
        let mut plan = Plan { stakes: vec![1000; 12], rest_ms: 300, ..with_bad_keepers(1, lies) };
        plan.peers.extend((8..12).map(|broker| Character { broker, ..Character::default() }));
        plan.settings.epoch_blocks = 40;
        (plan.settings.keepers_per_shard, plan.settings.keeper_term_blocks) = (3, 200);
        let report = pass(plan);
        assert!(report.count("reads that bad keepers failed") > 0, "{report:?}");
    }
}

/// The shard is two chunks long, and the first that the old keepers give is newer than the snapshot.
#[test]
fn keepers_that_begin_a_copy_and_never_end_it_cannot_keep_their_heir_from_the_archive() {
    let report = pass(with_bad_keepers(1, &[Lie::FalseAbsence, Lie::FirstChunkOnly]).with_rows(5000));
    assert!(report.count("lie: FirstChunkOnly") > 0, "{report:?}");
}

/// A seed's own faults, liars and work, with a draw every few blocks. Only faulty peers lie as keepers.
fn rotating(seed: u64) -> Plan {
    let mut plan = Plan::new(seed);
    plan.peers.iter_mut().filter(|peer| !peer.is_faulty).for_each(|peer| peer.habits = None);
    (plan.settings.keepers_per_shard, plan.settings.keeper_term_blocks) = (3, 16);
    plan
}

#[test]
fn keepers_rotate_amid_faults_and_liars() {
    let (sum, failures) = run_plans((1..=6).map(rotating).collect(), 2, |_, _, _| ());
    assert!(failures.is_empty() && sum.count("action: filled") > 20, "{failures:#?} {sum:?}");
}

#[test]
fn keepers_rotate_in_the_seeds_up_to_99_too() {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let plans = (7..=99).map(rotating).filter(|plan| plan.peers.len() <= 20);
    let (_, failures) = run_plans(plans.collect(), cores, |_, _, _| ());
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn the_first_blocks_can_be_read_after_every_shelf_has_dropped_them() {
    let mut plan = Plan { work: vec![Work::Book], blocks: 3200, rest_ms: 20_000, ..calm(1) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(2).unwrap(), 100);
    assert_eq!(pass(plan).count("shelves pruned"), 4);
}

#[test]
fn no_block_is_dropped_while_the_archive_has_no_room_for_it() {
    let mut plan =
        Plan { ordeal: Some(Ordeal::FullArchive), work: vec![Work::Book], rest_ms: 20_000, ..calm(1) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(2).unwrap(), 100);
    assert!(pass(plan).count("epochs archived") >= 32);
}

#[test]
fn two_votes_are_kept_as_evidence_that_verifies() {
    assert!(pass(with_liar(1, &[Lie::TwoBlocks, Lie::TwoVotes])).count("evidence kept") > 0);
}

#[test]
fn one_key_on_both_sides_of_a_partition_cannot_fork_the_log() {
    expect_to_see(&["undecided transactions settled".into()], |seed| {
        let mut plan = Plan { faults: vec![Fault::Partition], blocks: 80, ..with_liar(seed, &[]) };
        plan.peers[3].has_twin = true;
        plan
    });
}

#[test]
fn a_read_needs_one_honest_keeper_and_with_none_is_never_wrong() {
    for seed in 1..=10 {
        let with_one = pass(with_lying_keepers(seed, 3));
        assert!(with_one.count("read: done") > 20 && with_one.count("read: Failed") == 0, "{with_one:?}");
    }
    // To call an empty slot empty is no lie, so many of these reads are answered. `scripts/reads.rs` leaves no such luck.
    for seed in 1..=10 {
        let with_none = pass(with_lying_keepers(seed, 4));
        assert!(with_none.count("read: Failed") > 0, "{with_none:?}");
    }
}

#[test]
fn a_read_needs_one_honest_keeper_from_a_federations_first_moment() {
    let report = pass(Plan { awaits_first_block: false, ..with_lying_keepers(1, 3) });
    let (failed, early) =
        (report.count("read: Failed"), report.count("reads that waited their 2 s before there was a block"));
    assert!(report.count("read: done") > 20 && failed == early, "{report:?}");
    may_fail(failed == 0, format!("{failed} reads gave up before the first block"));
}

#[test]
fn a_read_needs_one_honest_keeper_from_the_first_moment_of_a_log_of_version_3() {
    let protocol = proofs::Protocol::V3;
    let report = pass(Plan { awaits_first_block: false, protocol, ..with_lying_keepers(1, 3) });
    assert!(report.count("read: done") > 20 && report.count("read: Failed") == 0, "{report:?}");
}

/// A fresh read needs a block, and some clients give up after 2 s, which may be before the first.
#[test]
fn with_one_honest_keeper_no_read_fails_once_a_new_federation_has_a_block() {
    for seed in 1..=10 {
        let report = pass(Plan { awaits_first_block: false, ..with_lying_keepers(seed, 3) });
        let early = report.count("reads that waited their 2 s before there was a block");
        assert!(
            report.count("read: done") > 20 && report.count("read: Failed") == early,
            "{seed}: {report:?}"
        );
    }
}

#[test]
fn the_window_is_exactly_64_blocks() {
    let sights = ["commits at the window's edge", "conflicts at the window's edge", "verdict: too old"];
    let plan = |seed| Plan { work: vec![Work::Race, Work::Dawdle], blocks: 110, ..calm(seed) };
    expect_to_see(&sights.map(String::from), plan);
}

#[test]
fn reads_watches_and_histories_stay_true_while_keys_are_overwritten_many_times_a_block() {
    let sights = ["overwrites of a key in one block", "displacements heard of", "old write: done"];
    let work = [Work::Overwrite, Work::Book, Work::Read, Work::Census, Work::Watch, Work::LookUp];
    let plan = |seed| Plan { work: work.into(), blocks: 100, ..with_liar(seed, &[Lie::Garbled]) };
    expect_to_see(&sights.map(String::from), plan);
}

#[test]
fn held_rows_stay_their_holders_when_proofs_leave_out_the_runs() {
    let work = vec![Work::Book, Work::Move, Work::Release, Work::Trespass];
    let plan = |seed| Plan { work: work.clone(), blocks: 100, ..with_liar(seed, &[Lie::Garbled]) };
    expect_to_see(&["commits with a proof from before their read".into()], plan);
}

/// Some seats give up on a round that others notarize. It is then not certified, and a leader can try to undo it.
/// Links this slow also showed that a client could take over a minute to look up an old transaction.
#[test]
fn a_leader_cannot_pass_over_a_notarized_block() {
    for seed in 1..=3 {
        let plan = with_liar(seed, &[Lie::BadParent, Lie::NoVote]);
        let faults = vec![Fault::Storm, Fault::OneWayPartition, Fault::CrashAfterVote];
        pass(Plan { faults, blocks: 100, latency_ms: 400, rest_ms: 4000, ..plan });
    }
}

#[test]
fn a_peer_with_no_journal_never_falls_back_on_it() {
    for seed in 1..=3 {
        pass(Plan { faults: vec![Fault::EmptyDisk, Fault::Partition], rest_ms: 2000, ..calm(seed) });
    }
}

/// A silent liar has 65 or 66 seats, so the log needs the three that pass among 15 small peers. Those mostly restart
/// outside the pool, in epochs too short for a heartbeat to be saved between their draw and their duty.
#[test]
fn a_peer_that_restarted_outside_the_pool_votes_when_the_log_is_stuck_without_it() {
    for seed in 1..=3 {
        let mut plan =
            Plan { faults: vec![Fault::Crash, Fault::Blackout], work: vec![Work::Book], ..calm(seed) };
        plan.stakes = [4400, 4400, 4400, 6500].into_iter().chain([20; 15]).collect();
        plan.peers.extend((4..19).map(|broker| Character { broker, ..Character::default() }));
        (plan.peers[3].is_faulty, plan.peers[3].habits) =
            (true, Some(Habits { lies: vec![Lie::NoVote], percent: 100 }));
        (plan.settings.crew, plan.settings.epoch_blocks) = (1, 2);
        pass(plan);
    }
}

/// Members with little stake come into the pool and leave it, and each time need its state.
fn with_passing_members(seed: u64) -> Plan {
    let mut plan = Plan { blocks: 100, rest_ms: 2000, ..with_liar(seed, &[Lie::Garbled]) };
    plan.stakes.extend([60; 6]);
    plan.peers.extend((4..10).map(|broker| Character { broker, ..Character::default() }));
    (plan.settings.crew, plan.settings.epoch_blocks) = (1, 4);
    plan
}

#[test]
fn a_wrong_snapshot_is_not_taken() {
    for seed in 1..=3 {
        assert!(pass(with_passing_members(seed)).count("sent: snapshot") > 0);
    }
}

#[test]
fn a_large_registry_is_fetched_in_parts_past_a_liar() {
    let report = pass(Plan { idle_keys: 30_000, blocks: 40, ..with_passing_members(1) });
    assert!(report.count("sent: rows") > 1, "{report:?}");
}

#[test]
fn overload_is_turned_back_and_breaks_no_promise() {
    let plan = |seed| Plan { work: vec![Work::Overload], rest_ms: 50, ..calm(seed) };
    expect_to_see(&["sent: busy", "heavy: done"].map(String::from), plan);
}

#[test]
fn transactions_that_share_a_signature_are_saved_amid_lies() {
    let plan = |seed| Plan { rest_ms: 50, ..with_liar(seed, &Habits::default().lies) };
    expect_to_see(&["signed in a sheaf".into()], plan);
}

#[test]
fn a_peer_that_is_far_behind_catches_up_from_a_snapshot() {
    let plan = |seed| Plan { faults: vec![Fault::EmptyDisk], blocks: 80, ..calm(seed) };
    expect_to_see(&["sent: snapshot", "sent: pieces"].map(String::from), plan);
}

/// Seed 46. A peer asked itself first for the pieces that it lacked, and so mended more slowly than the log grew.
#[test]
fn an_empty_disk_is_mended_faster_than_the_log_grows() {
    let (faults, stakes) = (vec![Fault::EmptyDisk], vec![4500, 4500, 4500, 6499]);
    pass(Plan { faults, stakes, blocks: 250, work: vec![Work::Race], rest_ms: 2000, ..calm(46) });
}

/// A peer took every block that was dated after its own clock to be one that it could not have lost.
#[test]
fn an_empty_disk_is_mended_even_if_the_clock_is_behind() {
    for seed in 1..=4 {
        let faults = vec![Fault::EmptyDisk, Fault::ClockJump, Fault::ClockJump];
        pass(Plan { faults, blocks: 150, work: vec![Work::Read], rest_ms: 4000, ..calm(seed) });
    }
}

#[test]
fn the_log_switches_versions_under_every_fault_and_a_liar() {
    for seed in 1..=4 {
        let plan =
            Plan { faults: Fault::ALL.into(), blocks: 120, ..with_liar(seed, &Habits::default().lies) };
        assert_eq!(pass(plan.with_switch()).count("switches of protocol version"), 1, "seed {seed}");
    }
}

#[test]
fn a_log_of_version_2_or_3_reaches_the_newest_under_every_fault_and_a_liar() {
    for (seed, protocol) in [(1, Protocol::V2), (2, Protocol::V3), (3, Protocol::V3), (4, Protocol::V3)] {
        let plan =
            Plan { faults: Fault::ALL.into(), blocks: 120, ..with_liar(seed, &Habits::default().lies) };
        let report = pass(Plan { protocol, has_claims: true, ..plan.with_switch() });
        assert_eq!(report.count("switches to the newest protocol version"), 1, "seed {seed}");
    }
}

/// Seed 4874. Peers that restarted with a record from before a snapshot had its digest freed their pieces of it.
#[test]
fn a_snapshot_is_not_freed_on_the_word_of_an_older_record() {
    replay(Plan::new(4874));
}

/// Seed 3589. A peer's word for a snapshot reached the log after its disk was wiped, and it called itself mended.
#[test]
fn a_peer_is_mending_while_it_lacks_what_it_reported_before_its_disk_was_lost() {
    replay(Plan::new(3589));
}

/// Seed 257. Each old write cost a turn round all the keepers, and a liar could hold each turn for seconds.
#[test]
fn a_watch_from_long_ago_is_not_held_up_by_lying_keepers() {
    replay(Plan::new(257));
}

/// Every disk kept a header that a descendant had certified, and lost those after it. Each peer then threw away
/// the notarizations that it needed to seal them again, as being of rounds that were over.
#[test]
fn headers_that_every_disk_lost_are_sealed_again() {
    replay(Plan::new(3286));
}

/// A peer that had skipped ahead came back at a tip from before the checkpoint sync, without its votes since.
#[test]
fn a_leap_is_not_forgotten() {
    replay(Plan::new(4336));
}

/// A flipped bit lengthened the block store's last item, which read well until the next was added.
#[test]
fn a_piece_that_seems_whole_after_a_flipped_bit_stays_whole() {
    replay(Plan::new(8588));
}

/// A minute's pause counted as a minute wasted on one epoch, so a withheld snapshot had the next minute to itself.
#[test]
fn a_pause_is_not_held_against_the_bundle_that_was_being_sought() {
    replay(Plan::new(1206));
}

/// `count` equal peers, of which the last lies.
fn equals(seed: u64, count: usize, lies: &[Lie]) -> Plan {
    let peers = (0..count).map(|broker| Character { broker, ..Character::default() }).collect();
    let mut plan = Plan { stakes: vec![1000; count], peers, work: vec![Work::Book], ..calm(seed) };
    let last = &mut plan.peers[count - 1];
    (last.is_faulty, last.habits) = (true, Some(Habits { lies: lies.into(), percent: 100 }));
    plan
}

fn with_shortest_epochs(seed: u64) -> Plan {
    let mut plan = Plan { blocks: 200, rest_ms: 100, ..equals(seed, 4, &[Lie::Garbled]) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(1).unwrap(), 2);
    plan
}

/// Seed 6802. Each epoch whose repairer lied cost the archive a wait that was longer than three epochs.
#[test]
fn the_archive_keeps_pace_with_the_shortest_epochs_though_a_courier_lies() {
    let report = pass(with_shortest_epochs(1));
    assert!(report.waits["the archive"] < 5000, "{report:?}");
}

/// A peer that had just reported did not look at the next epoch for four blocks, and an idle log makes one a second.
#[test]
fn a_new_epoch_does_not_wait_for_the_last_report_to_be_confirmed() {
    for seed in 2..=7 {
        let report = pass(with_shortest_epochs(seed));
        assert!(report.waits["the archive"] < 3500, "{report:?}");
    }
}

/// Seed 7099. At every epoch on its way, a peer waited a second for a silent guide to show it a checkpoint.
#[test]
fn a_silent_guide_does_not_slow_a_peer_that_catches_up_with_no_landmark() {
    let mut plan = Plan { ordeal: Some(Ordeal::Sleep), ..equals(1, 7, &[Lie::Garbled]) };
    (plan.settings.epoch_blocks, plan.settings.checkpoint_epochs) = (3, 200);
    pass(plan);
}

/// No checkpoint bridges the change, and only the archive has the headers and rosters that would.
fn after_two_brokers_of_four_replace_their_keys(loses_disk: bool) {
    let ordeal = Some(Ordeal::Rekey { brokers: 2, loses_disk });
    let mut plan = Plan { ordeal, work: vec![Work::Book], rest_ms: 20_000, ..calm(1) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(2).unwrap(), 100);
    pass(plan);
}

#[test]
fn a_new_client_books_long_after_two_brokers_of_four_replaced_their_keys() {
    after_two_brokers_of_four_replace_their_keys(false);
}

#[test]
fn an_empty_disk_catches_up_long_after_two_brokers_of_four_replaced_their_keys() {
    after_two_brokers_of_four_replace_their_keys(true);
}

/// Seeds 34 and 2044 nearly failed. A peer asked anyone for each old epoch's roster and headers, itself and liars too.
#[test]
fn an_empty_disk_is_mended_soon_though_there_are_many_epochs_and_a_liar() {
    let mut plan = Plan { ordeal: Some(Ordeal::Amnesia), ..equals(1, 7, &[Lie::Garbled]) };
    plan.settings.epoch_blocks = 2;
    pass(plan);
}

/// Seed 6953. With a third of the seats silent, one lost proposal costs a round. Skips in a row then made seats
/// ever more patient, though no wait would have brought it.
#[test]
fn lost_proposals_and_66_lying_seats_do_not_wear_out_the_seats_patience() {
    let mut plan = equals(1, 30, &[Lie::NoVote, Lie::NoBlock, Lie::BadPayload]);
    (plan.stakes[29], plan.settings.crew, plan.settings.epoch_blocks) = (13_950, 1, 20);
    let report = pass(Plan { loss: 0.05, blocks: 60, rest_ms: 1000, ..plan });
    assert!(report.count("seconds") < 150, "{report:?}");
}

/// Archivists tried for ever to mend their pieces of the old one, and so never came to the new.
#[test]
fn a_snapshot_that_cannot_be_rebuilt_is_renewed_all_the_same() {
    let mut plan = Plan { ordeal: Some(Ordeal::LostSnapshot), work: vec![Work::Book], ..calm(1) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(1).unwrap(), 4);
    pass(plan);
}

/// Seed 88 nearly failed. A keeper did not notice that its snapshot lacked a row, and its vault then had none for
/// a thousand blocks, while each archivist that refused it left the vault alone for 20 s.
#[test]
fn a_keeper_that_has_lost_a_row_makes_no_wrong_snapshot() {
    let mut plan =
        Plan { ordeal: Some(Ordeal::SpoiledSnapshot), work: vec![Work::Race], rest_ms: 4000, ..calm(1) };
    (plan.settings.shards, plan.settings.fold_period) = (proofs::Shards::new(1).unwrap(), 32);
    pass(plan);
}

fn with_a_fifth_destroyed_three_times(ordeal: Ordeal) -> Plan {
    let (faults, work) = (vec![Fault::Crash, Fault::Storm], vec![Work::Book, Work::Read, Work::LookUp]);
    let mut plan =
        Plan { ordeal: Some(ordeal), faults, work, rest_ms: 2000, ..equals(1, 20, &[Lie::Garbled]) };
    (plan.settings.shards, plan.settings.keepers_per_shard) = (proofs::Shards::new(4).unwrap(), 6);
    (plan.settings.crew, plan.settings.presence_epochs) = (1, 2);
    plan
}

#[test]
fn a_fifth_of_the_peers_are_destroyed_three_times_and_nothing_is_lost() {
    assert_eq!(
        pass(with_a_fifth_destroyed_three_times(Ordeal::Attrition)).count("peers destroyed"),
        4 + 3 + 3
    );
}

#[test]
fn a_fifth_of_the_peers_are_destroyed_three_times_and_lose_their_seats_with_no_resolution() {
    let miss = "in vain for the dead to leave the pool";
    let report = pass_until(with_a_fifth_destroyed_three_times(Ordeal::UnattendedAttrition), miss);
    may_fail(report.is_some(), miss);
    assert!(report.is_none_or(|report| report.count("peers destroyed") == 4 + 3 + 3));
}

/// This peer owes pieces of blocks whose other seats have gone.
#[test]
fn an_empty_disk_is_mended_though_the_other_seats_of_its_old_blocks_have_gone() {
    replay(Plan::new(234).with_churn());
}

#[test]
fn a_stake_and_a_peers_keys_are_changed_amid_faults_and_only_by_those_who_may() {
    let faults = vec![Fault::Crash, Fault::Blackout, Fault::Partition, Fault::Storm];
    let report =
        pass(Plan { ordeal: Some(Ordeal::Government), faults, ..equals(1, 8, &Habits::default().lies) });
    assert_eq!(["action: resolve", "action: rotate"].map(|what| report.count(what)), [1; 2]);
}

#[test]
fn every_kind_of_work_is_done_and_checked_amid_faults_and_a_liar() {
    let done = [
        "booking",
        "release",
        "transfer",
        "census",
        "read",
        "listing",
        "watch",
        "lookup",
        "history",
        "old write",
    ];
    let others = ["put: Denied", "verdict: conflict", "fate: refused"].map(String::from);
    let sights = [&done.map(|what| format!("{what}: done"))[..], &others].concat();
    expect_to_see(&sights, |seed| Plan {
        faults: Fault::ALL.into(),
        ..with_liar(seed, &Habits::default().lies)
    });
}

/// A watcher of a slot chosen at random has lost that slot in only one run of seven. So each seed is also run with
/// brokers who watch what they have just booked and write over what others have. They must hear both of losses that came
/// before they asked, and of losses that came while they waited.
#[test]
fn a_broker_hears_who_displaced_its_booking_though_keepers_lie() {
    let plan = |seed, more: &[Work]| Plan {
        faults: vec![Fault::Crash, Fault::Storm],
        work: [&[Work::Book, Work::Trespass, Work::Watch], more].concat(),
        blocks: 100,
        ..with_liar(seed, &Lie::OF_KEEPERS)
    };
    (1..=20).for_each(|seed| _ = pass(plan(seed, &[])));
    let reports = Vec::from_iter((1..=20).map(|seed| pass(plan(seed, &[Work::Guard, Work::Overwrite]))));
    for sight in ["displacements heard of live", "displacements heard of afterwards"] {
        let runs = reports.iter().filter(|report| report.count(sight) > 0).count();
        assert!(runs >= 2, "{sight}: in {runs} runs");
    }
}

#[test]
fn every_founder_is_replaced_amid_faults_and_a_liar_and_nothing_is_lost() {
    for seed in 1..=2 {
        let report =
            pass(Plan { faults: Fault::ALL.into(), ..with_liar(seed, &Habits::default().lies) }.with_churn());
        assert_eq!(
            ["founders replaced", "action: join", "action: revoke"].map(|what| report.count(what)),
            [4; 3]
        );
        assert!(report.count("action: filled") >= 4 && report.count("action: cosign") > 0);
    }
}

/// Half of the founders and of their successors have honest seats, and tell every lie as keepers. Every peer keeps
/// every shard, so one honest keeper is always left. The faulty founder and its successor each run on two machines.
#[test]
fn every_founder_is_replaced_amid_faults_twins_and_keepers_that_alone_lie() {
    for seed in 1..=2 {
        let mut plan =
            Plan { faults: Fault::ALL.into(), ..with_liar(seed, &Habits::default().lies) }.with_churn();
        for peer in &mut plan.peers {
            peer.has_twin = peer.is_faulty;
            if peer.broker < 2 {
                peer.habits = Some(Habits { lies: Lie::OF_KEEPERS.into(), percent: 80 });
            }
        }
        let report = pass(plan);
        assert_eq!(report.count("founders replaced"), 4);
        assert!(report.count("action: filled") >= 4, "{report:?}");
    }
}

/// Seed 151, with churn. A revoked peer's address left the registry with it, so its successors never asked it for its
/// pieces. The 28 places of the two that go before it are too few to be repaired, which leaves only the liar's.
#[test]
fn a_revoked_peer_with_half_of_the_stake_hands_on_its_part_of_the_archive() {
    let plan = Plan { stakes: vec![1400, 1400, 10_700, 6499], ..equals(1, 4, &[Lie::Garbled]) };
    pass(plan.with_churn());
    replay(Plan::new(151).with_churn());
}

/// The same for a snapshot, which no seat has. It must be handed on long before the next would take its place.
#[test]
fn a_revoked_peer_that_alone_has_enough_of_a_snapshot_hands_it_on() {
    let mut plan = Plan { stakes: vec![800, 800, 800, 17_600], work: vec![Work::Book], ..calm(1) };
    plan.settings.shards = proofs::Shards::new(1).unwrap();
    let report = pass(plan.with_rows(30).with_churn());
    assert!(report.count("epochs") < 32, "{report:?}");
}

fn with_lost_epochs() -> Plan {
    let mut plan = Plan { ordeal: Some(Ordeal::LostEpochs), ..equals(1, 10, &[Lie::Garbled]) }.with_churn();
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(1).unwrap(), 4);
    plan
}

/// The same seed. An assignment held its vault's epochs only from the first on.
#[test]
fn a_vault_that_has_lost_some_epochs_keeps_the_others_and_takes_new_ones() {
    pass(Plan { has_own_peers: true, ..with_lost_epochs() });
}

/// No one can walk through a lost epoch, and the founders have gone. Only their votes in later epochs are left.
#[test]
fn a_client_with_no_peer_of_its_own_gets_past_epochs_that_the_archive_has_lost() {
    pass(with_lost_epochs());
}

#[test]
fn imported_rows_are_archived_and_exported_and_outlive_every_keeper() {
    let (faults, lies) = (vec![Fault::LostShard, Fault::Crash, Fault::Storm], Habits::default().lies);
    let mut plan = Plan { faults, blocks: 400, rest_ms: 2000, ..with_liar(1, &lies) }.with_rows(3000);
    plan.settings.shards = proofs::Shards::new(1).unwrap();
    let report = pass(plan);
    assert!(
        ["fault: LostShard", "export: done", "snapshots rebuilt"].iter().all(|what| report.count(what) > 1),
        "{report:?}"
    );
}

/// The log would give this keeper 256 blocks, or 4,080, but the archivists tell it that nothing comes.
#[test]
fn imported_rows_outlive_churn_though_the_first_keeper_asked_withholds_their_snapshot() {
    for (presence_epochs, seed) in [(8, 1), (u8::MAX, 2)] {
        let mut plan = equals(seed, 4, &[Lie::Garbled]);
        (plan.settings.shards, plan.settings.presence_epochs) =
            (proofs::Shards::new(4).unwrap(), presence_epochs);
        let report = pass(plan.with_churn().with_rows(30));
        assert!(report.count("snapshots that were made and given up") > 0, "none was withheld: {report:?}");
        assert!(report.count("blocks") < 1000, "{report:?}");
    }
}

/// The archivists cannot miss what was never offered.
#[test]
fn a_keeper_that_never_offers_its_snapshot_is_passed_over() {
    let mut plan = Plan { ordeal: Some(Ordeal::UnmadeSnapshot), work: vec![Work::Book], ..calm(1) };
    (plan.settings.shards, plan.settings.presence_epochs) = (proofs::Shards::new(1).unwrap(), 8);
    pass(plan.with_rows(30));
}

fn hand_on_500_epochs(has_own_peers: bool) -> Plan {
    let faults = vec![Fault::Crash, Fault::Pause, Fault::Storm, Fault::Partition];
    let mut plan =
        Plan { faults, churn_from: 1000, latency_ms: 60, rest_ms: 1000, ..equals(1, 4, &[Lie::Garbled]) };
    (plan.settings.shards, plan.settings.epoch_blocks) = (proofs::Shards::new(1).unwrap(), 2);
    Plan { has_own_peers, ..plan.with_churn() }
}

fn assert_few_epochs_were_unsafe(report: Report) {
    assert!(report.count("most epochs that were not safe") < 30, "{report:?}");
}

/// Successors took one epoch at a time, from the oldest, and began again whenever they restarted. No new one was safe
/// meanwhile.
#[test]
fn an_archive_of_500_epochs_is_handed_on_amid_faults_while_new_ones_become_safe() {
    assert_few_epochs_were_unsafe(pass(hand_on_500_epochs(true)));
}

/// Each order is given by a new client, which has ten seconds.
#[test]
fn a_client_with_no_peer_of_its_own_gets_past_500_epochs_within_its_patience() {
    assert_few_epochs_were_unsafe(pass(hand_on_500_epochs(false)));
}

#[test]
fn the_first_seeds_with_churn_or_imported_rows_keep_every_promise() {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let plans = (10_001..).map(Plan::random).filter(|plan| plan.peers.len() <= 16).take(30);
    let (_, failures) = run_plans(plans.collect(), cores, |_, _, _| {});
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn no_stall_or_restart_makes_a_live_peer_look_absent_however_short_the_epochs() {
    for seed in 1..=8 {
        let faults = vec![Fault::Blackout, Fault::Crash, Fault::Partition];
        let mut plan = Plan { faults, blocks: 200, work: vec![Work::Book], ..calm(seed) };
        (plan.settings.epoch_blocks, plan.settings.presence_epochs) = (2, 2);
        let report = pass(plan);
        assert!(report.count("action: heartbeat") >= 4 * 4, "seed {seed}: {report:?}");
        assert_eq!(report.count("heartbeats that came late"), 0, "seed {seed}");
    }
}

/// Seed 4568. A peer reckoned its start as the tip's time less all that it had run, though the tip had stood still.
#[test]
fn a_stall_does_not_end_the_mending_of_a_peer_that_started_with_its_clock_behind() {
    replay(Plan::new(4568));
    for seed in 1..=3 {
        pass(Plan { ordeal: Some(Ordeal::Stall), work: vec![Work::Book], ..calm(seed) });
    }
}

/// No reckoning from times can tell old blocks that come one a second from new ones.
#[test]
fn old_blocks_that_come_slowly_do_not_end_the_mending_of_a_peer_whose_clock_is_behind() {
    for seed in 1..=3 {
        let mut plan = Plan { ordeal: Some(Ordeal::Drip), work: vec![Work::Book], ..calm(seed) };
        plan.settings.epoch_blocks = 60;
        pass(plan);
    }
}

/// Seed 3589's fault, staged.
#[test]
fn a_peer_is_mending_for_as_long_as_a_report_from_its_lost_disk_may_come() {
    for seed in 1..=3 {
        pass(Plan { ordeal: Some(Ordeal::LateReport), work: vec![Work::Book], ..calm(seed) });
    }
}
