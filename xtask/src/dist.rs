//! The packages that users install, made on Linux with the system's own archivers.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf, absolute};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

use crate::outside::{self, on_path, python, target};
use crate::{cargo, output};

pub const WINDOWS: &str = "x86_64-pc-windows-gnu";
const VERSION: &str = env!("CARGO_PKG_VERSION");
const ARCHIVERS: [&str; 5] = ["dpkg-deb", "dpkg-shlibdeps", "sha256sum", "tar", "zip"];
const DOCUMENTS: [&str; 7] =
    ["README.md", "ARCHITECTURE.md", "CHANGELOG.md", "LICENSE-APACHE", "LICENSE-MIT", "docs", "monitoring"];

#[derive(clap::Args)]
pub struct Args {
    /// Cargo's profile. `dist` builds a slightly quicker program, and takes much longer
    #[arg(long, default_value = "release")]
    profile: String,
    /// Package what `cargo xtask test` has built, into target/tested/packages
    #[arg(long, conflicts_with = "profile")]
    tested: bool,
}

/// Whether Rust has the standard library of `triple`.
pub fn has_target(triple: &str) -> bool {
    let folder = output(Command::new("rustc").args(["--print", "target-libdir", "--target", triple]));
    folder.is_ok_and(|folder| Path::new(folder.trim()).is_dir())
}

/// What this machine lacks to build for Windows.
pub fn lacks_for_windows() -> Vec<String> {
    let mut lacking = lacks(&["x86_64-w64-mingw32-gcc"]);
    lacking.extend((!has_target(WINDOWS)).then(|| format!("Rust's target {WINDOWS}")));
    lacking
}

/// What this machine lacks to make every package.
pub fn lacks_for_packages() -> Vec<String> {
    let python = python().is_none().then(|| "Python 3.11 or later".to_owned());
    [lacks_for_windows(), lacks(&ARCHIVERS), Vec::from_iter(python)].concat()
}

pub fn lacks(programs: &[&str]) -> Vec<String> {
    programs.iter().filter(|name| on_path(name).is_none()).map(|name| name.to_string()).collect()
}

pub fn run(root: &Path, args: &Args) -> Result<()> {
    let lacking = lacks_for_packages();
    ensure!(lacking.is_empty(), "this machine lacks {}: see docs/guide/install.md", lacking.join(", "));
    let target = target(root);
    let packages = target.join(if args.tested { "tested/packages" } else { "packages" });
    // The old packages stay until all the new ones are whole.
    let work = packages.with_extension("work");
    _ = fs::remove_dir_all(&work);
    let made = work.join("made");
    fs::create_dir_all(&made)?;

    let [linux, windows] = if args.tested {
        output(Command::new("cp").arg("-R").arg(target.join(outside::TESTED_WHEEL).join(".")).arg(&made))?;
        [target.join("debug/harborline"), target.join(WINDOWS).join("cheap/harborline.exe")]
    } else {
        let programs =
            [build(root, &args.profile, &[])?, build(root, &args.profile, &["--target", WINDOWS])?];
        let python = python().expect("it was found above");
        output(outside::wheel(python.as_ref(), &args.profile, &made).current_dir(root))?;
        programs
    };
    let notices = notices(root)?;
    let lay_out = |program: &Path, programs: &str, documents: &str| {
        let [programs, documents] = [programs, documents].map(|folder| work.join(folder));
        fs::create_dir_all(&programs).and_then(|()| fs::create_dir_all(&documents))?;
        output(Command::new("cp").arg(program).arg(programs))?;
        output(Command::new("cp").arg("-R").args(DOCUMENTS).arg(&documents).current_dir(root))?;
        fs::write(documents.join("THIRD-PARTY.txt"), &notices)?;
        run_in(&work, "chmod -R u=rwX,go=rX .")
    };

    let name = format!("harborline-{VERSION}-linux-{}", std::env::consts::ARCH);
    lay_out(&linux, &name, &name)?;
    run_in(
        &work,
        &format!("tar --create --gzip --sort=name --owner=0 --group=0 --file made/{name}.tar.gz {name}"),
    )?;

    // Windows unpacks a zip into a folder of the zip's name.
    lay_out(&windows, "windows", "windows")?;
    run_in(&work.join("windows"), &format!("zip -qrX ../made/harborline-{VERSION}-windows-x86_64.zip ."))?;

    fs::create_dir_all(work.join("deb/DEBIAN"))?;
    lay_out(&linux, "deb/usr/bin", "deb/usr/share/doc/harborline")?;
    let copyright = "umask 022; cat LICENSE-MIT LICENSE-APACHE THIRD-PARTY.txt > copyright";
    output(
        Command::new("sh").args(["-c", copyright]).current_dir(work.join("deb/usr/share/doc/harborline")),
    )?;
    fs::write(work.join("deb/DEBIAN/control"), control(&work)?)?;
    run_in(&work, "dpkg-deb --root-owner-group -Zgzip --build deb made")?;

    output(Command::new("sh").args(["-c", "sha256sum harborline* > SHA256SUMS"]).current_dir(&made))?;
    _ = fs::remove_dir_all(&packages);
    #[allow(clippy::disallowed_methods, reason = "the build tool does not depend on the program's crates")]
    fs::rename(made, &packages)?;
    fs::remove_dir_all(work)?;
    print!("{}:\n{}", absolute(&packages)?.display(), fs::read_to_string(packages.join("SHA256SUMS"))?);
    Ok(())
}

