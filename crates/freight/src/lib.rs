//! Facilities, appointments and trailer space, built on the client's public interface alone.
//!
//! Seats know nothing of freight. Every guarantee here follows from one rule of theirs: in a held namespace, only
//! the broker that holds a key may change it. So each quarter of an hour at a door is one key, and so is each pallet
//! position on a trailer. A modified client can hold such keys, and can do nothing else to another broker's.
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

mod appointment;
mod board;
mod booking;
mod changes;
#[doc(hidden)]
pub mod decoders;
mod error;
mod facility;
mod freight;
mod handover;
mod holding;
mod keyring;
mod keys;
mod load;
mod name;
mod number;
mod overlaps;
mod owner;
mod plan;
mod receipt;
mod sealing;
mod time;
mod trailer;
pub mod typed;
mod version;
mod week;
mod zone;

pub use appointment::{Appointment, AppointmentHistory, Appointments, Revision, State};
pub use board::{DoorSlot, FacilityDay, FreeDoors};
pub use booking::{AppointmentRequest, MoveRequest};
pub use changes::{AppointmentChange, AppointmentChanges, ChangeFeed, ChangeKind};
pub use error::{Error, Taken};
pub use facility::{Facilities, Facility, FacilityEntry, Stranding};
pub use freight::{Freight, Saved};
pub use holding::Holding;
pub use keyring::{Keyring, Secret, parse_recipient};
pub use keys::{NAMESPACES, confers_ownership, plan_key};
pub use load::Details;
pub use number::whole_or_none;
pub use owner::deed_for;
pub use plan::{Closure, Hours, Plan};
pub use receipt::{Shown, appointments_in, receipt};
pub use sealing::SealingKey;
pub use trailer::{Capacity, Space, SpaceRequest, TrailerEntry, TrailerRun, TrailerRuns};
pub use version::Replaces;
pub use zone::zone_rules_release;
