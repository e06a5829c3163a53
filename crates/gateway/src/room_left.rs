//! How many days a peer's disk, its room for the archive and its broker's budget will last, at the past week's rate.
//!
//! The gateway notes what is left once an hour. The notes are kept in `data/room.toml`, so a restart does not lose them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Gateway;

const FILE: &str = "room.toml";
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const WEEK_MS: u64 = 7 * DAY_MS;
/// A new peer first fills its shards, which says nothing of how they will grow.
const FIRST_NOTE_AFTER: Duration = Duration::from_secs(600);
/// Fewer days than this are a warning. The alert has the same number.
const WARNING_DAYS: u32 = 30;

/// How long each kind of room will last. Each is null while it is not falling, and until the peer has watched it for a day.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DaysLeft {
    /// The free space on the disk that has the peer's data.
    pub disk: Option<u32>,
    /// What is left of `archive_megabytes`.
    pub archive: Option<u32>,
    /// The broker's budget of space in the log. Only a member of the pool knows that.
    pub budget: Option<u32>,
}

/// The bytes that were left at one time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Sample {
    unix_ms: u64,
    disk_free: Option<u64>,
    /// What was used, since an operator may change the limit.
    archive_used: u64,
    budget_left: Option<u64>,
}

/// Oldest first.
#[derive(Default, Serialize, Deserialize)]
struct Samples {
    notes: Vec<Sample>,
}

#[derive(Default)]
pub struct RoomLeft(Mutex<DaysLeft>);

impl RoomLeft {
    pub fn days_left(&self) -> DaysLeft {
        *self.0.lock()
    }
}

impl DaysLeft {
    pub fn by_name(self) -> [(&'static str, Option<u32>); 3] {
        [("disk", self.disk), ("archive", self.archive), ("budget", self.budget)]
    }

    pub fn warning(self) -> Option<String> {
        let warn = |days: Option<u32>, what: &str, cure: &str| {
            let days = days.filter(|days| *days < WARNING_DAYS)?;
            Some(format!("at the past week's rate, {what} in {days} days: {cure}"))
        };
        let all = [
            warn(
                self.disk,
                "this peer's disk is full",
                "free some space, or move its folder to a larger disk",
            ),
            warn(
                self.archive,
                "this peer's room for the archive ends",
                "raise archive_megabytes in settings.toml",
            ),
            warn(self.budget, "this broker's budget of space ends", "write less, or propose a larger budget"),
        ];
        all.into_iter().flatten().reduce(|all, next| format!("{all}; {next}"))
    }
}

impl Samples {
    /// Also drops those that a clock which was fast has left. The last from before the week stays, for a laptop that has slept.
    fn add(&mut self, now: Sample) {
        self.notes.retain(|note| note.unix_ms + HOUR_MS / 2 < now.unix_ms);
        let old = self.notes.partition_point(|note| note.unix_ms + WEEK_MS < now.unix_ms);
        self.notes.drain(..old.saturating_sub(1));
        self.notes.push(now);
    }

    fn days_left(&self, now: Sample, archive_max: Option<u64>) -> DaysLeft {
        let days = |left_at: &dyn Fn(&Sample) -> Option<u64>| {
            let left = left_at(&now)?;
            let earlier = self.notes.iter().filter(|note| note.unix_ms.saturating_add(DAY_MS) <= now.unix_ms);
            let earlier = earlier.filter_map(|note| Some((left_at(note)?, now.unix_ms - note.unix_ms)));
            // The most that was left, so that space which was freed this week does not hide the fall since.
            let (most, since_ms) = earlier.max().filter(|(most, _)| *most > left)?;
            Some((left as f64 / (most - left) as f64 * since_ms as f64 / DAY_MS as f64) as u32)
        };
        DaysLeft {
            disk: days(&|note| note.disk_free),
            archive: days(&|note| Some(archive_max?.saturating_sub(note.archive_used))),
            budget: days(&|note| note.budget_left),
        }
    }
}

/// Keeps the gateway's forecast current. Notes that cannot be read or written only put the forecast off.
pub async fn keep(gateway: Arc<Gateway>) {
    let file = gateway.home.data().join(FILE);
    let mut notes: Samples = home::read_optional_toml(&file).ok().flatten().unwrap_or_default();
    let (began, mut gap) = (tokio::time::Instant::now(), Duration::from_secs(1));
    loop {
        let node = gateway.peer.status().node;
        let now = Sample {
            unix_ms: home::now().0,
            disk_free: system::fs::free_bytes(&gateway.home.data()).ok(),
            archive_used: node.archive.bytes,
            budget_left: node.seat.budget_left,
        };
        *gateway.forecast.0.lock() = notes.days_left(now, node.archive.bytes_max);
        if began.elapsed() >= FIRST_NOTE_AFTER {
            notes.add(now);
            _ = tokio::task::block_in_place(|| home::write_toml(&file, &notes));
        }
        // A peer that has just started has yet to measure its archive, and to learn its budget.
        tokio::time::sleep(gap).await;
        gap = (4 * gap).min(Duration::from_millis(HOUR_MS));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(hour: u64, disk_free: u64) -> Sample {
        Sample { unix_ms: hour * HOUR_MS, disk_free: Some(disk_free), ..Sample::default() }
    }

    /// The disk's days, after `hours` of notes.
    fn days(hours: u64, disk_free: impl Fn(u64) -> u64) -> Option<u32> {
        let mut notes = Samples::default();
        (0..hours).for_each(|hour| notes.add(at(hour, disk_free(hour))));
        assert!(notes.notes.len() <= 7 * 24 + 2);
        notes.days_left(at(hours, disk_free(hours)), None).disk
    }

    #[test]
    fn a_forecast_needs_a_day_and_a_fall_and_follows_the_last_week() {
        assert_eq!([23, 24, 1000].map(|hours| days(hours, |hour| 2412 - hour)), [None, Some(99), Some(58)]);
        assert_eq!([days(100, |_| 5000), days(100, |hour| hour)], [None; 2]);
        assert_eq!(days(1000, |hour| 100_000 - hour.min(500) * 100 - hour), Some(2041));
    }

    #[test]
    fn space_that_was_freed_does_not_hide_the_fall_since() {
        assert_eq!(days(150, |hour| if hour < 100 { 200 - hour } else { 502 - hour }), Some(14));
    }

    #[test]
    fn the_archive_goes_by_its_present_limit() {
        let notes = Samples { notes: vec![Sample { archive_used: 100, ..at(0, 0) }] };
        let left = |most| notes.days_left(Sample { archive_used: 200, ..at(24, 0) }, Some(most));
        assert_eq!([left(1050).archive, left(10_050).archive], [Some(8), Some(98)]);
        assert!(left(1050).warning().unwrap().contains("in 8 days: raise archive_megabytes"));
        assert_eq!(left(10_050).warning(), None);
    }

    #[test]
    fn notes_from_a_clock_that_was_fast_are_dropped() {
        let mut notes = Samples { notes: vec![at(0, 1000), at(9000, 1)] };
        notes.add(at(24, 900));
        assert_eq!(notes.days_left(at(48, 800), None).disk, Some(8));
    }
}
