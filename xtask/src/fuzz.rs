//! Runs each fuzz target for a while, with overflow checks and limits on time and memory.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// No input is over 16 KiB, so whatever takes more than this is not bounded by what it was sent.
const LIMITS: &str = "-max_len=16384 -malloc_limit_mb=32 -rss_limit_mb=2048 -timeout=20";

#[derive(clap::Args)]
pub struct Args {
    /// Which targets to run [default: all]
    targets: Vec<String>,
    /// How long to run each
    #[arg(long, default_value_t = 600)]
    seconds: u32,
}

fn cargo(arguments: &str) -> Command {
    // Not the cargo that built this, since only rustup's understands `+nightly`.
    let mut cargo = Command::new("cargo");
    cargo.args(arguments.split(' ')).current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    cargo
}

pub fn run(args: &Args) -> Result<()> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../fuzz");
    // So that the libraries are fuzzed in the versions that ship.
    fs::copy(folder.join("../Cargo.lock"), folder.join("Cargo.lock"))?;
    for step in ["run --package harborline-hostile -- fuzz/corpus", "+nightly fuzz build --debug-assertions"]
    {
        ensure!(cargo(step).status().context("cannot run cargo")?.success(), "failed: cargo {step}");
    }
    let mut targets = Vec::new();
    for corpus in fs::read_dir(folder.join("corpus"))? {
        targets.push(corpus?.file_name().to_string_lossy().into_owned());
    }
    targets.sort();
    ensure!(args.targets.iter().all(|name| targets.contains(name)), "the targets are {}", targets.join(", "));
    targets.retain(|name| args.targets.is_empty() || args.targets.contains(name));

    fs::create_dir_all(folder.join("artifacts"))?;
    let mut failed = Vec::new();
    for together in targets.chunks(std::thread::available_parallelism()?.get()) {
        let mut running = Vec::new();
        for name in together {
            let log = folder.join(format!("artifacts/{name}.log"));
            let mut fuzz = cargo(&format!(
                "+nightly fuzz run --debug-assertions hostile fuzz/corpus/{name} -- {LIMITS} -max_total_time={}",
                args.seconds
            ));
            running.push((
                name,
                fuzz.env("HARBORLINE_FUZZ_TARGET", name).stderr(File::create(&log)?).spawn()?,
                log,
            ));
        }
        for (name, mut fuzz, log) in running {
            if fuzz.wait()?.success() {
                println!("passed: {name}: {}", fs::read_to_string(log)?.lines().last().unwrap_or_default());
            } else {
                failed.push(format!("fuzz/artifacts/{name}.log"));
            }
        }
    }
    ensure!(failed.is_empty(), "failed: see {}", failed.join(" and "));
    Ok(())
}
