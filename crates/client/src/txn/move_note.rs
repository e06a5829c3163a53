//! A plain booking is known by its keys and its value. If moves lead to all of those keys and more, the old booking seems to
//! stand, and a stale move of it would leave the added keys behind. So each move notes that it has moved from its keys, and a later
//! move from the same keys looks at which others were booked with them.

use std::collections::BTreeSet;

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use proofs::row::Row;
use proofs::transaction::Basis;
use proofs::{Hash, Height, Key, Position, Value, codec};

use crate::{Broker, Error, Tx};

/// How the names of the notes' folders begin.
const NOTES: &str = "moves-";
pub(super) const MAY_BE_IMPORTED: &str = "your own broker has one of these choices, with this value, from before a restore or an import, and \
    nothing shows whether that is this very booking. If it is another, leave that choice out";
const LENGTH_UNKNOWN: &str = "these keys were moved from before a restore, and nothing shows whether they are now only a part of \
    a longer booking. If they are the whole booking, put its value in them again, and then move it";

/// Whether `key` is of a note on a move. That lies among the markers, but counts by its newest value, and is of no request key.
pub fn is_move_note(key: &Key) -> bool {
    Key::is_marker(key.as_str().as_bytes())
        && key.as_str().split_once(Key::MARKERS).is_some_and(|(_, rest)| rest.starts_with(NOTES))
}

/// A note's value. A restore keeps no blocks, so it works out from this which keys were booked together.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct MoveNote {
    /// One of the keys that were moved from.
    pub key: Key,
    pub key_count: usize,
    /// The [digest](Self::digest) of the booking's value.
    pub value: Hash,
    /// Whether the move gave that value to the booking's keys alone.
    pub is_unmixed: bool,
    /// Keys that were booked with `key` when the log was last restored, if the export showed that.
    pub imported_with: Option<Vec<Key>>,
}

impl MoveNote {
    pub fn digest(value: &Value) -> Hash {
        Hash::of("moved value", value)
    }

    pub fn parse(value: &Value) -> Option<Self> {
        codec::decode(value.as_bytes()).ok()
    }

    pub fn to_value(&self) -> Result<Value, Error> {
        Ok(Value::new(codec::encode(self))?)
    }
}

/// A booking that `holder` wants to replace.
pub(crate) struct Replaced<'a> {
    holder: &'a Broker,
    keys: BTreeSet<&'a Key>,
    first: &'a Key,
    value: &'a Value,
    /// Its note lies among the markers, where no token may write.
    pub place: Key,
}

impl<'a> Replaced<'a> {
    /// There is at least one of `keys`.
    #[boxed]
    pub async fn of(holder: &'a Broker, keys: &'a [Key], value: &'a Value) -> Result<Self, Error> {
        let broker = holder.client.broker_name(holder.id().await?).await?;
        let (first, keys) = (&keys[0], BTreeSet::from_iter(keys));
        let digits = Hash::of("moved booking", &(&keys, value)).to_string();
        let (folder, name) = digits[..32].split_at(2);
        let place = Key::new(&format!("@{broker}{}{NOTES}{folder}/{name}", Key::MARKERS))?;
        Ok(Self { holder, keys, first, value, place })
    }

    /// Notes a move that writes `also` too.
    pub fn note(&self, tx: &Tx, also: &[(Key, Option<Value>)]) -> Result<(), Error> {
        let note = MoveNote {
            key: self.first.clone(),
            key_count: self.keys.len(),
            value: MoveNote::digest(self.value),
            is_unmixed: also.iter().all(|(_, value)| value.as_ref() != Some(self.value)),
            imported_with: None,
        };
        note.to_value().map(|note| tx.put(self.place.clone(), note))
    }

    /// Whether the booking, all of whose keys the broker still has, is now only a part of a longer one.
    #[boxed]
    pub async fn is_outgrown(&self, tx: &Tx) -> Result<bool, Error> {
        let Some((note, own)) = tx.get(&self.place).await?.zip(tx.row(self.first)) else { return Ok(false) };
        let booked = match own.position.height {
            Height(0) => MoveNote::parse(&note)
                .and_then(|note| note.imported_with)
                .ok_or_else(|| Error::Declined(LENGTH_UNKNOWN.into()))?,
            _ => self.booked_at(own.position).await?,
        };
        stands_beside(tx, &own, booked.into_iter().filter(|key| !self.keys.contains(key))).await
    }

    /// Whether `choice`, which the broker has and of which `own` is a row, is only a part of a booking. A move to it then repeats none.
    #[boxed]
    pub async fn has_gone_beyond(&self, tx: &Tx, choice: &[Key], own: &Row) -> Result<bool, Error> {
        if own.position.height == Height(0) {
            let was_moved = tx.get(&self.place).await?.is_some();
            return if was_moved { Err(Error::Declined(MAY_BE_IMPORTED.into())) } else { Ok(false) };
        }
        let booked = self.booked_at(own.position).await?;
        stands_beside(tx, own, booked.into_iter().filter(|key| !choice.contains(key))).await
    }

    /// The keys of the choice that committed at `position`. A transaction with no choices is no booking.
    async fn booked_at(&self, position: Position) -> Result<Vec<Key>, Error> {
        let body = self.holder.client.any_body(position.height).await?;
        let decided = body.transactions.get(position.index as usize).ok_or(Error::NotHeld)?;
        let part = |nth| decided.transaction.parts().nth(nth);
        let chosen = decided.verdict.choice().and_then(|choice| part(1 + usize::from(choice)));
        // An offer that bears with rewrites has its one choice in the common part.
        let booked = chosen.and_then(|chosen| chosen.writes().next().map_or(part(0), |_| Some(chosen)));
        let taken =
            booked.into_iter().flat_map(|part| part.writes()).filter(|write| write.basis == Basis::Read);
        Ok(taken.filter_map(|write| Key::new(str::from_utf8(write.key).ok()?).ok()).collect())
    }
}

/// Whether any of `others` is still as the transaction that wrote `own` left it.
async fn stands_beside(tx: &Tx, own: &Row, others: impl Iterator<Item = Key>) -> Result<bool, Error> {
    let others = Vec::from_iter(others);
    tx.fetch(others.iter()).await?;
    // No key can join the booking unless its own are written too, so rivals at its former keys cause no conflict.
    let is_beside = |row: &Row| (row.position, &row.value) == (own.position, &own.value);
    let standing = others.iter().find(|key| tx.peek(key).row().is_some_and(is_beside));
    Ok(standing.inspect(|key| tx.depend_on_key(key)).is_some())
}
