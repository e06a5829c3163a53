//! One element of Fp12 = Fp2\[w\]/(w^6 - ξ), with the coefficient of w^i in lane i. The last two lanes mean nothing.

use super::fp::{Limbs, Picks};
use super::fp2::Fp2;

/// The magnitude of the curve's parameter x, which is negative.
pub const X: u64 = 0xd201_0000_0001_0000;

/// w^(p - 1), which is ξ^((p - 1)/6).
const FROBENIUS_OF_W: [Limbs; 2] = [
    [
        0x3f1c002e83512,
        0x7b2d5addb4fe,
        0xf88722674745b,
        0x86dc4175cadf,
        0x6f8decd6c7fb1,
        0xb7a3cfa3fdd94,
        0x5c66d6d4383f0,
        0x1119a,
    ],
    [
        0xb0e3ffd177599,
        0xf6fe7e52246a1,
        0x72883fdaa37a4,
        0xa51a31975f2f,
        0x6b987e1873d4,
        0x6403e69f4dd39,
        0xc23cc12a3165a,
        0x8e76,
    ],
];

#[derive(Clone, Copy)]
pub struct Fp12(Fp2);

/// The term of a product that multiplies by w^`power`, and by the other factor's `lane`. Coefficients that pass w^6 are
/// picked from the second source, which holds them times ξ.
const fn term(power: i64, lane: i64) -> [Picks; 2] {
    let (mut picks, mut i) = ([0; 8], 0);
    while i < 6 {
        picks[i as usize] = if i >= power { i - power } else { 8 + 6 + i - power };
        i += 1;
    }
    [picks, [lane; 8]]
}

