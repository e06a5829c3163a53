//! The TypeScript client's lints, type check and tests. What they need from npm goes into its own `node_modules`.

use std::path::Path;
use std::process::Command;

use crate::outside::{DRIVEN, target};
use crate::queue::{Job, Pace};

const TOOLS: &str = "TypeScript's tools";

/// The jobs, if this machine can run them. Otherwise that is added to `skipped`.
pub fn jobs(root: &Path, skipped: &mut Vec<String>) -> Vec<Job> {
    let npm = |words: &str| {
        let mut command = Command::new("npm");
        command.args(words.split(' ')).current_dir(root.join("clients/typescript"));
        command.env("HARBORLINE_TEST_PROGRAM", target(root).join("debug/harborline"));
        command
    };
    let works = |command: &mut Command| command.output().is_ok_and(|ran| ran.status.success());
    let is_recent = "assert(parseInt(process.versions.node) >= 20)";
    if !works(Command::new("node").args(["--eval", is_recent])) || !works(&mut npm("--version")) {
        skipped.push("the TypeScript client's tests, for lack of Node.js 20 or later with npm".into());
        return Vec::new();
    }
    vec![
        Job::new(TOOLS, Pace::Untimed, npm("ci --ignore-scripts --no-audit --no-fund")),
        Job::new("lints of the TypeScript client", Pace::Untimed, npm("run lint")).after(TOOLS),
        Job::new("the TypeScript client", DRIVEN, npm("test")).after(TOOLS),
    ]
}
