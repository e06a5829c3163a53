//! A partial tree, hashed once, from which smaller proofs can be cut.

use super::{Builder, Hasher, Later, PartialTree, Prefix, Prover, Span};
use crate::{BadProof, Hash};

enum Kind {
    Hidden,
    Leaf(Hash),
    /// The indexes of its sides.
    Branch([usize; 2]),
}

struct Node {
    prefix: (Vec<u8>, usize),
    hash: Later,
    kind: Kind,
}

pub struct Opened {
    /// The top is last.
    nodes: Vec<Node>,
    hashes: Vec<Hash>,
}

fn add(nodes: &mut Vec<Node>, prefix: Prefix, hash: Later, kind: Kind) -> usize {
    nodes.push(Node { prefix: (prefix.used_bytes().to_vec(), prefix.bits), hash, kind });
    nodes.len() - 1
}

fn join(nodes: &mut Vec<Node>, hasher: &mut Hasher, prefix: Prefix, sides: [usize; 2]) -> usize {
    let hash = hasher.branch(prefix, nodes[sides[0]].hash, nodes[sides[1]].hash);
    add(nodes, prefix, hash, Kind::Branch(sides))
}

impl Opened {
    /// The caller must have compared the root of `tree` with one that it trusts.
    pub(crate) fn new(tree: &PartialTree) -> Result<Self, BadProof> {
        let (mut hasher, mut builder, mut nodes) = (Hasher::default(), Builder::default(), Vec::new());
        tree.walk(&mut hasher, |hasher, prefix, hash, leaf| {
            let end = add(&mut nodes, prefix, hash, leaf.map_or(Kind::Hidden, Kind::Leaf));
            builder.push(prefix, end, |prefix, left, right| join(&mut nodes, hasher, prefix, [left, right]));
            Ok(())
        })?;
        builder.finish(|prefix, left, right| join(&mut nodes, &mut hasher, prefix, [left, right]));
        Ok(Self { nodes, hashes: hasher.finish() })
    }

    /// Shows as much of `paths` as the opened tree did, and hides all else.
    pub fn prove(&self, paths: &[impl AsRef<[u8]>]) -> PartialTree {
        let mut spans = Vec::from_iter(paths.iter().map(|path| Span::only(path.as_ref())));
        spans.sort_unstable_by_key(|span| span.first);
        let mut prover = Prover::default();
        let mut stack = Vec::from_iter(self.nodes.last().map(|top| (top, 0, &spans[..])));
        while let Some((Node { prefix: (bytes, bits), hash, kind }, known, spans)) = stack.pop() {
            let prefix = Prefix { bytes, bits: *bits };
            match kind {
                Kind::Leaf(leaf) if !spans.is_empty() => prover.leaf(known, bytes, leaf),
                Kind::Branch(sides) if !spans.is_empty() => {
                    prover.branch(known, prefix);
                    let below = sides.iter().zip(prefix.sides(spans)).rev();
                    stack.extend(below.map(|(side, spans)| (&self.nodes[*side], bits + 1, spans)));
                }
                _ => _ = prover.hidden(&self.hashes[hash.number as usize]),
            }
        }
        prover.finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::trie::Sorted;

    #[test]
    fn a_proof_that_is_cut_from_a_larger_one_proves_its_own_paths_and_is_no_longer_than_a_direct_one() {
        for count in [1, 2, 3, 500u32] {
            let mut paths = Vec::from_iter((0..count).map(|number| Hash::of("path", &number).0));
            paths.sort_unstable();
            let trie = Sorted::new(paths.iter().map(|path| (path, Hash(*path))));
            let shown = Vec::from_iter(paths.iter().copied().step_by(if count > 3 { 7 } else { 1 }));
            let opened = Opened::new(&trie.prove(&shown)).unwrap();
            for some in shown.chunks(1).chain(shown.chunks(5)) {
                let cut = opened.prove(some);
                assert_eq!(crate::codec::encoded_len(&cut), crate::codec::encoded_len(&trie.prove(some)));
                let checked = cut.check().unwrap();
                assert_eq!(checked.root(), trie.root());
                assert!(some.iter().all(|path| checked.get(path) == Ok(Some(Hash(*path)))));
            }
        }
    }
}
