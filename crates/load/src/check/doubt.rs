//! What may have become of an attempt whose outcome is unknown.
//!
//! It is wholly out, or it committed one of its choices at one of the 65 heights after its read. Evidence
//! only ever strikes out fates that it makes impossible, so an attempt with no fate left is no false alarm.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::rules::WINDOW_BLOCKS;

pub const ALL_WAYS: u32 = u32::MAX;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Doubt {
    pub op: u64,
    pub attempt: u32,
    pub read_height: u32,
    pub may_be_out: bool,
    /// For each way to commit, bit i says that it may have done so at `read_height + 1 + i`.
    heights: Vec<u128>,
}

impl Doubt {
    pub fn new(op: u64, attempt: u32, read_height: u32, ways: u32) -> Self {
        let window = (1 << (WINDOW_BLOCKS + 1)) - 1;
        let heights =
            (0..32 - ways.leading_zeros()).map(|way| u128::from(ways >> way & 1) * window).collect();
        Self { op, attempt, read_height, may_be_out: true, heights }
    }

    pub fn id(&self) -> (u64, u32) {
        (self.op, self.attempt)
    }

    fn bits(&self, heights: RangeInclusive<u32>) -> u128 {
        let up_to = |height: u32| (1u128 << height.saturating_sub(self.read_height).min(127)) - 1;
        up_to(*heights.end()) & !up_to(heights.start().saturating_sub(1))
    }

    /// The first and last of `heights` at which it may have committed in one of `ways`.
    pub fn between(&self, ways: u32, heights: RangeInclusive<u32>) -> Option<(u32, u32)> {
        let possible = self.heights.iter().zip(0..).filter(|way| ways >> way.1 & 1 == 1);
        let bits = possible.fold(0, |bits, way| bits | way.0) & self.bits(heights);
        let height = |bit: u32| self.read_height.saturating_add(1 + bit);
        (bits != 0).then(|| (height(bits.trailing_zeros()), height(bits.ilog2())))
    }

    pub fn may_be_in(&self) -> bool {
        self.heights.iter().any(|&bits| bits != 0)
    }

    /// The first and last height at which it may have committed, if it surely did so in one of `ways`.
    pub fn surely(&self, ways: u32) -> Option<(u32, u32)> {
        let sure = !self.may_be_out && self.between(!ways, 0..=u32::MAX).is_none();
        self.between(ways, 0..=u32::MAX).filter(|_| sure)
    }

    /// It did not commit in one of `ways` at one of `heights`.
    pub fn forbid(&mut self, ways: u32, heights: RangeInclusive<u32>) {
        let forbidden = self.bits(heights);
        for (bits, way) in self.heights.iter_mut().zip(0..) {
            *bits &= !(u128::from(ways >> way & 1) * forbidden);
        }
    }

    /// It committed in one of `ways` at one of `heights`.
    pub fn require(&mut self, ways: u32, heights: RangeInclusive<u32>) {
        let required = self.bits(heights);
        self.may_be_out = false;
        for (bits, way) in self.heights.iter_mut().zip(0..) {
            *bits &= u128::from(ways >> way & 1) * required;
        }
    }

    /// Adds what was concluded about the same attempt from other keys.
    pub fn meet(&mut self, other: &Self) {
        self.may_be_out &= other.may_be_out;
        self.heights.iter_mut().zip(&other.heights).for_each(|(bits, others)| *bits &= others);
    }

    pub fn fates(&self) -> u32 {
        u32::from(self.may_be_out) + self.heights.iter().map(|bits| bits.count_ones()).sum::<u32>()
    }
}
