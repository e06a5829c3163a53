//! Facilities' former plans. Each has taken an old block to read, and none ever changes.

use std::sync::Arc;

use proofs::{Height, Key};

use crate::cache::Cache;
use crate::model::site::Published;

#[derive(Default)]
pub struct FormerPlans {
    /// The heights at which a plan's key was written before some height. Version 1's frozen plan has none.
    pub saves: Cache<(Key, Height), Arc<[Option<Height>]>, 2048>,
    pub plans: Cache<(Key, Height), Option<Published>, 1024>,
}
