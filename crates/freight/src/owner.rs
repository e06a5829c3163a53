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

/// What the writes to one key say of its owner.
#[derive(Default)]
struct Tenure {
    /// When the key first had a value.
    since: Option<Height>,
    owner: Option<BrokerId>,
    holder: Option<BrokerId>,
}

impl Tenure {
    fn follow(&mut self, row: &Row, steward: Option<BrokerId>) {
        let writer = Some(row.writer.broker);
        if row.value.is_some() {
            self.since.get_or_insert(row.position.height);
            (self.owner, self.holder) = (self.owner.or(writer), writer);
            return;
        }
        // A steward that clears away a squatter's row takes nothing from the owner.
        let is_squatted = self.holder.take().is_some_and(|holder| Some(holder) != self.owner);
        if writer == steward && !is_squatted {
            self.owner = None;
        }
    }
}

/// Only its writer matters.
fn deed_value() -> Value {
    Value::new("{}").expect("it is short")
}

/// The deed that is due to the holder of the imported `row`, if that is a plan or a run. An import has no history.
pub fn deed_for(row: &Row) -> Option<Row> {
    let is_owned = row.value.is_some() && keys::has_deed(&row.key);
    is_owned.then(|| Row { key: keys::deed(&row.key), value: Some(deed_value()), ..row.clone() })
}

fn is_first_write(row: &Row, history: &ProvenHistory) -> bool {
    history.is_whole() && history.heights().first() == Some(&row.position.height)
}

fn is_imported(history: &ProvenHistory) -> bool {
    history.heights().first() == Some(&Height(0))
}

impl Deed {
    /// Its row, if that is the first and so needs no block.
    fn untouched(&self) -> Option<&Row> {
        self.row.as_ref().filter(|row| is_first_write(row, &self.history))
    }
}

impl Freight {
    /// Fails unless the broker that wrote `row` owns `what` that stands for.
    pub(crate) async fn check_owner(&self, what: &str, row: &Row) -> Result<(), Error> {
        let (holder, height) = (row.writer.broker, row.position.height);
        // Where a steward can free a name, its owner at one height need not be its owner at another.
        let known = (holder, self.steward(&row.key).map(|_| height));
        if height == Height(0) || self.is_known_owner(&row.key, known) {
            return Ok(());
        }
        let (history, deed) =
            try_join(self.history_of(&row.key, height), self.deed(&row.key, height)).await?;
        // An imported deed may stand for a plan that was deleted before the export.
        let owner = if is_first_write(row, &history) && !is_imported(&deed.history) {
            deed.untouched().filter(|deed| deed.position.height <= height).map(|deed| deed.writer.broker)
        } else {
            self.owner(what, &row.key, &history, &deed, height).await?
        };
        if let Some(owner) = owner.filter(|owner| *owner != holder) {
            let (owner, holder) = (self.client().broker_name(owner).await?, self.writer_of(row).await?);
            return Err(Error::Conflict(format!(
                "{what} was made by {owner} and deleted, and {holder} has taken its name. Ask {owner} where to book"
            )));
        }
        self.remember_owner(&row.key, known);
        Ok(())
    }

    /// Has `tx`, which has read `key` as free, leave a deed to `what`. Fails if another broker has ever made `what`.
    /// Returns whether `what` may have been made before: by this broker, by any whose name a steward has freed, or in a
    /// log before this one, whose history may be gone.
    pub(crate) async fn claim(&self, tx: &Tx, what: String, key: &Key) -> Result<bool, Error> {
        let height = tx.height().expect("the key has been read");
        let place = keys::deed(key);
        let read = async { Ok(tx.rows(std::slice::from_ref(&place)).await?.remove(0)) };
        let (row, history, of_key) =
            try_join3(read, self.history_of(&place, height), self.history_of(key, height)).await?;
        let deed = Deed { key: place, row, history };
        let owner = self.owner(&what, key, &of_key, &deed, height).await?;
        if let Some(owner) = owner.filter(|owner| *owner != self.broker_id()) {
            return Err(Error::NotOwner { what, owner: self.client().broker_name(owner).await?.to_string() });
        }
        // If a rival has taken the deed's key since a thief deleted it, its history still says who was first.
        if deed.row.is_none() {
            tx.put(deed.key, deed_value());
        }
        let was_freed = self.steward(key).is_some() && !of_key.heights().is_empty();
        Ok(owner.is_some() || was_freed || self.client().genesis().follows_another())
    }

    fn steward(&self, key: &Key) -> Option<BrokerId> {
        if let Some(Sharing::Held { steward }) = self.client().sharing(key) { steward } else { None }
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

    /// Who owns the plan or the run under `key` at `height`. Its `deed` decides, unless that is later than the key.
    async fn owner(
        &self,
        what: &str,
        key: &Key,
        history: &ProvenHistory,
        deed: &Deed,
        height: Height,
    ) -> Result<Option<BrokerId>, Error> {
        let is_in_time = |written: &Height| history.heights().first().is_none_or(|made| written <= made);
        let of_deed = async || match deed.untouched() {
            Some(row) => {
                let owner = Some(row.writer.broker);
                Ok(Tenure { since: Some(row.position.height), owner, holder: owner })
            }
            None => self.tenure(what, &deed.key, &deed.history, deed.history.height()).await,
        };
        if deed.history.is_whole() && deed.history.heights().first().is_some_and(is_in_time) {
            let Tenure { since, owner, .. } = of_deed().await?;
            if since.as_ref().is_some_and(is_in_time) {
                return Ok(owner);
            }
        }
        match self.tenure(what, key, history, height).await?.owner {
            None => Ok(of_deed().await?.owner),
            owner => Ok(owner),
        }
    }

    /// Follows `key` up to `height`, by the blocks of its `history`.
    async fn tenure(
        &self,
        what: &str,
        key: &Key,
        history: &ProvenHistory,
        height: Height,
    ) -> Result<Tenure, Error> {
        let (steward, mut tenure) = (self.steward(key), Tenure::default());
        let heights =
            Vec::from_iter(history.heights().iter().filter(|each| (Height(1)..=height).contains(each)));
        // A name is free only if the search would also reach the write that takes it.
        let is_settled = history.is_whole() && heights.len() < BLOCKS_SEARCHED_MAX;
        for &written in heights.into_iter().take(BLOCKS_SEARCHED_MAX).filter(|_| history.is_whole()) {
            let body = self.client().any_body(written).await?;
            for row in body.rows(written).filter(|row| row.key == *key) {
                // An imported row is in no block, but only its holder or the steward can have been the next to write it.
                if is_imported(history) && tenure.since.is_none() {
                    let owner = Some(row.writer.broker)
                        .filter(|writer| row.value.is_some() || Some(*writer) != steward);
                    tenure = Tenure { since: Some(Height(0)), owner, holder: owner };
                }
                tenure.follow(&row, steward);
            }
            if tenure.owner.is_some() && steward.is_none() {
                break;
            }
        }
        if tenure.owner.is_none() && !is_settled {
            return Err(Error::Conflict(format!(
                "{what} has been written or deleted too often to tell who made it. It needs another name"
            )));
        }
        Ok(tenure)
    }
}
