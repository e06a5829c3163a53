//! Names, times, plans and ciphers. Nothing here reads or writes the store.

pub mod arrangement;
pub mod booked;
pub mod cells;
pub mod clocks;
pub mod convert;
pub mod day;
pub mod keys;
pub mod name;
pub mod notice;
pub mod number;
pub mod old_keys;
pub mod pair;
pub mod plan;
pub mod remark;
pub mod rules;
pub mod sealing;
pub mod site;
pub mod time;
pub mod title;
pub mod week;
pub mod words;
pub mod zone;
