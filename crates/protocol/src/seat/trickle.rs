//! Sending a fold to its seats a few at a time. All at once it is tens of megabytes, and every vote and booking
//! from this machine would wait behind them.

use std::sync::Arc;
use std::time::Duration;

use proofs::PeerKey;
use proofs::codec::encoded_len;

use super::Batch;
use crate::message::SeatMessage;
use crate::node::Context;
use crate::time::{Tick, ms};

const BYTES_A_SECOND: f64 = 16e6;
const DRIP_GAP: Duration = ms(50);
/// However large a fold is, its shard must not wait longer.
const TIME_MAX: Duration = ms(1600);

pub fn time_for(bytes: usize) -> Duration {
    Duration::from_secs_f64(bytes as f64 / BYTES_A_SECOND).min(TIME_MAX)
}

#[derive(Default)]
pub struct Trickle {
    unsent: Vec<PeerKey>,
    each_time: usize,
    send_at: Tick,
}

impl Trickle {
    pub fn add(&mut self, cx: &mut Context, to: Vec<PeerKey>, batch: &Arc<Batch>) {
        self.unsent.splice(..0, to);
        let drips = time_for(encoded_len(batch) * self.unsent.len()).div_duration_f32(DRIP_GAP) as usize;
        self.each_time = self.unsent.len().div_ceil(drips.max(1));
        self.advance(cx, batch);
    }

    pub fn advance(&mut self, cx: &mut Context, batch: &Arc<Batch>) {
        if !self.unsent.is_empty() && cx.is_time(self.send_at) {
            let to = self.unsent.split_off(self.unsent.len().saturating_sub(self.each_time));
            cx.out.send_all(to, SeatMessage::Batch(batch.clone()));
            self.send_at = cx.now.tick + DRIP_GAP;
            cx.wake_by(self.send_at);
        }
    }
}
