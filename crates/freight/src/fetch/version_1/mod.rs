//! Reading what protocol version 1 stored, which the switch to version 2 freezes.

pub mod cells;
pub mod days;
pub mod maker;
pub mod receipt;
pub mod runs;
