//! Loads a federation and judges its answers.
//!
//! A [`workload`] makes a [`trace`] of what brokers ask for. [`bench`] runs it and leaves a [`history`] of what they
//! sent and got back, in which [`check`] looks for a broken promise. Those are of plain keys, or of [`freight`].

pub mod bench;
pub mod check;
pub mod freight;
pub mod history;
mod lines;
mod part;
pub mod trace;
pub mod workload;

pub use part::Part;
