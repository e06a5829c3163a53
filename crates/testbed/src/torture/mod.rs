//! Holds a federation of real processes to its promises, under load and faults, from the outside.
//!
//! It uses only what any operator or broker has: `peers.json`, signals, files, sockets, HTTP and the client library.
//! A run passes only if nothing that a client was told is wrong, and everything works again once the faults end.

mod appointments;
mod blows;
mod churn;
mod delays;
mod disk;
mod faults;
mod gateways;
mod lookups;
mod outcasts;
mod past;
mod peers;
mod plan;
mod requests;
mod stakes;
mod traffic;
mod trespass;
mod watches;
pub mod wires;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use client::{Client, Config};
use futures::future::{join_all, try_join_all};
use load::history::{Ending, Outcome, Record};
use operator::audit;
use operator::members::root::{Keys, ROOTS};
use proofs::registry::{Health, Topic};
use proofs::{Epoch, Shard};
use serde_json::json;
use system::process::Signals;
use tokio::time::Instant;

use self::appointments::Appointments;
use self::faults::{Faults, Struck};
use self::gateways::{CALLING_BROKERS, Callers};
use self::plan::{Fault, Plan};
use self::requests::Caller;
use self::traffic::{Traffic, write_lines};
use self::trespass::Neighbours;
use self::watches::Followed;
use crate::dev::{Claims, Grower, writer};

/// With no fault in force, nothing takes this long, even on a busy machine, unless it is broken.
const PATIENCE: Duration = Duration::from_secs(180);
/// Time for each `bench` to read its trace and connect.
const LEAD: Duration = Duration::from_secs(3);

/// Put a test federation under load and faults, and check every answer that it gives
#[derive(Debug, clap::Args)]
#[command(after_help = "\
Examples:
  harborline torture
  harborline torture --peers 16 --liars 10 --appointments 50 --seed 7
  harborline torture --peers 16 --liars 7 --gateways 3 --epoch-blocks 30
  harborline torture --peers 16 --churn --epoch-blocks 30
  harborline torture --peers 20 --liars 10 --destroy 3 --epoch-blocks 20
  harborline torture --timings --rounds 5
  harborline torture --peers 24 --outside /tmp/harbor --seconds 300")]
pub struct Args {
    /// A new folder for the federation and the evidence [default: a temporary one, kept if the run fails]
    #[arg(long)]
    dir: Option<PathBuf>,
    #[arg(long, default_value_t = 4, value_parser = value_parser!(u32).range(4..=1000))]
    peers: u32,
    /// The share of the stake that misbehaves in every role
    #[arg(long, value_name = "PERCENT", default_value_t = 0.0)]
    liars: f64,
    /// Blocks in an epoch [default: as for `dev`]
    #[arg(long)]
    epoch_blocks: Option<u64>,
    /// Start with this many made-up rows, which must all be there at the end. Faults wait until the archive has them
    #[arg(long, conflicts_with = "outside")]
    keys: Option<u64>,
    /// Chooses the plan of faults and the traces
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(..10_000))]
    seed: u64,
    /// Plain bookings a second. The other workloads add about a third
    #[arg(long, default_value_t = 200.0)]
    rate: f64,
    /// Also make this many appointments, moves, cancellations and bookings of pallets a second, through every honest gateway
    #[arg(long, value_name = "RATE", conflicts_with_all = ["timings", "churn", "destroy"])]
    appointments: Option<f64>,
    /// Bookings a second in a burst of three seconds, halfway through
    #[arg(long, default_value_t = 20_000.0)]
    burst: f64,
    /// How often each kind of fault strikes
    #[arg(long, default_value_t = 1)]
    rounds: u32,
    /// The length of the long pause, in seconds. No other fault lasts longer
    #[arg(long, default_value_t = 60, value_parser = value_parser!(u64).range(1..=600))]
    longest: u64,
    /// Only these kinds of fault
    #[arg(long, value_delimiter = ',')]
    only: Vec<Fault>,
    /// Meanwhile, replace peer after peer with an empty, newly invited one. Each takes about four epochs. Keys that
    /// only write are enrolled and revoked too
    #[arg(long, conflicts_with_all = ["timings", "outside"])]
    churn: bool,
    /// Meanwhile, change every broker's stake again and again
    #[arg(long, conflicts_with_all = ["timings", "outside"])]
    stakes: bool,
    /// After the other faults, destroy every keeper of a shard, and then this many fifths of the peers, each once the
    /// last loss is repaired. Empty peers take their places, and every peer is killed in the midst of each repair
    #[arg(long, value_name = "FIFTHS", conflicts_with_all = ["timings", "outside", "churn", "stakes"])]
    destroy: Option<usize>,
    /// Also call two brokers' HTTP gateways, this many for each. All but one are further peers, which hold no seats,
    /// and which lag, pause, are rolled back and are wiped all through the run
    #[arg(long, value_parser = value_parser!(u32).range(2..=16), conflicts_with_all = ["timings", "outside", "churn", "destroy"])]
    gateways: Option<u32>,
    /// Another checker. It is run last, with the live federation's folder and the histories, and must succeed
    #[arg(long, value_name = "PROGRAM")]
    checker: Option<PathBuf>,
    /// Measure what faults cost in time: plain bookings, single victims, and calm between faults
    #[arg(long)]
    timings: bool,
    /// Load and check the running federation whose folder this is. Its faults come from elsewhere, and must
    /// end before --seconds do
    #[arg(long, value_name = "DIR", requires = "seconds", conflicts_with_all = ["liars", "only", "timings"])]
    outside: Option<PathBuf>,
    /// With --outside, how long the load lasts
    #[arg(long, requires = "outside")]
    seconds: Option<u64>,
}

