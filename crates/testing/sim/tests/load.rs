//! Open-loop bookings on machines whose cores and links are limited.
//!
//! A booking here has fallbacks and no request key, so it waits briefly for a proof of freshness first. Where that makes it
//! miss a limit, the test is an expected failure, and one beside it holds literal bookings to the same limit.
//! With 66 faulty seats even those can miss it in a federation's first seconds, when liars put off its first block.

use std::ops::RangeBounds;

use fixtures::may_fail;
use harborline_sim::{Limits, Load, Measurement, Scheme};
use proofs::Protocol;
use protocol::liar::Lie;

/// Sixteen members on four two-core machines, in four sites.
fn small(rates: &[u64]) -> Load {
    let usual = Load::default();
    let limits = Limits { machines: 4, scale: 50, ..usual.limits };
    Load { rates: rates.into(), seconds: 5, pool: 16, limits, ..usual }
}

fn measure(load: &Load) -> Vec<Measurement> {
    measure_with(1, load)
}

fn measure_with(seed: u64, load: &Load) -> Vec<Measurement> {
    let all = proofs::memo::during(|| load.run(seed)).unwrap();
    all.iter().for_each(|measurement| println!("{measurement}"));
    all
}

#[track_caller]
fn assert_p99(measurement: &Measurement, ms: impl RangeBounds<u64>) {
    assert!(ms.contains(&p99_ms(measurement)), "the p99 is too long: {measurement}");
}

fn light_load(literal: bool) -> Measurement {
    let load = Load { literal, ..small(&[2000, 2000]) };
    let mut all = measure(&load);
    assert!(all[1].goodput() > 1800, "{}", all[1]);
    assert_eq!(measure(&load), all);
    all.remove(1)
}

#[test]
fn a_light_load_is_all_confirmed_within_a_second_and_replays_exactly() {
    assert_p99(&light_load(false), ..1000);
}

#[test]
fn a_light_literal_load_is_all_confirmed_within_a_second_and_replays_exactly() {
    assert_p99(&light_load(true), ..1000);
}

/// No protocol can do better: each read takes a keeper's core, and each seat must be sent every booking.
#[test]
fn too_few_cores_or_a_thin_link_cap_the_goodput_of_a_load_that_is_otherwise_carried() {
    let ample = small(&[8000]);
    let with = |limits| measure(&Load { limits, ..ample.clone() }).remove(0);
    let carried = with(ample.limits);
    assert!(carried.goodput() > 6000 && carried.percentile_ms(99).is_some(), "{carried}");

    let one_core = with(Limits { machines: 1, machine_cores: 1, ..ample.limits });
    assert!(one_core.goodput() < 4000 && (0.9..=1.0).contains(&one_core.busy), "{one_core}");

    let thin = with(Limits { machines: 16, mbit_s: 4, ..ample.limits });
    let [_, received_max] = thin.spread(|member| &member.received, None);
    assert!(thin.goodput() < 4000 && thin.busy < 0.3 && received_max <= 4_000_000 / 8, "{thin:#}");
}

#[test]
fn a_flood_from_a_tenth_of_the_stake_does_not_keep_a_light_load_out() {
    let schemes = vec![Scheme::FloodTransactions, Scheme::FloodRequests];
    let flooded = measure(&Load { liars: 10, schemes, flood: 4000, ..small(&[2000, 2000]) }).remove(1);
    assert!(flooded.percentile_ms(99).is_some_and(|ms| ms < 5000), "{flooded}");
}

/// [`small`] refuses nothing for a minute at `CARRIED`, and a few bookings at `CAPACITY`. Its true capacity lies between,
/// and each check uses the one that makes it stricter.
const CARRIED: u64 = 10_000;
const CAPACITY: u64 = 11_000;

/// A rate for each spell of 5 s, after one in which the load builds up.
fn spells(rates: &[(u64, usize)]) -> Load {
    let rates = rates.iter().flat_map(|(rate, spells)| vec![*rate; *spells]);
    small(&Vec::from_iter([CAPACITY * 2 / 3].into_iter().chain(rates)))
}

fn p99_ms(measurement: &Measurement) -> u64 {
    measurement.percentile_ms(99).unwrap_or(u64::MAX)
}

