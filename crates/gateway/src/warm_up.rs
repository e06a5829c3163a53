//! A gateway that has been restarted rehearses a booking's reads, and says that it serves only once those are prompt.
//!
//! Its callers have other gateways meanwhile. Otherwise they would come back at once, and wait for its first links, for its
//! broker's keys, and for a machine on which everything else is starting too. See journal/decisions/the-worst-seconds.md.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::FutureExt;
use proofs::{Height, Key};
use tokio::time::{Instant, sleep, timeout};

use crate::refusal::Refusal;
use crate::{Gateway, parameters};

pub const UNDER_WAY: &str =
    "this peer has just started, and cannot book promptly yet. Use another gateway meanwhile";

/// A proof of freshness and a read seldom take longer, among sites that are 70 ms apart.
const PROMPT: Duration = Duration::from_millis(500);
/// Each second of warming up allows this much more, so that a gateway on a slow line serves in the end.
const LENIENCE: Duration = Duration::from_millis(25);
const PROMPT_IN_A_ROW: u32 = 3;
/// In a large federation, a machine's members and keepers begin their hardest work some seconds after its gateways can read.
/// So rehearsals must stay prompt for this long for each block that the peer has missed.
const WATCH_A_BLOCK: Duration = Duration::from_millis(100);
const WATCH_MAX: Duration = Duration::from_secs(10);
const REHEARSAL_TIME_MAX: Duration = Duration::from_secs(5);
/// After this many rehearsals have failed, the trouble is not one that waiting mends.
const FAILURES_MAX: u32 = 2;
/// Rehearsals that have been slow for so long will stay so, and the broker may have no better gateway.
const TIME_MAX: Duration = Duration::from_secs(60);
const PAUSE: Duration = Duration::from_millis(100);

/// `stopped_at` is the height that the peer had on its disk.
pub async fn run(gateway: Arc<Gateway>, stopped_at: Height) {
    if gateway.is_warming_up.load(Relaxed) && has_callers_who_book(&gateway).await {
        parameters::prepare();
        let node = gateway.peer.status().node;
        let missed =
            gateway.first_height().unwrap_or_default().since(stopped_at).try_into().unwrap_or(u32::MAX);
        let watch = WATCH_MAX.min(WATCH_A_BLOCK * missed) * node.pool.is_large().into();
        until_prompt(watch, || rehearse(&gateway).map(|ended| ended.is_ok())).await;
    }
    gateway.is_warming_up.store(false, Relaxed);
}

/// Waits until the peer knows, and until its client has caught up with the log.
async fn has_callers_who_book(gateway: &Gateway) -> bool {
    loop {
        match gateway.peer.status().node.enrolled.map(|own| own.entry.peer.may_write) {
            Some(false) => return false,
            Some(true) if gateway.first_height().is_some() => return true,
            _ => sleep(PAUSE).await,
        }
    }
}

async fn rehearse(gateway: &Gateway) -> Result<(), Refusal> {
    // A gateway that lacks its broker's sealing key still books plain keys.
    _ = Box::pin(gateway.fresh_freight()).await;
    let key = Key::new(&format!("@{}/warm-up", gateway.broker_name(gateway.broker)));
    gateway.client().await?.get(&[key.map_err(client::Error::from)?], Height(0)).await?;
    Ok(())
}

/// Returns once rehearsals have been prompt for as long as `watch`. Each says whether it worked.
async fn until_prompt<F: Future<Output = bool>>(watch: Duration, mut rehearse: impl FnMut() -> F) {
    let began = Instant::now();
    let (mut prompt, mut slow_at, mut failures) = (0, began, 0);
    loop {
        let (asked, allowed) = (Instant::now(), PROMPT + LENIENCE.mul_f64(began.elapsed().as_secs_f64()));
        let has_worked = timeout(REHEARSAL_TIME_MAX, rehearse()).await == Ok(true);
        failures += u32::from(!has_worked);
        (prompt, slow_at) = match has_worked && asked.elapsed() <= allowed {
            true => (prompt + 1, slow_at),
            false => (0, Instant::now()),
        };
        let is_hopeless =
            failures >= FAILURES_MAX && began.elapsed() >= 3 * watch || began.elapsed() >= TIME_MAX;
        if is_hopeless || prompt >= PROMPT_IN_A_ROW && slow_at.elapsed() >= watch {
            return;
        }
        sleep(watch / 10).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many seconds a warm-up lasts, if a rehearsal that begins at each second takes so many milliseconds, or fails.
    async fn seconds(watch: u64, takes_ms: impl Fn(u64) -> Option<u64>) -> u64 {
        let began = Instant::now();
        until_prompt(Duration::from_secs(watch), || {
            let takes_ms = takes_ms(began.elapsed().as_secs());
            async move {
                sleep(Duration::from_millis(takes_ms.unwrap_or(0))).await;
                takes_ms.is_some()
            }
        })
        .await;
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_warm_up_outlasts_a_busy_start_but_neither_a_slow_line_nor_a_fault() {
        assert_eq!(seconds(0, |_| Some(300)).await, 0);
        assert_eq!(seconds(0, |at| Some(if at < 20 { 1250 } else { 300 })).await, 20);
        assert!((20..25).contains(&seconds(0, |_| Some(1000)).await));
        assert_eq!(seconds(0, |_| Some(4000)).await, 60);
        assert_eq!([seconds(0, |_| None).await, seconds(0, |_| Some(60_000)).await], [0, 10]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_watch_outlasts_a_machine_that_is_prompt_only_before_its_peers_catch_up() {
        let takes_ms = |at| Some(if (3..20).contains(&at) { 2000 } else { 300 });
        assert_eq!(seconds(0, takes_ms).await, 0);
        assert!((29..33).contains(&seconds(10, takes_ms).await));
        assert_eq!(seconds(10, |_| None).await, 30);
    }
}