impl Args {
    fn brokers(&self) -> u32 {
        self.peers.max(16)
    }

    /// How many peers are added for their gateways.
    fn spares(&self) -> usize {
        self.gateways.map_or(0, |each| CALLING_BROKERS * (each as usize - 1))
    }
}

pub async fn run(args: &Args) -> Result<()> {
    ensure!(
        system::process::CAN_PAUSE,
        "`torture` pauses processes, which this system cannot: run it on Linux"
    );
    let dir = match &args.dir {
        Some(dir) => fs::create_dir(dir).map(|()| dir.clone()),
        None => tempfile::tempdir().map(tempfile::TempDir::keep),
    };
    let dir = dir.context("cannot make the folder: give --dir one that does not exist yet")?;
    let result = Signals::watch()?.until_stopped(torture(args, &dir)).await.context("interrupted").flatten();
    result.with_context(|| format!("seed {} failed, and the evidence is in {}", args.seed, dir.display()))?;
    if args.dir.is_none() {
        fs::remove_dir_all(dir)?;
    }
    Ok(())
}

async fn torture(args: &Args, dir: &Path) -> Result<()> {
    ensure!(args.destroy.is_none() || args.peers >= 5, "--destroy needs at least 5 peers");
    ensure!(
        !args.stakes || args.peers <= 255,
        "--stakes needs at most 255 peers, which one resolution can name"
    );
    let plan = Plan::new(args);
    let length = args.seconds.map_or(plan.length, Duration::from_secs);
    let federation = args.outside.clone().unwrap_or_else(|| dir.join("federation"));
    let mut traffic = traffic::all(args, dir, length.as_secs_f64())?;
    let (mut claims, mut gateways, mut faults) = (Claims::default(), Vec::new(), None);
    if args.outside.is_none() {
        let (peers, wires) = peers::found(args, federation.clone()).await?;
        let faults = faults.insert(Faults::new(args, peers, wires)?);
        faults.restart_all().await?;
        if args.gateways.is_some() {
            gateways = faults.add_spares(&federation, args.spares(), &mut claims).await?;
        }
    }

    let genesis = Arc::new(home::read_genesis(&federation)?);
    let client =
        Client::connect(Config { reader: Some(writer(&federation, 0)?), ..Config::new(genesis.clone()) })?;
    if args.keys.is_some() {
        let shards = genesis.federation().settings.shards.count();
        await_archive(&client, "the first rows", |health| usize::from(health.snapshots) == shards).await?;
    }
    let first = client.latest().await?.height;
    let folders: Vec<_> = traffic.iter().map(Traffic::busiest_folders).collect::<Result<_>>()?;
    let mut watches: Vec<_> = folders.into_iter().flatten().map(|each| Followed::new(each, first)).collect();
    let contacts = (args.churn || args.destroy.is_some()).then(|| federation.clone());
    let root_keys = args.appointments.map(|_| Keys::read_line(&federation.join(ROOTS), 0)).transpose()?;
    let keys = (writer(&federation, 0)?, root_keys.map(|keys| keys.sealing()));
    let mut caller = Caller::new(genesis, contacts, keys, args.seed);
    let broker = |number| writer(&federation, number).map(|secret| client.broker(secret));
    let mut neighbours = Neighbours::new(broker(0)?, broker(1)?, args.seed);
    let mut callers = (!gateways.is_empty()).then(|| Callers::start(&gateways, args.seed, first));
    let mut appointments = match args.appointments {
        Some(rate) => Some(Appointments::start(args, rate, LEAD + length, dir, &federation).await?),
        None => None,
    };

    say!("Load and faults for {} s, from height {first}.", length.as_secs());
    let (start, start_us) = (Instant::now() + LEAD, now_us() + LEAD.as_micros() as u64);
    let benches = try_join_all(traffic.iter().map(|each| each.run(&federation, Some(start_us))));
    let strike = async {
        let Some(faults) = &mut faults else { return Ok(Vec::new()) };
        faults.follow(&plan, &federation, start).await
    };
    let mut revoked = 0;
    let revoke = async {
        if !args.churn {
            return std::future::pending().await;
        }
        outcasts::revoke_keys(&Grower::new(&federation)?.root(args.brokers() - 1)?, &mut revoked).await
    };
    let mut restaked = 0;
    let restake = stakes::change(&client, &federation, args.seed, &mut restaked);
    let follow_callers = async {
        let Some(callers) = &mut callers else { return std::future::pending().await };
        callers.watch.follow(&client).await
    };
    let (_, struck) = tokio::select! {
        ended = async { tokio::try_join!(benches, strike) } => ended?,
        Err(error) = try_join_all(watches.iter_mut().map(|watch| watch.follow(&client))) => return Err(error),
        Err(error) = follow_callers => return Err(error),
        Err(error) = revoke => return Err(error),
        Err(error) = restake, if args.stakes => return Err(error),
        Err(error) = caller.call() => return Err(error),
        Err(error) = neighbours.quarrel() => return Err(error),
    };
    write_lines(&dir.join("faults"), &struck)?;
    let (spares_struck, struck): (Vec<_>, Vec<_>) =
        struck.into_iter().partition(|each| each.is_of_spares(args.peers as usize));
    if let Some(appointments) = &mut appointments {
        appointments.await_answers().await?;
    }
    if let Some(faults) = &mut faults {
        say!("Restarting every peer.");
        faults.restart_all().await?;
    }

    say!("Asking again, looking up what was undecided, and reading everything back.");
    let mut violations = caller.violations().await?;
    write_lines(&dir.join("requests"), &caller.requests)?;
    let mut freight_answers = BTreeMap::new();
    if let Some(appointments) = appointments {
        let verdict = appointments.read_back().await?;
        say!("Appointments: {verdict}");
        violations.extend((!verdict.passed()).then(|| "an appointment's promise was broken".to_owned()));
        violations.extend(
            (!verdict.results.contains_key(&Ending::Booked)).then(|| "no appointment was saved".to_owned()),
        );
        freight_answers = verdict.results;
    }
    let mut answers = BTreeMap::new();
    if let Some(callers) = callers {
        violations.extend(callers.violations(&client, dir, &mut answers).await?);
    }
    let looked_up = try_join_all(traffic.iter().map(|each| lookups::settle(&client, each))).await?;
    let last = client.latest().await?;
    violations.extend(neighbours.violations().await?);
    let read_back = Traffic::read_back(dir, &traffic, last.height)?;
    let following = try_join_all(watches.iter_mut().map(|watch| watch.follow_to(&client, last.height)));
    tokio::try_join!(read_back.run(&federation, None), following)?;
    write_lines(&dir.join("watches"), &watches)?;
    say!("Waiting for the archive, and auditing every block.");
    violations
        .extend(audit(&client, &federation, last.epoch.previous()).await.err().map(|why| format!("{why:#}")));
    say!("Checking histories, receipts and an export.");
    let histories = join_all(watches.iter().map(|watch| past::check_history(&client, watch, first))).await;
    let receipts: usize = histories.iter().flatten().sum();
    violations.extend(histories.into_iter().filter_map(Result::err).map(|why| format!("{why:#}")));
    // Another's federation may be very large, and may be written to meanwhile.
    if args.outside.is_none() {
        let exported =
            past::check_export(&client, &dir.join("export"), &read_back.records()?, args.keys.unwrap_or(0))
                .await;
        violations.extend(exported.err().map(|why| format!("{why:#}")));
    }
    if let Some(program) = &args.checker {
        let mut checker = tokio::process::Command::new(program);
        checker.arg(&federation).args(traffic.iter().chain([&read_back]).map(Traffic::history));
        let ended = checker.kill_on_drop(true).status().await.context("cannot run the --checker")?;
        violations.extend((!ended.success()).then(|| format!("{} failed", program.display())));
    }
    if let Some(faults) = &mut faults {
        faults.note_deaths();
        violations.append(&mut faults.deaths);
    }
    drop(faults);

    let unread = read_back.records()?.into_iter().filter(|record| record.result != Ending::Done).count();
    violations.extend((unread > 0).then(|| format!("{unread} of the last reads got no answer")));
    let records: Vec<_> = traffic.iter().map(Traffic::records).collect::<Result<_>>()?;
    if !struck.is_empty() {
        delays::print(&struck, &records[0]);
    }
    let records: Vec<_> = records.into_iter().flatten().collect();
    violations.extend(watches.iter().flat_map(|watch| watch.violations(&records)));
    violations.extend(struck.iter().filter_map(|each| saved_in_a_split(each, &records)));
    traffic.push(read_back);
    let verdict = traffic::check(dir, &traffic)?;
    say!("{verdict}");
    violations.iter().take(20).for_each(|words| say!("VIOLATION: {words}."));

    let (mut applied, mut skipped) = (BTreeMap::<_, u32>::new(), BTreeMap::new());
    for Struck { fault, skipped: why, .. } in &struck {
        match why {
            Some(why) => drop(skipped.insert(fault, why)),
            None => *applied.entry(fault).or_default() += 1,
        }
    }
    let passed = verdict.passed() && violations.is_empty() && verdict.committed > 0;
    let summary = json!({
        "ok": passed, "peers": args.peers, "liars": args.liars, "seed": args.seed,
        "height": last.height.0, "epoch": last.epoch.0, "faults": applied, "skipped": skipped,
        "ops": verdict.results.values().sum::<u64>(), "committed": verdict.committed, "reads": verdict.reads,
        "looked_up": looked_up.iter().sum::<usize>(),
        "watched": watches.iter().map(|watch| watch.changes.len()).sum::<usize>(),
        "receipts": receipts, "revoked": revoked, "restaked": restaked,
        "requests": caller.requests.len(), "caller_crashes": caller.crashes, "displaced": neighbours.heard,
        "gateway_answers": answers, "gateway_faults": spares_struck.len(), "appointments": freight_answers,
    });
    say!("{summary}");
    ensure!(verdict.committed > 0, "nothing was ever saved");
    if !passed {
        bail!("a promise was broken");
    }
    Ok(())
}