/// The eight clients stand for 400, of which none asks for much.
fn after_three_times_capacity(literal: bool) -> Measurement {
    let run = |rate| measure(&Load { literal, ..spells(&[(rate, 12), (CAPACITY / 2, 2)]) });
    let (full, mut over) = std::thread::scope(|scope| {
        let full = scope.spawn(|| run(CARRIED));
        let over = run(3 * CAPACITY);
        (full.join().unwrap(), over)
    });
    assert!(full.iter().all(|each| each.refused + each.failed == 0), "that is over capacity");
    let minute = |all: &[Measurement]| {
        let confirmed: u64 = all[1..13].iter().map(|each| each.confirmed).sum();
        let bytes: u64 = all[1..13].iter().map(|each| each.confirmed * each.bytes_per_commit()).sum();
        (confirmed / 60, bytes / confirmed)
    };
    let ((_, usual_bytes), (goodput, bytes)) = (minute(&full), minute(&over));
    println!("{goodput}/s at {bytes} bytes a commit, against {CARRIED}/s at {usual_bytes}");
    assert!(goodput > CAPACITY * 85 / 100 && bytes < usual_bytes * 6 / 5);
    over.remove(14)
}

#[test]
fn three_times_capacity_keeps_goodput_and_bytes_and_leaves_no_trace() {
    assert_p99(&after_three_times_capacity(false), ..1000);
}

#[test]
fn three_times_capacity_of_literal_bookings_keeps_goodput_and_bytes_and_leaves_no_trace() {
    assert_p99(&after_three_times_capacity(true), ..1000);
}

/// A hundred clients stand for 5,000. They offer two-thirds of capacity, three times capacity for 15 s, and then a third.
fn overload_from_thousands_of_clients(
    protocol: Protocol,
    seed: u64,
    spells_after: usize,
) -> Vec<Measurement> {
    let load = spells(&[(3 * CAPACITY, 3), (CAPACITY / 3, spells_after)]);
    let all = measure_with(seed, &Load { protocol, ..from_thousands_of_clients(load) });
    assert!(all[0].goodput() > CAPACITY / 2, "the first spell was not carried");
    all
}

/// The keepers outside the pool cost some capacity, so this asks only for 85% of what the first spell carried.
#[test]
fn three_times_capacity_from_thousands_of_clients_keeps_goodput() {
    let all = overload_from_thousands_of_clients(Protocol::NEWEST, 1, 2);
    let goodput = all[1..4].iter().map(Measurement::goodput).sum::<u64>() / 3;
    assert!(goodput > all[0].goodput() * 85 / 100, "the overload committed only {goodput} a second");
}

/// Once answers were late, what the clients repeated was alone more than the peers could answer.
fn assert_not_kept_up(protocol: Protocol, spells_after: usize) {
    let all = overload_from_thousands_of_clients(protocol, 1, spells_after);
    assert!(all[4].blocks > 2, "the log was still stopped when the overload had ended: {}", all[4]);
    for later in &all[7..] {
        assert_eq!(later.refused + later.failed, 0, "15 s later: {later}");
        assert_p99(later, ..5000);
    }
}

#[test]
fn an_overload_from_thousands_of_clients_is_not_kept_up_by_what_they_repeat() {
    assert_not_kept_up(Protocol::V1, 4);
}

#[test]
fn an_overload_from_thousands_of_clients_is_not_kept_up_on_version_2_either() {
    assert_not_kept_up(Protocol::V2, 5);
}

#[test]
fn an_overload_from_thousands_of_clients_is_not_kept_up_on_version_3_either() {
    assert_not_kept_up(Protocol::V3, 5);
}

/// With the peers outside the pool, waits are level at this rate, and grow without end at 10,000 a second.
const CAPACITY_OF_THOUSANDS: u64 = 9000;

fn from_thousands_of_clients(load: Load) -> Load {
    Load { outsiders: 84, clients: 100, literal: true, ..load }
}

#[test]
fn a_minute_of_overload_from_thousands_of_clients_is_refused_at_once_and_piles_nothing_up() {
    let load = spells(&[(3 * CAPACITY_OF_THOUSANDS, 12), (CAPACITY_OF_THOUSANDS / 2, 2)]);
    let all = measure(&from_thousands_of_clients(load));
    let sum = |count: fn(&Measurement) -> u64| all[1..13].iter().map(count).sum::<u64>();
    assert!(sum(Measurement::goodput) / 12 > CAPACITY_OF_THOUSANDS * 9 / 10);
    assert!(100 * sum(|each| each.refused_late as u64) < sum(|each| each.refused as u64));
    assert!(all[2..13].iter().all(|each| each.under_way < all[1].under_way));
    assert_p99(&all[14], ..1000);
}

