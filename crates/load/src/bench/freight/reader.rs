//! Reads that are off the clock. They go at the pace that the federation answers, and go on for as long as it does.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use hyper::StatusCode;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until, timeout};

use super::call::REFUSALS_OUTLASTED;
use super::gateway::{Broker, Reply, Request};

/// A hundred drivers may begin together.
const FIRST_WINDOW: usize = 8;
pub const WINDOW_MAX: usize = 1024;
/// An answer within this time widens the window by one read. Any other ending narrows it by one. A long list takes over
/// 2 s from a far site, however idle the federation is.
const PROMPT: Duration = Duration::from_secs(8);
/// Each facility in a list takes reads of its own, so a long list would otherwise narrow the window for being long.
const PROMPT_A_FACILITY: Duration = Duration::from_millis(30);
const PAUSE: Duration = Duration::from_millis(250);

pub struct Reader {
    patience: Duration,
    turns: Semaphore,
    window: Mutex<usize>,
    /// When any read last worked.
    answered_at: Mutex<Instant>,
}

impl Reader {
    /// Each of so many `brokers` may begin at once.
    pub fn new(patience: Duration, brokers: usize) -> Self {
        let first = brokers.clamp(FIRST_WINDOW, 8 * FIRST_WINDOW);
        let (turns, window) = (Semaphore::new(first), first.into());
        Self { patience, turns, window, answered_at: Instant::now().into() }
    }

    fn end_turn(&self, turn: SemaphorePermit<'_>, was_prompt: bool) {
        let window = &mut *self.window.lock();
        if was_prompt && *window < WINDOW_MAX {
            *window += 1;
            self.turns.add_permits(1);
        } else if !was_prompt && *window > 1 {
            *window -= 1;
            turn.forget();
        }
    }

    /// Reads `path`, which names about so many `facilities`, again and again. While its gateway is slow or overloaded, that goes on until no read at all has worked
    /// for [`REFUSALS_OUTLASTED`]. Any other trouble gets only the usual patience.
    pub async fn read<T: DeserializeOwned>(
        &self,
        broker: &Broker,
        path: String,
        facilities: u32,
    ) -> Result<T> {
        let (request, mut call_time, mut failing_since) = (Request::get(path), self.patience, None);
        let what = || format!("b{} cannot read {}", broker.number, request.path);
        loop {
            let turn = self.turns.acquire().await?;
            let began = Instant::now();
            let (why, is_overload, retry_after) = match timeout(call_time, broker.call(&request)).await {
                Ok(Ok(Reply { status, body, .. })) if status.is_success() => {
                    *self.answered_at.lock() = Instant::now();
                    self.end_turn(turn, began.elapsed() < PROMPT + PROMPT_A_FACILITY * facilities);
                    return serde_json::from_slice(&body).with_context(what);
                }
                Ok(Ok(Reply { status, body, retry_after, .. })) => (
                    anyhow!("{status}: {}", String::from_utf8_lossy(&body)),
                    status.is_server_error() || status == StatusCode::TOO_MANY_REQUESTS,
                    retry_after,
                ),
                Ok(Err(why)) => (why, false, None),
                Err(_) => {
                    call_time = (2 * call_time).min(REFUSALS_OUTLASTED).max(self.patience);
                    (anyhow!("the gateway did not answer in time"), true, None)
                }
            };
            let gives_up_at = if is_overload {
                self.end_turn(turn, false);
                failing_since = None;
                *self.answered_at.lock() + REFUSALS_OUTLASTED
            } else {
                drop(turn);
                *failing_since.get_or_insert(began) + self.patience
            };
            let again_at = Instant::now() + retry_after.unwrap_or_default().max(PAUSE);
            if again_at >= gives_up_at {
                return Err(why.context(what()));
            }
            sleep_until(again_at).await;
        }
    }
}
