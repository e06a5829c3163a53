//! Test federations of real peer processes: [`dev`] runs one, [`demo`] shows one at work, and [`torture`] checks one
//! under faults.

#[macro_use(say, warn)]
extern crate operator;

pub mod demo;
pub mod dev;
pub mod torture;
