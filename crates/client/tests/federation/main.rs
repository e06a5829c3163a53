//! The client against real seats and keepers, in virtual time, with liars put on its links.

mod allowances;
mod answers;
mod batchers;
mod doors;
mod evicting;
mod forwarding;
mod freshness;
mod harness;
mod hindrances;
mod hosted;
mod joining;
mod lagging;
mod lateness;
mod lists;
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
