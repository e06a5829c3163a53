//! What the fuzzer does to each decoder, verifier and role that faces the network or the disk.
//!
//! A target takes any bytes, and panics only if Harborline is at fault: if it panics itself, accepts something
//! that is not true of one known history, or answers with more than a link can carry.

mod actions;
mod bytes;
mod claims;
mod documents;
mod fresh;
mod history;
mod instalments;
mod keeper;
mod node;
mod pages;
mod script;
mod words;

pub struct Target {
    pub name: &'static str,
    pub run: fn(&[u8]),
    /// Real values to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
}

pub const TARGETS: [Target; 28] = [
    Target { name: "frames", run: bytes::frames, seeds: bytes::frame_seeds },
    Target { name: "messages", run: bytes::messages, seeds: bytes::message_seeds },
    Target { name: "files", run: bytes::files, seeds: bytes::file_seeds },
    Target { name: "headers", run: claims::check, seeds: claims::header_seeds },
    Target { name: "transactions", run: claims::check, seeds: claims::transaction_seeds },
    Target { name: "reads", run: claims::check, seeds: claims::read_seeds },
    Target { name: "copies", run: claims::check, seeds: claims::copy_seeds },
    Target { name: "states", run: claims::check, seeds: claims::state_seeds },
    Target { name: "pages", run: pages::run, seeds: pages::seeds },
    Target { name: "actions", run: actions::run, seeds: actions::seeds },
    Target { name: "node", run: node::run, seeds: node::seeds },
    Target { name: "keeper", run: keeper::run, seeds: keeper::seeds },
    Target { name: "packets", run: bytes::packets, seeds: bytes::packet_seeds },
    Target { name: "shreds", run: bytes::shreds, seeds: bytes::shred_seeds },
    Target { name: "joined_batches", run: instalments::run, seeds: instalments::seeds },
    Target { name: "passes", run: bytes::passes, seeds: bytes::pass_seeds },
    Target { name: "nonces", run: fresh::run, seeds: fresh::seeds },
    Target { name: "exports", run: documents::exports, seeds: documents::export_seeds },
    Target { name: "salvages", run: documents::salvages, seeds: documents::salvage_seeds },
    Target { name: "tickets", run: words::tickets, seeds: words::ticket_seeds },
    Target { name: "invitations", run: words::invitations, seeds: words::invitation_seeds },
    Target { name: "cursors", run: words::cursors, seeds: words::cursor_seeds },
    Target { name: "heads", run: words::heads, seeds: words::head_seeds },
    Target { name: "bodies", run: words::bodies, seeds: words::body_seeds },
    Target { name: "sheets", run: words::sheets, seeds: words::sheet_seeds },
    Target { name: "freight_rows", run: words::freight_rows, seeds: words::freight_row_seeds },
    Target { name: "freight_requests", run: words::freight_requests, seeds: words::freight_request_seeds },
    Target { name: "dock_requests", run: words::dock_requests, seeds: words::dock_request_seeds },
];
