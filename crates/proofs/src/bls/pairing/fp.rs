//! Eight elements of the base field at once, one in each lane of a vector.
//!
//! An element is eight signed limbs, 52 bits apart, in Montgomery form with R = 2^416. That leaves 35 bits above p and
//! 11 above each limb, so sums are neither carried nor reduced. A product has *weight* 1: it is within p/256 of `0..p`,
//! and its limbs are under 2^52. A sum's weight is that of its terms together, and a factor's may be up to
//! [`WEIGHT_MAX`]. No branch depends on an element, so weights are the same for every input.

use std::arch::x86_64::*;

use blst::{blst_fp, blst_p1, blst_p1_affine, min_sig};

const LIMBS: usize = 8;
const LIMB_BITS: u32 = 52;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
pub const WEIGHT_MAX: i64 = 1000;

/// An integer, least significant limb first.
pub type Limbs = [i64; LIMBS];

pub const P: Limbs = [
    0xeffffffffaaab,
    0xfeb153ffffb9f,
    0x6b0f6241eabff,
    0x12bf6730d2a0f,
    0x764774b84f385,
    0x1ba7b6434bacd,
    0x1ea397fe69a4b,
    0x1a011,
];
/// -1/p modulo 2^52.
const MINUS_P_INVERSE: i64 = 0x3fffcfffcfffd;
/// 2^416 modulo p.
pub const ONE: Limbs = [
    0x6480ea8e9b9af,
    0x65766c8fe444f,
    0x8b540fea96f7d,
    0x3b2ee82efd422,
    0xa6723e5f0ade5,
    0xff6eb6fdd4230,
    0xe06ef23c24a25,
    0x14c8e,
];
/// 2^448 modulo p. It converts from `blst`'s Montgomery form, in which R = 2^384.
const FROM_BLST: Limbs = [
    0x7fde37dba9366,
    0x4e27525bc342b,
    0x1f5b1e9778489,
    0xb872b2b91b9dc,
    0xb206f497dfcaf,
    0x4137cc89a9b0b,
    0xd9d20d7e39959,
    0x411c,
];

/// For each lane of a result, a lane of the first source (0 to 7) or of the second (8 to 15).
pub type Picks = [i64; 8];

#[derive(Clone, Copy)]
pub struct Fp([__m512i; LIMBS]);

/// A positive integer whose digits are the low 52 bits of these limbs, which are all that the multiplier reads.
#[derive(Clone, Copy)]
pub struct Factor([__m512i; LIMBS]);

/// A sum or difference of up to 18 products, before it is reduced.
#[derive(Clone, Copy)]
pub struct Wide([__m512i; 2 * LIMBS]);

/// An array of `$limb` for each index. Unlike a loop or a closure, it is sure to be unrolled and to stay in registers.
macro_rules! limbs {
    (|$i:ident| $limb:expr) => { limbs!($i, $limb, 0 1 2 3 4 5 6 7) };
    ($i:ident, $limb:expr, $($index:literal)*) => { [$({ let $i: usize = $index; $limb }),*] };
}

#[inline]
#[target_feature(enable = "avx512ifma")]
fn vector(lanes: [i64; 8]) -> __m512i {
    _mm512_setr_epi64(lanes[0], lanes[1], lanes[2], lanes[3], lanes[4], lanes[5], lanes[6], lanes[7])
}

/// Cuts the integer whose digits have `from` bits into digits of `to` bits.
fn regroup<const N: usize>(digits: &[u64], from: u32, to: u32) -> [u64; N] {
    let (mut digits, mut held, mut held_bits) = (digits.iter(), 0u128, 0);
    std::array::from_fn(|_| {
        while held_bits < to {
            held |= u128::from(*digits.next().unwrap_or(&0)) << held_bits;
            held_bits += from;
        }
        let digit = held & ((1 << to) - 1);
        (held, held_bits) = (held >> to, held_bits - to);
        digit as u64
    })
}

fn limbs_of(element: &blst_fp) -> Limbs {
    regroup(&element.l, u64::BITS, LIMB_BITS).map(|limb| limb as i64)
}

