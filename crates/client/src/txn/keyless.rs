//! Keeps one request key from serving both a hidden request and a plain request by a *keyless* program.
//!
//! Freight hides its markers by naming them under the broker's sealing key. A program that has that key
//! [fills freight's place](crate::txn::plain_markers) with each plain request. A keyless program cannot find that place, and
//! freight cannot ask for a plain marker by name, since a keeper could then test guesses at the request key.
//!
//! So the two take turns, and each side writes one row, once for the whole broker, before it stores its first marker:
//!
//! - A keyless request commits only while the hidden side's row is absent, and is refused from then on.
//! - The keyless markers are then a closed set. If there are any, a hiding program lists the broker's markers once, and looks for
//!   each request key in that list.
//!
//! A row counts once it has been written, whatever it holds, so a thief gains nothing by deleting one.

use std::sync::OnceLock;

use proofs::{Height, Key, Position, Value};

use crate::{Broker, Error, MarkerIndex, RequestKey, Tx, marker_key};

const LACKS_KEY: &str = "this program lacks its broker's present sealing key, so it cannot tell whether freight has used this \
    request key, and has sent nothing. Run `harborline grant` with the root key. A Rust program must also pass its `Broker` through \
    `Secret::guard_request_keys`";

/// Who stores a marker that the other side cannot ask for by name.
#[derive(Clone, Copy)]
pub(crate) enum Side {
    Hidden,
    Keyless,
}

/// What a program knows once it has seen the hidden side's row: the keyless markers, if there may be any.
pub(crate) type KeylessMarkers = OnceLock<Option<(Height, MarkerIndex)>>;

impl Side {
    /// Both rows lie in one folder, so one proof shows them.
    pub fn rows(broker: &str) -> Result<[Key; 2], Error> {
        let row = |name| Key::new(&format!("@{broker}{}sides/{name}", Key::MARKERS));
        Ok([row("hidden")?, row("keyless")?])
    }
}

impl Broker {
    /// Writes the row of `side`, by a transaction that does nothing else.
    pub(crate) async fn begin_side(&self, side: Side) -> Result<(), Error> {
        let row = &Side::rows(&self.client.broker_name(self.id().await?).await?)?[side as usize];
        let write = |tx: Tx| async move {
            tx.put(row.clone(), Value::new("has used request keys")?);
            tx.overwrite();
            Ok(())
        };
        self.transact(write).await.map(drop)
    }

    /// Whether the keyless side has its row, so that `tx` may store a keyless marker. Fails once the hidden side has begun, and
    /// `tx` conflicts with that beginning.
    pub(crate) async fn has_begun_keyless(&self, tx: &Tx, name: &str) -> Result<bool, Error> {
        let rows = Side::rows(name)?;
        tx.fetch(rows.iter()).await?;
        match tx.row(&rows[Side::Hidden as usize]) {
            None => Ok(tx.peek(&rows[Side::Keyless as usize]).row().is_some()),
            Some(_) if Box::pin(self.may_write()).await? => Err(Error::unsettled(LACKS_KEY)),
            Some(_) => Err(Error::SignerDenied),
        }
    }

    /// Whether the hidden side has its row, so that `tx` may store a hidden marker. Once that is so, this reads nothing.
    pub(crate) async fn has_begun_hidden(&self, tx: &Tx, name: &str) -> Result<bool, Error> {
        if self.keyless_markers.get().is_none() {
            let rows = Side::rows(name)?;
            tx.fetch(rows.iter()).await?;
            let [hidden, keyless] = rows.map(|key| tx.peek(&key).row().map(|row| row.position.height));
            let Some(closed_at) = hidden else { return Ok(false) };
            self.keyless_markers.get_or_init(|| keyless.map(|_| (closed_at, MarkerIndex::default())));
        }
        Ok(true)
    }

    /// Where a keyless program has used `key`, if the hidden side [has begun](Self::has_begun_hidden). No keeper is asked for a
    /// plain marker unless it exists.
    pub(crate) async fn keyless_use(
        &self,
        tx: &Tx,
        name: &str,
        key: &RequestKey<'_>,
    ) -> Result<Option<Position>, Error> {
        let Some(Some((closed_at, index))) = self.keyless_markers.get() else { return Ok(None) };
        Box::pin(index.fill(&self.client, name, *closed_at)).await?;
        if !index.has_name(key.as_str()) {
            return Ok(None);
        }
        let marker = marker_key(name, key.as_str())?;
        tx.fetch([&marker].into_iter()).await?;
        Ok(tx.closed_marker(&marker).map(|row| row.position))
    }
}
