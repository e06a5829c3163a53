//! What a handle remembers between calls. `Freight` holds these, and none of them knows of `Freight`.

pub mod keyring;
pub mod known;
pub mod loads;
pub mod markers;
pub mod pages;
pub mod plans;
pub mod stop_turns;
pub mod stops;
