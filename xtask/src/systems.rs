//! The builds for other systems, and the packages, which tests/test_{windows,packages,from_git}.py then try.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::cargo;
use crate::dist::{WINDOWS, has_target, lacks, lacks_for_packages, lacks_for_windows};
use crate::outside::{WHEEL, target};
use crate::queue::{Job, Pace};

const MACOS: &str = "aarch64-apple-darwin";
const FOR_WINDOWS: &str = "the build for Windows";
const FOR_MACOS: &str = "the type check for macOS";
const FROM_GIT: &str = "cargo install from git";
const PACKAGES: &str = "the packages";

/// Commits the working tree to a repository of its own in `$0`, and installs from there. The dates are fixed, so the
/// same tree is not built twice.
const INSTALL: &str = r#"set -e
rm -rf "$0/tested/source.git"
git init --quiet --bare "$0/tested/source.git"
(
  export GIT_DIR="$0/tested/source.git" GIT_WORK_TREE=. GIT_AUTHOR_DATE='@0 +0000' GIT_COMMITTER_DATE='@0 +0000'
  git add --all
  git update-ref HEAD "$(git -c user.name=xtask -c user.email= commit-tree -m 'The working tree' "$(git write-tree)")"
)
cargo install --quiet --force --locked --git "file://$0/tested/source.git" harborline \
  --profile cheap --target-dir "$0" --root "$0/tested/installed"
"#;

/// Adds the builds that this machine can make, and has each test among `jobs` wait for its build. What the machine
/// cannot do is taken out of `jobs`, and added to `skipped`.
pub fn add_jobs(root: &Path, jobs: &mut Vec<Job>, skipped: &mut Vec<String>) -> Result<()> {
    let windows = cargo(&format!("build --locked --profile cheap --target {WINDOWS}"));
    let mut macos = cargo(&format!("check --locked --profile cheap --target {MACOS}"));
    // Nothing is linked, so the libraries' C need not be compiled, which would take Apple's SDK.
    macos.envs(["CC", "CXX", "AR"].map(|tool| (format!("{tool}_{}", MACOS.replace('-', "_")), "true")));
    let mut install = Command::new("sh");
    install.args(["-c", INSTALL]).arg(target(root));
    let mut packages = Command::new(std::env::current_exe()?);
    packages.args(["dist", "--tested"]);

    let job = |name, command| Job::new(name, Pace::Untimed, command);
    // Cargo runs the builds of one profile one at a time, and the longest test waits for this one.
    let later = |job: Job| if lacks_for_windows().is_empty() { job.after(FOR_WINDOWS) } else { job };
    jobs.extend([
        job(FOR_WINDOWS, windows),
        later(job(FOR_MACOS, macos)),
        later(job(FROM_GIT, install)),
        job(PACKAGES, packages).after(FOR_WINDOWS).after(WHEEL),
    ]);
    let tests = [
        ("tests/test_windows.py", FOR_WINDOWS),
        ("tests/test_packages.py", PACKAGES),
        ("tests/test_from_git.py", FROM_GIT),
    ];
    for job in jobs.iter_mut() {
        job.after.extend(tests.iter().filter(|(test, _)| job.name == *test).map(|(_, build)| build));
    }

    let [windows_test, packages_test, git_test] = tests.map(|(test, _)| test);
    let to_run_windows = [lacks_for_windows(), lacks(&["wine"])].concat();
    for (names, lacking) in [
        (&[FOR_WINDOWS][..], lacks_for_windows()),
        (&[windows_test], to_run_windows),
        (&[FOR_MACOS], Vec::from_iter((!has_target(MACOS)).then(|| format!("Rust's target {MACOS}")))),
        (&[FROM_GIT, git_test], lacks(&["git"])),
        (&[PACKAGES, packages_test], lacks_for_packages()),
    ] {
        if !lacking.is_empty() {
            skipped.push(format!("{}, for lack of {}", names[0], lacking.join(", ")));
            jobs.retain(|job| !names.contains(&&*job.name));
        }
    }
    Ok(())
}
