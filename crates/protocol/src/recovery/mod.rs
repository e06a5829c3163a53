//! Starting again after a committee has died, from what the surviving peers' disks hold.
//!
//! Each survivor stops for good and gives its [`Salvage`]. From those, anyone derives the same [`Remains`]: every
//! block that any of them knows to be certified, and then the highest-round notarized chain that can be rebuilt.
//! A block that was certified unseen lies on that chain, since each of its 134 voters had journaled its
//! notarization, and all that is notarized later extends it. Nothing in a rival's salvage is believed unproved:
//! where only its word stands between the recovery and a loss, that is a [`Loss`] too.

mod inherited;
mod remains;
mod salvage;
mod stock;

pub use inherited::{LacksBlock, LastBlocks, inherited, open_inherited, search_inherited};
pub use remains::{CannotRecover, Loss, LostBlock, Missing, Remains};
pub use salvage::Salvage;
