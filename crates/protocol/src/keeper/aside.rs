//! A copy of a shard that its keeper cannot use, and must not delete, since it may be the last.
//!
//! The copy is set aside under another number, and the shard is filled again beside it. It is deleted only once the
//! keeper serves the shard, or frees it. If nothing can be fetched it is tried again, since the fault may have passed.
//!
//! It keeps its own number until the first proved rows come to take its place, since older releases look for no other.

use std::time::Duration;

use proofs::{Height, Shard, Shards};

use crate::runtime::Tick;

const ASIDE_BIT: u16 = 1 << 15;
const _: () = assert!(Shards::COUNT_MAX <= ASIDE_BIT as usize);

/// How long a search may get nowhere before the copy is tried again. That doubles each time, up to about an hour.
const PATIENCE: Duration = Duration::from_secs(15);
const DOUBLINGS_MAX: u32 = 8;

/// The number under which a copy of `shard` is set aside.
pub fn number_for(shard: Shard) -> Shard {
    Shard(shard.0 | ASIDE_BIT)
}

/// Every number under which a disk may have a copy of `shard`.
pub fn numbers_of(shard: Shard) -> [Shard; 2] {
    [shard, number_for(shard)]
}

/// The shard whose rows are stored under `number`.
pub fn shard_of(number: Shard) -> Shard {
    Shard(number.0 & !ASIDE_BIT)
}

#[derive(Default)]
pub struct Aside {
    pub exists: bool,
    /// Whether it is still under the shard's own number, so that the next save must move it.
    pub is_in_place: bool,
    /// The height that the search for a sound copy has not got past, and since when.
    stuck: Option<(Height, Tick)>,
    tries: u32,
}

impl Aside {
    /// Whether to try the copy again now. `stuck_at` is how far the shard has been filled, if no one is giving more.
    pub fn is_due(&mut self, now: Tick, stuck_at: Option<Height>) -> bool {
        let since = |height| self.stuck.filter(|(at, _)| *at == height).unwrap_or((height, now));
        self.stuck = stuck_at.filter(|_| self.exists).map(since);
        let patience = PATIENCE * (1 << self.tries.min(DOUBLINGS_MAX));
        let is_due = self.stuck.take_if(|(_, since)| now.since(*since) >= patience).is_some();
        self.tries = self.tries.saturating_add(is_due.into());
        is_due
    }
}
