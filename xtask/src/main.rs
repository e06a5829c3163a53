//! One command for every check. It passes only if all that it ran passed, and it names what it could not run.

mod fuzz;
mod outside;
mod recorders;

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Mutex;
use std::thread::{self, available_parallelism};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;

const NETWORKS: &str = "HARBORLINE_TEST_NETWORKS";

#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Check the format, run the lints, and run every test and every example in the documentation
    Test {
        /// Fail if this machine lacks what some test needs
        #[arg(long)]
        skip_nothing: bool,
    },
    /// Fuzz every decoder, verifier and role. Needs nightly Rust and `cargo install --locked cargo-fuzz`
    Fuzz(fuzz::Args),
    /// Record real peers under load and faults, and hold the record against outside/promises.md. Needs root
    #[command(disable_help_flag = true)]
    Outside(recorders::Args),
}

/// Cargo runs as many tests at once as there are cores, and a federation's peers size their threads likewise.
/// A siege keeps eight cores busy and allows no refusal, so the sieges have the machine to themselves.
const STEPS: [(&str, &str); 5] = [
    ("format", "fmt --all --check"),
    ("lints", "clippy --all-targets --locked -- --deny warnings"),
    ("tests", "test --locked --no-fail-fast -- --skip attacks:: --skip ::exhaustion::"),
    ("attacks on real peers", "test --locked --test federation -- attacks:: --skip ::exhaustion::"),
    ("tests that can starve a machine", "test --locked --test federation -- ::exhaustion::"),
];

/// What is checked, and the commands that check it. They may run at the same time.
type Step = (&'static str, Vec<Command>);

/// About what one test's federation keeps busy.
const CORES_A_COMMAND: usize = 4;

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test { skip_nothing } => test(skip_nothing),
        Task::Fuzz(args) => fuzz::run(&args),
        Task::Outside(args) => recorders::run(&root()?, &args),
    }
}

fn test(skip_nothing: bool) -> Result<()> {
    let mut skipped = Vec::new();
    let has_networks = can_make_networks();
    if !has_networks {
        skipped.push("the federation behind NAT, for lack of root, iproute2 or nftables".into());
    }
    let root = root()?;
    let mut steps = Vec::from(STEPS.map(|(name, arguments)| (name, vec![cargo(arguments)])));
    steps.extend(outside::steps(&root, &mut skipped));
    steps.extend(outside::checkers(&root, &mut skipped));
    steps.extend(recorders::step(&root, has_networks, &mut skipped));
    if !skip_nothing {
        skipped.push("the documents' examples that take minutes: give --skip-nothing".into());
    }
    ensure!(!skip_nothing || skipped.is_empty(), "this would skip {}", skipped.join("; and "));

    let mut report = Vec::new();
    for (name, mut commands) in steps {
        eprintln!("==> {name}");
        let start = Instant::now();
        for command in &mut commands {
            command.current_dir(&root);
            command.envs(skip_nothing.then_some(("HARBORLINE_TEST_SKIP_NOTHING", "1")));
            command.env_remove(NETWORKS).envs(has_networks.then_some((NETWORKS, "1")));
        }
        run_all(commands).with_context(|| format!("failed: {name}"))?;
        report.push(format!("passed: {name}, in {} s", start.elapsed().as_secs()));
    }
    report.extend(skipped.iter().map(|what| format!("SKIPPED: {what}")));
    println!("\n{}", report.join("\n"));
    Ok(())
}

/// Starts each command as soon as there are cores for it. None outlives a failure.
fn run_all(commands: Vec<Command>) -> Result<()> {
    let waiting = Mutex::new(commands.into_iter());
    let next = || waiting.lock().expect("nothing panics under the lock").next();
    let work = || {
        while let Some(mut command) = next() {
            let status = command.status().with_context(|| format!("cannot run {command:?}"))?;
            ensure!(status.success(), "{command:?}");
        }
        Ok(())
    };
    let at_once = available_parallelism()?.get().div_ceil(CORES_A_COMMAND);
    thread::scope(|scope| {
        let workers = Vec::from_iter((0..at_once).map(|_| scope.spawn(work)));
        workers.into_iter().try_for_each(|worker| worker.join().expect("it does not panic"))
    })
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

fn cargo(arguments: &str) -> Command {
    let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
    cargo.args(arguments.split(' '));
    cargo
}