/// Thousands of quiet brokers offer a `rate`, and their refused callers come back when they are asked to.
fn with_callers_that_come_back(rate: u64, spells: usize) -> Load {
    from_thousands_of_clients(Load { come_back: true, ..small(&vec![rate; spells]) })
}

/// For 8 s the log carries about half of the load, which loses 4 s.
#[test]
fn a_passing_slowdown_at_seven_tenths_of_capacity_costs_callers_about_the_time_that_it_loses() {
    let load = with_callers_that_come_back(CAPACITY_OF_THOUSANDS * 7 / 10, 9);
    let all = measure(&Load { seconds: 4, slow_at: vec![3, 4], slow_ms: 600, ..load });
    assert!(all[3].goodput() < all[2].goodput() * 2 / 3, "nothing was slow");
    all.iter().for_each(|each| assert_p99(each, ..10_000));
    all[6..].iter().for_each(|each| assert_p99(each, ..1000));
}

/// Syncs take 250 ms on average from the tenth second on, and a booking then takes over a second.
#[test]
fn disks_that_slow_down_under_thousands_of_clients_still_carry_their_load() {
    let all = measure(&Load { slow_at: (2..9).collect(), ..with_callers_that_come_back(4000, 9) });
    assert!(all[8].blocks < all[1].blocks * 4 / 5, "the disks slowed no round");
    assert!(all[8].percentile_ms(50) > all[1].percentile_ms(50).map(|ms| 5 * ms / 2), "nor any booking");
    assert_p99(&all[8], ..3000);
    all.iter().for_each(|each| assert_p99(each, ..7000));
}

#[test]
fn the_callers_of_a_mild_overload_of_ten_seconds_are_all_served_and_leave_no_trace() {
    let mut load = with_callers_that_come_back(CAPACITY_OF_THOUSANDS * 7 / 10, 8);
    load.rates[2..4].fill(CAPACITY_OF_THOUSANDS * 7 / 6);
    let all = measure(&load);
    assert!(all.iter().all(|each| each.refused + each.failed == 0));
    all[6..].iter().for_each(|each| assert_p99(each, ..1000));
}

/// Seven-tenths of capacity, for so many spells of 5 s.
fn at_seven_tenths(spells: usize) -> Load {
    with_callers_that_come_back(CAPACITY_OF_THOUSANDS * 7 / 10, spells)
}

/// How many callers were refused, even if only at first, or failed.
fn turned_away(all: &[Measurement]) -> usize {
    all.iter().map(|each| each.came_back + each.refused + each.failed).sum()
}

fn slowest_ms(all: &[Measurement]) -> u64 {
    all.iter().map(|each| each.slowest_ms().unwrap_or(u64::MAX)).max().unwrap()
}

#[test]
fn a_stall_of_three_seconds_at_seven_tenths_of_capacity_refuses_no_one_and_costs_under_eight() {
    let all = measure(&Load { seconds: 3, stall_at: vec![4], ..at_seven_tenths(10) });
    assert!(all[4].blocks <= 1, "nothing stalled");
    assert_eq!(turned_away(&all), 0);
    assert_p99(&all[4], ..8000);
    assert!(slowest_ms(&all) <= 8000, "a caller waited {} ms", slowest_ms(&all));
}

#[test]
fn a_stall_of_ten_seconds_at_seven_tenths_of_capacity_costs_no_caller_over_22() {
    // On the third seed, a few gateways' waitlists overflow by chance.
    for seed in [1, 3] {
        let all = measure_with(seed, &Load { stall_at: vec![2, 3], ..at_seven_tenths(10) });
        assert_eq!(all[3].blocks, 0);
        let calls: usize = all.iter().map(|each| each.waits_ms.len()).sum();
        assert!(100 * turned_away(&all) < 3 * calls, "{} of {calls} were refused", turned_away(&all));
        assert_p99(&all[9], ..1000);
        assert!(slowest_ms(&all) <= 22_000, "a caller waited {} ms", slowest_ms(&all));
    }
}

#[test]
fn a_passing_slowdown_at_seven_tenths_of_capacity_refuses_no_one() {
    let all = measure(&Load { seconds: 4, slow_at: vec![3, 4], slow_ms: 600, ..at_seven_tenths(7) });
    assert!(all[3].goodput() < all[2].goodput() * 2 / 3, "nothing was slow");
    assert_eq!(turned_away(&all), 0);
}

