//! The light client: certified headers and the registry, however far behind the client is.

pub mod archive;
pub mod checkpoint_sync;
mod enrolment;
pub mod expelled;
pub mod follow;
pub mod host;
mod moved;
pub mod place;
pub mod pre_recovery;
mod provenance;
pub mod registry;
pub mod report;
pub mod tip;
pub mod unheard;
pub mod walk;
