//! A facility or a run belongs to the broker that first made it, and not to whoever holds its key now.
//!
//! A thief can delete that key, and a rival can then take it. The seats know nothing of that, so a load is sealed only
//! to a holder that history bears out. Only a steward's deletion frees the name.
//!
//! A *deed* is a row that is written with the first plan or run, and never again. Its writer is then proved by the
//! present state alone, however often the plan is saved, and whichever old blocks are gone.

use client::Tx;
use futures::future::{try_join, try_join3};
use proofs::read::ProvenHistory;
use proofs::registry::Sharing;
use proofs::row::Row;
use proofs::{BrokerId, Height, Key, Value};

use crate::{Error, Freight, keys};

/// How many blocks are searched for a key's owner. The first is enough, unless the key has been deleted.
const BLOCKS_SEARCHED_MAX: usize = 32;

struct Deed {
    key: Key,
    row: Option<Row>,
    history: ProvenHistory,
}

/// Only its writer matters.
fn deed_value() -> Value {
    Value::new("{}").expect("it is short")
}

/// What a federation is founded with in place of the imported `row`.
///
/// An import has no history, so the holder of a plan or a run is its owner, and gets a new deed. The file's own deeds
/// are left out: a plan from before there were deeds has none, or one that a rival wrote.
pub fn with_new_deed(row: Row) -> impl Iterator<Item = Row> {
    let is_owned = row.value.is_some() && keys::has_deed(&row.key);
    let deed = is_owned.then(|| Row { key: keys::deed(&row.key), value: Some(deed_value()), ..row.clone() });
    Some(row).filter(|row| !keys::is_deed(&row.key)).into_iter().chain(deed)
}

fn is_first_write(row: &Row, history: &ProvenHistory) -> bool {
    history.is_whole() && history.heights().first() == Some(&row.position.height)
}

impl Freight {
    /// Fails unless the broker that wrote `row` owns `what` that stands for.
    pub(crate) async fn check_owner(&self, what: &str, row: &Row) -> Result<(), Error> {
        let (holder, height) = (row.writer.broker, row.position.height);
        if height == Height(0) || self.is_known_owner(&row.key, holder) {
            return Ok(());
        }
        let history = self.history_of(&row.key, height).await?;
        if !is_first_write(row, &history)
            && !self.bears_out(what, &self.deed(&row.key, height).await?, holder, &history).await?
            && let Some(owner) = self.other_owner(what, &row.key, &history, holder, height).await?
        {
            let holder = self.writer_of(row).await?;
            return Err(Error::Conflict(format!(
                "{what} was made by {owner} and deleted, and {holder} has taken its name. Ask {owner} where to book"
            )));
        }
        self.remember_owner(&row.key, holder);
        Ok(())
    }

    /// Has `tx`, which has read `key` as free, leave a deed to `what`. Fails if another broker has ever made `what`.
    pub(crate) async fn claim(&self, tx: &Tx, what: String, key: &Key) -> Result<(), Error> {
        let (me, height) = (self.broker_id(), tx.height().expect("the key has been read"));
        let place = keys::deed(key);
        let read = async { Ok(tx.rows(std::slice::from_ref(&place)).await?.remove(0)) };
        let (row, history, of_key) =
            try_join3(read, self.history_of(&place, height), self.history_of(key, height)).await?;
        let deed = Deed { key: place, row, history };
        if let Some(row) =
            deed.row.as_ref().filter(|row| is_first_write(row, &deed.history) && !self.wrote(row))
        {
            return Err(Error::NotOwner { what, owner: self.writer_of(row).await? });
        }
        if !self.bears_out(&what, &deed, me, &of_key).await? {
            for (key, history) in [(key, &of_key), (&deed.key, &deed.history)] {
                if let Some(owner) = self.other_owner(&what, key, history, me, height).await? {
                    return Err(Error::NotOwner { what, owner });
                }
            }
        }
        // If a rival has taken the deed's key since a thief deleted it, its history still says who was first.
        if deed.row.is_none() {
            tx.put(deed.key, deed_value());
        }
        Ok(())
    }

    async fn history_of(&self, key: &Key, since: Height) -> Result<ProvenHistory, Error> {
        Ok(self.client().history(key, since).await?)
    }

    async fn deed(&self, owned: &Key, since: Height) -> Result<Deed, Error> {
        let key = keys::deed(owned);
        let (mut rows, history) =
            try_join(self.rows(std::slice::from_ref(&key), since), self.history_of(&key, since)).await?;
        Ok(Deed { key, row: rows.remove(0), history })
    }

    /// Whether `broker` was the first to write `deed`, and did so no later than the first write of what is `owned`.
    async fn bears_out(
        &self,
        what: &str,
        Deed { key, row, history }: &Deed,
        broker: BrokerId,
        owned: &ProvenHistory,
    ) -> Result<bool, Error> {
        let Some(first) = history.heights().first().filter(|_| history.is_whole()) else { return Ok(false) };
        Ok(match row {
            _ if owned.heights().first().is_some_and(|made| made < first) => false,
            Some(row) if is_first_write(row, history) => row.writer.broker == broker,
            _ => self.maker(what, key, history, broker, history.height()).await? == Some(broker),
        })
    }

    /// The name of the broker that owns `key` at `height`, if any but `claimant` does.
    async fn other_owner(
        &self,
        what: &str,
        key: &Key,
        history: &ProvenHistory,
        claimant: BrokerId,
        height: Height,
    ) -> Result<Option<String>, Error> {
        match self.maker(what, key, history, claimant, height).await?.filter(|owner| *owner != claimant) {
            Some(owner) => Ok(Some(self.client().broker_name(owner).await?.to_string())),
            None => Ok(None),
        }
    }

    /// Who owns `key` at `height`, by the blocks of its `history`. The search ends once `claimant` is found to.
    async fn maker(
        &self,
        what: &str,
        key: &Key,
        history: &ProvenHistory,
        claimant: BrokerId,
        height: Height,
    ) -> Result<Option<BrokerId>, Error> {
        let client = self.client();
        let steward = if let Some(Sharing::Held { steward }) = client.sharing(key) { steward } else { None };
        let heights =
            Vec::from_iter(history.heights().iter().filter(|each| (Height(1)..=height).contains(each)));
        // An imported row is in no block, but only its holder or the steward can have been the next to write it.
        let (mut is_imported, mut owner) = (history.heights().first() == Some(&Height(0)), None);
        let is_settled = history.is_whole() && heights.len() <= BLOCKS_SEARCHED_MAX;
        for &written in heights.into_iter().take(BLOCKS_SEARCHED_MAX).filter(|_| history.is_whole()) {
            let body = client.any_body(written).await?;
            for row in body.rows(written).filter(|row| row.key == *key) {
                let (writer, was_imported) = (Some(row.writer.broker), std::mem::take(&mut is_imported));
                if row.value.is_none() && writer == steward && owner != steward {
                    owner = None;
                } else if row.value.is_some() || was_imported {
                    owner = owner.or(writer);
                }
            }
            if owner.is_some_and(|owner| owner == claimant || steward.is_none()) {
                break;
            }
        }
        if owner.is_none() && !is_settled {
            return Err(Error::Conflict(format!(
                "{what} has been written or deleted too often to tell who made it. It needs another name"
            )));
        }
        Ok(owner)
    }
}
