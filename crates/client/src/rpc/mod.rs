//! Messages to and from peers, and the choice of which peer to ask.

pub mod allowances;
pub mod memory;
pub mod meter;
pub mod ranking;
pub mod reader;
pub mod remote;
pub mod score;
pub mod transport;
