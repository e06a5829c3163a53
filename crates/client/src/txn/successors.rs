//! A plain booking is known by its keys and its value. If a move keeps all of those keys and adds more, the old booking seems to
//! stand, and a second move of it would leave the added keys behind. So each move notes what the booking became. Even one that keeps no key
//! does, since a later move may come back to them.

use std::collections::BTreeSet;

use proofs::row::Row;
use proofs::{Hash, Height, Key, Value};

use crate::{Broker, Error, Tx};

/// How many moves of one booking are followed.
const MOVES_MAX: usize = 16;
/// How the names of the notes' folders begin.
const NOTES: &str = "moves-";

/// Whether `key` is of a note on a move. That lies among the markers, but counts by its newest value, and is of no request key.
pub fn is_move_note(key: &Key) -> bool {
    Key::is_marker(key.as_str().as_bytes())
        && key.as_str().split_once(Key::MARKERS).is_some_and(|(_, rest)| rest.starts_with(NOTES))
}

/// The notes on one broker's moves of a booking.
pub(crate) struct Successors<'a> {
    broker: String,
    keys: &'a [Key],
    value: &'a Value,
}

impl<'a> Successors<'a> {
    pub async fn of(holder: &Broker, keys: &'a [Key], value: &'a Value) -> Result<Self, Error> {
        Ok(Self { broker: holder.client.broker_name(holder.id().await?).await?.to_string(), keys, value })
    }

    /// Notes lie among the markers, where no token may write.
    pub fn place(&self, keys: &[Key]) -> Result<Key, Error> {
        let booking = Hash::of("moved booking", &(BTreeSet::from_iter(keys), self.value));
        let digits = booking.to_string();
        let (folder, name) = digits[..32].split_at(2);
        Ok(Key::new(&format!("@{}{}{NOTES}{folder}/{name}", self.broker, Key::MARKERS))?)
    }

    /// Notes that the booking has `keys` if `choice` commits.
    pub fn note(&self, tx: &Tx, choice: usize, keys: &[Key]) -> Result<(), Error> {
        let (kept, added): (Vec<_>, Vec<_>) = keys.iter().partition(|key| self.keys.contains(key));
        let fitting = added.into_iter().chain(kept).take(Value::BYTES_MAX / (Key::BYTES_MAX + 1));
        let lines = Vec::from_iter(fitting.map(Key::as_str)).join("\n");
        tx.write_with(choice, self.place(self.keys)?, Some(Value::new(lines)?));
        Ok(())
    }

    /// Whether the booking, all of whose keys the broker still has, is now only a part of a longer one.
    pub async fn have_outgrown(&self, tx: &Tx) -> Result<bool, Error> {
        let Some(own) = self.keys.first().and_then(|key| tx.row(key)) else { return Ok(false) };
        // An import counts as one transaction.
        let saved_at = |row: &Row| Some(row.position).filter(|position| position.height > Height(0));
        let is_beside = |row: &Row| {
            (saved_at(row), row.writer.broker, &row.value) == (saved_at(&own), own.writer.broker, &own.value)
        };
        let (mut place, mut seen) = (self.place(self.keys)?, BTreeSet::new());
        while seen.len() < MOVES_MAX && seen.insert(place.clone()) {
            let Some(note) = tx.get(&place).await? else { break };
            let keys = Vec::from_iter(note.to_string().lines().flat_map(Key::new));
            place = self.place(&keys)?;
            tx.fetch(keys.iter().chain([&place])).await?;
            // No key can join the booking unless its own are written too, so rivals at its former keys cause no conflict.
            let is_added = |key: &&Key| !self.keys.contains(key) && tx.peek(key).row().is_some_and(is_beside);
            if let Some(added) = keys.iter().find(is_added) {
                tx.depend_on_key(added);
                return Ok(true);
            }
        }
        Ok(false)
    }
}
