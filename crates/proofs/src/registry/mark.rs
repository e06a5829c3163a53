//! How a peer says under protocol version 1 that it is ready for version 2: it moves to another spelling of its address.
//!
//! Release 882db9df has no action or field for readiness, and cannot follow a log that has one. It does decode, decide and
//! dial `host:0007400` and `via/host:7400,`. So no peer's word ends the way back to that release, until nine-tenths of the
//! stake is ready.

use crate::Address;

/// What starts the address of a peer that is reached through relays.
pub const VIA: &str = "via/";
const ZEROS: &str = "000";

/// Splits `address` where its mark goes, and leaves out any that it has. The middle part is that mark.
fn split(address: &str) -> [&str; 3] {
    // A caller has an endpoint for each spelling of a relay, and those would displace each other. It skips an empty name.
    if address.starts_with(VIA) {
        return [address.trim_end_matches(','), ",", ""];
    }
    let (host, port) = address.split_at(address.rfind(':').map_or(0, |colon| colon + 1));
    [host, ZEROS, port.trim_start_matches(ZEROS)]
}

pub fn has_ready_mark(address: &str) -> bool {
    let [before, _, after] = split(address);
    before.len() + after.len() < address.len()
}

/// The same address, with the mark or without it. One that has no room for the mark is left as it is.
pub fn with_ready_mark(address: &Address, is_ready: bool) -> Address {
    let [before, mark, after] = split(address);
    [before, if is_ready { mark } else { "" }, after].concat().parse().unwrap_or_else(|_| address.clone())
}
