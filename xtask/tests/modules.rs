//! No module is in a cycle with its siblings, in any crate and at any depth.
//!
//! A module depends on a sibling if it, or a module within it, has a path into that sibling. Paths are followed through
//! the `use` items of the modules on the way. A parent and its children may use each other, and tests are left out.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use proc_macro2::{Delimiter, TokenStream, TokenTree};

/// A path from the crate's root.
type Name = Vec<String>;

#[derive(Default)]
struct Module {
    /// Every path in the file, as it is written there.
    paths: Vec<Name>,
    /// What the file's `use` items bind.
    imports: BTreeMap<String, Name>,
}

type Crate = BTreeMap<Name, Module>;

/// For each module of one parent, the siblings that it uses, and the paths by which it does.
type Graph = BTreeMap<String, BTreeMap<String, BTreeSet<String>>>;

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

impl Module {
    fn scan(&mut self, stream: TokenStream, prefix: &[String], mut is_use: bool) {
        let (mut path, mut colons, mut is_alias) = (prefix.to_vec(), 0, false);
        let mut tokens = stream.into_iter();
        while let Some(token) = tokens.next() {
            match token {
                TokenTree::Punct(mark) if mark.as_char() == ':' => {
                    colons += 1;
                    continue;
                }
                TokenTree::Ident(word) if is_alias => {
                    self.imports.insert(word.to_string(), path.clone());
                    self.end(&mut path, prefix, false);
                    is_alias = false;
                }
                TokenTree::Ident(word) if is_use && word == "as" => is_alias = true,
                TokenTree::Ident(word) if colons == 2 => path.push(word.to_string()),
                TokenTree::Group(group) if colons == 2 => {
                    self.scan(group.stream(), &std::mem::replace(&mut path, prefix.to_vec()), is_use)
                }
                other => {
                    self.end(&mut path, prefix, is_use);
                    match other {
                        TokenTree::Ident(word) if word == "use" => is_use = true,
                        TokenTree::Ident(word) => path.push(word.to_string()),
                        TokenTree::Group(group) if group.to_string().replace(' ', "") == "[cfg(test)]" => {
                            tokens.find(ends_an_item);
                        }
                        TokenTree::Group(group) => self.scan(group.stream(), &[], false),
                        other => is_use &= !ends_an_item(&other),
                    }
                }
            }
            colons = 0;
        }
        self.end(&mut path, prefix, is_use);
    }

    fn end(&mut self, path: &mut Name, prefix: &[String], is_use: bool) {
        let path = std::mem::replace(path, prefix.to_vec());
        if path.len() > prefix.len().max(1) {
            let path = Vec::from_iter(path.into_iter().filter(|word| word != "self"));
            if is_use {
                self.imports.insert(path.last().unwrap().clone(), path.clone());
            }
            self.paths.push(path);
        }
    }
}

fn ends_an_item(token: &TokenTree) -> bool {
    match token {
        TokenTree::Group(group) => group.delimiter() == Delimiter::Brace,
        TokenTree::Punct(mark) => mark.as_char() == ';',
        _ => false,
    }
}

fn parse(sources: impl IntoIterator<Item = (PathBuf, String)>) -> Crate {
    let module = |(file, text): (PathBuf, String)| {
        let mut name = Vec::from_iter(file.with_extension("").iter().map(|part| part.display().to_string()));
        name.retain(|part| part != "mod" && part != "lib");
        let mut module = Module::default();
        module.scan(text.parse().unwrap(), &[], false);
        (name, module)
    };
    sources.into_iter().map(module).filter(|(name, _)| !name.iter().any(|part| part == "tests")).collect()
}

/// The module that defines what `path` names in `from`.
fn resolve(modules: &Crate, from: &[String], path: &[String]) -> Name {
    let Some((first, rest)) = path.split_first() else { return from.to_vec() };
    let child = [from, &path[..1]].concat();
    let import = modules.get(from).and_then(|module| module.imports.get(first));
    match (first.as_str(), import) {
        ("crate", _) => resolve(modules, &[], rest),
        ("self", _) => resolve(modules, from, rest),
        ("super", _) => resolve(modules, &from[..from.len().saturating_sub(1)], rest),
        _ if modules.contains_key(&child) => resolve(modules, &child, rest),
        (_, Some(import)) if import[0] != *first => resolve(modules, from, &[import, rest].concat()),
        _ => from.to_vec(),
    }
}

