//! The log against a direct reading of RFC 9162. `checkers/` holds a real log against Go's `sumdb/tlog` as well.

use harborline_proofs::Hash;
use harborline_proofs::codec::List;
use harborline_proofs::log::{ConsistencyProof, Frontier, InclusionProof, Subtree, Tree, leaf_hash};
use sha2::{Digest, Sha256};

const LEAVES_MAX: usize = 100;

fn leaves(count: usize) -> Vec<Hash> {
    (0..count).map(|index| leaf_hash(&[index as u8])).collect()
}

fn node(left: Hash, right: Hash) -> Hash {
    Hash(Sha256::digest([&[1][..], &left.0, &right.0].concat()).into())
}

/// Section 2.1.1, word for word.
fn root(leaves: &[Hash]) -> Hash {
    match leaves {
        [] => Hash(Sha256::digest([]).into()),
        [leaf] => *leaf,
        _ => {
            let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
            node(root(left), root(right))
        }
    }
}

/// The path with each hash changed in turn, with one too few, and with one too many at either end.
fn spoiled<const MAX: usize>(path: &List<Hash, MAX>) -> Vec<List<Hash, MAX>> {
    let changed = |index: usize| {
        let mut path = path.to_vec();
        path[index].0[index % 32] ^= 1;
        path
    };
    let shorter = path.split_last().map(|(_, rest)| rest.to_vec());
    let longer = [[path, &[Hash::ZERO][..]].concat(), [&[Hash::ZERO][..], path].concat()];
    (0..path.len()).map(changed).chain(shorter).chain(longer).map(List::first_of).collect()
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

/// The loop that sections 2.1.3.2 and 2.1.4.2 share. It climbs from `start`, which is node `at` of a level that
/// ends with node `last`, and gives the roots of the tree that ends at `start` and of the whole tree.
fn climb(start: Hash, mut at: u64, mut last: u64, path: &[Hash]) -> Option<(Hash, Hash)> {
    let (mut old, mut new) = (start, start);
    for &sibling in path {
        if last == 0 {
            return None;
        }
        if at & 1 == 1 || at == last {
            (old, new) = (node(sibling, old), node(sibling, new));
            while at & 1 == 0 && at != 0 {
                (at, last) = (at >> 1, last >> 1);
            }
        } else {
            new = node(new, sibling);
        }
        (at, last) = (at >> 1, last >> 1);
    }
    (last == 0).then_some((old, new))
}

/// Each true proof in a tree of up to 12 leaves is shown with every pair of numbers up to 24, zeros included.
fn claims() -> impl Iterator<Item = ((u64, u64), (u64, u64))> {
    let truths = (1..=12).flat_map(|size| (0..size).map(move |place| (place, size)));
    truths.flat_map(|truth| (0..25 * 25).map(move |pair| (truth, (pair / 25, pair % 25))))
}

#[test]
fn an_inclusion_proof_passes_with_just_those_places_and_sizes_that_the_rfc_allows() {
    for ((place, true_size), (index, size)) in claims() {
        let tree = Tree::new(leaves(true_size as usize));
        let (leaf, proof) = (tree.leaves()[place as usize], tree.prove(place as usize).unwrap());
        let is_allowed = index < size
            && climb(leaf, index, size - 1, &proof.0).is_some_and(|(_, root)| root == tree.root());
        assert_eq!(proof.check(leaf, index, size, tree.root()).is_ok(), is_allowed, "{index} of {size}");
    }
}

#[test]
fn a_consistency_proof_passes_with_just_those_sizes_that_the_rfc_allows() {
    let whole = Tree::new(leaves(LEAVES_MAX));
    for ((place, true_size), (old, new)) in claims() {
        let proof = ConsistencyProof::prove(place + 1, true_size, |subtree| whole.subtree(subtree)).unwrap();
        let roots = (root(&leaves(place as usize + 1)), root(&leaves(true_size as usize)));
        let is_allowed = if old == 0 || old >= new || proof.0.is_empty() {
            old != 0 && old == new && proof.0.is_empty() && roots.0 == roots.1
        } else {
            let path = [old.is_power_of_two().then_some(roots.0).as_slice(), &proof.0].concat();
            let level = (old - 1).trailing_ones();
            climb(path[0], (old - 1) >> level, (new - 1) >> level, &path[1..]) == Some(roots)
        };
        assert_eq!(proof.check((old, roots.0), (new, roots.1)).is_ok(), is_allowed, "{old} to {new}");
    }
}
