//! The built program from the outside: real peer processes, real sockets and real files.

#![allow(clippy::disallowed_methods, reason = "a test's own files meet no passing error")]

mod answers;
mod archive;
mod attacks;
mod bad_input;
mod bench;
mod broker_names;
mod budgets;
mod closing;
mod commands;
mod dev;
mod documents;
mod founding;
mod freight;
mod going_back;
mod governance;
mod harness;
mod header_file;
mod http;
mod invitations;
mod keepers;
mod laptops;
mod last_copies;
mod long_answers;
mod office;
mod old_copies;
mod overload;
mod promises;
mod quorum;
mod readers;
mod recovery;
mod refilling;
mod replaced_offices;
mod request_keys;
mod revocations;
mod roll;
mod salvaging;
mod secrets;
mod sheets;
mod staleness;
mod successors;
mod torture;
mod typed;
mod upgrade;
mod wrong_clocks;
