//! The built program from the outside: real peer processes, real sockets and real files.

mod answers;
mod archive;
mod attacks;
mod bad_input;
mod bench;
mod commands;
mod dev;
mod documents;
mod founding;
mod freight;
mod harness;
mod header_file;
mod http;
mod keepers;
mod laptops;
mod office;
mod promises;
mod readers;
mod recovery;
mod refilling;
mod request_keys;
mod roll;
mod sheets;
mod staleness;
mod torture;
