//! The network: who can reach whom, and what becomes of each message on its way.

use std::collections::BTreeMap;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;

/// A machine. Peers come first, then their twins, then the brokers' own.
pub type MachineId = usize;

#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    pub delay_ms: u64,
    pub loss: f64,
    pub duplicates: f64,
    /// The share of messages that arrive seconds late.
    pub stragglers: f64,
}

#[derive(Clone, Debug)]
pub struct Partition {
    /// Each place's side.
    pub sides: Vec<u8>,
    /// Whether only what goes to a later side is lost.
    pub is_one_way: bool,
}

#[derive(Default)]
pub struct Network {
    pub weather: Weather,
    /// Each under the number of the fault that made it.
    pub partitions: BTreeMap<u64, Partition>,
    pub storms: BTreeMap<u64, Weather>,
    /// How many more milliseconds each message to one of these takes.
    pub distances: BTreeMap<MachineId, u64>,
}

impl Network {
    pub fn reaches(&self, from: MachineId, to: MachineId) -> bool {
        self.partitions.values().all(|Partition { sides, is_one_way }| {
            sides[from] == sides[to] || *is_one_way && sides[from] > sides[to]
        })
    }

    /// How long each copy of a message takes. There may be none.
    pub fn delays_ms(&self, rng: &mut ChaCha8Rng) -> [Option<u64>; 2] {
        let weather = self.storms.values().next_back().unwrap_or(&self.weather);
        [1.0 - weather.loss, weather.duplicates].map(|chance| {
            rng.random_bool(chance).then(|| {
                let longest = if rng.random_bool(weather.stragglers) { 5000 } else { weather.delay_ms };
                rng.random_range(0..=longest)
            })
        })
    }
}
