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
pub mod json;
mod plan;
mod table;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod two_meanings;

pub use doors::{join_names, split_names};
pub use hours::WEEK;
pub(crate) use instant::parse_second;
pub use instant::{TypedTime, check_ends, looks_like_a_time, on_day_of};
pub use table::{RowTest, Table};

pub use crate::model::day::{is_relative, parse_day, with_date};

/// Whose rules text is read by.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reading {
    Present,
    /// Those of release 9647447a, which misread some text. They serve only to find what that release saved.
    Former,
}
