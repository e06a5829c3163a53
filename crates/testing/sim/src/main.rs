//! Runs a range of seeds, or replays one with its log.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use harborline_sim::{Load, Measurement, Plan};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Runs seeded simulations of a federation under faults, and checks its promises.
#[derive(Parser)]
struct Args {
    /// The first seed. Every hundredth has 300 peers, and those over 10,000 have churn, imported rows or both.
    first: u64,
    /// How many seeds to run.
    #[arg(default_value_t = 1)]
    count: u64,
    /// How many run at once. The default is one for each core.
    #[arg(long)]
    cores: Option<usize>,
    /// Replace every founder with a newly invited peer during each run.
    #[arg(long)]
    churn: bool,
    /// Pass over the seeds that have more founders than this. With --churn, a large one takes many minutes.
    #[arg(long, default_value_t = 300)]
    peers_max: usize,
    /// Have no faults but liars and distance, and say how long bookings wait.
    #[arg(long, conflicts_with = "churn")]
    timed: bool,
    /// Run plans in which heartbeats lapse, keepers are drawn, block stores are pruned, peers sleep, and stakes and keys
    /// change.
    #[arg(long, conflicts_with_all = ["churn", "timed", "load"])]
    lifetime: bool,
    /// Run this many days of a small federation, with nights, weekends, upgrades and new offices. A day has 100 epochs.
    #[arg(long, value_name = "DAYS", conflicts_with_all = ["churn", "timed", "load", "lifetime"])]
    soak: Option<u64>,
    /// What to show of each run: "debug" for its faults and blocks, "trace" for its messages too.
    #[arg(long)]
    log: Option<tracing::Level>,
    /// Offer bookings at stated rates to peers whose cores and links are limited, and say what came of each rate.
    #[arg(long, conflicts_with_all = ["churn", "timed"])]
    load: bool,
    #[command(flatten, next_help_heading = "With --load")]
    offered: Load,
}

fn main() -> ExitCode {
    let Args { first, count, cores, churn, peers_max, timed, lifetime, soak, log, load, offered } =
        Args::parse();
    if let Some(level) = log {
        tracing_subscriber::fmt()
            .with_max_level(level)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    if load {
        return run_load(&offered, first..first + count);
    }
    let cores = cores.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let plans = (first..first + count).map(|seed| match (timed, lifetime, soak) {
        (true, ..) => Plan::timed(seed),
        (_, true, _) => Plan::lifetime(seed),
        (.., Some(days)) => Plan::soak(seed, days),
        _ => Plan::random(seed),
    });
    let plans =
        plans.filter(|plan| plan.peers.iter().filter(|peer| peer.replaces.is_none()).count() <= peers_max);
    let plans =
        Vec::from_iter(plans.map(|plan| if churn && !plan.has_churn() { plan.with_churn() } else { plan }));
    let (began, count) = (Instant::now(), plans.len());
    let (sum, failures) = harborline_sim::run_plans(plans, cores, |plan, result, took| match result {
        Ok(report) if timed => println!("passed {plan}: {}", waits(report)),
        Ok(report) => {
            let (what, ms) = report.waits.iter().max_by_key(|(_, ms)| **ms).expect("every run waits");
            let blocks = report.count("blocks");
            println!("passed {plan}: {blocks} blocks in {took:.2?}, and waited {ms} ms for {what}");
        }
        Err(why) => println!("FAILED {plan}: {why}"),
    });
    sum.counts.iter().for_each(|(what, count)| println!("{count:>12}  {what}"));
    if timed {
        println!("in all: {}", waits(&sum));
    }
    println!("{} of {count} seeds failed, in {:.1?} on {cores} cores", failures.len(), began.elapsed());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run_load(load: &Load, seeds: std::ops::Range<u64>) -> ExitCode {
    for seed in seeds {
        let began = Instant::now();
        match proofs::memo::during(|| load.run(seed)) {
            Ok(all) => {
                all.iter().for_each(|measurement| println!("{measurement:#}"));
                println!("in all: {}", Measurement::waits_of_all(&all));
            }
            Err(why) => {
                println!("FAILED seed {seed}: {why}");
                return ExitCode::FAILURE;
            }
        }
        println!("passed seed {seed} in {:.1?}", began.elapsed());
    }
    ExitCode::SUCCESS
}

fn waits(report: &harborline_sim::Report) -> String {
    let [p50, p90, p99] = report.percentiles_ms().unwrap_or_default();
    let (count, blocks, seconds) =
        (report.bookings_ms.len(), report.count("blocks"), report.count("seconds"));
    format!("{count} bookings and {blocks} blocks in {seconds} s, p50 {p50} ms, p90 {p90} ms, p99 {p99} ms")
}