impl Fp12 {
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self(Fp2::one().times([1, 0, 0, 0, 0, 0, 0, 0]))
    }

    #[target_feature(enable = "avx512ifma")]
    fn mul_terms(&self, other: &Fp2, terms: &[[Picks; 2]]) -> Self {
        let other = other.factor();
        Self(Fp2::sum_of_products([&self.0.factor(), &self.0.times_xi().factor()], [&other, &other], terms))
    }

    #[target_feature(enable = "avx512ifma")]
    fn mul(&self, other: &Self) -> Self {
        self.mul_terms(
            &other.0,
            &const { [term(0, 0), term(1, 1), term(2, 2), term(3, 3), term(4, 4), term(5, 5)] },
        )
    }

    /// Multiplies by a + b w^2 + c w^3, whose coefficients begin one `half` of the lanes of `lines`.
    #[target_feature(enable = "avx512ifma")]
    pub fn mul_by_line(&self, lines: &Fp2, half: usize) -> Self {
        const TERMS: [[[Picks; 2]; 3]; 2] =
            [[term(0, 0), term(2, 1), term(3, 2)], [term(0, 4), term(2, 5), term(3, 6)]];
        self.mul_terms(lines, &TERMS[half])
    }

    /// The last two terms each stand for two equal products, so they pick from the doubled coefficients.
    #[target_feature(enable = "avx512ifma")]
    pub fn square(&self) -> Self {
        const TERMS: [[Picks; 2]; 4] = [
            [[0, 0, 1, 0, 2, 0, 0, 0], [0, 1, 1, 3, 2, 5, 0, 0]],
            [[11, 1, 12, 3, 13, 5, 0, 0], [3, 0, 4, 0, 5, 0, 0, 0]],
            [[9, 10, 0, 1, 0, 1, 0, 0], [13, 13, 10, 10, 12, 12, 0, 0]],
            [[10, 11, 11, 12, 1, 2, 0, 0], [12, 12, 13, 13, 11, 11, 0, 0]],
        ];
        let (plain, doubled) = (self.0.factor(), self.0.add(&self.0).factor());
        Self(Fp2::sum_of_products([&plain, &self.0.times_xi().factor()], [&plain, &doubled], &TERMS))
    }

    /// Granger and Scott's squaring in the cyclotomic subgroup. It squares a + b w^3 for the three pairs of
    /// coefficients that are three lanes apart. A weight of n makes factors of 6n, and becomes 12 + 2n.
    #[target_feature(enable = "avx512ifma")]
    fn cyclotomic_square(&self) -> Self {
        const LOW_THEN_HIGH: Picks = [0, 1, 2, 11, 12, 13, 6, 7];
        let (own, swapped) = (&self.0, self.0.shuffle([3, 4, 5, 0, 1, 2, 6, 7]));
        // The low lanes get ab, and the high ones (a + b)(a + ξb).
        let products = (own.pick(&own.add(&swapped), LOW_THEN_HIGH))
            .mul(&swapped.pick(&swapped.add(&own.times_xi()), LOW_THEN_HIGH));
        let times_xi = products.times_xi();
        let even = products
            .shuffle([3, 3, 4, 4, 5, 5, 6, 7])
            .sub(&products.add(&times_xi).shuffle([0, 0, 1, 1, 2, 2, 6, 7]));
        let odd = products.pick(&times_xi, [10, 10, 0, 0, 1, 1, 6, 7]);
        let squares = even.pick(&odd.add(&odd), [0, 9, 2, 11, 4, 13, 6, 7]);
        let excess = squares.sub(&self.conjugate().0);
        Self(squares.add(&excess).add(&excess))
    }

    /// Raises to the power p^6. In the cyclotomic subgroup, that inverts.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    fn conjugate(&self) -> Self {
        Self(self.0.pick(&self.0.times([-1; 8]), [0, 9, 2, 11, 4, 13, 6, 7]))
    }

    /// Raises an element of the cyclotomic subgroup to the power x.
    #[target_feature(enable = "avx512ifma")]
    fn pow_x(&self) -> Self {
        let mut power = *self;
        for bit in (0..X.ilog2()).rev() {
            power = power.cyclotomic_square();
            // The weight goes from 2 to 16, 44, 100 and 212, so no factor's is over 600.
            if bit % 4 == 0 {
                power = Self(power.0.lighten());
            }
            if X >> bit & 1 == 1 {
                power = power.mul(self);
            }
        }
        power.conjugate()
    }

    /// Whether the final exponentiation, to the power (p^12 - 1)/r, gives 1.
    #[target_feature(enable = "avx512ifma")]
    pub fn exponentiates_to_one(&self) -> bool {
        let (mut scales, step) = (Fp2::one(), Fp2::splat(FROBENIUS_OF_W));
        for _ in 1..6 {
            scales = Fp2::one().pick(&scales.mul(&step), [0, 8, 9, 10, 11, 12, 0, 0]);
        }
        let pow_p = |f: &Self| Self(f.0.conjugate().mul(&scales));
        let pow_p2 = |f: &Self| pow_p(&pow_p(f));

        // An element times its other five conjugates over Fp2 is its norm, which is in Fp2.
        let pair = pow_p2(&self.mul(&self.conjugate()));
        let others = self.conjugate().mul(&pair).mul(&pow_p2(&pair));
        let Some(scale) = self.mul(&others).0.invert_first() else { return false };
        let unitary = self.conjugate().mul(&Self(others.0.mul(&scale)));
        let f = pow_p2(&unitary).mul(&unitary);

        // Three times the rest of the exponent is (x - 1)^2 (x + p) (x^2 + p^2 - 1) + 3, as Hayashida, Hayasaka and
        // Teruya show. Three does not divide r, so only 1 has the cube 1.
        let pow_x_minus_1 = |f: &Self| f.pow_x().mul(&f.conjugate());
        let a = pow_x_minus_1(&pow_x_minus_1(&f));
        let b = a.pow_x().mul(&pow_p(&a));
        let c = b.pow_x().pow_x().mul(&pow_p2(&b)).mul(&b.conjugate());
        c.mul(&f.square()).mul(&f).0.sub(&Self::one().0).zero_lanes().trailing_ones() >= 6
    }
}
