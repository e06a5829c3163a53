//! When members were last asked for their tips.

use std::time::Duration;

use proofs::Height;
use tokio::time::Instant;

/// The last time that members were asked for their newest headers.
pub struct Canvass {
    pub ended: Instant,
    pub height: Height,
    pub gap: Duration,
    pub count: usize,
}
