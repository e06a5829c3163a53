//! Open-loop bookings on machines whose cores and links are limited.

use harborline_sim::{Limits, Load, Measurement, Scheme};

/// Sixteen members on four two-core machines, in four sites.
fn small(rates: &[u64]) -> Load {
    let usual = Load::default();
    let limits = Limits { machines: 4, scale: 100, ..usual.limits };
    Load { rates: rates.into(), seconds: 5, pool: 16, limits, ..usual }
}

fn measure(load: &Load) -> Vec<Measurement> {
    let all = proofs::memo::during(|| load.run(1)).unwrap();
    all.iter().for_each(|measurement| println!("{measurement}"));
    all
}

#[test]
fn a_light_load_is_all_confirmed_within_a_second_and_replays_exactly() {
    let load = small(&[2000, 2000]);
    let all = measure(&load);
    assert!(all[1].goodput() > 1800 && all[1].percentile_ms(99).is_some_and(|ms| ms < 1000), "{}", all[1]);
    assert_eq!(measure(&load), all);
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
