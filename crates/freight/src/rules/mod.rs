//! What each request does, as a pure function of what has been proved. Nothing here reads a clock, the store or a source of randomness.
//!
//! [`attempt::decide`] runs one of these methods of [`Attempt`](attempt::Attempt):
//!
//! | request | rule | in |
//! | --- | --- | --- |
//! | a booking, or a row of a batch | `book` | [`booking`] |
//! | a trip | `book_trip` | [`trip`] |
//! | a holder's change | `move_to`, `cancel`, `confirm`, `edit_load` | [`moving`] |
//! | a stop that is to match a firm's own record | `sync` | [`stop`] |
//! | an owner's approval, mark or eviction | `rule` | [`ruling`] |
//! | an owner's move | `move_visit` | [`visit`] |
//! | an edit of a plan | `save_plan` | [`plan`] |
//! | a holder's note of a stranding | `note_untold` | [`notes`] |
//! | a run's size, and its pallets | `resize`, `book_space`, `release_space`, `evict_space` | [`space`] |
//!
//! A new request is one more such method, and one call of `submit`. If it must read something new, that is one more
//! [`Need`](attempt::Need).

pub mod adoption;
pub mod attempt;
pub mod booking;
pub mod doors;
pub mod hoard;
pub mod lock;
pub mod moving;
pub mod notes;
pub mod order;
pub mod plan;
pub mod room;
pub mod ruling;
pub mod space;
pub mod stop;
pub mod stop_order;
pub mod taking;
pub mod trip;
pub mod turns;
pub mod twin;
pub mod unsaved;
pub mod visit;

#[cfg(test)]
mod tests;
