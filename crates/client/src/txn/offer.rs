//! Transactions with ranked choices, for layers that give keys a meaning of their own.

use async_recursion::async_recursion as boxed;
use borsh::{BorshDeserialize, BorshSerialize};
use proofs::row::Row;
use proofs::transaction::Read;
use proofs::{Folder, Height, Key, Value};

use crate::{Done, Error, Evidence, Request, Tx};

/// One way for a transaction to commit. The seats take the first choice whose `takes` are all unchanged.
#[derive(Clone, Debug)]
pub struct Choice {
    /// Keys that must be free, and must not change before the transaction commits.
    pub takes: Vec<Key>,
    /// What each key in `takes` will hold.
    pub value: Value,
    /// Written only if this choice commits. `None` deletes.
    pub also: Vec<(Key, Option<Value>)>,
}

impl Tx {
    /// The stored row of each key that holds a value, with its writer. The transaction depends on all of `keys`.
    #[boxed]
    pub async fn rows(&self, keys: &[Key]) -> Result<Vec<Option<Row>>, Error> {
        self.fetch(keys.iter()).await?;
        Ok(keys.iter().map(|key| self.row(key).filter(|row| row.value.is_some())).collect())
    }

    /// Reads `keys` in one round trip, so that later calls need none. The transaction does not yet depend on them.
    #[boxed]
    pub async fn prefetch(&self, keys: &[Key]) -> Result<(), Error> {
        self.fetch(keys.iter()).await
    }

    /// The height that this transaction reads at, once it has read anything.
    pub fn height(&self) -> Option<Height> {
        self.header().map(|header| header.height)
    }

    /// Makes any write in `folder` a conflict, for a caller that pages through the folder at [`Self::height`].
    pub fn depend_on(&self, folder: &Folder) {
        self.check(Read::Folder(folder.clone()));
    }

    /// Makes any write to `key` a conflict, for a caller that has read it through [`Self::snapshot`].
    pub fn depend_on_key(&self, key: &Key) {
        self.check(Read::Key(key.clone()));
    }

    /// Whether `key` has ever been written, even if it has since been deleted. The transaction depends on it.
    #[boxed]
    pub async fn was_written(&self, key: &Key) -> Result<bool, Error> {
        self.fetch([key].into_iter()).await?;
        Ok(self.row(key).is_some())
    }

    /// Adds the next best choice. The transaction's other writes commit together with one choice, or not at all.
    /// Await each choice before making the next.
    ///
    /// If a key that the choice takes holds a value, and is not among those `vacated`, nothing is added. That key
    /// is then returned, and the transaction commits only while that key holds a value, unless it
    /// [may drop fallbacks](Self::may_drop_fallbacks) and has a better choice.
    #[boxed]
    pub async fn choose(&self, choice: Choice, vacated: &[Key]) -> Result<Option<Key>, Error> {
        let (Choice { takes, value, also }, place) = (choice, self.choice_count());
        self.fetch(takes.iter()).await?;
        if self.choice_count() != place {
            return Err(Error::BadRequest("choices are ranked as they are made: await each before the next"));
        }
        if let Err(row) = self.choice(&takes, &value, vacated) {
            return Ok(Some(row.key));
        }
        also.into_iter().for_each(|(key, value)| self.write_with(place, key, value));
        Ok(None)
    }
}

impl Request<'_> {
    /// Like [`Self::transact`], for a `body` that may call [`Tx::choose`]. `body` returns one result for each choice,
    /// or a single result if it makes none, and the caller gets the result of the choice that committed.
    ///
    /// A request key that was used for another `request` is refused. `prefetch` is read in the first round trip.
    /// A result that was stored by a key that has since been revoked or replaced, or that was imported, is held to `evidence`.
    pub async fn offer<T, F>(
        self,
        request: &(impl BorshSerialize + Sync),
        prefetch: &[Key],
        evidence: &Evidence<'_, T>,
        body: impl FnMut(Tx) -> F,
    ) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        self.once(&[("offer", request)], prefetch, evidence, body).await
    }
}
