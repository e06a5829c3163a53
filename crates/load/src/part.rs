//! One machine's share of the work. The N parts of anything are disjoint, and leave nothing out.

use std::str::FromStr;

/// The numbers that are I modulo N, written `I/N`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    index: u64,
    count: u64,
}

impl Part {
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    pub fn index(self) -> u64 {
        self.index
    }

    pub fn holds(self, number: impl Into<u64>) -> bool {
        number.into() % self.count == self.index
    }
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let numbers =
            text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        match numbers {
            Some((index, count)) if index < count => Ok(Self { index, count }),
            _ => Err("write a part as I/N, with I from 0 to N-1, as in 0/4"),
        }
    }
}
