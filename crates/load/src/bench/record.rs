//! Writes down what the client library reported, and adds nothing to it but the trace's own fields.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result};
use proofs::{Height, Key, Time, Value};
use tokio::time::{Instant, sleep_until};

use super::drive::Finished;
use super::tally::{STAGES, Timed};
use crate::history::{Attempt, Ending, Outcome, Record};
use crate::trace::Rows;

/// Unix time that never steps back during a run, since the checker orders each client's reads by it.
#[derive(Clone, Copy)]
pub struct Clock {
    /// When the trace starts.
    pub start: Instant,
    origin: Instant,
    origin_unix: Duration,
}

impl Clock {
    /// If `unix_seconds` has passed, operations are late from the first, and their waits say so.
    pub fn starting_at(unix_seconds: Option<f64>) -> Result<Self> {
        let (now, unix) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?);
        let start_unix = unix_seconds.map_or(Ok(unix), Duration::try_from_secs_f64).ok();
        let start = start_unix.filter(|start| start.abs_diff(unix) < Duration::from_secs(24 * 3600));
        let start = start.context("--start-at must be within a day of now, in Unix seconds")?;
        let late = unix.saturating_sub(start);
        Ok(Self {
            start: now - late + start.saturating_sub(unix),
            origin: now - late,
            origin_unix: unix - late,
        })
    }

    /// Waits for a time in the trace, and returns when that was due.
    pub async fn reach(&self, at_ms: u64) -> Instant {
        let due = self.start + Duration::from_millis(at_ms);
        if due > Instant::now() {
            sleep_until(due).await;
        }
        due
    }

    pub fn us(&self, at: Instant) -> u64 {
        (self.origin_unix + (at - self.origin)).as_micros() as u64
    }

    fn instant(&self, time: Time) -> Instant {
        self.origin + Duration::from_millis(time.0).saturating_sub(self.origin_unix)
    }

    fn age(&self, time: Time, at: Instant) -> Duration {
        Duration::from_micros(self.us(at)).saturating_sub(Duration::from_millis(time.0))
    }
}

pub fn of(finished: Finished, clock: Clock) -> Timed {
    let Finished { op, desk, due, ended, result, notes } = finished;
    let (result, why) =
        result.map_or_else(|trouble| (trouble.ending, Some(trouble.why)), |ending| (ending, None));
    // The pause comes just before the first submission, if there is one.
    let submitted = notes.attempts.iter().any(|attempt| attempt.sent.is_some());
    let think = Duration::from_millis(if submitted { op.think_ms } else { 0 });
    let record = Record {
        id: op.id,
        broker: op.broker,
        client: desk.client_name.clone(),
        op: op.ask.name().to_owned(),
        due_us: clock.us(due),
        end_us: clock.us(ended),
        result,
        choice: notes.choice,
        attempts: notes.attempts.iter().map(|each| attempt(each, clock)).collect(),
        why,
    };
    Timed {
        record,
        tag: op.tag,
        wait: (ended - due).saturating_sub(think),
        stages: stages(&notes.attempts, [due, ended], think, clock).filter(|_| result == Ending::Booked),
        staleness: notes.attempts.last().and_then(|last| Some(clock.age(last.read_time?, last.read?))),
    }
}

/// Cuts the whole wait into [`STAGES`].
fn stages(
    attempts: &[client::Attempt],
    [due, ended]: [Instant; 2],
    think: Duration,
    clock: Clock,
) -> Option<[Duration; STAGES.len()]> {
    let (last, earlier) = attempts.split_last()?;
    let (sent, answered) = (last.sent?, last.answered?);
    let proposed = clock.instant(last.receipt()?.header().time).min(answered).max(sent);
    let cuts = [due, attempts[0].started, last.started, last.read?, sent, proposed, answered, ended];
    let thought_in = if earlier.iter().any(|attempt| attempt.sent.is_some()) { 1 } else { 3 };
    Some(std::array::from_fn(|stage| {
        (cuts[stage + 1] - cuts[stage]).saturating_sub(think * u32::from(stage == thought_in))
    }))
}

fn attempt(attempt: &client::Attempt, clock: Clock) -> Attempt {
    let height = |height: Height| u32::try_from(height.0).unwrap_or(u32::MAX);
    let receipt = attempt.receipt();
    let list = |rows: &[proofs::row::Row]| {
        rows.iter().filter_map(|row| Some((row.key.to_string(), row.value.as_ref()?.to_string()))).collect()
    };
    Attempt {
        start_us: clock.us(attempt.started),
        read_us: attempt.read.map(|read| clock.us(read)),
        end_us: clock.us(attempt.ended),
        read_height: attempt.read_height.map(height),
        reads: rows(&attempt.reads),
        lists: attempt.lists.iter().map(|(folder, rows)| (folder.to_string(), list(rows))).collect(),
        checked: attempt.checked.iter().map(|read| read.as_str().to_owned()).collect(),
        writes: rows(&attempt.writes),
        outcome: match attempt.outcome() {
            client::Outcome::Read => Outcome::Read,
            client::Outcome::Committed => Outcome::Committed,
            client::Outcome::Conflict => Outcome::Conflict,
            client::Outcome::TooOld => Outcome::TooOld,
            client::Outcome::Denied => Outcome::Denied,
            client::Outcome::Refused => Outcome::Refused,
            client::Outcome::Unknown => Outcome::Unknown,
        },
        height: receipt.map(|receipt| height(receipt.position().height)),
        index: receipt.map(|receipt| receipt.position().index),
        root: receipt.map(|receipt| hex::encode(receipt.header().id().root.0)),
        ticket: (attempt.ticket.filter(|_| attempt.outcome() == client::Outcome::Unknown))
            .map(|ticket| ticket.to_string()),
        looked_up: None,
    }
}

fn rows(rows: &[(Key, Option<Value>)]) -> Rows {
    rows.iter().map(|(key, value)| (key.as_str().to_owned(), value.as_ref().map(Value::to_string))).collect()
}