/// Every member of so small a pool is a batcher and a keeper, and one of these two leads.
#[test]
fn a_tenth_of_the_peers_dying_and_returning_at_seven_tenths_of_capacity_costs_under_a_second() {
    let all = measure(&Load { down_at: vec![2, 3], down: 2, down_outsiders: 8, ..at_seven_tenths(6) });
    assert!(all[2].skipped_rounds > 0, "no leader died");
    assert_eq!(turned_away(&all), 0);
    let usual = p99_ms(&all[1]);
    all.iter().for_each(|each| assert_p99(each, ..=usual + usual.max(1000)));
}

/// On this seed, a fifth of the callers were once refused for 10 s.
#[test]
fn disks_that_slow_down_under_a_few_busy_offices_get_no_one_refused() {
    let load = Load { pool: 4, clients: 4, come_back: true, ..small(&[5000; 7]) };
    let all = measure_with(3, &Load { slow_at: (2..7).collect(), slow_ms: 700, ..load });
    assert!(all[6].percentile_ms(50) > all[1].percentile_ms(50).map(|ms| 2 * ms), "nothing was slow");
    assert_eq!(turned_away(&all), 0);
    assert_p99(&all[6], ..3000);
}

/// The excess comes to about 4 s of capacity.
#[test]
fn twice_the_usual_load_for_ten_seconds_makes_callers_wait_their_turn_and_sends_few_away() {
    let mut load = at_seven_tenths(7);
    load.rates[2..4].fill(12_500);
    let all = measure(&load);
    assert!(100 * turned_away(&all) < 2 * all[2..4].iter().map(|each| each.waits_ms.len()).sum::<usize>());
    all.iter().for_each(|each| assert_p99(each, ..12_000));
    assert_p99(&all[6], ..1000);
}

/// After 10 s at seven-tenths, five times capacity for so many spells, and then half of it for two. No caller comes back.
fn five_times_capacity(spells: usize) -> Vec<Measurement> {
    let mut load = Load { come_back: false, ..at_seven_tenths(spells + 4) };
    load.rates[2..].fill(CAPACITY_OF_THOUSANDS / 2);
    load.rates[2..2 + spells].fill(5 * CAPACITY_OF_THOUSANDS);
    measure(&load)
}

#[test]
fn five_times_capacity_keeps_goodput_piles_nothing_up_and_leaves_no_trace() {
    let all = five_times_capacity(5);
    assert!(all[2..7].iter().map(Measurement::goodput).sum::<u64>() / 5 > CAPACITY_OF_THOUSANDS * 9 / 10);
    assert!(all[3..].iter().all(|each| each.under_way < all[2].under_way));
    assert_eq!(turned_away(&all[8..]), 0);
    assert_p99(&all[8], ..1000);
}

#[test]
fn callers_that_come_back_after_ten_seconds_at_five_times_capacity_get_few_new_ones_refused() {
    let mut load = with_callers_that_come_back(CAPACITY_OF_THOUSANDS / 3, 8);
    load.rates[2..4].fill(5 * CAPACITY_OF_THOUSANDS);
    let all = measure(&load);
    assert!(all[5..].iter().all(|each| each.goodput() > each.rate * 5 / 4), "too few came back");
    for later in all[5..].chunks(1) {
        assert!(20 * turned_away(later) < later[0].waits_ms.len(), "from 5 s afterwards: {}", later[0]);
    }
}

/// Each client has two brokers.
#[test]
fn an_overloaded_client_spares_a_quiet_broker() {
    let all = measure(&Load { quiet: Some(250), literal: true, ..spells(&[(3 * CAPACITY, 6)]) });
    for each in &all[3..] {
        assert!(each.refused > each.waits_ms.len() / 2 && each.quiet_waits_ms.len() == 25, "{each}");
        let is_prompt = |ms: &Option<u64>| ms.is_some_and(|ms| ms < 3000);
        assert!(each.quiet_waits_ms.iter().all(is_prompt), "{:?}", each.quiet_waits_ms);
    }
}

#[test]
fn in_a_stall_of_30_s_clients_send_no_more_and_waits_are_normal_five_seconds_after() {
    let load = Load { stall_at: (1..7).collect(), ..small(&[CAPACITY / 3; 9]) };
    let all = measure(&from_thousands_of_clients(load));
    assert!(all[2..7].iter().all(|each| each.blocks == 0));
    for traffic in [Measurement::client_bytes, Measurement::client_messages] {
        assert!(all[1..7].iter().map(traffic).sum::<u64>() <= 6 * traffic(&all[0]));
    }
    assert_p99(&all[8], ..1000);
}