fn reachable<'a>(graph: &'a Graph, from: &String) -> BTreeSet<&'a String> {
    let (mut seen, mut next) = (BTreeSet::new(), vec![graph.get(from)]);
    while let Some(used) = next.pop() {
        let new = used.into_iter().flat_map(BTreeMap::keys).filter(|module| seen.insert(*module));
        next.extend(new.map(|module| graph.get(module)));
    }
    seen
}

/// Each cycle as `PARENT: MODULE MODULE ...`, with its edges.
fn cycles(root: &str, modules: &Crate) -> BTreeMap<String, Vec<String>> {
    let mut graphs = BTreeMap::<&[String], Graph>::new();
    for (from, path) in
        modules.iter().flat_map(|(name, module)| module.paths.iter().map(move |path| (name, path)))
    {
        let to = resolve(modules, from, path);
        if let Some(at) = from.iter().zip(&to).position(|(one, other)| one != other) {
            let used = graphs.entry(&from[..at]).or_default().entry(from[at].clone()).or_default();
            used.entry(to[at].clone()).or_default().insert(path.last().unwrap().clone());
        }
    }
    let mut found = BTreeMap::new();
    for (parent, graph) in &graphs {
        for module in graph.keys() {
            let mut members = Vec::from_iter(reachable(graph, module).into_iter().cloned());
            members.retain(|other| reachable(graph, other).contains(module));
            let edges = members.iter().flat_map(|from| graph[from].iter().map(move |edge| (from, edge)));
            let edges = edges.filter(|(_, (to, _))| members.contains(to));
            let edges =
                Vec::from_iter(edges.map(|(from, (to, names))| format!("  {from} -> {to}: {names:?}")));
            if !edges.is_empty() {
                let parent = [&[root.to_owned()], *parent].concat().join("::");
                found.insert(format!("{parent}: {}", members.join(" ")), edges);
            }
        }
    }
    found
}

#[test]
fn no_module_is_in_a_cycle_with_its_siblings() {
    let mut found = BTreeMap::new();
    for lib in files(Path::new("../crates")).iter().filter(|file| file.ends_with("src/lib.rs")) {
        let src = lib.parent().unwrap();
        let rust = files(src).into_iter().filter(|file| file.extension().is_some_and(|it| it == "rs"));
        let read =
            |file: PathBuf| (file.strip_prefix(src).unwrap().into(), fs::read_to_string(&file).unwrap());
        let name = src.parent().and_then(Path::file_name).unwrap().to_string_lossy();
        found.extend(cycles(&name, &parse(rust.map(read))));
    }
    let all = Vec::from_iter(found.iter().map(|(cycle, edges)| format!("{cycle}\n{}", edges.join("\n"))));
    assert!(all.is_empty(), "these modules depend on each other:\n{}", all.join("\n"));
}

#[test]
fn a_cycle_is_found_through_groups_aliases_and_re_exports_but_not_through_tests() {
    let sources = [
        ("lib.rs", "pub use self::a::{inner::Deep as Top};"),
        ("a/mod.rs", "use crate::{c::{self, C}, b::B};"),
        ("a/inner.rs", "fn f(x: u8) { super::other::g(x as usize) }"),
        ("a/other.rs", "fn g() { println!(\"{}\", crate::Top::new()) }"),
        ("b.rs", "pub struct B { top: crate::Top }"),
        ("c.rs", "/// crate::a\n#[cfg(test)] mod tests { use crate::a::A; }"),
    ];
    let modules = parse(sources.map(|(file, text)| (file.into(), text.into())));
    assert_eq!(Vec::from_iter(cycles("x", &modules).into_keys()), ["x: a b", "x::a: inner other"]);
}