fn run_in(folder: &Path, line: &str) -> Result<String> {
    let (program, arguments) = line.split_once(' ').expect("each command has arguments");
    output(Command::new(program).args(arguments.split(' ')).current_dir(folder))
}

/// Builds the program, and returns its path.
fn build(root: &Path, profile: &str, flags: &[&str]) -> Result<PathBuf> {
    let mut build = cargo("build --locked --message-format=json-render-diagnostics --profile");
    let messages = output(build.arg(profile).args(flags).current_dir(root))?;
    let program = |line| Some(serde_json::from_str::<Value>(line).ok()?["executable"].as_str()?.into());
    messages.lines().find_map(program).context("Cargo built no program")
}

/// The control file of the Debian package that is laid out in `work/deb`.
fn control(work: &Path) -> Result<String> {
    // dpkg-shlibdeps runs only where this file exists.
    fs::create_dir(work.join("debian")).and_then(|()| fs::write(work.join("debian/control"), ""))?;
    let libraries = run_in(work, "dpkg-shlibdeps -O deb/usr/bin/harborline")?;
    let size = run_in(work, "du --summarize --apparent-size -k deb/usr")?;
    Ok(format!(
        "Package: harborline
Version: {VERSION}
Architecture: {}
Depends: {}
Installed-Size: {}
Section: database
Priority: optional
Maintainer: The Harborline project <maintainers@harborline.invalid>
Description: Byzantine-tolerant transactional key-value store
 Rival freight brokers run it on their own machines to book dock slots.
",
        run_in(work, "dpkg --print-architecture")?.trim(),
        libraries.trim().trim_start_matches("shlibs:Depends="),
        size.split_whitespace().next().unwrap_or_default(),
    ))
}

/// The licences of the libraries in the lock file, most of which ask that their text goes with a built program.
fn notices(root: &Path) -> Result<String> {
    let metadata = output(cargo("metadata --format-version=1 --locked").current_dir(root))?;
    let metadata: Value = serde_json::from_str(&metadata)?;
    let packages = metadata["packages"].as_array().context("Cargo listed no packages")?;
    let mut notices =
        String::from("Harborline is built and tested with these Rust libraries, unchanged.\n\n");
    let mut users_by_text = BTreeMap::<String, BTreeSet<&str>>::new();
    for library in packages.iter().filter(|package| !package["source"].is_null()) {
        let field = |name| library[name].as_str().unwrap_or_default();
        notices += &(["name", "version", "license", "repository"].map(field).join("  ") + "\n");
        for file in fs::read_dir(Path::new(field("manifest_path")).with_file_name(""))? {
            let file = file?;
            let name = file.file_name().to_string_lossy().to_uppercase();
            if ["LICEN", "COPY", "NOTICE"].iter().any(|start| name.starts_with(start))
                && file.path().is_file()
            {
                let text = String::from_utf8_lossy(&fs::read(file.path())?).into_owned();
                users_by_text.entry(text).or_default().insert(field("name"));
            }
        }
    }
    let section = |(text, users)| format!("\n======== {}\n\n{text}", Vec::from_iter(users).join(", "));
    Ok(notices + &users_by_text.into_iter().map(section).collect::<String>())
}
