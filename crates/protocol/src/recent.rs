//! The last few hundred certified headers, from which an answer's proof of height is made.

use std::collections::VecDeque;

use proofs::log::{ConsistencyProof, Subtree};
use proofs::{CertifiedHeader, Hash, Height};

use crate::wire::Advance;

const HEADERS_MAX: usize = 320;

#[derive(Clone, Debug)]
pub struct Recent(VecDeque<CertifiedHeader>);

impl Recent {
    pub fn new(tip: CertifiedHeader) -> Self {
        Self([tip].into())
    }

    pub fn tip(&self) -> &CertifiedHeader {
        self.0.back().expect("never empty")
    }

    /// Makes `header` the tip. If it leaves a gap, the older headers are forgotten.
    pub fn push(&mut self, header: CertifiedHeader) {
        if header.height != self.tip().height.next() {
            self.0.clear();
        } else if self.0.len() == HEADERS_MAX {
            self.0.pop_front();
        }
        self.0.push_back(header);
    }

    pub fn get(&self, height: Height) -> Option<&CertifiedHeader> {
        self.0.get(height.0.checked_sub(self.0[0].height.0)?.try_into().ok()?)
    }

    pub fn iter(&self) -> impl Iterator<Item = &CertifiedHeader> {
        self.0.iter()
    }

    pub fn subtree(&self, subtree: Subtree) -> Option<Hash> {
        // One that ends before the oldest header may still be on that header's edge.
        self.get(Height(subtree.end).previous()).unwrap_or(&self.0[0]).leaf().subtree(subtree)
    }

    /// What a client at height `known` needs, to accept `header`.
    pub fn advance(&self, known: Height, header: &CertifiedHeader) -> Box<Advance> {
        advance(known, header, |subtree| self.subtree(subtree))
    }
}

pub(crate) fn advance(
    known: Height,
    header: &CertifiedHeader,
    find: impl FnMut(Subtree) -> Option<Hash>,
) -> Box<Advance> {
    let (old, new) = (known.min(header.height), known.max(header.height));
    let proof =
        (new.since(old) > 1).then(|| ConsistencyProof::prove(old.next().0, new.next().0, find)).flatten();
    Box::new(Advance { header: header.sealed().clone(), consistency: proof.map(|proof| (known, proof)) })
}
