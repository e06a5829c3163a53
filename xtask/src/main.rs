//! One command for every check. It passes only if all that it ran passed, and it names what it could not run.

mod dist;
mod fuzz;
mod outside;
mod queue;
mod recorders;
mod rust;
mod systems;
mod typescript;

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::available_parallelism;
use std::time::Instant;
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use clap::Parser;

use crate::queue::{Job, Pace, Report, Times};
use crate::rust::Kind;

const NETWORKS: &str = "HARBORLINE_TEST_NETWORKS";
/// The Python package needs an interpreter to build, so it has jobs of its own.
const WORKSPACE: &str = "--workspace --exclude harborline-python --locked";
const TIMES: &str = "xtask/times.txt";

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check the format, run the lints, and run every test and every example in the documentation
    Test(Test),
    /// Check the format, and run the Rust tests that need neither the program's processes nor the simulator
    Quick,
    /// Leave a Linux archive, a Debian package, a Windows zip, a Python wheel and their checksums in target/packages
    Dist(dist::Args),
    /// Fuzz every decoder, verifier and role. Needs nightly Rust and `cargo install --locked cargo-fuzz`
    Fuzz(fuzz::Args),
    /// Record real peers under load and faults, and hold the record against outside/promises.md. Needs root
    #[command(disable_help_flag = true)]
    Outside(recorders::Args),
}

#[derive(Default, clap::Args)]
struct Test {
    /// Run only the jobs whose names contain one of these, and the jobs that those need
    only: Vec<String>,
    /// Fail if this machine lacks what some test needs
    #[arg(long)]
    skip_nothing: bool,
    /// Write the slow jobs' times to xtask/times.txt, by which later runs start the longest first
    #[arg(long, conflicts_with = "only")]
    record_times: bool,
}

/// Jobs that may run at the same time. A phase starts when the one before has ended.
type Phase = (&'static str, Vec<Job>);

fn main() -> Result<()> {
    let root = root()?;
    match Task::parse() {
        Task::Test(args) => test(&root, &args),
        Task::Quick => quick(&root),
        Task::Dist(args) => dist::run(&root, &args),
        Task::Fuzz(args) => fuzz::run(&args),
        Task::Outside(args) => recorders::run(&root, &args),
    }
}

fn quick(root: &Path) -> Result<()> {
    let mut jobs = take(&mut rust::tests(root)?, Kind::Quick);
    jobs.push(format());
    run(root, vec![("the quick tests", jobs)], &Test::default(), false, Vec::new())
}

fn test(root: &Path, args: &Test) -> Result<()> {
    let mut skipped = Vec::new();
    let has_networks = can_make_networks();
    if !has_networks {
        skipped.push("the federation behind NAT, for lack of root, iproute2 or nftables".into());
    }
    let lints = cargo(&format!("clippy {WORKSPACE} --all-targets -- --deny warnings"));
    let mut jobs = vec![
        format(),
        Job::new("lints", Pace::Timed { cores: 1 }, lints),
        Job::new("examples in comments", Pace::Timed { cores: 1 }, cargo(&format!("test {WORKSPACE} --doc"))),
    ];
    jobs.extend(outside::jobs(root, &mut skipped));
    systems::add_jobs(root, &mut jobs, &mut skipped)?;
    jobs.extend(outside::checkers(root, &mut skipped));
    jobs.extend(typescript::jobs(root, &mut skipped));
    jobs.extend(recorders::jobs(root, has_networks, &mut skipped));
    if !args.skip_nothing {
        skipped.push("the documents' examples that take minutes: give --skip-nothing".into());
    }
    ensure!(!args.skip_nothing || skipped.is_empty(), "this would skip {}", skipped.join("; and "));

    let start = Instant::now();
    let mut tests = rust::tests(root)?;
    let mut notes = Vec::from_iter(skipped.iter().map(|what| format!("SKIPPED: {what}")));
    notes.push(format!("{} s: the build", start.elapsed().as_secs()));
    let (sieges, exhausting) = (take(&mut tests, Kind::Siege), take(&mut tests, Kind::Exhaustion));
    jobs.extend(tests.into_iter().map(|(_, job)| job));
    let phases = vec![
        ("lints and tests", jobs),
        ("attacks on real peers", sieges),
        ("tests that can starve a machine", exhausting),
    ];
    run(root, phases, args, has_networks, notes)
}

fn format() -> Job {
    Job::new("format", Pace::Untimed, cargo("fmt --all --check"))
}

fn take(tests: &mut Vec<(Kind, Job)>, kind: Kind) -> Vec<Job> {
    tests.extract_if(.., |(each, _)| *each == kind).map(|(_, job)| job).collect()
}

/// Keeps the jobs that have one of `words` in their names, and those that they need. With no words it keeps all.
fn select(jobs: &mut Vec<Job>, words: &[String]) {
    let is_named = |job: &Job| words.is_empty() || words.iter().any(|word| job.name.contains(word));
    let mut needed = Vec::new();
    let mut unvisited = Vec::from_iter(jobs.iter().filter(|job| is_named(job)));
    while let Some(job) = unvisited.pop() {
        needed.extend(&job.after);
        unvisited.extend(jobs.iter().filter(|earlier| job.after.contains(&&*earlier.name)));
    }
    jobs.retain(|job| is_named(job) || needed.contains(&&*job.name));
}

fn run(
    root: &Path,
    phases: Vec<Phase>,
    args: &Test,
    has_networks: bool,
    mut notes: Vec<String>,
) -> Result<()> {
    let (times, mut report) = (Times::parse(&fs::read_to_string(root.join(TIMES))?), Report::default());
    for (name, mut jobs) in phases {
        select(&mut jobs, &args.only);
        println!("==> {name}: {} jobs", jobs.len());
        let start = Instant::now();
        for Job { command, .. } in &mut jobs {
            if command.get_current_dir().is_none() {
                command.current_dir(root);
            }
            command.envs(args.skip_nothing.then_some(("HARBORLINE_TEST_SKIP_NOTHING", "1")));
            command.env_remove(NETWORKS).envs(has_networks.then_some((NETWORKS, "1")));
        }
        report.run(jobs, &times, available_parallelism()?.get());
        notes.push(format!("{} s: {name}", start.elapsed().as_secs()));
    }
    if args.record_times {
        fs::write(root.join(TIMES), report.times())?;
    }
    notes.extend(report.failed.iter().map(|name| format!("FAILED: {name}")));
    println!("\n{}\n{} passed, {} failed", notes.join("\n"), report.passed.len(), report.failed.len());
    ensure!(report.failed.is_empty(), "some checks failed");
    ensure!(!report.passed.is_empty(), "no job has such a name");
    Ok(())
}

/// Where the system lets any user be root in namespaces of their own, that will do.
fn can_make_networks() -> bool {
    let trial = "PATH=$PATH:/usr/sbin; ip link add type veth && nft add table ip trial";
    let ran =
        Command::new("unshare").args(["--map-root-user", "--net", "--mount", "sh", "-c", trial]).output();
    ran.is_ok_and(|ran| ran.status.success())
}

fn root() -> Result<PathBuf> {
    Ok(Path::new(env!("CARGO_MANIFEST_DIR")).join("..").canonicalize()?)
}

/// What a command prints, if it succeeds.
fn output(command: &mut Command) -> Result<String> {
    let ran = command.stderr(Stdio::inherit()).output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(ran.status.success(), "failed: {command:?}");
    Ok(String::from_utf8(ran.stdout)?)
}

fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(arguments.split(' '));
    cargo
}
