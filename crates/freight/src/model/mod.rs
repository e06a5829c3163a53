//! Names, times, plans and ciphers. Nothing here reads or writes the store.

pub mod clocks;
pub mod convert;
pub mod name;
pub mod notice;
pub mod number;
pub mod pair;
pub mod plan;
pub mod remark;
pub mod rules;
pub mod sealing;
pub mod time;
pub mod week;
pub mod zone;
