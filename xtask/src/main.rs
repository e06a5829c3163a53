//! One command for every check. It passes only if all that it ran passed, and it names what it could not run.

mod fuzz;

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Parser;

const VECTORS: &str = "HARBORLINE_LOG_VECTORS";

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
}

/// Cargo runs as many tests at once as there are cores, and a federation's peers size their threads likewise.
const STEPS: [(&str, &str); 3] = [
    ("format", "fmt --all --check"),
    ("lints", "clippy --workspace --all-targets --locked -- --deny warnings"),
    ("tests", "test --workspace --locked --no-fail-fast"),
];

fn main() -> Result<()> {
    match Task::parse() {
        Task::Test { skip_nothing } => test(skip_nothing),
        Task::Fuzz(args) => fuzz::run(&args),
    }
}

fn test(skip_nothing: bool) -> Result<()> {
    // Each crate's tests run in its own folder, where a relative path would mean something else.
    let vectors = env::var_os(VECTORS).and_then(|dir| PathBuf::from(dir).canonicalize().ok());
    let mut skipped = Vec::new();
    if vectors.is_none() {
        skipped.push(format!(
            "the Merkle log's outside test cases, since {VECTORS} does not name the folder that holds them"
        ));
    }
    ensure!(!skip_nothing || skipped.is_empty(), "this would skip {}", skipped.join("; and "));

    let mut report = Vec::new();
    for (name, arguments) in STEPS {
        eprintln!("==> cargo {arguments}");
        let start = Instant::now();
        let mut cargo = Command::new(env::var_os("CARGO").unwrap_or("cargo".into()));
        cargo.args(arguments.split(' ')).current_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
        cargo.env_remove(VECTORS).envs(vectors.iter().map(|dir| (VECTORS, dir)));
        ensure!(cargo.status().context("cannot run cargo")?.success(), "failed: {name} (cargo {arguments})");
        report.push(format!("passed: {name}, in {} s", start.elapsed().as_secs()));
    }
    report.extend(skipped.iter().map(|what| format!("SKIPPED: {what}")));
    println!("\n{}", report.join("\n"));
    Ok(())
}
