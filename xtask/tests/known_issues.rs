//! The expected failures are the tests that the known issues and the threat model's stated limits name.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// What an issue's last cell starts with if no test shows it.
const NO_TEST: &str = "No test";

/// Each list's page and heading.
const LISTS: [(&str, &str); 5] = [
    ("docs/known-issues.md", "# Known issues"),
    ("docs/known-security-holes.md", "# Security holes"),
    ("docs/known-hangs.md", "# Crashes and hangs"),
    ("docs/other-known-issues.md", "# Other broken promises"),
    ("docs/design/threats.md", "## Stated limits"),
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn sources(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.filter(|path| !path.ends_with("target") && !path.ends_with(file!()));
    let all = paths.flat_map(|path| if path.is_dir() { sources(&path) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|extension| extension == "rs" || extension == "py"))
        .collect()
}

/// The name of the function that `line` begins, in Rust or Python.
fn function(line: &str) -> Option<&str> {
    let line = line.trim_start_matches("pub ").trim_start_matches("async ");
    line.strip_prefix("fn ").or(line.strip_prefix("def "))?.split(['(', '<']).next()
}

/// The functions that have `should_panic` or `xfail` above them, or `may_fail` in them.
fn expected_failures(source: &str) -> Vec<String> {
    let lines = Vec::from_iter(source.lines().map(str::trim).filter(|line| !line.starts_with("//")));
    let marked = |(at, line): (usize, &&str)| {
        if line.starts_with("#[should_panic") || line.contains("pytest.mark.xfail") {
            assert_ne!(*line, "#[should_panic]", "a failure of its set-up would pass: say what is expected");
            lines[at..].iter().copied().find_map(function)
        } else if line.contains("may_fail(") && function(line).is_none() {
            lines[..at].iter().copied().rev().find_map(function)
        } else {
            None
        }
    };
    lines.iter().enumerate().filter_map(marked).map(str::to_owned).collect()
}

/// The tests in the last column of the section's tables.
fn listed_tests(page: &str, heading: &str) -> Vec<String> {
    let section = page.split_once(&format!("{heading}\n")).expect("the page has the section").1;
    let level = heading.split_inclusive(' ').next().unwrap();
    let lines = Vec::from_iter(section.lines().take_while(|line| !line.starts_with(level)));
    let is_rule = |at: usize| lines.get(at).is_some_and(|line| line.starts_with("| ---"));
    let rows = (0..lines.len()).filter(|at| lines[*at].starts_with('|') && !is_rule(*at) && !is_rule(at + 1));
    let tests = |at: usize| {
        let cell = lines[at].trim_end_matches(['|', ' ']).rsplit('|').next().unwrap().trim();
        let tests = Vec::from_iter(cell.split('`').skip(1).step_by(2).map(str::to_owned));
        assert_eq!(
            tests.is_empty(),
            cell.starts_with(NO_TEST),
            "name a test, or say {NO_TEST:?}: {}",
            lines[at]
        );
        tests
    };
    rows.flat_map(tests).collect()
}

#[test]
fn every_known_issue_names_expected_failures_and_every_expected_failure_is_named() {
    let files =
        ["checkers", "clients", "crates", "tests", "xtask"].map(|dir| sources(&root().join(dir))).concat();
    let texts = files.iter().map(|path| fs::read_to_string(path).unwrap());
    let marked = BTreeSet::from_iter(texts.flat_map(|source| expected_failures(&source)));
    let [pages @ .., limits] = LISTS.map(|(page, heading)| {
        BTreeSet::from_iter(listed_tests(&fs::read_to_string(root().join(page)).unwrap(), heading))
    });
    let issues = BTreeSet::from_iter(pages.into_iter().flatten());
    assert!(issues.is_disjoint(&limits), "both a known issue and a stated limit: {:#?}", &issues & &limits);
    let listed = &issues | &limits;
    assert!(
        marked == listed,
        "expected to fail, and neither a known issue nor a stated limit: {:#?}\nlisted there, and not expected to fail: {:#?}",
        &marked - &listed,
        &listed - &marked
    );
}

#[test]
fn each_kind_of_mark_is_found_and_nothing_else() {
    let source = r#"
        #[should_panic(
            expected = "lost"
        )]
        #[tokio::test]
        async fn always() {}
        // #[should_panic(expected = "lost")]
        fn mended() {}
        fn sometimes() {
            may_fail("lost", || {});
        }
        @pytest.mark.xfail(strict=True, raises=KnownIssue)
        def test_in_python(federation):
        def test_that_passes():
    "#;
    assert_eq!(expected_failures(source), ["always", "sometimes", "test_in_python"]);
}

#[test]
fn only_the_last_column_of_the_known_issues_is_read() {
    let table = "| seen | test |\n| --- | --- |\n| `rekey` fails | `one`, `two` |\n| slow | No test yet |\n";
    let page = format!("\n## Known issues\n{table}\n## Next\n| a | `b` |\n");
    assert_eq!(listed_tests(&page, "## Known issues"), ["one", "two"]);
}
