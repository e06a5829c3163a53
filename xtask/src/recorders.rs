//! The outside check: the recorders and checkers in `outside/`, whose README says what they do.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::cargo;
use crate::outside::{DRIVEN, python, target};
use crate::queue::Job;

#[derive(clap::Args)]
pub struct Args {
    /// For `outside/run`, whose `--help` names the parts. Without `--program`, the release build is checked
    #[arg(allow_hyphen_values = true)]
    words: Vec<String>,
}

pub fn run(root: &Path, args: &Args) -> Result<()> {
    if !args.words.iter().any(|word| word.starts_with("--program") || word == "--help") {
        let mut build = cargo("build --release --locked --bin harborline --example rogue");
        let built = build.current_dir(root).status()?;
        ensure!(built.success(), "the program could not be built");
    }
    let python = python().context("the outside check needs Python 3.11 or later")?;
    ensure!(
        driver(python, root, "release").args(&args.words).status()?.success(),
        "the outside check failed"
    );
    Ok(())
}

/// The checkers' own tests, and a short run of each. What this machine cannot run is added to `skipped`.
pub fn jobs(root: &Path, has_networks: bool, skipped: &mut Vec<String>) -> Vec<Job> {
    let succeeds = |program, words: &[&str]| {
        Command::new(program).args(words).output().is_ok_and(|ran| ran.status.success())
    };
    let has_zones =
        |python: &_| succeeds(*python, &["-c", "import lzma, zoneinfo; zoneinfo.ZoneInfo('UTC')"]);
    let Some(python) = python().filter(has_zones) else {
        skipped.push("the outside check, for lack of Python 3.11 or later, or of time zone data".into());
        return Vec::new();
    };
    let mut parts = vec!["self-tests"];
    // The firewall tells peers apart by their groups, and only the real root has more than one.
    if has_networks && succeeds("unshare", &["--net", "--mount", "--setgid=20000", "true"]) {
        parts.extend(["keys-short", "freight-short", "requests-short", "twins-short"]);
    } else {
        skipped.push("the outside check's short runs, for lack of root, iproute2 or nftables".into());
    }
    let job = |part| {
        let mut command = driver(python, root, "debug");
        command.args(["--seed", "1", part]);
        Job::new(format!("the outside check's {part}"), DRIVEN, command)
    };
    parts.into_iter().map(job).collect()
}

fn driver(python: &str, root: &Path, profile: &str) -> Command {
    let mut command = Command::new(python);
    command.arg(root.join("outside/run")).arg("--program").arg(target(root).join(profile).join("harborline"));
    command
}
