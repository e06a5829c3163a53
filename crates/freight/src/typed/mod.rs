//! Days, times, opening hours and doors as people type them. HTTP, the console, the command line and Python all
//! come through here.
//!
//! Text with one sensible reading is accepted and turned into its canonical spelling, and only that is stored. Text
//! with two readings is refused with both named. Stored rows never pass through this module, so its rules can change
//! without changing what a stored plan means.

mod clock;
pub(crate) mod doors;
mod hours;
mod instant;
mod plan;
mod table;
#[cfg(test)]
mod tests;

pub use hours::WEEK;
pub use instant::{TypedTime, on_day_of};
pub use table::{RowTest, Table};

pub use crate::model::day::{is_relative, parse_day, with_date};
