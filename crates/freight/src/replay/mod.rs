//! From proved rows to what stands. Nothing here reads or writes the store.
//!
//! A [`Survey`](survey::Survey) is a facility's state, whichever protocol versions wrote its rows, and a [`Story`](story::Story) has all
//! of one appointment's revisions, from the rows that the [judge] has let count. Lists, feeds, histories and receipts only choose among those.

pub mod appointment;
pub mod breaches;
pub mod by_tag;
pub mod claim;
pub mod filing;
pub mod frozen;
pub mod generation;
pub mod judge;
pub mod marks;
pub mod pallets;
pub mod parts;
pub mod run;
pub mod story;
pub mod stranding;
pub mod stretch;
pub mod survey;
pub mod timeline;
