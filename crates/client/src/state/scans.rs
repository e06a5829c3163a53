//! The ranges that were scanned lately, with their rows.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use proofs::Height;
use proofs::read::KeyRange;
use proofs::row::Row;

use crate::state::coalesce::Coalesced;

/// A range's rows in order, with tombstones.
pub type Scanned = Arc<[Row]>;

/// The ranges that were read lately, each as of some height. When the newer half is full, the older is dropped.
#[derive(Default)]
pub struct ScanCache {
    halves: Mutex<Halves>,
    pub under_way: Coalesced<Vec<KeyRange>, Vec<Scanned>>,
}

#[derive(Default)]
struct Halves {
    newer: HashMap<KeyRange, (Height, Scanned)>,
    newer_bytes: usize,
    older: HashMap<KeyRange, (Height, Scanned)>,
}

impl ScanCache {
    const HALF_BYTES_MAX: usize = 16 << 20;

    fn bytes(rows: &[Row]) -> usize {
        const RANGE_BYTES: usize = 512;
        RANGE_BYTES + size_of_val(rows) + rows.iter().map(Row::bytes).sum::<usize>()
    }

    pub fn get(&self, range: &KeyRange) -> Option<(Height, Scanned)> {
        let halves = self.halves.lock();
        halves.newer.get(range).or_else(|| halves.older.get(range)).cloned()
    }

    pub fn put(&self, range: &KeyRange, height: Height, rows: &Scanned) {
        if let Some((kept, _)) =
            self.halves.lock().newer.get_mut(range).filter(|(_, same)| Arc::ptr_eq(same, rows))
        {
            *kept = height.max(*kept);
            return;
        }
        let (bytes, mut halves) = (Self::bytes(rows), self.halves.lock());
        if bytes > Self::HALF_BYTES_MAX / 4
            || halves.newer.get(range).is_some_and(|(kept, _)| *kept >= height)
        {
            return;
        }
        let replaced = halves.newer.insert(range.clone(), (height, rows.clone()));
        halves.newer_bytes = halves.newer_bytes + bytes - replaced.map_or(0, |(_, rows)| Self::bytes(&rows));
        if halves.newer_bytes > Self::HALF_BYTES_MAX {
            let next = Halves { older: std::mem::take(&mut halves.newer), ..Halves::default() };
            let dropped = std::mem::replace(&mut *halves, next);
            // Freeing so many rows takes milliseconds, for which every other read would wait.
            drop(halves);
            drop(dropped);
        }
    }
}
