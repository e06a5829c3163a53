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
mod fetch;
mod freight;
mod holding;
mod json;
mod model;
mod ops;
mod receipt;
mod replay;
mod rules;
pub mod schema;
mod sheet;
mod state;
pub mod typed;

pub use error::{Error, Taken};
pub use fetch::version_1::maker::{confers_ownership, deed_for, doubted, is_deed, plan_key};
pub use fetch::version_1::receipt::{appointments_in, receipt};
pub use fetch::version_1::runs::{makers_key, trailer_in};
pub use freight::Freight;
pub use holding::{Details, DetailsText, Holding, State};
pub use model::ask::Saved;
pub use model::formulas::text_cell;
pub use model::keyring::{Keyring, parse_recipient};
pub use model::keys::{NAMESPACES, is_stop, lists_pages};
pub use model::number::whole_or_none;
pub use model::old_keys::is_record as is_old_record;
pub use model::plan::{Closure, Directions, LoadType, Plan, Rules};
pub use model::sealing::SealingKey;
pub use model::version::Replaces;
pub use model::week::Hours;
pub use model::zone::zone_rules_release;
pub use ops::abandoned::StrandedSpace;
pub use ops::appointment::{AppointmentHistory, Appointments, Revision};
pub use ops::author::{Author, Authors};
pub use ops::bars::Barred;
pub use ops::batch::{Batch, BatchRequest, BatchRow, RowResult};
pub use ops::board::{DoorSlot, FacilityDay, FreeDoors};
pub use ops::changes::{AppointmentChange, AppointmentChanges, ChangeFeed};
pub use ops::detention::Detention;
pub use ops::dock::{
    BrokerReport, Dock, Evicted, EvictionRequest, Feed, Progress, Report, Ruling, VisitFeed, VisitMove,
    Waiting, Whereabouts,
};
pub use ops::facility::PlanChanges;
pub use ops::follow::facility::FacilityWatch;
pub use ops::index::Index;
pub use ops::listing::{Listing, Piece};
pub use ops::run::{TrailerEntry, TrailerRun, TrailerRuns};
pub use ops::site::{Facilities, Facility, FacilityEntry};
pub use ops::synced::{Difference, Synced};
pub use ops::trailer::{Capacity, SpaceRequest};
pub use ops::trip::{TripRequest, TripSpace};
pub use ops::wanted::Search;
pub use ops::whole_plan::WholePlan;
pub use ops::write::is_written_under;
pub use receipt::{ClaimReceipt, DoorHeld, Receipt, Subject};
pub use replay::appointment::Appointment;
pub use replay::marks::Mark;
pub use replay::run::Space;
pub use replay::story::ChangeKind;
pub use rules::moving::{LoadChanges, MoveRequest};
pub use rules::order::AppointmentRequest;
pub use rules::plan::Stranding;
pub use rules::stop::StopChange;
pub use rules::stop_order::StopRequest;
pub use rules::trip::Trip;
pub use rules::twin::other_appointment;
pub use sheet::dates::DateOrder;
pub use state::keyring::Secret;
