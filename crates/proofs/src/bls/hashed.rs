//! Hashing a digest to the curve. A seat signs a statement and then checks its certificate, and a collector checks one
//! statement many times, so each thread keeps its last few results.

use std::cell::RefCell;
use std::collections::VecDeque;

use commonware_cryptography::bls12381::primitives::group::G1;
use commonware_math::algebra::HashToGroup;

use crate::Hash;

pub const SIGNING: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// Two rounds overlap, and each has two statements.
const REMEMBERED: usize = 4;

thread_local! {
    static RECENT: RefCell<VecDeque<(Hash, G1)>> = const { RefCell::new(VecDeque::new()) };
}

/// The point that a signature of `digest` is a multiple of.
pub fn to_curve(digest: &Hash) -> G1 {
    RECENT.with_borrow_mut(|recent| {
        if let Some((_, point)) = recent.iter().find(|(known, _)| known == digest) {
            return *point;
        }
        let point = G1::hash_to_group(SIGNING, &digest.0);
        recent.truncate(REMEMBERED - 1);
        recent.push_front((*digest, point));
        point
    })
}
