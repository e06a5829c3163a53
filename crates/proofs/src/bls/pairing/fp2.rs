//! Eight elements of Fp2 = Fp\[u\]/(u^2 + 1) at once.

use blst::blst_fp2;

use super::fp::{Factor, Fp, Limbs, ONE, Picks, Wide};

#[derive(Clone, Copy)]
pub struct Fp2 {
    re: Fp,
    im: Fp,
}

/// The real part, the imaginary part and their sum, as Karatsuba's product takes them. The sum doubles the weight.
pub struct Factor2([Factor; 3]);

impl Fp2 {
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn splat([re, im]: [Limbs; 2]) -> Self {
        Self { re: Fp::splat(re), im: Fp::splat(im) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn one() -> Self {
        Self::splat([ONE, Limbs::default()])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn from_blst(lanes: [blst_fp2; 8]) -> Self {
        Self {
            re: Fp::from_blst(lanes.map(|lane| lane.fp[0])),
            im: Fp::from_blst(lanes.map(|lane| lane.fp[1])),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn add(&self, other: &Self) -> Self {
        Self { re: self.re.add(&other.re), im: self.im.add(&other.im) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sub(&self, other: &Self) -> Self {
        Self { re: self.re.sub(&other.re), im: self.im.sub(&other.im) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times(&self, by: [i64; 8]) -> Self {
        Self { re: self.re.times(by), im: self.im.times(by) }
    }

    /// Multiplies by ξ = 1 + u, which doubles the weight.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn times_xi(&self) -> Self {
        Self { re: self.re.sub(&self.im), im: self.re.add(&self.im) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn conjugate(&self) -> Self {
        Self { re: self.re, im: self.im.times([-1; 8]) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn pick(&self, second: &Self, picks: Picks) -> Self {
        Self { re: self.re.pick(&second.re, picks), im: self.im.pick(&second.im, picks) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn shuffle(&self, picks: Picks) -> Self {
        self.pick(self, picks)
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn lighten(&self) -> Self {
        Self { re: self.re.lighten(), im: self.im.lighten() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn zero_lanes(&self) -> u8 {
        self.re.zero_lanes() & self.im.zero_lanes()
    }

    /// The inverse of the first lane, in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn invert_first(&self) -> Option<Self> {
        let conjugate = self.shuffle([0; 8]).conjugate();
        let scale = self.mul(&conjugate).re.invert_first()?;
        Some(Self { re: conjugate.re.mul(&scale), im: conjugate.im.mul(&scale) })
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn factor(&self) -> Factor2 {
        Factor2([self.re.factor(), self.im.factor(), self.re.add(&self.im).factor()])
    }

    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn mul(&self, other: &Self) -> Self {
        const SAME: Picks = [0, 1, 2, 3, 4, 5, 6, 7];
        let (a, b) = (self.factor(), other.factor());
        Self::sum_of_products([&a, &a], [&b, &b], &[[SAME, SAME]])
    }

    /// Each of up to six `terms` picks lanes of `a` and of `b` to multiply. The sum is reduced only once.
    #[inline]
    #[target_feature(enable = "avx512ifma")]
    pub fn sum_of_products(a: [&Factor2; 2], b: [&Factor2; 2], terms: &[[Picks; 2]]) -> Self {
        let part = |part: usize| {
            let mut sum = Wide::zero();
            for [of_a, of_b] in terms {
                sum.add_product(
                    &a[0].0[part].pick(&a[1].0[part], *of_a),
                    &b[0].0[part].pick(&b[1].0[part], *of_b),
                );
            }
            sum
        };
        let (re, im, both) = (part(0), part(1), part(2));
        Self { re: re.sub(&im).reduce(), im: both.sub(&re).sub(&im).reduce() }
    }
}
