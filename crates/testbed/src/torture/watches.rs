//! Follows folders through the faults. A watch must give every write that committed, once and in order, and no other.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use client::Client;
use load::history::{LookedUp, Outcome, Record, folder_of};
use proofs::read::Watched;
use proofs::{Folder, Height};
use serde::Serialize;
use tokio::time::{Instant, sleep, timeout};

use super::PATIENCE;

/// All that a watch on one folder gave.
#[derive(Serialize)]
pub struct Followed {
    folder: String,
    pub through: u64,
    pub changes: Vec<Change>,
}

#[derive(Debug, PartialEq, Serialize)]
pub struct Change {
    pub height: u32,
    pub index: u32,
    pub key: String,
    pub value: Option<String>,
}

impl Followed {
    pub fn new(folder: String, from: Height) -> Self {
        Self { folder, through: from.0, changes: Vec::new() }
    }

    /// Goes on for ever, and may be cancelled at any point.
    pub async fn follow(&mut self, client: &Client) -> Result<()> {
        loop {
            self.step(client, Duration::from_secs(10)).await?;
        }
    }

    pub async fn follow_to(&mut self, client: &Client, last: Height) -> Result<()> {
        let (mut moved, mut wait) = (Instant::now(), Duration::from_secs(1));
        while self.through < last.0 {
            let before = self.through;
            self.step(client, wait).await?;
            // A quiet folder's watch does not return, so it is cut short. That must not starve a slow step.
            if self.through > before {
                moved = Instant::now()
            } else {
                wait *= 2
            }
            ensure!(moved.elapsed() < PATIENCE, "the watch on {} is stuck at height {before}", self.folder);
        }
        Ok(())
    }

    /// Each step is a new watch that resumes where the last one stopped.
    async fn step(&mut self, client: &Client, wait: Duration) -> Result<()> {
        let from = client.vouched_place(Height(self.through));
        let mut watch = client.watch(Watched::Folder(Folder::new(&self.folder)?), from);
        let next = timeout(wait, watch.next()).await;
        self.through = watch.height().0;
        match next {
            Ok(Ok(changes)) => self.changes.extend(changes.rows.into_iter().map(|row| Change {
                height: row.position.height.0 as u32,
                index: row.position.index,
                key: row.key.to_string(),
                value: row.value.as_ref().map(ToString::to_string),
            })),
            Ok(Err(_)) => sleep(Duration::from_millis(200)).await,
            Err(_) => {}
        }
        Ok(())
    }

    /// A key's change in a block is its last write there.
    pub fn violations(&self, records: &[Record]) -> Vec<String> {
        let (mut expected, mut possible) = (BTreeMap::<_, (u32, &Option<String>)>::new(), Vec::new());
        for attempt in records.iter().flat_map(|record| &record.attempts) {
            for (key, value) in attempt.writes.iter().filter(|(key, _)| folder_of(key) == self.folder) {
                if let Some(LookedUp::In(height)) = attempt.looked_up {
                    possible.push((height, key, value));
                } else if let (Outcome::Committed, Some(height), Some(index)) =
                    (attempt.outcome, attempt.height, attempt.index)
                {
                    let last = expected.entry((height, key)).or_insert((index, value));
                    *last = (index, value).max(*last);
                }
            }
        }
        let mut found = Vec::new();
        if !self.changes.is_sorted_by_key(|change| (change.height, change.index)) {
            found.push(format!("the watch on {} gave changes out of order", self.folder));
        }
        for change @ Change { height, index, key, value } in &self.changes {
            let known = expected.remove(&(*height, key));
            let is_last = known.is_none_or(|(earlier, _)| earlier < *index);
            let undecided = possible.iter().position(|write| *write == (*height, key, value));
            if known != Some((*index, value))
                && undecided.filter(|_| is_last).map(|place| possible.swap_remove(place)).is_none()
            {
                found.push(format!("a watch gave {change:?}, where the history has {known:?}"));
            }
        }
        let missed = |(height, key)| format!("a watch missed the write to {key} at height {height}");
        found.extend(expected.into_keys().map(missed));
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_that_is_missed_repeated_misplaced_or_made_up_is_caught() {
        let write = |height: u32| {
            let writes = serde_json::json!({"dock/a/k": height.to_string()});
            let attempt =
                serde_json::json!({"outcome": "committed", "height": height, "index": 0, "writes": writes});
            serde_json::from_value(serde_json::json!({
                "id": 1, "broker": 0, "client": "", "op": "put", "due_us": 0, "end_us": 0, "result": "done",
                "attempts": [attempt],
            }))
        };
        let records = [write(1).unwrap(), write(2).unwrap()];
        let violations = |heights: &[u32]| {
            let change = |&height: &u32| Change {
                height,
                index: 0,
                key: "dock/a/k".into(),
                value: Some(height.to_string()),
            };
            let changes = heights.iter().map(change).collect();
            Followed { folder: "dock/a/".into(), through: 9, changes }.violations(&records).len()
        };
        assert_eq!([&[1, 2][..], &[2], &[1, 1, 2], &[2, 1], &[1, 2, 3]].map(violations), [0, 1, 1, 1, 1]);
    }
}
