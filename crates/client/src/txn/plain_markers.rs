//! Where else the key of a plain request may have been used: by a layer that hides its request keys, or with white space around it.

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::future::try_join_all;
use proofs::read::ProvenRow;
use proofs::row::Row;
use proofs::{Height, Key, Rule, Value};

use crate::txn::marker::are_unused;
use crate::txn::marker_index::OldMarkers;
use crate::{At, Broker, Error, HiddenMarkers, RequestKey, Tx};

/// What a plain request leaves where the hiding layer would put the marker of its key.
const RESERVED: &[u8] = b"a plain request";
/// The same, from a transaction that goes ahead of the request's own. It says nothing of that request's ending.
const RESERVED_AHEAD: &[u8] = b"a plain one next";
/// To list the broker's markers is taken to be cheaper than to read more histories, or more blocks, for a request.
const LOOKUPS_MAX: usize = 32;

/// Keeps the hiding layer from using the key that has these `places`, which `tx` has found unused.
pub(crate) fn reserve(tx: &Tx, places: &[Key]) {
    if let Some(place) = places.first() {
        tx.put(place.clone(), Value::new(RESERVED).expect("it is short"));
    }
}

pub(crate) fn is_reservation(row: &Row) -> bool {
    row.value.as_ref().is_some_and(|value| value.as_bytes() == RESERVED)
}

pub(crate) fn is_reserved_ahead(row: &Row) -> bool {
    row.value.as_ref().is_some_and(|value| value.as_bytes() == RESERVED_AHEAD)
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

    /// Keeps the hiding layer from using `key`, unless that has been used, by a transaction that does nothing else.
    pub(crate) async fn reserve_ahead(&self, key: &RequestKey<'_>) -> Result<(), Error> {
        let reserve = |tx: Tx| async move {
            let places = self.hidden_places(&tx, key).await?;
            tx.prefetch(&places).await?;
            if let Some(place) = places.first().filter(|_| are_unused(&tx, &places)) {
                tx.put(place.clone(), Value::new(RESERVED_AHEAD)?);
            }
            Ok(())
        };
        self.transact(reserve).await.map(drop)
    }

    /// The broker's markers, unless protocol version 1 cannot have saved a request that wrote any of `keys`.
    pub(crate) async fn old_markers(&self, keys: &[Key]) -> Result<Option<Arc<OldMarkers>>, Error> {
        let (client, kept) = (&self.client, self.old_markers.lock().clone());
        if !client.may_have_old_rows() || keys.is_empty() || kept.as_ref().is_some_and(|it| it.is_complete())
        {
            return Ok(kept);
        }
        let listed_at = kept.map_or(Height(u64::MAX), |kept| kept.listed_at);
        let heights = Box::pin(self.old_writes(keys, listed_at)).await?;
        if heights.as_ref().is_some_and(Vec::is_empty) {
            return Ok(None);
        }
        let (name, new) = (client.broker_name(self.id().await?).await?, OldMarkers::new(&client.tip()));
        let is_outdated = |kept: &mut Arc<OldMarkers>| {
            let is_far_behind = heights.as_ref().is_none_or(|it| kept.unread(it).len() > LOOKUPS_MAX);
            !kept.is_final && (new.is_final || kept.listed_at == listed_at && is_far_behind)
        };
        let markers = {
            let kept = &mut *self.old_markers.lock();
            kept.take_if(is_outdated);
            kept.get_or_insert(Arc::new(new)).clone()
        };
        markers.fill(client, &name, &heights.unwrap_or_default()).await?;
        Ok(Some(markers))
    }

    /// The heights after `since` at which protocol version 1 wrote any of `keys`, and at least one earlier height if it may have
    /// written one earlier. There is no answer if that is hard to find out.
    async fn old_writes(&self, keys: &[Key], since: Height) -> Result<Option<Vec<Height>>, Error> {
        let core = &self.client.core;
        let read = core.read(keys, At::AtLeast(core.height()), core.deadline()).await?;
        let is_old = |height: &Height| {
            !read.header.protocol.has(Rule::TrimmedRequestKeys) || *height <= read.header.v2_since
        };
        let (early, others): (Vec<_>, Vec<_>) = (read.rows.iter().filter_map(ProvenRow::row))
            .partition(|row| is_old(&row.position.height) && row.position.height <= since);
        if others.len() > LOOKUPS_MAX {
            return Ok(None);
        }
        let mut heights = BTreeSet::from_iter(early.iter().map(|row| row.position.height));
        let histories =
            Vec::from_iter(others.iter().map(|row| self.client.history(&row.key, row.position.height)));
        for history in try_join_all(histories).await? {
            if !history.is_whole() {
                if history.heights().first() > Some(&since) {
                    return Ok(None);
                }
                heights.insert(Height(0));
            }
            heights.extend(history.heights().iter().copied().filter(is_old));
        }
        Ok(Some(Vec::from_iter(heights)))
    }
}
