//! The allocator, and when it gives memory back.
//!
//! It keeps what is freed for a second, which saves a member of the pool from faulting it in again at every block.
//! But whatever is allocated there meanwhile pins it, so one copy of a shard would cost a laptop 30 MB for good.

use std::time::Duration;

use mimalloc::sys::mi_option_purge_delay;
use mimalloc::{MiMalloc, option_get, option_set};
use peer::Peer;

/// Most of what a peer allocates is freed by another thread, which the system's allocator does slowly.
#[global_allocator]
static ALLOCATOR: MiMalloc = MiMalloc;

/// Less than the least that a member gets to warm up in.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Gives freed memory back at once whenever `peer` is outside the pool.
pub async fn spare_off_duty(peer: Peer) {
    let usual = option_get(mi_option_purge_delay);
    loop {
        let seat = peer.status().node.seat;
        let is_member = seat.round.is_some() || seat.window_bytes > 0;
        option_set(mi_option_purge_delay, if is_member { usual } else { 0 });
        peer::tidy::want(!is_member);
        tokio::time::sleep(LOOK_EVERY).await;
    }
}
