//! An owner's work at one of its facilities: finding visitors, ruling on their appointments, and following and summing them up.

mod eviction;
mod feed;
mod moving;
mod report;
mod ruling;
mod unnoted;
mod visits;

pub use eviction::{Evicted, EvictionRequest};
pub use feed::{Feed, Progress, VisitFeed};
pub use moving::VisitMove;
pub use report::{BrokerReport, Report};
pub use ruling::Ruling;
pub use visits::{Dock, Waiting, Whereabouts};
