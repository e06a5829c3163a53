//! A facility or a run belongs to the broker that first made it, and not to whoever holds its key now.
//!
//! A thief can delete that key, and a rival can then take it. The seats know nothing of that, so a load is sealed only
//! to a holder that the key's history bears out. Only a steward's deletion frees the name.

use proofs::registry::Sharing;
use proofs::row::Row;
use proofs::{BrokerId, Height, Key};

use crate::{Error, Freight};

/// How many blocks are searched for a key's owner. The first is enough, unless the key has been deleted.
const BLOCKS_SEARCHED_MAX: usize = 32;

impl Freight {
    /// Fails unless the broker that wrote `row` owns `what` that stands for. An owner writes `twin` with the first such
    /// row, and seldom again, so its history stays short however often `row` is written.
    pub(crate) async fn check_owner(&self, what: &str, row: &Row, twin: Option<&Key>) -> Result<(), Error> {
        let (holder, height) = (row.writer.broker, row.position.height);
        if self.is_known_owner(&row.key, holder) {
            return Ok(());
        }
        if !self.is_only_write(row).await?
            && !self.has_made(what, holder, twin, height).await?
            && let Some(owner) = self.other_owner(what, &row.key, holder, height).await?
        {
            let holder = self.writer_of(row).await?;
            return Err(Error::Conflict(format!(
                "{what} was made by {owner} and deleted, and {holder} has taken its name. Ask {owner} where to book"
            )));
        }
        self.remember_owner(&row.key, holder);
        Ok(())
    }

    /// Fails if another broker has ever made `what`, whose `key` is free at `height`.
    pub(crate) async fn check_unowned(&self, what: String, key: &Key, height: Height) -> Result<(), Error> {
        match self.other_owner(&what, key, self.broker_id(), height).await? {
            Some(owner) => Err(Error::NotOwner { what, owner }),
            None => Ok(()),
        }
    }

    async fn is_only_write(&self, row: &Row) -> Result<bool, Error> {
        let height = row.position.height;
        Ok(height == Height(0)
            || self.client().history(&row.key, height).await?.heights().first() == Some(&height))
    }

    /// Whether `broker` holds `key`, and was the first to.
    async fn has_made(
        &self,
        what: &str,
        broker: BrokerId,
        key: Option<&Key>,
        since: Height,
    ) -> Result<bool, Error> {
        match self.rows(&Vec::from_iter(key.cloned()), since).await?.pop().flatten() {
            Some(row) if row.writer.broker == broker => Ok(self.is_only_write(&row).await?
                || self.other_owner(what, &row.key, broker, row.position.height).await?.is_none()),
            _ => Ok(false),
        }
    }

    /// The name of the broker that owns `key` at `height`, if any but `claimant` does.
    async fn other_owner(
        &self,
        what: &str,
        key: &Key,
        claimant: BrokerId,
        height: Height,
    ) -> Result<Option<String>, Error> {
        let client = self.client();
        let steward = if let Some(Sharing::Held { steward }) = client.sharing(key) { steward } else { None };
        let history = client.history(key, height).await?;
        let heights =
            Vec::from_iter(history.heights().iter().filter(|each| (Height(1)..=height).contains(each)));
        // An imported row is in no block, but only its holder or the steward can have been the next to write it.
        let (mut is_imported, mut owner) = (history.heights().first() == Some(&Height(0)), None);
        let mut is_settled = history.is_whole() && heights.len() <= BLOCKS_SEARCHED_MAX;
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
                is_settled = true;
                break;
            }
        }
        match owner.filter(|owner| *owner != claimant) {
            Some(owner) => Ok(Some(client.broker_name(owner).await?.to_string())),
            None if is_settled => Ok(None),
            None => Err(Error::Conflict(format!(
                "{what} has been written or deleted too often to tell who made it. It needs another name"
            ))),
        }
    }
}
