//! Streams one part of a trace, however long, and deals its lines out among the clients.
//!
//! The whole trace is looked over first, so that a bad line stops the run before it has written anything.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::io::BufRead;
use std::slice;

use anyhow::Result;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use crate::Part;
use crate::lines::{self, Lines};
use crate::trace::{Follows, Op};

/// Each client gets a page of its own among every so many lines. An overloaded one empties its tray only once or
/// twice a second, so the trays must hold the lines of several seconds.
const PAGE_LINES: usize = 4096;

pub struct Plan {
    pub trace: Lines,
    pub survey: Survey,
}

#[derive(Default)]
pub struct Survey {
    /// How many operations each has.
    pub brokers: BTreeMap<u32, u64>,
    /// How many operations are due in each second.
    seconds: BTreeMap<u64, u64>,
    /// When the last operation of any part is due.
    pub last_ms: u64,
    /// The bookings that are later released or replaced, and how often. Only these need be remembered.
    pub wanted: HashMap<u64, u32>,
}

impl Survey {
    pub fn ops_a_second(&self) -> u64 {
        self.brokers.values().sum::<u64>() * 1000 / self.last_ms.max(1000)
    }

    /// How many calls the busiest second may bring. What exceeds the mean is likely to be refused and repeated, so counts twice.
    pub fn calls_a_second_max(&self) -> u64 {
        let peak = self.seconds.values().copied().max().unwrap_or(0);
        peak + peak.saturating_sub(self.ops_a_second())
    }

    /// Which of `count` clients each broker uses, so that they are about as busy as each other.
    pub fn share_out(&self, count: usize) -> BTreeMap<u32, usize> {
        balance(&self.brokers, count)
    }

    /// Which of `threads` each of `clients` runs on, given its brokers' `places`.
    pub fn assign_threads(
        &self,
        places: &BTreeMap<u32, usize>,
        clients: usize,
        threads: usize,
    ) -> Vec<usize> {
        let mut loads = BTreeMap::from_iter((0..clients).map(|client| (client, 1)));
        places.iter().for_each(|(broker, client)| *loads.entry(*client).or_default() += self.brokers[broker]);
        balance(&loads, threads).into_values().collect()
    }
}

/// Puts each item, heaviest first, in the lightest of `count` places.
fn balance<K: Ord + Copy>(weights: &BTreeMap<K, u64>, count: usize) -> BTreeMap<K, usize> {
    let (mut items, mut loads) = (Vec::from_iter(weights), vec![0; count]);
    items.sort_by_key(|(_, weight)| Reverse(**weight));
    let place = |(item, weight): (&K, &u64)| {
        let place = (0..count).min_by_key(|place| loads[*place]).unwrap_or(0);
        loads[place] += weight;
        (*item, place)
    };
    items.into_iter().map(place).collect()
}

impl Plan {
    pub fn new<A: Follows + DeserializeOwned>(trace: Lines, part: Part) -> Result<Self> {
        let surveys = lines::scan(slice::from_ref(&trace), |survey: &mut Survey, _, line| {
            let op: Op<A> = lines::parse(line)?;
            survey.last_ms = survey.last_ms.max(op.at_ms);
            if part.holds(op.broker) {
                *survey.brokers.entry(op.broker).or_default() += 1;
                *survey.seconds.entry(op.at_ms / 1000).or_default() += 1;
                op.ask.follows().inspect(|&id| *survey.wanted.entry(id).or_default() += 1);
            }
            Ok(())
        })?;
        let mut survey = Survey::default();
        for Survey { brokers, seconds, last_ms, wanted } in surveys {
            brokers.into_iter().for_each(|(broker, ops)| *survey.brokers.entry(broker).or_default() += ops);
            seconds.into_iter().for_each(|(second, ops)| *survey.seconds.entry(second).or_default() += ops);
            survey.last_ms = survey.last_ms.max(last_ms);
            wanted.into_iter().for_each(|(id, times)| *survey.wanted.entry(id).or_default() += times);
        }
        Ok(Self { trace, survey })
    }

    /// Puts each line of this part in the tray at its broker's place, until the trace ends or a tray is gone.
    pub fn deal(&self, places: &BTreeMap<u32, usize>, trays: &[mpsc::Sender<Vec<u8>>]) -> Result<()> {
        #[derive(Deserialize)]
        struct Whose {
            broker: u32,
        }
        let (mut reader, mut line) = (self.trace.reader(0), Vec::new());
        while !reader.fill_buf()?.is_empty() {
            let mut pages = vec![Vec::new(); trays.len()];
            for _ in 0..PAGE_LINES {
                line.clear();
                reader.read_until(b'\n', &mut line)?;
                if !line.trim_ascii().is_empty() {
                    let place = places.get(&lines::parse::<Whose>(&line)?.broker);
                    place.into_iter().for_each(|place| pages[*place].extend_from_slice(&line));
                }
            }
            for (tray, page) in trays.iter().zip(pages).filter(|(_, page)| !page.is_empty()) {
                tray.blocking_send(page)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_surge_counts_by_its_own_rate_and_its_repeats_and_a_steady_load_by_its_mean() {
        let calls_max = |rates: &[u64]| {
            let (brokers, seconds) = ([(0, rates.iter().sum())].into(), (0..).zip(rates.to_vec()).collect());
            let last_ms = 1000 * rates.len() as u64;
            Survey { brokers, seconds, last_ms, ..Survey::default() }.calls_a_second_max()
        };
        assert_eq!([calls_max(&[1000; 4]), calls_max(&[1000, 9000, 1000, 1000])], [1000, 15_000]);
    }
}
