//! Whether a product of pairings on BLS12-381 is 1, which is most of the work of checking a signature.
//!
//! With AVX-512 IFMA, the code here takes about a third of the time of `blst`, which every other processor uses. It sees
//! only public values, and only points that `blst` has decoded. See journal/decisions/vector-pairing.md.

#[cfg(vector_pairing)]
mod fp;
#[cfg(vector_pairing)]
mod fp12;
#[cfg(vector_pairing)]
mod fp2;
#[cfg(vector_pairing)]
mod miller;
#[cfg(test)]
mod tests;

use blst::{blst_fp12, blst_p1_affine, blst_p2_affine};

/// A point of G1 and one of G2.
pub type Pair = (blst_p1_affine, blst_p2_affine);

/// All the pairs share one Miller loop's squarings, and one final exponentiation. A point at infinity is refused, since
/// its pairing with anything is 1.
pub fn product_is_one(pairs: &[Pair]) -> bool {
    let infinity = Pair::default();
    if pairs.is_empty() || pairs.iter().any(|(p, q)| *p == infinity.0 || *q == infinity.1) {
        return false;
    }
    #[cfg(vector_pairing)]
    if is_x86_feature_detected!("avx512ifma") {
        // SAFETY: the function is safe code, and asks only that the processor have this feature.
        #[allow(unsafe_code)]
        return unsafe { miller::product_is_one(pairs) };
    }
    product_is_one_by_blst(pairs)
}

fn product_is_one_by_blst(pairs: &[Pair]) -> bool {
    let (in_g1, in_g2): (Vec<_>, Vec<_>) = pairs.iter().copied().unzip();
    blst_fp12::miller_loop_n(&in_g2, &in_g1).final_exp() == blst_fp12::default()
}
