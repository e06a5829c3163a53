//! The documents' own examples. Every `sh` block is run, in order, and must end as its comments say.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use crate::harness::{Ran, run_waiting};

/// The test run has built the program, and is not to start another test run.
const PREFACE: &str = r#"
set -Eeuo pipefail
trap 'echo "failed: $BASH_COMMAND" >&2' ERR
trap 'code=$?; trap "" TERM; kill 0; wait; exit $code' EXIT
trap 'exit 1' TERM
cargo() { if [ "$1" = run ]; then shift 3; harborline "$@"; fi; }
"#;

/// Those in a group go on from each other, in one shell.
const GROUPS: [&[&str]; 5] = [
    &["README.md"],
    &[
        "docs/guide/first-day.md",
        "docs/guide/stolen-laptop.md",
        "docs/guide/runbook.md",
        "docs/guide/upgrade.md",
        "docs/guide/lost-disk.md",
        "docs/guide/root-key.md",
        "docs/guide/recovery.md",
    ],
    &["docs/guide/office.md"],
    &["docs/guide/programs.md"],
    &["docs/reference/checks.md"],
];

/// Only the flags of such an example are checked, unless `cargo xtask test --skip-nothing` asks for more.
const SLOW: &str = "# takes minutes";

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
            None if !fixtures::skips_nothing() => line.replace(SLOW, "--help") + "\n",
            None => format!("{line}\n"),
        },
    };
    blocks.flat_map(str::lines).map(line).collect()
}

fn follow(documents: &[&str]) -> (Ran, tempfile::TempDir) {
    let mut script =
        documents.iter().map(|document| examples(document)).collect::<String>().replace("/tmp/", "./");
    // Loopback has addresses to spare, so the documents' own ports are free on one of them.
    let host = format!("127.77.{}.{}", rand::random::<u8>(), rand::random_range(1..255));
    if TcpListener::bind((host.as_str(), 0)).is_ok() {
        script = script.replace("127.0.0.1:", &format!("{host}:"));
    }
    run_script(Command::new("bash"), &script)
}

/// How long the commands of `script` wait for leases to end.
fn waits(script: &str) -> Duration {
    let replaces_a_key = |line: &&str| {
        ["harborline revoke ", "harborline rekey ", " --replacing "].iter().any(|words| line.contains(words))
            && !line.contains("--retire")
    };
    Duration::from_secs(61) * script.lines().filter(replaces_a_key).count() as u32
}

fn run_script(mut shell: Command, script: &str) -> (Ran, tempfile::TempDir) {
    let dir = tempfile::tempdir().unwrap();
    let program = Path::new(env!("CARGO_BIN_EXE_harborline")).parent().unwrap();
    let path = format!("{}:{}:/usr/sbin", program.display(), std::env::var("PATH").unwrap());
    shell
        .env_clear()
        .env("PATH", path)
        .current_dir(dir.path())
        .process_group(0)
        .stdin(std::process::Stdio::null());
    // A shell acts on a signal only between commands, or while it waits.
    shell.args(["-c", &format!("{PREFACE}({script}\n:) & wait $!")]);
    let ran = if script.contains(SLOW) {
        Ran::from(shell.output().unwrap())
    } else {
        run_waiting(&mut shell, waits(script))
    };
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
        "Not booked: bolt has door 1",
        "So bolt held door \"1\" at \"ORD-17\"",
        "3 in all (proved complete",
        "has 6 of its 26 pallets left",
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

/// It takes three of the four to go on, so while either relay is down both peers behind NAT are voting. Then one
/// of them is given another address by its provider.
const WITHOUT_EACH_RELAY: &str = r#"
for firm in acme cargo drays; do harborline doctor --dir $firm; done
for firm in acme bolt; do
  kill -KILL $(cat $firm/lock)
  harborline book dock/NAT/without/$firm "booked without $firm" --dir cargo
  harborline get dock/NAT/without/$firm --dir drays
  harborline peer --dir $firm &
  harborline status --wait 100 --dir $firm
done
harborline stop --dir bolt
ip -n cargo-nat address flush dev outside
ip -n cargo-nat address add 198.51.100.33/24 dev outside
harborline book dock/NAT/moved/0800 'booked after a move' --dir cargo
harborline get dock/NAT/moved/0800 --dir drays
for home in cargo drays ann; do
  ip netns exec $home-nat nft list counter ip router strays | grep 'packets 0 '    # it tried no outside service
done
"#;

#[test]
fn the_first_day_works_with_two_brokers_and_the_laptop_behind_nat() {
    if std::env::var_os("HARBORLINE_TEST_NETWORKS").is_none() {
        return fixtures::skip(
            "the peers behind NAT, which `cargo xtask test` runs where it can make networks",
        );
    }
    let page = fs::read_to_string(root().join(GROUPS[1][0])).unwrap();
    let real = page.split_once("## On a real network").unwrap().1.split("```").nth(1).unwrap();
    let start = |line: &str| line.split_whitespace().take(3).collect::<String>();
    // The second page revokes the laptop.
    let rehearsal = examples(GROUPS[1][0]) + &examples(GROUPS[1][1]);
    let in_place_of = |line| real.lines().find(|real| start(real) == start(line)).unwrap_or(line);
    let script = rehearsal.lines().map(in_place_of).collect::<Vec<_>>().join("\n");
    assert!(!script.contains("127.0.0.1"), "{script}");

    let mut shell = Command::new("unshare");
    shell.args(["--map-root-user", "--net", "--mount", "bash"]);
    let (ran, dir) = run_script(shell, &[include_str!("networks.sh"), &script, WITHOUT_EACH_RELAY].concat());
    for words in [
        "serving 64 shards",
        "this signing key may not write",
        "it relays at acme.example:7400",
        "it answers at via/acme.example:7400,bolt.example:7400",
        "booked without acme",
        "booked without bolt",
        "booked after a move",
    ] {
        ran.says(0, words);
    }
    let settings = fs::read_to_string(dir.path().join("ann/settings.toml")).unwrap();
    assert!(settings.contains("address = \"via/acme.example:7400"), "{settings}");
}

fn follow_alone(page: &str) {
    if examples(page).contains("curl ") && Command::new("curl").arg("--version").output().is_err() {
        return fixtures::skip(&format!("{page}, for lack of curl"));
    }
    follow(&[page]).0.says(0, "");
}

#[test]
fn the_office_guide_works() {
    follow_alone(GROUPS[2][0]);
}

#[test]
fn the_guide_for_programs_works() {
    follow_alone(GROUPS[3][0]);
}

#[test]
fn the_example_among_the_promises_works() {
    follow_alone(GROUPS[4][0]);
}

/// The pages in `folder` and below it.
fn pages(folder: &str) -> Vec<String> {
    let paths = fs::read_dir(root().join(folder))
        .unwrap()
        .map(|entry| format!("{folder}/{}", entry.unwrap().file_name().display()));
    let all = paths.flat_map(|path| if root().join(&path).is_dir() { pages(&path) } else { vec![path] });
    all.filter(|path| path.ends_with(".md")).collect()
}

#[test]
fn the_other_documents_work() {
    for page in pages("docs").iter().filter(|page| !GROUPS.concat().contains(&page.as_str())) {
        follow_alone(page);
    }
}
