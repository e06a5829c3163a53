//! The log against a direct reading of RFC 9162, and against cases written elsewhere.

use base64::prelude::*;
use harborline_proofs::Hash;
use harborline_proofs::codec::List;
use harborline_proofs::log::{ConsistencyProof, Frontier, InclusionProof, Subtree, Tree, leaf_hash};
use serde_json::Value;
use sha2::{Digest, Sha256};

const LEAVES_MAX: usize = 100;

fn leaves(count: usize) -> Vec<Hash> {
    (0..count).map(|index| leaf_hash(&[index as u8])).collect()
}

/// Section 2.1.1, word for word.
fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash(Sha256::digest([]).into()),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            Hash(Sha256::digest([&[1][..], &root(left).0, &root(right).0].concat()).into())
        }
    }
}

/// The path with each hash changed in turn, with one too few, and with one too many.
fn spoiled<const MAX: usize>(path: &List<Hash, MAX>) -> Vec<List<Hash, MAX>> {
    let changed = |index: usize| {
        let mut path = path.to_vec();
        path[index].0[index % 32] ^= 1;
        path
    };
    let shorter = path.split_last().map(|(_, rest)| rest.to_vec());
    let longer = [path, &[Hash::ZERO][..]].concat();
    (0..path.len()).map(changed).chain(shorter).chain([longer]).map(List::first_of).collect()
}

#[test]
fn a_tree_and_a_frontier_have_the_root_that_the_rfc_defines() {
    let mut frontier = Frontier::default();
    for size in 0..=LEAVES_MAX {
        assert_eq!(Tree::new(leaves(size)).root(), root(&leaves(size)));
        assert_eq!((frontier.size(), frontier.root()), (size as u64, root(&leaves(size))));
        assert!(frontier.is_well_formed());
        frontier = frontier.with(leaves(size + 1)[size]);
    }
}

#[test]
fn every_leaf_is_proved_at_its_own_place_only() {
    for size in 1..=LEAVES_MAX as u64 {
        let tree = Tree::new(leaves(size as usize));
        let root = tree.root();
        for (&leaf, index) in tree.leaves().iter().zip(0..) {
            let proof = tree.prove(index as usize).unwrap();
            assert_eq!(proof.check(leaf, index, size, root), Ok(()));
            assert!(proof.check(Hash::ZERO, index, size, root).is_err());
            assert!(proof.check(leaf, index + 1, size, root).is_err());
            for path in spoiled(&proof.0) {
                assert!(InclusionProof(path).check(leaf, index, size, root).is_err());
            }
        }
        assert_eq!(tree.prove(size as usize), None);
    }
}

#[test]
fn every_tree_is_proved_to_extend_every_smaller_one() {
    let trees: Vec<_> = (1..=LEAVES_MAX).map(|size| (size as u64, root(&leaves(size)))).collect();
    let whole = Tree::new(leaves(LEAVES_MAX));
    for &new in &trees {
        for &old in &trees[..new.0 as usize] {
            let proof = ConsistencyProof::prove(old.0, new.0, |subtree| whole.subtree(subtree)).unwrap();
            assert_eq!(proof.check(old, new), Ok(()));
            assert!(proof.check((old.0, Hash::ZERO), new).is_err());
            assert!(proof.check(old, (new.0, Hash::ZERO)).is_err());
            assert_eq!(proof.check(new, old).is_ok(), old == new);
            for path in spoiled(&proof.0) {
                assert!(ConsistencyProof(path).check(old, new).is_err());
            }
        }
    }
}

#[test]
fn a_frontier_and_its_next_leaf_give_every_subtree_that_ends_there() {
    let (all, mut frontier) = (leaves(LEAVES_MAX), Frontier::default());
    for (size, &leaf) in all.iter().enumerate() {
        for level in 0..8 {
            for end in (1 << level..=128).step_by(1 << level) {
                let on_edge = end == size >> level << level && size >> level & 1 == 1;
                let expected = (on_edge || end == size + 1).then(|| root(&all[end - (1 << level)..end]));
                assert_eq!(frontier.subtree(leaf, Subtree { level, end: end as u64 }), expected);
            }
        }
        frontier = frontier.with(leaf);
    }
}

/// `None` for anything but 32 bytes, which a `Hash` cannot hold and so no proof can pass with.
fn hash(text: &Value) -> Option<Hash> {
    Some(Hash(BASE64_STANDARD.decode(text.as_str()?).unwrap().try_into().ok()?))
}

fn path<const MAX: usize>(case: &Value) -> Option<List<Hash, MAX>> {
    List::new(case["proof"].as_array().into_iter().flatten().map(hash).collect::<Option<_>>()?).ok()
}

fn outside_cases(file: &str, passes: impl Fn(&Value) -> Option<bool>) {
    let Some(folder) = std::env::var_os("HARBORLINE_LOG_VECTORS") else {
        return println!("skipped: set HARBORLINE_LOG_VECTORS to the folder that holds {file}");
    };
    let file = std::path::Path::new(&folder).join(file);
    let text = std::fs::read_to_string(&file).unwrap_or_else(|error| panic!("{}: {error}", file.display()));
    assert_eq!(text.lines().count(), 98);
    for line in text.lines() {
        let case: Value = serde_json::from_str(line).unwrap();
        // This one expects a root of 12 bytes to pass.
        let cannot_be_written = case["desc"] == "sizes are equal (one) and proof is empty";
        assert_eq!(passes(&case) == Some(true), case["wantErr"] == false && !cannot_be_written, "{line}");
    }
}

#[test]
fn outside_inclusion_cases() {
    outside_cases("inclusion.jsonl", |case| {
        let (index, size) = (case["leafIdx"].as_u64().unwrap(), case["treeSize"].as_u64().unwrap());
        Some(
            InclusionProof(path(case)?)
                .check(hash(&case["leafHash"])?, index, size, hash(&case["root"])?)
                .is_ok(),
        )
    });
}

#[test]
fn outside_consistency_cases() {
    outside_cases("consistency.jsonl", |case| {
        let tree = |size: &str, root: &str| Some((case[size].as_u64().unwrap(), hash(&case[root])?));
        Some(ConsistencyProof(path(case)?).check(tree("size1", "root1")?, tree("size2", "root2")?).is_ok())
    });
}
