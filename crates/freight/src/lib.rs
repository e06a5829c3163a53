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

mod cache;
#[doc(hidden)]
pub mod decoders;
mod error;
mod freight;
mod holding;
mod json;
mod model;
mod ops;
mod receipt;
pub mod schema;
mod state;
pub mod typed;

pub use error::{Error, Taken};
pub use freight::Freight;
pub use holding::{Details, DetailsText, Holding, State};
pub use model::keys::{NAMESPACES, lists_pages};
pub use model::number::whole_or_none;
pub use model::old_keys::is_record as is_old_record;
pub use model::plan::{Closure, LoadType, Plan, Rules};
pub use model::sealing::SealingKey;
pub use model::week::Hours;
pub use model::zone::zone_rules_release;
pub use ops::abandoned::StrandedSpace;
pub use ops::amending::LoadChanges;
pub use ops::appointment::{Appointment, AppointmentHistory, Appointments, Revision};
pub use ops::bars::Barred;
pub use ops::batch::{Batch, BatchRequest, BatchRow, RowResult};
pub use ops::board::{DoorSlot, FacilityDay, FreeDoors};
pub use ops::booking::AppointmentRequest;
pub use ops::booking::twin::other_appointment;
pub use ops::changes::{AppointmentChange, AppointmentChanges, ChangeFeed};
pub use ops::dock::{
    BrokerReport, Dock, Evicted, EvictionRequest, Feed, Report, Ruling, VisitFeed, Whereabouts,
};
pub use ops::facility::{PlanChanges, Stranding};
pub use ops::follow::facility::FacilityWatch;
pub use ops::maker::doubted;
pub use ops::moving::MoveRequest;
pub use ops::old_receipt::{appointments_in, receipt};
pub use ops::old_runs::{makers_key, trailer_in};
pub use ops::owner::{confers_ownership, deed_for, is_deed, plan_key};
pub use ops::run::{Space, TrailerEntry, TrailerRun, TrailerRuns};
pub use ops::search::Search;
pub use ops::site::{Facilities, Facility, FacilityEntry};
pub use ops::story::ChangeKind;
pub use ops::trailer::{Capacity, SpaceRequest};
pub use ops::trip::{Trip, TripRequest, TripSpace};
pub use ops::version::Replaces;
pub use ops::whole_plan::WholePlan;
pub use ops::write::{Saved, is_written_under};
pub use receipt::{ClaimReceipt, DoorHeld, Receipt, Subject};
pub use state::keyring::{Keyring, Secret, parse_recipient};
