//! Builds the Rust tests, and makes a job of each, so that no test program waits for another's slowest test.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;

use crate::queue::{Job, Pace};
use crate::{WORKSPACE, cargo, output};

/// A siege keeps this many cores busy.
const SIEGE_CORES: usize = 8;

/// What a test needs of the machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// Neither the program's processes nor the simulator.
    Quick,
    Simulation,
    /// Runs peers as processes.
    Federation,
    /// Floods real peers and allows no refusal, so no other kind of test runs beside it.
    Siege,
    /// Can starve a whole machine, so not even a siege runs beside it.
    Exhaustion,
}

impl Kind {
    fn of(package: &str, program: &str, test: &str) -> Self {
        match (package, program) {
            ("sim", _) | ("protocol", "model") => Self::Simulation,
            ("harborline", "federation") if test.contains("::exhaustion::") => Self::Exhaustion,
            ("harborline", "federation") if test.starts_with("attacks::theft::") => Self::Federation,
            ("harborline", "federation") if test.starts_with("attacks::") => Self::Siege,
            ("harborline", "federation") => Self::Federation,
            _ => Self::Quick,
        }
    }

    fn pace(self) -> Pace {
        match self {
            Self::Simulation => Pace::Untimed,
            Self::Quick | Self::Federation => Pace::Timed { cores: 1 },
            Self::Siege | Self::Exhaustion => Pace::Timed { cores: SIEGE_CORES },
        }
    }
}

/// Every test that `cargo test` would run, but for those in the documentation.
pub fn tests(root: &Path) -> Result<Vec<(Kind, Job)>> {
    let mut build = cargo(&format!("test {WORKSPACE} --no-run --message-format=json-render-diagnostics"));
    let mut tests = Vec::new();
    for line in output(build.current_dir(root))?.lines() {
        let built: Value = serde_json::from_str(line)?;
        let Some(executable) = built["executable"].as_str().filter(|_| built["profile"]["test"] == true)
        else {
            continue;
        };
        let text = |pointer| built.pointer(pointer).and_then(Value::as_str).context("Cargo left out a field");
        let (program, target) = (text("/target/name")?, text("/target/kind/0")?);
        let dir = Path::new(text("/manifest_path")?).parent().context("a manifest is in no folder")?;
        let package = dir.file_name().unwrap_or_default().to_string_lossy();
        let ignored = list(executable, &["--ignored"])?;
        for test in list(executable, &[])?.into_iter().filter(|test| !ignored.contains(test)) {
            let (kind, mut command) = (Kind::of(&package, program, &test), Command::new(executable));
            command.args(["--exact", &test]).current_dir(dir);
            let program = if target == "test" { program } else { target };
            tests.push((kind, Job::new(format!("{package}/{program} {test}"), kind.pace(), command)));
        }
    }
    Ok(tests)
}

fn list(executable: &str, flags: &[&str]) -> Result<Vec<String>> {
    let listed = output(Command::new(executable).args(["--list", "--format=terse"]).args(flags))?;
    Ok(listed.lines().filter_map(|line| line.strip_suffix(": test")).map(str::to_owned).collect())
}
