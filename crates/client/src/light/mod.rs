//! The light client: certified headers and the registry, however far behind the client is.

pub mod archive;
mod enrolment;
pub mod expelled;
pub mod follow;
pub mod former;
pub mod host;
pub mod leap;
pub mod place;
pub mod registry;
pub mod stored;
pub mod tip;
pub mod trust;
pub mod walk;
