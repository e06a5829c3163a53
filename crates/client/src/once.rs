//! Request keys. A named request reads a marker row in its broker's namespace, and writes its ending there in
//! the same transaction. Of all the calls under one name, only the first to commit finds that row empty.
//!
//! Other calls under the name may have been saved, or may be on their way. So what became of one call says nothing
//! of the request, and the only definite ending is the one that the marker holds, be it a result or a refusal.
//! Every other is [`Error::Unsettled`].

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofs::body::Body;
use proofs::outcome::{Receipt, Verdict};
use proofs::row::Row;
use proofs::transaction::BadTransaction;
use proofs::{Hash, Height, Key, Position, Value, codec};

use crate::{Broker, Client, Done, Error, Request, Tx};

/// How much of a digest a marker keeps. Only its own broker could aim for a collision.
const DIGEST_BYTES: usize = 16;
/// Where markers lie in their broker's namespace.
const MARKERS: &str = "/.requests/";
/// A call goes back to store the refusal of its transaction this often. Once is enough, unless a held key keeps
/// changing hands.
const REFUSALS_MAX: usize = 3;

/// Its value begins with one of two digests of the request, which says whether a result or a refusal follows.
struct Marker<'a> {
    name: &'a str,
    key: Key,
    done: [u8; DIGEST_BYTES],
    refused: [u8; DIGEST_BYTES],
}

/// How a request ends, if the attempt that says so commits or needs no transaction.
enum Ended<T> {
    /// A result for each choice.
    New(Vec<T>),
    Earlier(T, Position),
    Refused(Error),
}

/// An error that is an answer to the request, and no trouble of one call's. A marker stores this, so the order is fixed.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Refusal {
    Conflict(String, Height),
    TooOld(Height),
    TooNew(Height),
    KeyDenied(String),
    Held(String),
    NotACounter(Key),
    BadTransaction(BadTransaction),
    Declined(String),
}

impl Request<'_> {
    /// Runs `body`, which gives a result for each choice that it makes, unless `request` has ended already.
    /// `keys` are those that it will read, so that they and the marker take one round trip.
    pub(crate) async fn once<T, F>(
        mut self,
        request: &(impl BorshSerialize + Sync),
        keys: &[Key],
        mut body: impl FnMut(Tx) -> F,
    ) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let unnamed = |tx: Tx| {
            let body = body(tx.clone());
            async move {
                tx.fetch(keys.iter()).await?;
                body.await.map(Ended::New)
            }
        };
        let Done { value, receipt, position, .. } = match self.key {
            Some(name) => Box::pin(self.settle(name, request, keys, body))
                .await
                .map_err(|error| error.under_key(Some(name)))?,
            None => self.run(unnamed).await?,
        };
        match value {
            Ended::Refused(error) => Err(error),
            Ended::Earlier(value, at) => Ok(Done { value, receipt, position: Some(at), is_repeat: true }),
            Ended::New(mut results) => {
                let choice = match receipt.as_ref().map(Receipt::verdict) {
                    Some(Verdict::Committed { choice }) => choice.into(),
                    _ => 0,
                };
                Ok(Done { value: results.swap_remove(choice), receipt, position, is_repeat: false })
            }
        }
    }

    /// Finds the ending that the marker holds, or puts one there. An error is why this call could do neither.
    async fn settle<T, F>(
        &mut self,
        name: &str,
        request: &(impl BorshSerialize + Sync),
        keys: &[Key],
        body: impl FnMut(Tx) -> F,
    ) -> Result<Done<Ended<T>>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let (broker, is_abort_final, body) = (self.broker, !self.retries, &Mutex::new(body));
        let marker = &Marker::new(&broker.client.broker_name(broker.id().await?).await?, name, request)?;
        let (mut refused, mut refusals) = (None::<Refusal>, 0);
        loop {
            let last = refused.as_ref();
            let attempt = |tx: Tx| async move {
                tx.fetch(keys.iter().filter(|_| last.is_none()).chain([&marker.key])).await?;
                if let Some(ended) = marker.ending(tx.row(&marker.key)) {
                    return Ok(ended);
                }
                if let Some(refusal) = last
                    && (is_abort_final || refusal.stands(&tx, broker).await?)
                {
                    return marker.refuse(&tx, refusal.clone());
                }
                // They were left out above if there was a refusal to store, which has turned out not to stand.
                tx.fetch(keys.iter()).await?;
                // A body may write before it first awaits, so it is not even called until the marker is found empty.
                let results = body.lock()(tx.clone());
                let error = match results.await {
                    Ok(results) => return marker.store(&tx, results),
                    Err(error) => error,
                };
                marker.refuse(&tx, Refusal::of(error, false)?)
            };
            match self.run(attempt).await {
                // A transaction that is refused leaves no marker, so another must.
                Err(error) if refusals < REFUSALS_MAX => refused = Some(Refusal::of(error, !self.retries)?),
                ended => return ended,
            }
            (self.retries, refusals) = (true, refusals + 1);
        }
    }

    /// Like [`crate::Broker::transact`], with this request's options. Under a request key the result is stored,
    /// as is an [`Error::Declined`], and the caller must use that key for no other `body`.
    pub async fn transact<T, F>(self, mut body: impl FnMut(Tx) -> F) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<T, Error>>,
    {
        let single = |tx| futures::TryFutureExt::map_ok(body(tx), |result| vec![result]);
        self.once(&"transact", &[], single).await
    }
}

