use blst::{MultiPoint, min_sig};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::bls::MINUS_GENERATOR;

/// For each seed a point and a key, and then the sum of their signatures with the negated generator.
fn true_equation(seeds: &[[u8; 32]]) -> Vec<Pair> {
    let (mut pairs, mut signatures) = (Vec::new(), Vec::new());
    for seed in seeds {
        let secret = min_sig::SecretKey::key_gen(seed, &[]).unwrap();
        let (point, mut scalar) = (secret.sign(seed, b"any point", &[]), secret.to_bytes());
        scalar.reverse();
        signatures.push([point].mult(&scalar, 255).to_signature());
        pairs.push((point.into(), secret.sk_to_pk().into()));
    }
    pairs.push((signatures.add().to_signature().into(), *MINUS_GENERATOR));
    pairs
}

proptest! {
    #[test]
    fn true_and_false_equations_get_the_librarys_verdict(
        seeds in vec(any::<[u8; 32]>(), 1..6),
        place: prop::sample::Index,
        spoils_g1: bool,
    ) {
        let mut pairs = true_equation(&seeds);
        prop_assert!(product_is_one(&pairs) && product_is_one_by_blst(&pairs));
        prop_assert!(!product_is_one(&pairs[1..]));
        let (other, spoiled) = (true_equation(&[[1; 32]])[0], place.get_mut(&mut pairs));
        *spoiled = if spoils_g1 { (other.0, spoiled.1) } else { (spoiled.0, other.1) };
        prop_assert!(!product_is_one(&pairs) && !product_is_one_by_blst(&pairs));
    }
}

#[test]
fn a_point_at_infinity_or_no_pair_at_all_proves_nothing() {
    let (pairs, infinity) = (true_equation(&[[1; 32]]), Pair::default());
    for extra in [(infinity.0, pairs[0].1), (pairs[0].0, infinity.1), infinity] {
        assert!(!product_is_one(&[extra]) && !product_is_one(&[pairs[0], pairs[1], extra]));
    }
    assert!(!product_is_one(&[]));
}

#[cfg(vector_pairing)]
#[test]
fn field_arithmetic_holds_for_extreme_elements_at_the_greatest_weight() {
    use super::fp::{Fp, Limbs, ONE, P, WEIGHT_MAX};

    #[target_feature(enable = "avx512ifma")]
    fn check(a: Limbs, b: Limbs) {
        let are_equal = |a: Fp, b: Fp| a.sub(&b).zero_lanes() == u8::MAX;
        let (is_zero, a, b) = (a == P || a == [0; 8], Fp::splat(a), Fp::splat(b));
        let j = [WEIGHT_MAX, WEIGHT_MAX, -WEIGHT_MAX, -WEIGHT_MAX, 0, 1, -1, 2];
        let k = [WEIGHT_MAX, -WEIGHT_MAX, WEIGHT_MAX, -WEIGHT_MAX, 1, 1, WEIGHT_MAX, 3];
        assert!(are_equal(a.times(j).mul(&b.times(k)), a.mul(&b).times(j).lighten().times(k).lighten()));
        assert!(are_equal(a.mul(&Fp::splat(ONE)), a));
        let inverse = a.invert_first();
        assert_eq!(inverse.is_none(), is_zero);
        assert!(inverse.is_none_or(|inverse| are_equal(a.mul(&b).mul(&inverse), b)));
    }

    let with = |mut limbs: Limbs, index: usize, limb| {
        limbs[index] = limb;
        limbs
    };
    let (zero, full) = ([0; 8], [(1 << 52) - 1; 8]);
    let (least_top, greatest_top) = (-P[7] / 256, P[7] + P[7] / 256);
    let mut extremes = vec![zero, with(zero, 0, 1), ONE, P, with(P, 0, P[0] - 1), with(P, 0, P[0] + 1)];
    extremes.extend(
        [least_top, -1, 1, greatest_top].iter().flat_map(|top| [with(zero, 7, *top), with(full, 7, *top)]),
    );
    if is_x86_feature_detected!("avx512ifma") {
        for a in &extremes {
            // SAFETY: the processor has the feature.
            #[allow(unsafe_code)]
            extremes.iter().for_each(|b| unsafe { check(*a, *b) });
        }
    }
}
