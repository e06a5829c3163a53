//! The tests that come from outside Rust: the Python package, the console in a browser, the OpenAPI document, and
//! two checkers in Go.
//!
//! What they need from PyPI goes into a virtual environment in the target folder, and nowhere else.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use crate::cargo;
use crate::queue::{Job, Pace};

const BROWSER: &str = "HARBORLINE_TEST_BROWSER";
const BROWSERS: [&str; 4] = ["chromium", "chromium-browser", "google-chrome", "google-chrome-stable"];
const PYTHONS: [&str; 5] = ["python3", "python3.14", "python3.13", "python3.12", "python3.11"];

/// The job that builds the wheel, and the folder in `target` where it leaves that.
pub const WHEEL: &str = "the Python wheel";
pub const TESTED_WHEEL: &str = "tested/wheel";

/// A federation, and a browser or a recorder beside it.
pub const DRIVEN: Pace = Pace::Timed { cores: 2 };

/// The jobs that this machine can run. What it cannot is added to `skipped`.
pub fn jobs(root: &Path, skipped: &mut Vec<String>) -> Vec<Job> {
    let Some(python) = python() else {
        let what = "the tests of the Python package, the console and the OpenAPI document";
        skipped.push(format!("{what}, for lack of Python 3.11 or later with its venv module"));
        return Vec::new();
    };
    let target = target(root);
    let mut make = Command::new(python);
    make.args(["-m", "venv"]).arg(target.join("python"));
    let own_python = target.join("python/bin/python");
    let module = |words: &str| {
        let mut command = Command::new(&own_python);
        command.arg("-m").args(words.split(' ')).env("PYTHONDONTWRITEBYTECODE", "1");
        command
    };

    let mut lints = cargo("clippy --package harborline-python --locked -- --deny warnings");
    lints.env("PYO3_PYTHON", &own_python);
    let pip = |what| module(&format!("pip install --quiet --disable-pip-version-check {what}"));
    // Built as the tests were, the wheel shares most of their work.
    let wheel = wheel(&own_python, "dev", &target.join(TESTED_WHEEL));
    let mut install = pip("--force-reinstall --no-index harborline --find-links");
    install.arg(target.join(TESTED_WHEEL));
    let browser = env::var_os(BROWSER).map(PathBuf::from).or_else(|| BROWSERS.into_iter().find_map(on_path));
    let names = std::fs::read_dir(root.join("tests")).expect("the source has tests").flatten();
    let mut files = Vec::from_iter(names.map(|file| file.file_name().to_string_lossy().into_owned()));
    files.retain(|name| name.starts_with("test_"));
    if browser.is_none() {
        skipped.push(format!("the console's tests, since there is no Chromium on PATH or in {BROWSER}"));
        files.retain(|name| !name.starts_with("test_console"));
    }
    let test = |file| {
        let mut tests = module(&format!("pytest tests/{file}"));
        tests.env("HARBORLINE_TEST_PROGRAM", target.join("debug/harborline"));
        tests.envs(browser.as_ref().map(|browser| (BROWSER, browser)));
        Job::new(format!("tests/{file}"), DRIVEN, tests).after("the Python package")
    };
    let step = |name, command| Job::new(name, Pace::Timed { cores: 1 }, command);
    let mut jobs = vec![
        step("a virtual environment", make),
        step("Python's tools", pip("-r tests/requirements.txt")).after("a virtual environment"),
        step(WHEEL, wheel).after("Python's tools"),
        step("the Python package", install).after(WHEEL),
        step("lints of the Python package's Rust", lints).after("the Python package"),
    ];
    jobs.extend(files.iter().map(test));
    jobs
}

/// The command that builds the Python package's wheel, when run in the source's root.
pub fn wheel(python: &Path, profile: &str, folder: &Path) -> Command {
    let mut pip = Command::new(python);
    pip.args("-m pip wheel --quiet --disable-pip-version-check ./clients/python --wheel-dir".split(' '));
    pip.arg(folder).env("MATURIN_PEP517_ARGS", format!("--profile {profile} --locked"));
    pip
}

pub fn checkers(root: &Path, skipped: &mut Vec<String>) -> Option<Job> {
    let Some(go) = on_path("go") else {
        skipped.push(
            "Porcupine and sumdb/tlog, the checkers that were written elsewhere, for lack of Go".into(),
        );
        return None;
    };
    let mut tests = Command::new("sh");
    tests.args(["-c", "cd checkers && exec \"$0\" test -count=1 ."]).arg(go);
    tests.env("HARBORLINE_TEST_PROGRAM", target(root).join("debug/harborline"));
    Some(Job::new("checkers that were written elsewhere", DRIVEN, tests))
}

pub fn python() -> Option<&'static str> {
    PYTHONS.into_iter().find(is_fit)
}

pub fn target(root: &Path) -> PathBuf {
    root.join(env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

fn is_fit(python: &&str) -> bool {
    let check = "import ensurepip, sys; assert sys.version_info >= (3, 11)";
    Command::new(python).args(["-c", check]).output().is_ok_and(|ran| ran.status.success())
}

pub fn on_path(name: &str) -> Option<PathBuf> {
    env::split_paths(&env::var_os("PATH")?).map(|dir| dir.join(name)).find(|path| path.is_file())
}