/// A client that refuses nothing and gets nothing booked has not recovered either.
#[test]
fn nothing_is_refused_five_seconds_after_an_overload_from_thousands_of_clients() {
    for seed in [1, 2] {
        let after = overload_from_thousands_of_clients(Protocol::NEWEST, seed, 2).remove(5);
        assert_eq!(after.refused + after.failed, 0, "refusals outlast the overload: {after}");
    }
}

/// A batcher that swallows never says that it is busy, so it looks like the one with room.
fn after_an_overload_with_batchers_that_swallow(literal: bool) -> Measurement {
    let load = spells(&[(3 * CAPACITY, 4), (CAPACITY / 2, 2)]);
    let mut all = measure(&Load { liars: 13, lies: Some(vec![Lie::Swallow]), literal, ..load });
    let confirmed: u64 = all[1..5].iter().map(|each| each.confirmed).sum();
    assert!(confirmed / 20 > CAPACITY * 85 / 100, "{confirmed} in 20 s");
    all.remove(6)
}

#[test]
fn batchers_that_swallow_do_not_stall_clients_in_an_overload() {
    let after = after_an_overload_with_batchers_that_swallow(false);
    assert!(p99_ms(&after) <= 5000, "{after}");
}

#[test]
fn batchers_that_swallow_do_not_stall_literal_bookings_in_an_overload() {
    assert_p99(&after_an_overload_with_batchers_that_swallow(true), ..=5000);
}

fn after_a_skipped_round(literal: bool) -> Measurement {
    let mut all = measure(&Load { skip_at: Some(2), literal, ..spells(&[(CAPACITY * 4 / 5, 3)]) });
    assert_eq!(Vec::from_iter(all.iter().map(|each| each.skipped_rounds)), [0, 0, 1, 0]);
    assert!(all.iter().all(|each| each.refused + each.failed == 0));
    all.remove(3)
}

#[test]
fn one_skipped_round_at_four_fifths_of_capacity_leaves_no_lasting_queue() {
    let after = after_a_skipped_round(false);
    assert!(p99_ms(&after) < 1000, "{after}");
}

#[test]
fn one_skipped_round_at_four_fifths_of_capacity_leaves_no_lasting_queue_of_literal_bookings() {
    assert_p99(&after_a_skipped_round(true), ..1000);
}

#[test]
fn below_capacity_nothing_is_refused_across_epochs_ends_though_batchers_say_busy_and_swallow() {
    let lies = Some(vec![Lie::FalseRefusal, Lie::Swallow]);
    let all = measure(&Load { liars: 13, lies, epoch_blocks: 30, ..spells(&[(CAPACITY * 2 / 3, 2)]) });
    assert!(all.iter().map(|each| each.blocks).sum::<u64>() > 60);
    assert!(all.iter().all(|each| each.refused + each.failed == 0));
}

/// Spells of 10 s. Each of 100 members has two seats in every round.
fn with_66_faulty_seats(lies: Option<Vec<Lie>>, spells: usize) -> Load {
    let mut load =
        Load { rates: vec![2000; spells], seconds: 10, pool: 100, liars: 33, lies, ..Load::default() };
    load.limits.machines = 50;
    load
}

fn worst_p99_ms(all: &[Measurement]) -> u64 {
    all.iter().map(p99_ms).max().unwrap()
}

fn assert_within_five_seconds(all: &[Measurement]) {
    all.iter().for_each(|each| assert_p99(each, ..=5000));
}

#[test]
fn once_leaders_are_settled_bookings_commit_within_five_seconds_though_66_seats_tell_every_lie() {
    assert_within_five_seconds(&measure(&with_66_faulty_seats(None, 3))[1..]);
}

/// Every honest seat is then needed, and about half of the payloads must be fetched.
#[test]
fn once_leaders_are_settled_bookings_commit_within_five_seconds_though_66_seats_withhold_all() {
    let all = measure(&with_66_faulty_seats(Some(withholding()), 3));
    let p99 = worst_p99_ms(&all[1..]);
    assert!(p99 <= 5000, "the p99 is {p99} ms");
}

#[test]
fn once_leaders_are_settled_literal_bookings_commit_within_five_seconds_though_66_seats_withhold_all() {
    let load = Load { literal: true, ..with_66_faulty_seats(Some(withholding()), 3) };
    assert_within_five_seconds(&measure(&load)[1..]);
}

fn withholding() -> Vec<Lie> {
    use Lie::*;
    vec![NoShreds, SilentRelay, NoVote, NoCertificate, Swallow, DropFold, NoAttestation]
}

