//! What every role of a node runs on: the time, the certified log, and the effects that it may ask for.
//!
//! Nothing here names a role. The types are generic over a [`Host`], which says what a job's result is. Each role has a
//! `Host` trait of its own, which lists the results of that role's jobs, and the node implements them all.

mod chain;
mod context;
mod effect;
mod histogram;
mod origin;
mod time;

pub(crate) use self::chain::{Chain, NEXT_ASK, QUIET_MAX, SKIPPED_ASK, Verified};
pub(crate) use self::context::{Context, Me, RoleHost, Served};
pub use self::context::{Enrolled, Options};
pub use self::effect::{Disk, Effect, Effects, Host, Job, SyncId, Urgency};
pub use self::histogram::Histogram;
pub use self::origin::Origin;
pub use self::time::{Now, Tick, ms};
