//! Reads, transactions, bookings and watches, with every answer verified.
//!
//! A [`Client`] trusts its genesis file and nothing else. Its certified height only rises, a read is at least
//! as high as the client was when it began, and a transaction that has been sent is decided only by a proof. A read
//! that names no height reflects every write that was confirmed before it began, or fails.
//!
//! ```no_run
//! # use harborline_client as client;
//! use client::{Booked, Booking, Client, Config, Genesis, SecretKey};
//!
//! # async fn book(genesis: Genesis, secret: SecretKey) -> Result<(), client::Error> {
//! let broker = Client::connect(Config::new(genesis.into()))?.broker(secret);
//! let slots = vec![vec!["dock/ORD-17/2027-01-04/0800".parse()?], vec!["dock/ORD-17/2027-01-04/0830".parse()?]];
//! match broker.request().key("load L123").book(&Booking::new(slots, "load L123".parse()?)).await?.value {
//!     Booked::Choice(choice) => println!("choice {choice} is yours"),
//!     Booked::Taken | Booked::Gone => println!("both are taken"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A client is cheapest on a runtime with one worker thread, which carries about 10,000 bookings a second. A
//! program that needs more should give each group of brokers a client and a thread of its own.
//!
//! Only a [`Transport`] touches the network. The rest runs on Tokio's clock and one seeded generator, and never
//! depends on a hash map's order, so a paused runtime with one thread replays it exactly.

mod ask;
mod client;
mod connect;
mod errand;
mod error;
pub mod export;
mod fetched;
mod flow;
mod fresh;
mod handover;
mod kind;
mod legible;
mod light;
mod network;
mod prover;
mod read;
mod rpc;
mod state;
mod ticket;
mod txn;
mod wait;

pub use client::{Client, Config};
pub use errand::Errand;
pub use error::{Error, FirstUse, Trouble};
pub use fetched::Fetched;
pub use fresh::Fresh;
pub use kind::{Ending, Kind};
pub use legible::check_bookable;
pub use light::place::{BadPlace, Place};
pub use links::entropy;
pub use network::Inbox;
pub use proofs::read::{KeyRange, Watched};
pub use proofs::row::Row;
pub use proofs::{Contact, Folder, Genesis, Height, Key, SecretKey, Value};
pub use read::history::Written;
pub use read::range::NameRange;
pub use read::registry::NoOneBroker;
pub use read::signers::Signers;
pub use read::watch::{ChangeProof, Changes, Displaced, Watch};
pub use read::{At, Listing, Rows};
pub use rpc::meter::{
    REPLAY_WORDS, Sending, count_held, in_passing, is_replay, note_held, note_retry_after, on_behalf,
    reserve, with_commits, with_has_sent, with_replay, with_retry_after,
};
pub use rpc::transport::Transport;
pub use state::host::{Host, HostView};
pub use state::lease::Lease;
pub use state::stages::Stages;
pub use ticket::{BadTicket, Fate, Ticket};
pub use txn::attempt::{Attempt, Outcome};
pub use txn::booking::{Booked, Booking, Won};
pub use txn::condition::{Condition, Conditional, Version};
pub use txn::idempotency::{Evidence, changed_anything, is_marker, leaves, stored_result, unnamed_result};
pub use txn::marker::{HiddenMarkers, MarkerPlace, Namer};
pub use txn::marker_index::{MarkerIndex, marker_key};
pub use txn::move_note::{MoveNote, is_move_note};
pub use txn::offer::Choice;
pub use txn::request::{Broker, Done, Request};
pub use txn::request_key::RequestKey;
pub use txn::snapshot::Snapshot;
pub use txn::tx::Tx;