#[test]
fn as_an_epoch_begins_bookings_commit_within_five_seconds_though_66_seats_withhold_all() {
    let p99 = worst_p99_ms(&measure(&with_66_faulty_seats(Some(withholding()), 1)));
    assert!(p99 <= 5000, "the p99 is {p99} ms");
}

/// On this seed, all that one client gives to its first three proxies is swallowed.
#[test]
fn a_busy_client_leaves_proxies_that_all_swallow_before_any_booking_fails() {
    let first = measure_with(5, &with_66_faulty_seats(Some(withholding()), 1)).remove(0);
    assert_eq!(first.refused + first.failed, 0, "{first}");
}

#[test]
fn as_an_epoch_begins_bookings_commit_within_five_seconds_though_66_seats_tell_every_lie() {
    let p99 = worst_p99_ms(&measure(&with_66_faulty_seats(None, 1)));
    may_fail(p99 <= 5000, format!("the p99 is {p99} ms"));
}

#[test]
fn as_an_epoch_begins_literal_bookings_commit_within_five_seconds_though_66_seats_withhold_all() {
    let all = measure(&Load { literal: true, ..with_66_faulty_seats(Some(withholding()), 1) });
    assert_within_five_seconds(&all);
}

/// On this seed, one client's first five proxies all swallow.
#[test]
fn a_new_client_whose_proxies_all_swallow_books_within_five_seconds() {
    let load = Load { literal: true, ..with_66_faulty_seats(Some(withholding()), 1) };
    let p99 = worst_p99_ms(&measure_with(11, &load));
    may_fail(p99 <= 5000, format!("the p99 is {p99} ms"));
}

#[test]
fn as_an_epoch_begins_literal_bookings_commit_within_five_seconds_though_66_seats_tell_every_lie() {
    let all = measure(&Load { literal: true, ..with_66_faulty_seats(None, 1) });
    let p99 = worst_p99_ms(&all);
    may_fail(p99 <= 5000, format!("the p99 is {p99} ms"));
}

/// One broker offers three times the capacity of [`small`], and gives each transaction to three batchers.
fn beside_a_flood(load: Load) -> Vec<Measurement> {
    let (schemes, lies) = (vec![Scheme::FloodTransactions], Some(Vec::new()));
    let all = measure(&Load { liars: 7, schemes, lies, flood: 3 * CAPACITY, ..load });
    assert!(all.iter().all(|each| each.refused + each.failed == 0), "the flood kept bookings out");
    all
}

#[test]
fn one_brokers_flood_keeps_out_no_other_where_each_peer_has_a_machine() {
    let mut load = small(&[CAPACITY / 4; 3]);
    load.limits.machines = load.pool;
    assert!(beside_a_flood(load).iter().all(|each| p99_ms(each) <= 5000));
}

#[test]
fn one_brokers_flood_keeps_out_none_of_the_others_quarter_of_capacity() {
    beside_a_flood(small(&[CAPACITY / 4; 4]));
}

#[test]
fn one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load() {
    let all = beside_a_flood(spells(&[(CAPACITY / 4, 3)]));
    let p99 = worst_p99_ms(&all[1..]);
    assert!(p99 <= 5000, "the p99 is {p99} ms");
}

#[test]
fn one_brokers_flood_neither_keeps_out_nor_long_delays_a_heavier_load_of_literal_bookings() {
    assert_within_five_seconds(&beside_a_flood(Load { literal: true, ..spells(&[(CAPACITY / 4, 3)]) })[1..]);
}

#[test]
fn beside_one_brokers_flood_the_others_p99_is_under_twice_the_usual() {
    let load = Load { literal: true, ..small(&[CAPACITY / 4; 3]) };
    let usual = worst_p99_ms(&measure(&load)[1..]);
    let p99 = worst_p99_ms(&beside_a_flood(load)[1..]);
    assert!(p99 < 2 * usual, "the p99 is {p99} ms, against {usual}");
}

/// Of 100 members 36 are no batchers, and each epoch has other ones.
#[test]
fn bookings_pass_through_proxies_within_a_second_across_the_ends_of_epochs() {
    let mut load = Load { pool: 100, clients: 40, epoch_blocks: 30, literal: true, ..small(&[2000; 3]) };
    load.limits.machines = 50;
    let all = measure(&load);
    assert!(all.iter().map(|each| each.blocks).sum::<u64>() > 60);
    all.iter().for_each(|each| assert_p99(each, ..1000));
}
