//! Reading with proofs. All that is here gives rows to [`replay`](crate::replay), or facts to [`rules`](crate::rules).

pub mod ahead;
pub mod copies;
pub mod former_plans;
pub mod loader;
pub mod loads;
pub mod recipient;
pub mod site;
pub mod spacing;
pub mod stops;
pub mod stories;
pub mod stride;
pub mod survey;
pub mod touched;
pub mod upcoming;
pub mod version_1;