impl Client {
    /// Rebuilds the block for [`changed_anything`].
    pub async fn changed_anything(&self, position: Position) -> Result<bool, Error> {
        let (core, height) = (&self.core, position.height);
        let body = match self.genesis().predecessor() {
            Some(old) if height <= old.last.header.height => {
                core.inherited(height, core.deadline()).await?.ok_or(Error::NotHeld)?.2
            }
            _ => self.block(height).await?.1,
        };
        Ok(changed_anything(&body, position))
    }
}

/// Whether the transaction that committed at `position`, in `body`, changed the registry or wrote anything but a
/// marker. One that did not has only certified that its request was refused, or had been done already.
pub fn changed_anything(body: &Body, position: Position) -> bool {
    body.transactions.get(position.index as usize).is_some_and(|each| each.transaction.action().is_some())
        || body.rows(position.height).any(|row| row.position == position && !is_marker(&row.key))
}

/// Whether `key` lies where some broker's request keys leave their markers.
pub fn is_marker(key: &Key) -> bool {
    key.namespace().starts_with('@') && key.as_str()[key.namespace().len()..].starts_with(MARKERS)
}

impl<'a> Marker<'a> {
    fn new(broker: &str, name: &'a str, request: &impl BorshSerialize) -> Result<Self, Error> {
        let digest = Hash::of("request key", name).to_string();
        // Markers are spread over folders, since a folder lies in one shard.
        let (folder, rest) = digest[..2 * DIGEST_BYTES].split_at(2);
        let key = Key::new(&format!("@{broker}{MARKERS}{folder}/{rest}"))?;
        let done = Hash::of("request", request);
        let [done, refused] =
            [done, Hash::of("refused request", &done)].map(|digest| std::array::from_fn(|i| digest.0[i]));
        Ok(Self { name, key, done, refused })
    }

    /// The ending that the marker's row holds, if it holds one.
    fn ending<T: BorshDeserialize>(&self, row: Option<Row>) -> Option<Ended<T>> {
        let Row { value, position, .. } = row?;
        let value = value?;
        let after = |digest: &[u8]| value.as_bytes().strip_prefix(digest);
        Some(
            match (after(&self.done).map(codec::decode), after(&self.refused).map(codec::decode::<Refusal>)) {
                (Some(Ok(result)), _) => Ended::Earlier(result, position),
                (_, Some(Ok(refusal))) => Ended::Refused(refusal.into()),
                _ => Ended::Refused(Error::KeyReused { key: self.name.to_owned() }),
            },
        )
    }

    fn store<T: BorshSerialize>(&self, tx: &Tx, results: Vec<T>) -> Result<Ended<T>, Error> {
        for (choice, result) in results.iter().enumerate() {
            tx.write_with(choice, self.key.clone(), Some(Value::new(codec::encode(&(self.done, result)))?));
        }
        Ok(Ended::New(results))
    }

    /// The transaction still depends on all that it has read, so the refusal is true where it commits.
    fn refuse<T>(&self, tx: &Tx, refusal: Refusal) -> Result<Ended<T>, Error> {
        tx.withdraw_writes();
        tx.put(self.key.clone(), Value::new(codec::encode(&(self.refused, &refusal)))?);
        Ok(Ended::Refused(refusal.into()))
    }
}

impl Refusal {
    /// Gives back any error that is no refusal.
    fn of(error: Error, is_abort_final: bool) -> Result<Self, Error> {
        Ok(match error {
            Error::Conflict { name, changed_at } if is_abort_final => Self::Conflict(name, changed_at),
            Error::TooOld { read_height } if is_abort_final => Self::TooOld(read_height),
            Error::TooNew { read_height } => Self::TooNew(read_height),
            Error::KeyDenied { key } => Self::KeyDenied(key),
            Error::Held { key } => Self::Held(key),
            Error::NotACounter { key } => Self::NotACounter(key),
            Error::BadTransaction(why) => Self::BadTransaction(why),
            Error::Declined(words) => Self::Declined(words),
            Error::BadKey(_) | Error::BadRequest(_) => Self::Declined(error.to_string()),
            trouble => return Err(trouble),
        })
    }

    /// Whether it is still true. The seats judge who holds a key as of the height that was read.
    async fn stands(&self, tx: &Tx, broker: &Broker) -> Result<bool, Error> {
        let Self::Held(key) = self else { return Ok(true) };
        let (id, rows) = (broker.id().await?, tx.rows(&[Key::new(key)?]).await?);
        Ok(rows.iter().flatten().any(|row| row.writer.broker != id))
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Conflict(name, changed_at) => Self::Conflict { name, changed_at },
            Refusal::TooOld(read_height) => Self::TooOld { read_height },
            Refusal::TooNew(read_height) => Self::TooNew { read_height },
            Refusal::KeyDenied(key) => Self::KeyDenied { key },
            Refusal::Held(key) => Self::Held { key },
            Refusal::NotACounter(key) => Self::NotACounter { key },
            Refusal::BadTransaction(why) => Self::BadTransaction(why),
            Refusal::Declined(words) => Self::Declined(words),
        }
    }
}
