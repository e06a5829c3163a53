//! The shape of the source: crates depend only downward, and the two at the bottom do no I/O.

#![allow(clippy::disallowed_methods, reason = "a test's own files meet no passing error")]

use std::fs;
use std::path::{Path, PathBuf};

/// From the top down. A crate may use only those in a later row.
const LAYERS: [&[&str]; 12] = [
    &["hostile"],
    &["harborline"],
    &["testbed"],
    &["operator"],
    &["gateway"],
    &["home"],
    &["load", "sim", "freight"],
    &["peer", "client"],
    &["store", "links", "fixtures"],
    &["system"],
    &["protocol"],
    &["fair", "proofs"],
];

/// Clocks, sockets, disks, threads and the system's randomness. One of these would keep a seed from replaying a run.
const IMPURE: [&str; 15] = [
    "Instant",
    "SystemTime",
    "std::net",
    "std::fs",
    "std::thread",
    "std::process",
    "std::env",
    "std::os",
    "stdin",
    "println!",
    "rand::rng",
    "rand::random",
    "getrandom",
    "tokio",
    "rayon",
];

fn crates() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("..")
}

fn layer(name: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&name))
}

fn dependencies(dir: &Path) -> Vec<String> {
    let manifest: toml::Table = fs::read_to_string(dir.join("Cargo.toml")).unwrap().parse().unwrap();
    manifest["dependencies"].as_table().unwrap().keys().cloned().collect()
}

fn sources(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| path.file_stem().is_some_and(|stem| stem != "tests"));
    paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] }).collect()
}

/// The text with `use std::{a, b}` spelled out as `std::a std::b`, so that a search finds either form.
fn spelled_out(text: &str) -> String {
    let grouped = text.split("use std::{").skip(1).flat_map(|rest| rest.split(';').next());
    let names = grouped.flat_map(|group| group.split(',')).map(|name| format!(" std::{}", name.trim()));
    text.to_owned() + &names.collect::<String>()
}

#[test]
fn crates_depend_only_downward() {
    let entries = [crates(), crates().join("testing")].into_iter().flat_map(|dir| fs::read_dir(dir).unwrap());
    for dir in entries.map(|entry| entry.unwrap().path()).filter(|dir| !dir.ends_with("testing")) {
        let name = dir.file_name().unwrap().to_string_lossy();
        let own = layer(&name).unwrap_or_else(|| panic!("give {name} a layer"));
        for used in dependencies(&dir) {
            assert!(layer(&used).is_none_or(|layer| layer > own), "{name} may not use {used}");
        }
    }
}

#[test]
fn protocol_and_proofs_touch_no_clock_socket_disk_or_thread() {
    for name in ["protocol", "proofs", "fair"] {
        assert!(
            !dependencies(&crates().join(name)).iter().any(|used| IMPURE.contains(&used.as_str())),
            "{name}"
        );
        for path in sources(&crates().join(name).join("src")) {
            let text = fs::read_to_string(&path).unwrap();
            let shipped = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
            let code: Vec<_> = shipped.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
            let code = spelled_out(&code.join("\n"));
            for word in IMPURE {
                assert!(!code.contains(word), "{} uses {word}", path.display());
            }
        }
    }
}

#[test]
fn freights_rules_and_revisions_wait_for_nothing_and_read_no_clock() {
    for path in ["rules", "replay"].iter().flat_map(|name| sources(&crates().join("freight/src").join(name)))
    {
        let text = fs::read_to_string(&path).unwrap();
        let shipped = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        let code: Vec<_> = shipped.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
        let code = spelled_out(&code.join("\n"));
        for word in IMPURE.into_iter().chain(["async ", "Freight", "Tx", "Snapshot", "random()", "entropy"]) {
            assert!(!code.contains(word), "{} uses {word}", path.display());
        }
    }
}

#[test]
fn only_the_system_crate_names_an_operating_system() {
    let mut found = Vec::new();
    for name in LAYERS.concat().into_iter().filter(|name| *name != "system" && crates().join(name).exists()) {
        for path in sources(&crates().join(name).join("src")) {
            let text = fs::read_to_string(&path).unwrap();
            let shipped = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
            let shipped = shipped.trim_end_matches("#[cfg(target_os = \"linux\")]\n");
            let words =
                ["std::os::", "rustix", "cfg(unix", "cfg!(unix", "not(unix", "(windows)", "target_os"];
            let lines = shipped.lines().filter(|line| words.iter().any(|word| line.contains(word)));
            found.extend(lines.map(|line| format!("{name}: {line}")));
        }
    }
    // A trait of the gateway's own is implemented for Tokio's `UnixStream`.
    assert_eq!(found, ["gateway: #[cfg(unix)]"]);
}

/// A program that uses these may fork, and each child would draw the same numbers from its copy of the generator.
#[test]
fn no_library_takes_a_key_a_nonce_or_an_id_from_the_threads_generator() {
    for name in ["links", "client", "freight", "../clients/python"] {
        for path in sources(&crates().join(name).join("src")) {
            let text = fs::read_to_string(&path).unwrap();
            let shipped = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
            for call in ["rand::rng(", "rand::random(", "rand::random::", "rand::fill(", "make_rng"] {
                assert!(!shipped.contains(call), "{} has {call}: use `entropy`", path.display());
            }
        }
    }
}
