//! The commands: their flags, their help, and what they print.

pub mod admin;
pub mod audit;
pub mod console;
pub mod found;
pub mod import;
pub mod kv;
pub mod members;
pub mod office;
pub mod recover;
pub mod upgrade;
