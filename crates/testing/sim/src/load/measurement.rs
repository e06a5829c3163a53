//! What came of one rate.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::limits::Usage;

/// What came of offering one rate for a while.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Measurement {
    pub rate: u64,
    pub seconds: u64,
    /// The real bookings that were confirmed in this time, whenever they were due.
    pub confirmed: u64,
    /// Of the simulated bookings that were due in this time: how long each that succeeded took, how many were refused
    /// as overload, and how many failed otherwise or were left undecided.
    pub waits_ms: Vec<u64>,
    pub refused: usize,
    pub failed: usize,
    /// Those that were refused only after more than a second.
    pub refused_late: usize,
    /// Those that were refused at first, and came back.
    pub came_back: usize,
    /// The wait of each of the quiet broker's bookings, if it succeeded.
    pub quiet_waits_ms: Vec<Option<u64>>,
    /// The simulated bookings that had not ended when this time did.
    pub under_way: usize,
    pub blocks: u64,
    pub skipped_rounds: u64,
    /// The share of all the machines' core time that was used.
    pub busy: f64,
    pub members: Vec<Usage>,
    pub outsiders: Vec<Usage>,
}

impl Measurement {
    /// Confirmed bookings a second.
    pub fn goodput(&self) -> u64 {
        self.confirmed / self.seconds
    }

    /// A booking that did not succeed counts as infinitely slow, which is `None`.
    pub fn percentile_ms(&self, percent: usize) -> Option<u64> {
        let mut waits = self.waits_ms.clone();
        waits.sort_unstable();
        waits.get(self.due() * percent / 100).copied()
    }

    /// The longest wait, if every booking succeeded.
    pub fn slowest_ms(&self) -> Option<u64> {
        self.waits_ms.iter().copied().max().filter(|_| self.refused + self.failed == 0)
    }

    fn percentile_text(&self, percent: usize) -> String {
        self.percentile_ms(percent).map_or("never".into(), |ms| format!("{ms} ms"))
    }

    /// The percentiles of every rate's bookings together, in words.
    pub fn waits_of_all(all: &[Self]) -> String {
        let waits_ms = all.iter().flat_map(|each| &each.waits_ms).copied().collect();
        let failed = all.iter().map(|each| each.refused + each.failed).sum();
        let whole = Self { waits_ms, failed, ..Self::default() };
        [50, 90, 99].map(|percent| format!("p{percent} {}", whole.percentile_text(percent))).join(", ")
    }

    /// What all the peers sent, for each confirmed booking.
    pub fn bytes_per_commit(&self) -> u64 {
        let peers = self.members.iter().chain(&self.outsiders);
        peers.flat_map(|peer| peer.sent.values()).sum::<u64>() / self.confirmed.max(1)
    }

    /// The median and the most, among the members, of the bytes a second in one `direction`, for one purpose or all.
    pub fn spread(&self, direction: fn(&Usage) -> &BTreeMap<&str, u64>, purpose: Option<&str>) -> [u64; 2] {
        let rate = |member| {
            let counted = direction(member).iter().filter(|(each, _)| purpose.is_none_or(|it| it == **each));
            counted.map(|(_, bytes)| bytes).sum::<u64>() / self.seconds
        };
        let mut rates = Vec::from_iter(self.members.iter().map(rate));
        rates.sort_unstable();
        [rates[rates.len() / 2], rates[rates.len() - 1]]
    }

    /// How many messages the peers had from clients.
    pub fn client_messages(&self) -> u64 {
        self.members.iter().chain(&self.outsiders).map(|peer| peer.client_messages).sum()
    }

    pub fn client_bytes(&self) -> u64 {
        self.members.iter().chain(&self.outsiders).map(|peer| peer.client_bytes).sum()
    }

    fn due(&self) -> usize {
        self.waits_ms.len() + self.refused + self.failed
    }
}

impl fmt::Display for Measurement {
    /// One line and, with `{:#}`, a table of bytes by purpose.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [p50, p99] = [50, 99].map(|it| self.percentile_text(it));
        let [refused, failed] =
            [self.refused, self.failed].map(|count| 100.0 * count as f64 / self.due().max(1) as f64);
        write!(
            f,
            "offered {}/s: goodput {}/s, p50 {p50}, p99 {p99}, {refused:.1}% refused, {failed:.1}% failed, \
             {} blocks, {} rounds skipped, cores {:.0}% busy, {} bytes a commit, {} refused late, {} under way, \
             {} kB in {} messages from clients",
            self.rate,
            self.goodput(),
            self.blocks,
            self.skipped_rounds,
            100.0 * self.busy,
            self.bytes_per_commit(),
            self.refused_late,
            self.under_way,
            self.client_bytes() / 1000,
            self.client_messages()
        )?;
        if let Some(ms) = self.slowest_ms() {
            write!(f, ", the slowest {ms} ms")?;
        }
        if self.came_back > 0 {
            write!(f, ", {:.1}% came back", 100.0 * self.came_back as f64 / self.due() as f64)?;
        }
        if let Some(slowest) = self.quiet_waits_ms.iter().max_by_key(|ms| ms.unwrap_or(u64::MAX)) {
            write!(
                f,
                ", the quiet broker's slowest {}",
                slowest.map_or("never".into(), |ms| format!("{ms} ms"))
            )?;
        }
        if !f.alternate() {
            return Ok(());
        }
        write!(f, "\n  a member's kB/s   sent: median     max   received: median     max")?;
        let purposes =
            self.members.iter().flat_map(|member| member.sent.keys().chain(member.received.keys()));
        for purpose in BTreeSet::from_iter(purposes.copied()).into_iter().map(Some).chain([None]) {
            let [sent, sent_max] = self.spread(|it| &it.sent, purpose).map(|bytes| bytes / 1000);
            let [received, received_max] = self.spread(|it| &it.received, purpose).map(|bytes| bytes / 1000);
            let purpose = purpose.unwrap_or("in all");
            write!(f, "\n  {purpose:<16}{sent:>14}{sent_max:>8}{received:>19}{received_max:>8}")?;
        }
        Ok(())
    }
}
