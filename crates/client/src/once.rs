//! Request keys. A named request reads a marker row in its broker's namespace, and writes its result there in
//! the same transaction. Of all the calls under one name, only the first to commit finds that row empty.

use borsh::{BorshDeserialize, BorshSerialize};
use proofs::outcome::{Receipt, Verdict};
use proofs::transaction::Read;
use proofs::{Hash, Key, Position, Value, codec};

use crate::{Done, Error, Request, Tx};

/// How much of a digest a marker keeps. Only its own broker could aim for a collision.
const DIGEST_BYTES: usize = 16;

struct Marker {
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
        mut body: impl FnMut(Tx) -> F,
    ) -> Result<Done<T>, Error>
    where
        T: BorshSerialize + BorshDeserialize,
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let name = self.key.unwrap_or_default();
        let marker = &self.key.map(|name| self.marker(name, request)).transpose()?;
        let attempt = |tx: Tx| {
            let body = body(tx.clone());
            async move {
                tx.fetch(keys.iter().chain(marker.as_ref().map(|marker| &marker.key))).await?;
                let Some(marker) = marker else { return body.await.map(Results::New) };
                if let Some((value, row)) =
                    tx.row(&marker.key).and_then(|row| Some((row.value.clone()?, row)))
                {
                    let earlier =
                        marker.result(&value).ok_or_else(|| Error::KeyReused { key: name.to_owned() })?;
                    return Ok(Results::Earlier(earlier, row.position));
                }
                let results = body.await?;
                tx.check(Read::Key(marker.key.clone()));
                for (choice, result) in results.iter().enumerate() {
                    tx.write_with(
                        choice,
                        marker.key.clone(),
                        Value::new(codec::encode(&(marker.request, result)))?,
                    );
                }
                Ok(Results::New(results))
            }
        };
        let Done { value, receipt, position, .. } = self.run(attempt).await?;
        Ok(match value {
            Results::Earlier(value, at) => Done { value, receipt, position: Some(at), is_repeat: true },
            Results::New(mut results) => {
                let choice = match receipt.as_ref().map(Receipt::verdict) {
                    Some(Verdict::Committed { choice }) => choice.into(),
                    _ => 0,
                };
                Done { value: results.swap_remove(choice), receipt, position, is_repeat: false }
            }
        })
    }

    fn marker(&self, name: &str, request: &impl BorshSerialize) -> Result<Marker, Error> {
        let registry = self.broker.client.core.registry();
        let broker = registry.find(&self.broker.key).and_then(|(_, peer)| registry.broker(peer.broker));
        let digest = Hash::of("request key", name).to_string();
        // Markers are spread over folders, since a folder lies in one shard.
        let (folder, name) = digest[..2 * DIGEST_BYTES].split_at(2);
        let key =
            Key::new(&format!("@{}/.requests/{folder}/{name}", broker.ok_or(Error::SignerDenied)?.name))?;
        let digest = Hash::of("request", request);
        Ok(Marker { key, request: std::array::from_fn(|i| digest.0[i]) })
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

impl Marker {
    /// The result in `stored`, if that is of the same request.
    fn result<T: BorshDeserialize>(&self, stored: &Value) -> Option<T> {
        codec::decode(stored.as_bytes().strip_prefix(&self.request)?).ok()
    }
}
