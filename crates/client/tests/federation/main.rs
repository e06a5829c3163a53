//! The client against real seats and keepers, in virtual time, with liars put on its links.

mod answers;
mod batchers;
mod doors;
mod harness;
mod hindrances;
mod joining;
mod lagging;
mod lateness;
mod reads;
mod referrals;
mod request_keys;
mod requests;
mod spares;
mod staleness;
mod tickets;
mod untold;
mod views;
mod watches;