impl Fp {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat(limbs: Limbs) -> Self {
        Self(limbs!(|i| _mm512_set1_epi64(limbs[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(lanes: [blst_fp; 8]) -> Self {
        let lanes = lanes.each_ref().map(limbs_of);
        Self(limbs!(|i| vector(lanes.map(|limbs| limbs[i])))).mul(&Self::splat(FROM_BLST))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self(limbs!(|i| _mm512_add_epi64(self.0[i], other.0[i])))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(&self, other: &Self) -> Self {
        Self(limbs!(|i| _mm512_sub_epi64(self.0[i], other.0[i])))
    }

    /// Multiplies each lane by a small integer of its own.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(&self, by: [i64; 8]) -> Self {
        Self(limbs!(|i| _mm512_mullox_epi64(self.0[i], vector(by))))
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn pick(&self, second: &Self, picks: Picks) -> Self {
        Self(limbs!(|i| _mm512_permutex2var_epi64(self.0[i], vector(picks), second.0[i])))
    }

    /// Adds each limb's excess to the next, and leaves it in place too.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn carry(mut self) -> [__m512i; LIMBS] {
        for i in 1..LIMBS {
            self.0[i] = _mm512_add_epi64(self.0[i], _mm512_srai_epi64::<LIMB_BITS>(self.0[i - 1]));
        }
        self.0
    }

    /// Clears the excess that [`Self::carry`] has left.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn of_carried(mut limbs: [__m512i; LIMBS]) -> Self {
        for limb in &mut limbs[..LIMBS - 1] {
            *limb = _mm512_and_si512(*limb, _mm512_set1_epi64(LIMB_MASK));
        }
        Self(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn factor(&self) -> Factor {
        const OFFSET: Limbs = limbs!(|i| P[i] * (WEIGHT_MAX + WEIGHT_MAX / 64));
        let limbs = self.add(&Self::splat(OFFSET)).carry();
        let top_max = _mm512_set1_epi64(2 * OFFSET[LIMBS - 1]);
        debug_assert!(_mm512_cmpgt_epu64_mask(limbs[LIMBS - 1], top_max) == 0, "a factor is too heavy");
        Factor(limbs)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        let mut product = Wide::zero();
        product.add_product(&self.factor(), &other.factor());
        product.reduce()
    }

    /// The same elements with a weight of 2. The multiple of p to take off is estimated from the top limb.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn lighten(&self) -> Self {
        let (zero, positive) = (_mm512_setzero_si512(), Self::of_carried(self.factor().0));
        let reciprocal = _mm512_set1_epi64((1 << LIMB_BITS) / (P[LIMBS - 1] + 1));
        let quotient = _mm512_madd52hi_epu64(zero, positive.0[LIMBS - 1], reciprocal);
        // The quotient is under 2^11, so its product with a limb fits.
        let multiple = Self(limbs!(|i| _mm512_mullox_epi64(quotient, _mm512_set1_epi64(P[i]))));
        Self::of_carried(positive.sub(&multiple).carry())
    }

    /// Each element out of Montgomery form, as an integer in `1..=p`.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn canonical(&self) -> Self {
        let mut wide = Wide::zero();
        wide.0[..LIMBS].copy_from_slice(&Self::of_carried(self.factor().0).0);
        wide.reduce()
    }

    /// A bit for each lane that is zero.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero_lanes(&self) -> u8 {
        let (canonical, p) = (self.canonical(), Self::splat(P));
        limbs!(|i| _mm512_cmpeq_epi64_mask(canonical.0[i], p.0[i])).into_iter().fold(u8::MAX, |a, b| a & b)
    }

    /// The inverse of the first lane, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn invert_first(&self) -> Option<Self> {
        (self.zero_lanes() & 1 == 0).then_some(())?;
        let canonical = self.canonical();
        let first = limbs!(|i| _mm_cvtsi128_si64(_mm512_castsi512_si128(canonical.0[i])) as u64);
        let z = blst_fp { l: regroup(&first, LIMB_BITS, u64::BITS) };
        // The library's safe interface inverts only to make a point affine, which divides x by z^2.
        let affine = min_sig::AggregateSignature::from(blst_p1 { x: z, y: z, z }).to_signature();
        // It took z to be in its own Montgomery form, so this is 2^768/z. A product with 2^64 makes it 2^416/z.
        let inverse = Self::splat(limbs_of(&blst_p1_affine::from(affine).x));
        Some(inverse.mul(&Self::splat([0, 1 << (64 - LIMB_BITS), 0, 0, 0, 0, 0, 0])))
    }
}

impl Factor {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn pick(&self, second: &Self, picks: Picks) -> Self {
        Self(Fp(self.0).pick(&Fp(second.0), picks).0)
    }
}

impl Wide {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero() -> Self {
        Self([_mm512_setzero_si512(); 2 * LIMBS])
    }

    /// Adds `digits` times `digit`, shifted up by `shift` limbs.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn add_row(&mut self, shift: usize, digits: &[__m512i; LIMBS], digit: __m512i) {
        limbs!(|i| self.0[shift + i] = _mm512_madd52lo_epu64(self.0[shift + i], digits[i], digit));
        limbs!(|i| self.0[shift + i + 1] = _mm512_madd52hi_epu64(self.0[shift + i + 1], digits[i], digit));
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add_product(&mut self, a: &Factor, b: &Factor) {
        limbs!(|i| self.add_row(i, &a.0, b.0[i]));
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(mut self, other: &Self) -> Self {
        for i in 0..2 * LIMBS {
            self.0[i] = _mm512_sub_epi64(self.0[i], other.0[i]);
        }
        self
    }

    /// Montgomery reduction: adds the multiple of p that clears the low half, and keeps the high half.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn reduce(mut self) -> Fp {
        let (zero, p) = (_mm512_setzero_si512(), Fp::splat(P));
        limbs!(|i| {
            self.add_row(i, &p.0, _mm512_madd52lo_epu64(zero, self.0[i], _mm512_set1_epi64(MINUS_P_INVERSE)));
            self.0[i + 1] = _mm512_add_epi64(self.0[i + 1], _mm512_srai_epi64::<LIMB_BITS>(self.0[i]));
        });
        Fp::of_carried(Fp(limbs!(|i| self.0[LIMBS + i])).carry())
    }
}
