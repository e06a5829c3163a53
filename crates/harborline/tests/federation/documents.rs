//! The documents' own examples. Every `sh` block is run, in order, and must end as its comments say.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use crate::harness::{Ran, run};

/// The test run has built the program, and is not to start another test run.
const PREFACE: &str = r#"
set -Eeuo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
trap 'code=$?; trap "" TERM; kill 0; wait; exit $code' EXIT
trap 'exit 1' TERM
cargo() { if [ "$1" = run ]; then shift 3; harborline "$@"; fi; }
"#;

/// Those in a group go on from each other, in one shell.
const GROUPS: [&[&str]; 2] = [&["README.md"], &["docs/first-day.md", "docs/runbook.md"]];

/// Only the flags of such an example are checked, unless `cargo xtask test --skip-nothing` asks for more.
const SLOW: &str = "# takes minutes";

fn is_thorough() -> bool {
    std::env::var_os("HARBORLINE_TEST_SLOW_EXAMPLES").is_some()
}

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap()
}

fn examples(document: &str) -> String {
    let text = fs::read_to_string(root().join(document)).unwrap();
    let blocks = text.split("```sh\n").skip(1).map(|block| block.split("```").next().unwrap());
    let line = |line: &str| match line.split_once("# exits with ") {
        Some((command, code)) => format!("code=0; {command} || code=$?; [ $code = {code} ]\n"),
        None => match line.split_once("# stays in the foreground") {
            Some((command, _)) => format!("grep -m1 ^ready <({command})\n"),
            None if !is_thorough() => line.replace(SLOW, "--help") + "\n",
            None => format!("{line}\n"),
        },
    };
    blocks.flat_map(str::lines).map(line).collect()
}

fn follow(documents: &[&str]) -> (Ran, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let mut script =
        documents.iter().map(|document| examples(document)).collect::<String>().replace("/tmp/", "./");
    // Loopback has addresses to spare, so the documents' own ports are free on one of them.
    let host = format!("127.77.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    if TcpListener::bind((host.as_str(), 0)).is_ok() {
        script = script.replace("127.0.0.1:", &format!("{host}:"));
    }
    let program = Path::new(env!("CARGO_BIN_EXE_harborline")).parent().unwrap();
    let path = format!("{}:{}", program.display(), std::env::var("PATH").unwrap());
    let mut shell = Command::new("bash");
    shell
        .env_clear()
        .env("PATH", path)
        .current_dir(dir.path())
        .process_group(0)
        .stdin(std::process::Stdio::null());
    // A shell acts on a signal only between commands, or while it waits.
    shell.args(["-c", &format!("{PREFACE}({script}\n:) & wait $!")]);
    let ran = if script.contains(SLOW) { Ran::from(shell.output().unwrap()) } else { run(&mut shell) };
    (ran, dir)
}

#[test]
fn the_readme_works() {
    follow(GROUPS[0]).0.says(0, "ready at height");
}

#[test]
fn four_brokers_found_book_invite_revoke_and_recover_as_the_documents_say() {
    let (ran, dir) = follow(GROUPS[1]);
    for words in [
        "Warning: acme and bolt together hold 50%",
        "2,dock/ORD-17/2027-01-04/0800,taken,",
        "3,dock/ORD-17/2027-01-04/0900,free,",
        "3,dock/ORD-17/2027-01-04/0900,booked,",
        "this signing key may not write",
        "waiting for cargo-office, drays-office",
        "only 2 of the 4 stake",
    ] {
        ran.says(0, words);
    }

    let read = |name: &str| String::from_utf8_lossy(&fs::read(dir.path().join(name)).unwrap()).into_owned();
    assert!(read("acme.root").starts_with("age-encryption.org/v1"));
    let (secrets, said) = (read("acme/secrets.toml"), [read("acme/peer.log"), ran.out, ran.errors].concat());
    for (name, secret) in secrets.parse::<toml::Table>().unwrap() {
        assert!(name == "federation" || !said.contains(secret.as_str().unwrap()), "{name} was printed");
    }
    // Not every machine has systemd.
    if let Ok(checked) =
        Command::new("systemd-analyze").arg("verify").arg(dir.path().join("harborline.service")).output()
    {
        let errors = String::from_utf8_lossy(&checked.stderr);
        assert!(checked.status.success() && !errors.contains("harborline.service"), "{errors}");
    }
}

#[test]
fn the_other_documents_work() {
    let pages = fs::read_dir(root().join("docs"))
        .unwrap()
        .map(|page| format!("docs/{}", page.unwrap().file_name().display()));
    for page in pages.filter(|page| page.ends_with(".md") && !GROUPS.concat().contains(&page.as_str())) {
        follow(&[&page]).0.says(0, "");
    }
}
