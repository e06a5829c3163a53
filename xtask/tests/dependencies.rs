//! What Harborline is built from: every library may be shipped with it, and each that a crate names is used.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::Value;
use spdx::{Expression, ParseMode};

/// None of these reaches beyond the library's own files.
const LICENCES: [&str; 11] = [
    "Apache-2.0",
    "BSD-2-Clause",
    "BSD-3-Clause",
    "CC0-1.0",
    "CDLA-Permissive-2.0",
    "ISC",
    "MIT",
    "MPL-2.0",
    "Unicode-3.0",
    "Unlicense",
    "Zlib",
];

/// Every package in the lock file, whatever system it is for.
fn packages() -> Vec<Value> {
    let arguments = ["metadata", "--format-version=1", "--locked"];
    let ran = Command::new(env!("CARGO")).args(arguments).output().unwrap();
    assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
    serde_json::from_slice::<Value>(&ran.stdout).unwrap()["packages"].as_array().unwrap().clone()
}

fn is_allowed(terms: &str) -> bool {
    Expression::parse_mode(terms, ParseMode::LAX).is_ok_and(|terms| {
        terms.evaluate(|term| term.license.id().is_some_and(|id| LICENCES.contains(&id.name)))
    })
}

fn source(path: &Path) -> String {
    if path.is_dir() {
        fs::read_dir(path).unwrap().map(|entry| source(&entry.unwrap().path())).collect()
    } else if path.extension().is_some_and(|extension| extension == "rs") {
        fs::read_to_string(path).unwrap()
    } else {
        String::new()
    }
}

/// Whether some path in `source` starts with `name`.
fn uses(source: &str, name: &str) -> bool {
    let continues = |last: char| last.is_alphanumeric() || "_:".contains(last);
    source.match_indices(&format!("{name}::")).any(|(at, _)| !source[..at].ends_with(continues))
}

#[test]
fn every_library_has_a_licence_that_lets_it_be_shipped() {
    assert!(!is_allowed("MIT AND GPL-3.0-only") && !is_allowed(""));
    for package in packages() {
        let terms = package["license"].as_str().unwrap_or_default();
        assert!(is_allowed(terms), "{} is under {terms:?}", package["name"]);
    }
}

#[test]
fn no_crate_names_a_library_that_it_does_not_use() {
    for package in packages().iter().filter(|package| package["source"].is_null()) {
        let dir = Path::new(package["manifest_path"].as_str().unwrap()).parent().unwrap();
        let (shipped, all) = (source(&dir.join("src")), source(dir));
        for library in package["dependencies"].as_array().unwrap() {
            let name = library["rename"].as_str().or(library["name"].as_str()).unwrap().replace('-', "_");
            let source = if library["kind"].is_null() { &shipped } else { &all };
            assert!(uses(source, &name), "{} does not use {name}", package["name"]);
        }
    }
}

/// Whether the program, the Python package and the simulation are built with this feature of `proofs`.
fn built_with(feature: &str) -> [bool; 3] {
    ["harborline", "harborline-python", "harborline-sim"].map(|package| {
        let arguments = ["tree", "--locked", "--edges=normal", "--format={p} {f}", "--package", package];
        let ran = Command::new(env!("CARGO")).args(arguments).output().unwrap();
        assert!(ran.status.success(), "{}", String::from_utf8_lossy(&ran.stderr));
        let tree = String::from_utf8(ran.stdout).unwrap();
        let proofs = tree.lines().find(|line| line.contains("harborline-proofs")).unwrap();
        proofs.split([' ', ',']).any(|word| word == feature)
    })
}

#[test]
fn only_tests_are_built_with_the_simulations_shortcut_past_signature_checks() {
    assert_eq!(built_with("memo"), [false, false, true]);
}

#[test]
fn only_tests_are_built_with_the_next_release() {
    assert_eq!(built_with("next-release"), [false, false, true]);
}
