//! What the fuzzer does to each decoder, verifier and role that faces the network or the disk.
//!
//! A target takes any bytes, and panics only if Harborline is at fault: if it panics itself, accepts something
//! that is not true of one known history, or answers with more than a link can carry.

mod bytes;
mod claims;
mod history;
mod keeper;
mod node;
mod script;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Real values to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 10] = [
    Target { name: "frames", run: bytes::frames, seeds: bytes::frame_seeds },
    Target { name: "messages", run: bytes::messages, seeds: bytes::message_seeds },
    Target { name: "files", run: bytes::files, seeds: bytes::file_seeds },
    Target { name: "headers", run: claims::check, seeds: claims::header_seeds },
    Target { name: "transactions", run: claims::check, seeds: claims::transaction_seeds },
    Target { name: "reads", run: claims::check, seeds: claims::read_seeds },
    Target { name: "copies", run: claims::check, seeds: claims::copy_seeds },
    Target { name: "states", run: claims::check, seeds: claims::state_seeds },
    Target { name: "node", run: node::run, seeds: node::seeds },
    Target { name: "keeper", run: keeper::run, seeds: keeper::seeds },
];
