//! The optimal ate pairing's Miller loop. Two pairs share a vector, with four lanes each.

use blst::{blst_fp, blst_fp2};

use super::Pair;
use super::fp2::Fp2;
use super::fp12::{Fp12, X};

/// Two pairs (P, Q), and the multiple of each Q that the loop has reached. Each value fills its pair's four lanes.
struct Walk {
    p: [Fp2; 2],
    q: [Fp2; 2],
    /// Homogeneous coordinates on the twist y^2 = x^3 + 4ξ. Their weights are at most 13.
    multiple: [Fp2; 3],
}

/// Puts each value in one lane of its pair's four.
#[inline]
#[target_feature(enable = "avx512ifma")]
fn pack([a, b, c, d]: [&Fp2; 4]) -> Fp2 {
    let alternate = [0, 9, 2, 11, 4, 13, 6, 15];
    a.pick(b, alternate).pick(&c.pick(d, alternate), [0, 1, 10, 11, 4, 5, 14, 15])
}

/// Four products for each pair, at the cost of one.
#[target_feature(enable = "avx512ifma")]
fn products(left: [&Fp2; 4], right: [&Fp2; 4]) -> [Fp2; 4] {
    let all = pack(left).mul(&pack(right));
    let spread = |i| all.shuffle([i, i, i, i, 4 + i, 4 + i, 4 + i, 4 + i]);
    [spread(0), spread(1), spread(2), spread(3)]
}

/// The loop leaves out the conjugation for the sign of x, since an element is 1 exactly if its inverse is.
#[target_feature(enable = "avx512ifma")]
pub fn product_is_one(pairs: &[Pair]) -> bool {
    let mut walks = Vec::from_iter(pairs.chunks(2).map(|pairs| (Walk::new(pairs), pairs.len())));
    let mut product = Fp12::one();
    for bit in (0..X.ilog2()).rev() {
        product = product.square();
        for (walk, count) in &mut walks {
            let mut multiply = |lines: Fp2| {
                for half in 0..*count {
                    product = product.mul_by_line(&lines, half);
                }
            };
            multiply(walk.double());
            if X >> bit & 1 == 1 {
                multiply(walk.add());
            }
        }
    }
    product.exponentiates_to_one()
}

impl Walk {
    /// A lone pair fills both halves.
    #[target_feature(enable = "avx512ifma")]
    fn new(pairs: &[Pair]) -> Self {
        let load = |coordinate: fn(&Pair) -> [blst_fp; 2]| {
            Fp2::from_blst(std::array::from_fn(|lane| blst_fp2 {
                fp: coordinate(&pairs[lane / 4 % pairs.len()]),
            }))
        };
        let p = [load(|(p, _)| [p.x, blst_fp::default()]), load(|(p, _)| [p.y, blst_fp::default()])];
        let q = [load(|(_, q)| q.x.fp), load(|(_, q)| q.y.fp)];
        Self { p, q, multiple: [q[0], q[1], Fp2::one()] }
    }

    /// Doubles each multiple, and returns its tangent's value at P. The formulas are Costello, Lange and Naehrig's.
    /// The heaviest factor is twice `yy` and `f`, which is 146.
    #[target_feature(enable = "avx512ifma")]
    fn double(&mut self) -> Fp2 {
        let ([x, y, z], [px, py]) = (&self.multiple, &self.p);
        let [yy, zz, xy, yz] = &products([y, z, x, y], [y, z, y, z]);
        let e = &zz.times_xi().times([12; 8]);
        let f = &e.times([3; 8]);
        let [xx, ee, yz_py, yyyz] = &products([x, e, yz, yz], [x, e, py, yy]);
        let sum = &yy.add(f);
        let [half_x, sum_squared, xx_px, _] = &products([xy, sum, xx, xx], [&yy.sub(f), sum, px, px]);
        self.multiple = [half_x.times([2; 8]), sum_squared.sub(&ee.times([12; 8])), yyyz.times([8; 8])];
        let last = &yz_py.times([-2; 8]);
        pack([&e.sub(yy), &xx_px.times([3; 8]), last, last])
    }

    /// Adds Q to each multiple, and returns the value at P of the line through both.
    #[target_feature(enable = "avx512ifma")]
    fn add(&mut self) -> Fp2 {
        let ([x, y, z], [px, py], [qx, qy]) = (&self.multiple, &self.p, &self.q);
        let [qy_z, qx_z, ..] = &products([qy, qx, qy, qx], [z; 4]);
        let (rise, run) = (&y.sub(qy_z), &x.sub(qx_z));
        let [c, d, rise_qx, run_qy] = &products([rise, run, rise, run], [rise, run, qx, qy]);
        let [e, f, g, _] = &products([run, z, x, x], [d, c, d, d]);
        let h = &e.add(f).sub(&g.times([2; 8]));
        let [new_x, most_y, e_y, new_z] = products([run, rise, e, e], [h, &g.sub(h), y, z]);
        let [rise_px, run_py, ..] = &products([rise, run, rise, run], [px, py, px, py]);
        self.multiple = [new_x, most_y.sub(&e_y), new_z];
        pack([&rise_qx.sub(run_qy), &rise_px.times([-1; 8]), run_py, run_py])
    }
}
