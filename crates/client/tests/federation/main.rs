//! The client against real seats and keepers, in virtual time, with liars put on its links.

mod answers;
mod harness;
mod joining;
mod lagging;
mod reads;
mod request_keys;
mod requests;
mod tickets;
mod watches;
