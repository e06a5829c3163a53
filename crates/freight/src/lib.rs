//! Facilities, appointments and trailer space, built on the client's public interface alone.
//!
//! A facility or a trailer is a resource of [`proofs::claims`], whose lanes are its doors or its pallet positions. An
//! appointment is one claim, and one record with its sealed load in its broker's own namespace. A modified client can
//! queue a claim behind another broker's, and can do nothing to that broker's claim.
//!
//! ```no_run
//! # use harborline_freight as freight;
//! use freight::{AppointmentRequest, Error, Freight, SealingKey, Secret};
//!
//! # async fn book(client: client::Client, key: proofs::SecretKey, sealing: SealingKey) -> Result<(), Error> {
//! let freight = Freight::open(client.broker(key.clone()), Secret::new(&key, Some(sealing))).await?;
//! let request = AppointmentRequest::new("ORD-17", "2027-01-04T08:00:00-06:00", 90, "L123");
//! match freight.book(&request, Some("L123 pickup")).await {
//!     Ok(saved) => println!("door {} is yours", saved.value.door),
//!     Err(Error::Taken(taken)) => println!("{taken}"),
//!     Err(error) => return Err(error),
//! }
//! # Ok(())
//! # }
//! ```

mod agenda;
mod appointment;
mod board;
mod booked;
mod booking;
mod changes;
mod clocks;
mod convert;
#[doc(hidden)]
pub mod decoders;
mod doors;
mod error;
mod facility;
mod follow;
mod freight;
mod frozen;
mod handover;
mod holding;
mod keyring;
mod keys;
mod known;
mod load;
mod lookup;
mod maker;
mod moving;
mod name;
mod naming;
mod notice;
mod number;
mod old_receipt;
mod old_runs;
mod outdated;
mod owner;
mod pair;
mod plan;
mod portfolio;
mod receipt;
mod repeat;
mod run;
pub mod schema;
mod sealing;
mod site;
mod story;
mod stranding;
mod survey;
mod taking;
mod time;
mod trailer;
pub mod typed;
mod untold;
mod version;
mod week;
mod write;
mod zone;

pub use appointment::{Appointment, AppointmentHistory, Appointments, Revision, State};
pub use board::{DoorSlot, FacilityDay, FacilityWatch, FreeDoors};
pub use booking::AppointmentRequest;
pub use changes::{AppointmentChange, AppointmentChanges, ChangeFeed, ChangeKind};
pub use error::{Error, Taken};
pub use facility::{PlanChanges, Stranding};
pub use freight::Freight;
pub use holding::Holding;
pub use keyring::{Keyring, Secret, parse_recipient};
pub use keys::{NAMESPACES, confers_ownership, is_deed, lists_pages, plan_key};
pub use load::Details;
pub use maker::doubted;
pub use moving::MoveRequest;
pub use number::whole_or_none;
pub use old_receipt::{appointments_in, receipt};
pub use old_runs::trailer_in;
pub use owner::deed_for;
pub use plan::{Closure, Hours, Plan};
pub use receipt::{ClaimReceipt, DoorHeld, Receipt, Subject};
pub use run::{Space, TrailerEntry, TrailerRun, TrailerRuns};
pub use sealing::SealingKey;
pub use site::{Facilities, Facility, FacilityEntry};
pub use trailer::{Capacity, SpaceRequest};
pub use version::Replaces;
pub use write::Saved;
pub use zone::zone_rules_release;
