//! Request keys. A named request reads a marker row in its broker's namespace, and writes its result there in
//! the same transaction. Of all the calls under one name, only the first to commit finds that row empty.

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use proofs::outcome::{Receipt, Verdict};
use proofs::row::Row;
use proofs::{Hash, Height, Key, Position, Value, codec};

use crate::{Client, Done, Error, Request, Tx};

/// How much of a digest a marker keeps. Only its own broker could aim for a collision.
const DIGEST_BYTES: usize = 16;
/// Where markers lie in their broker's namespace.
const MARKERS: &str = "/.requests/";

struct Marker<'a> {
    name: &'a str,
    key: Key,
    request: [u8; DIGEST_BYTES],
}

enum Results<T> {
    /// One for each choice.
    New(Vec<T>),
    Earlier(T, Position),
}

impl Request<'_> {
    /// Runs `body`, which gives a result for each choice that it makes, unless `request` has been done already.
    /// `keys` are those that it will read, so that they and the marker take one round trip.
    pub(crate) async fn once<T, F>(
        self,
        request: &(impl BorshSerialize + Sync),
        keys: &[Key],
        body: impl FnMut(Tx) -> F,
    ) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let client = &self.broker.client;
        let marker = &match self.key {
            Some(name) => {
                Some(Self::marker(&client.broker_name(self.broker.id().await?).await?, name, request)?)
            }
            None => None,
        };
        // A body may write before it first awaits, so it is not even called until the marker is found empty.
        let body = &Mutex::new(body);
        let attempt = |tx: Tx| {
            let body = {
                let tx = tx.clone();
                futures::FutureExt::flatten(futures::future::lazy(move |_| body.lock()(tx)))
            };
            async move {
                tx.fetch(keys.iter().chain(marker.as_ref().map(|marker| &marker.key))).await?;
                let Some(marker) = marker else { return body.await.map(Results::New) };
                if let Some(earlier) = marker.earlier(tx.row(&marker.key).as_ref())? {
                    return Ok(earlier);
                }
                let results = body.await?;
                for (choice, result) in results.iter().enumerate() {
                    let value = Value::new(codec::encode(&(marker.request, result)))?;
                    tx.write_with(choice, marker.key.clone(), Some(value));
                }
                Ok(Results::New(results))
            }
        };
        let (results, receipt) = match (self.run(attempt).await, marker) {
            // Another call under the same name may have been saved since the marker was read.
            (Err(abort @ (Error::Conflict { .. } | Error::TooOld { .. })), Some(marker)) => {
                let read = Box::pin(client.get(std::slice::from_ref(&marker.key), Height(0))).await?;
                (marker.earlier(read.rows[0].row())?.ok_or(abort)?, None)
            }
            (done, _) => done.map(|done| (done.value, done.receipt))?,
        };
        Ok(match results {
            Results::Earlier(value, at) => Done { value, receipt, position: Some(at), is_repeat: true },
            Results::New(mut results) => {
                let choice = match receipt.as_ref().map(Receipt::verdict) {
                    Some(Verdict::Committed { choice }) => choice.into(),
                    _ => 0,
                };
                let position = receipt.as_ref().map(Receipt::position);
                Done { value: results.swap_remove(choice), receipt, position, is_repeat: false }
            }
        })
    }

    fn marker<'a>(broker: &str, name: &'a str, request: &impl BorshSerialize) -> Result<Marker<'a>, Error> {
        let digest = Hash::of("request key", name).to_string();
        // Markers are spread over folders, since a folder lies in one shard.
        let (folder, rest) = digest[..2 * DIGEST_BYTES].split_at(2);
        let key = Key::new(&format!("@{broker}{MARKERS}{folder}/{rest}"))?;
        let digest = Hash::of("request", request);
        Ok(Marker { name, key, request: std::array::from_fn(|i| digest.0[i]) })
    }

    /// Like [`crate::Broker::transact`], with this request's options. Under a request key the result is stored,
    /// and the caller must use that key for no other `body`.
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
    /// Whether the transaction that committed at `position` wrote anything but a marker. One that did not has only
    /// certified that its request was refused, or had been done already. This rebuilds the block.
    pub async fn changed_anything(&self, position: Position) -> Result<bool, Error> {
        let is_marker = |key: &Key| {
            key.namespace().starts_with('@') && key.as_str()[key.namespace().len()..].starts_with(MARKERS)
        };
        let (_, body) = self.block(position.height).await?;
        Ok(body.rows(position.height).any(|row| row.position == position && !is_marker(&row.key)))
    }
}

impl Marker<'_> {
    /// The result that the marker's row holds, if it holds one.
    fn earlier<T: BorshDeserialize>(&self, row: Option<&Row>) -> Result<Option<Results<T>>, Error> {
        let Some(Row { value: Some(value), position, .. }) = row else { return Ok(None) };
        match value.as_bytes().strip_prefix(&self.request).map(codec::decode) {
            Some(Ok(result)) => Ok(Some(Results::Earlier(result, *position))),
            _ => Err(Error::KeyReused { key: self.name.to_owned() }),
        }
    }
}
