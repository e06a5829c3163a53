//! The tests that the documents name exist, and their links lead somewhere.

#![allow(clippy::disallowed_methods, reason = "a test's own files meet no passing error")]

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

/// A name in code's type that has this many words is taken for a test's.
const WORDS_OF_A_TEST: usize = 5;

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().unwrap()
}

fn files(dir: &Path, extension: &str) -> Vec<PathBuf> {
    let is_ours =
        |name: &str| !name.starts_with('.') && !["target", "corpus", "node_modules"].contains(&name);
    let entries = fs::read_dir(dir).unwrap().map(Result::unwrap);
    let paths =
        entries.filter(|entry| is_ours(&entry.file_name().to_string_lossy())).map(|entry| entry.path());
    let all = paths.flat_map(|path| if path.is_dir() { files(&path, extension) } else { vec![path] });
    all.filter(|path| path.extension().is_some_and(|each| each == extension)).collect()
}

/// A page without its blocks of code.
fn prose(page: &Path) -> String {
    fs::read_to_string(page).unwrap().split("```").step_by(2).collect()
}

fn is_in_a_name(letter: char) -> bool {
    letter.is_ascii_alphanumeric() || letter == '_'
}

/// As GitHub makes them of the headings.
fn anchors(page: &Path) -> Vec<String> {
    let anchor = |heading: &str| {
        let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
        words.replace(|letter| !is_in_a_name(letter) && letter != '-', "")
    };
    prose(page).lines().filter(|line| line.starts_with('#')).map(anchor).collect()
}

fn leads_somewhere(page: &Path, link: &str) -> bool {
    let (file, anchor) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { page.to_owned() } else { page.with_file_name(file) };
    target.exists() && (anchor.is_empty() || anchors(&target).iter().any(|each| each == anchor))
}

#[test]
fn every_link_and_anchor_resolves() {
    let mut broken = Vec::new();
    for page in files(root(), "md") {
        let text = prose(&page);
        let links = text.split("](").skip(1).filter_map(|rest| rest.split(')').next());
        let own = links.filter(|link| !link.contains("://"));
        broken
            .extend(own.filter(|link| !leads_somewhere(&page, link)).map(|link| format!("{page:?}: {link}")));
    }
    assert!(broken.is_empty(), "{broken:#?}");
}

/// The journal also tells of tests that have since been replaced.
#[test]
fn every_test_that_is_named_outside_the_journal_exists() {
    let mut functions = BTreeSet::new();
    for (extension, keyword) in [("rs", "fn "), ("py", "def ")] {
        for source in files(root(), extension).iter().map(|path| fs::read_to_string(path).unwrap()) {
            let names =
                source.split(keyword).skip(1).flat_map(|rest| rest.split(|each| !is_in_a_name(each)).next());
            functions.extend(names.map(str::to_owned));
        }
    }
    let mut named = BTreeSet::new();
    for page in files(root(), "md").iter().filter(|page| !page.starts_with(root().join("journal"))) {
        let is_a_tests =
            |code: &&str| code.chars().all(is_in_a_name) && code.split('_').count() >= WORDS_OF_A_TEST;
        named.extend(prose(page).split('`').skip(1).step_by(2).filter(is_a_tests).map(str::to_owned));
    }
    assert!(named.len() > 100, "the documents' names were not found");
    assert!(named.is_subset(&functions), "there is no such test: {:#?}", &named - &functions);
}

#[test]
fn the_booking_paths_functions_are_in_their_files() {
    let (mut steps, mut missing) = (0, Vec::new());
    for row in prose(&root().join("docs/design/booking-path.md")).lines() {
        let [_, step, file, functions, ..] = Vec::from_iter(row.split('|').map(str::trim))[..] else {
            continue;
        };
        if step.parse::<u32>().is_err() {
            continue;
        }
        steps += 1;
        let (name, path) = file.trim_matches('`').split_once('/').unwrap();
        let source = fs::read_to_string(root().join(format!("crates/{name}/src/{path}"))).expect(file);
        for function in functions.split('`').skip(1).step_by(2).flat_map(|each| each.rsplit("::").next()) {
            if !['(', '<'].iter().any(|next| source.contains(&format!("fn {function}{next}"))) {
                missing.push(format!("step {step}: {function}"));
            }
        }
    }
    assert!(steps > 20, "the page's steps were not found");
    assert!(missing.is_empty(), "{missing:#?}");
}
