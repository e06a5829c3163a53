//! Finding the members whose signatures keep a sum from verifying.

use proofs::Hash;
use proofs::bls::{BlsSignature, DecodedSignature};
use proofs::pool::{MemberId, Pool};

pub type Signed = (MemberId, DecodedSignature);

pub fn adds_up(pool: &Pool, digest: Hash, signed: &[Signed]) -> bool {
    let keys = signed.iter().map(|(voter, _)| &pool.member(*voter).voting);
    let sum = BlsSignature::aggregate(signed.iter().map(|(_, signature)| *signature));
    sum.is_some_and(|sum| sum.is_by(keys, &digest))
}

/// Finds who spoiled `signed`, which is known not to add up, by halving it.
pub fn spoilers(pool: &Pool, digest: Hash, signed: &[Signed]) -> Vec<MemberId> {
    let adds_up = |part| adds_up(pool, digest, part);
    if signed.len() <= 1 {
        return signed.iter().map(|(voter, _)| *voter).collect();
    }
    let (left, right) = signed.split_at(signed.len() / 2);
    let bad = if adds_up(left) {
        [None, Some(right)]
    } else {
        [Some(left), Some(right).filter(|right| !adds_up(right))]
    };
    bad.into_iter().flatten().flat_map(|half| spoilers(pool, digest, half)).collect()
}
