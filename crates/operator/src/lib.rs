//! What an operator does to peers and to a federation, as a library for the command line and the testbed.

#[macro_use]
pub mod terminal;

pub mod accept;
pub mod audit;
mod connection;
pub mod console;
pub mod dial;
pub mod import;
pub mod list;
pub mod members;
pub mod ports;
pub mod recover;
pub mod remote;
pub mod stop;

use self::connection::client_config;
pub use self::connection::{Newest, broker_named, caught_up, connect, newest, runs};

/// The context of an error that came after its command had saved something. It says what, and what is left to do.
#[derive(Debug)]
pub struct Unfinished(pub &'static str);

impl std::fmt::Display for Unfinished {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.0)
    }
}
