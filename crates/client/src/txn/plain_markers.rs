//! Where else the key of a plain request may have been used: by a layer that hides its request keys, or with white space around it.

use std::sync::Arc;

use futures::future::try_join_all;
use proofs::read::ProvenRow;
use proofs::row::Row;
use proofs::{Key, Protocol, Value};

use crate::{At, Broker, Error, HiddenMarkers, MarkerIndex, RequestKey, Tx};

/// What a plain request leaves where the hiding layer would put the marker of its key.
const RESERVED: &[u8] = b"a plain request";
/// To list the broker's markers once is taken to be cheaper than to read more histories for each request.
const HISTORIES_MAX: usize = 32;

/// Keeps the hiding layer from using the key that has these `places`, which `tx` has found unused.
pub(crate) fn reserve(tx: &Tx, places: &[Key]) {
    if let Some(place) = places.first() {
        tx.put(place.clone(), Value::new(RESERVED).expect("it is short"));
    }
}

pub(crate) fn is_reservation(row: &Row) -> bool {
    row.value.as_ref().is_some_and(|value| value.as_bytes() == RESERVED)
}

impl Broker {
    /// The same broker, whose requests can share no request key with those of `layer`.
    pub fn beside(self, layer: impl HiddenMarkers + 'static) -> Self {
        Self { hidden_markers: Some(Arc::new(layer)), ..self }
    }

    /// The hiding layer's places for `key`.
    pub(crate) async fn hidden_places(&self, tx: &Tx, key: &RequestKey<'_>) -> Result<Vec<Key>, Error> {
        let Some(layer) = &self.hidden_markers else { return Ok(Vec::new()) };
        layer.places(tx, key).await
    }

    /// The broker's markers, unless protocol version 1 cannot have saved a request that wrote any of `keys`.
    pub(crate) async fn old_markers(&self, keys: &[Key]) -> Result<Option<&MarkerIndex>, Error> {
        let client = &self.client;
        if !self.old_markers.get().is_some_and(MarkerIndex::is_full) {
            if !client.may_have_old_rows() || keys.is_empty() || !Box::pin(self.may_be_old(keys)).await? {
                return Ok(None);
            }
            let name = client.broker_name(self.id().await?).await?;
            self.old_markers
                .get_or_init(MarkerIndex::default)
                .fill(client, &name, client.core.height())
                .await?;
        }
        Ok(self.old_markers.get())
    }

    /// Whether protocol version 1 may have written one of `keys`.
    async fn may_be_old(&self, keys: &[Key]) -> Result<bool, Error> {
        let core = &self.client.core;
        let read = core.read(keys, At::AtLeast(core.height()), core.deadline()).await?;
        let is_old = |height| read.header.protocol == Protocol::V1 || height <= read.header.v2_since;
        let rows = Vec::from_iter(read.rows.iter().filter_map(ProvenRow::row));
        if rows.len() > HISTORIES_MAX || rows.iter().any(|row| is_old(row.position.height)) {
            return Ok(true);
        }
        let histories =
            Vec::from_iter(rows.iter().map(|row| self.client.history(&row.key, row.position.height)));
        let histories = try_join_all(histories).await?;
        Ok(histories
            .iter()
            .any(|it| !it.is_whole() || it.heights().first().is_some_and(|first| is_old(*first))))
    }
}
