//! What differs between protocol versions is named in `proofs/src/rules.rs`, and the program compares versions nowhere else.

use std::path::Path;
use std::process::Command;

#[test]
fn no_code_compares_protocol_versions() {
    let version = r"(\w+::)?Protocol::V[0-9]+";
    let comparison = format!(r"( [<>]=? | [=!]= ){version}|{version} ([<>]=?|[=!]=|=>) ");
    let crates = Path::new(env!("CARGO_MANIFEST_DIR")).join("../crates");
    let sources = crates.read_dir().unwrap().map(|each| each.unwrap().path().join("src"));
    let mut grep = Command::new("grep");
    grep.args(["-rnE", &comparison]).args(sources.filter(|source| source.try_exists().unwrap()));
    let found = grep.output().unwrap();
    let lines = String::from_utf8_lossy(&found.stdout);
    assert_eq!(found.status.code(), Some(1), "name a `Rule`, and ask `Protocol::has`:\n{lines}");
}
