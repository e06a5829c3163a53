//! The built program from the outside: real peer processes, real sockets and real files.

mod bad_input;
mod commands;
mod dev;
mod harness;
mod http;
mod promises;
mod roll;
mod torture;