/// Every epoch up to `epoch` must reach the archive, and every block must replay.
async fn audit(client: &Client, federation: &Path, epoch: Epoch) -> Result<()> {
    await_archive(client, &format!("epoch {epoch}"), |health| health.archived >= epoch).await?;
    audit::run(&audit::Args { dir: federation.into(), ..Default::default() }).await
}

async fn await_archive(client: &Client, what: &str, has_it: impl Fn(Health) -> bool) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    while !has_it(archive(client).await?) {
        ensure!(Instant::now() < deadline, "the archive has not got {what}");
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
    Ok(())
}

async fn archive(client: &Client) -> Result<Health> {
    Ok(client.known_registry(Topic::Vault(Shard(0))).await?.archive())
}

/// With no side at two-thirds, nothing that is sent can be saved until the cut heals.
fn saved_in_a_split(struck: &Struck, records: &[Record]) -> Option<String> {
    let is_split = struck.fault == Fault::Split && struck.skipped.is_none();
    let saved = records.iter().filter(|_| is_split).find(|record| {
        let mut commits = record.attempts.iter().filter(|attempt| attempt.outcome == Outcome::Committed);
        commits.any(|commit| commit.start_us > struck.began_us && commit.end_us < struck.ended_us)
    });
    saved.map(|record| format!("op {} was saved while no side had two-thirds", record.id))
}

fn now_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_micros() as u64)
}
