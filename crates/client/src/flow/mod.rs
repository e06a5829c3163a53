//! Flow control: how many operations may run, and how late answers are.

pub mod admission;
pub mod lag;
